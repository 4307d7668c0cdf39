#include "client/remote_safety.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/first_error.h"
#include "base/path.h"
#include "client/dataset_copy.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kLongPollDuration = 10s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kMarkingRetryDelay = 30s;

bool contains_datasets(const pb::SiteSettings& settings, std::string_view directory) {
  return get_path_depth(directory) < get_dataset_depth(settings, directory);
}

Error make_wait_timeout(std::string_view path) {
  return make_error(ErrorCode::kTimeout, "{} was not remote-safe at the deadline", path);
}

Error make_missing_copy_error(std::string_view path) {
  return make_error(ErrorCode::kDataLoss, "{} cannot become remote-safe: it was recorded as lost", path);
}

// The shards that hold the entry of `path` or a dataset at or below it.
std::set<ShardId> list_path_shards(const pb::SiteSettings& settings, std::string_view path) {
  std::set<ShardId> shard_ids{get_dataset_shard(settings, get_entry_dataset(settings, path)),
                              get_dataset_shard(settings, get_directory_dataset(settings, path))};
  for (std::uint32_t index = 0; index < settings.shard_count() && contains_datasets(settings, path); ++index) {
    shard_ids.insert(ShardId{index});
  }
  return shard_ids;
}

Task<Result<std::vector<pb::PendingEvents>>> fetch_through_replica(Client& client, std::vector<std::string> paths,
                                                                   PendingTargets reached_targets) {
  pb::GetPendingEventsAtPrimary::Request request;
  request.mutable_paths()->Assign(paths.begin(), paths.end());
  *request.mutable_reached_targets() = std::move(reached_targets);
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::GetPendingEventsAtPrimary>(request));
  if (response.results_size() != request.paths_size()) {
    co_return Error{ErrorCode::kInternal, "a GetPendingEventsAtPrimary response lacks a result"};
  }
  co_return std::vector<pb::PendingEvents>(response.results().begin(), response.results().end());
}

}  // namespace

Task<Result<std::vector<pb::PendingEvents>>> fetch_pending_events_from_shards(Client& client,
                                                                              std::vector<std::string> paths,
                                                                              PendingTargets reached_targets) {
  std::map<ShardId, std::vector<std::size_t>> path_indexes;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    for (const ShardId shard_id : list_path_shards(client.get_settings(), paths[index])) {
      path_indexes[shard_id].push_back(index);
    }
  }
  std::vector<pb::PendingEvents> results(paths.size());
  const auto ask_shard = [&](ShardId shard_id) -> Task<Status> {
    const std::vector<std::size_t>& indexes = path_indexes.at(shard_id);
    pb::GetPendingEvents::Request request;
    request.set_shard_id(to_integer(shard_id));
    for (const std::size_t index : indexes) request.add_paths(paths[index]);
    for (const pb::PendingEvents::Target& target : reached_targets) {
      if (get_dataset_shard(client.get_settings(), target.dataset_path()) == shard_id) {
        *request.add_reached_targets() = target;
      }
    }
    CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::GetPendingEvents>(
                                                 request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
    if (response.results_size() != request.paths_size()) {
      co_return Error{ErrorCode::kInternal, "a GetPendingEvents response lacks a result"};
    }
    for (int position = 0; const std::size_t index : indexes) results[index].MergeFrom(response.results(position++));
    co_return Status{};
  };
  std::vector<Task<Status>> calls;
  calls.reserve(path_indexes.size());
  for (const auto& [shard_id, indexes] : path_indexes) calls.push_back(ask_shard(shard_id));
  CO_RETURN_IF_ERROR(co_await collect_first_error(std::move(calls)));
  co_return results;
}

Task<Result<std::vector<pb::PendingEvents>>> fetch_pending_events(Client& client, std::vector<std::string> paths,
                                                                  PendingTargets reached_targets) {
  if (client.get_view().get_map().role() == pb::SITE_ROLE_REPLICA)
    co_return co_await fetch_through_replica(client, std::move(paths), std::move(reached_targets));
  co_return co_await fetch_pending_events_from_shards(client, std::move(paths), std::move(reached_targets));
}

template <typename T>
Task<Result<T>> RemoteSafety::run_query(Task<Result<T>> query, std::string path, Deadline deadline) {
  Clock& clock = client_.get_runtime().clock;
  Result<T> result =
      co_await run_with_deadline(clock, std::max(deadline, clock.get_deadline(kMinQueryTimeout)), std::move(query));
  if (!result.has_error(ErrorCode::kTimeout)) co_return result;
  co_return make_error(ErrorCode::kTimeout, "the site did not answer in time whether {} is remote-safe ({})", path,
                       result.get_error().message);
}

Task<Result<pb::PendingEvents>> RemoteSafety::fetch_path_state(std::string path, Deadline deadline,
                                                               PendingTargets reached_targets) {
  std::vector<std::string> paths{path};
  CO_ASSIGN_OR_RETURN(
      auto results,
      co_await run_query(fetch_pending_events(client_, std::move(paths), std::move(reached_targets)), path, deadline));
  if (const std::string& unreadable_path = results.front().unreadable_path();
      !unreadable_path.empty() && unreadable_path == results.front().lost_path()) {
    co_return make_error(ErrorCode::kDataLoss,
                         "{} cannot become remote-safe until it is readable at the primary site again",
                         unreadable_path);
  }
  if (!results.front().lost_path().empty()) co_return make_missing_copy_error(results.front().lost_path());
  if (!results.front().staging_path().empty()) co_return make_staging_error(results.front().staging_path());
  co_return std::move(results.front());
}

Task<Result<pb::Entry>> RemoteSafety::wait_for_entry(std::string path, Deadline deadline) {
  Clock& clock = client_.get_runtime().clock;
  while (true) {
    Result<pb::Entry> entry = co_await run_query(client_.look_up_entry(path), path, deadline);
    if (!entry.has_error(ErrorCode::kNotReplicated)) co_return entry;
    const Error staging_error = make_staging_error(get_entry_dataset(client_.get_settings(), path));
    if (entry.get_error().message.ends_with(staging_error.message)) co_return entry;
    if (clock.get_time() >= deadline) co_return make_wait_timeout(path);
    co_await clock.sleep_for(4 * kPollInterval);
  }
}

// A replica site reports the events that it has published as acknowledged, and may not have the dataset yet.
Task<Status> RemoteSafety::wait_for_target(pb::PendingEvents::Target target, Deadline deadline) {
  Clock& clock = client_.get_runtime().clock;
  pb::ReadEvents::Request request;
  request.set_dataset_path(target.dataset_path());
  request.set_until_remote_safe_sequence(target.sequence());
  *request.mutable_expected_event() = make_event_identity(target.sequence(), target.time_unix_ns());
  while (true) {
    const TimePoint now = clock.get_time();
    request.set_wait_ns((std::clamp(deadline, now, now + kLongPollDuration) - now).count());
    request.set_shard_id(to_integer(get_dataset_shard(client_.get_settings(), target.dataset_path())));
    const auto response = co_await client_.get_router().call_leader<pb::ReadEvents>(
        request, now + Duration(request.wait_ns()) + kMinQueryTimeout);
    if (response.is_ok() && response->dataset().remote_safe_sequence() >= target.sequence()) co_return Status{};
    if (!response.is_ok() && !response.has_error(ErrorCode::kNotFound) && !is_transient(response.get_error().code)) {
      co_return response.get_error();
    }
    if (clock.get_time() >= deadline) co_return make_wait_timeout(target.dataset_path());
    co_await clock.sleep_until(now + kPollInterval);
  }
}

Task<Status> RemoteSafety::wait_for_path(std::string path, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  const pb::SiteRole role = client_.get_view().get_map().role();
  if (role == pb::SITE_ROLE_REPLICA) {
    CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await wait_for_entry(path, deadline));
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) {
      co_return entry.is_remote_safe() ? Status{} : make_missing_copy_error(path);
    }
  } else if (!has_replica_site(role)) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} cannot become remote-safe: site {} has no peer site", path,
                         client_.get_settings().site_name());
  }
  CO_ASSIGN_OR_RETURN(pb::PendingEvents pending, co_await fetch_path_state(path, deadline));
  if (pending.is_absent()) {
    // Only a lookup tells whether the site was superseded, which the client's map may not show yet.
    const Result<pb::Entry> entry = co_await run_query(client_.look_up_entry(path), path, deadline);
    if (!entry.is_ok() && !entry.has_error(ErrorCode::kNotFound) && !entry.has_error(ErrorCode::kNotDirectory)) {
      co_return entry.get_error();
    }
    // At a fenced site, the entry can be in a history that a rejoin has discarded.
    if (role != pb::SITE_ROLE_FENCED) co_return make_error(ErrorCode::kNotFound, "'{}' does not exist", path);
  }
  if (role == pb::SITE_ROLE_FENCED && (pending.is_absent() || !pending.targets().empty())) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} cannot become remote-safe: this site was declared lost",
                         path);
  }
  const PendingTargets first_targets = pending.targets();
  while (!pending.targets().empty()) {
    for (const pb::PendingEvents::Target& target : pending.targets()) {
      const Status status = co_await wait_for_target(target, deadline);
      CO_RETURN_IF_ERROR(status.has_error(ErrorCode::kTimeout) ? make_wait_timeout(path) : status);
    }
    // A file that was recorded as lost meanwhile was acknowledged without its bytes, and may have been written again.
    CO_ASSIGN_OR_RETURN(pending, co_await fetch_path_state(path, deadline, first_targets));
    auto& targets = *pending.mutable_targets();
    targets.erase(
        std::remove_if(targets.begin(), targets.end(), [](const auto& target) { return !target.has_rewritten_file(); }),
        targets.end());
  }
  co_return Status{};
}

Task<void> RemoteSafety::mark_directories(pb::ListDirectory::Response& page) {
  std::vector<pb::Entry*> directories;
  std::vector<std::string> paths;
  for (pb::Entry& entry : *page.mutable_entries()) {
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) continue;
    entry.clear_is_remote_safe();
    directories.push_back(&entry);
    paths.push_back(entry.path());
  }
  Clock& clock = client_.get_runtime().clock;
  const pb::SiteRole role = client_.get_view().get_map().role();
  if (paths.empty() || clock.get_time() < next_marking_time_) co_return;
  if (role != pb::SITE_ROLE_REPLICA && !has_replica_site(role)) co_return;
  const auto results = co_await run_with_deadline(clock, clock.get_deadline(kMinQueryTimeout),
                                                  fetch_pending_events(client_, std::move(paths)));
  if (!results.is_ok()) {
    next_marking_time_ = clock.get_deadline(kMarkingRetryDelay);
    co_return;
  }
  for (std::size_t index = 0; const pb::PendingEvents& pending : *results) {
    pb::Entry& entry = *directories[index++];
    const bool is_acknowledged = !pending.is_absent() && pending.lost_path().empty() &&
                                 pending.staging_path().empty() &&
                                 std::ranges::all_of(pending.targets(), &pb::PendingEvents::Target::is_acknowledged);
    entry.set_is_remote_safe(is_acknowledged && pending.targets().empty());
    entry.set_is_acknowledged_without_lease(is_acknowledged && !pending.targets().empty());
  }
}

}  // namespace paldera
