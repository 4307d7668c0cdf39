// The kernel looks a name up, opens the node, and repeats both only once after ESTALE. Another host can replace a
// staged name faster than that, so the lookups of the repetition take the write lease, after which the open cannot be
// outdated.

#include "fuse/file_system.h"

namespace paldera::mount {

void FileSystem::post_writing_operation(Request request, NodeId id, ReadGrantFallback fallback,
                                        NodeOperation operation) {
  const pid_t thread_id = request.get_caller().pid;
  if (const Status refusal = repeated_opens_.get_refusal(thread_id, id);
      !refusal.is_ok() && !lacks_read_grant(refusal)) {
    repeated_opens_.remove_open(thread_id);
    return request.reply_status(refusal, nodes_.get_node(id).path);
  }
  const auto run_operation = [this, thread_id, owned = std::move(operation)](Worker& worker, NodeState node) {
    repeated_opens_.remove_open(thread_id);
    return owned(worker, std::move(node));
  };
  post_leased_operation(id, fallback, run_operation, [=, this](const Status& status, NodeId /*successor_id*/) {
    if (status.has_error(ErrorCode::kExpired)) return request_repeated_open(request);
    repeated_opens_.remove_open(thread_id);
    request.reply_status(status, nodes_.get_node(id).path);
  });
}

void FileSystem::request_repeated_open(Request request) {
  repeated_opens_.record_stale_open(request.get_caller().pid);
  expire_repeated_opens();
  request.reply_error_number(ESTALE);
}

void FileSystem::reply_leased_entry(Request request, NodeId parent_id, std::string name, NodeId id) {
  const auto reply_node = [=, this](std::shared_ptr<void> lease, Status refusal) {
    repeated_opens_.record_lookup(request.get_caller().pid, id, std::move(lease), std::move(refusal));
    expire_repeated_opens();
    reply_entry(request, nodes_.get_node(id));
  };
  const auto repeat_lookup = [=, this] {
    nodes_.forget_node(id, 1);
    look_up_name(request, parent_id, name);
  };
  const auto hold_lease = [=](Worker& /*worker*/, NodeState node) -> Task<void> {
    std::shared_ptr<void> lease = node.file ? node.file->keep_open() : nullptr;
    lease ? reply_node(std::move(lease), {}) : repeat_lookup();
    co_return;
  };
  post_leased_operation(id, ReadGrantFallback::kAwaitTruncation, hold_lease,
                        [=, this](const Status& status, NodeId successor_id) {
                          if (!status.has_error(ErrorCode::kExpired)) return reply_node(nullptr, status);
                          if (successor_id == 0) return repeat_lookup();
                          nodes_.retain_node(successor_id);
                          nodes_.forget_node(id, 1);
                          reply_leased_entry(request, parent_id, name, successor_id);
                        });
}

void FileSystem::expire_repeated_opens() {
  Worker& worker = get_next_worker();
  worker.post_task([this, &worker]() -> Task<void> {
    co_await worker.get_clock().sleep_for(RepeatedOpens::kLifetime);
    repeated_opens_.remove_expired_opens();
  });
}

}  // namespace paldera::mount
