#include <cstdio>

#include "base/path.h"
#include "fuse/file_system.h"

namespace paldera::mount {
namespace {

void reply_entry(const Request& request, const NodeState& node) {
  const fuse_entry_param entry = make_entry_reply(node);
  fuse_reply_entry(request.get_handle(), &entry);
}

}  // namespace

void FileSystem::look_up_name(Request request, NodeId parent_id, std::string name) {
  const std::optional<NodeState> child = nodes_.find_child(parent_id, name);
  const std::shared_ptr<WritableFile> file = child && child->is_unpublished() ? child->file : nullptr;
  if (file && !file->is_closing()) {
    if (const std::optional<NodeState> node = nodes_.retain_child(parent_id, name)) return reply_entry(request, *node);
  }
  Worker& worker = file ? file->get_worker() : get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    if (!file) co_return co_await look_up_at_site(worker, request, parent_id, name);
    co_await file->lock_file();  // The close decides whether the name stays.
    look_up_name(request, parent_id, name);
  });
}

// The entry of an open staged file does not say who has the lease, so this waits for a local open that is in progress.
void FileSystem::reply_found_entry(Request request, NodeId parent_id, std::string name, NodeAttributes attributes,
                                   TimePoint time) {
  const std::shared_ptr<WritableFile> file =
      attributes.is_staged() ? nodes_.find_staged_file(attributes.entry_key) : nullptr;
  if (!file) return reply_entry(request, nodes_.bind_child(parent_id, name, attributes, time));
  file->get_worker().post_task([=, this]() -> Task<void> {
    const Semaphore::Permit lock = co_await file->lock_file();
    if (file->is_open()) co_await file->check_lease(attributes.staged_version);
    if (!file->is_open()) co_return reply_found_entry(request, parent_id, name, attributes, time);
    reply_entry(request, nodes_.bind_child(parent_id, name, attributes, time));
  });
}

Task<void> FileSystem::look_up_at_site(Worker& worker, Request request, NodeId parent_id, std::string name) {
  const std::string path = get_child_path(parent_id, name);
  const TimePoint time = get_monotonic_time();
  Result<NameState> state = co_await worker.get_client().look_up_name(path);
  if (!state.is_ok()) co_return request.reply_status(state.get_error(), path);
  if (state->entry) {
    const Status status = co_await fetch_content_change_time(worker, *state->entry);
    if (!status.is_ok()) co_return request.reply_status(status, path);
    co_return reply_found_entry(request, parent_id, name, convert_entry(worker, *state->entry), time);
  }
  nodes_.record_missing_child(parent_id, name, time);
  if (state->creation_status.is_ok()) record_free_name({path, get_monotonic_time(), state->is_staging});
  request.reply_error_number(ENOENT);
}

void FileSystem::make_entry(Request request, NodeId parent_id, std::string name,
                            std::function<Task<Result<pb::Entry>>(Client&, std::string path)> make) {
  if (has_unpublished_file(parent_id, name)) return request.reply_error_number(EEXIST);
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    const std::string path = get_child_path(parent_id, name);
    const Result<pb::Entry> entry = co_await make(worker.get_client(), path);
    if (entry.has_error(ErrorCode::kAlreadyExists)) co_return request.reply_error_number(EEXIST);
    if (!entry.is_ok()) co_return request.reply_status(entry.get_error(), path);
    nodes_.record_content_change(parent_id, entry->creation_unix_ns());
    reply_entry(request, nodes_.bind_child(parent_id, name, convert_entry(worker, *entry), get_monotonic_time()));
  });
}

void FileSystem::make_directory(Request request, NodeId parent_id, std::string name, mode_t mode) {
  const pb::Attributes attributes = to_stored_attributes(make_new_attributes(request, parent_id, S_IFDIR | mode));
  make_entry(request, parent_id, std::move(name), [attributes](Client& client, std::string path) {
    return client.make_directory(std::move(path), false, attributes);
  });
}

void FileSystem::make_symlink(Request request, NodeId parent_id, std::string name, std::string target) {
  const pb::Attributes attributes = to_stored_attributes(make_new_attributes(request, parent_id, S_IFLNK | 0777));
  make_entry(request, parent_id, std::move(name), [attributes, target](Client& client, std::string path) {
    return client.make_symlink(std::move(path), target, attributes);
  });
}

void FileSystem::make_hard_link(Request request, NodeId id, NodeId parent_id, std::string name) {
  const NodeState node = nodes_.get_node(id);
  if (!node.attributes.is_staged()) {
    return refuse_name(request, parent_id, name, fmt::format("a file cannot have hard links; {}", kStagingHint));
  }
  if (node.is_detached) return request.reply_error_number(ESTALE);
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    const std::string path = get_child_path(parent_id, name);
    const Result<pb::Entry> entry = co_await worker.get_client().make_hard_link(node.path, path);
    if (entry.has_error(ErrorCode::kAlreadyExists)) co_return request.reply_error_number(EEXIST);
    if (entry.has_error(ErrorCode::kLimitExceeded))
      co_return request.refuse_operation(EMLINK, path, entry.get_error().message);
    if (!entry.is_ok()) co_return request.reply_status(entry.get_error(), path);
    nodes_.record_content_change(parent_id, entry->change_unix_ns());
    reply_found_entry(request, parent_id, name, convert_entry(worker, *entry), get_monotonic_time());
  });
}

void FileSystem::read_symlink(Request request, NodeId id) {
  post_node_operation(id, [this, request](Worker& worker, NodeState node) -> Task<void> {
    const Result<pb::Entry> entry = co_await fetch_entry(worker, node);
    if (!entry.is_ok()) co_return request.reply_status(entry.get_error(), node.path);
    fuse_reply_readlink(request.get_handle(), entry->symlink_target().c_str());
  });
}

void FileSystem::remove_file(Request request, NodeId parent_id, std::string name) {
  post_child_operation(request, parent_id, name, [=, this](Worker& worker, NodeState node) -> Task<void> {
    // An unpublished file without a name is discarded at its last close.
    const Status status = node.is_unpublished() ? Status{} : co_await worker.get_client().delete_file(node.path);
    if (!node.is_unpublished()) nodes_.expire_attributes(parent_id, get_monotonic_time());
    if (status.is_ok()) nodes_.remove_child(parent_id, name);
    request.reply_status(status, node.path);
  });
}

void FileSystem::remove_directory(Request request, NodeId parent_id, std::string name) {
  post_child_operation(request, parent_id, name, [=, this](Worker& worker, NodeState node) -> Task<void> {
    if (node.open_child_count > 0) co_return request.refuse_operation(ENOTEMPTY, node.path, "it has open files");
    const Status status = co_await worker.get_client().remove_directory(node.path);
    nodes_.expire_attributes(parent_id, get_monotonic_time());
    if (status.is_ok()) nodes_.remove_child(parent_id, name);
    request.reply_status(status, node.path);
  });
}

void FileSystem::rename_entry(Request request, NodeId parent_id, std::string name, NodeId new_parent_id,
                              std::string new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    return request.refuse_operation(EINVAL, get_child_path(parent_id, name),
                                    fmt::format("flags={:#x} are not supported", flags));
  }
  const std::string new_path = get_child_path(new_parent_id, new_name);
  if (has_unpublished_file(new_parent_id, new_name)) {
    return request.refuse_operation(EBUSY, new_path, fmt::format("an open file cannot be replaced; {}", kStagingHint));
  }
  post_child_operation(request, parent_id, name, [=, this](Worker& worker, NodeState node) -> Task<void> {
    const Status status = node.is_unpublished() ? co_await rename_open_file(worker, node, new_path)
                                                : co_await rename_stored_entry(worker, node, parent_id, new_parent_id,
                                                                               new_path, flags == RENAME_NOREPLACE);
    if (status.has_error(ErrorCode::kAlreadyExists)) {
      if (flags == RENAME_NOREPLACE) co_return request.reply_error_number(EEXIST);
      co_return request.refuse_operation(
          EPERM, new_path, fmt::format("renaming {} cannot replace an existing entry; {}", node.path, kStagingHint));
    }
    if (status.is_ok()) nodes_.move_child(parent_id, name, new_parent_id, new_name);
    request.reply_status(status, node.path);
  });
}

Task<Status> FileSystem::rename_stored_entry(Worker& worker, const NodeState& node, NodeId parent_id,
                                             NodeId new_parent_id, std::string new_path, bool keeps_target) {
  // Following the new directory could give the caller an entry that it may not read.
  const bool changes_directory =
      parent_id != new_parent_id && worker.get_dataset_path(node.path) == worker.get_dataset_path(new_path);
  if (node.attributes.inherits_any() && changes_directory) {
    pb::Attributes change;
    change.set_user_id(node.attributes.owner.user_id);
    CO_RETURN_IF_ERROR(co_await change_attributes(worker, node, std::move(change)));
  }
  CO_ASSIGN_OR_RETURN(const pb::Entry entry,
                      co_await worker.get_client().rename_entry(node.path, std::move(new_path), keeps_target));
  if (node.id != 0) nodes_.refresh_node(node.id, convert_entry(worker, entry), get_monotonic_time());
  for (const NodeId id : {parent_id, new_parent_id}) nodes_.record_content_change(id, entry.change_unix_ns());
  co_return Status{};
}

// The site learns the new name with the file's next commit.
Task<Status> FileSystem::rename_open_file(Worker& worker, const NodeState& node, std::string new_path) {
  if (worker.get_dataset_path(node.path) != worker.get_dataset_path(new_path)) {
    co_return make_error(ErrorCode::kCrossDataset, "{} is in another dataset", new_path);
  }
  CO_RETURN_IF_ERROR(co_await check_creation(worker, std::move(new_path)));
  co_return node.file->change_attributes({});
}

void FileSystem::refuse_name(Request request, NodeId parent_id, std::string_view name, std::string_view reason) {
  request.refuse_operation(EPERM, get_child_path(parent_id, name), reason);
}

}  // namespace paldera::mount
