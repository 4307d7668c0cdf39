#include "erasure/erasure_code.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <bit>
#include <numeric>

#include "erasure/row_layout.h"
#include "io/random.h"
#include "support/matchers.h"

namespace paldera {
namespace {

Buffer generate_buffer(std::uint64_t seed, std::size_t size) {
  return Buffer::copy_from(SeededRandom(seed).generate_bytes(size));
}

TEST(ErasureCode, RecoversFromEveryLossOfUpToFourCells) {
  const ErasureCode code(10, 4);
  const EncodedRow row = encode_row(code, {generate_buffer(1, 1333)});
  for (std::uint32_t lost_mask = 1; lost_mask < 1U << 14; ++lost_mask) {
    BufferList cells = row.cells;
    std::vector<std::uint32_t> lost_indexes;
    for (std::uint32_t index = 0; index < 14; ++index) {
      if ((lost_mask >> index & 1) == 0) continue;
      cells[index] = {};
      lost_indexes.push_back(index);
    }
    const Result<BufferList> decoded = code.decode_cells(cells, lost_indexes);
    if (std::popcount(lost_mask) > 4) {
      ASSERT_TRUE(has_error(decoded, ErrorCode::kDataLoss));
      continue;
    }
    ASSERT_TRUE(is_ok(decoded));
    for (std::size_t index = 0; index < lost_indexes.size(); ++index) {
      ASSERT_EQ((*decoded)[index].as_string_view(), row.cells[lost_indexes[index]].as_string_view()) << lost_mask;
    }
  }
}

TEST(RowLayout, AnyKCellsOfAnyRowYieldItsBytesAndChecksums) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    SeededRandom random(seed);
    const ErasureCode code(1 + random.generate_below(16), 1 + random.generate_below(8));
    const Buffer data = generate_buffer(seed, 1 + random.generate_below(std::size_t{1} << random.generate_below(20)));
    BufferList pieces;
    for (std::size_t offset = 0; offset < data.size(); offset += pieces.back().size()) {
      pieces.push_back(data.get_slice(offset, random.generate_below(data.size() - offset + 1)));
    }
    EncodedRow row = encode_row(code, pieces);
    RC_ASSERT(row.data_checksum == compute_checksum(data));

    std::vector<std::uint32_t> indexes(code.get_total_count());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::vector<std::uint32_t> lost_indexes = indexes;
    random.shuffle_elements(lost_indexes);
    lost_indexes.resize(code.get_parity_count());
    for (const std::uint32_t index : lost_indexes) row.cells[index] = {};
    const BufferList decoded = *code.decode_cells(row.cells, indexes);
    for (const std::uint32_t index : indexes) RC_ASSERT(compute_checksum(decoded[index]) == row.cell_checksums[index]);
    RC_ASSERT(concatenate_buffers(decoded).as_string_view().starts_with(data.as_string_view()));
  }));
}

// Repair decodes ranges of chunks without knowing where the rows are.
TEST(RowLayout, ConcatenatedRowsFormOneCodeword) {
  const ErasureCode code(3, 3);
  const EncodedRow first = encode_row(code, {generate_buffer(1, 100)});
  const EncodedRow second = encode_row(code, {generate_buffer(2, 70001)});
  BufferList chunks;
  for (std::size_t index = 0; index < 6; ++index) {
    chunks.push_back(concatenate_buffers({first.cells[index], second.cells[index]}));
  }
  const BufferList parity = code.encode_parity({chunks.begin(), chunks.begin() + 3});
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(parity[index].as_string_view(), chunks[3 + index].as_string_view());
  }
}

TEST(RowLayout, SharesTheMemoryOfWholeCells) {
  const Buffer data = generate_buffer(1, 4000);
  EXPECT_EQ(encode_row(ErasureCode(4, 3), {data}).cells[3].data(), data.data() + 3000);
}

}  // namespace
}  // namespace paldera
