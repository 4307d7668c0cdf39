#include "replication/shard_replicator.h"

#include <algorithm>

#include "base/log.h"
#include "replication/depth_replication.h"
#include "replication/peer_restore.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxActiveDatasets = 64;
// Datasets that wait for a dependency or for a retry. Further ones are found again in the next rotation.
constexpr std::size_t kMaxSuspendedDatasets = 256;
constexpr std::size_t kMaxQueuedDatasets = 1024;
constexpr std::size_t kMaxConcurrentCopyCount = 16;  // Of one dataset's missing files.
constexpr std::uint32_t kDatasetsPerPage = 256;
constexpr Duration kDiscoveryWait = 20s;
constexpr Duration kLeadershipPollInterval = 2s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kExpediteTimeout = 1s;
constexpr Duration kDependencyWait = 5s;
// Bounds the rate of a rotation through datasets that can neither advance nor be suspended.
constexpr Duration kRotationDelay = 100ms;

}  // namespace

ShardReplicator::ShardReplicator(ReplicationResources resources, ShardId shard_id, HistoryComparer& comparer)
    : resources_(resources),
      clock_(resources.local_client.get_runtime().clock),
      shard_id_(shard_id),
      comparer_(comparer) {}

Task<void> ShardReplicator::replicate_shard() {
  bool may_wait = false;
  while (true) {
    co_await wait_for_empty_queue();
    const std::uint64_t ended_count = ended_count_;
    std::optional<Result<pb::ListDatasets::Response>> page;
    {
      TaskGroup poll;
      poll.spawn_task([&]() -> Task<void> {
        page = co_await list_backlog(may_wait);
        poll_ended_.notify_all();
      });
      // A long poll ignores the known datasets, so it is abandoned when one of them ends.
      while (!page && !(may_wait && ended_count != ended_count_)) co_await poll_ended_.wait();
    }
    may_wait = false;
    if (!page) continue;
    if (!page->is_ok()) {
      log_warning("replication of shard {}: {}", shard_id_, page->get_error().message);
      // The primary accepts the acknowledgements of another site meanwhile.
      if (page->has_error(ErrorCode::kPermissionDenied)) comparer_.request_comparison();
      co_await clock_.sleep_for(kRetryDelay);
      continue;
    }
    const pb::ListDatasets::Response& response = **page;
    leadership_id_ = response.leadership_id();
    comparer_.observe_primary_leadership(leadership_id_);
    for (const pb::Dataset& dataset : response.datasets()) {
      resources_.link_shares.record_backlog(dataset);
      if (awaited_sequences_.emplace(dataset.path(), 0).second) queued_paths_.push_back(dataset.path());
    }
    cursor_ = response.has_more() && !response.datasets().empty() ? response.datasets().rbegin()->path() : "";
    may_wait = cursor_.empty() && ended_count == ended_count_;
    start_queued_datasets();
  }
}

// That can take hours, and a restarted primary serves no user until this site has noticed its new leader.
Task<void> ShardReplicator::wait_for_empty_queue() {
  if (queued_paths_.empty()) co_return;
  TaskGroup polls;
  polls.spawn_task([this]() -> Task<void> {
    while (true) {
      co_await clock_.sleep_for(kLeadershipPollInterval);
      co_await comparer_.poll_primary_leadership();
    }
  });
  while (!queued_paths_.empty()) co_await queue_emptied_.wait();
}

Task<Result<pb::ListDatasets::Response>> ShardReplicator::list_backlog(bool may_wait) {
  pb::ListDatasets::Request request;
  request.set_shard_id(to_integer(shard_id_));
  request.set_start_after(cursor_);
  request.set_limit(kDatasetsPerPage);
  request.set_is_backlogged_only(true);
  request.set_wait_ns(may_wait ? kDiscoveryWait.count() : 0);
  request.set_known_leadership_id(leadership_id_);
  request.set_site_name(resources_.local_client.get_settings().site_name());
  for (const auto& [path, awaited_sequence] : awaited_sequences_) request.add_ignored_paths(path);
  co_return co_await resources_.peer_client.get_router().call_leader<pb::ListDatasets>(
      request, clock_.get_deadline(2 * kDiscoveryWait));
}

void ShardReplicator::expedite_dataset(const std::string& dataset_path, std::uint64_t sequence) {
  const bool is_known = awaited_sequences_.contains(dataset_path);
  if (!is_known && queued_paths_.size() >= kMaxQueuedDatasets) return;
  std::uint64_t& awaited_sequence = awaited_sequences_[dataset_path];
  awaited_sequence = std::max(awaited_sequence, sequence);
  if (!is_known || std::erase(queued_paths_, dataset_path) > 0) queued_paths_.push_front(dataset_path);
  start_queued_datasets();
}

void ShardReplicator::start_queued_datasets() {
  for (; active_count_ < kMaxActiveDatasets && !queued_paths_.empty(); queued_paths_.pop_front()) {
    ++active_count_;
    dataset_tasks_.spawn_task(run_dataset(std::move(queued_paths_.front())));
  }
  if (queued_paths_.empty()) queue_emptied_.notify_all();
}

void ShardReplicator::release_slot() {
  --active_count_;
  start_queued_datasets();
}

// Starts with a slot.
Task<void> ShardReplicator::run_dataset(std::string dataset_path) {
  const Result<std::optional<Dependency>> outcome = co_await attempt_replication(dataset_path);
  const bool is_blocked = !outcome.is_ok() || outcome->has_value();
  const bool is_suspended = is_blocked && suspended_count_ < kMaxSuspendedDatasets;
  if (is_blocked && !is_suspended) co_await clock_.sleep_for(kRotationDelay);
  release_slot();
  if (is_suspended) {
    ++suspended_count_;
    bool can_continue = outcome.is_ok() && co_await wait_for_dependency(**outcome);
    if (outcome.is_ok() && !can_continue) can_continue = co_await try_waive_dependency(dataset_path, **outcome);
    if (!can_continue) co_await clock_.sleep_for(kRetryDelay);
    --suspended_count_;
    if (can_continue) {
      queued_paths_.push_back(std::move(dataset_path));
      co_return start_queued_datasets();
    }
  }
  awaited_sequences_.erase(dataset_path);
  ++ended_count_;
  poll_ended_.notify_all();
}

Task<Result<std::optional<Dependency>>> ShardReplicator::attempt_replication(std::string dataset_path) {
  // It overlaps the first fetch, because a round trip over full links takes seconds.
  const Promise<Status> depth_status;
  TaskGroup depth_check;
  depth_check.spawn_task([&]() -> Task<void> {
    depth_status.set_value(co_await wait_for_primary_depth(resources_.view, resources_.local_client,
                                                           resources_.peer_client, dataset_path));
  });
  LinkShares& shares = resources_.link_shares;
  DatasetReplicator replicator(resources_, move_target_finder_, dataset_path, shares.find_failure_code(dataset_path));
  const std::uint64_t& awaited_sequence = awaited_sequences_.at(dataset_path);
  const auto waiver = waived_digests_.find(dataset_path);
  std::optional<AccessWait>& access_wait = access_waits_[dataset_path];
  std::optional<WideningWait>& widening_wait = widening_waits_[dataset_path];
  const Status status = co_await replicator.replicate_dataset(
      {.should_yield = [&](std::uint64_t sequence) { return !queued_paths_.empty() && sequence >= awaited_sequence; },
       .may_idle = [this] { return active_count_ <= kMaxActiveDatasets / 2; },
       .depth_status = depth_status,
       .waived_digest = waiver == waived_digests_.end() ? std::nullopt : std::optional(waiver->second),
       .access_wait = &access_wait,
       .widening_wait = &widening_wait});
  if (!access_wait || (status.is_ok() && replicator.has_caught_up())) access_waits_.erase(dataset_path);
  if (!widening_wait || (status.is_ok() && !replicator.get_dependency())) widening_waits_.erase(dataset_path);
  if (status.is_ok()) waived_digests_.erase(dataset_path);
  // An event that is not published yet may purge a missing file, or record it as lost.
  if (status.is_ok() && replicator.has_caught_up() && !replicator.get_missing_file_ids().empty()) {
    CO_RETURN_IF_ERROR(co_await copy_missing_files(dataset_path, replicator.get_missing_file_ids()));
  }
  if (status.is_ok()) {
    shares.record_success(dataset_path);
    co_return replicator.get_dependency();
  }
  // Only an acknowledgement proves that the primary still has the events that this site has published.
  if (replicator.has_unacknowledged_events() || status.has_error(ErrorCode::kConflict)) comparer_.request_comparison();
  if (shares.record_failure(dataset_path, replicator.get_next_sequence(), status.get_error())) {
    log_error("replication of dataset {} is held back at sequence {}: {}", dataset_path, replicator.get_next_sequence(),
              status.get_error().message);
  }
  co_return status.get_error();
}

// The primary keeps the dataset in its backlog until the next attempt has acknowledged the shorter list.
Task<Status> ShardReplicator::copy_missing_files(std::string dataset_path, std::vector<std::uint64_t> file_ids) {
  const std::uint64_t first_file_id = file_ids.front();
  // A file that stays unreadable must not keep the others from being tried.
  const std::uint64_t start_index = resources_.local_client.get_runtime().random.generate_below(file_ids.size());
  std::ranges::rotate(file_ids, file_ids.begin() + static_cast<std::ptrdiff_t>(start_index));
  // The batches start with one file, because most attempts fail.
  for (std::size_t index = 0; index < file_ids.size();) {
    const std::size_t end_index = std::min(file_ids.size(), index + std::min(index + 1, kMaxConcurrentCopyCount));
    std::vector<Task<Status>> copies;
    for (; index < end_index; ++index) {
      copies.push_back(
          restore_file_from_peer(resources_.local_client, resources_.peer_client, dataset_path, file_ids[index]));
    }
    for (const Status& status : co_await wait_for_all(std::move(copies))) {
      if (status.is_ok()) continue;
      resources_.link_shares.record_missing_file(dataset_path, first_file_id, status.get_error());
      co_return status;
    }
  }
  co_return Status{};
}

Task<bool> ShardReplicator::wait_for_dependency(Dependency dependency) {
  pb::ExpediteDataset::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(resources_.local_client.get_settings(), dependency.dataset_path)));
  request.set_dataset_path(dependency.dataset_path);
  request.set_sequence(dependency.sequence);
  // If the call fails, the dependency gets its slot in rotation.
  (void)co_await resources_.local_client.get_router().call_leader<pb::ExpediteDataset>(
      request, clock_.get_deadline(kExpediteTimeout));
  co_return co_await watcher_.wait_for_dependency(std::move(dependency), clock_.get_deadline(kDependencyWait));
}

Task<bool> ShardReplicator::try_waive_dependency(std::string dataset_path, Dependency dependency) {
  const Result<bool> may_waive =
      co_await may_waive_dependency(resources_.local_client, resources_.peer_client, dataset_path, dependency);
  if (!may_waive.is_ok() || !*may_waive) co_return false;
  waived_digests_[dataset_path] = dependency.dependent_event.digest();
  co_return true;
}

}  // namespace paldera
