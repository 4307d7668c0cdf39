#include "chunkstore/backing_reserve.h"

#include <algorithm>

#include "chunkstore/device_format.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMaxReserveBytes = 8 * kMiB;
constexpr std::uint64_t kDeviceSizeDivisor = 16;
// Small, because any other program may take what the repeated write leaves.
constexpr std::uint64_t kMinReleaseBytes = 32 * kKiB;

std::uint64_t choose_reserve_size(const pb::DeviceSuperblock& superblock) {
  if (superblock.tier() != pb::TIER_FLASH) return 0;
  return std::min(kMaxReserveBytes, superblock.unit_count() / kDeviceSizeDivisor * superblock.unit_size());
}

}  // namespace

BackingReserve::BackingReserve(Device& device, const pb::DeviceSuperblock& superblock, UnitAllocator& allocator)
    : device_(device),
      superblock_(superblock),
      allocator_(allocator),
      size_bytes_(choose_reserve_size(superblock)),
      offset_(get_unit_offset(superblock, superblock.unit_count()) - size_bytes_) {}

Task<void> BackingReserve::restore_space() {
  if (is_complete_ || size_bytes_ == 0) co_return;
  const Semaphore::Permit permit = co_await mutex_.acquire_permit();
  is_complete_ = (co_await device_.reserve_blocks(offset_, size_bytes_)).is_ok();
  if (is_complete_) released_bytes_ = 0;
}

Task<bool> BackingReserve::release_space(std::uint64_t size) {
  const Semaphore::Permit permit = co_await mutex_.acquire_permit();
  is_complete_ = false;
  while (released_bytes_ < size_bytes_) {
    const std::uint64_t offset = offset_ + released_bytes_;
    const auto unit_index =
        static_cast<std::uint32_t>((offset - get_unit_offset(superblock_, 0)) / superblock_.unit_size());
    const std::uint64_t step_size =
        std::min(std::max(size, kMinReleaseBytes), get_unit_offset(superblock_, unit_index + 1) - offset);
    released_bytes_ += step_size;
    // The claim skips a unit that holds data, and keeps the unit from receiving any during the discard.
    if (!allocator_.claim_range({unit_index, 1})) continue;
    // A discard whose caller is cancelled may still take effect, so its unit then stays claimed.
    const Status status = co_await device_.discard_blocks(offset, step_size);
    allocator_.release_range({unit_index, 1});
    co_return status.is_ok();
  }
  co_return false;
}

}  // namespace paldera
