#pragma once

#include <cstddef>
#include <vector>

namespace paldera {

// Decides which parts of an incomplete row are stored in its draft, so that saving a small change stores few bytes. The
// fragments of a row are adjacent from its offset 0, and each is one extent. journal/saving-open-files.md has figures.
class RowFragments {
 public:
  struct Range {
    std::size_t begin = 0;
    std::size_t end = 0;

    std::size_t get_size() const { return end - begin; }
    bool operator==(const Range&) const = default;
  };

  static constexpr std::size_t kMaxFragmentCount = 32;

  // The draft has the first `stored_size` bytes of the row, as extents that begin at 0 and at `offsets`.
  explicit RowFragments(std::size_t stored_size = 0, const std::vector<std::size_t>& offsets = {});

  bool is_empty() const { return fragments_.empty(); }
  void record_write(Range range);
  // Returns the ranges to store, in order, and assumes that they will be. Each replaces the fragments that it covers.
  std::vector<Range> plan_save(std::size_t row_length, std::size_t full_row_bytes);

 private:
  struct Fragment {
    Range range;
    Range first_change;  // Empty if the draft has the present bytes.
  };

  std::vector<Fragment> fragments_;
};

}  // namespace paldera
