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
                                                       bool is_relocation) {
  PlacementRequest placement;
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
  if (chosen_suspects.empty()) co_return server_ids;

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
