#include "fuse/repeated_opens.h"

#include <utility>

#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

// The kernel checks its cached name with and without the directory's lock, and looks it up again after each change.
constexpr int kMaxLookupCount = 8;
constexpr int kMaxAttemptCount = 64;
// A stale link holds no lease, so it can outlast slow lookups.
constexpr Duration kLinkLifetime = 10s;

}  // namespace

void RepeatedOpens::record_name(pid_t thread_id, NodeId parent_id, std::string_view name) {
  const std::lock_guard lock(mutex_);
  last_names_[thread_id % last_names_.size()] = {thread_id, parent_id, std::string(name)};
}

void RepeatedOpens::record_stale_open(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  const Name& name = last_names_[thread_id % last_names_.size()];
  if (opens_.erase(thread_id) > 0 || name.thread_id != thread_id) return;
  opens_[thread_id] = {.name = name, .expiry_time = get_monotonic_time() + kLifetime};
}

bool RepeatedOpens::has_open(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  return opens_.contains(thread_id);
}

bool RepeatedOpens::begin_lease_attempt(pid_t thread_id, NodeId parent_id, std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto found = opens_.find(thread_id);
  if (found == opens_.end()) return false;
  Open& open = found->second;
  if (open.name.parent_id != parent_id || open.name.name != name) return false;
  if (open.lookup_count == kMaxLookupCount || ++open.attempt_count > kMaxAttemptCount) {
    opens_.erase(found);
    return false;
  }
  open.expiry_time = get_monotonic_time() + kLifetime;
  return true;
}

void RepeatedOpens::record_lookup(pid_t thread_id, NodeId node_id, std::shared_ptr<void> lease, Status refusal) {
  const std::lock_guard lock(mutex_);
  const auto found = opens_.find(thread_id);
  if (found == opens_.end()) return;
  Open& open = found->second;
  ++open.lookup_count;
  open.node_id = node_id;
  open.lease = std::move(lease);
  open.refusal = std::move(refusal);
  open.expiry_time = get_monotonic_time() + kLifetime;
}

Status RepeatedOpens::get_refusal(pid_t thread_id, NodeId node_id) {
  const std::lock_guard lock(mutex_);
  const auto found = opens_.find(thread_id);
  return found != opens_.end() && found->second.node_id == node_id ? found->second.refusal : Status{};
}

void RepeatedOpens::remove_open(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  opens_.erase(thread_id);
}

void RepeatedOpens::remove_expired_opens() {
  const std::lock_guard lock(mutex_);
  std::erase_if(opens_, [now = get_monotonic_time()](const auto& item) { return item.second.expiry_time <= now; });
}

void RepeatedOpens::record_stale_link(pid_t thread_id, NodeId node_id, PathReference target) {
  const std::lock_guard lock(mutex_);
  stale_links_[thread_id % stale_links_.size()] = {thread_id, node_id, std::move(target),
                                                   get_monotonic_time() + kLinkLifetime};
  last_names_[thread_id % last_names_.size()] = {};
}

void RepeatedOpens::remove_stale_link(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  if (StaleLink& link = stale_links_[thread_id % stale_links_.size()]; link.thread_id == thread_id) link = {};
}

void RepeatedOpens::record_link_lookup(pid_t thread_id, const PathReference& name, bool is_found) {
  const std::lock_guard lock(mutex_);
  StaleLink& link = stale_links_[thread_id % stale_links_.size()];
  if (link.thread_id != thread_id) return;
  if (name == link.target) {
    link.has_target_lookup = true;
  } else if (link.has_target_lookup || !is_found) {
    link = {};
  }
}

LinkAttempt RepeatedOpens::take_link_attempt(pid_t thread_id, NodeId node_id, const PathReference& source,
                                             const PathReference& target) {
  const std::lock_guard lock(mutex_);
  const StaleLink link = std::exchange(stale_links_[thread_id % stale_links_.size()], {});
  if (thread_id == 0 || link.thread_id != thread_id || get_monotonic_time() >= link.expiry_time ||
      link.target != target) {
    return LinkAttempt::kFirst;
  }
  const Name& last = last_names_[thread_id % last_names_.size()];
  const bool is_by_name = link.node_id != node_id && last.thread_id == thread_id && last.parent_id == source.node_id &&
                          last.name == source.name;
  return is_by_name ? LinkAttempt::kRepeatedByName : LinkAttempt::kRepeated;
}

}  // namespace paldera::mount
