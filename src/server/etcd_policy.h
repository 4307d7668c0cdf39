#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/coordinator.h"
#include "proto/etcd_supervisor.pb.h"
#include "topology/cluster_view.h"

// The decisions of the etcd supervisor, as pure functions.
namespace paldera {

// The states of the servers that replied to GetEtcdHostState, the calling server included.
using EtcdHostStates = std::map<ServerId, pb::EtcdHostState>;

// 2m-1, or every server if there are fewer. At m = 3 it is 7 if there are enough servers, because promise 1 allows
// three failures.
std::size_t get_etcd_member_count(std::uint32_t parity_chunk_count, std::size_t server_count);

// A voter whose server is being evacuated or reports a failed state directory, if no server can replace it now and at
// least 2m-1 voters would remain. Without a failed voter, the others survive more failures.
std::optional<ServerId> find_surplus_etcd_voter(const ClusterView& view, const std::vector<ServerId>& voters);

// The first servers of the configuration that are spread over its hosts and racks, in the order of their ids.
std::vector<ServerId> choose_initial_etcd_members(const pb::ClusterMap& configured_map, std::size_t member_count);

// The servers that would take a vacancy or the place of a failed member, best first: those of `server_ids` that are up,
// active and not in `member_ids`, by their crowding among the members that are neither down nor evacuating. `own_id`
// counts as up, whatever the map says.
std::vector<ServerId> rank_etcd_candidates(const ClusterView& view, std::vector<ServerId> server_ids,
                                           const std::vector<ServerId>& member_ids, std::size_t member_count,
                                           ServerId own_id);

// A voter other than `leader_id` in whose place `candidate_id` would be less crowded.
std::optional<ServerId> find_crowded_etcd_voter(const FailureDomains& domains, const std::vector<ServerId>& voters,
                                                ServerId leader_id, ServerId candidate_id);

// The token of a new etcd cluster on `initial_members`, if every one of them proves with a nonce that the site is new.
// Member ids derive from the token, so a server that has lost its directory cannot resume an earlier identity.
std::optional<std::string> compute_bootstrap_token(const EtcdHostStates& host_states,
                                                   const std::vector<ServerId>& initial_members);

enum class ColdStartVerdict {
  kNoQuorum,   // Too few directories are reachable to form a quorum.
  kPossible,   // The members that have kept running may still have a quorum, so wait for it first.
  kNecessary,  // No quorum can form without members that have restarted.
};

// Whether a member that sees no quorum should start from its directory, which may have been rolled back.
ColdStartVerdict assess_cold_start(const EtcdHostStates& host_states, std::size_t member_count);

// True for a member that has been found stale and may still be part of a quorum, unless the site continues with it.
bool is_stale_and_running(const pb::EtcdHostState& state);

enum class StaleQuorumAction {
  kNone,
  kRecover,  // Too few other directories remain for a quorum, so start a new cluster from this server's.
  kAccept,   // Every directory is stale, so continue with them.
};

// What `own_id`, which has a directory and no usable quorum, does about stale members. `stale_voters` are those of the
// quorum in which its own member was found stale.
StaleQuorumAction choose_stale_quorum_action(const EtcdHostStates& host_states, ServerId own_id,
                                             const std::vector<ServerId>& stale_voters, std::size_t server_count,
                                             std::size_t member_count);

// True if the `voters` other than `leaving_server` that are running form a majority of all `voters`.
bool has_quorum_without(const EtcdHostStates& host_states, const std::vector<ServerId>& voters,
                        ServerId leaving_server);

// A member is misplaced if it runs with the member id of another server, after a cold start from that server's
// directory. Its rejoin stops two processes: its own, and the one that runs with the member id that it removes.
// True if the others of the `running_count` voters then form a quorum.
bool can_replace_misplaced_member(std::size_t running_count, std::size_t voter_count);

}  // namespace paldera
