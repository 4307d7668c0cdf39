#include "base/checksum.h"

#include <fmt/core.h>
#include <isa-l/crc64.h>

#include <algorithm>
#include <array>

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

}  // namespace

Checksum compute_checksum(ByteSpan bytes, Checksum prefix_checksum) {
  return bytes.empty() ? prefix_checksum : crc64_ecma_refl(prefix_checksum, bytes.data(), bytes.size());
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

std::vector<Checksum> compute_piece_checksums(ByteSpan bytes) {
  std::vector<Checksum> checksums;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kChecksumPieceBytes) {
    checksums.push_back(compute_checksum(bytes.subspan(offset, std::min(kChecksumPieceBytes, bytes.size() - offset))));
  }
  return checksums;
}

std::string format_checksum(Checksum checksum) { return fmt::format("{:016x}", checksum); }

}  // namespace paldera
