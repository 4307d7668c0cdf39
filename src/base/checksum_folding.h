#pragma once

#include <cstddef>
#include <cstdint>

// The arithmetic of CRC-64/XZ, for the kernels that compute it. Polynomials over GF(2) are bit-reflected: bit 63 is the
// coefficient of x^0.
namespace paldera::crc64 {

inline constexpr std::uint64_t kPolynomial = 0xc96c5795d7870f42;
inline constexpr std::uint64_t kOne = std::uint64_t{1} << 63;

constexpr std::uint64_t multiply_by_x(std::uint64_t polynomial) {
  return (polynomial >> 1) ^ (kPolynomial & (0 - (polynomial & 1)));
}

// Returns x^exponent.
constexpr std::int64_t compute_power(std::size_t exponent) {
  std::uint64_t power = kOne;
  for (; exponent > 0; --exponent) power = multiply_by_x(power);
  return static_cast<std::int64_t>(power);
}

// The carry-less factors of the two halves of a 128-bit lane that multiply it by x^(8 * kFoldBytes). The product of two
// reflected polynomials has an extra factor of x.
template <std::size_t kFoldBytes>
inline constexpr std::int64_t kLowFoldFactor = compute_power(8 * kFoldBytes + 63);
template <std::size_t kFoldBytes>
inline constexpr std::int64_t kHighFoldFactor = compute_power(8 * kFoldBytes - 1);

}  // namespace paldera::crc64
