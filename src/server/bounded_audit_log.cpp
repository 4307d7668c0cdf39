#include "server/bounded_audit_log.h"

#include <memory>

namespace paldera {
namespace {

// While the log hangs, further records go only to the fallback.
constexpr std::size_t kMaxOverdueBytes = 4 * kMiB;

struct Append {
  bool is_stored = false;
  Condition stored;
};

}  // namespace

Task<void> BoundedAuditLog::append_lines(std::string lines) {
  const bool is_overdue = !pending_deadlines_.empty() && *pending_deadlines_.begin() <= clock_.get_time();
  if (!is_overdue || pending_bytes_ < kMaxOverdueBytes) {
    const Deadline deadline = clock_.get_deadline(timeout_);
    const auto append = std::make_shared<Append>();
    pending_bytes_ += lines.size();
    appends_.spawn_task([this, append, lines, position = pending_deadlines_.insert(deadline)]() -> Task<void> {
      co_await log_.append_lines(lines);
      pending_deadlines_.erase(position);
      pending_bytes_ -= lines.size();
      append->is_stored = true;
      append->stored.notify_all();
    });
    if (!is_overdue && !append->is_stored) co_await clock_.wait_for_notification(append->stored, deadline);
    if (append->is_stored) co_return;
  }
  co_await fallback_log_.append_lines(std::move(lines));
}

}  // namespace paldera
