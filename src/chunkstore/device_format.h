#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "base/checksum.h"
#include "base/result.h"
#include "base/units.h"
#include "proto/chunkstore.pb.h"

// The fixed part of the device layout; see docs/disk-format.md.
namespace paldera {

static_assert(std::endian::native == std::endian::little, "stored structs are little-endian");

inline constexpr std::uint32_t kDeviceFormatVersion = 1;
inline constexpr std::uint64_t kMinDeviceBytes = 4 * kMiB;
inline constexpr std::uint64_t kSuperblockCopyCount = 2;
inline constexpr std::uint64_t kJournalHeaderCopyCount = 2;

template <typename T>
  requires std::has_unique_object_representations_v<T>
ByteSpan get_struct_bytes(const T& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof(T)};
}

template <typename T>
T load_struct(const std::uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
void store_struct(std::uint8_t* destination, const T& value) {
  std::memcpy(destination, get_struct_bytes(value).data(), sizeof(T));
}

// Returns a prefix checksum that binds stored bytes to their owner and position, so that bytes that were written for
// anything else fail verification.
Checksum derive_checksum_seed(std::uint64_t owner, std::uint64_t position);
// Stores in the first 8 bytes of `bytes` the checksum of the others.
void store_leading_checksum(std::span<std::uint8_t> bytes, Checksum seed);
bool has_valid_leading_checksum(ByteSpan bytes, Checksum seed);

// Sets the size and geometry fields of `superblock`, whose tier must be set. Requires size_bytes >= kMinDeviceBytes.
void choose_geometry(pb::DeviceSuperblock& superblock, std::uint64_t size_bytes, std::uint64_t chunk_size_bytes);
// The allocation unit of a disk that is neither very small nor larger than 16 TiB.
std::uint64_t get_nominal_disk_unit_size(std::uint64_t chunk_size_bytes);
// Returns one block.
Result<Buffer> encode_superblock(const pb::DeviceSuperblock& superblock);
// Decodes the first intact copy in the first blocks of a device. kChecksumMismatch if there is none.
Result<pb::DeviceSuperblock> decode_superblock(const Buffer& first_blocks);

std::uint64_t get_journal_header_offset(std::uint32_t region_index);
std::uint64_t get_journal_region_offset(const pb::DeviceSuperblock& superblock, std::uint32_t region_index);
std::uint64_t get_unit_offset(const pb::DeviceSuperblock& superblock, std::uint32_t unit_index);

}  // namespace paldera
