#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/units.h"

// The `paldera cluster` commands. Every function blocks and creates its own event loop if it needs one. Invalid or
// contradictory options are kInvalidArgument.
namespace paldera {

// An unset option takes its value from the existing cluster directory, or else from the profile.
struct ClusterOptions {
  std::optional<std::string> profile;                        // --profile small|campus
  std::optional<std::uint32_t> site_count;                   // --sites
  std::optional<std::uint32_t> server_count;                 // --servers, per site
  std::optional<std::uint32_t> rack_count;                   // --racks, per site; 0: none
  std::optional<std::uint32_t> disks_per_server;             // --disks-per-server
  std::optional<std::string> erasure_code;                   // --code, "10+4"
  std::optional<std::uint64_t> flash_size_bytes;             // --flash-size, per device
  std::optional<std::uint64_t> disk_size_bytes;              // --disk-size, per device
  std::optional<bool> use_tls;                               // --tls; leave unset without the flag
  std::optional<std::uint64_t> drain_rate_bytes_per_second;  // --drain-rate, user data per site
  std::optional<std::uint64_t> wan_rate_bytes_per_second;    // --wan-rate, user data on both links together
  std::optional<std::uint64_t> backlog_limit_bytes;          // --backlog-limit
  std::optional<std::uint32_t> shard_count;                  // --shards
  std::optional<Duration> failure_timeout;                   // --failure-timeout
  std::optional<Duration> repair_grace;                      // --repair-grace
  std::optional<Duration> scrub_period;                      // --scrub-period
  std::optional<Duration> retention;                         // --retention
};

struct ClusterSummary {
  std::filesystem::path description_path;  // DIR/cluster.json
  std::filesystem::path primary_client_config;
  std::optional<std::filesystem::path> north_client_config;
  std::uint32_t server_count = 0;  // Of all sites.
  std::uint32_t started_server_count = 0;
};

// `paldera cluster up DIR`. Creates the cluster if necessary, starts what is not running, and returns when every site
// is ready. It starts this program again as `server --config FILE --name NAME` and `cluster wan-emulator DIR`.
Result<ClusterSummary> start_local_cluster(const std::filesystem::path& directory, const ClusterOptions& options);

// `paldera cluster down DIR`. Returns when all of the cluster's processes have ended. The data stays.
Status stop_local_cluster(const std::filesystem::path& directory);

// `paldera cluster wan DIR cut|heal [--link 0|1]`. Without `link_index`, both links. Returns once it has taken effect.
Status set_wan_cut(const std::filesystem::path& directory, bool is_cut, std::optional<std::uint32_t> link_index);
// Whether every link is cut.
bool is_wan_cut(const std::filesystem::path& directory);

// `paldera cluster wan-emulator DIR` (hidden). Runs until SIGINT or SIGTERM.
Status run_wan_emulator(const std::filesystem::path& directory);

struct DeploymentOptions {
  std::filesystem::path hosts_path;                           // HOSTS: one server per line, `SITE NAME HOST ...`
  std::filesystem::path output_directory;                     // OUTPUT_DIRECTORY
  std::filesystem::path data_directory = "/var/lib/paldera";  // --data-directory, on the hosts
  std::uint16_t base_port = 7400;                             // --base-port
  ClusterOptions cluster;  // The options of `cluster up`, except --sites, --servers, --racks and --wan-rate.
};

// `paldera cluster generate HOSTS OUTPUT_DIRECTORY`. Writes the configuration, secrets and certificates of a
// deployment on real hosts, and starts nothing.
Result<ClusterSummary> generate_deployment(const DeploymentOptions& options);

}  // namespace paldera
