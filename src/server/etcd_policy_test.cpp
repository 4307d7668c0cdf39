#include "server/etcd_policy.h"

#include <gtest/gtest.h>

#include "support/server_fixture.h"
#include "support/test_racks.h"

namespace paldera {
namespace {

// One letter for each server from id 1: '-' silent, 'e' empty, 'n' new (has a nonce), 's' stopped with a directory,
// 'r' running, 'c' cold-starting, 'x' stale and stopped, 'X' stale and running.
EtcdHostStates make_host_states(std::string_view letters) {
  EtcdHostStates host_states;
  for (std::uint32_t index = 0; index < letters.size(); ++index) {
    const char letter = letters[index];
    if (letter == '-') continue;
    pb::EtcdHostState& state = host_states[ServerId{index + 1}];
    state.set_is_running(letter == 'r' || letter == 'c' || letter == 'X');
    state.set_is_stale(letter == 'x' || letter == 'X');
    state.set_is_cold_starting(letter == 'c');
    state.set_has_directory(state.is_running() || state.is_stale() || letter == 's');
    if (letter == 'n') state.set_bootstrap_nonce(std::to_string(index));
  }
  return host_states;
}

const std::vector kThreeServers{ServerId{1}, ServerId{2}, ServerId{3}};

TEST(EtcdPolicy, MemberCountFollowsParityAndServerCount) {
  EXPECT_EQ(get_etcd_member_count(4, 40), 7);
  EXPECT_EQ(get_etcd_member_count(3, 40), 7);
  EXPECT_EQ(get_etcd_member_count(3, 7), 7);
  EXPECT_EQ(get_etcd_member_count(3, 6), 5);
  EXPECT_EQ(get_etcd_member_count(4, 5), 5);
}

TEST(EtcdPolicy, BootstrapNeedsNonceOfEveryInitialMember) {
  EXPECT_TRUE(compute_bootstrap_token(make_host_states("nnn-"), kThreeServers));
  for (const char* letters : {"nn-", "nne", "nns", "nnr", "eee", "nnns"}) {
    EXPECT_FALSE(compute_bootstrap_token(make_host_states(letters), kThreeServers)) << letters;
  }
}

TEST(EtcdPolicy, BootstrapTokenChangesWithAnyNonce) {
  EtcdHostStates host_states = make_host_states("nnn");
  const auto token = compute_bootstrap_token(host_states, kThreeServers);
  host_states[ServerId{2}].set_has_directory(true);
  EXPECT_EQ(compute_bootstrap_token(host_states, kThreeServers), token);
  host_states[ServerId{3}].set_bootstrap_nonce("other");
  EXPECT_NE(compute_bootstrap_token(host_states, kThreeServers), token);
}

TEST(EtcdPolicy, ColdStartIsImmediateOnlyIfRunningMembersCannotFormQuorum) {
  for (const char* letters : {"sssssss", "ssss---", "ssssrrr", "sccceee", "scccrrr"}) {
    EXPECT_EQ(assess_cold_start(make_host_states(letters), 7), ColdStartVerdict::kNecessary) << letters;
  }
  for (const char* letters : {"srrrrrr", "sssrrrr", "srrr---", "sssrrrrs", "sssr---"}) {
    EXPECT_EQ(assess_cold_start(make_host_states(letters), 7), ColdStartVerdict::kPossible) << letters;
  }
  for (const char* letters : {"s------", "ssseeee", "srr----"}) {
    EXPECT_EQ(assess_cold_start(make_host_states(letters), 7), ColdStartVerdict::kNoQuorum) << letters;
  }
}

TEST(EtcdPolicy, LeavingMemberDoesNotCountTowardQuorum) {
  EXPECT_TRUE(has_quorum_without(make_host_states("rrr"), kThreeServers, ServerId{1}));
  EXPECT_TRUE(has_quorum_without(make_host_states("-rr"), kThreeServers, ServerId{1}));
  EXPECT_FALSE(has_quorum_without(make_host_states("rrsr"), kThreeServers, ServerId{1}));
}

TEST(EtcdPolicy, MisplacedMemberIsReplacedOnlyIfQuorumSurvivesTwoStoppedProcesses) {
  EXPECT_FALSE(can_replace_misplaced_member(3, 3));
  EXPECT_TRUE(can_replace_misplaced_member(4, 4));
  EXPECT_FALSE(can_replace_misplaced_member(4, 5));
  EXPECT_TRUE(can_replace_misplaced_member(5, 5));
  EXPECT_FALSE(can_replace_misplaced_member(5, 7));
  EXPECT_TRUE(can_replace_misplaced_member(6, 7));
}

std::vector<ServerId> make_ids(const std::vector<std::uint32_t>& numbers) {
  std::vector<ServerId> server_ids;
  for (const std::uint32_t number : numbers) server_ids.push_back(ServerId{number});
  return server_ids;
}

TEST(EtcdPolicy, MembersAreSpreadOverRacks) {
  pb::ClusterMap map = make_test_cluster_map(40, 10, 4);
  const std::vector<ServerId> first_ids = make_ids({1, 2, 3, 4, 5, 6, 7});
  EXPECT_EQ(choose_initial_etcd_members(map, 7), first_ids);
  assign_server_groups(*map.mutable_settings()->mutable_racks(), 40, 5);
  const std::vector<ServerId> spread_ids = make_ids({1, 6, 11, 16, 21, 26, 31});
  EXPECT_EQ(choose_initial_etcd_members(map, 7), spread_ids);

  map.mutable_servers(5)->set_state(pb::SERVER_STATE_DOWN);
  const ClusterView view(map);
  EXPECT_EQ(rank_etcd_candidates(view, make_ids({1, 2, 6, 7, 36}), spread_ids, 7, ServerId{2}), make_ids({7, 36, 2}));
  EXPECT_EQ(find_crowded_etcd_voter(view.get_domains(), first_ids, ServerId{1}, ServerId{11}), ServerId{2});
  EXPECT_EQ(find_crowded_etcd_voter(view.get_domains(), spread_ids, ServerId{1}, ServerId{36}), std::nullopt);
}

TEST(EtcdPolicy, StaleQuorumGivesWayToAnyOtherDirectory) {
  const auto choose_action = [](const char* letters, std::uint32_t own_id, std::uint32_t voter_count = 5) {
    std::vector<ServerId> voters;
    for (std::uint32_t id = 1; id <= voter_count; ++id) voters.push_back(ServerId{id});
    return choose_stale_quorum_action(make_host_states(letters), ServerId{own_id}, voters, 8, 5);
  };
  EXPECT_EQ(choose_action("xxxsseee", 4), StaleQuorumAction::kRecover);
  EXPECT_EQ(choose_action("xxxsseee", 5), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("xxxsseee", 1), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("xxXsseee", 4), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("xxssseee", 3), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("eeesseee", 4), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("xxxx-eee", 1), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("x---eeee", 1, 1), StaleQuorumAction::kNone);
  EXPECT_EQ(choose_action("xxxxee-e", 1), StaleQuorumAction::kAccept);
}

}  // namespace
}  // namespace paldera
