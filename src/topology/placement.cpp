#include "topology/placement.h"

#include <algorithm>
#include <cmath>

#include "topology/map_entries.h"

namespace paldera {
namespace {

// Keeps the weight of a nearly full server positive.
constexpr double kMinFreeFraction = 0.001;

struct Candidate {
  ServerId server_id;
  int rank;  // Lower ranks are chosen first, however crowded.
  bool is_in_suspect_rack;
  double key;
};

// A server that has not reported its devices yet is assumed to have them.
bool has_working_device(const pb::ServerInfo& server, pb::Tier tier, bool accepts_slow) {
  return server.devices().empty() ||
         std::any_of(server.devices().begin(), server.devices().end(), [&](const pb::DeviceInfo& device) {
           return device.tier() == tier && !device.is_failed() && (accepts_slow || !device.is_slow()) &&
                  !is_device_marked_for_evacuation(server, device.device_id());
         });
}

double get_free_fraction(std::uint64_t used_bytes, std::uint64_t total_bytes) {
  return total_bytes == 0 ? 1 : 1 - std::min(1.0, static_cast<double>(used_bytes) / static_cast<double>(total_bytes));
}

// Falls steeply as a tier fills, so that the servers' fill levels converge.
double compute_weight(double flash_free_fraction, double capacity_free_fraction) {
  return std::pow(std::max(flash_free_fraction, kMinFreeFraction) * std::max(capacity_free_fraction, kMinFreeFraction),
                  2);
}

// The racks with a server that has failed so recently that the map does not know it. Their other servers may have
// failed with it, and each attempt to use one would cost a timeout.
std::set<std::uint32_t> list_suspect_racks(const ClusterView& view, const PlacementRequest& request) {
  std::set<std::uint32_t> rack_indexes;
  for (const std::set<ServerId>* server_ids : {&request.excluded_servers, &request.avoided_servers}) {
    for (const ServerId server_id : *server_ids) {
      if (view.is_server_down(server_id) || std::ranges::count(request.member_servers, server_id) > 0) continue;
      rack_indexes.insert(view.get_domains().get_location(server_id).rack_index);
    }
  }
  for (const ServerId server_id : request.running_servers) {
    rack_indexes.erase(view.get_domains().get_location(server_id).rack_index);
  }
  return rack_indexes;
}

// Returns fewer than request.server_count if the candidates do not suffice.
std::vector<ServerId> choose_candidates(const FailureDomains& domains, const PlacementRequest& request,
                                        std::vector<Candidate> candidates) {
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.rank, candidate.is_in_suspect_rack, candidate.key, candidate.server_id);
  });
  Spread spread(domains, request.uses_reserve ? domains.get_copy_limits() : domains.get_chunk_limits(),
                request.member_servers);
  std::vector<ServerId> server_ids;
  for (auto next = candidates.begin(); next != candidates.end() && server_ids.size() < request.server_count;) {
    std::vector<ServerId> rank_ids;
    for (const int rank = next->rank; next != candidates.end() && next->rank == rank; ++next) {
      rank_ids.push_back(next->server_id);
    }
    for (const ServerId server_id :
         spread.add_best_candidates(std::move(rank_ids), request.server_count - server_ids.size(),
                                    /*enforces_host_limit=*/!request.uses_reserve)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

}  // namespace

Result<std::vector<ServerId>> choose_servers(const ClusterView& view, const PlacementRequest& request, Random& random) {
  std::vector<Candidate> candidates;
  const std::set<std::uint32_t> suspect_racks = list_suspect_racks(view, request);
  std::size_t flash_full_count = 0;
  std::size_t capacity_full_count = 0;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    const ServerId server_id{server.server_id()};
    if (request.excluded_servers.contains(server_id) || std::ranges::count(request.member_servers, server_id) > 0 ||
        server.mode() == pb::SERVER_MODE_EVACUATING || !has_working_device(server, pb::TIER_FLASH, true)) {
      continue;
    }
    const pb::ServerLoad* load = request.uses_reserve ? nullptr : view.find_load(server_id);
    const double flash_free = load ? get_free_fraction(load->flash_used_bytes(), load->flash_total_bytes()) : 1;
    const double capacity_free =
        load ? get_free_fraction(load->capacity_used_bytes(), load->capacity_total_bytes()) : 1;
    if ((flash_free == 0 || capacity_free == 0) && !request.accepts_full_servers) {
      ++(capacity_free == 0 ? capacity_full_count : flash_full_count);
      continue;
    }
    const bool is_impaired = !has_working_device(server, pb::TIER_FLASH, false) ||
                             (!request.uses_reserve && !has_working_device(server, pb::TIER_CAPACITY, true));
    const int rank = 8 * static_cast<int>(server.state() == pb::SERVER_STATE_DOWN) +
                     4 * static_cast<int>(request.avoided_servers.contains(server_id)) +
                     2 * static_cast<int>(!view.is_server_preferred(server_id)) + static_cast<int>(is_impaired);
    // Weighted sampling without replacement: the smallest exponential variates win.
    const double key = -std::log1p(-random.generate_fraction()) / compute_weight(flash_free, capacity_free);
    const bool is_in_suspect_rack =
        !suspect_racks.empty() && suspect_racks.contains(view.get_domains().get_location(server_id).rack_index);
    candidates.push_back({server_id, rank, is_in_suspect_rack, key});
  }

  if (candidates.size() + flash_full_count + capacity_full_count < request.server_count) {
    return make_error(ErrorCode::kUnavailable, "{} servers with working flash are needed, but only {} are available",
                      request.server_count, candidates.size() + flash_full_count + capacity_full_count);
  }
  std::vector<ServerId> server_ids = choose_candidates(view.get_domains(), request, std::move(candidates));
  if (server_ids.size() < request.server_count) {
    if (flash_full_count + capacity_full_count == 0) {
      return make_error(ErrorCode::kUnavailable,
                        "{} servers with working flash are needed, at most {} on a host, but only {} are available",
                        request.server_count, view.get_domains().get_chunk_limits().max_per_host, server_ids.size());
    }
    return make_error(ErrorCode::kFull, "{} is full: {} servers with free space are needed, but only {} have any",
                      capacity_full_count > flash_full_count ? "the capacity tier" : "flash", request.server_count,
                      server_ids.size());
  }
  random.shuffle_elements(server_ids);
  return server_ids;
}

std::optional<ServerId> find_less_crowded_server(const ClusterView& view, const std::vector<ServerId>& member_servers,
                                                 const std::set<ServerId>& excluded_servers, Random& random) {
  const Spread spread(view.get_domains(), view.get_domains().get_copy_limits(), member_servers);
  for (const ServerId member_id : member_servers) {
    const int crowding = spread.get_crowding(member_id);
    if (crowding == 0) continue;
    PlacementRequest request{.server_count = 1, .uses_reserve = true, .member_servers = member_servers};
    std::erase(request.member_servers, member_id);
    request.excluded_servers = excluded_servers;
    const auto choice = choose_servers(view, request, random);
    if (!choice.is_ok() || view.is_server_down(choice->front()) || !view.is_server_preferred(choice->front())) continue;
    if (spread.get_crowding(choice->front(), member_id) < crowding) return choice->front();
  }
  return std::nullopt;
}

}  // namespace paldera
