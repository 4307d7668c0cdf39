#include "metadata/state/missing_files.h"

#include <algorithm>
#include <set>

#include "metadata/state/dataset_writer.h"

namespace paldera::metadata {
namespace {

// Returns false if the file no longer exists.
bool update_remote_copy_flag(DatasetWriter& writer, std::uint64_t file_id, bool lacks_remote_copy) {
  Result<LocatedFile> file = writer.find_file(file_id);
  if (!file.is_ok()) return false;
  // The peer drops a file from its list also when it is recorded as lost.
  if (!lacks_remote_copy && file->record.entry().is_lost()) return true;
  file->record.set_lacks_remote_copy(lacks_remote_copy);
  writer.store_file_entry(*file);
  return true;
}

bool is_file_purged(const DatasetReader& reader, std::uint64_t file_id) {
  const std::optional<pb::EventRecord> creation = reader.read_event(file_id);
  return creation && creation->inode().deletion().is_purged();
}

bool may_be_unlisted(const pb::Dataset& dataset, std::uint64_t file_id) {
  return dataset.first_unlisted_file_id() != 0 && file_id >= dataset.first_unlisted_file_id();
}

void add_unlisted_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id) {
  update.put_marker(make_key(Table::kUnlistedFile, record.dataset_id(), file_id));
  if (!may_be_unlisted(record.dataset(), file_id)) record.mutable_dataset()->set_first_unlisted_file_id(file_id);
}

void remove_unlisted_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id) {
  const std::string key = make_key(Table::kUnlistedFile, record.dataset_id(), file_id);
  update.erase_key(key);
  if (file_id != record.dataset().first_unlisted_file_id()) return;
  record.mutable_dataset()->clear_first_unlisted_file_id();
  scan_prefix(update.get_store(), make_key(Table::kUnlistedFile, record.dataset_id()), get_key_successor(key),
              [&](std::string_view next_key, std::string_view) {
                record.mutable_dataset()->set_first_unlisted_file_id(take_key_integer(next_key));
                return false;
              });
}

// A full list may omit later files. A future primary can still have their acknowledgement, from its time as the primary
// or from a cancelled switch. At a primary, the comparison of the shard withdraws it.
void withdraw_acknowledgement_beyond_list(const ShardUpdate& update, pb::Dataset& dataset,
                                          const pb::Mutation::AcknowledgeEvents& request) {
  if (update.get_format_version() < kListedLossFormatVersion || is_primary_site(update.get_role()) ||
      request.missing_file_ids_size() < kMaxMissingFileCount || request.sequence() >= dataset.remote_safe_sequence()) {
    return;
  }
  dataset.set_withdrawn_sequence(std::max(dataset.withdrawn_sequence(), dataset.remote_safe_sequence()));
  dataset.clear_remote_safe_sequence();
}

}  // namespace

bool is_file_missing(const KeyValueReader& store, const pb::DatasetRecord& record, std::uint64_t file_id) {
  const pb::Dataset& dataset = record.dataset();
  if (may_be_unlisted(dataset, file_id)) {
    return store.get_value(make_key(Table::kUnlistedFile, record.dataset_id(), file_id)).has_value();
  }
  return std::binary_search(dataset.missing_file_ids().begin(), dataset.missing_file_ids().end(), file_id);
}

bool is_file_missing_at_peer(const pb::Dataset& dataset, std::uint64_t file_id) {
  return std::binary_search(dataset.peer_missing_file_ids().begin(), dataset.peer_missing_file_ids().end(), file_id);
}

Status add_missing_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id) {
  pb::Dataset& dataset = *record.mutable_dataset();
  if (dataset.missing_file_ids_size() < kMaxMissingFileCount) {
    dataset.add_missing_file_ids(file_id);
    return {};
  }
  if (update.get_format_version() < kSkippedFileFormatVersion) {
    return make_error(ErrorCode::kLimitExceeded, "dataset '{}' has more than {} files that the primary cannot read",
                      dataset.path(), kMaxMissingFileCount);
  }
  add_unlisted_file(update, record, file_id);
  return {};
}

void insert_missing_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id) {
  if (is_file_missing(update.get_store(), record, file_id)) return;
  auto& file_ids = *record.mutable_dataset()->mutable_missing_file_ids();
  file_ids.Add(file_id);
  std::sort(file_ids.begin(), file_ids.end());
  if (file_ids.size() <= kMaxMissingFileCount) return;
  add_unlisted_file(update, record, file_ids[kMaxMissingFileCount]);
  file_ids.RemoveLast();
}

void backfill_lost_file(ShardUpdate& update, const pb::FileReference& reference) {
  pb::DatasetRecord* const record = update.find_dataset(reference.dataset_path());
  if (record == nullptr) return;
  const Result<LocatedFile> file = DatasetReader(update.get_store(), *record).find_file(reference.file_id());
  if (!file.is_ok() || !file->record.entry().is_lost()) return;
  // A file without content was lost at the peer site, which therefore does not call it remote-safe.
  if (!file->creation.inode().has_content() || file->creation.inode().deletion().is_purged()) return;
  insert_missing_file(update, *record, reference.file_id());
  update.mark_backfilled_loss();
}

// The list stays full while a file is unlisted.
void remove_missing_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id) {
  if (may_be_unlisted(record.dataset(), file_id)) return remove_unlisted_file(update, record, file_id);
  auto& file_ids = *record.mutable_dataset()->mutable_missing_file_ids();
  const auto position = std::lower_bound(file_ids.begin(), file_ids.end(), file_id);
  if (position == file_ids.end() || *position != file_id) return;
  file_ids.erase(position);
  if (const std::uint64_t next_file_id = record.dataset().first_unlisted_file_id(); next_file_id != 0) {
    file_ids.Add(next_file_id);
    remove_unlisted_file(update, record, next_file_id);
  }
}

void record_peer_missing_files(ShardUpdate& update, pb::DatasetRecord& record,
                               const pb::Mutation::AcknowledgeEvents& request) {
  if (update.get_format_version() < kMissingFileFormatVersion || !request.lists_missing_files()) return;
  pb::Dataset& dataset = *record.mutable_dataset();
  DatasetWriter writer(update, record);
  const std::set<std::uint64_t> listed_ids(request.missing_file_ids().begin(), request.missing_file_ids().end());
  std::set<std::uint64_t> file_ids;
  for (const std::uint64_t file_id : dataset.peer_missing_file_ids()) {
    if (file_id > request.sequence() || listed_ids.contains(file_id)) {
      file_ids.insert(file_id);
    } else {
      update_remote_copy_flag(writer, file_id, false);
    }
  }
  for (const std::uint64_t file_id : listed_ids) {
    if (file_id > request.sequence() || file_ids.contains(file_id)) continue;
    if (update.get_format_version() >= kSkippedFileFormatVersion && is_file_purged(writer, file_id)) continue;
    if (update_remote_copy_flag(writer, file_id, true)) file_ids.insert(file_id);
  }
  dataset.mutable_peer_missing_file_ids()->Assign(file_ids.begin(), file_ids.end());
  if (!file_ids.empty()) dataset.set_has_unreplicated_loss(true);
  withdraw_acknowledgement_beyond_list(update, dataset, request);
}

}  // namespace paldera::metadata
