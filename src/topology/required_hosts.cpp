#include "topology/required_hosts.h"

#include "topology/server_loads.h"

namespace paldera {
namespace {

// Admission control throttles from 0.9 on.
constexpr double kMinReservedLevel = 0.8;
// A site that is full everywhere gains nothing from a worse spread.
constexpr double kMinLevelExcess = 0.1;

double compute_level(std::uint64_t used_bytes, std::uint64_t total_bytes) {
  return total_bytes == 0 ? 0 : static_cast<double>(used_bytes) / static_cast<double>(total_bytes);
}

}  // namespace

std::set<ServerId> list_servers_reserved_for_writes(const ClusterView& view) {
  const FailureDomains& domains = view.get_domains();
  if (!domains.has_shared_domains()) return {};
  std::vector<ServerId> live_ids = domains.get_interleaved_servers();
  std::erase_if(live_ids, [&](ServerId server_id) { return view.is_server_down(server_id); });
  const std::size_t chunk_count = view.get_settings().data_chunk_count() + view.get_settings().parity_chunk_count();
  if (domains.count_chunk_slots(live_ids) < chunk_count) return {};

  const std::vector<const pb::ServerLoad*> loads = list_live_server_loads(view);
  std::uint64_t used_bytes = 0;
  std::uint64_t total_bytes = 0;
  for (const pb::ServerLoad* load : loads) {
    used_bytes += load->capacity_used_bytes() + load->undrained_bytes();
    total_bytes += load->capacity_total_bytes();
  }
  const double min_level = std::max(kMinReservedLevel, compute_level(used_bytes, total_bytes) + kMinLevelExcess);
  std::set<ServerId> reserved_ids;
  for (const pb::ServerLoad* load : loads) {
    if (compute_level(load->capacity_used_bytes() + load->undrained_bytes(), load->capacity_total_bytes()) <
        min_level) {
      continue;
    }
    const ServerId server_id{load->server_id()};
    std::vector<ServerId> other_ids = live_ids;
    std::erase_if(other_ids, [&](ServerId other_id) {
      return domains.get_location(other_id).host_index == domains.get_location(server_id).host_index;
    });
    if (domains.count_chunk_slots(other_ids) < chunk_count) reserved_ids.insert(server_id);
  }
  return reserved_ids;
}

}  // namespace paldera
