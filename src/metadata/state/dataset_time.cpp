#include "metadata/state/dataset_time.h"

#include <algorithm>

namespace paldera::metadata {

std::int64_t advance_dataset_time(const ShardUpdate& update, pb::DatasetRecord& record) {
  std::int64_t time_unix_ns = update.get_time_unix_ns();
  if (record.last_change_unix_ns() != 0) {
    const std::uint64_t elapsed_ns =
        update.get_clock_ns() - std::min(update.get_clock_ns(), record.last_change_clock_ns());
    time_unix_ns = std::max(time_unix_ns, record.last_change_unix_ns() + static_cast<std::int64_t>(elapsed_ns / 2));
  }
  record_dataset_time(update, record, time_unix_ns);
  return time_unix_ns;
}

void record_dataset_time(const ShardUpdate& update, pb::DatasetRecord& record, std::int64_t time_unix_ns) {
  if (update.get_format_version() < 3) return;
  record.set_last_change_unix_ns(time_unix_ns);
  record.set_last_change_clock_ns(update.get_clock_ns());
}

}  // namespace paldera::metadata
