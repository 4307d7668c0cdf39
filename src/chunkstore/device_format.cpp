#include "chunkstore/device_format.h"

#include <algorithm>
#include <array>

namespace paldera {
namespace {

constexpr std::array<char, 8> kMagic = {'P', 'A', 'L', 'D', 'E', 'R', 'A', '\0'};
constexpr std::uint64_t kDiskUnitsPerChunk = 64;
constexpr std::uint64_t kMinDiskUnitSize = 8 * kKiB;
constexpr std::uint64_t kMaxUnitSize = 4 * kMiB;
constexpr std::uint64_t kMaxUnitCount = 1U << 22;
// A snapshot has at most two journal records of 48 bytes for each unit.
constexpr std::uint64_t kJournalBytesPerUnit = 128;
constexpr std::uint64_t kJournalExtraBytes = 128 * kKiB;

// The same in every format version.
struct SuperblockEnvelope {
  Checksum checksum;
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t message_size;
};

bool has_valid_geometry(const pb::DeviceSuperblock& superblock) {
  return superblock.device_id() != 0 && pb::Tier_IsValid(superblock.tier()) &&
         std::has_single_bit(superblock.unit_size()) && superblock.unit_size() >= kBlockSize &&
         superblock.unit_size() <= kGiB && superblock.unit_count() > 0 &&
         superblock.journal_block_count() * kBlockSize >= superblock.unit_count() * kJournalBytesPerUnit &&
         get_unit_offset(superblock, superblock.unit_count()) <= superblock.size_bytes();
}

}  // namespace

Checksum derive_checksum_seed(std::uint64_t owner, std::uint64_t position) {
  return compute_checksum(get_struct_bytes(std::array{owner, position}));
}

void store_leading_checksum(std::span<std::uint8_t> bytes, Checksum seed) {
  store_struct(bytes.data(), compute_checksum(bytes.subspan(sizeof(Checksum)), seed));
}

bool has_valid_leading_checksum(ByteSpan bytes, Checksum seed) {
  return load_struct<Checksum>(bytes.data()) == compute_checksum(bytes.subspan(sizeof(Checksum)), seed);
}

void choose_geometry(pb::DeviceSuperblock& superblock, std::uint64_t size_bytes, std::uint64_t chunk_size_bytes) {
  // Flash has larger units, because every allocation adds a journal write to an append.
  const bool is_flash = superblock.tier() == pb::TIER_FLASH;
  const std::uint64_t scaled_size =
      std::bit_floor(std::min(chunk_size_bytes / (is_flash ? 4 : kDiskUnitsPerChunk), size_bytes / 2048));
  const std::uint64_t unit_size =
      std::max(std::clamp(scaled_size, is_flash ? 16 * kKiB : kMinDiskUnitSize, kMaxUnitSize),
               std::bit_ceil(divide_rounding_up(size_bytes, kMaxUnitCount)));
  superblock.set_size_bytes(size_bytes);
  superblock.set_unit_size(unit_size);
  superblock.set_journal_block_count(
      divide_rounding_up(size_bytes / unit_size * kJournalBytesPerUnit + kJournalExtraBytes, kBlockSize));
  // The last block is never written, so no write can restore the size of a truncated file.
  superblock.set_unit_count((size_bytes - kBlockSize - get_unit_offset(superblock, 0)) / unit_size);
}

std::uint64_t get_nominal_disk_unit_size(std::uint64_t chunk_size_bytes) {
  return std::clamp(std::bit_floor(chunk_size_bytes / kDiskUnitsPerChunk), kMinDiskUnitSize, kMaxUnitSize);
}

Result<Buffer> encode_superblock(const pb::DeviceSuperblock& superblock) {
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  const std::size_t message_size = superblock.ByteSizeLong();
  if (message_size > kBlockSize - sizeof(SuperblockEnvelope)) {
    return make_error(ErrorCode::kLimitExceeded, "cluster_id and site_name exceed the superblock's {} bytes",
                      kBlockSize);
  }
  store_struct(block.data(),
               SuperblockEnvelope{0, kMagic, kDeviceFormatVersion, static_cast<std::uint32_t>(message_size)});
  superblock.SerializeWithCachedSizesToArray(block.data() + sizeof(SuperblockEnvelope));
  store_leading_checksum({block.data(), kBlockSize}, 0);
  return block;
}

Result<pb::DeviceSuperblock> decode_superblock(const Buffer& first_blocks) {
  for (std::uint64_t index = 0; index < kSuperblockCopyCount; ++index) {
    const ByteSpan block = ByteSpan(first_blocks).subspan(index * kBlockSize, kBlockSize);
    const auto envelope = load_struct<SuperblockEnvelope>(block.data());
    if (envelope.magic != kMagic || !has_valid_leading_checksum(block, 0)) continue;
    if (envelope.version != kDeviceFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "has format version {}; this program supports version {}",
                        envelope.version, kDeviceFormatVersion);
    }
    pb::DeviceSuperblock superblock;
    if (envelope.message_size <= kBlockSize - sizeof(envelope) &&
        superblock.ParseFromArray(block.data() + sizeof(envelope), static_cast<int>(envelope.message_size)) &&
        has_valid_geometry(superblock)) {
      return superblock;
    }
  }
  return Error{ErrorCode::kChecksumMismatch, "has no valid superblock"};
}

std::uint64_t get_journal_header_offset(std::uint32_t region_index) {
  return (kSuperblockCopyCount + region_index * kJournalHeaderCopyCount) * kBlockSize;
}

std::uint64_t get_journal_region_offset(const pb::DeviceSuperblock& superblock, std::uint32_t region_index) {
  return get_journal_header_offset(2) + std::uint64_t{region_index} * superblock.journal_block_count() * kBlockSize;
}

std::uint64_t get_unit_offset(const pb::DeviceSuperblock& superblock, std::uint32_t unit_index) {
  return round_up(get_journal_region_offset(superblock, 2), superblock.unit_size()) +
         unit_index * superblock.unit_size();
}

}  // namespace paldera
