#pragma once

#include <cstdint>
#include <string>

#include "base/buffer.h"

namespace paldera {

// CRC-64/XZ, the only checksum of cells, files and device records. The checksum of no bytes is 0.
using Checksum = std::uint64_t;

// Returns the checksum of the bytes covered by `prefix_checksum` followed by `bytes`.
Checksum compute_checksum(ByteSpan bytes, Checksum prefix_checksum = 0);
// The same result. Exposed so that hosts with AVX-512 test the kernel of other hosts.
Checksum compute_checksum_without_avx512(ByteSpan bytes, Checksum prefix_checksum);
// The same for the concatenation of `buffers`.
Checksum compute_checksum(std::span<const Buffer> buffers, Checksum prefix_checksum = 0);
// Returns the checksum of a concatenation from the checksums of its two parts, in O(log second_size).
Checksum combine_checksums(Checksum first, Checksum second, std::uint64_t second_size);
// Returns the checksum of the bytes covered by `prefix_checksum` followed by `zero_count` zero bytes.
Checksum extend_checksum_with_zeros(Checksum prefix_checksum, std::uint64_t zero_count);
// Returns the checksum of the first `prefix_size` of `bytes`, whose checksum is `checksum`. If few bytes follow the
// prefix, it reads only those.
Checksum compute_prefix_checksum(ByteSpan bytes, Checksum checksum, std::size_t prefix_size);
// The largest cell, and the unit in which flash stores and verifies chunks.
inline constexpr std::size_t kChecksumPieceBytes = 256 * 1024;
// Returns the checksum of each kChecksumPieceBytes of `bytes`, and of the rest.
std::vector<Checksum> compute_piece_checksums(ByteSpan bytes);
// 16 lowercase hexadecimal digits.
std::string format_checksum(Checksum checksum);

}  // namespace paldera
