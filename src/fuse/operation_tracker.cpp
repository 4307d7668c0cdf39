#include "fuse/operation_tracker.h"

#include <vector>

namespace paldera::mount {

std::uint64_t OperationTracker::begin_operation(const std::string& scope) {
  const std::lock_guard lock(mutex_);
  operations_.emplace(scope, ++last_serial_);
  return last_serial_;
}

void OperationTracker::end_operation(const std::string& scope, std::uint64_t serial) {
  std::vector<std::function<void()>> functions;
  {
    const std::lock_guard lock(mutex_);
    operations_.erase({scope, serial});
    auto waiter = waiters_.lower_bound({scope, serial});
    for (; waiter != waiters_.end() && waiter->first.first == scope && !has_operation_up_to(waiter->first);
         waiter = waiters_.erase(waiter)) {
      functions.push_back(std::move(waiter->second));
    }
  }
  for (const std::function<void()>& function : functions) function();
}

std::uint64_t OperationTracker::get_last_serial() const {
  const std::lock_guard lock(mutex_);
  return last_serial_;
}

void OperationTracker::run_after_operations(const std::string& scope, std::uint64_t last_serial,
                                            std::function<void()> function) {
  if (const std::lock_guard lock(mutex_); has_operation_up_to({scope, last_serial})) {
    waiters_.emplace(Position{scope, last_serial}, std::move(function));
    return;
  }
  function();
}

bool OperationTracker::has_operation_up_to(const Position& position) const {
  const auto first = operations_.lower_bound({position.first, 0});
  return first != operations_.end() && *first <= position;
}

}  // namespace paldera::mount
