#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <cstdint>

#include "base/units.h"

// Scattered overwrites of a file that does not fit in memory would store a whole row each. Such a row is instead stored
// once more as tiles, each an extent, and a later overwrite replaces only its tiles. See journal/random-overwrites.md.
namespace paldera {

// The tiles of a row enter the draft in one mutation, and each has a checksum for each of its `cell_count` cells.
constexpr std::size_t get_tile_bytes(std::size_t row_bytes, std::size_t cell_count) {
  constexpr std::size_t kMinTileBytes = 16 * kKiB;
  return std::max(kMinTileBytes, divide_rounding_up(row_bytes, cell_count <= 64 ? 128 : 32));
}

// Remembers the rows of the latest tile writes of one file.
class TileWriteHistory {
 public:
  void record_write(std::uint64_t row_index) {
    row_indexes_.set_capacity(kWriteCount);
    row_indexes_.push_back(row_index);
  }
  bool is_empty() const { return row_indexes_.empty(); }
  // Further writes to such a row are cheaper in memory.
  bool is_row_busy(std::uint64_t row_index) const {
    return std::ranges::count(row_indexes_, row_index) >= kBusyWriteCount;
  }

 private:
  static constexpr std::size_t kWriteCount = 16;
  static constexpr std::ptrdiff_t kBusyWriteCount = 4;

  boost::circular_buffer<std::uint64_t> row_indexes_;
};

}  // namespace paldera
