#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

// A burst of `bench beamtime` on two simulated sites whose hosts have a limited network rate. All services are the real
// ones. The files hold zeros, so that the devices need no memory.
namespace paldera {

struct ReplicationModelOptions {
  std::uint64_t seed = 1;
  std::uint32_t server_count = 40;  // At each site.
  std::uint32_t shard_count = 64;
  std::uint64_t total_bytes = 15'000'000'000;
  double size_scale = 1;             // Multiplies the file sizes of 2 to 64 MB.
  bool has_equal_beamlines = false;  // Otherwise beamline n has a share of 1/n.
  bool starts_as_backlog = false;    // The WAN is cut until all files are written, and the times start then.
  // A host's rate counts the bytes that it sends and receives.
  double server_bytes_per_second = 250e6;
  double client_bytes_per_second = 1.2e9;
  std::uint64_t link_bytes_per_second = 0;  // Of each of the two WAN links; 0: unlimited.
  Duration primary_flash_latency = 2ms;
  Duration north_flash_latency = 2ms;
};

struct ReplicationModelResult {
  Duration limit{};  // The time that the busiest kind of host, or the links, need for the bytes of the files.
  // By beamline.
  std::vector<Duration> acknowledged_times;
  std::vector<Duration> remote_safe_times;
  std::vector<std::uint64_t> link_bytes;  // Sent to North in each second.
  Duration max_lookup_latency{};          // Of a name that North asks the primary for.
};

ReplicationModelResult run_replication_model(const ReplicationModelOptions& options);

}  // namespace paldera
