#include "bench/statistics.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "bench/dataset_history.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

using WriteList = std::vector<const Operation*>;

WriteList collect_due_writes(const History& history) {
  WriteList writes;
  for (const Operation& operation : history) {
    if (operation.kind == OperationKind::kWrite || operation.kind == OperationKind::kUnsentWrite) {
      writes.push_back(&operation);
    }
  }
  std::ranges::sort(writes, {}, &Operation::due_time);
  return writes;
}

std::map<std::string_view, WriteList> group_by_beamline(const WriteList& writes) {
  std::map<std::string_view, WriteList> writes_by_beamline;
  for (const Operation* write : writes) writes_by_beamline[get_beamline_name(write->path)].push_back(write);
  return writes_by_beamline;
}

// Returns the length of each stall of one beamline, by its begin time.
std::map<WallTime, Duration> find_stalls(const WriteList& writes) {
  struct Change {
    WallTime time;
    int outstanding_delta;
    bool is_progress;
  };
  std::vector<Change> changes;
  for (const Operation* write : writes) {
    if (write->kind != OperationKind::kWrite) continue;
    changes.push_back({write->due_time, 1, false});
    // The last row of a file is durable only with its commit. Otherwise new files would hide an unavailable shard.
    std::span<const WallTime> progress_times = write->progress_times;
    if (write->close_time != WallTime{} && !progress_times.empty()) {
      progress_times = progress_times.first(progress_times.size() - 1);
    }
    for (const WallTime time : progress_times) changes.push_back({time, 0, true});
    changes.push_back({write->end_time, -1, !write->error});
  }
  // At equal times a start goes first, so that back-to-back failures form one stall.
  std::ranges::sort(changes, {},
                    [](const Change& change) { return std::pair(change.time, -change.outstanding_delta); });
  std::map<WallTime, Duration> stalls;
  WallTime stall_begin{};
  int outstanding_count = 0;
  for (const Change& change : changes) {
    if (outstanding_count > 0) stalls[stall_begin] = change.time - stall_begin;
    if (outstanding_count == 0 || change.is_progress) stall_begin = change.time;
    outstanding_count += change.outstanding_delta;
  }
  return stalls;
}

// Leaves max_stall unset, because a stall belongs to one beamline.
WriteStatistics summarize_writes(const WriteList& writes) {
  WriteStatistics statistics;
  std::vector<Duration> latencies;
  for (const Operation* write : writes) {
    statistics.offered_bytes += write->file.size;
    if (write->error && statistics.error_count++ == 0) statistics.first_error = write->error;
    const Duration close_wait = write->end_time - std::max(write->close_time, write->begin_time);
    statistics.max_close_wait = std::max(statistics.max_close_wait, close_wait);
    if (!write->is_acknowledged_write()) continue;
    statistics.acknowledged_bytes += write->file.size;
    latencies.push_back(write->end_time - write->due_time);
  }
  statistics.acknowledged_count = latencies.size();
  statistics.median_latency = select_quantile(latencies, 0.5);
  statistics.p99_latency = select_quantile(latencies, 0.99);
  statistics.max_latency = select_quantile(latencies, 1);
  return statistics;
}

void summarize_throttling(const History& history, const WriteList& writes, HistoryStatistics& statistics) {
  std::set<WallTime> throttled_times;
  for (const Operation& operation : history) {
    if (operation.site == Site::kPrimary && operation.status && operation.status->admission != "open") {
      throttled_times.insert(operation.end_time);
    }
  }
  WriteList throttled_writes;
  WriteList other_writes;
  for (const Operation* write : writes) {
    const auto next_time = throttled_times.lower_bound(write->due_time - 1s);
    const bool is_throttled = next_time != throttled_times.end() && *next_time <= write->end_time + 1s;
    (is_throttled ? throttled_writes : other_writes).push_back(write);
  }
  statistics.throttled = summarize_writes(throttled_writes);
  statistics.unthrottled = summarize_writes(other_writes);
}

void summarize_readers(const History& history, HistoryStatistics& statistics) {
  std::array<std::vector<Duration>, 2> delays;
  for (const auto& [path, dataset] : index_datasets(history)) {
    for (const Operation* operation : dataset.operations) {
      const auto site_index = static_cast<std::size_t>(operation->site);
      if (operation->kind == OperationKind::kRead && !operation->error && !operation->is_final) {
        statistics.read_bytes[site_index] += operation->file.size;
      }
      if (operation->kind != OperationKind::kFileEvent) continue;
      if (const Operation* write = dataset.find_acknowledged_write(operation->path)) {
        delays[site_index].push_back(std::max(operation->end_time - write->end_time, Duration{}));
      }
    }
  }
  statistics.p99_notification_delay = {select_quantile(delays[0], 0.99), select_quantile(delays[1], 0.99)};
}

}  // namespace

Duration select_quantile(std::vector<Duration>& values, double fraction) {
  if (values.empty()) return {};
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(fraction * static_cast<double>(values.size())));
  std::ranges::nth_element(values, values.begin() + rank - 1);
  return values[rank - 1];
}

HistoryStatistics compute_statistics(const History& history) {
  const WriteList writes = collect_due_writes(history);
  HistoryStatistics statistics{.total = summarize_writes(writes)};
  for (const Operation* write : writes) {
    statistics.write_duration = std::max(statistics.write_duration, write->end_time - writes.front()->due_time);
  }
  for (const auto& [name, beamline_writes] : group_by_beamline(writes)) {
    WriteStatistics& beamline = statistics.beamlines[std::string(name)] = summarize_writes(beamline_writes);
    for (const auto& [begin_time, length] : find_stalls(beamline_writes)) {
      beamline.max_stall = std::max(beamline.max_stall, length);
    }
    statistics.total.max_stall = std::max(statistics.total.max_stall, beamline.max_stall);
  }
  summarize_throttling(history, writes, statistics);
  summarize_readers(history, statistics);
  return statistics;
}

std::map<std::int64_t, TimeSeriesPoint> compute_time_series(const History& history) {
  std::map<std::int64_t, TimeSeriesPoint> points;
  const WriteList writes = collect_due_writes(history);
  if (writes.empty()) return points;
  const auto get_point = [&](WallTime time) -> TimeSeriesPoint& {
    const std::int64_t second = std::max<std::int64_t>((time - writes.front()->due_time) / 1s, 0);
    points[second].begin_time = writes.front()->due_time + second * 1s;
    return points[second];
  };
  for (const Operation* write : writes) {
    get_point(write->due_time).offered_bytes += write->file.size;
    if (write->is_acknowledged_write()) get_point(write->end_time).acknowledged_bytes += write->file.size;
  }
  for (const auto& [name, beamline_writes] : group_by_beamline(writes)) {
    for (const auto& [begin_time, length] : find_stalls(beamline_writes)) {
      Duration& max_stall = get_point(begin_time).max_stall;
      max_stall = std::max(max_stall, length);
    }
  }
  for (const Operation& operation : history) {
    if (operation.status)
      get_point(operation.end_time).status[static_cast<std::size_t>(operation.site)] = operation.status;
  }
  return points;
}

}  // namespace paldera
