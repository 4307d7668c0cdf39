#pragma once

#include "rebuild_model/model_disk.h"
#include "rebuild_model/segment_layout.h"
#include "repair/repair_scheduler.h"
#include "repair/repair_worker.h"

namespace paldera {

// Simultaneous failures, chosen so that the last segment loses a chunk to each.
struct FailureScenario {
  int disk_count = 0;
  int server_count = 0;
};

struct RebuildOptions {
  FailureScenario failures;
  DiskWorkload workload;
  RepairOptions repair{
      .data_chunk_count = kModelDataCount, .parity_chunk_count = kModelParityCount, .grace_period = 15min};
  std::uint64_t slice_bytes = kRepairSliceBytes;
  bool uses_piggyback_code = false;  // For segments that miss one chunk.
  Duration detection_time = 2s;
  Duration time_limit = 2h;
  std::uint64_t seed = 1;
};

// Covers the time until no segment misses as many chunks as there were failures, or until the time limit.
struct RebuildResult {
  std::uint64_t critical_segment_count = 0;
  bool is_complete = false;
  double first_repair_fraction = 0;  // Of the segments with a chunk on a failed disk, those that have had a repair.
  Duration elapsed_time{};
  double peak_read_ratio = 0;  // The busiest disk's repair reads over the mean of the disks on unaffected servers.
  std::uint32_t reading_disk_count = 0;
  std::uint32_t writing_disk_count = 0;
  // These five cover the disks that take part in the rebuild.
  Duration client_p99{};
  double drain_bytes_per_second = 0;  // Of one disk.
  double repair_time_fraction = 0;    // Transfers, without their seeks.
  double seek_time_fraction = 0;      // Of repair and drain.
  double idle_time_fraction = 0;
  // User data that the working disks have not drained because of the rebuild. It fills flash or throttles ingest.
  double deferred_drain_bytes = 0;
  Duration watermark_time{};  // When a burst that starts with the failure reaches the admission watermark.
};

// Runs the real RepairScheduler and DiskScheduler in virtual time, without payload bytes. The network is not modelled.
// With no failures, it measures the undisturbed workload until the time limit. Disks that take no part in the rebuild
// are not simulated, and drain at `undisturbed_drain_rate`.
RebuildResult run_rebuild_model(const SegmentLayout& layout, const RebuildOptions& options,
                                double undisturbed_drain_rate);

// The wall time in which the scheduler re-sorts all segments of `layout`, each degraded, after a server failure.
Duration measure_sort_time(const SegmentLayout& layout);

}  // namespace paldera
