#include "manager/admission/tier_levels.h"

#include <map>
#include <vector>

namespace paldera {

TierUsage compute_site_usage(std::span<const TierSpace> server_spaces, const ClusterView& view) {
  const pb::SiteSettings& settings = view.get_settings();
  TierSpace site_space;
  std::vector<std::pair<double, ServerId>> levels;
  for (const TierSpace& space : server_spaces) {
    if (space.total_bytes == 0) continue;
    site_space.used_bytes += space.used_bytes;
    site_space.total_bytes += space.total_bytes;
    site_space.open_bytes += space.open_bytes;
    levels.emplace_back(space.get_level(), space.server_id);
  }
  if (levels.empty()) return {};
  TierUsage usage{site_space.get_level(), static_cast<double>(site_space.total_bytes) * get_code_efficiency(settings)};
  usage.open_level = static_cast<double>(site_space.open_bytes) / static_cast<double>(site_space.total_bytes);
  std::ranges::sort(levels);
  std::uint32_t missing_count = settings.data_chunk_count() + settings.parity_chunk_count();
  const FailureDomains& domains = view.get_domains();
  std::map<std::uint32_t, int> chunk_counts;  // By host index.
  for (const auto& [level, server_id] : levels) {
    if (++chunk_counts[domains.get_location(server_id).host_index] > domains.get_chunk_limits().max_per_host) continue;
    if (--missing_count > 0) continue;
    usage.level = std::max(usage.level, level);
    break;
  }
  return usage;
}

}  // namespace paldera
