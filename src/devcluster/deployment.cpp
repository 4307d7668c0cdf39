#include <algorithm>
#include <sstream>

#include "base/log.h"
#include "devcluster/cluster_files.h"
#include "devcluster/cluster_plan.h"
#include "devcluster/local_cluster.h"
#include "server/host_files.h"
#include "topology/failure_domains.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";

struct HostEntry {
  std::size_t site_index = 0;
  std::string host;
  ServerConfig server;  // Its name, and its rack and any listed devices.
};

// "SITE NAME HOST [rack=NAME] [flash=PATH]... [disk=PATH]..."
Result<HostEntry> parse_host_line(const std::string& line) {
  HostEntry entry;
  std::istringstream fields(line);
  std::string site_name;
  fields >> site_name >> entry.server.name >> entry.host;
  entry.site_index = std::ranges::find(kSiteNames, site_name) - kSiteNames.begin();
  if (entry.host.empty() || entry.site_index == kSiteNames.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected `primary|north NAME HOST [rack=NAME] [flash=PATH]... [disk=PATH]...`, got '{}'", line);
  }
  for (std::string field; fields >> field;) {
    if (field.starts_with("rack=")) {
      const bool is_repeated = !std::exchange(entry.server.rack, field.substr(field.find('=') + 1)).empty();
      if (!is_repeated && !entry.server.rack.empty()) continue;
      return make_error(ErrorCode::kInvalidArgument, "expected one rack=NAME, got '{}'", line);
    }
    const bool is_flash = field.starts_with("flash=/");
    if (!is_flash && !field.starts_with("disk=/")) {
      return make_error(ErrorCode::kInvalidArgument, "expected rack=NAME, flash=/PATH or disk=/PATH, got '{}'", field);
    }
    (is_flash ? entry.server.flash_devices : entry.server.capacity_devices).push_back(field.substr(field.find('/')));
  }
  if (entry.server.flash_devices.empty() != entry.server.capacity_devices.empty()) {
    return Error{ErrorCode::kInvalidArgument, "expected both flash and disk devices, or neither"};
  }
  return entry;
}

Result<std::vector<HostEntry>> read_host_list(const path& hosts_path) {
  ASSIGN_OR_RETURN(std::string text, read_host_file(hosts_path));
  if (text.starts_with(kUtf8ByteOrderMark)) text.erase(0, kUtf8ByteOrderMark.size());
  std::istringstream lines(text);
  std::vector<HostEntry> entries;
  std::size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    if (line.find('\r') < line.find_last_not_of('\r') && line.find_first_not_of('\r') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: lines must end with LF or CRLF, not with CR alone",
                        hosts_path.string(), line_number);
    }
    line.resize(std::min(line.find('#'), line.size()));
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    Result<HostEntry> entry = parse_host_line(line);
    if (!entry.is_ok()) return add_context(entry.get_error(), fmt::format("{}:{}", hosts_path.string(), line_number));
    entries.push_back(*std::move(entry));
  }
  if (std::ranges::count(entries, 0, &HostEntry::site_index) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} lists no server of the site primary", hosts_path.string());
  }
  return entries;
}

std::string quote_for_shell(const std::string& text) {
  std::string quoted = "'";
  for (const char character : text) quoted += character == '\'' ? "'\\''" : std::string(1, character);
  return quoted + "'";
}

// Names sparse files as the server's devices, and returns the shell commands that create the absent ones.
std::string add_sparse_devices(ServerConfig& server, const ClusterOptions& options) {
  const path directory = server.state_directory.parent_path();
  std::string commands = fmt::format("  {})\n    mkdir -p {}\n", server.name, quote_for_shell(directory));
  const auto add_device = [&](std::vector<std::string>& devices, const std::string& name, std::uint64_t size_bytes) {
    devices.push_back(directory / name);
    commands += fmt::format("    create_device {} {}\n", quote_for_shell(devices.back()), size_bytes);
  };
  for (std::uint32_t index = 0; index < kFlashDevicesPerServer; ++index) {
    add_device(server.flash_devices, fmt::format("flash-{}.img", index), *options.flash_size_bytes);
  }
  for (std::uint32_t index = 0; index < *options.disks_per_server; ++index) {
    add_device(server.capacity_devices, fmt::format("disk-{:02}.img", index), *options.disk_size_bytes);
  }
  return commands + "    ;;\n";
}

std::string format_device_script(const std::string& server_cases) {
  return "# Usage: sh create-devices.sh SERVER_NAME. Creates that server's absent sparse device files.\n"
         "set -eu\n"
         "create_device() { [ -e \"$1\" ] || (umask 077 && truncate --size \"$2\" \"$1\"); }\n"
         "case \"$1\" in\n" +
         server_cases + "  *) echo \"server $1 has no sparse device files\" >&2; exit 1 ;;\nesac\n";
}

Status check_deployment_options(const DeploymentOptions& options) {
  if (options.cluster.site_count || options.cluster.server_count || options.cluster.rack_count ||
      options.cluster.wan_rate_bytes_per_second) {
    return Error{ErrorCode::kInvalidArgument, "--sites, --servers, --racks and --wan-rate do not apply to a host list"};
  }
  if (!options.data_directory.is_absolute()) {
    return make_error(ErrorCode::kInvalidArgument, "--data-directory {} is not absolute",
                      options.data_directory.string());
  }
  std::error_code error;
  if (is_existing_path(options.output_directory) && !std::filesystem::is_empty(options.output_directory, error)) {
    return make_error(ErrorCode::kAlreadyExists, "{} is not empty: generating would replace a cluster's secrets",
                      options.output_directory.string());
  }
  return {};
}

}  // namespace

Result<ClusterSummary> generate_deployment(const DeploymentOptions& options) {
  RETURN_IF_ERROR(check_deployment_options(options));
  ASSIGN_OR_RETURN(std::vector<HostEntry> entries, read_host_list(options.hosts_path));
  ClusterOptions cluster = options.cluster;
  cluster.server_count = std::ranges::count(entries, 0, &HostEntry::site_index);
  cluster.site_count = cluster.server_count == entries.size() ? 1 : 2;
  const bool lists_devices =
      std::ranges::any_of(entries, [](const HostEntry& entry) { return !entry.server.flash_devices.empty(); });
  // The paths name devices on other hosts, so their sizes cannot be read here.
  if (lists_devices && (!cluster.flash_size_bytes || !cluster.disk_size_bytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} lists devices, so --flash-size and --disk-size must give the size of the smallest device of "
                      "each tier: the chunk size follows from them and cannot change later",
                      options.hosts_path.string());
  }
  // The profiles are for tests. Their grace period would start a rebuild at every reboot of a real server.
  if (!cluster.profile && lists_devices) {
    cluster.shard_count = cluster.shard_count.value_or(kDefaultShardCount);
    cluster.repair_grace = cluster.repair_grace.value_or(kDefaultRepairGrace);
  }
  ASSIGN_OR_RETURN(cluster, resolve_cluster_options(cluster, /*core_count=*/std::max<std::size_t>(entries.size(), 4)));
  ASSIGN_OR_RETURN(const SiteConfig site_template, make_site_template(cluster));

  std::vector<SiteConfig> sites(*cluster.site_count, site_template);
  std::map<std::string, std::uint32_t> server_counts_by_host;
  std::string device_commands;
  for (HostEntry& entry : entries) {
    const std::uint32_t base_port = options.base_port + kPortsPerServer * server_counts_by_host[entry.host]++;
    if (base_port == 0 || base_port + kPortsPerServer - 1 > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument, "--base-port {} leaves no valid ports for server {}",
                        options.base_port, entry.server.name);
    }
    ServerConfig& server = sites[entry.site_index].servers.emplace_back(std::move(entry.server));
    server.id = ServerId{static_cast<std::uint32_t>(sites[entry.site_index].servers.size())};
    server.state_directory = options.data_directory / server.name / "state";
    assign_server_addresses(server, entry.host, *cluster.use_tls ? entry.host : "127.0.0.1", base_port,
                            sites.size() > 1);
    if (server.flash_devices.empty()) device_commands += add_sparse_devices(server, cluster);
  }
  link_sites(sites, *cluster.use_tls);
  for (const SiteConfig& site : sites) {
    RETURN_IF_ERROR(validate_site_config(site));
    const FailureDomains domains(make_configured_map(site, ""));
    if (domains.has_enough_hosts()) continue;
    log_warning(
        "site {} cannot survive the loss of a host and two disks: one of its {} hosts must hold {} chunks of a "
        "segment; add hosts",
        site.settings.site_name(), domains.get_host_count(), domains.get_chunk_limits().max_per_host);
  }

  const path directory = std::filesystem::absolute(options.output_directory).lexically_normal();
  RETURN_IF_ERROR(write_cluster_files(directory, sites, AdminKeyFile::kSeparate));
  if (!device_commands.empty()) {
    RETURN_IF_ERROR(replace_host_file(directory / "create-devices.sh", format_device_script(device_commands),
                                      FileAccess::kWorldReadable));
  }
  ASSIGN_OR_RETURN(sites, load_cluster_sites(directory, sites.size()));
  return write_cluster_description(directory, sites, {});
}

}  // namespace paldera
