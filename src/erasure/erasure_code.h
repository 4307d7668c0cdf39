#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/result.h"

namespace paldera {

// A systematic, bytewise Reed-Solomon code. All cells of one call have the same size, which may be any size.
class ErasureCode {
 public:
  static constexpr std::uint32_t kMaxTotalCount = 255;

  ErasureCode(std::uint32_t data_count, std::uint32_t parity_count);

  std::uint32_t get_data_count() const { return data_count_; }
  std::uint32_t get_parity_count() const { return parity_count_; }
  std::uint32_t get_total_count() const { return data_count_ + parity_count_; }

  // Returns the m parity cells of k data cells. `checksums`, if given, receives those of all k+m cells.
  BufferList encode_parity(const BufferList& data_cells, std::vector<Checksum>* checksums = nullptr) const;
  // `cells` has k+m elements, empty where a cell is missing. Returns the cells at `indexes`, data or parity, or
  // kDataLoss if fewer than k are present.
  Result<BufferList> decode_cells(const BufferList& cells, const std::vector<std::uint32_t>& indexes) const;

 private:
  std::uint32_t data_count_;
  std::uint32_t parity_count_;
  std::vector<std::uint8_t> matrix_;
  std::vector<std::uint8_t> encode_tables_;
};

}  // namespace paldera
