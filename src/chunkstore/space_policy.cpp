#include "chunkstore/space_policy.h"

#include <algorithm>

#include "chunkstore/disk_copy.h"

namespace paldera {
namespace {

constexpr double kMaxCapacityReserve = 0.5;
// This fraction of a flash volume is kept free of cache, because a read in progress delays the release of a chunk.
constexpr std::uint64_t kFreeFlashDivisor = 32;
// A new chunk needs this fraction of a volume, or a whole chunk, so that refusals come at creation (I12).
constexpr std::uint64_t kCreationHeadroomDivisor = 64;

// The reserve is a tenth of a flash volume, but at least this much or a quarter of the volume.
constexpr std::uint64_t kMinFlashReserveBytes = 256 * kMiB;

// The bytes of `volume` that may be in use after an allocation. Relocation may use a third of the flash reserve.
std::uint64_t get_limit_bytes(const Volume& volume, SpaceClass space_class) {
  const std::uint64_t total_bytes = volume.get_total_bytes();
  if (!volume.is_flash() || space_class == SpaceClass::kLog) return total_bytes;
  const std::uint64_t reserve_bytes = std::clamp(kMinFlashReserveBytes, total_bytes / 10, total_bytes / 4);
  return total_bytes - (space_class == SpaceClass::kRepair ? reserve_bytes * 2 / 3 : reserve_bytes);
}

}  // namespace

SpacePolicy::CapacityUsage SpacePolicy::get_capacity_usage() const {
  CapacityUsage usage;
  std::uint64_t unit_size = 0;
  for (const VolumePointer& volume : devices_.get_volumes(pb::TIER_CAPACITY)) {
    if (volume->is_evacuating()) continue;
    usage.total_bytes += volume->get_total_bytes();
    usage.used_bytes += volume->get_used_bytes() - volume->get_draining_bytes();
    unit_size = std::max(unit_size, volume->get_unit_size());
  }
  if (usage.total_bytes == 0) return usage;
  // This server's share of the space of one server and two disks.
  const auto disk_count = static_cast<double>(devices_.get_configured_count(pb::TIER_CAPACITY));
  const double reserve = (1 + 2 / disk_count) / std::max(1, view_.get_map().servers_size());
  usage.limit_bytes =
      static_cast<std::uint64_t>(static_cast<double>(usage.total_bytes) * (1 - std::min(reserve, kMaxCapacityReserve)));
  usage.promised_bytes =
      DiskCopy::get_stored_size(table_.get_undrained_bytes()) + table_.get_undrained_count() * unit_size;
  return usage;
}

// Neither ingest nor repair may take the disk space that the chunks on flash will need. Relocation is bounded by
// flash alone: its chunks wait there until the segments that they replace have left the disks, so it also works after
// repair has used the whole reserve (I12).
Status SpacePolicy::check_capacity(const Volume& volume, SpaceClass space_class, std::uint64_t chunk_bytes) const {
  if (space_class == SpaceClass::kLog || devices_.get_configured_count(pb::TIER_CAPACITY) == 0) return {};
  const CapacityUsage usage = get_capacity_usage();
  if (usage.total_bytes == 0) {
    return make_error(ErrorCode::kFull, "the capacity tier of server {} has no working disk", server_id_);
  }
  if (space_class == SpaceClass::kRepair && volume.is_flash()) return {};
  const std::uint64_t limit_bytes = space_class == SpaceClass::kRepair ? usage.total_bytes : usage.limit_bytes;
  if (usage.used_bytes + usage.promised_bytes + chunk_bytes <= limit_bytes) return {};
  return make_error(ErrorCode::kFull, "the capacity tier of server {} is full: {} used and {} undrained of {}",
                    server_id_, format_size(usage.used_bytes), format_size(usage.promised_bytes),
                    format_size(limit_bytes));
}

Status SpacePolicy::admit_bytes(Volume& volume, SpaceClass space_class, std::uint64_t chunk_bytes,
                                std::uint64_t growth_bytes) {
  RETURN_IF_ERROR(check_capacity(volume, space_class, chunk_bytes));
  if (growth_bytes == 0) return {};
  const std::uint64_t total_bytes = volume.get_total_bytes();
  const std::uint64_t limit_bytes = get_limit_bytes(volume, space_class);
  if (volume.get_used_bytes() + growth_bytes > limit_bytes) {
    return make_error(ErrorCode::kFull, "{} device {} of server {} is full: {} used of {}",
                      volume.is_flash() ? "flash" : "capacity", volume.get_device_id(), server_id_,
                      format_size(volume.get_used_bytes()), format_size(limit_bytes));
  }
  while (volume.get_free_bytes() < growth_bytes + total_bytes / kFreeFlashDivisor && table_.evict_chunk(volume)) {
  }
  return {};
}

Status SpacePolicy::admit_chunk(Volume& volume, SpaceClass space_class) {
  const std::uint64_t reserved_count =
      (volume.get_total_bytes() - get_limit_bytes(volume, space_class)) / volume.get_unit_size();
  while (volume.get_free_copy_count() <= reserved_count) {
    if (table_.evict_chunk(volume)) continue;
    return make_error(ErrorCode::kFull, "device {} of server {} is full: it holds {} chunks", volume.get_device_id(),
                      server_id_, volume.get_copies().size());
  }
  const std::uint64_t headroom_bytes =
      space_class == SpaceClass::kLog ? volume.get_unit_size()
                                      : std::min(get_chunk_size(), volume.get_total_bytes() / kCreationHeadroomDivisor);
  return admit_bytes(volume, space_class, headroom_bytes, headroom_bytes);
}

Result<VolumePointer> SpacePolicy::choose_volume(pb::Tier tier, DeviceId device_id, SpaceClass space_class) {
  std::vector<VolumePointer> candidates = devices_.get_volumes(tier);
  std::erase_if(candidates,
                [&](const VolumePointer& volume) { return !volume->get_status().is_ok() || volume->is_evacuating(); });
  // On flash an open chunk counts as half full. On a disk the writers matter most, since they compete for one head.
  std::ranges::sort(candidates, {}, [&](const VolumePointer& volume) {
    const std::uint64_t open_count = volume->get_usage().open_chunk_count;
    const std::uint64_t expected_bytes = volume->get_used_bytes() + open_count * get_chunk_size() / 2;
    return std::tuple(volume->is_slow(), volume->get_device_id() != device_id, volume->is_flash() ? 0 : open_count,
                      static_cast<double>(expected_bytes) / static_cast<double>(volume->get_total_bytes()),
                      volume->get_device_id());
  });
  Status status = make_error(ErrorCode::kIoError, "server {} has no working {} device", server_id_,
                             tier == pb::TIER_FLASH ? "flash" : "capacity");
  for (const VolumePointer& volume : candidates) {
    status = admit_chunk(*volume, space_class);
    if (status.is_ok()) return volume;
  }
  return status.get_error();
}

bool SpacePolicy::has_repair_space(const Volume& disk, const CapacityUsage& usage) const {
  const std::uint64_t stored_bytes = DiskCopy::get_stored_size(get_chunk_size());
  return disk.get_free_copy_count() > 0 && disk.get_free_bytes() >= stored_bytes &&
         usage.used_bytes + usage.promised_bytes + stored_bytes <= usage.total_bytes;
}

pb::ServerLoad SpacePolicy::get_load() const {
  std::uint64_t flash_total_bytes = 0;
  std::uint64_t flash_used_bytes = 0;
  std::uint64_t flash_chunk_limit = 0;
  for (const VolumePointer& volume : devices_.get_volumes(pb::TIER_FLASH)) {
    if (volume->is_evacuating()) continue;
    const std::uint64_t limit_bytes = get_limit_bytes(*volume, SpaceClass::kIngest);
    flash_total_bytes += limit_bytes;
    flash_chunk_limit += limit_bytes / volume->get_unit_size();
    flash_used_bytes += std::min(volume->get_used_bytes(), limit_bytes);
  }
  const CapacityUsage usage = get_capacity_usage();
  pb::ServerLoad load;
  load.set_server_id(to_integer(server_id_));
  load.set_flash_total_bytes(flash_total_bytes);
  load.set_flash_used_bytes(flash_used_bytes);
  load.set_flash_chunk_limit(flash_chunk_limit);
  load.set_capacity_total_bytes(usage.limit_bytes);
  load.set_lacks_working_disk(usage.total_bytes == 0 && devices_.get_configured_count(pb::TIER_CAPACITY) > 0);
  load.set_capacity_used_bytes(std::min(usage.used_bytes, usage.limit_bytes));
  load.set_open_chunk_count(table_.get_open_count());
  load.set_undrained_bytes(table_.get_undrained_bytes());
  load.set_open_bytes(table_.get_open_bytes());
  for (const VolumePointer& disk : devices_.get_volumes(pb::TIER_CAPACITY)) {
    if (!has_repair_space(*disk, usage)) load.add_full_device_ids(to_integer(disk->get_device_id()));
  }
  return load;
}

}  // namespace paldera
