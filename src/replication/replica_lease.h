#pragma once

#include <map>

#include "metadata/history_gate.h"
#include "replication/compared_shards.h"
#include "replication/site_clients.h"

namespace paldera {

// The lease under which a server of a primary reports a shard's acknowledgements as remote-safe.
//
// A replica lists a shard as compared only if it has every event that the primary counts as acknowledged. It can lose
// events only by stopping all servers, and then serves nobody until it is compared again, or kReplicaLeaseDuration has
// passed. So each answer with that list is a lease, counted from the sending of the request.
class ReplicaLease {
 public:
  ReplicaLease(Clock& clock, ClusterView& view, SiteClients& clients, ComparedShards& compared_shards);

  LeaseState get_lease_state(ShardId shard_id);
  // Of the peer's last answer, or of this server's start.
  TimePoint get_contact_time() const { return contact_time_; }

 private:
  // Ends the leases at a change of the role, and at the acceptance of a handover.
  void apply_role();
  bool is_lease_expected() const;
  bool has_recent_leases() const;
  Task<void> run_renewals();
  Task<Status> renew_leases();

  Clock& clock_;
  ClusterView& view_;
  SiteClients& clients_;
  ComparedShards& compared_shards_;
  std::map<ShardId, TimePoint> request_times_;  // Of the last request whose answer has listed the shard.
  TimePoint reset_time_ = clock_.get_time();    // Earlier requests give no lease.
  TimePoint contact_time_ = clock_.get_time();
  std::uint64_t takeover_token_ = 0;
  TaskGroup tasks_;
};

}  // namespace paldera
