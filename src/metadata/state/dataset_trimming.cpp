#include "metadata/state/dataset_trimming.h"

#include "metadata/state/dataset_writer.h"
#include "metadata/state/file_content.h"
#include "metadata/state/limits.h"
#include "metadata/state/staged_writer.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

// A relocation of the retired file has erased the references of the extents that it shared with the current one.
void restore_current_references(ShardUpdate& update, const pb::EventRecord& retired) {
  const std::uint64_t file_id = retired.event().sequence();
  const pb::DatasetRecord* record =
      update.find_dataset(get_entry_dataset(update.get_settings(), retired.event().path()));
  const auto current =
      record == nullptr ? std::nullopt : DatasetReader(update.get_store(), *record).read_event(file_id);
  if (current) restore_shared_references(update, current->inode().content(), file_id);
}

// Only a replica that was behind the trimmed event has inodes left.
void release_inode(ShardUpdate& update, std::uint64_t dataset_id, const pb::EventRecord& creation) {
  const std::uint64_t file_id = creation.event().sequence();
  release_file_content(update, creation.inode().content(), file_id);
  if (update.get_format_version() >= 2) restore_shared_references(update, creation.inode().content(), file_id);
  if (update.get_format_version() >= 4 && creation.inode().has_content()) restore_current_references(update, creation);
  if (creation.inode().has_deletion()) {
    update.erase_key(make_retention_key(dataset_id, file_id, creation.inode().deletion()));
  }
}

// A step of a leader's wall clock must not end the history early. Before format 3, an event had no shard clock.
Duration get_idle_duration(const pb::DatasetRecord& record, const pb::Event& last_event, const TrimTime& now) {
  if (now.format_version < 4 || record.last_change_unix_ns() == 0)
    return Duration(now.time_unix_ns - last_event.time_unix_ns());
  return Duration(now.clock_ns - std::min(now.clock_ns, record.last_change_clock_ns()));
}

}  // namespace

bool is_dataset_trimmable(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                          const TrimTime& now, Duration history_retention) {
  const pb::Dataset& dataset = record.dataset();
  if (is_live_dataset(record) || dataset.trimmed_sequence() == dataset.last_sequence()) return false;
  if (has_replica_site(role) && dataset.remote_safe_sequence() < dataset.last_sequence()) return false;
  // Before format 5, a replica could publish entries in a dataset that it took for removed.
  if (now.format_version >= 5 && has_key_with_prefix(store, make_key(Table::kEntry, record.dataset_id()))) return false;
  const std::optional<pb::EventRecord> last = DatasetReader(store, record).read_event(dataset.last_sequence());
  return last && get_idle_duration(record, last->event(), now) >= history_retention &&
         !has_key_with_prefix(store, make_key(Table::kDeletedFile, record.dataset_id())) &&
         !has_key_with_prefix(store, make_key(Table::kDeferredRelease, record.dataset_id()));
}

void trim_dataset(ShardUpdate& update, std::string_view path) {
  pb::DatasetRecord* record = update.find_dataset(path);
  if (record == nullptr ||
      !is_dataset_trimmable(update.get_store(), *record, update.get_role(),
                            {update.get_format_version(), update.get_time_unix_ns(), update.get_clock_ns()},
                            update.get_history_retention())) {
    return;
  }
  pb::Event event = make_event(pb::EVENT_TYPE_TRIMMED, path);
  event.set_sequence(record->dataset().last_sequence());
  event.set_digest(record->dataset().last_digest());
  event.set_parent_sequence(record->dataset().parent_sequence());
  event.set_time_unix_ns(update.get_time_unix_ns());
  replace_history(update, *record, event);
}

void replace_history(ShardUpdate& update, pb::DatasetRecord& record, const pb::Event& event) {
  update.put_marker(make_key(Table::kRetiredDataset, record.dataset_id()));
  record.set_dataset_id(update.allocate_serial());
  record.set_oldest_snapshot_sequence(event.sequence());
  record.clear_parent_directory_mask();
  pb::Dataset& dataset = *record.mutable_dataset();
  if (dataset.last_sequence() < event.sequence()) record.set_pending_removal_sequence(event.sequence());
  dataset.set_state(pb::DATASET_STATE_REMOVED);
  dataset.set_parent_sequence(event.parent_sequence());
  dataset.set_trimmed_sequence(event.sequence());
  dataset.set_last_sequence(event.sequence());
  dataset.set_last_digest(event.digest());
  dataset.clear_backlog_bytes();
  dataset.clear_content_change_unix_ns();
  dataset.clear_file_count();
  dataset.clear_size_bytes();
  dataset.clear_has_unreplicated_loss();
  dataset.clear_missing_file_ids();
  dataset.clear_first_unlisted_file_id();
  dataset.clear_peer_missing_file_ids();
  pb::EventRecord stored;
  *stored.mutable_event() = event;
  stored.set_published_bytes(record.published_bytes());
  update.put_record(make_key(Table::kEvent, record.dataset_id(), event.sequence()), stored);
}

// Earlier versions of entries are not among the tables: they expire by themselves.
void collect_retired_dataset(ShardUpdate& update, std::uint64_t dataset_id) {
  const std::string marker_key = make_key(Table::kRetiredDataset, dataset_id);
  const std::optional<std::string> last_key = update.get_store().get_value(marker_key);
  if (!last_key) return;
  std::vector<std::pair<std::string, std::string>> items;
  // In the order of their table bytes, so that a step resumes after the erased keys and does not scan them again.
  for (const Table table : {Table::kEvent, Table::kEntry, Table::kVacatedName, Table::kDeferredRelease,
                            Table::kDeletedFile, Table::kRemovedDirectory, Table::kUnlistedFile}) {
    const std::string prefix = make_key(table, dataset_id);
    scan_prefix(update.get_store(), prefix, *last_key, [&](std::string_view key, std::string_view value) {
      if (items.size() < kMaxStepItemCount) items.emplace_back(prefix + std::string(key), value);
      return items.size() < kMaxStepItemCount;
    });
  }
  for (const auto& [key, value] : items) {
    if (key.starts_with(static_cast<char>(Table::kEvent))) {
      release_inode(update, dataset_id, parse_record<pb::EventRecord>(value));
    } else if (key.starts_with(static_cast<char>(Table::kEntry))) {
      const pb::Entry entry = parse_record<pb::EntryRecord>(value).entry();
      if (entry.has_staged()) schedule_retirement(update, entry.sequence());
    }
    update.erase_key(key);
  }
  if (items.size() < kMaxStepItemCount) return update.erase_key(marker_key);
  update.put_value(marker_key, items.back().first);
}

}  // namespace paldera::metadata
