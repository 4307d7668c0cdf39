#include "base/checksum.h"

#include <fmt/core.h>
#include <isa-l/crc64.h>

#include <algorithm>
#include <array>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace paldera {
namespace {

// Polynomials over GF(2) are bit-reflected: bit 63 is the coefficient of x^0.
constexpr std::uint64_t kPolynomial = 0xc96c5795d7870f42;
constexpr std::uint64_t kOne = std::uint64_t{1} << 63;

constexpr std::uint64_t multiply_polynomials(std::uint64_t left, std::uint64_t right) {
  std::uint64_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= right & (0 - (left >> 63));
    right = (right >> 1) ^ (kPolynomial & (0 - (right & 1)));
  }
  return product;
}

// kShiftFactors[i][j] is x^(8 * j * 256^i): the factor that shifts a remainder by j * 256^i bytes.
const auto kShiftFactors = [] {
  std::array<std::array<std::uint64_t, 256>, 8> factors{};
  std::uint64_t step = kOne >> 8;
  for (auto& row : factors) {
    std::uint64_t power = kOne;
    for (std::uint64_t& factor : row) {
      factor = power;
      power = multiply_polynomials(power, step);
    }
    step = power;
  }
  return factors;
}();

std::uint64_t shift_remainder(std::uint64_t remainder, std::uint64_t byte_count) {
  for (std::size_t index = 0; byte_count != 0 && remainder != 0; ++index, byte_count >>= 8) {
    remainder = multiply_polynomials(kShiftFactors[index][byte_count & 0xff], remainder);
  }
  return remainder;
}

Checksum compute_with_library(ByteSpan bytes, Checksum prefix_checksum) {
  return bytes.empty() ? prefix_checksum : crc64_ecma_refl(prefix_checksum, bytes.data(), bytes.size());
}

#ifdef __x86_64__

constexpr std::size_t kVectorCount = 4;
constexpr std::size_t kFoldBytes = kVectorCount * sizeof(__m256i);
constexpr std::size_t kMinFoldedBytes = 1024;
// The processor's own prefetcher stops at the end of each page.
constexpr std::size_t kPrefetchDistanceBytes = 1024;
constexpr std::size_t kCacheLineBytes = 64;

// Returns x^exponent.
constexpr std::int64_t compute_power(std::size_t exponent) {
  std::uint64_t power = kOne;
  for (; exponent > 0; --exponent) power = multiply_polynomials(kOne >> 1, power);
  return static_cast<std::int64_t>(power);
}

// Multiplies each 128-bit lane by x^(8 * kFoldBytes) and adds the next block, which keeps the remainder. The library
// then reduces the last block.
__attribute__((target("avx2,vpclmulqdq"))) Checksum compute_by_folding(ByteSpan bytes, Checksum prefix_checksum) {
  // The product of two reflected polynomials has an extra factor of x.
  constexpr std::int64_t kLowFactor = compute_power(8 * kFoldBytes + 63);
  constexpr std::int64_t kHighFactor = compute_power(8 * kFoldBytes - 1);
  const __m256i factors = _mm256_set_epi64x(kHighFactor, kLowFactor, kHighFactor, kLowFactor);
  const auto* input = reinterpret_cast<const __m256i_u*>(bytes.data());
  __m256i sums[kVectorCount];
  for (__m256i& sum : sums) sum = _mm256_loadu_si256(input++);
  sums[0] ^= _mm256_set_epi64x(0, 0, 0, static_cast<std::int64_t>(~prefix_checksum));
  for (std::size_t offset = kFoldBytes; offset + kFoldBytes <= bytes.size(); offset += kFoldBytes) {
    const std::uint8_t* const later_block =
        &bytes[std::min(offset + kPrefetchDistanceBytes, bytes.size() - kFoldBytes)];
    __builtin_prefetch(later_block);
    __builtin_prefetch(later_block + kCacheLineBytes);
    for (__m256i& sum : sums) {
      sum = _mm256_clmulepi64_epi128(sum, factors, 0x00) ^ _mm256_clmulepi64_epi128(sum, factors, 0x11) ^
            _mm256_loadu_si256(input++);
    }
  }
  const Checksum checksum =
      compute_with_library({reinterpret_cast<const std::uint8_t*>(sums), kFoldBytes}, ~Checksum{0});
  return compute_with_library(bytes.last(bytes.size() % kFoldBytes), checksum);
}

#endif

}  // namespace

Checksum compute_checksum_without_avx512(ByteSpan bytes, Checksum prefix_checksum) {
#ifdef __x86_64__
  if (bytes.size() >= kMinFoldedBytes && __builtin_cpu_supports("vpclmulqdq") && __builtin_cpu_supports("avx2")) {
    return compute_by_folding(bytes, prefix_checksum);
  }
#endif
  return compute_with_library(bytes, prefix_checksum);
}

Checksum compute_checksum(ByteSpan bytes, Checksum prefix_checksum) {
#ifdef __x86_64__
  // ISA-L 2.30 has kernels of 128 and 512 bits, but none of 256 (journal/bulk-path-cpu.md).
  if (!__builtin_cpu_supports("avx512f")) return compute_checksum_without_avx512(bytes, prefix_checksum);
#endif
  return compute_with_library(bytes, prefix_checksum);
}

Checksum compute_checksum(std::span<const Buffer> buffers, Checksum prefix_checksum) {
  for (const Buffer& buffer : buffers) prefix_checksum = compute_checksum(buffer, prefix_checksum);
  return prefix_checksum;
}

Checksum combine_checksums(Checksum first, Checksum second, std::uint64_t second_size) {
  return shift_remainder(first, second_size) ^ second;
}

Checksum extend_checksum_with_zeros(Checksum prefix_checksum, std::uint64_t zero_count) {
  return ~shift_remainder(~prefix_checksum, zero_count);
}

Checksum compute_prefix_checksum(ByteSpan bytes, Checksum checksum, std::size_t prefix_size) {
  // Removing one byte takes about as long as checksumming this many.
  constexpr std::size_t kRemovalCostBytes = 256;
  if ((bytes.size() - prefix_size) * kRemovalCostBytes > prefix_size) return compute_checksum(bytes.first(prefix_size));
  // Runs the division backwards, one bit at a time.
  std::uint64_t remainder = ~checksum;
  for (std::size_t size = bytes.size(); size > prefix_size; --size) {
    for (int bit = 0; bit < 8; ++bit) {
      remainder = (remainder & kOne) != 0 ? (remainder ^ kPolynomial) << 1 | 1 : remainder << 1;
    }
    remainder ^= bytes[size - 1];
  }
  return ~remainder;
}

std::vector<Checksum> compute_piece_checksums(ByteSpan bytes) {
  std::vector<Checksum> checksums;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kChecksumPieceBytes) {
    checksums.push_back(compute_checksum(bytes.subspan(offset, std::min(kChecksumPieceBytes, bytes.size() - offset))));
  }
  return checksums;
}

std::string format_checksum(Checksum checksum) { return fmt::format("{:016x}", checksum); }

}  // namespace paldera
