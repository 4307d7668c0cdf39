// What a process may copy and remove after its rename across datasets has failed.
// journal/bug-move-deletes-uncopied-files.md has the reasoning.

#include "base/format_version.h"
#include "fuse/file_system.h"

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

Task<Status> FileSystem::begin_move(Worker& worker, pid_t thread_id, const NodeState& node, std::string path) {
  CO_RETURN_IF_ERROR(movers_.record_failed_rename(thread_id, path, node.attributes));
  // mv(1) makes the target directory before it opens the source.
  if (!S_ISDIR(node.attributes.mode)) co_return Status{};
  co_return co_await check_not_aborted(worker.get_client(), std::move(path));
}

Task<Status> FileSystem::check_mover_open(Worker& worker, pid_t thread_id, const NodeState& node) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<MoveSource> source, movers_.find_source(thread_id, node.path));
  if (!source) co_return Status{};
  if (S_ISDIR(node.attributes.mode)) co_return co_await check_not_aborted(worker.get_client(), node.path);
  if (node.file || node.attributes.is_live) co_return make_open_file_error();
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await fetch_entry(worker, node));
  if (!convert_entry(worker, entry).is_same_entry(node.attributes)) {
    co_return Error{ErrorCode::kExpired, "it has changed since its lookup"};
  }
  if (entry.is_incomplete()) {
    co_return Error{ErrorCode::kDatasetFinished, "a move to another dataset would lose the mark 'incomplete'; copy it"};
  }
  source->record_open(node.path, node.attributes);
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
