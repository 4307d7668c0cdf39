#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/units.h"
#include "io/emulated_disk.h"
#include "topology/failure_domains.h"

// The campus site: 40 servers with 24 disks of 16 TB, 80% full, at 10+4. Disk d is on the server with index d / 24.
namespace paldera {

inline constexpr std::uint32_t kModelServerCount = 40;
inline constexpr std::uint32_t kDisksPerServer = 24;
inline constexpr std::uint32_t kModelDiskCount = kModelServerCount * kDisksPerServer;
inline constexpr std::uint32_t kModelDataCount = 10;
inline constexpr std::uint32_t kModelParityCount = 4;
inline constexpr std::uint32_t kModelChunkCount = kModelDataCount + kModelParityCount;
inline constexpr std::uint64_t kModelChunkBytes = 256 * kMiB;
inline constexpr std::uint64_t kChunksPerDisk = 12'800'000'000'000 / kModelChunkBytes;

inline constexpr DiskModel kModelDisk{
    .seek_time = 8ms, .transfer_bytes_per_second = 200'000'000, .drain_bytes_per_second = 41'000'000};

enum class LayoutKind {
  kPerSegment,       // choose_servers() for every segment.
  kPlacementGroups,  // 200 stripes for each disk, shared by all segments.
  kRaidGroups,       // Disjoint groups of 14 disks, and dedicated spares.
};

using Stripe = std::array<std::uint16_t, kModelChunkCount>;  // The disk of each chunk.

struct SegmentLayout {
  std::vector<Stripe> segments;
  std::vector<bool> is_destination;  // By disk.
  FailureDomains domains;
};

// The server with index i is in rack i mod `rack_count`, unless that is 0.
SegmentLayout create_layout(LayoutKind kind, std::uint64_t chunks_per_disk, std::uint64_t seed,
                            std::uint32_t rack_count);

}  // namespace paldera
