#include "server/etcd_membership.h"

#include <algorithm>

#include "base/log.h"

namespace paldera {
namespace {

using nlohmann::json;

constexpr const char* kLockKey = "etcd/membership_lock";
constexpr int kLockExpiryInFailureTimeouts = 16;
// A starting member waits 10 s for each unresponsive peer that it asks for the member list or the version.
constexpr Duration kJoinTimeout = 120s;
constexpr int kMaxLearnerStartCount = 3;

// A member that has not started has no client URL.
void adopt_member_address(const json& urls, std::string& address) {
  if (!urls.is_array() || urls.empty() || !urls.front().is_string()) return;
  const std::string url = urls.front();
  address = url.substr(std::min(url.size(), get_etcd_url("").size()));
}

}  // namespace

const EtcdMemberRecord* EtcdMemberList::find_member(ServerId server_id) const {
  const auto found = std::ranges::find_if(
      members, [&](const EtcdMemberRecord& member) { return member.server && member.server->id == server_id; });
  return found == members.end() ? nullptr : &*found;
}

std::vector<ServerId> EtcdMemberList::list_voters() const {
  std::vector<ServerId> voters;
  for (const EtcdMemberRecord& member : members) {
    if (!member.is_learner) voters.push_back(member.get_server_id());
  }
  return voters;
}

EtcdMembership::EtcdMembership(Clock& clock, EtcdClient& client, Coordinator& coordinator, const SiteConfig& site,
                               const ServerConfig& server)
    : clock_(clock),
      client_(client),
      coordinator_(coordinator),
      server_(server),
      failure_timeout_(site.settings.failure_timeout_ns()) {
  add_servers(site.servers);
}

void EtcdMembership::add_servers(const std::vector<ServerConfig>& servers) {
  for (const ServerConfig& server : servers) servers_[server.id] = server;
}

std::vector<ServerId> EtcdMembership::list_server_ids() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : servers_) server_ids.push_back(server_id);
  return server_ids;
}

EtcdMemberList EtcdMembership::parse_member_list(const json& reply, std::string source_address) const {
  EtcdMemberList list{.source_address = std::move(source_address), .cluster_id = get_etcd_cluster_id(reply)};
  for (const json& entry : get_json_field(reply, "members")) {
    const json& peer_urls = get_json_field(entry, "peerURLs");
    // A new server, with a higher id, may have the addresses of one that was removed.
    std::optional<ServerConfig> server;
    for (const auto& [server_id, candidate] : servers_) {
      if (std::count(peer_urls.begin(), peer_urls.end(), get_etcd_url(candidate.etcd_peer_address)) > 0)
        server = candidate;
    }
    if (!server) {
      // The configuration has changed the peer address of its server.
      for (const auto& [server_id, candidate] : servers_) {
        if (candidate.name == get_json_string(entry, "name")) server = candidate;
      }
      if (server) adopt_member_address(peer_urls, server->etcd_peer_address);
    }
    if (server) adopt_member_address(get_json_field(entry, "clientURLs"), server->etcd_client_address);
    list.members.push_back({.member_id = get_json_string(entry, "ID"),
                            .server = std::move(server),
                            .is_learner = get_json_flag(entry, "isLearner"),
                            .has_started = entry.contains("clientURLs")});
  }
  return list;
}

// etcd 3.4 serves the member list from local state, which is current once that member has served a linearizable read.
Task<Result<EtcdMemberList>> EtcdMembership::fetch_members() {
  CO_ASSIGN_OR_RETURN(const EtcdReply probe,
                      co_await client_.call_cluster(kEtcdRangeTarget, make_etcd_probe_request(), get_call_deadline()));
  CO_ASSIGN_OR_RETURN(const json reply, co_await client_.call_member(probe.address, "/v3/cluster/member/list",
                                                                     json::object(), get_call_deadline()));
  EtcdMemberList list = parse_member_list(reply, probe.address);
  std::vector<std::string> addresses;
  for (const EtcdMemberRecord& member : list.members) {
    if (member.server && !member.is_learner) addresses.push_back(member.server->etcd_client_address);
  }
  client_.set_member_addresses(std::move(addresses));
  co_return list;
}

Task<Result<std::string>> EtcdMembership::fetch_leader_id(const EtcdMemberList& list) {
  CO_ASSIGN_OR_RETURN(const json reply, co_await client_.call_member(list.source_address, "/v3/maintenance/status",
                                                                     json::object(), get_call_deadline()));
  co_return get_json_string(reply, "leader");
}

Task<Status> EtcdMembership::transfer_leadership(std::string member_id) {
  json request{{"targetID", std::move(member_id)}};
  co_return to_status(co_await client_.call_member(server_.etcd_client_address, "/v3/maintenance/transfer-leadership",
                                                   std::move(request), get_call_deadline()));
}

Task<Result<std::string>> EtcdMembership::probe_own_member() {
  CO_ASSIGN_OR_RETURN(const json reply, co_await client_.call_member(server_.etcd_client_address, kEtcdRangeTarget,
                                                                     make_etcd_probe_request(), get_call_deadline()));
  co_return get_json_string(get_json_field(reply, "header"), "member_id");
}

Task<Status> EtcdMembership::acquire_lock() {
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry lock, co_await coordinator_.get_entry(kLockKey, get_call_deadline()));
  if (std::exchange(lock_revision_, lock.revision) != lock.revision) lock_change_time_ = clock_.get_time();
  const bool has_expired = clock_.get_time() - lock_change_time_ > kLockExpiryInFailureTimeouts * failure_timeout_;
  if (!lock.value.empty() && lock.value != server_.name && !has_expired) {
    co_return make_error(ErrorCode::kConflict, "server {} is changing the etcd membership", lock.value);
  }
  co_return co_await write_lock(server_.name);
}

Task<void> EtcdMembership::release_lock() {
  const Status status = co_await write_lock("");
  if (!status.is_ok()) log_info("the etcd membership lock is left to expire: {}", status.get_error().message);
}

Task<Status> EtcdMembership::write_lock(std::string holder) {
  CO_ASSIGN_OR_RETURN(lock_revision_, co_await coordinator_.compare_and_swap(kLockKey, lock_revision_,
                                                                             std::move(holder), get_call_deadline()));
  lock_change_time_ = clock_.get_time();
  co_return Status{};
}

Task<Result<json>> EtcdMembership::change_membership(std::string address, std::string action, json request) {
  return client_.call_member(std::move(address), "/v3/cluster/member/" + action, std::move(request),
                             get_call_deadline());
}

Task<Status> EtcdMembership::remove_member(std::string source_address, std::string member_id) {
  json request{{"ID", std::move(member_id)}};
  CO_RETURN_IF_ERROR(co_await change_membership(std::move(source_address), "remove", std::move(request)));
  co_return co_await write_lock(server_.name);
}

// The directory is erased only after its member has been removed, so a crash at any step leaves every voter with its
// log, and the remaining voters able to make a cold start.
Task<Status> EtcdMembership::join_as_new_member(EtcdMember& member, EtcdMemberList list,
                                                std::string replaced_member_id) {
  // A member that is removed first and then cannot rejoin would shrink the cluster.
  CO_RETURN_IF_ERROR(co_await member.check_state_directory_is_writable());
  for (const EtcdMemberRecord& record : list.members) {
    if (record.get_server_id() != server_.id && !record.is_learner && record.member_id != replaced_member_id) continue;
    CO_RETURN_IF_ERROR(co_await remove_member(list.source_address, record.member_id));
  }
  CO_RETURN_IF_ERROR(co_await member.erase_directory());
  json request{{"peerURLs", json::array({get_etcd_url(server_.etcd_peer_address)})}, {"isLearner", true}};
  CO_RETURN_IF_ERROR(co_await change_membership(list.source_address, "add", std::move(request)));
  co_return co_await start_and_promote_learner(member);
}

Task<Status> EtcdMembership::start_and_promote_learner(EtcdMember& member) {
  const Deadline deadline = clock_.get_deadline(kJoinTimeout);
  int start_count = 0;
  for (; clock_.get_time() < deadline; co_await clock_.sleep_for(failure_timeout_ / 10)) {
    if (clock_.get_time() - lock_change_time_ > 2 * failure_timeout_) {
      CO_RETURN_IF_ERROR(co_await write_lock(server_.name));
    }
    CO_ASSIGN_OR_RETURN(const EtcdMemberList list, co_await fetch_members());
    const EtcdMemberRecord* const record = list.find_member(server_.id);
    if (record == nullptr) co_return Error{ErrorCode::kConflict, "another server removed the etcd learner"};
    if (!record->is_learner) co_return Status{};

    if (!member.is_running()) {
      // A learner takes its member id from one peer's member list. If that list was stale, the directory now has the
      // id of a removed member, with which a restarted process neither catches up nor exits.
      if (member.get_state().has_directory()) {
        co_return Error{ErrorCode::kUnavailable, "the etcd learner exited after it had stored a member id"};
      }
      // The first start can fail because the peer that it asks has not applied the addition yet.
      if (++start_count > kMaxLearnerStartCount) co_return Error{ErrorCode::kUnavailable, "the etcd learner exits"};
      std::vector<const ServerConfig*> servers;
      for (const EtcdMemberRecord& other : list.members) {
        if (other.server) servers.push_back(&*other.server);
      }
      CO_RETURN_IF_ERROR(co_await member.join_cluster(std::move(servers)));
    } else if (record->has_started) {
      json request{{"ID", record->member_id}};
      // etcd refuses this until the learner has caught up.
      if ((co_await change_membership(list.source_address, "promote", std::move(request))).is_ok()) co_return Status{};
    }
  }
  co_return make_error(ErrorCode::kTimeout, "the etcd learner did not catch up within {} s", to_seconds(kJoinTimeout));
}

}  // namespace paldera
