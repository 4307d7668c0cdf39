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
  int rank;  // Lower ranks are chosen first.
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

}  // namespace

Result<std::vector<ServerId>> choose_servers(const ClusterView& view, const PlacementRequest& request, Random& random) {
  std::vector<Candidate> candidates;
  std::size_t flash_full_count = 0;
  std::size_t capacity_full_count = 0;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    const ServerId server_id{server.server_id()};
    if (request.excluded_servers.contains(server_id) || server.mode() == pb::SERVER_MODE_EVACUATING ||
        !has_working_device(server, pb::TIER_FLASH, true)) {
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
                     2 * static_cast<int>(server.mode() == pb::SERVER_MODE_MAINTENANCE) + static_cast<int>(is_impaired);
    // Weighted sampling without replacement: the smallest exponential variates win.
    const double key = -std::log1p(-random.generate_fraction()) / compute_weight(flash_free, capacity_free);
    candidates.push_back({server_id, rank, key});
  }

  if (candidates.size() + flash_full_count + capacity_full_count < request.server_count) {
    return make_error(ErrorCode::kUnavailable, "{} servers with working flash are needed, but only {} are available",
                      request.server_count, candidates.size() + flash_full_count + capacity_full_count);
  }
  if (candidates.size() < request.server_count) {
    return make_error(ErrorCode::kFull, "{} is full: {} servers with free space are needed, but only {} have any",
                      capacity_full_count > flash_full_count ? "the capacity tier" : "flash", request.server_count,
                      candidates.size());
  }
  const auto chosen_end = candidates.begin() + static_cast<std::ptrdiff_t>(request.server_count);
  std::partial_sort(
      candidates.begin(), chosen_end, candidates.end(), [](const Candidate& left, const Candidate& right) {
        return std::tie(left.rank, left.key, left.server_id) < std::tie(right.rank, right.key, right.server_id);
      });
  std::vector<ServerId> server_ids;
  for (auto candidate = candidates.begin(); candidate != chosen_end; ++candidate) {
    server_ids.push_back(candidate->server_id);
  }
  random.shuffle_elements(server_ids);
  return server_ids;
}

}  // namespace paldera
