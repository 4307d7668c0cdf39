#include "fuse/lock_ranges.h"

#include <gtest/gtest.h>

#include <array>

#include "io/random.h"

namespace paldera::mount {
namespace {

constexpr std::uint64_t kByteCount = 24;
// Whether each byte is locked exclusively; unset if it is not locked.
using ByteModes = std::array<std::optional<bool>, kByteCount>;

std::map<std::uint64_t, LockRange> list_maximal_ranges(const ByteModes& modes) {
  std::map<std::uint64_t, LockRange> ranges;
  for (std::uint64_t offset = 0; offset < kByteCount; ++offset) {
    const std::optional<bool> mode = modes[offset];
    if (!mode) continue;
    if (offset == 0 || modes[offset - 1] != mode) ranges[offset] = {offset, offset, *mode};
    ranges.rbegin()->second.last_offset = offset;
  }
  return ranges;
}

TEST(LockRangesTest, RangesAreTheMaximalRunsOfOneMode) {
  SeededRandom random(1);
  LockRanges ranges;
  ByteModes modes;
  for (int step = 0; step < 10000; ++step) {
    const std::uint64_t first_offset = random.generate_below(kByteCount);
    const std::uint64_t last_offset = std::min(kByteCount - 1, first_offset + random.generate_below(6));
    const LockRange range{first_offset, last_offset, random.generate_below(2) == 0};
    const bool is_release = random.generate_below(3) == 0;
    bool has_conflict = false;
    for (std::uint64_t offset = first_offset; offset <= last_offset; ++offset) {
      has_conflict |= modes[offset] == true || (modes[offset] == false && range.is_exclusive);
      modes[offset] = is_release ? std::nullopt : std::optional(range.is_exclusive);
    }
    ASSERT_EQ(ranges.find_conflict(range).has_value(), has_conflict) << "step=" << step;
    is_release ? static_cast<void>(ranges.erase_range(range)) : ranges.insert_range(range);
    ASSERT_EQ(ranges.get_ranges(), list_maximal_ranges(modes)) << "step=" << step;
  }
}

}  // namespace
}  // namespace paldera::mount
