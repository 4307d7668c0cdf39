#include "server/etcd_policy.h"

#include <algorithm>

#include "base/checksum.h"
#include "topology/etcd_member_count.h"

namespace paldera {

std::size_t get_etcd_member_count(std::uint32_t parity_chunk_count, std::size_t server_count) {
  constexpr std::size_t kThreeFailureMemberCount = 7;
  if (parity_chunk_count == 3 && server_count >= kThreeFailureMemberCount) return kThreeFailureMemberCount;
  return std::min(get_min_etcd_member_count(parity_chunk_count), server_count);
}

std::optional<ServerId> find_surplus_etcd_voter(const ClusterView& view, const std::vector<ServerId>& voters) {
  const auto is_evacuating = [&](ServerId server_id) { return view.is_server_evacuating(server_id); };
  const auto has_failed_directory = [&](ServerId server_id) {
    const pb::ServerLoad* const load = view.find_load(server_id);
    return load != nullptr && load->is_state_directory_failed();
  };
  const bool has_replacement = std::ranges::any_of(view.get_map().servers(), [&](const pb::ServerInfo& server) {
    const ServerId server_id{server.server_id()};
    return !has_failed_directory(server_id) && view.is_server_active(server_id) && !view.is_server_down(server_id) &&
           std::ranges::count(voters, server_id) == 0;
  });
  auto voter = std::ranges::find_if(voters, is_evacuating);
  if (voter == voters.end()) voter = std::ranges::find_if(voters, has_failed_directory);
  if (voter == voters.end() || has_replacement ||
      voters.size() <= get_min_etcd_member_count(view.get_settings().parity_chunk_count())) {
    return std::nullopt;
  }
  return *voter;
}

std::vector<ServerId> choose_initial_etcd_members(const pb::ClusterMap& configured_map, std::size_t member_count) {
  const FailureDomains domains(configured_map);
  std::vector<ServerId> server_ids = domains.get_interleaved_servers();
  std::ranges::sort(server_ids);
  server_ids = Spread(domains, domains.compute_even_limits(static_cast<int>(member_count)))
                   .add_best_candidates(std::move(server_ids), member_count);
  std::ranges::sort(server_ids);
  return server_ids;
}

std::vector<ServerId> rank_etcd_candidates(const ClusterView& view, std::vector<ServerId> server_ids,
                                           const std::vector<ServerId>& member_ids, std::size_t member_count,
                                           ServerId own_id) {
  Spread spread(view.get_domains(), view.get_domains().compute_even_limits(static_cast<int>(member_count)));
  for (const ServerId server_id : member_ids) {
    if (!view.is_server_down(server_id) && !view.is_server_evacuating(server_id)) spread.add_member(server_id);
  }
  std::erase_if(server_ids, [&](ServerId server_id) {
    return std::ranges::count(member_ids, server_id) > 0 || (server_id != own_id && view.is_server_down(server_id)) ||
           !view.is_server_active(server_id);
  });
  std::ranges::sort(server_ids, {},
                    [&](ServerId server_id) { return std::pair(spread.get_crowding(server_id), server_id); });
  return server_ids;
}

std::optional<ServerId> find_crowded_etcd_voter(const FailureDomains& domains, const std::vector<ServerId>& voters,
                                                ServerId leader_id, ServerId candidate_id) {
  const Spread spread(domains, domains.compute_even_limits(static_cast<int>(voters.size())), voters);
  std::optional<ServerId> crowded_id;
  int best_gain = 0;
  for (const ServerId voter_id : voters) {
    const int gain = spread.get_crowding(voter_id) - spread.get_crowding(candidate_id, voter_id);
    if (voter_id != leader_id && gain > best_gain) std::tie(crowded_id, best_gain) = std::tuple(voter_id, gain);
  }
  return crowded_id;
}

std::optional<std::string> compute_bootstrap_token(const EtcdHostStates& host_states,
                                                   const std::vector<ServerId>& initial_members) {
  std::string nonces;
  for (const ServerId server_id : initial_members) {
    const auto found = host_states.find(server_id);
    if (found == host_states.end() || found->second.bootstrap_nonce().empty()) return std::nullopt;
    nonces += found->second.bootstrap_nonce();
  }
  for (const auto& [server_id, state] : host_states) {
    if (state.has_directory() && std::ranges::count(initial_members, server_id) == 0) return std::nullopt;
  }
  return fmt::format("paldera-{:016x}", compute_checksum(as_byte_span(nonces)));
}

ColdStartVerdict assess_cold_start(const EtcdHostStates& host_states, std::size_t member_count) {
  std::size_t directory_count = 0;
  std::size_t restarted_count = 0;
  for (const auto& [server_id, state] : host_states) {
    if (!state.has_directory() && !state.is_running()) continue;
    ++directory_count;
    if (!state.is_running() || state.is_cold_starting()) ++restarted_count;
  }
  const std::size_t majority = get_majority(member_count);
  if (directory_count < majority) return ColdStartVerdict::kNoQuorum;
  // Servers keep the directories of members that were replaced, so the directories can outnumber the members.
  const bool can_others_form_quorum = std::max(member_count, directory_count) - restarted_count >= majority;
  return can_others_form_quorum ? ColdStartVerdict::kPossible : ColdStartVerdict::kNecessary;
}

bool is_stale_and_running(const pb::EtcdHostState& state) {
  return state.is_stale() && state.is_running() && !state.is_healthy_voter();
}

StaleQuorumAction choose_stale_quorum_action(const EtcdHostStates& host_states, ServerId own_id,
                                             const std::vector<ServerId>& stale_voters, std::size_t server_count,
                                             std::size_t member_count) {
  std::vector<ServerId> other_directory_ids;
  bool has_stale_directory = false;
  for (const auto& [server_id, state] : host_states) {
    has_stale_directory |= state.is_stale();
    if (state.has_directory() && !state.is_stale()) other_directory_ids.push_back(server_id);
  }
  if (!has_stale_directory) return StaleQuorumAction::kNone;
  const std::size_t majority = get_majority(member_count);
  if (other_directory_ids.empty()) {
    // A server that does not reply may have the current directory.
    const auto has_replied = [&](ServerId server_id) {
      return server_id == ServerId{0} || host_states.contains(server_id);
    };
    const bool has_all_replies =
        std::ranges::all_of(stale_voters, has_replied) && host_states.size() + majority > server_count;
    return has_all_replies ? StaleQuorumAction::kAccept : StaleQuorumAction::kNone;
  }
  const bool must_recover =
      other_directory_ids.front() == own_id && other_directory_ids.size() < majority &&
      std::ranges::none_of(host_states, [](auto& entry) { return is_stale_and_running(entry.second); });
  return must_recover ? StaleQuorumAction::kRecover : StaleQuorumAction::kNone;
}

bool has_quorum_without(const EtcdHostStates& host_states, const std::vector<ServerId>& voters,
                        ServerId leaving_server) {
  const auto running_count = std::ranges::count_if(voters, [&](ServerId server_id) {
    const auto found = host_states.find(server_id);
    return server_id != leaving_server && found != host_states.end() && found->second.is_running();
  });
  return static_cast<std::size_t>(running_count) >= get_majority(voters.size());
}

bool can_replace_misplaced_member(std::size_t running_count, std::size_t voter_count) {
  return running_count >= get_majority(voter_count - 1) + 2;
}

}  // namespace paldera
