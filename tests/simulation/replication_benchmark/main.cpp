#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/log.h"
#include "simulation/replication_model.h"

namespace paldera {
namespace {

std::string format_times(const std::vector<Duration>& times) {
  std::string text;
  for (const Duration time : times) text += fmt::format(" {:.1f}", to_seconds(time));
  return text;
}

int run_benchmark(int argument_count, char** arguments) {
  ReplicationModelOptions options;
  double total_gigabytes = static_cast<double>(options.total_bytes) / 1e9;
  double north_flash_seconds = to_seconds(options.north_flash_latency);
  double primary_flash_seconds = to_seconds(options.primary_flash_latency);
  bool is_verbose = false;
  CLI::App app("Measures in virtual time when a burst of 14 beamlines is remote-safe.");
  app.add_option("--seed", options.seed);
  app.add_option("--servers", options.server_count, "At each site")->check(CLI::Range(16, 1000));
  app.add_option("--shards", options.shard_count)->check(CLI::PositiveNumber);
  app.add_option("--gigabytes", total_gigabytes)->check(CLI::PositiveNumber);
  app.add_option("--size-scale", options.size_scale, "Multiplies the file sizes")->check(CLI::PositiveNumber);
  app.add_flag("--equal", options.has_equal_beamlines, "All beamlines have the same share");
  app.add_flag("--backlog", options.starts_as_backlog, "The WAN is cut until all files are written");
  app.add_option("--server-rate", options.server_bytes_per_second, "Bytes/s")->check(CLI::PositiveNumber);
  app.add_option("--client-rate", options.client_bytes_per_second, "Bytes/s")->check(CLI::PositiveNumber);
  app.add_option("--link-rate", options.link_bytes_per_second, "Bytes/s of each WAN link; 0 is unlimited");
  app.add_option("--primary-flash-latency", primary_flash_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--north-flash-latency", north_flash_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_flag("--verbose", is_verbose, "Prints the servers' logs");
  CLI11_PARSE(app, argument_count, arguments);
  options.total_bytes = static_cast<std::uint64_t>(total_gigabytes * 1e9);
  options.primary_flash_latency = from_seconds(primary_flash_seconds);
  options.north_flash_latency = from_seconds(north_flash_seconds);
  set_log_level(is_verbose ? LogLevel::kInfo : LogLevel::kOff);

  const ReplicationModelResult result = run_replication_model(options);
  const double remote_safe_seconds = to_seconds(std::ranges::max(result.remote_safe_times));
  fmt::print("acknowledged_s:{}\nremote_safe_s:{}\nlink_mb_per_s:", format_times(result.acknowledged_times),
             format_times(result.remote_safe_times));
  for (const std::uint64_t size_bytes : result.link_bytes) fmt::print(" {}", size_bytes / 1'000'000);
  fmt::print("\nacknowledged_s={:.2f} remote_safe_s={:.2f} limit_s={:.2f} ratio={:.2f} max_lookup_s={:.2f}\n",
             to_seconds(std::ranges::max(result.acknowledged_times)), remote_safe_seconds, to_seconds(result.limit),
             remote_safe_seconds / to_seconds(result.limit), to_seconds(result.max_lookup_latency));
  return 0;
}

}  // namespace
}  // namespace paldera

int main(int argument_count, char** arguments) { return paldera::run_benchmark(argument_count, arguments); }
