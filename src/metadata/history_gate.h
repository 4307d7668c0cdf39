#pragma once

#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "io/clock.h"

namespace paldera {

// Of the lease under which a primary reports acknowledged entries as remote-safe.
enum class LeaseState {
  kHeld,
  kExpected,  // The shard was compared just now, or the server has just started. A repeated request may find it held.
  kAbsent,
};

// What a server knows about the rollbacks of both sites. The defaults describe a site that cannot have been rolled
// back.
class HistoryGate {
 public:
  enum class RequestKind { kRead, kWrite };

  virtual ~HistoryGate() = default;

  // At a primary: fails unless the shard may serve users.
  virtual Status check_primary_history(ShardId /*shard_id*/, RequestKind /*kind*/) { return {}; }
  // At a replica: returns once the shard may answer users' reads.
  virtual Task<Status> wait_for_replica_history(ShardId /*shard_id*/, Deadline /*deadline*/) { co_return Status{}; }
  // Set while the shard has been neither compared nor confirmed.
  virtual std::optional<Duration> get_history_wait(ShardId /*shard_id*/) { return std::nullopt; }
  virtual LeaseState get_lease_state(ShardId /*shard_id*/) { return LeaseState::kHeld; }
  // The replica site has compared all datasets of a shard that this server leads.
  virtual void record_comparison(ShardId /*shard_id*/) {}
};

}  // namespace paldera
