#include <cstdio>

#include "base/path.h"
#include "fuse/file_system.h"
#include "fuse/lookup_purpose.h"

namespace paldera::mount {
namespace {

constexpr int kMaxStickyAttemptCount = 256;

}  // namespace

void reply_entry(const Request& request, const NodeState& node) {
  const fuse_entry_param entry = make_entry_reply(node);
  fuse_reply_entry(request.get_handle(), &entry);
}

void FileSystem::look_up_name(Request request, NodeId parent_id, std::string name) {
  if (reply_prefetched_entry(request, parent_id, name)) return;
  if (!has_unpublished_file(parent_id, name)) return look_up_after_releases(request, parent_id, std::move(name));
  barrier_.run_after_received([=, this] { look_up_after_releases(request, parent_id, name); });
}

void FileSystem::look_up_after_releases(Request request, NodeId parent_id, std::string name) {
  const std::optional<NodeState> child = nodes_.find_child(parent_id, name);
  const std::shared_ptr<WritableFile> file = child && child->is_unpublished() ? child->file : nullptr;
  if (file && !file->is_closing()) {
    if (const std::optional<NodeState> node = nodes_.retain_child(parent_id, name)) return reply_entry(request, *node);
  }
  Worker& worker = file ? file->get_worker() : get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    if (!file) co_return co_await look_up_at_site(worker, request, parent_id, name);
    co_await file->lock_file();  // The close decides whether the name stays.
    look_up_after_releases(request, parent_id, name);
  });
}

// The entry of an open staged file does not say who has the lease, so this waits for a local open that is in progress.
void FileSystem::bind_found_entry(NodeId parent_id, std::string name, pb::Entry entry, NodeAttributes attributes,
                                  TimePoint time, std::function<void(const NodeState&)> on_binding) {
  const std::shared_ptr<WritableFile> file =
      attributes.is_staged() ? nodes_.find_staged_file(attributes.entry_key) : nullptr;
  if (!file) return on_binding(nodes_.bind_child(parent_id, name, attributes, time));
  file->get_worker().post_task([=, this]() -> Task<void> {
    const Semaphore::Permit lock = co_await file->lock_file();
    if (file->is_open()) co_await file->check_lease(attributes.staged_version);
    if (!file->is_open()) co_return bind_found_entry(parent_id, name, entry, attributes, time, on_binding);
    co_await file->adopt_site_attributes(entry);
    on_binding(nodes_.bind_child(parent_id, name, attributes, time));
  });
}

Task<Result<NameState>> FileSystem::look_up_child(Worker& worker, NodeId parent_id, std::string name) {
  const NodeState parent = nodes_.get_node(parent_id);
  Client& client = worker.get_client();
  Result<NameState> state = co_await client.look_up_name_in(join_path(parent.path, name), expect_directory(parent));
  if (state.is_ok() && !checks_expected_entries(client)) CO_RETURN_IF_ERROR(co_await check_directory(client, parent));
  co_return state;
}

Task<Result<bool>> FileSystem::is_overtaken_rename(Worker& worker, pid_t thread_id,
                                                   const std::optional<pb::Entry>& entry) {
  if (entry && entry->has_staged() && entry->type() != pb::ENTRY_TYPE_DIRECTORY) {
    const std::uint64_t entry_key = convert_entry(worker, *entry).entry_key;
    const std::optional<std::string> source_path = leaf_lookups_.record_lookup(thread_id, entry_key, entry->path());
    if (!source_path) co_return false;
    if (co_await is_renaming(worker, thread_id)) {
      const Result<pb::Entry> source = co_await worker.get_client().look_up_local_entry(*source_path);
      if (!source.is_ok() && !is_stale_path(to_status(source))) co_return source.get_error();
      // Otherwise the two names are hard links.
      if (!source.is_ok() || convert_entry(worker, *source).entry_key != entry_key) co_return true;
    }
  }
  leaf_lookups_.remove_thread(thread_id);
  co_return false;
}

Task<void> FileSystem::look_up_at_site(Worker& worker, Request request, NodeId parent_id, std::string name) {
  PathLocks::Lock lock = co_await lock_path(worker, parent_id, name);
  const std::string path = get_child_path(parent_id, name);
  const TimePoint time = get_monotonic_time();
  Result<NameState> state = co_await look_up_child(worker, parent_id, name);
  repeated_opens_.record_link_lookup(request.get_caller().pid, {parent_id, name}, state.is_ok() && state->entry);
  // The kernel does not repeat these calls after ESTALE from the lookup of the new name, but after the next request's.
  if (state.has_error(ErrorCode::kExpired) && co_await is_creating_name(worker, request.get_caller().pid, name)) {
    const Result<NameState> present_state = co_await worker.get_client().look_up_name(path);
    if (present_state.is_ok() && !present_state->entry) co_return request.reply_error_number(ENOENT);
  }
  if (!state.is_ok()) co_return request.reply_status(state.get_error(), path);
  const Result<bool> is_overtaken = co_await is_overtaken_rename(worker, request.get_caller().pid, state->entry);
  if (!is_overtaken.is_ok()) co_return request.reply_status(is_overtaken.get_error(), path);
  if (state->entry) {
    Status status = co_await fetch_content_change_time(worker, *state->entry);
    const NodeAttributes attributes = convert_entry(worker, *state->entry);
    if (status.is_ok() && attributes.inherits_any()) status = co_await refresh_inherited_attributes(worker, parent_id);
    if (!status.is_ok()) co_return request.reply_status(status, path);
    const auto reply_node = [=, this](const NodeState& node) {
      // If both names of a rename have one node, the kernel reports success without a request.
      if (*is_overtaken) {
        const NodeState private_node = nodes_.add_private_node(parent_id, name, node.attributes);
        nodes_.forget_node(node.id, 1);
        return reply_entry(request, private_node);
      }
      nodes_.record_site_lookup(node.id, request.get_caller().pid);
      if (!node.attributes.is_staged_file()) return reply_entry(request, node);
      repeated_opens_.record_name(request.get_caller().pid, parent_id, name);
      const bool takes_lease = repeated_opens_.begin_lease_attempt(request.get_caller().pid, parent_id, name);
      takes_lease ? reply_leased_entry(request, parent_id, name, node.id) : reply_entry(request, node);
    };
    co_return bind_found_entry(parent_id, name, *state->entry, attributes, time, reply_node);
  }
  nodes_.record_missing_child(parent_id, name, time);
  if (state->creation_status.is_ok()) record_free_name({parent_id, path, get_monotonic_time(), state->is_staging});
  lock.reset();
  co_await record_missing_target(worker, request.get_caller().pid, path);
  request.reply_error_number(ENOENT);
}

void FileSystem::make_entry(Request request, NodeId parent_id, std::string name,
                            std::function<pb::Mutation(std::string path)> make_mutation) {
  if (has_unpublished_file(parent_id, name)) return request.reply_error_number(EEXIST);
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    const PathLocks::Lock lock = co_await lock_path(worker, parent_id, name);
    const NodeState parent = nodes_.get_node(parent_id);
    const std::string path = join_path(parent.path, name);
    const ExpectedEntries expected_entries{expect_entry(parent.path, parent.attributes)};
    const Result<pb::Entry> entry =
        co_await apply_expecting(worker.get_client(), make_mutation(path), path, expected_entries);
    if (entry.has_error(ErrorCode::kAlreadyExists)) co_return request.reply_error_number(EEXIST);
    if (!entry.is_ok()) co_return request.reply_status(entry.get_error(), path);
    nodes_.record_content_change(parent_id, entry->creation_unix_ns());
    reply_entry(request, nodes_.bind_child(parent_id, name, convert_entry(worker, *entry), get_monotonic_time()));
  });
}

void FileSystem::make_directory(Request request, NodeId parent_id, std::string name, mode_t mode) {
  const auto listing = failed_renames_.take_listing(request.get_caller().pid, get_child_path(parent_id, name));
  if (listing && listing->is_aborted) {
    return refuse_name(request, parent_id, name, "it is the target of a move that would lose the state 'aborted'");
  }
  const pb::Attributes attributes = to_stored_attributes(make_new_attributes(request, parent_id, S_IFDIR | mode));
  make_entry(request, parent_id, std::move(name), [attributes](std::string path) {
    pb::Mutation mutation;
    mutation.mutable_make_directory()->set_path(std::move(path));
    *mutation.mutable_make_directory()->mutable_attributes() = attributes;
    return mutation;
  });
}

void FileSystem::make_symlink(Request request, NodeId parent_id, std::string name, std::string target) {
  const pb::Attributes attributes = to_stored_attributes(make_new_attributes(request, parent_id, S_IFLNK | 0777));
  make_entry(request, parent_id, std::move(name), [attributes, target](std::string path) {
    pb::Mutation mutation;
    mutation.mutable_make_symlink()->set_path(std::move(path));
    mutation.mutable_make_symlink()->set_target(target);
    *mutation.mutable_make_symlink()->mutable_attributes() = attributes;
    return mutation;
  });
}

void FileSystem::read_symlink(Request request, NodeId id) {
  post_node_operation(id, [this, request](Worker& worker, NodeState node) -> Task<void> {
    const Result<pb::Entry> entry = co_await fetch_entry(worker, node);
    if (!entry.is_ok()) co_return request.reply_status(entry.get_error(), node.path);
    fuse_reply_readlink(request.get_handle(), entry->symlink_target().c_str());
  });
}

Task<Result<pb::Entry>> FileSystem::vacate_name(Worker& worker, uid_t user_id, pb::Mutation mutation,
                                                const NodeState& node, PathReference source,
                                                std::optional<PathReference> target) {
  ExpectedEntries directories;
  bool is_sticky = false;
  const auto add_directory = [&](const PathReference& reference) {
    const NodeState directory = nodes_.get_node(reference.node_id);
    directories.push_back(expect_entry(directory.path, directory.attributes));
    // The sticky bit does not restrict the directory's owner.
    is_sticky |= (directory.attributes.mode & S_ISVTX) != 0 && directory.attributes.owner.user_id != user_id;
    return join_path(directory.path, reference.name);
  };
  const std::string path = add_directory(source);
  ExpectedEntries entries{expect_entry(path, node.attributes)};
  std::optional<uid_t> replaced_owner_id;
  if (target) {
    std::string new_path = add_directory(*target);
    const std::optional<NodeState> replaced = nodes_.find_child(target->node_id, target->name);
    if (replaced) replaced_owner_id = replaced->attributes.owner.user_id;
    entries.push_back(replaced ? expect_entry(std::move(new_path), replaced->attributes)
                               : expect_free_name(std::move(new_path)));
  }
  entries.insert(entries.end(), directories.begin(), directories.end());
  Result<pb::Entry> entry = co_await apply_expecting(worker.get_client(), mutation, path, std::move(entries));
  // Staged names can change faster than the kernel repeats a call. Its checks hold for any file in these directories,
  // and if one is sticky for any file of the same owner.
  if (!entry.has_error(ErrorCode::kExpired) || !node.attributes.is_staged_leaf()) co_return entry;
  if (mutation.rename().attributes().ByteSizeLong() > 0) co_return entry;
  if (!is_sticky) co_return co_await apply_expecting(worker.get_client(), mutation, path, std::move(directories));
  for (int attempt = 0; attempt < kMaxStickyAttemptCount && entry.has_error(ErrorCode::kExpired); ++attempt) {
    ExpectedEntries present_entries = directories;
    CO_RETURN_IF_ERROR(co_await expect_entry_of_owner(worker, source, node.attributes.owner.user_id, present_entries));
    if (target) CO_RETURN_IF_ERROR(co_await expect_entry_of_owner(worker, *target, replaced_owner_id, present_entries));
    entry = co_await apply_expecting(worker.get_client(), mutation, path, std::move(present_entries));
  }
  co_return entry;
}

Task<Status> FileSystem::expect_entry_of_owner(Worker& worker, PathReference reference, std::optional<uid_t> owner_id,
                                               ExpectedEntries& entries) {
  CO_ASSIGN_OR_RETURN(const NameState state, co_await look_up_child(worker, reference.node_id, reference.name));
  const std::string path = get_child_path(reference.node_id, reference.name);
  if (!state.entry) {
    entries.push_back(expect_free_name(path));
    co_return Status{};
  }
  const NodeAttributes attributes =
      nodes_.resolve_child_attributes(reference.node_id, convert_entry(worker, *state.entry));
  if (!attributes.is_staged_leaf() || attributes.owner.user_id != owner_id) {
    co_return make_error(ErrorCode::kExpired, "{} now names a directory or an entry of another owner", path);
  }
  entries.push_back(expect_entry(path, attributes));
  co_return Status{};
}

Task<Status> FileSystem::remove_entry(Worker& worker, const fuse_ctx& caller, const NodeState& node,
                                      PathReference reference, pb::Mutation mutation) {
  end_failed_rename(caller.pid);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<MoveSource> source,
                      movers_.find_source(caller.pid, get_child_path(reference.node_id, reference.name)));
  if (!source && node.is_unpublished()) {
    // An unpublished file without a name is discarded at its last close.
    nodes_.remove_unpublished_file(node.id);
    // After a failure the name stays reserved until the file's last close.
    static_cast<void>(co_await node.file->update_name_reservation());
    co_return Status{};
  }
  Status status;
  if (source) {
    status = co_await remove_moved_entry(worker, *source, node, reference, std::move(mutation));
  } else {
    status = to_status(co_await vacate_name(worker, caller.uid, std::move(mutation), node, reference, std::nullopt));
  }
  nodes_.expire_attributes(reference.node_id, get_monotonic_time());
  if (status.is_ok()) nodes_.remove_child(reference.node_id, reference.name);
  co_return status;
}

void FileSystem::remove_file(Request request, NodeId parent_id, std::string name) {
  leaf_lookups_.remove_thread(request.get_caller().pid);
  post_child_operation(request, parent_id, name, [=, this](Worker& worker, NodeState node) -> Task<void> {
    const PathReference source{parent_id, name};
    const PathLocks::Lock lock = co_await lock_path(worker, parent_id, name);
    const std::string path = get_child_path(parent_id, name);
    pb::Mutation mutation;
    mutation.mutable_delete_file()->set_path(path);
    const Status status = co_await remove_entry(worker, request.get_caller(), node, source, std::move(mutation));
    // A file of mknod() has no last close.
    if (status.is_ok() && node.file) static_cast<void>(co_await node.file->close_unused_file());
    request.reply_status(status, path);
  });
}

void FileSystem::remove_directory(Request request, NodeId parent_id, std::string name) {
  post_child_operation(request, parent_id, name, [=, this](Worker& worker, NodeState node) -> Task<void> {
    const PathReference source{parent_id, name};
    const PathLocks::Lock lock = co_await lock_path(worker, parent_id, name);
    const std::string path = get_child_path(parent_id, name);
    if (node.open_child_count > 0) co_return request.refuse_operation(ENOTEMPTY, path, "it has open files");
    pb::Mutation mutation;
    mutation.mutable_remove_directory()->set_path(path);
    const Status status = co_await remove_entry(worker, request.get_caller(), node, source, std::move(mutation));
    request.reply_status(status, path);
  });
}

void FileSystem::rename_entry(Request request, NodeId parent_id, std::string name, NodeId new_parent_id,
                              std::string new_name, unsigned flags) {
  leaf_lookups_.remove_thread(request.get_caller().pid);
  end_failed_rename(request.get_caller().pid);
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    return request.refuse_operation(EINVAL, get_child_path(parent_id, name),
                                    fmt::format("flags={:#x} are not supported", flags));
  }
  if (has_unpublished_file(new_parent_id, new_name)) {
    return request.refuse_operation(EBUSY, get_child_path(new_parent_id, new_name),
                                    fmt::format("an open file cannot be replaced; {}", kStagingHint));
  }
  post_child_operation(request, parent_id, name, [=, this](Worker& worker, NodeState node) -> Task<void> {
    const PathReference source{parent_id, name};
    const PathReference target{new_parent_id, new_name};
    PathLocks::Lock lock = co_await path_locks_.lock_exclusive(worker.get_loop(), source, target);
    const std::string path = get_child_path(parent_id, name);
    const Status status = node.is_unpublished()
                              ? co_await rename_open_file(worker, node, source, target)
                              : co_await rename_stored_entry(worker, request.get_caller().uid, node, source, target,
                                                             flags == RENAME_NOREPLACE);
    if (status.has_error(ErrorCode::kAlreadyExists)) {
      if (flags == RENAME_NOREPLACE) co_return request.reply_error_number(EEXIST);
      co_return request.refuse_operation(
          EPERM, get_child_path(new_parent_id, new_name),
          fmt::format("renaming {} cannot replace an existing entry; {}", path, kStagingHint));
    }
    if (status.is_ok() && !node.is_unpublished()) nodes_.move_child(parent_id, name, new_parent_id, new_name);
    lock.reset();  // The checks of a move lock the path again.
    const Status reply = co_await record_rename_result(worker, request.get_caller().pid, node, path,
                                                       get_child_path(new_parent_id, new_name), status);
    request.reply_status(reply, path);
  });
}

Task<Status> FileSystem::rename_stored_entry(Worker& worker, uid_t user_id, const NodeState& node, PathReference source,
                                             PathReference target, bool keeps_target) {
  pb::Mutation mutation;
  pb::Mutation::Rename& rename = *mutation.mutable_rename();
  rename.set_old_path(get_child_path(source.node_id, source.name));
  rename.set_new_path(get_child_path(target.node_id, target.name));
  rename.set_keeps_target(keeps_target);
  const bool changes_directory = source.node_id != target.node_id && worker.get_dataset_path(rename.old_path()) ==
                                                                         worker.get_dataset_path(rename.new_path());
  const bool is_refused = !node.attributes.is_staged() && nodes_.find_child(target.node_id, target.name);
  // Following the new directory could give the caller an entry that it may not read.
  if (changes_directory && !is_refused) *rename.mutable_attributes() = to_inherited_attributes(node.attributes);
  CO_ASSIGN_OR_RETURN(const pb::Entry entry,
                      co_await vacate_name(worker, user_id, std::move(mutation), node, source, target));
  const NodeAttributes attributes = convert_entry(worker, entry);
  nodes_.refresh_node(node.id, attributes, get_monotonic_time());
  if (node.file && attributes.entry_key == node.attributes.entry_key) co_await node.file->adopt_site_attributes(entry);
  for (const NodeId id : {source.node_id, target.node_id}) nodes_.record_content_change(id, entry.change_unix_ns());
  co_return Status{};
}

Task<Status> FileSystem::rename_open_file(Worker& worker, const NodeState& node, PathReference source,
                                          PathReference target) {
  const std::string new_path = get_child_path(target.node_id, target.name);
  if (worker.get_dataset_path(node.path) != worker.get_dataset_path(new_path)) {
    co_return make_error(ErrorCode::kCrossDataset, "{} is in another dataset", new_path);
  }
  const Status name_status = to_status(co_await check_creation(worker, target.node_id, target.name));
  // A rename adds no file, so the proposal's quota does not apply.
  if (!name_status.is_ok() && !name_status.has_error(ErrorCode::kFull)) co_return name_status;
  CO_RETURN_IF_ERROR(node.file->change_attributes({}));
  nodes_.move_unpublished_file(node.id, target.node_id, target.name);
  const Status status = co_await node.file->update_name_reservation();
  if (!status.is_ok()) nodes_.move_unpublished_file(node.id, source.node_id, source.name);
  co_return status;
}

void FileSystem::refuse_name(Request request, NodeId parent_id, std::string_view name, std::string_view reason) {
  request.refuse_operation(EPERM, get_child_path(parent_id, name), reason);
}

}  // namespace paldera::mount
