#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>

namespace paldera::mount {

// Numbers the operations that are in progress, and calls functions when the earlier ones of a scope have ended.
// Thread-safe.
class OperationTracker {
 public:
  // Returns the serial number of the operation.
  std::uint64_t begin_operation(const std::string& scope);
  void end_operation(const std::string& scope, std::uint64_t serial);
  std::uint64_t get_last_serial() const;
  // Calls `function` once no operation of `scope` up to `last_serial` is in progress: here, or in end_operation().
  void run_after_operations(const std::string& scope, std::uint64_t last_serial, std::function<void()> function);

 private:
  using Position = std::pair<std::string, std::uint64_t>;

  // Requires mutex_.
  bool has_operation_up_to(const Position& position) const;

  mutable std::mutex mutex_;
  std::uint64_t last_serial_ = 0;
  std::set<Position> operations_;
  std::multimap<Position, std::function<void()>> waiters_;
};

}  // namespace paldera::mount
