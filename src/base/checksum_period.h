#pragma once

#include <cstdint>

namespace paldera {

// x^8 has this order modulo the polynomial of CRC-64/XZ, so a shift by this many bytes changes no remainder.
inline constexpr std::uint64_t kChecksumPeriodBytes = std::uint64_t{32767} * 131071;

}  // namespace paldera
