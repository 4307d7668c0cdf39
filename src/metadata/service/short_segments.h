#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "io/clock.h"
#include "metadata/service/read_scheduler.h"
#include "metadata/state/shard_update.h"

namespace paldera::metadata {

// A leader's index of the sealed segments whose chunks are shorter than the allocation unit of a disk, and its choice
// of those to merge (journal/merging-short-segments.md).
class ShortSegments {
 public:
  ShortSegments(Clock& clock, ReadScheduler& read_scheduler) : clock_(clock), read_scheduler_(read_scheduler) {}

  // Reads the segment table once, in turns with other scans.
  Task<void> load_segments(const KeyValueReader& state);
  void record_effects(const CommandEffects& effects);

  // Returns up to `max_count` groups of at least two segments of one dataset each. If the shard has more than
  // `max_surplus_count` short segments beyond one for each dataset, every dataset is merged. A segment that outlives
  // its merge is returned again only after a delay, which doubles each time.
  std::vector<std::vector<std::uint64_t>> take_merges(std::uint64_t max_surplus_count, std::size_t max_count);

 private:
  struct Segment {
    std::uint64_t live_length = 0;
    std::uint64_t row_count = 0;
    std::uint64_t unit_size = 0;
    TimePoint retry_time{};
    Duration retry_delay{};
  };
  struct Dataset {
    std::map<std::uint64_t, Segment> segments;  // By id. Never empty.
    TimePoint seal_time;                        // Of the newest one.
  };

  void record_segment(const SealedSegmentUsage& usage);
  std::vector<std::uint64_t> take_merge(Dataset& dataset, bool exceeds_surplus_limit);

  Clock& clock_;
  ReadScheduler& read_scheduler_;
  std::map<std::string, Dataset> datasets_;  // By path.
  std::set<std::string> fragmented_paths_;   // Of the datasets with several short segments.
  std::string last_merged_path_;             // The datasets take turns.
  std::uint64_t segment_count_ = 0;
};

}  // namespace paldera::metadata
