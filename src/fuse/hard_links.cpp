// Hard links of staged files. The kernel repeats link() only once after ESTALE, and another host can replace the source
// faster than that. A repetition that loses the race too therefore links the file that has the name by then.

#include "base/path.h"
#include "base/scope_exit.h"
#include "fuse/file_system.h"

namespace paldera::mount {
namespace {

constexpr int kMaxLinkAttemptCount = 256;

// fs.protected_hardlinks depends on these fields, and always permits the owner.
bool is_link_permitted(uid_t user_id, const NodeAttributes& file, const NodeAttributes& checked) {
  if (!file.is_staged_file() || !checked.is_staged_file()) return false;
  return file.owner.user_id == user_id || (file.mode == checked.mode && file.owner.user_id == checked.owner.user_id &&
                                           file.owner.group_id == checked.owner.group_id);
}

}  // namespace

void FileSystem::make_hard_link(Request request, NodeId id, NodeId parent_id, std::string name) {
  if (!nodes_.get_node(id).attributes.is_staged()) {
    return refuse_name(request, parent_id, name, fmt::format("a file cannot have hard links; {}", kStagingHint));
  }
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    const PathReference target{parent_id, name};
    const PathLocks::Lock lock = co_await path_locks_.lock_shared(worker.get_loop(), PathReference{id}, target);
    // A lookup of another hard link can move the node, and so release its directory.
    const NodeState node = nodes_.retain_parent(id);
    const ScopeExit release_parent([&] { nodes_.forget_node(node.parent_id, 1); });
    const std::string path = get_child_path(parent_id, name);
    const fuse_ctx caller = request.get_caller();
    const LinkAttempt attempt = repeated_opens_.take_link_attempt(
        caller.pid, id, {node.parent_id, std::string(get_base_name(node.path))}, target);
    const auto link_file = [&](std::string old_path) {
      return link_entry(worker, std::move(old_path), node.attributes, node.parent_id, target);
    };
    Result<pb::Entry> entry = co_await change_entry(worker, node, link_file);
    if (entry.has_error(ErrorCode::kExpired) && attempt == LinkAttempt::kRepeatedByName) {
      entry = co_await link_replacement(worker, node, caller.uid, target);
    } else if (entry.has_error(ErrorCode::kExpired) && attempt == LinkAttempt::kFirst) {
      repeated_opens_.record_stale_link(caller.pid, id, target);
    }
    if (entry.has_error(ErrorCode::kAlreadyExists)) co_return request.reply_error_number(EEXIST);
    if (entry.has_error(ErrorCode::kLimitExceeded))
      co_return request.refuse_operation(EMLINK, path, entry.get_error().message);
    if (!entry.is_ok()) co_return request.reply_status(entry.get_error(), path);
    nodes_.record_content_change(parent_id, entry->change_unix_ns());
    bind_found_entry(parent_id, name, *entry, convert_entry(worker, *entry), get_monotonic_time(),
                     std::bind_front(reply_entry, request));
  });
}

Task<Result<pb::Entry>> FileSystem::link_entry(Worker& worker, std::string old_path, NodeAttributes attributes,
                                               NodeId old_parent_id, PathReference target) {
  const NodeState parent = nodes_.get_node(target.node_id);
  const std::string path = join_path(parent.path, target.name);
  pb::Mutation mutation;
  pb::Mutation::MakeHardLink& link = *mutation.mutable_make_hard_link();
  link.set_old_path(old_path);
  link.set_new_path(path);
  // Following the new directory could make the caller the owner of the file.
  if (old_parent_id != parent.id && worker.get_dataset_path(old_path) == worker.get_dataset_path(path)) {
    *link.mutable_attributes() = to_inherited_attributes(attributes);
  }
  return apply_expecting(worker.get_client(), std::move(mutation), old_path,
                         {expect_entry(old_path, attributes), expect_entry(parent.path, parent.attributes)});
}

Task<Result<pb::Entry>> FileSystem::link_replacement(Worker& worker, const NodeState& node, uid_t user_id,
                                                     PathReference target) {
  const std::string name(get_base_name(node.path));
  for (int attempt = 0; attempt < kMaxLinkAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const NameState state, co_await look_up_child(worker, node.parent_id, name));
    if (!state.entry) co_return make_error(ErrorCode::kNotFound, "{} was removed", node.path);
    const NodeAttributes attributes =
        nodes_.resolve_child_attributes(node.parent_id, convert_entry(worker, *state.entry));
    // If the source has not changed, the directory of `target` is what is stale.
    if (attributes.entry_key == node.attributes.entry_key || !is_link_permitted(user_id, attributes, node.attributes))
      break;
    Result<pb::Entry> entry = co_await link_entry(worker, node.path, attributes, node.parent_id, target);
    if (!entry.has_error(ErrorCode::kExpired)) co_return entry;
  }
  co_return make_error(ErrorCode::kExpired, "another client has replaced {} or the link's directory", node.path);
}

}  // namespace paldera::mount
