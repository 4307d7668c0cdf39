#include "metadata/service/segment_placement.h"

#include <algorithm>

#include "topology/placement.h"

namespace paldera::metadata {
namespace {

// The servers that a new segment should avoid, the most likely to be silent first. If there are too few others, those
// that failed longest ago are used, because they may have recovered.
std::vector<ServerId> rank_suspects(const ShardSession& session, const ChunkServerClient& chunk_servers,
                                    const pb::OpenSegment::Request& request) {
  const ClusterView& view = session.get_view();
  std::vector<ServerId> suspects;
  std::set<ServerId> ranked_ids;
  const auto add_suspect = [&](ServerId server_id) {
    if (view.find_server(server_id) != nullptr && ranked_ids.insert(server_id).second) suspects.push_back(server_id);
  };
  const std::set<ServerId> unusable_ids = list_unusable_servers(view);
  for (const ServerId server_id : unusable_ids) {
    if (view.is_server_down(server_id)) add_suspect(server_id);
  }
  // Slow servers have a fixed order, so that a writer that needs one of them stays with the same one.
  const auto add_failed_server = [&](ServerId server_id) {
    if (!view.is_server_slow(server_id)) add_suspect(server_id);
  };
  const std::vector<ServerId> failed_ids = chunk_servers.list_failed_servers();
  // Both lists begin with the most recent failure.
  const auto add_failures = [&](int index) {
    if (index < std::ssize(failed_ids)) add_failed_server(failed_ids[index]);
    if (index < request.excluded_server_ids_size()) add_failed_server(ServerId{request.excluded_server_ids(index)});
  };
  add_failures(0);
  std::ranges::for_each(session.get_leader().list_suspected_peers(), add_failed_server);
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (server.is_slow()) add_suspect(ServerId{server.server_id()});
  }
  for (int index = 1; index < std::ssize(failed_ids) || index < request.excluded_server_ids_size(); ++index) {
    add_failures(index);
  }
  std::ranges::for_each(unusable_ids, add_suspect);
  return suspects;
}

// Uses as few of `suspects` as possible, from the last one on.
Result<std::vector<ServerId>> choose_avoiding_suspects(const ShardSession& session, std::vector<ServerId> suspects,
                                                       bool is_relocation, std::set<ServerId> running_ids = {}) {
  PlacementRequest placement{.running_servers = std::move(running_ids)};
  placement.server_count = session.get_settings().data_chunk_count() + session.get_settings().parity_chunk_count();
  placement.accepts_full_servers = is_relocation;
  placement.avoided_servers = {suspects.begin(), suspects.end()};
  const std::size_t server_count = session.get_view().get_map().servers_size();
  suspects.resize(std::min(suspects.size(), server_count - std::min(server_count, placement.server_count)));
  for (;; suspects.pop_back()) {
    placement.excluded_servers = {suspects.begin(), suspects.end()};
    Result<std::vector<ServerId>> server_ids = choose_servers(session.get_view(), placement, session.get_random());
    if (server_ids.is_ok() || suspects.empty()) return server_ids;
  }
}

// A segment may need all racks but one, and under load several racks have a suspect. A probe shows which of them have
// not failed as a whole, in far less time than a failed attempt to create the segment. Returns `chosen_ids` or a better
// choice.
Task<Result<std::vector<ServerId>>> avoid_failed_racks(const ShardSession& session, ChunkServerClient& chunk_servers,
                                                       const std::vector<ServerId>& suspects,
                                                       std::vector<ServerId> chosen_ids, bool is_relocation) {
  const ClusterView& view = session.get_view();
  const FailureDomains& domains = view.get_domains();
  std::set<std::uint32_t> suspect_racks;
  bool has_new_failure = false;  // One that the map does not explain.
  for (const ServerId server_id : suspects) {
    if (view.is_server_down(server_id)) continue;
    suspect_racks.insert(domains.get_location(server_id).rack_index);
    has_new_failure |= view.is_server_preferred(server_id);
  }
  const auto is_in_suspect_rack = [&](ServerId server_id) {
    return suspect_racks.contains(domains.get_location(server_id).rack_index);
  };
  const std::size_t chunk_count = std::ranges::count_if(chosen_ids, is_in_suspect_rack);
  if (!has_new_failure || chunk_count == 0 || suspect_racks.size() == 1) co_return chosen_ids;
  std::vector<ServerId> probed_ids;
  std::ranges::copy_if(domains.get_interleaved_servers(), std::back_inserter(probed_ids), is_in_suspect_rack);
  const std::size_t rack_count = 1 + (chunk_count - 1) / std::max(domains.get_max_rack_chunk_count(), 1);
  std::set<ServerId> running_ids = co_await chunk_servers.probe_racks(std::move(probed_ids), rack_count);
  co_return choose_avoiding_suspects(session, suspects, is_relocation, std::move(running_ids));
}

}  // namespace

std::set<ServerId> list_suspected_servers(const ShardSession& session, const ChunkServerClient& chunk_servers) {
  std::set<ServerId> server_ids = chunk_servers.list_suspected_servers();
  server_ids.merge(session.get_leader().list_suspected_peers());
  return server_ids;
}

Task<Result<std::vector<ServerId>>> choose_segment_servers(const ShardSession& session,
                                                           ChunkServerClient& chunk_servers,
                                                           const pb::OpenSegment::Request& request) {
  std::vector<ServerId> suspects = rank_suspects(session, chunk_servers, request);
  CO_ASSIGN_OR_RETURN(const std::vector<ServerId> server_ids,
                      choose_avoiding_suspects(session, suspects, request.is_relocation()));
  std::set<ServerId> chosen_suspects;
  for (const ServerId server_id : server_ids) {
    if (std::ranges::count(suspects, server_id) > 0) chosen_suspects.insert(server_id);
  }
  if (chosen_suspects.empty()) {
    co_return co_await avoid_failed_racks(session, chunk_servers, suspects, server_ids, request.is_relocation());
  }

  // Trying the suspects in turn would miss the short periods in which each of them runs.
  const std::set<ServerId> running_ids = co_await chunk_servers.find_running_servers(suspects, chosen_suspects);
  if (std::ranges::includes(running_ids, chosen_suspects)) co_return server_ids;
  std::vector<ServerId> reordered_suspects;
  for (const bool is_running : {false, true}) {
    std::ranges::copy_if(suspects, std::back_inserter(reordered_suspects),
                         [&](ServerId server_id) { return running_ids.contains(server_id) == is_running; });
  }
  co_return choose_avoiding_suspects(session, std::move(reordered_suspects), request.is_relocation());
}

}  // namespace paldera::metadata
