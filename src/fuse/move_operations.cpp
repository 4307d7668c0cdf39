// What a process may copy and remove after its rename has failed.
// journal/bug-move-deletes-uncopied-files.md has the reasoning.

#include "base/format_version.h"
#include "base/path.h"
#include "fuse/file_system.h"
#include "fuse/lookup_purpose.h"

namespace paldera::mount {
namespace {

Error make_open_file_error() { return {ErrorCode::kConflict, "it cannot be moved while it is open for writing"}; }

// The copy would be an open dataset, or part of one.
Task<Status> check_not_aborted(Client& client, std::string directory_path) {
  const Result<pb::DatasetState> state = co_await fetch_dataset_state(client, std::move(directory_path));
  if (state.has_error(ErrorCode::kNotFound)) co_return Status{};
  if (!state.is_ok()) co_return state.get_error();
  if (*state != pb::DATASET_STATE_ABORTED) co_return Status{};
  co_return Error{ErrorCode::kDatasetFinished, "a move to another dataset would lose the state 'aborted'; copy it"};
}

}  // namespace

// shutil.move() tests the target before its rename, so a first miss needs no inspection. That spares most creations.
Task<void> FileSystem::record_missing_target(Worker& worker, pid_t thread_id, std::string path) {
  if (!failed_renames_.record_missing_path(thread_id, path)) co_return;
  const std::optional<std::string> source_name =
      co_await read_rename_source_name(worker, thread_id, std::string(get_base_name(path)));
  if (!source_name) co_return;
  end_failed_rename(thread_id);
  failed_renames_.record_rename(thread_id, *source_name, std::move(path));
}

Task<Status> FileSystem::record_rename_result(Worker& worker, pid_t thread_id, const NodeState& node, std::string path,
                                              std::string new_path, Status status) {
  end_move(thread_id, path);
  // No copy can replace a directory. A stale source is missing, or the kernel repeats the rename.
  if (status.is_ok() || status.has_error(ErrorCode::kNotEmpty) || is_stale_path(status)) co_return status;
  if (status.has_error(ErrorCode::kCrossDataset)) {
    // After EXDEV, mv(1) removes or makes the target before it opens the source.
    const Status move_status = co_await begin_move(worker, thread_id, node, path);
    if (move_status.is_ok()) co_return status;
    status = move_status;
  }
  failed_renames_.record_rename(thread_id, std::move(path), std::move(new_path));
  co_return status;
}

void FileSystem::end_failed_rename(pid_t thread_id) {
  if (const std::optional<std::string> path = failed_renames_.end_rename(thread_id)) end_move(thread_id, *path);
}

void FileSystem::end_move(pid_t thread_id, std::string_view path) {
  const Result<std::shared_ptr<MoveSource>> source = movers_.find_source(thread_id, path);
  if (source.is_ok() && *source && (*source)->get_path() == path) movers_.remove_source(**source);
}

Task<Status> FileSystem::check_movable(Worker& worker, const NodeState& node) {
  if (S_ISDIR(node.attributes.mode)) co_return co_await check_not_aborted(worker.get_client(), node.path);
  if (S_ISLNK(node.attributes.mode)) co_return Status{};
  if (node.file || node.attributes.is_live) co_return make_open_file_error();
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await fetch_entry(worker, node));
  if (!convert_entry(worker, entry).is_same_entry(node.attributes)) {
    co_return Error{ErrorCode::kExpired, "it has changed since its lookup"};
  }
  if (entry.is_incomplete()) {
    co_return Error{ErrorCode::kDatasetFinished, "a move to another dataset would lose the mark 'incomplete'; copy it"};
  }
  co_return Status{};
}

Task<Status> FileSystem::begin_move(Worker& worker, pid_t thread_id, const NodeState& node, std::string path) {
  CO_RETURN_IF_ERROR(co_await check_movable(worker, node));
  co_return movers_.record_failed_rename(thread_id, path, node.attributes);
}

Task<Status> FileSystem::check_mover_open(Worker& worker, pid_t thread_id, const NodeState& node) {
  const bool is_directory = S_ISDIR(node.attributes.mode);
  if (failed_renames_.is_source(thread_id, node.path, is_directory)) {
    const Status status = co_await begin_move(worker, thread_id, node, node.path);
    // After ESTALE the kernel repeats the open.
    if (!status.has_error(ErrorCode::kExpired)) end_failed_rename(thread_id);
    const bool is_aborted = status.has_error(ErrorCode::kDatasetFinished);
    if (!is_directory || !(status.is_ok() || is_aborted)) co_return status;
    // A listing is harmless. Only the mkdir of the target shows that a copy follows.
    failed_renames_.record_listing(thread_id, {node.path, is_aborted});
    co_return Status{};
  }
  end_failed_rename(thread_id);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<MoveSource> source, movers_.find_source(thread_id, node.path));
  if (!source) co_return Status{};
  CO_RETURN_IF_ERROR(co_await check_movable(worker, node));
  if (!is_directory) source->record_open(node.path, node.attributes);
  co_return Status{};
}

Task<Status> FileSystem::remove_moved_entry(Worker& worker, MoveSource& source, const NodeState& node,
                                            PathReference reference, pb::Mutation mutation) {
  const std::string path = get_child_path(reference.node_id, reference.name);
  if (node.file || node.attributes.is_live) co_return make_open_file_error();
  if (!source.permits_removal(path, node.attributes)) {
    co_return make_error(ErrorCode::kConflict, "it is new or has changed since the caller began to move {}",
                         source.get_path());
  }
  Client& client = worker.get_client();
  const NodeState parent = nodes_.get_node(reference.node_id);
  ExpectedEntries entries{expect_entry(path, node.attributes), expect_entry(parent.path, parent.attributes)};
  if (node.attributes.is_staged_file()) {
    // This also fails after a finish of the dataset, and needs no format 7. It does not check the write lease.
    entries.front().mutable_identity()->set_staged_version(node.attributes.staged_version);
    if (has_conditional_deletion(client.get_view().get_format_version())) {
      mutation.mutable_delete_file()->set_closed_staged_version(node.attributes.staged_version);
    }
  }
  CO_RETURN_IF_ERROR(co_await apply_expecting(client, std::move(mutation), path, std::move(entries)));
  if (path == source.get_path()) movers_.remove_source(source);
  co_return Status{};
}

}  // namespace paldera::mount
