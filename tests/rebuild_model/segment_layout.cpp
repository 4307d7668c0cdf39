#include "rebuild_model/segment_layout.h"

#include "topology/placement.h"

namespace paldera {
namespace {

constexpr std::uint64_t kGroupsPerDisk = 200;

pb::ClusterMap make_model_map(std::uint32_t rack_count) {
  pb::ClusterMap map;
  pb::SiteSettings& settings = *map.mutable_settings();
  settings.set_data_chunk_count(kModelDataCount);
  settings.set_parity_chunk_count(kModelParityCount);
  for (std::uint32_t index = 0; index < kModelServerCount; ++index) {
    map.add_servers()->set_server_id(index + 1);
    if (rack_count > 0)
      add_to_server_group(*settings.mutable_racks(), std::to_string(index % rack_count), ServerId{index + 1});
  }
  return map;
}

std::vector<Stripe> place_stripes(const ClusterView& view, std::uint64_t stripe_count, Random& random) {
  std::vector<Stripe> stripes(stripe_count);
  for (Stripe& stripe : stripes) {
    const std::vector<ServerId> server_ids = *choose_servers(view, {.server_count = kModelChunkCount}, random);
    for (std::size_t index = 0; index < stripe.size(); ++index) {
      stripe[index] = (to_integer(server_ids[index]) - 1) * kDisksPerServer + random.generate_below(kDisksPerServer);
    }
  }
  return stripes;
}

// Consecutive disks of a group are on consecutive servers.
std::vector<Stripe> create_raid_groups(std::vector<bool>& is_destination) {
  std::vector<Stripe> stripes(kModelDiskCount / kModelChunkCount);
  std::uint32_t position = 0;
  for (Stripe& stripe : stripes) {
    for (std::uint16_t& disk : stripe) {
      disk = position % kModelServerCount * kDisksPerServer + position / kModelServerCount;
      is_destination[disk] = false;
      ++position;
    }
  }
  return stripes;
}

}  // namespace

SegmentLayout create_layout(LayoutKind kind, std::uint64_t chunks_per_disk, std::uint64_t seed,
                            std::uint32_t rack_count) {
  const ClusterView view(make_model_map(rack_count));
  SeededRandom random(seed);
  SegmentLayout layout{.is_destination = std::vector<bool>(kModelDiskCount, true), .domains = view.get_domains()};
  const std::uint64_t segment_count = chunks_per_disk * kModelDiskCount / kModelChunkCount;
  if (kind == LayoutKind::kPerSegment) {
    layout.segments = place_stripes(view, segment_count, random);
    return layout;
  }
  const std::vector<Stripe> groups =
      kind == LayoutKind::kRaidGroups
          ? create_raid_groups(layout.is_destination)
          : place_stripes(view, kGroupsPerDisk * kModelDiskCount / kModelChunkCount, random);
  for (std::uint64_t index = 0; index < segment_count; ++index)
    layout.segments.push_back(groups[index % groups.size()]);
  return layout;
}

}  // namespace paldera
