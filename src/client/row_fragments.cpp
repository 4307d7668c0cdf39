#include "client/row_fragments.h"

#include <algorithm>
#include <utility>

#include "base/buffer.h"
#include "base/units.h"

namespace paldera {

RowFragments::RowFragments(std::size_t stored_size, const std::vector<std::size_t>& offsets) {
  std::size_t begin = 0;
  for (const std::size_t offset : offsets) fragments_.push_back({.range = {std::exchange(begin, offset), offset}});
  if (stored_size > 0) fragments_.push_back({.range = {begin, stored_size}});
}

void RowFragments::record_write(Range range) {
  for (Fragment& fragment : fragments_) {
    const bool overlaps = range.begin < fragment.range.end && fragment.range.begin < range.end;
    if (!overlaps || fragment.first_change.get_size() > 0) continue;
    fragment.first_change = {std::max(fragment.range.begin, range.begin / kBlockSize * kBlockSize),
                             std::min(fragment.range.end, round_up(range.end, kBlockSize))};
  }
}

std::vector<RowFragments::Range> RowFragments::plan_save(std::size_t row_length, std::size_t full_row_bytes) {
  // Appended bytes absorb small predecessors that are no larger, so a byte is stored a logarithmic number of times.
  Range tail{fragments_.empty() ? 0 : fragments_.back().range.end, row_length};
  while (!fragments_.empty() &&
         fragments_.back().range.get_size() <= std::min(tail.get_size(), 2 * full_row_bytes / kMaxFragmentCount)) {
    tail.begin = fragments_.back().range.begin;
    fragments_.pop_back();
  }
  std::vector<Range> saved_ranges;
  const auto add_saved_range = [&](Range range) {
    if (range.get_size() == 0) return;
    saved_ranges.push_back(range);
    fragments_.push_back({.range = range});
  };
  for (const auto& [range, change] : std::exchange(fragments_, {})) {
    if (change.get_size() == 0) {
      fragments_.push_back({.range = range});
      continue;
    }
    // A header or an index is changed again and again, so it becomes a fragment of its own.
    add_saved_range({range.begin, change.begin});
    add_saved_range(change);
    add_saved_range({change.end, range.end});
  }
  add_saved_range(tail);
  if (fragments_.size() <= kMaxFragmentCount) return saved_ranges;
  *this = RowFragments(row_length);
  return {{0, row_length}};
}

}  // namespace paldera
