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
    return Dependency{&primary_client, std::string(get_parent_path(dataset_path)), event.parent_sequence(), event};
  }
  if (event.child_sequence() == 0) return std::nullopt;
  return Dependency{&local_client, event.path(), event.child_sequence(), event};
}

Task<Result<bool>> check_dependency(Dependency dependency) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(*dependency.client, dependency.dataset_path));
  co_return get_replicated_sequence(dataset) >= dependency.sequence;
}

Task<Result<bool>> may_waive_dependency(Client& local_client, Client& primary_client, std::string dependent_path,
                                        Dependency dependency) {
  if (local_client.get_view().get_format_version() < kDependencyWaiverFormatVersion ||
      dependency.dependent_event.sequence() == 0) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dependency.dataset_path));
  pb::ReadEvents::Request request;
  request.set_dataset_path(dependency.dataset_path);
  request.set_from_sequence(std::max<std::uint64_t>(local.last_sequence(), 1));
  request.set_limit(2);
  CO_ASSIGN_OR_RETURN(const auto primary, co_await read_history(primary_client, std::move(request)));
  const bool is_prefix =
      local.last_sequence() == 0 || (!primary.events().empty() && primary.events(0).digest() == local.last_digest());
  if (!is_prefix || local.is_diverged() || primary.dataset().is_diverged()) co_return false;
  const bool has_all_events = local.last_sequence() == primary.dataset().last_sequence();
  // An event after an unlisted file is not acknowledged.
  const bool has_event = local.first_unlisted_file_id() != 0 && local.last_sequence() >= dependency.sequence;
  const bool is_cyclic = std::ranges::any_of(primary.events(), [&](const pb::Event& event) {
    return event.sequence() == local.last_sequence() + 1 && event.path() == dependent_path &&
           event.child_sequence() >= dependency.dependent_event.sequence();
  });
  if (!has_all_events && !has_event && !is_cyclic) co_return false;
  // The primary may have been rolled back since the dependent event was fetched.
  CO_RETURN_IF_ERROR(co_await check_peer_has_event(primary_client, dependent_path, dependency.dependent_event));
  co_return true;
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
