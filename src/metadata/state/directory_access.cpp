#include "metadata/state/directory_access.h"

#include "base/path.h"
#include "topology/private_mode.h"

namespace paldera::metadata {

pb::DirectoryAccess make_directory_access(const pb::EntryRecord& record, std::uint64_t root_id) {
  pb::DirectoryAccess access;
  access.set_directory_id(record.entry().sequence());
  access.set_creation_unix_ns(record.entry().creation_unix_ns());
  *access.mutable_attributes() = get_access_attributes(record.entry().attributes());
  access.set_version_sequence(std::max(record.version_sequence(), record.adopted_sequence()));
  access.set_change_unix_ns(std::max(record.entry().change_unix_ns(), record.adopted_unix_ns()));
  access.set_root_id(root_id);
  return access;
}

std::optional<pb::DirectoryAccess> find_directory_access(const KeyValueReader& store, const pb::DatasetRecord& dataset,
                                                         std::uint64_t directory_id) {
  const DatasetReader reader(store, dataset);
  const std::optional<pb::EventRecord> creation = reader.read_event(directory_id);
  if (!creation || creation->event().type() != pb::EVENT_TYPE_MAKE_DIRECTORY) return std::nullopt;
  if (creation->has_removed_directory()) return creation->removed_directory();
  const std::optional<pb::EntryRecord> record =
      reader.find_version(creation->inode().directory_id(),
                          make_sort_key(get_inode_name(*creation), pb::ENTRY_TYPE_DIRECTORY), kLatestSequence);
  if (!record || record->entry().sequence() != directory_id) return std::nullopt;
  return make_directory_access(*record, dataset.dataset().parent_sequence());
}

Status adopt_access(const MutationContext& context, const pb::Mutation::AdoptAccess& request) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(const pb::DatasetRecord* const dataset, context.find_dataset());
  ASSIGN_OR_RETURN(PathLocation location, DatasetReader(update.get_store(), *dataset).find_entry(request.path()));
  pb::EntryRecord& record = *location.record;
  const pb::DirectoryAccess local = make_directory_access(record, dataset->dataset().parent_sequence());
  if (record.entry().type() != pb::ENTRY_TYPE_DIRECTORY ||
      local.SerializeAsString() != request.local().SerializeAsString()) {
    return make_error(ErrorCode::kConflict, "the access of '{}' has changed since the caller read it", request.path());
  }
  // The primary was rolled back, and a reconciliation compares this site's own mode and owner with the primary's.
  if (dataset->dataset().is_diverged() || request.peer().version_sequence() < record.version_sequence()) return {};
  const pb::Attributes access = get_access_attributes(request.peer().attributes());
  pb::Attributes& attributes = *record.mutable_entry()->mutable_attributes();
  clear_access_attributes(attributes);
  attributes.MergeFrom(access);
  record.set_adopted_sequence(request.peer().version_sequence());
  record.set_adopted_unix_ns(request.peer().change_unix_ns());
  const std::string sort_key = make_sort_key(get_base_name(request.path()), pb::ENTRY_TYPE_DIRECTORY);
  update.put_record(make_key(Table::kEntry, dataset->dataset_id(), location.directory_id, sort_key), record);
  context.get_result().set_affected_count(is_same_access(local.attributes(), access) ? 0 : 1);
  return {};
}

// After a rollback of the primary, other events have those sequence numbers, but later times.
pb::Attributes remove_superseded_access(const pb::Event& event, const pb::EntryRecord& record) {
  pb::Attributes change = event.attributes();
  const bool is_replicated = event.sequence() != 0;
  if (is_replicated && event.sequence() <= record.adopted_sequence() &&
      event.time_unix_ns() <= record.adopted_unix_ns()) {
    clear_access_attributes(change);
  }
  return change;
}

}  // namespace paldera::metadata
