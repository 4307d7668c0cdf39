#include "replication/dependency.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "replication/dataset_positions.h"

namespace paldera {
namespace {

// A promoted site calls nothing remote-safe, and a leader of format 1 reports no acknowledged_sequence.
std::uint64_t get_replicated_sequence(const pb::Dataset& dataset) {
  return std::max(dataset.remote_safe_sequence(), dataset.acknowledged_sequence());
}

}  // namespace

// Only a parent's event that the primary has recorded as acknowledged is known to be the same event at both sites. A
// trimmed event binds no name, and the parent may have to pass an earlier removal, which waits for it.
std::optional<Dependency> find_dependency(Client& local_client, Client& primary_client, std::string_view dataset_path,
                                          const pb::Event& event) {
  if (event.parent_sequence() != 0 && event.type() != pb::EVENT_TYPE_TRIMMED) {
    return Dependency{&primary_client, std::string(get_parent_path(dataset_path)), event.parent_sequence()};
  }
  if (event.child_sequence() == 0) return std::nullopt;
  return Dependency{&local_client, event.path(), event.child_sequence()};
}

Task<Result<bool>> check_dependency(Dependency dependency) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(*dependency.client, dependency.dataset_path));
  co_return get_replicated_sequence(dataset) >= dependency.sequence;
}

// A request ends at any progress, which may satisfy another waiter.
Task<bool> DependencyWatcher::wait_for_dependency(Dependency dependency, Deadline deadline) {
  Client& client = *dependency.client;
  const auto position = watches_.try_emplace({client.get_settings().site_name(), dependency.dataset_path}).first;
  Watch& watch = position->second;
  ++watch.waiter_count;
  const ScopeExit unregister([&] {
    if (--watch.waiter_count == 0) watches_.erase(position);
  });
  while (watch.sequence < dependency.sequence) {
    const std::uint64_t known_sequence = watch.sequence;
    const Semaphore::Permit lock = co_await watch.request_mutex.acquire_permit();
    if (watch.sequence != known_sequence) continue;
    const TimePoint now = client.get_runtime().clock.get_time();
    if (now >= deadline) co_return false;
    pb::ReadEvents::Request request;
    request.set_dataset_path(dependency.dataset_path);
    request.set_until_remote_safe_sequence(known_sequence + 1);
    request.set_wait_ns((deadline - now).count());
    const auto response = co_await read_history(client, std::move(request));
    if (!response.is_ok() || get_replicated_sequence(response->dataset()) <= known_sequence) co_return false;
    watch.sequence = get_replicated_sequence(response->dataset());
  }
  co_return true;
}

}  // namespace paldera
