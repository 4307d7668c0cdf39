#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/clock.h"
#include "io/coordinator.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "server/etcd_membership.h"
#include "server/etcd_policy.h"
#include "server/etcd_space_reclaimer.h"
#include "topology/cluster_view.h"

namespace paldera {

// Decides whether a supervisor may act on a quorum, or start its member without one.
class EtcdQuorumCheck {
 public:
  virtual ~EtcdQuorumCheck() = default;

  virtual Task<Status> verify_quorum(const EtcdMemberList& list) = 0;
  virtual void report_quorum_loss() = 0;
  // False if the member must not start now. Removes from `host_states` the servers whose members will not start.
  virtual bool prepare_cold_start(EtcdHostStates& host_states) = 0;
  // See EtcdHostState.is_stale.
  virtual bool is_stale() const = 0;
};

// Runs on every server and keeps the site's etcd cluster at full size, and spread over hosts and racks.
//
// etcd cannot tell an old directory from a clean restart. A member whose process has ended therefore rejoins under a
// new identity whenever the others have a quorum; only a cold start uses the directories as they are.
class EtcdSupervisor {
 public:
  // The RPC server must stop serving before the event loop runs again after this object is destroyed.
  EtcdSupervisor(Clock& clock, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                 Coordinator& coordinator, EtcdClient& client, EtcdMember& member, const SiteConfig& site,
                 const ServerConfig& server);

  void add_servers(const std::vector<ServerConfig>& servers) { membership_.add_servers(servers); }
  // Without a check, every quorum is trusted.
  void set_quorum_check(EtcdQuorumCheck* check) { quorum_check_ = check; }
  // Asks the server whose member has the client address `address` to replace that member.
  void report_outlier(const std::string& address);
  std::vector<ServerId> list_server_ids() const { return membership_.list_server_ids(); }
  std::size_t get_member_count() const;
  pb::EtcdHostState get_host_state();
  // True if there has been no usable quorum for longer than an election takes.
  bool has_lost_quorum() const;
  bool has_space_alarm() const { return space_reclaimer_.has_alarm(); }
  // True for a server of another installation of the site, whose revisions and directory mean nothing here.
  bool is_foreign_host(const pb::EtcdHostState& state) const;
  // Includes this server, and no foreign host. The default `timeout` is two failure timeouts.
  Task<EtcdHostStates> collect_host_states(std::vector<ServerId> server_ids, std::optional<Duration> timeout = {});
  // In between, the caller may stop, start and replace the member.
  void suspend_supervision() { tasks_.cancel_tasks(); }
  void resume_supervision() { tasks_.spawn_task(run_supervision()); }

 private:
  Task<Result<pb::ListEtcdMembers::Response>> list_members();
  Task<void> run_supervision();
  // Bootstraps or cold-starts the member if `host_states` permit it.
  Task<Status> start_without_quorum(EtcdHostStates host_states);
  Task<void> wait_for_bootstrap_delay();
  Task<void> learn_voter_addresses();
  // Returns the delay before the next step.
  Task<Duration> supervise_with_quorum(EtcdMemberList list);
  Task<void> watch_healthy_member();
  // Returns early if a server enters or leaves maintenance or evacuation.
  Task<void> wait_for_next_step(Duration delay);
  std::vector<ServerId> list_inactive_servers() const;
  Task<Status> hand_over_leadership(const EtcdMemberList& list);
  void report_missing_quorum(std::string_view cause);
  Task<Status> verify_quorum(const EtcdMemberList& list);

  // See EtcdMember::check_directory(). Also saves the voter count. The member is not healthy while the check hangs.
  Task<bool> check_directory();
  Task<bool> must_rejoin(const EtcdMemberList& list, const EtcdMemberRecord& own_record);
  Task<Status> rejoin_cluster(std::string replaced_member_id);
  Task<Status> rejoin_under_lock(std::string replaced_member_id);
  Task<Status> remove_surplus_voter();
  Task<Status> remove_surplus_voter_under_lock();
  Task<Status> check_quorum_without(std::vector<ServerId> voters, ServerId leaving_id);
  Task<Status> check_quorum_without_misplaced_members(std::vector<ServerId> voters);
  // Returns the id of the member that this server should replace now, or an empty id to fill a vacancy.
  Task<std::optional<std::string>> find_member_to_replace(const EtcdMemberList& list);
  Task<std::optional<std::string>> find_crowded_member(const EtcdMemberList& list);
  std::size_t get_candidate_rank(const EtcdMemberList& list) const;

  ClusterView& view_;
  RpcServer& rpc_server_;
  RpcClient& rpc_client_;
  Clock& clock_;
  EtcdClient& client_;
  EtcdMember& member_;
  const SiteConfig& site_;
  const ServerConfig& server_;
  EtcdMembership membership_;
  Duration failure_timeout_;
  std::vector<ServerId> initial_members_;
  EtcdQuorumCheck* quorum_check_ = nullptr;
  EtcdMemberList last_list_;
  std::string outlier_member_id_;  // This server's member, if others have contradicted it.
  bool is_healthy_voter_ = false;
  bool is_misplaced_ = false;  // As of the last must_rejoin(). See can_replace_misplaced_member().
  std::optional<TimePoint> no_quorum_since_;
  std::optional<TimePoint> unhealthy_since_;  // The site has had a quorum, but this member has not served.
  TimePoint next_warning_time_;
  // Since when each member has been down, by member id. The empty id stands for a vacancy.
  std::map<std::string, TimePoint> down_since_;
  EtcdSpaceReclaimer space_reclaimer_;
  TaskGroup outlier_reports_;
  TaskGroup tasks_;
};

}  // namespace paldera
