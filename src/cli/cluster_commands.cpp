#include <cstdio>

#include "cli/commands.h"
#include "cli/json_object.h"
#include "devcluster/local_cluster.h"

namespace paldera {
namespace {

constexpr const char* kDirectoryDescription = "Directory that holds everything of the cluster";

// Returns a parser that accepts integers up to `maximum`.
auto make_bounded_parser(std::uint64_t maximum) {
  return [maximum](const std::string& text) -> Result<std::uint64_t> {
    ASSIGN_OR_RETURN(const std::uint64_t value, parse_unsigned_integer(text));
    if (value > maximum) return make_error(ErrorCode::kInvalidArgument, "{} is above the maximum {}", value, maximum);
    return value;
  };
}

// The options that apply to real hosts too.
void add_site_options(Command command, ClusterOptions& options) {
  command.add_option("--profile", "small|campus", "Defaults of the other options (default: small)",
                     store_parsed(options.profile, copy_text));
  command.add_option("--disks-per-server", "N", "Capacity devices of each server",
                     store_parsed(options.disks_per_server, parse_positive_count));
  command.add_option("--code", "K+M", "Data and parity chunks of a segment, such as 10+4",
                     store_parsed(options.erasure_code, copy_text));
  command.add_option("--flash-size", "SIZE", "Size of each flash device, from 32MiB",
                     store_parsed(options.flash_size_bytes, parse_size));
  command.add_option("--disk-size", "SIZE", "Size of each capacity device, from 32MiB",
                     store_parsed(options.disk_size_bytes, parse_size));
  command.add_flag("--tls", "Serve S3 over HTTPS, with a generated certificate", options.use_tls);
  command.add_option("--drain-rate", "RATE", "Limit of the drain of a site, such as 28MB/s",
                     store_parsed(options.drain_rate_bytes_per_second, parse_rate));
  command.add_option("--backlog-limit", "SIZE", "Unreplicated data at which writes are refused",
                     store_parsed(options.backlog_limit_bytes, parse_size));
  command.add_option("--shards", "N", "Metadata shards", store_parsed(options.shard_count, parse_positive_count));
  command.add_option("--failure-timeout", "DURATION", "Silence after which a server is suspected",
                     store_parsed(options.failure_timeout, parse_duration));
  command.add_option("--repair-grace", "DURATION", "Silence after which a server's chunks are rebuilt",
                     store_parsed(options.repair_grace, parse_duration));
  command.add_option("--scrub-period", "DURATION", "Time in which every chunk is read and checked once",
                     store_parsed(options.scrub_period, parse_duration));
  command.add_option("--retention", "DURATION", "Time for which a deleted file can be restored",
                     store_parsed(options.retention, parse_duration));
}

Status print_summary(const Result<ClusterSummary>& summary, const GlobalOptions& global, std::string_view state) {
  RETURN_IF_ERROR(summary);
  JsonObject json;
  json.add_string("description", summary->description_path.native())
      .add_number("server_count", summary->server_count)
      .add_number("started_server_count", summary->started_server_count)
      .add_string("primary_client_config", summary->primary_client_config.native());
  std::string text = fmt::format("{} servers are {}.\nPrimary site:  export PALDERA_CONFIG={}", summary->server_count,
                                 state, summary->primary_client_config.native());
  if (summary->north_client_config) {
    json.add_string("north_client_config", summary->north_client_config->native());
    text += fmt::format("\nNorth:         export PALDERA_CONFIG={}", summary->north_client_config->native());
  }
  std::puts((global.prints_json ? json.get_text() : text).c_str());
  return {};
}

void add_up_command(Command cluster, std::string& directory) {
  Command command = cluster.add_command("up", "Create the cluster if necessary and start what is not running");
  auto& options = command.create_options<ClusterOptions>();
  command.add_argument("DIR", kDirectoryDescription, store_text(directory));
  command.add_option("--sites", "1|2", "Number of sites", store_parsed(options.site_count, parse_positive_count));
  command.add_option("--servers", "N", "Servers of each site",
                     store_parsed(options.server_count, parse_positive_count));
  command.add_option("--racks", "N", "Racks of each site; server i is in rack i mod N",
                     store_parsed(options.rack_count, parse_positive_count));
  command.add_option("--wan-rate", "RATE", "Limit of both WAN links together",
                     store_parsed(options.wan_rate_bytes_per_second, parse_rate));
  add_site_options(command, options);
  command.set_action([&](const GlobalOptions& global) {
    return print_summary(start_local_cluster(directory, options), global, "running");
  });
}

void add_wan_command(Command cluster, std::string& directory) {
  struct WanOptions {
    bool is_cut = false;
    std::optional<std::uint32_t> link_index;
  };
  const auto parse_is_cut = [](const std::string& text) -> Result<bool> {
    if (text == "cut" || text == "heal") return text == "cut";
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is neither cut nor heal", text);
  };
  Command command = cluster.add_command("wan", "Cut or heal the emulated WAN");
  auto& options = command.create_options<WanOptions>();
  command.add_argument("DIR", kDirectoryDescription, store_text(directory));
  command.add_argument("ACTION", "cut or heal", store_parsed(options.is_cut, parse_is_cut));
  command.add_option("--link", "0|1", "One link instead of both",
                     store_parsed(options.link_index, make_bounded_parser(1)));
  command.set_action([&](const GlobalOptions&) { return set_wan_cut(directory, options.is_cut, options.link_index); });
}

void add_generate_command(Command cluster) {
  Command command = cluster.add_command("generate", "Write the configuration of a deployment on real hosts");
  auto& options = command.create_options<DeploymentOptions>();
  command.add_argument("HOSTS", "File with one server on each line: SITE NAME HOST ...",
                       store_parsed(options.hosts_path, copy_text));
  command.add_argument("OUTPUT_DIRECTORY", "Receives the configuration, secrets and certificates",
                       store_parsed(options.output_directory, copy_text));
  command.add_option("--data-directory", "DIR",
                     "Directory of the servers' data on the hosts (default: /var/lib/paldera)",
                     store_parsed(options.data_directory, copy_text));
  command.add_option("--base-port", "PORT", "First port of each host (default: 7400)",
                     store_parsed(options.base_port, make_bounded_parser(UINT16_MAX)));
  add_site_options(command, options.cluster);
  command.set_action(
      [&](const GlobalOptions& global) { return print_summary(generate_deployment(options), global, "configured"); });
}

}  // namespace

void add_cluster_commands(Command parent) {
  Command cluster = parent.add_command("cluster", "Run a whole cluster on this machine, or configure one");
  auto& directory = cluster.create_options<std::string>();
  add_up_command(cluster, directory);

  Command down = cluster.add_command("down", "Stop the cluster and keep its data");
  down.add_argument("DIR", kDirectoryDescription, store_text(directory));
  down.set_action([&](const GlobalOptions&) { return stop_local_cluster(directory); });

  add_wan_command(cluster, directory);
  add_generate_command(cluster);

  Command emulator = cluster.add_command("wan-emulator", "Run the emulated WAN; 'cluster up' starts it");
  emulator.hide_from_help();
  emulator.add_argument("DIR", kDirectoryDescription, store_text(directory));
  emulator.set_action([&](const GlobalOptions&) { return run_wan_emulator(directory); });
}

}  // namespace paldera
