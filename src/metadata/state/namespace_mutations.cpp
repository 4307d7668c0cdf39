#include "metadata/state/namespace_mutations.h"

#include "base/format_version.h"
#include "base/path.h"
#include "metadata/state/former_ancestors.h"
#include "metadata/state/limits.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/name_reservations.h"
#include "metadata/state/removed_directories.h"
#include "metadata/state/staged_mutations.h"
#include "metadata/state/staging_lifecycle.h"
#include "rpc/conversions.h"
#include "topology/attribute_size.h"

namespace paldera::metadata {
namespace {

using Mutation = pb::Mutation;

Error make_not_empty_error(std::string_view path) {
  return make_error(ErrorCode::kNotEmpty, "directory '{}' is not empty", path);
}

Status make_directory(const MutationContext& context, DatasetWriter& writer, const pb::DatasetRecord& dataset,
                      const Mutation::MakeDirectory& request) {
  ASSIGN_OR_RETURN(const PathLocation location, writer.resolve_path(request.path()));
  if (location.record && request.creates_parents() && location.record->entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
    if (location.record->entry().is_implicit() && !request.is_implicit()) {
      writer.mark_directory_explicit(request.path(), location);
    }
    context.set_entry(writer, *location.record, request.path());
    return {};
  }
  pb::Entry entry;
  entry.set_type(pb::ENTRY_TYPE_DIRECTORY);
  RETURN_IF_ERROR(context.check_binding(writer, request.path(), location, request.creates_parents(), &entry));
  if (!is_shallow_dataset(context.get_update().get_settings(), writer.get_path())) {
    RETURN_IF_ERROR(check_dataset_open(dataset));
  }
  pb::Event event = make_event(pb::EVENT_TYPE_MAKE_DIRECTORY, request.path());
  if (request.has_attributes()) *event.mutable_attributes() = request.attributes();
  // Nothing is recorded before format 3. In format 7 the request can have the access that was found by id.
  const bool has_access = request.has_attributes() && has_ancestor_ids(context.get_update().get_format_version());
  if (request.restores_access() && !has_access) restore_directory_access(context.get_update(), writer.get_id(), event);
  context.set_entry(writer, writer.create_entry(std::move(event), location, std::nullopt, request.is_implicit()),
                    request.path());
  return {};
}

Status make_symlink(const MutationContext& context, DatasetWriter& writer, const Mutation::MakeSymlink& request) {
  ASSIGN_OR_RETURN(const PathLocation location, writer.resolve_path(request.path()));
  pb::Entry entry;
  entry.set_type(pb::ENTRY_TYPE_SYMLINK);
  RETURN_IF_ERROR(context.check_binding(writer, request.path(), location, false, &entry));
  pb::Event event = make_event(pb::EVENT_TYPE_SYMLINK, request.path());
  event.set_symlink_target(request.target());
  if (request.has_attributes()) *event.mutable_attributes() = request.attributes();
  context.set_entry(writer, writer.create_entry(std::move(event), location, std::nullopt), request.path());
  return {};
}

Status check_directory_rename(const MutationContext& context, const DatasetWriter& writer, std::uint64_t directory_id,
                              const Mutation::Rename& request) {
  const std::string& old_path = request.old_path();
  if (is_shallow_dataset(context.get_update().get_settings(), writer.get_path())) {
    return make_error(ErrorCode::kCrossDataset, "'{}' is a dataset or contains datasets and cannot be renamed",
                      old_path);
  }
  const pb::Inode inode = writer.read_event(directory_id).value_or(pb::EventRecord{}).inode();
  return check_directory_move(request, inode.subtree_path_bytes(), inode.subtree_depth());
}

// The replica site must stop calling the new name absent before the rename binds it. The event that tells it changes
// no attribute of the source.
Status end_name_seal(const MutationContext& context, DatasetWriter& writer, const pb::DatasetRecord& dataset,
                     const std::string& old_path, const PathLocation& source) {
  if (!has_replica_site(context.get_update().get_role())) return {};
  if (dataset.has_sealed_names()) {
    pb::Event event = make_event(pb::EVENT_TYPE_SET_ATTRIBUTES, old_path);
    event.set_name_seal(pb::NAME_SEAL_ENDS);
    writer.set_attributes(std::move(event), source);
  }
  const std::uint64_t sequence = dataset.unsealing_sequence();
  if (sequence <= dataset.dataset().remote_safe_sequence()) return {};
  return context.request_acknowledgement(
      sequence, make_error(ErrorCode::kNameNotReleased,
                           "'{}' lies in a finished dataset and cannot be renamed until the replica site acknowledges "
                           "event {}, which announces the rename",
                           old_path, sequence));
}

Status rename_entry(const MutationContext& context, DatasetWriter& writer, const pb::DatasetRecord& dataset,
                    const Mutation::Rename& request) {
  ASSIGN_OR_RETURN(PathLocation source, writer.find_entry(request.old_path()));
  const pb::Entry& entry = source.record->entry();
  const bool changes_attributes = request.has_attributes() && context.get_update().get_format_version() >= 3;
  if (changes_attributes)
    RETURN_IF_ERROR(check_attribute_change(context.get_update(), entry, request.attributes(), request.old_path()));
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
    RETURN_IF_ERROR(check_directory_rename(context, writer, entry.sequence(), request));
  }
  ASSIGN_OR_RETURN(const PathLocation destination, writer.resolve_path(request.new_path()));
  if (destination.record) {
    return context.suggest_staging(make_error(ErrorCode::kAlreadyExists, "'{}' already exists", request.new_path()));
  }
  RETURN_IF_ERROR(context.check_binding(writer, request.new_path(), destination, false, &entry));
  pb::Event event = make_event(pb::EVENT_TYPE_RENAME, request.new_path());
  event.set_old_path(request.old_path());
  if (dataset.dataset().state() != pb::DATASET_STATE_OPEN && writer.supports_name_seal()) {
    RETURN_IF_ERROR(end_name_seal(context, writer, dataset, request.old_path(), source));
    if (writer.may_begin_name_seal()) event.set_name_seal(pb::NAME_SEAL_BEGINS);
  }
  if (changes_attributes) {
    pb::Event change = make_event(pb::EVENT_TYPE_SET_ATTRIBUTES, request.old_path());
    *change.mutable_attributes() = request.attributes();
    source.record = writer.set_attributes(std::move(change), source);
  }
  record_removed_directory(context.get_update(), writer.get_id(), request.old_path(), source.record->entry());
  context.set_entry(writer, writer.rename_entry(std::move(event), source, destination), request.new_path());
  return {};
}

Status set_attributes(const MutationContext& context, DatasetWriter& writer, const Mutation::SetAttributes& request) {
  ASSIGN_OR_RETURN(const PathLocation location, writer.find_entry(request.path()));
  RETURN_IF_ERROR(
      check_attribute_change(context.get_update(), location.record->entry(), request.attributes(), request.path()));
  pb::Event event = make_event(pb::EVENT_TYPE_SET_ATTRIBUTES, request.path());
  *event.mutable_attributes() = request.attributes();
  if (context.get_update().get_format_version() >= 4 && location.record->entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
    event.set_child_time_unix_ns(request.child_time_unix_ns());
  }
  context.set_entry(writer, writer.set_attributes(std::move(event), location), request.path());
  return {};
}

Status remove_dataset(ShardUpdate& update, DatasetWriter& writer, pb::DatasetRecord& dataset, bool requires_implicit,
                      std::uint64_t entry_sequence) {
  if (requires_implicit && dataset.dataset().state() != pb::DATASET_STATE_OPEN) {
    return make_error(ErrorCode::kConflict, "dataset '{}' was finished or aborted explicitly", writer.get_path());
  }
  if (requires_implicit && dataset.dataset().has_staging()) {
    return make_error(ErrorCode::kConflict, "'{}' is a staging dataset", writer.get_path());
  }
  if (!writer.is_directory_empty(kRootDirectoryId) || has_staged_entries(update.get_store(), dataset)) {
    return make_not_empty_error(writer.get_path());
  }
  if (dataset.acknowledged_draft_count() > 0) {
    return make_error(ErrorCode::kNotEmpty, "dataset '{}' has {} saved files that are still open", writer.get_path(),
                      dataset.acknowledged_draft_count());
  }
  dataset.set_removal_requires_implicit(requires_implicit);
  end_staging(update, dataset);
  writer.change_state(make_event(pb::EVENT_TYPE_REMOVE_DIRECTORY, writer.get_path()));
  if (update.get_format_version() >= 5 && entry_sequence != 0) {
    dataset.mutable_dataset()->set_parent_sequence(entry_sequence);
  }
  return {};
}

Status remove_directory(const MutationContext& context, DatasetWriter& writer, const std::string& path,
                        bool requires_implicit) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(const PathLocation location, writer.find_entry(path));
  const pb::Entry& entry = location.record->entry();
  RETURN_IF_ERROR(check_directory_removal(writer, entry.sequence(), entry, path, requires_implicit));
  if (!context.get_operation().is_server()) {
    RETURN_IF_ERROR(check_no_reserved_names(update, writer, path, entry.sequence()));
  }
  record_removed_directory(update, writer.get_id(), path, entry);
  writer.remove_directory(make_event(pb::EVENT_TYPE_REMOVE_DIRECTORY, path), location);
  return {};
}

Status delete_file(DatasetWriter& writer, const std::string& path) {
  ASSIGN_OR_RETURN(const PathLocation location, writer.find_entry(path));
  if (location.record->entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
    return make_error(ErrorCode::kIsDirectory, "'{}' is a directory", path);
  }
  writer.delete_file(make_event(pb::EVENT_TYPE_DELETE, path), location);
  return {};
}

Status check_files_closed(const pb::DatasetRecord& record) {
  if (record.acknowledged_draft_count() == 0) return {};
  return make_error(ErrorCode::kNotEmpty,
                    "dataset '{}' has {} files that are still open; close them, wait {} s if their host has failed, or "
                    "abort the dataset, which keeps them under .recovered",
                    record.dataset().path(), record.acknowledged_draft_count(), to_seconds(kDraftLease));
}

// A repetition succeeds, and seals the names if they are not sealed. The other outcome does not succeed, because
// followers have already been told the first. If files are still open, the recovery of the last one seals the names.
Status finish_dataset(const MutationContext& context, DatasetWriter& writer, pb::DatasetRecord& record,
                      const Mutation::FinishDataset& request) {
  const bool is_aborted = request.is_aborted();
  const pb::DatasetState state = is_aborted ? pb::DATASET_STATE_ABORTED : pb::DATASET_STATE_FINISHED;
  if (request.requires_repetition() && context.get_update().get_format_version() >= 6 &&
      record.dataset().state() != state) {
    return make_error(ErrorCode::kConflict, "dataset '{}' has no finish with is_aborted={} to repeat",
                      writer.get_path(), is_aborted);
  }
  if (record.dataset().state() != state && record.dataset().staging().final_state() != state) {
    RETURN_IF_ERROR(check_dataset_open(record));
    if (!is_aborted && context.get_update().get_format_version() >= 2) RETURN_IF_ERROR(check_files_closed(record));
  }
  if (record.dataset().has_staging()) return finish_staging_dataset(context, record, state);
  if (record.dataset().state() != state || writer.can_seal_names()) writer.end_dataset(state);
  return {};
}

Result<pb::EntryRecord> bind_deleted_file(const MutationContext& context, DatasetWriter& writer,
                                          const pb::DatasetRecord& dataset, LocatedFile file, PathLocation location) {
  const std::string path = file.path;
  const pb::Inode::Deletion& deletion = file.creation.inode().deletion();
  AncestorIds ancestor_ids = deletion.ancestor_ids();
  if (ancestor_ids.empty() && has_ancestor_ids(context.get_update().get_format_version())) {
    ancestor_ids = infer_ancestor_ids(context.get_update().get_store(), dataset, path, deletion.sequence());
  }
  pb::Event event = make_event(pb::EVENT_TYPE_RESTORE, path);
  if (!ancestor_ids.empty()) {
    const pb::Entry& entry = file.record.entry();
    ASSIGN_OR_RETURN(const AncestorPlan plan, plan_ancestors(context, dataset, path, ancestor_ids, entry.attributes()));
    restore_ancestors(writer, plan, path, location);
    if (plan.restriction && entry.type() == pb::ENTRY_TYPE_FILE) *event.mutable_attributes() = *plan.restriction;
  } else if (context.get_update().get_format_version() >= 3) {
    restore_missing_directories(context.get_update(), writer, path, location);
  }
  location.record = writer.restore_file(event, std::move(file), location);
  if (!event.has_attributes()) return *location.record;
  // Followers and a replica site of format 6 ignore the attributes of a restore.
  event.set_type(pb::EVENT_TYPE_SET_ATTRIBUTES);
  return writer.set_attributes(std::move(event), location);
}

}  // namespace

Status check_directory_move(const Mutation::Rename& request, std::size_t subtree_path_bytes,
                            std::size_t subtree_depth) {
  const std::string& old_path = request.old_path();
  const std::string& new_path = request.new_path();
  if (new_path != old_path && is_path_within(new_path, old_path)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot move '{}' into itself ('{}')", old_path, new_path);
  }
  // Every entry must keep a valid path. The bounds cover directories only, so they allow for one more name.
  const std::size_t new_depth = get_path_depth(new_path);
  const bool is_too_long =
      new_path.size() > old_path.size() && new_path.size() + subtree_path_bytes + 1 + kMaxNameBytes > kMaxPathBytes;
  const bool is_too_deep = new_depth > get_path_depth(old_path) && new_depth + subtree_depth >= kMaxPathDepth;
  if (!is_too_long && !is_too_deep) return {};
  return make_error(ErrorCode::kLimitExceeded, "paths below '{}' could exceed {} bytes or depth {}", new_path,
                    kMaxPathBytes, kMaxPathDepth);
}

Status check_directory_removal(const DatasetReader& names, std::uint64_t directory_id, const pb::Entry& entry,
                               std::string_view path, bool requires_implicit) {
  if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) {
    return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", path);
  }
  if (requires_implicit && !entry.is_implicit()) {
    return make_error(ErrorCode::kConflict, "directory '{}' was made explicitly", path);
  }
  return names.is_directory_empty(directory_id) ? Status{} : make_not_empty_error(path);
}

Status check_attribute_change(const ShardUpdate& update, const pb::Entry& entry, const pb::Attributes& change,
                              std::string_view path) {
  pb::Attributes merged = entry.attributes();
  merge_attributes(merged, change);
  const std::size_t size_bytes = count_attribute_bytes(merged, update.get_format_version());
  if (size_bytes <= kMaxAttributeBytes) return {};
  return make_error(ErrorCode::kLimitExceeded, "the attributes of '{}' would have {} bytes; the limit is {}", path,
                    size_bytes, kMaxAttributeBytes);
}

Status change_live_dataset(const MutationContext& context, const Mutation& mutation) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_live_dataset());
  DatasetWriter writer(context.get_update(), *dataset);
  const bool changes_entry = !mutation.has_finish_dataset() && !mutation.has_stage_dataset() &&
                             mutation.remove_directory().path() != writer.get_path();
  // Each link counts against the quota, because a finish makes it a file.
  if (mutation.has_make_hard_link() && context.get_update().get_format_version() >= 3) {
    RETURN_IF_ERROR(from_proto(context.get_operation().refusal()));
  }
  if (changes_entry && dataset->dataset().has_staging()) return change_staged_entry(context, *dataset, mutation);
  switch (mutation.operation_case()) {
    case Mutation::kStageDataset:
      return stage_dataset(context.get_update(), *dataset);
    case Mutation::kOpenStagedFile:
    case Mutation::kMakeHardLink:
      return context.suggest_staging(
          make_error(ErrorCode::kDatasetFinished, "'{}' is not a staging dataset", writer.get_path()));
    case Mutation::kMakeDirectory:
      return make_directory(context, writer, *dataset, mutation.make_directory());
    case Mutation::kMakeSymlink:
      RETURN_IF_ERROR(check_dataset_open(*dataset));
      return make_symlink(context, writer, mutation.make_symlink());
    case Mutation::kRename:
      return rename_entry(context, writer, *dataset, mutation.rename());
    case Mutation::kSetAttributes:
      return set_attributes(context, writer, mutation.set_attributes());
    case Mutation::kRemoveDirectory: {
      const Mutation::RemoveDirectory& removal = mutation.remove_directory();
      const bool requires_implicit = removal.requires_implicit() && context.get_update().get_format_version() >= 2;
      if (removal.path() == writer.get_path())
        return remove_dataset(context.get_update(), writer, *dataset, requires_implicit, removal.entry_sequence());
      return remove_directory(context, writer, removal.path(), requires_implicit);
    }
    case Mutation::kDeleteFile:
      return delete_file(writer, mutation.delete_file().path());
    case Mutation::kFinishDataset:
      return finish_dataset(context, writer, *dataset, mutation.finish_dataset());
    default:
      return Error{ErrorCode::kInvalidArgument, "the mutation has no known operation"};
  }
}

Status remove_dataset_entry(const MutationContext& context, const Mutation::RemoveDatasetEntry& request) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_dataset());
  DatasetWriter writer(context.get_update(), *dataset);
  const Result<PathLocation> location = writer.find_entry(request.path());
  if (!location.is_ok() || location->record->entry().sequence() != request.entry_sequence()) return {};
  pb::Event event = make_event(pb::EVENT_TYPE_REMOVE_DIRECTORY, request.path());
  event.set_child_sequence(request.child_sequence());
  record_removed_directory(context.get_update(), writer.get_id(), request.path(), location->record->entry());
  writer.remove_directory(std::move(event), *location);
  // The directory was made explicit while its dataset was being removed. The dataset needs a newer entry to return.
  if (const pb::Entry& entry = location->record->entry();
      request.requires_implicit() && !entry.is_implicit() && context.get_update().get_format_version() >= 2) {
    pb::Event creation = make_event(pb::EVENT_TYPE_MAKE_DIRECTORY, request.path());
    if (entry.has_attributes()) *creation.mutable_attributes() = entry.attributes();
    writer.create_entry(std::move(creation), {.directory_id = location->directory_id}, std::nullopt);
  }
  return {};
}

Status restore_file(const MutationContext& context, const std::string& path) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_dataset());
  DatasetWriter writer(context.get_update(), *dataset);
  if (dataset->dataset().has_staging()) {
    return make_error(ErrorCode::kNotFound,
                      "'{}' cannot be restored, because it lies in a staging dataset; a file that was immutable "
                      "when it was deleted can be restored after `paldera finish`",
                      path);
  }
  const std::vector<std::uint64_t> file_ids = writer.list_deleted_files(path, false, 1);
  if (file_ids.empty()) return make_error(ErrorCode::kNotFound, "no deleted file '{}' can be restored", path);
  RETURN_IF_ERROR(context.find_live_dataset());
  ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(file_ids.front()));
  ASSIGN_OR_RETURN(PathLocation location, writer.resolve_path(path));
  RETURN_IF_ERROR(context.check_binding(writer, path, location, true, &file.record.entry()));
  // This restore brings a removed dataset back. Its files must not appear to be a whole acquisition.
  const bool aborts_dataset = dataset->was_aborted_at_removal() && dataset->has_unpublished_parent_sequence();
  ASSIGN_OR_RETURN(pb::EntryRecord record, bind_deleted_file(context, writer, *dataset, std::move(file), location));
  context.set_entry(writer, std::move(record), path);
  if (aborts_dataset) writer.end_dataset(pb::DATASET_STATE_ABORTED);
  return {};
}

Status purge_files(const MutationContext& context, const Mutation::PurgeFiles& request) {
  pb::DatasetRecord* const dataset = context.get_update().find_dataset(context.get_dataset_path());
  if (dataset == nullptr) return {};
  DatasetWriter writer(context.get_update(), *dataset);
  const std::vector<std::uint64_t> file_ids =
      writer.list_deleted_files(request.path(), true, kMaxStepItemCount, context.get_operation().resume_path());
  const bool is_bounded = request.has_max_deletion_sequence() && context.get_update().get_format_version() >= 3;
  std::string last_path;
  std::uint64_t purged_count = 0;
  for (const std::uint64_t file_id : file_ids) {
    ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(file_id));
    last_path = file.path;
    if (is_bounded && file.creation.inode().deletion().sequence() > request.max_deletion_sequence()) continue;
    writer.purge_file(make_event(pb::EVENT_TYPE_PURGE, last_path), std::move(file));
    ++purged_count;
  }
  context.get_result().set_affected_count(context.get_operation().prior_affected_count() + purged_count);
  // A step resumes at its last path, and cannot pass the later deletions of that path if they fill it.
  if (purged_count == 0 && file_ids.size() == kMaxStepItemCount && last_path == context.get_operation().resume_path()) {
    return make_error(ErrorCode::kConflict, "'{}' was deleted too often during the purge; repeat it", last_path);
  }
  return file_ids.size() == kMaxStepItemCount ? context.request_next_step(last_path) : Status{};
}

Status record_md5(const MutationContext& context, const Mutation::RecordMd5& request) {
  if (context.get_update().get_format_version() < 2) {
    return Error{ErrorCode::kInvalidArgument, "stored-data format 1 has no MD5 digests"};
  }
  if (request.has_staged()) return record_staged_md5(context, request);
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_dataset());
  DatasetWriter writer(context.get_update(), *dataset);
  ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(request.file_id()));
  if (!file.record.entry().is_lost()) writer.record_md5(std::move(file), request.md5());
  return {};
}

Status record_lost_file(const MutationContext& context, std::uint64_t file_id) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_dataset());
  DatasetWriter writer(context.get_update(), *dataset);
  ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(file_id));
  if (file.record.entry().type() != pb::ENTRY_TYPE_FILE) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file", file.path);
  }
  // A replica appends no event. Its server reports a missing file whose bytes the primary never had.
  if (context.get_update().get_role() == pb::SITE_ROLE_REPLICA) {
    if (is_file_missing(context.get_update().get_store(), *dataset, file_id)) writer.mark_unreplicated_loss();
    remove_missing_file(context.get_update(), *dataset, file_id);
    return {};
  }
  if (file.record.entry().is_lost()) return {};
  // After a purge event the replica no longer knows the file, and could not publish an event about it.
  if (file.creation.inode().deletion().is_purged()) {
    writer.mark_file_lost(std::move(file));
    return {};
  }
  pb::Event event = make_event(pb::EVENT_TYPE_LOST, file.path);
  writer.record_lost_file(std::move(event), std::move(file));
  return {};
}

}  // namespace paldera::metadata
