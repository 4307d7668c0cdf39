#include "shardlog/shard_layout.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace paldera::shardlog {

namespace {

constexpr std::uint64_t kMinSegmentBytes = 256 * kKiB;
// Each log segment costs a takeover and a flush of m+1 stores, so it may exceed a small chunk size.
constexpr std::uint64_t kPreferredMinSegmentBytes = 8 * kMiB;
constexpr std::uint64_t kMaxSegmentBytes = 32 * kMiB;
constexpr std::uint64_t kMaxChainLength = 128;
constexpr std::uint64_t kSegmentsPerPressureLimit = 8;
// The log segments beyond kMaxChainLength are larger by this factor, because the chain is one value in etcd.
constexpr std::uint64_t kExtendedSegmentFactor = 8;

}  // namespace

std::vector<ServerId> get_home_servers(const ClusterView& view, ShardId shard_id) {
  const FailureDomains& domains = view.get_domains();
  std::vector<ServerId> site_servers = domains.get_interleaved_servers();
  if (site_servers.empty()) return {};
  const pb::SiteSettings& settings = view.get_settings();
  const std::uint64_t shard_index = to_integer(shard_id);
  const std::uint64_t leader_index = shard_index * site_servers.size() / std::max(settings.shard_count(), 1U);
  std::ranges::rotate(site_servers,
                      site_servers.begin() + static_cast<std::ptrdiff_t>(leader_index % site_servers.size()));
  std::vector<ServerId> servers = Spread(domains, domains.get_copy_limits())
                                      .add_best_candidates(std::move(site_servers), settings.parity_chunk_count() + 1);
  // The rotation spreads the shards of a failed leader over its followers.
  const std::span followers = std::span(servers).subspan(1);
  if (!followers.empty()) {
    std::ranges::rotate(followers, followers.begin() + static_cast<std::ptrdiff_t>(shard_index % followers.size()));
  }
  return servers;
}

std::uint64_t LogLimits::get_full_segment_bytes(int chain_length) const {
  return std::cmp_greater(chain_length, kMaxChainLength) ? kExtendedSegmentFactor * segment_bytes : segment_bytes;
}

std::uint64_t LogLimits::get_extended_bytes() const {
  return kMaxChainLength * (1 + kExtendedSegmentFactor) * segment_bytes;
}

LogLimits compute_log_limits(const pb::ClusterMap& map, std::uint64_t server_flash_bytes) {
  const pb::SiteSettings& settings = map.settings();
  const std::uint64_t copy_count = std::uint64_t{settings.shard_count()} * (settings.parity_chunk_count() + 1);
  const std::uint64_t copies_per_server = divide_rounding_up(copy_count, map.servers_size());
  const std::uint64_t budget_bytes = server_flash_bytes / 2;
  const std::uint64_t pressure_bytes = std::max(budget_bytes / copies_per_server, 4 * kMinSegmentBytes);
  const std::uint64_t segment_bytes = std::min(std::max(settings.chunk_size_bytes(), kPreferredMinSegmentBytes),
                                               pressure_bytes / kSegmentsPerPressureLimit);
  const std::uint64_t clamped_segment_bytes = std::clamp(segment_bytes, kMinSegmentBytes, kMaxSegmentBytes);
  return {clamped_segment_bytes, std::min(pressure_bytes, kMaxChainLength * clamped_segment_bytes), budget_bytes};
}

}  // namespace paldera::shardlog
