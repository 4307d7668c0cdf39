#pragma once

#include "server/coordinator_gate.h"
#include "server/etcd_recovery.h"
#include "server/state_identity.h"

namespace paldera {

// Keeps a server from using an etcd quorum that has formed from rolled-back directories, or that is another site's.
//
// After a start or a loss of the quorum, each member compares its contents with what the servers have seen, and the
// other servers wait for its verdict. Stale members stop. The remaining ones then form a quorum, or one of them starts
// a new cluster from its directory. Only if no other directory exists do the stale members continue.
class EtcdQuorumGuard final : public EtcdQuorumCheck {
 public:
  struct Components {
    EventLoop& loop;
    Node& node;
    EtcdClient& client;
    EtcdMember& member;
    EtcdSupervisor& supervisor;
    EtcdRecovery& recovery;
    CoordinatorGate& gate;  // In front of the node's coordinator.
    std::shared_ptr<StateIdentity> identity;
  };

  explicit EtcdQuorumGuard(Components components);
  ~EtcdQuorumGuard() override;

  Task<Status> verify_quorum(const EtcdMemberList& list) override;
  void report_quorum_loss() override;
  bool prepare_cold_start(EtcdHostStates& host_states) override;
  bool is_stale() const override { return is_stale_; }

 private:
  Task<Status> verify_own_member(const EtcdMemberList& list);
  Task<Status> ask_voters(const EtcdMemberList& list);
  Task<void> stop_stale_member();
  Status open_gate(std::uint64_t site_id);
  Task<void> mark_directories();
  Task<void> resolve_stale_quorums();

  Components components_;
  Clock& clock_;
  Duration failure_timeout_;
  Duration query_timeout_;
  // Until then, a member that has started from its directory waits for the evidence of servers that are still starting.
  std::optional<Deadline> evidence_deadline_;
  bool is_stale_ = false;
  bool accepts_stale_contents_ = false;
  bool has_adopted_site_id_ = false;
  std::vector<ServerId> stale_voters_;  // Of the quorum in which this member was found stale.
  TaskGroup tasks_;
};

}  // namespace paldera
