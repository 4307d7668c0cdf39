#pragma once

#include "base/semaphore.h"
#include "server/etcd_recovery_policy.h"
#include "server/etcd_supervisor.h"
#include "server/node.h"
#include "server/saved_records.h"
#include "server/server_inputs.h"
#include "server/state_identity.h"

namespace paldera {

// Serves the methods of etcd_recovery.proto. A copy of the surviving directory runs as a cluster of one member on ports
// that no other server knows, and replaces the directory only after it has passed the checks of etcd_recovery_policy.h.
class EtcdRecovery {
 public:
  struct Components {
    EventLoop& loop;
    Node& node;
    EtcdMember& member;
    EtcdSupervisor& supervisor;
    const SavedRecords& saved_records;
    const ServerInputs& inputs;
    const StateIdentity& identity;
  };

  enum class Cause {
    kOperator,
    kOperatorWithUpdate,  // See RecoverEtcd.allows_update.
    kStaleQuorum,         // The directory needs to meet only the standard of a cold start.
  };

  // The RPC server must stop serving before the event loop runs again after this object is destroyed.
  explicit EtcdRecovery(Components components);

  Task<Status> recover_cluster(Cause cause);
  // kDataLoss if a server proves that the running member lacks an update. With `needs_most_servers`, kUnavailable if
  // more than m servers do not reply. Any other error is transient too.
  Task<Status> verify_own_member(bool needs_most_servers);

 private:
  Task<Result<pb::EtcdEvidence>> collect_own_evidence(bool includes_records);
  // Adds the replies to `evidence`. Fails if a server does not reply.
  Task<Status> collect_site_evidence(SiteEvidence& evidence, Duration timeout, bool includes_records = false);
  std::size_t get_saved_voter_count() const;
  // True if `evidence` lacks exactly one server, and can_recover_without_server().
  bool can_omit_silent_server(const SiteEvidence& evidence) const;
  Result<std::unique_ptr<EtcdClient>> create_member_client(const std::string& address);
  // Leaves the forced copy in `server.state_directory`. Updates it first from `update_source`, unless that is null.
  Task<Result<EtcdContents>> read_forced_copy(ServerConfig server, const SiteEvidence* update_source);
  Task<Status> replace_directory(SiteEvidence evidence, Cause cause);

  Components components_;
  Node& node_;
  Semaphore recovery_mutex_{1};
  bool is_checking_ = false;
  // Until then, this server's recovery counts as in progress, and a repeated request succeeds.
  TimePoint recovery_end_time_{};
  // Until then, a request with `failed_cause_` gets `last_failure_`. The caller's retries have queued behind the
  // attempt, and each further one would keep the member stopped and other servers from recovering.
  TimePoint failure_end_time_{};
  Cause failed_cause_ = Cause::kOperator;
  Status last_failure_;
};

}  // namespace paldera
