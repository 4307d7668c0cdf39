#include "metadata/service/diverged_backlog.h"

#include <utility>

#include "metadata/state/keys.h"
#include "proto/metadata.pb.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxScanKeyCount = 1024;

}  // namespace

void DivergedBacklogCache::record_dataset_change(const std::string& dataset_path) {
  if (scan_state_ != ScanState::kNotStarted) unread_paths_.insert(dataset_path);
}

void DivergedBacklogCache::continue_scan(const KeyValueReader& state) {
  std::size_t key_count = 0;
  const std::string begin_key = next_key_;
  scan_prefix(state, make_key(Table::kBacklog), begin_key, [&](std::string_view dataset_path, std::string_view) {
    unread_paths_.emplace(dataset_path);
    next_key_ = get_key_successor(make_key(Table::kBacklog, dataset_path));
    return ++key_count < kMaxScanKeyCount;
  });
  scan_state_ = key_count < kMaxScanKeyCount ? ScanState::kComplete : ScanState::kRunning;
}

void DivergedBacklogCache::fill_summary(const KeyValueReader& state, pb::ShardSummary& summary) {
  if (summary.diverged_dataset_count() == 0 || summary.backlog_bytes() == 0) {
    *this = {};
    return;
  }
  if (scan_state_ != ScanState::kComplete) continue_scan(state);
  for (const std::string& dataset_path : std::exchange(unread_paths_, {})) {
    const auto record = read_record<pb::DatasetRecord>(state, make_key(Table::kDataset, dataset_path));
    if (record && record->dataset().is_diverged()) {
      backlog_sizes_[dataset_path] = record->dataset().backlog_bytes();
    } else {
      backlog_sizes_.erase(dataset_path);
    }
  }
  std::uint64_t total_bytes = 0;
  for (const auto& [dataset_path, size_bytes] : backlog_sizes_) total_bytes += size_bytes;
  summary.set_diverged_backlog_bytes(total_bytes);
}

}  // namespace paldera::metadata
