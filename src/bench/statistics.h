#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "bench/history.h"

namespace paldera {

// Latencies run from the due time to the acknowledgement.
struct WriteStatistics {
  std::uint64_t offered_bytes = 0;  // Of all writes that were due.
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t acknowledged_count = 0;
  std::uint64_t error_count = 0;
  std::optional<Error> first_error;
  Duration median_latency{};
  Duration p99_latency{};
  Duration max_latency{};
  // From the call of a close to its return. A front end's close cannot be told from its writes, so they count too.
  Duration max_close_wait{};
  // The longest interval in which a beamline had a write outstanding and none of its writes made durable progress.
  Duration max_stall{};
};

struct HistoryStatistics {
  Duration write_duration{};  // From the first due time to the end of the last write.
  WriteStatistics total;
  // The writes that were outstanding within a second of a status in which admission was not open, and the others.
  WriteStatistics throttled;
  WriteStatistics unthrottled;
  std::map<std::string, WriteStatistics> beamlines;
  // By site, without final operations.
  std::array<std::uint64_t, 2> read_bytes{};
  // From the acknowledgement of a close to a follower's event, by site. An earlier event counts as 0.
  std::array<Duration, 2> p99_notification_delay{};
};

// Nearest rank, for a `fraction` in (0, 1]. Reorders `values`.
Duration select_quantile(std::vector<Duration>& values, double fraction);
HistoryStatistics compute_statistics(const History& history);

struct TimeSeriesPoint {
  WallTime begin_time{};
  Duration max_stall{};  // Of the stalls that begin in this second.
  std::uint64_t offered_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;
  std::array<std::optional<StatusSample>, 2> status;  // By site.
};

// By second since the first due time. Omits seconds without writes or samples.
std::map<std::int64_t, TimeSeriesPoint> compute_time_series(const History& history);

}  // namespace paldera
