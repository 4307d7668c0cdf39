#pragma once

#include <cstdint>

#include "base/units.h"

// The campus clearing a backlog that lies wholly on its 960 disks, in virtual time and without payload bytes. The disk
// queues, read-ahead, transfer schedulers and choice of workers are the real ones. Metadata and North's write path are
// modelled as a fixed delay.
namespace paldera {

struct BacklogOptions {
  std::uint32_t dataset_count = 2000;
  std::uint64_t file_bytes = 2'000'000;
  std::uint32_t writer_count = 1;  // Of each dataset. Their files alternate, and each writer has its own segments.
  bool uses_read_ahead = true;
  bool uses_disk_permits = true;
  bool has_drain = true;              // Every disk writes 41 MB/s.
  double client_time_fraction = 0.1;  // Of each disk's time, in random 1 MiB reads.
  Duration duration = 60s;            // After a warm-up.
  std::uint64_t seed = 1;
};

struct BacklogResult {
  double bytes_per_second = 0;
  double read_amplification = 0;  // Bytes read from the disks for each byte replicated.
  double mean_disk_read_bytes = 0;
  double disk_busy_fraction = 0;
  double drain_bytes_per_second = 0;   // Of one disk.
  std::uint64_t peak_cache_bytes = 0;  // Of the fullest primary server.
};

BacklogResult run_backlog_model(const BacklogOptions& options);

}  // namespace paldera
