#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <cstdint>

#include "base/units.h"

// Scattered overwrites of a file that does not fit in memory would store a whole row each. Such a row is instead stored
// once more as tiles, each an extent, and a later overwrite replaces only its tiles. See journal/random-overwrites.md.
namespace paldera {

inline constexpr std::size_t kTilesPerRow = 32;

constexpr std::size_t get_tile_bytes(std::size_t row_bytes) { return divide_rounding_up(row_bytes, kTilesPerRow); }

// Remembers the rows of the latest tile writes of one file.
class TileWriteHistory {
 public:
  void record_write(std::uint64_t row_index) {
    row_indexes_.set_capacity(kWriteCount);
    row_indexes_.push_back(row_index);
  }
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
