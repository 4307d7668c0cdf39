#pragma once

#include <span>

#include "manager/admission/tier_governor.h"
#include "topology/cluster_view.h"

namespace paldera {

// Chunk moves in flight. Both copies count in the capacity level until the source is deleted.
inline constexpr int kMovesPerDestinationDisk = 2;

// Raw bytes of one tier on one server.
struct TierSpace {
  std::uint64_t used_bytes = 0;
  std::uint64_t total_bytes = 0;
  std::uint64_t open_bytes = 0;
  ServerId server_id{};

  double get_level() const { return static_cast<double>(used_bytes) / static_cast<double>(total_bytes); }
};

inline TierSpace get_flash_space(const pb::ServerLoad& load) {
  return {load.flash_used_bytes(), load.flash_total_bytes(), load.open_bytes(), ServerId{load.server_id()}};
}

// Includes the data that has yet to drain.
inline TierSpace get_capacity_space(const pb::ServerLoad& load) {
  return {load.capacity_used_bytes() + load.undrained_bytes(), load.capacity_total_bytes(), 0,
          ServerId{load.server_id()}};
}

// Whether the server has the devices for data chunks, however full they are.
inline bool has_chunk_devices(const pb::ServerLoad& load) {
  return load.flash_total_bytes() > 0 && !load.lacks_working_disk();
}

// The fraction of raw bytes that is user data.
inline double get_code_efficiency(const pb::SiteSettings& settings) {
  return static_cast<double>(settings.data_chunk_count()) /
         (settings.data_chunk_count() + settings.parity_chunk_count());
}

// The mean level of the servers that have the tier, or the level of the fullest of the k+m emptiest servers if that is
// higher, because a segment needs space on k+m servers. A host counts with only as many servers as it may have chunks.
TierUsage compute_site_usage(std::span<const TierSpace> server_spaces, const ClusterView& view);

// Flash space over data bytes, of the chunks that have not drained.
inline double compute_flash_allocation_ratio(const pb::ServerLoad& load) {
  if (load.undrained_bytes() == 0) return 1;
  return std::max(1.0, static_cast<double>(load.flash_used_bytes()) / static_cast<double>(load.undrained_bytes()));
}

}  // namespace paldera
