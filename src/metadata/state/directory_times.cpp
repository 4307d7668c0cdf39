#include "metadata/state/directory_times.h"

#include <algorithm>

namespace paldera::metadata {
namespace {

constexpr int kMaxRecentDirectoryCount = 16;

// The time advances also if the clock of a new leader is behind. Events of one command share their time.
std::int64_t advance_time(std::int64_t previous_unix_ns, std::int64_t time_unix_ns) {
  return time_unix_ns >= previous_unix_ns ? time_unix_ns : previous_unix_ns + 1;
}

// -1 if the directory is not among the recent ones.
int find_recent_index(const pb::Dataset& dataset, std::uint64_t directory_id) {
  const auto& ids = dataset.recent_directory_ids();
  const auto found = std::ranges::find(ids, directory_id);
  return found == ids.end() ? -1 : static_cast<int>(found - ids.begin());
}

// The time is not versioned, so the entry changes in place. A directory that was removed has no inode.
void store_time_in_entry(ShardUpdate& update, const pb::DatasetRecord& record, std::uint64_t directory_id,
                         std::int64_t time_unix_ns) {
  const std::optional<pb::EventRecord> creation = DatasetReader(update.get_store(), record).read_event(directory_id);
  if (!creation || !creation->has_inode()) return;
  const std::string key = make_key(Table::kEntry, record.dataset_id(), creation->inode().directory_id(),
                                   make_sort_key(get_inode_name(*creation), pb::ENTRY_TYPE_DIRECTORY));
  std::optional<pb::EntryRecord> stored = read_record<pb::EntryRecord>(update.get_store(), key);
  if (!stored || stored->entry().sequence() != directory_id) return;
  stored->mutable_entry()->set_content_change_unix_ns(time_unix_ns);
  update.put_record(key, *stored);
}

// Returns the index of a free element.
int allocate_recent_index(ShardUpdate& update, pb::DatasetRecord& record) {
  pb::Dataset& dataset = *record.mutable_dataset();
  if (dataset.recent_directory_ids_size() < kMaxRecentDirectoryCount) {
    dataset.add_recent_directory_ids(0);
    dataset.add_recent_directory_unix_ns(0);
    return dataset.recent_directory_ids_size() - 1;
  }
  const auto& times = dataset.recent_directory_unix_ns();
  const int index = static_cast<int>(std::ranges::min_element(times) - times.begin());
  store_time_in_entry(update, record, dataset.recent_directory_ids(index), times[index]);
  dataset.set_recent_directory_unix_ns(index, 0);
  return index;
}

}  // namespace

std::int64_t get_content_change_time(const pb::Dataset& dataset, const pb::Entry& entry) {
  const int index = find_recent_index(dataset, entry.sequence());
  return index < 0 ? entry.content_change_unix_ns() : dataset.recent_directory_unix_ns(index);
}

void record_content_change(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t directory_id,
                           std::int64_t time_unix_ns) {
  if (update.get_format_version() < 2) return;
  pb::Dataset& dataset = *record.mutable_dataset();
  if (directory_id == kRootDirectoryId) {
    dataset.set_content_change_unix_ns(advance_time(dataset.content_change_unix_ns(), time_unix_ns));
    return;
  }
  int index = find_recent_index(dataset, directory_id);
  if (index < 0) index = allocate_recent_index(update, record);
  dataset.set_recent_directory_ids(index, directory_id);
  dataset.set_recent_directory_unix_ns(index, advance_time(dataset.recent_directory_unix_ns(index), time_unix_ns));
}

}  // namespace paldera::metadata
