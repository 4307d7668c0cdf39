#include "replication/replica_lease.h"

#include "base/log.h"
#include "replication/site_identity.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

// For clocks of different rates, and for the gateways, which repeat an answer for 1 s.
constexpr Duration kLeaseMargin = 2s;
constexpr Duration kRenewalInterval = 10s;
constexpr Duration kRetryInterval = 2s;
// A round trip over full links takes seconds, so attempts overlap.
constexpr Duration kRenewalTimeout = 30s;
constexpr Duration kExpectationDuration = 5s;
constexpr Duration kExpectationRetryInterval = 250ms;

bool is_replica_of(const pb::ClusterMap& peer_map, const pb::ClusterMap& map) {
  const std::uint64_t peer_instance_id = map.role_state().peer_instance_id();
  return is_primary_site(map.role()) && describe_peer_mismatch(map, peer_map).empty() &&
         (peer_instance_id == 0 || peer_instance_id == peer_map.role_state().instance_id());
}

}  // namespace

ReplicaLease::ReplicaLease(Clock& clock, ClusterView& view, SiteClients& clients, ComparedShards& compared_shards)
    : clock_(clock), view_(view), clients_(clients), compared_shards_(compared_shards) {
  tasks_.spawn_task(run_renewals());
}

void ReplicaLease::apply_role() {
  const std::uint64_t token = view_.get_map().role_state().takeover_token();
  if (std::exchange(takeover_token_, token) != token && token != 0) reset_time_ = clock_.get_time();
  reset_time_ = std::max(reset_time_, compared_shards_.get_reset_time());
}

bool ReplicaLease::is_lease_expected() const {
  return clock_.get_time() < compared_shards_.get_addition_time() + kExpectationDuration;
}

LeaseState ReplicaLease::get_lease_state(ShardId shard_id) {
  if (!compared_shards_.has_shard(shard_id) || !is_primary_site(view_.get_map().role())) return LeaseState::kAbsent;
  apply_role();
  const auto found = request_times_.find(shard_id);
  if (found != request_times_.end() && found->second >= reset_time_ &&
      clock_.get_time() < found->second + kReplicaLeaseDuration - kLeaseMargin) {
    return LeaseState::kHeld;
  }
  return is_lease_expected() ? LeaseState::kExpected : LeaseState::kAbsent;
}

bool ReplicaLease::has_recent_leases() const {
  const TimePoint min_time = std::max(reset_time_, clock_.get_time() - kRenewalInterval);
  return request_times_.size() >= view_.get_settings().shard_count() &&
         std::ranges::all_of(request_times_, [&](const auto& entry) { return entry.second >= min_time; });
}

Task<void> ReplicaLease::run_renewals() {
  TaskGroup attempts;
  for (TimePoint attempt_time = TimePoint::min();;) {
    while (view_.get_map().version() == 0 || !is_primary_site(view_.get_map().role())) {
      co_await view_.get_map_change_condition().wait();
    }
    apply_role();
    const Duration interval = is_lease_expected() ? kExpectationRetryInterval : kRetryInterval;
    if (!has_recent_leases() && clock_.get_time() >= attempt_time + interval) {
      attempt_time = clock_.get_time();
      attempts.spawn_task([this]() -> Task<void> {
        const Status status = co_await run_with_deadline(clock_, clock_.get_deadline(kRenewalTimeout), renew_leases());
        if (!status.is_ok()) log_debug("cannot renew the lease from the replica site: {}", status.get_error().message);
      });
    }
    co_await clock_.wait_for_notification(compared_shards_.get_change_condition(), clock_.get_deadline(interval));
  }
}

Task<Status> ReplicaLease::renew_leases() {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  const TimePoint request_time = clock_.get_time();
  CO_ASSIGN_OR_RETURN(const auto compared, co_await peer_client->call_site<pb::ExchangeComparedShards>({}));
  contact_time_ = clock_.get_time();
  if (compared.shards().shard_ids().empty()) co_return Status{};
  // A primary lists its shards too, so the role must be at least as recent as the list.
  const pb::ClusterMap known_map = peer_client->get_view().get_map();
  pb::GetClusterMap::Request request;
  request.set_known_version(known_map.version());
  CO_ASSIGN_OR_RETURN(const auto peer, co_await peer_client->call_site<pb::GetClusterMap>(request));
  if (!is_replica_of(peer.has_map() ? peer.map() : known_map, view_.get_map())) {
    co_return Error{ErrorCode::kConflict, "the site at the peer addresses is not the replica of this site"};
  }
  for (const std::uint32_t shard_id : compared.shards().shard_ids()) {
    TimePoint& time = request_times_.try_emplace(ShardId{shard_id}, request_time).first->second;
    time = std::max(time, request_time);
  }
  co_return Status{};
}

}  // namespace paldera
