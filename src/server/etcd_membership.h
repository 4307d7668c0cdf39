#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "io/coordinator.h"
#include "io/etcd_client.h"
#include "server/etcd_member.h"

namespace paldera {

struct EtcdMemberRecord {
  std::string member_id;
  // Unset if no configured server has its peer address or its name. The etcd addresses are the member's.
  std::optional<ServerConfig> server;
  bool is_learner = false;
  bool has_started = false;

  ServerId get_server_id() const { return server ? server->id : ServerId{0}; }
};

struct EtcdMemberList {
  std::vector<EtcdMemberRecord> members;
  std::string source_address;  // A voter that was in touch with a quorum.
  std::uint64_t cluster_id = 0;

  const EtcdMemberRecord* find_member(ServerId server_id) const;
  // A voter that no configured server hosts appears as ServerId{0}.
  std::vector<ServerId> list_voters() const;
};

// Reads and changes the membership of the site's etcd cluster on behalf of one server.
class EtcdMembership {
 public:
  EtcdMembership(Clock& clock, EtcdClient& client, Coordinator& coordinator, const SiteConfig& site,
                 const ServerConfig& server);

  // Makes the servers of a reloaded configuration known as possible hosts of members.
  void add_servers(const std::vector<ServerConfig>& servers);
  std::vector<ServerId> list_server_ids() const;

  // Succeeds only with a quorum. Also tells the client which members exist.
  Task<Result<EtcdMemberList>> fetch_members();
  // The member id of the leader, as seen by the member from which `list` came.
  Task<Result<std::string>> fetch_leader_id(const EtcdMemberList& list);
  // Requires that this server's member leads.
  Task<Status> transfer_leadership(std::string member_id);
  // Succeeds if this server's etcd process serves a linearizable read. Returns the member id that it runs with.
  Task<Result<std::string>> probe_own_member();

  // The lock admits one membership change at a time. It is taken over when its holder has not renewed it for a while.
  // Fails with kConflict while another server holds it.
  Task<Status> acquire_lock();
  Task<void> release_lock();

  // Requires the lock. Removes this server's old member, any abandoned learner and `replaced_member_id`; erases the
  // directory; then starts `member` as a learner and promotes it.
  Task<Status> join_as_new_member(EtcdMember& member, EtcdMemberList list, std::string replaced_member_id);
  // Requires the lock.
  Task<Status> remove_member(std::string source_address, std::string member_id);

 private:
  Task<Status> write_lock(std::string holder);
  Task<Result<nlohmann::json>> change_membership(std::string address, std::string action, nlohmann::json request);
  Task<Status> start_and_promote_learner(EtcdMember& member);
  EtcdMemberList parse_member_list(const nlohmann::json& reply, std::string source_address) const;
  Deadline get_call_deadline() const { return clock_.get_deadline(4 * failure_timeout_); }

  Clock& clock_;
  EtcdClient& client_;
  Coordinator& coordinator_;
  std::map<ServerId, ServerConfig> servers_;
  const ServerConfig& server_;
  Duration failure_timeout_;
  std::int64_t lock_revision_ = 0;
  TimePoint lock_change_time_;  // When this server first saw `lock_revision_`.
};

}  // namespace paldera
