#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"

namespace paldera {

// Computes parity cells and the checksums of all cells with one load of each data byte (journal/row-encoding.md).
class FusedEncoder {
 public:
  static constexpr std::size_t kMaxParityCount = 4;
  static constexpr std::size_t kMaxDataCount = 32;

  FusedEncoder() = default;
  // `coefficients` has one row of `data_count` elements for each parity cell.
  FusedEncoder(std::span<const std::uint8_t> coefficients, std::size_t data_count);

  // Encodes a prefix of the cells, and returns its size. That is 0 for small cells, for a code beyond the limits above,
  // and on a processor without AVX-512, GFNI and VPCLMULQDQ. Otherwise `checksums` receives the checksums of the k+m
  // prefixes.
  std::size_t encode_prefix(const BufferList& data_cells, const BufferList& parity_cells,
                            std::span<Checksum> checksums) const;

 private:
  std::vector<std::uint64_t> bit_matrices_;  // By data index, then by parity index. Empty if it cannot run.
};

}  // namespace paldera
