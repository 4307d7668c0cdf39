#include "shardlog/replica.h"

#include <algorithm>

#include "base/log.h"
#include "base/scope_exit.h"
#include "shardlog/replica_comparison.h"
#include "shardlog/shard_record.h"

namespace paldera::shardlog {

namespace {

// In failure timeouts.
constexpr int kMinorityElectionDelay = 2;
constexpr int kFirstStallTimeout = 4;
constexpr int kEpochTimeout = 4;
constexpr int kFailedTakeoverBackoff = 2;
constexpr int kColdStartDelay = 2;
constexpr int kRefreshInterval = 10;
constexpr int kUnreadableLogTimeout = 10;
constexpr int kDamagedSourceBackoff = 2;
constexpr int kLatenessLifetime = 2;
constexpr int kDownLeaderTimeout = 8;

// Across a split in halves, none of them answers once in 16 elections.
constexpr int kWitnessCount = 4;

}  // namespace

void Replica::start_replica() {
  state_.load_state();
  tracked_leader_id_ = {};
  is_running_ = true;
  tasks_.spawn_task(run_replica());
}

void Replica::stop_replica() {
  if (std::exchange(is_running_, false)) state_.get_store().write_buffered_changes();
  tasks_.cancel_tasks();
  leader_role_.reset();
}

bool Replica::can_take_over() {
  return is_running_ && state_.is_replica() && host_.has_working_store() && !host_.is_flush_stalled() &&
         state_.get_store().get_applied_position() >= get_open_position(state_.get_record());
}

pb::ReplicaStatus Replica::get_status(std::int64_t known_revision) {
  pb::ReplicaStatus status;
  status.set_revision(state_.get_record().revision());
  if (status.revision() > known_revision) *status.mutable_record() = state_.get_record();
  status.set_has_working_store(is_running_ && host_.has_working_store() && !host_.is_flush_stalled() &&
                               !state_.get_halt_error());
  if (!status.has_working_store() || !state_.is_replica()) return status;
  status.set_applied_position(state_.get_store().get_applied_position());
  status.set_flushed_position(state_.get_store().get_flushed_position());
  status.set_can_take_over(can_take_over());
  status.set_is_leading(get_leader_role() != nullptr || is_raising_epoch_);
  const Duration contact_duration = std::min(3 * host_.peers.get_tick_interval(), get_leader_timeout());
  status.set_has_leader_contact(!disconnection_time_ && host_.clock.get_time() - heartbeat_time_ < contact_duration);
  return status;
}

pb::ReplicaStatus Replica::get_probe_status(std::int64_t known_revision) {
  pb::ReplicaStatus status = get_status(known_revision);
  for (const std::shared_ptr<SetAsideStore>& store : host_.store.list_set_aside_stores()) {
    status.add_set_aside_positions(load_set_aside_position(*store, state_.get_shard_id()).applied_position());
  }
  if (status.applied_position() == 0) return status;
  for (const auto& [position, digest] : state_.get_store().get_checkpoints()) {
    pb::StateCheckpoint& checkpoint = *status.add_checkpoints();
    checkpoint.set_applied_position(position);
    *checkpoint.mutable_digest() = make_digest_message(digest);
  }
  return status;
}

Task<void> Replica::compare_digests() {
  const Statuses statuses = co_await probe_servers(get_replicas(state_.get_record()), host_.get_failure_timeout());
  if (!is_running_ || !host_.has_working_store()) co_return;
  const std::size_t replica_count =
      std::max<std::size_t>(state_.get_record().replica_ids_size(), host_.get_copy_count());
  const DigestComparison comparison =
      compare_checkpoints(state_.get_store().get_checkpoints(), statuses, replica_count);
  if (comparison.mismatch_position && !has_digest_mismatch_) {
    log_error("the state of shard {} on server {} differs from that of another replica at position {}",
              state_.get_shard_id(), host_.server_id, *comparison.mismatch_position);
  }
  has_digest_mismatch_ = comparison.mismatch_position.has_value();
  if (!comparison.is_outvoted) co_return;
  log_error("server {} discards its replica of shard {}, because a majority of the replicas has another digest",
            host_.server_id, state_.get_shard_id());
  ++host_.damage_count;
  stop_replica();
  state_.get_store().discard_state();
  start_replica();
}

Task<void> Replica::refresh_stale_record(Duration max_age) {
  if (leader_role_ || host_.clock.get_time() - std::max(heartbeat_time_, state_.get_refresh_time()) < max_age)
    co_return;
  if (const Semaphore::Permit permit = host_.optional_read_permits.try_acquire_permit()) {
    (void)co_await state_.refresh_record();  // The cached record remains usable.
  }
}

void Replica::check_health() {
  if (is_running_) state_.get_store().write_changes_if_idle();
  if (!leader_role_ && state_.is_replica()) check_leader_is_up();
  if (leader_role_) {
    leader_role_->check_health();
  } else if (state_.is_replica() && get_election_time() <= host_.clock.get_deadline(host_.peers.get_tick_interval())) {
    state_.get_change_trigger().request_work();
  }
}

void Replica::process_heartbeat(ServerId sender_id, bool proves_contact, const pb::ShardHeartbeat::Shard& heartbeat) {
  if (heartbeat.has_record()) state_.observe_record(heartbeat.record());
  if (sender_id == host_.server_id) return;
  state_.observe_commit_position(heartbeat.commit_position(), heartbeat.revision());
  if (sender_id != state_.get_leader_id() || !proves_contact) return;
  track_leader_change();
  if (heartbeat_time_ == contact_time_ && get_leader_silence() >= host_.peers.get_tick_interval() * 3 / 2) {
    lateness_end_time_ = host_.clock.get_deadline(kLatenessLifetime * host_.get_failure_timeout());
  }
  contact_time_ = heartbeat_time_ = host_.clock.get_time();
  disconnection_time_.reset();
  declined_election_count_ = 0;
  deferral_end_time_.reset();
  has_known_leader_ = true;
  if (heartbeat.requests_takeover() && heartbeat.revision() == state_.get_record().revision()) {
    is_takeover_requested_ = true;
    state_.get_change_trigger().request_work();
  }
}

void Replica::process_disconnection(ServerId server_id) {
  if (server_id != state_.get_leader_id() || disconnection_time_) return;
  track_leader_change();
  disconnection_time_ = host_.clock.get_time();
  state_.get_change_trigger().request_work();
}

Task<void> Replica::run_replica() {
  ReplicaStore& store = state_.get_store();
  Clock& clock = host_.clock;
  while (true) {
    Deadline wake_time = kNoDeadline;
    if (!state_.is_replica()) {
      if (store.get_applied_position() > 0) store.discard_state();
    } else if (!state_.has_load_error()) {
      const bool is_behind = store.get_applied_position() < state_.get_commit_position();
      const Deadline election_time = get_election_time();
      const bool can_follow = is_behind && clock.get_time() >= next_follow_time_;
      if (clock.get_time() >= election_time && (can_take_over() || !can_follow)) {
        co_await run_election();
        continue;
      }
      if (can_follow) {
        co_await follow_log();
        continue;
      }
      // check_health() wakes this task shortly before a distant election, which saves a timer per heartbeat.
      if (election_time <= clock.get_deadline(host_.peers.get_tick_interval())) wake_time = election_time;
      if (is_behind) wake_time = std::min(wake_time, next_follow_time_);
    }
    co_await state_.get_change_trigger().wait_for_request(clock, wake_time);
  }
}

Task<void> Replica::follow_log() {
  const bool is_log_unreadable = follow_failure_time_ && host_.clock.get_time() - *follow_failure_time_ >
                                                             kUnreadableLogTimeout * host_.get_failure_timeout();
  const bool needs_seed =
      is_log_unreadable || state_.get_store().get_applied_position() < get_trim_position(state_.get_record());
  const Status status = co_await (needs_seed ? reseed_state() : state_.apply_next_entries());
  if (status.is_ok() || is_log_unreadable) follow_failure_time_.reset();
  if (status.is_ok()) co_return;
  if (is_log_unreadable) {
    log_warning("server {} cannot update its replica of shard {}: {}", host_.server_id, state_.get_shard_id(),
                status.get_error().message);
  }
  if (!follow_failure_time_) follow_failure_time_ = host_.clock.get_time();
  const bool is_source_damaged =
      needs_seed && (status.has_error(ErrorCode::kDataLoss) || status.has_error(ErrorCode::kChecksumMismatch));
  next_follow_time_ = host_.clock.get_deadline(is_source_damaged ? kDamagedSourceBackoff * host_.get_failure_timeout()
                                                                 : host_.peers.get_tick_interval());
}

Task<Status> Replica::reseed_state() {
  const Semaphore::Permit permit =
      co_await host_.seed_queue.acquire_permit([this] { return get_closed_flash_bytes(state_.get_record()); });
  Statuses statuses = co_await probe_servers(get_replicas(state_.get_record()), host_.peers.get_tick_interval());
  if (!state_.is_replica()) co_return Status{};
  statuses[host_.server_id] = get_probe_status(state_.get_record().revision());
  const LogPosition min_position =
      std::max(get_trim_position(state_.get_record()), state_.get_store().get_applied_position() + 1);
  CO_ASSIGN_OR_RETURN(const SeedPlan plan,
                      plan_seeding(statuses, min_position, state_.get_leader_id(), host_.runtime.random));
  CO_RETURN_IF_ERROR(co_await import_snapshot(host_, state_, plan.source, plan.substitutes));
  log_info("server {} has seeded its replica of shard {} from {}server {}", host_.server_id, state_.get_shard_id(),
           plan.source.set_aside_index ? "a set-aside store of " : "", plan.source.server_id);
  host_.flush_trigger.request_work();
  co_return Status{};
}

// A server that has just raised the epoch gets a whole timeout, so candidates do not depose each other.
void Replica::track_leader_change() {
  if (std::exchange(tracked_leader_id_, state_.get_leader_id()) == state_.get_leader_id()) return;
  contact_time_ = host_.clock.get_time();
  disconnection_time_.reset();
  declined_election_count_ = 0;
  deferral_end_time_.reset();
  lateness_end_time_ = {};
  leader_down_time_.reset();
  is_takeover_requested_ = false;
}

// A leader that reaches its followers but not the manager may reach too few servers to open a segment, and never learns
// that it is down. This server's map may be the outdated one, so each version of it justifies one takeover only.
void Replica::check_leader_is_up() {
  track_leader_change();
  const ClusterView& view = host_.view;
  if (!view.is_server_down(tracked_leader_id_) || view.is_server_down(host_.server_id) ||
      !view.is_server_preferred(host_.server_id) || view.get_map().version() == takeover_map_version_ ||
      host_.clock.get_time() - heartbeat_time_ > host_.get_failure_timeout()) {
    return leader_down_time_.reset();
  }
  if (!leader_down_time_) leader_down_time_ = host_.clock.get_time();
  const auto& replica_ids = state_.get_record().replica_ids();
  const auto rank = std::ranges::find(replica_ids, to_integer(host_.server_id)) - replica_ids.begin();
  if (host_.clock.get_time() - *leader_down_time_ < (kDownLeaderTimeout + rank) * host_.get_failure_timeout()) return;
  leader_down_time_.reset();
  is_takeover_requested_ = true;
}

Duration Replica::get_leader_timeout() const {
  // A leader that has sent no heartbeat yet may be waiting for etcd.
  const bool has_sent_heartbeat = has_known_leader_ && heartbeat_time_ == contact_time_;
  if (!has_sent_heartbeat) return host_.get_failure_timeout();
  return host_.peers.get_leader_timeout(state_.get_leader_id(), host_.clock.get_time() < lateness_end_time_);
}

Deadline Replica::get_election_time() {
  track_leader_change();
  if (is_takeover_requested_ || tracked_leader_id_ == host_.server_id) return next_election_time_;
  int rank = 0;
  for (const std::uint32_t server_id : state_.get_record().replica_ids()) {
    if (ServerId{server_id} == host_.server_id) break;
    if (ServerId{server_id} != tracked_leader_id_) ++rank;
  }
  if (host_.view.is_server_slow(host_.server_id)) rank += state_.get_record().replica_ids_size();
  const TimePoint loss_time =
      disconnection_time_.value_or(host_.clock.get_deadline(get_leader_timeout() - get_leader_silence()));
  // When a site starts, its servers come up at different times and all shards call etcd at once.
  const Duration delay = has_known_leader_ ? rank * host_.peers.get_tick_interval() / 5
                                           : (kColdStartDelay + rank) * host_.get_failure_timeout();
  return std::max({next_election_time_, loss_time + delay, deferral_end_time_.value_or(TimePoint{})});
}

// Returns the replies that arrive within `timeout`.
Task<Replica::Statuses> Replica::probe_servers(std::vector<ServerId> server_ids, Duration timeout) {
  const Deadline deadline = host_.clock.get_deadline(timeout);
  pb::ProbeReplica::Request request;
  request.set_shard_id(to_integer(state_.get_shard_id()));
  request.set_revision(state_.get_record().revision());
  std::set<ServerId> peer_ids(server_ids.begin(), server_ids.end());
  peer_ids.erase(host_.server_id);
  Statuses statuses;
  TaskGroup calls;
  for (const ServerId server_id : peer_ids) {
    calls.spawn_task([&, server_id]() -> Task<void> {
      const auto response = co_await host_.rpc_client.call_method<pb::ProbeReplica>(server_id, request, deadline);
      if (response.is_ok()) {
        const pb::ReplicaStatus& status = statuses[server_id] = response->status();
        if (status.has_record()) state_.observe_record(status.record());
        state_.observe_commit_position(status.applied_position(), status.revision());
      }
    });
  }
  co_await calls.join_tasks();
  co_return statuses;
}

// The pre-vote. It keeps a follower that is itself cut off from deposing a working leader.
Task<bool> Replica::confirm_leader_loss() {
  const ServerId leader_id = state_.get_leader_id();
  const Duration timeout = host_.get_failure_timeout();
  std::vector<ServerId> server_ids = get_replicas(state_.get_record());
  const std::size_t replica_count = server_ids.size();
  const bool accepts_minority = get_leader_silence() >= kMinorityElectionDelay * timeout;
  if (accepts_minority) {
    // Any reply shows that this server is not isolated, even if all other replicas are down.
    const auto& servers = host_.view.get_map().servers();
    for (int count = 0; count < kWitnessCount; ++count) {
      const auto index = static_cast<int>(host_.runtime.random.generate_below(servers.size()));
      server_ids.push_back(ServerId{servers[index].server_id()});
    }
  }
  // A silence this long may be due to slow connections.
  const bool needs_long_probe = !has_known_leader_ || get_leader_silence() >= 2 * kMinorityElectionDelay * timeout;
  const Statuses statuses = co_await probe_servers(std::move(server_ids), needs_long_probe ? timeout : timeout / 10);
  if (state_.get_leader_id() != leader_id || statuses.empty()) co_return false;

  // A second candidate helps if the first cannot reach etcd, but only adds load if etcd is slow.
  const bool is_etcd_slow = !has_known_leader_ || host_.get_etcd_timeout() > timeout;
  if (is_etcd_slow && std::ranges::any_of(statuses, [](auto& entry) { return entry.second.is_leading(); })) {
    co_return false;
  }
  const auto leader_status = statuses.find(leader_id);
  if (leader_status != statuses.end()) co_return !leader_status->second.is_leading();
  if (leader_id != host_.server_id) {
    const bool has_contact = !disconnection_time_ && get_leader_silence() < get_leader_timeout();
    if (has_contact || std::ranges::any_of(statuses, [](auto& entry) { return entry.second.has_leader_contact(); })) {
      co_return false;
    }
  }
  if (!accepts_minority && 2 * (statuses.size() + 1) < replica_count) co_return false;
  if (leader_id != host_.server_id) host_.peers.record_failure(leader_id);
  // A leader that has timed out may answer again only briefly.
  if (leader_id != host_.server_id && has_known_leader_ && !disconnection_time_) host_.peers.avoid_server(leader_id);
  co_return !co_await defer_to_rival(statuses) && state_.get_leader_id() == leader_id;
}

// A candidate that precedes this one in the replica set gets one timeout of etcd. The pre-vote has waited for the
// leader's reply, so its `statuses` are older than the interval between candidates.
Task<bool> Replica::defer_to_rival(const Statuses& statuses) {
  if (deferral_end_time_) co_return false;
  std::vector<ServerId> rival_ids = get_replicas(state_.get_record());
  rival_ids.erase(std::ranges::find(rival_ids, host_.server_id), rival_ids.end());
  std::erase_if(rival_ids, [&](ServerId server_id) { return !statuses.contains(server_id); });
  if (rival_ids.empty()) co_return false;
  const Statuses rivals = co_await probe_servers(std::move(rival_ids), host_.get_failure_timeout() / 10);
  if (std::ranges::none_of(rivals, [](auto& entry) { return entry.second.is_leading(); })) co_return false;
  deferral_end_time_ = host_.clock.get_deadline(host_.get_etcd_timeout());
  co_return true;
}

// Step 1. The expected revision is that of the cached record, so a success proves that its chain is current.
Task<Result<pb::ShardLogRecord>> Replica::raise_epoch() {
  is_raising_epoch_ = true;
  const ScopeExit reset([&] { is_raising_epoch_ = false; });
  const Deadline deadline = host_.clock.get_deadline(kEpochTimeout * host_.get_failure_timeout());
  pb::ShardLogRecord record = state_.get_record();
  record.set_epoch(record.epoch() + 1);
  record.set_leader_id(to_integer(host_.server_id));
  // At the start of a site the latency of etcd is unknown, and no client is waiting for a fast retry.
  const Duration min_attempt_timeout = has_known_leader_ ? Duration{} : kEpochTimeout * host_.get_failure_timeout();
  Result<pb::ShardLogRecord> stored =
      co_await swap_record(host_, state_.get_shard_id(), std::move(record), deadline, min_attempt_timeout);
  if (stored.has_error(ErrorCode::kConflict)) {
    CO_RETURN_IF_ERROR(co_await state_.refresh_record());
  }
  co_return stored;
}

Task<void> Replica::run_election() {
  const Duration timeout = host_.get_failure_timeout();
  const bool is_leader_lost = std::exchange(is_takeover_requested_, false) || co_await confirm_leader_loss();
  if (!is_leader_lost || !can_take_over()) {
    // Without a leader or peers, only the coordinator can say that this replica was replaced.
    if (get_leader_silence() > kRefreshInterval * timeout) co_await refresh_stale_record(kRefreshInterval * timeout);
    const Duration backoff = timeout / 64 * (1 << std::min(declined_election_count_++, 4));
    next_election_time_ = host_.clock.get_deadline(backoff);
    co_return;
  }
  log_debug("server {} takes over shard {}", host_.server_id, state_.get_shard_id());
  const bool was_silent_for_long = get_leader_silence() >= kMinorityElectionDelay * timeout;
  Result<pb::ShardLogRecord> record = co_await raise_epoch();
  if (record.is_ok()) co_return co_await lead_shard(*std::move(record));
  if (!record.has_error(ErrorCode::kConflict)) {
    next_election_time_ = host_.clock.get_deadline(kFailedTakeoverBackoff * timeout);
  } else if (was_silent_for_long) {
    // The leader has changed the key during the silence, so it is probably alive beyond a partition.
    contact_time_ = host_.clock.get_time();
  }
}

Task<void> Replica::lead_shard(pb::ShardLogRecord record) {
  const Duration timeout = host_.get_failure_timeout();
  has_known_leader_ = true;
  takeover_map_version_ = host_.view.get_map().version();
  state_.clear_coordinator_error();
  leader_role_ = std::make_unique<LeaderRole>(
      host_, state_, std::move(record), kFirstStallTimeout * timeout * (1 << std::min(failed_takeover_count_, 3)));
  while (!leader_role_->get_end_cause() && state_.get_leader_id() == host_.server_id) {
    co_await state_.get_change_trigger().wait_for_request(host_.clock, kNoDeadline);
  }
  const Error cause = leader_role_->get_end_cause().value_or(Error{ErrorCode::kConflict, "another server took over"});
  failed_takeover_count_ =
      leader_role_->get_writer() || cause.code == ErrorCode::kConflict ? 0 : failed_takeover_count_ + 1;
  leader_role_.reset();
  tracked_leader_id_ = {};
  if (cause.code != ErrorCode::kConflict) {
    log_warning("server {} gives up shard {}: {}", host_.server_id, state_.get_shard_id(), cause.message);
    next_election_time_ = host_.clock.get_deadline(kFailedTakeoverBackoff * timeout);
  } else if (state_.get_leader_id() == host_.server_id) {
    (void)co_await state_.refresh_record();
  }
}

}  // namespace paldera::shardlog
