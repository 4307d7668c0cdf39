#pragma once

#include "chunkstore/device_set.h"
#include "topology/cluster_view.h"

namespace paldera {

// Who asks for space, which decides how much of the reserves is available (I11). kRepair on flash is relocation.
enum class SpaceClass { kIngest, kRepair, kLog };

// Chooses devices for new chunks, keeps the reserves, and evicts cached chunks to free space.
class SpacePolicy {
 public:
  SpacePolicy(ServerId server_id, ClusterView& view, const DeviceSet& devices, ChunkTable& table)
      : server_id_(server_id), view_(view), devices_(devices), table_(table) {}

  // Returns the least loaded volume that admits a new chunk. A `device_id` other than 0 is preferred.
  Result<VolumePointer> choose_volume(pb::Tier tier, DeviceId device_id, SpaceClass space_class);
  // Admits `chunk_bytes` more bytes that allocate `growth_bytes` on `volume`, or returns kFull.
  Status admit_bytes(Volume& volume, SpaceClass space_class, std::uint64_t chunk_bytes, std::uint64_t growth_bytes);
  pb::ServerLoad get_load() const;

 private:
  struct CapacityUsage {
    std::uint64_t total_bytes = 0;
    std::uint64_t limit_bytes = 0;  // For ingest.
    std::uint64_t used_bytes = 0;
    std::uint64_t promised_bytes = 0;  // Needed by the chunks that have not drained yet.
  };

  CapacityUsage get_capacity_usage() const;
  std::uint64_t get_chunk_size() const { return view_.get_settings().chunk_size_bytes(); }
  Status check_capacity(const Volume& volume, SpaceClass space_class, std::uint64_t chunk_bytes) const;
  bool has_repair_space(const Volume& disk, const CapacityUsage& usage) const;
  Status admit_chunk(Volume& volume, SpaceClass space_class);

  ServerId server_id_;
  ClusterView& view_;
  const DeviceSet& devices_;
  ChunkTable& table_;
};

}  // namespace paldera
