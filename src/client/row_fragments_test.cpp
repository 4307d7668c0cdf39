#include "client/row_fragments.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace paldera {
namespace {

constexpr std::size_t kRowBytes = 2560 * kKiB;

// The bytes that are stored while a row grows by `append_bytes` between two saves.
std::size_t count_saved_bytes(std::size_t append_bytes, bool changes_header) {
  RowFragments fragments;
  std::size_t saved_bytes = 0;
  for (std::size_t length = append_bytes; length <= kRowBytes; length += append_bytes) {
    fragments.record_write({length - append_bytes, length});
    if (changes_header) fragments.record_write({0, 96});
    for (const RowFragments::Range& range : fragments.plan_save(length, kRowBytes)) saved_bytes += range.get_size();
  }
  return saved_bytes;
}

TEST(RowFragments, ASlowlyGrowingRowIsStoredOnlyAFewTimes) {
  for (const std::size_t append_bytes : {1 * kKiB, 20 * kKiB, 500 * kKiB}) {
    const std::size_t header_bytes = kRowBytes / append_bytes * 4 * kKiB;
    EXPECT_LT(count_saved_bytes(append_bytes, false), 6 * kRowBytes) << append_bytes;
    EXPECT_LT(count_saved_bytes(append_bytes, true), 6 * kRowBytes + header_bytes) << append_bytes;
  }
}

TEST(RowFragments, ARepeatedChangeStoresOnlyItsBlock) {
  RowFragments fragments(kRowBytes);
  fragments.record_write({5000, 5010});
  EXPECT_EQ(fragments.plan_save(kRowBytes, kRowBytes).size(), 3);
  fragments.record_write({5000, 5010});
  EXPECT_EQ(fragments.plan_save(kRowBytes, kRowBytes), (std::vector<RowFragments::Range>{{4096, 8192}}));
  EXPECT_TRUE(fragments.plan_save(kRowBytes, kRowBytes).empty());
}

}  // namespace
}  // namespace paldera
