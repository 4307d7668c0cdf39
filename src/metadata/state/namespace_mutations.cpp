#include "metadata/state/namespace_mutations.h"

#include "base/path.h"
#include "metadata/state/limits.h"

namespace paldera::metadata {
namespace {

using Mutation = pb::Mutation;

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
  const std::string& new_path = request.new_path();
  if (is_shallow_dataset(context.get_update().get_settings(), writer.get_path())) {
    return make_error(ErrorCode::kCrossDataset, "'{}' is a dataset or contains datasets and cannot be renamed",
                      old_path);
  }
  if (new_path != old_path && is_path_within(new_path, old_path)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot move '{}' into itself ('{}')", old_path, new_path);
  }
  // Every entry must keep a valid path. The bounds cover directories only, so they allow for one more name.
  const pb::Inode inode = writer.read_event(directory_id).value_or(pb::EventRecord{}).inode();
  const std::size_t new_depth = get_path_depth(new_path);
  const bool is_too_long = new_path.size() > old_path.size() &&
                           new_path.size() + inode.subtree_path_bytes() + 1 + kMaxNameBytes > kMaxPathBytes;
  const bool is_too_deep = new_depth > get_path_depth(old_path) && new_depth + inode.subtree_depth() >= kMaxPathDepth;
  if (!is_too_long && !is_too_deep) return {};
  return make_error(ErrorCode::kLimitExceeded, "paths below '{}' could exceed {} bytes or depth {}", new_path,
                    kMaxPathBytes, kMaxPathDepth);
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
  ASSIGN_OR_RETURN(const PathLocation source, writer.find_entry(request.old_path()));
  const pb::Entry& entry = source.record->entry();
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
    RETURN_IF_ERROR(check_directory_rename(context, writer, entry.sequence(), request));
  }
  ASSIGN_OR_RETURN(const PathLocation destination, writer.resolve_path(request.new_path()));
  RETURN_IF_ERROR(context.check_binding(writer, request.new_path(), destination, false, &entry));
  pb::Event event = make_event(pb::EVENT_TYPE_RENAME, request.new_path());
  event.set_old_path(request.old_path());
  if (dataset.dataset().state() != pb::DATASET_STATE_OPEN && writer.supports_name_seal()) {
    RETURN_IF_ERROR(end_name_seal(context, writer, dataset, request.old_path(), source));
    event.set_name_seal(pb::NAME_SEAL_BEGINS);
  }
  context.set_entry(writer, writer.rename_entry(std::move(event), source, destination), request.new_path());
  return {};
}

Status set_attributes(const MutationContext& context, DatasetWriter& writer, const Mutation::SetAttributes& request) {
  ASSIGN_OR_RETURN(const PathLocation location, writer.find_entry(request.path()));
  pb::Attributes merged = location.record->entry().attributes();
  merge_attributes(merged, request.attributes());
  if (merged.ByteSizeLong() > kMaxAttributeBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the attributes of '{}' would have {} bytes; the limit is {}",
                      request.path(), merged.ByteSizeLong(), kMaxAttributeBytes);
  }
  pb::Event event = make_event(pb::EVENT_TYPE_SET_ATTRIBUTES, request.path());
  *event.mutable_attributes() = request.attributes();
  context.set_entry(writer, writer.set_attributes(std::move(event), location), request.path());
  return {};
}

Error make_not_empty_error(std::string_view path) {
  return make_error(ErrorCode::kNotEmpty, "directory '{}' is not empty", path);
}

Status remove_dataset(DatasetWriter& writer, pb::DatasetRecord& dataset, bool requires_implicit) {
  if (requires_implicit && dataset.dataset().state() != pb::DATASET_STATE_OPEN) {
    return make_error(ErrorCode::kConflict, "dataset '{}' was finished or aborted explicitly", writer.get_path());
  }
  if (!writer.is_directory_empty(kRootDirectoryId)) return make_not_empty_error(writer.get_path());
  if (dataset.acknowledged_draft_count() > 0) {
    return make_error(ErrorCode::kNotEmpty, "dataset '{}' has {} saved files that are still open", writer.get_path(),
                      dataset.acknowledged_draft_count());
  }
  dataset.set_removal_requires_implicit(requires_implicit);
  writer.change_state(make_event(pb::EVENT_TYPE_REMOVE_DIRECTORY, writer.get_path()));
  return {};
}

Status remove_directory(DatasetWriter& writer, const std::string& path, bool requires_implicit) {
  ASSIGN_OR_RETURN(const PathLocation location, writer.find_entry(path));
  const pb::Entry& entry = location.record->entry();
  if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) {
    return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", path);
  }
  if (requires_implicit && !entry.is_implicit()) {
    return make_error(ErrorCode::kConflict, "directory '{}' was made explicitly", path);
  }
  if (!writer.is_directory_empty(entry.sequence())) return make_not_empty_error(path);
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
Status finish_dataset(const MutationContext& context, DatasetWriter& writer, const pb::DatasetRecord& record,
                      bool is_aborted) {
  const bool seals_names =
      writer.supports_name_seal() && !record.has_sealed_names() && record.acknowledged_draft_count() == 0;
  if (record.dataset().state() != (is_aborted ? pb::DATASET_STATE_ABORTED : pb::DATASET_STATE_FINISHED)) {
    RETURN_IF_ERROR(check_dataset_open(record));
    if (!is_aborted && context.get_update().get_format_version() >= 2) RETURN_IF_ERROR(check_files_closed(record));
  } else if (!seals_names) {
    return {};
  }
  pb::Event event = make_event(is_aborted ? pb::EVENT_TYPE_ABORTED : pb::EVENT_TYPE_FINISHED, writer.get_path());
  if (seals_names) event.set_name_seal(pb::NAME_SEAL_BEGINS);
  writer.change_state(std::move(event));
  return {};
}

}  // namespace

Status change_live_dataset(const MutationContext& context, const Mutation& mutation) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_live_dataset());
  DatasetWriter writer(context.get_update(), *dataset);
  switch (mutation.operation_case()) {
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
      if (removal.path() == writer.get_path()) return remove_dataset(writer, *dataset, requires_implicit);
      return remove_directory(writer, removal.path(), requires_implicit);
    }
    case Mutation::kDeleteFile:
      return delete_file(writer, mutation.delete_file().path());
    case Mutation::kFinishDataset:
      return finish_dataset(context, writer, *dataset, mutation.finish_dataset().is_aborted());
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
  const std::vector<std::uint64_t> file_ids = writer.list_deleted_files(path, false, 1);
  if (file_ids.empty()) return make_error(ErrorCode::kNotFound, "no deleted file '{}' can be restored", path);
  RETURN_IF_ERROR(context.find_live_dataset());
  ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(file_ids.front()));
  ASSIGN_OR_RETURN(const PathLocation location, writer.resolve_path(path));
  RETURN_IF_ERROR(context.check_binding(writer, path, location, true, &file.record.entry()));
  context.set_entry(writer, writer.restore_file(make_event(pb::EVENT_TYPE_RESTORE, path), std::move(file), location),
                    path);
  return {};
}

Status purge_files(const MutationContext& context, const std::string& path) {
  pb::DatasetRecord* const dataset = context.get_update().find_dataset(context.get_dataset_path());
  if (dataset == nullptr) return {};
  DatasetWriter writer(context.get_update(), *dataset);
  const std::vector<std::uint64_t> file_ids =
      writer.list_deleted_files(path, true, kMaxStepItemCount, context.get_operation().resume_path());
  std::string last_path;
  for (const std::uint64_t file_id : file_ids) {
    ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(file_id));
    last_path = file.path;
    writer.purge_file(make_event(pb::EVENT_TYPE_PURGE, last_path), std::move(file));
  }
  context.get_result().set_affected_count(context.get_operation().prior_affected_count() + file_ids.size());
  return file_ids.size() == kMaxStepItemCount ? context.request_next_step(last_path) : Status{};
}

Status record_md5(const MutationContext& context, const Mutation::RecordMd5& request) {
  if (context.get_update().get_format_version() < 2) {
    return Error{ErrorCode::kInvalidArgument, "stored-data format 1 has no MD5 digests"};
  }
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
