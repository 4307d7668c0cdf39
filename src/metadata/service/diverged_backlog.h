#pragma once

#include <map>
#include <set>
#include <string>

#include "io/key_value_store.h"
#include "proto/segments.pb.h"

namespace paldera::metadata {

// The backlog of a shard's diverged datasets. While there are any, it reads the record of each dataset with a backlog
// once, a bounded number for each summary, and afterwards only those that have changed. Nothing is stored.
class DivergedBacklogCache {
 public:
  void record_dataset_change(const std::string& dataset_path);
  // Sets summary.diverged_backlog_bytes. `summary` has the counters of `state`.
  void fill_summary(const KeyValueReader& state, pb::ShardSummary& summary);

 private:
  enum class ScanState { kNotStarted, kRunning, kComplete };

  void continue_scan(const KeyValueReader& state);

  ScanState scan_state_ = ScanState::kNotStarted;
  std::string next_key_;
  std::set<std::string> unread_paths_;
  std::map<std::string, std::uint64_t> backlog_sizes_;  // By the path of a diverged dataset.
};

}  // namespace paldera::metadata
