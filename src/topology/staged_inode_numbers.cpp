#include "topology/staged_inode_numbers.h"

#include "base/checksum.h"
#include "base/checksum_period.h"
#include "io/random.h"

namespace paldera {
namespace {

// One in 2^26 other numbers passes for that of a lower id. It is then changed too, in the same way on every host.
constexpr std::uint64_t kMaxFormat2StagedId = std::uint64_t{1} << 36;

// The seed of the SeededRandom whose first value is `value`. The factors are the inverses of its own modulo 2^64.
std::uint64_t recover_seed(std::uint64_t value) {
  value = (value ^ value >> 31 ^ value >> 62) * 0x319642b2d24d8ec3;
  value = (value ^ value >> 27 ^ value >> 54) * 0x96de1b173f119089;
  return (value ^ value >> 30 ^ value >> 60) - 0x9e3779b97f4a7c15;
}

}  // namespace

std::uint64_t compute_staged_inode_number(std::string_view dataset_path, std::uint64_t staged_id,
                                          std::uint32_t format_version, std::int64_t creation_unix_ns) {
  // A CRC is linear, so as its seed an id can cancel the difference between two paths.
  const ByteSpan path_bytes = as_byte_span(dataset_path);
  SeededRandom mixer(format_version >= 3 ? SeededRandom(compute_checksum(path_bytes)).generate_uint64() + staged_id
                                         : compute_checksum(path_bytes, staged_id));
  std::uint64_t value = mixer.generate_uint64();
  if (format_version >= 4) value = SeededRandom(value + creation_unix_ns).generate_uint64();
  // Some programs take an inode number for a signed integer.
  return value >> 1 | 2;
}

// A finished entry has no staged id, so it is recovered from the number, which lacks bits 0 and 2 of the mixer's value.
std::uint64_t upgrade_inode_number(std::string_view dataset_path, std::uint64_t stored_number) {
  const Checksum path_checksum = compute_checksum(as_byte_span(dataset_path));
  for (const std::uint64_t lost_bits : {0, 1, 4, 5}) {
    const std::uint64_t seed = recover_seed(stored_number << 1 ^ lost_bits);
    const std::uint64_t staged_id =
        combine_checksums(seed ^ path_checksum, 0, kChecksumPeriodBytes - dataset_path.size());
    if (staged_id < kMaxFormat2StagedId && compute_staged_inode_number(dataset_path, staged_id, 2) == stored_number) {
      return compute_staged_inode_number(dataset_path, staged_id, 3);
    }
  }
  return stored_number;
}

}  // namespace paldera
