#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace paldera::mount {

struct LockRange {
  std::uint64_t first_offset = 0;
  std::uint64_t last_offset = INT64_MAX;
  bool is_exclusive = false;

  bool operator==(const LockRange&) const = default;
};

// The locked bytes of one owner in one file. As in Linux, adjacent ranges of one mode are merged.
class LockRanges {
 public:
  // By their first offsets.
  const std::map<std::uint64_t, LockRange>& get_ranges() const { return ranges_; }
  // The first range that conflicts with another owner's `range`.
  std::optional<LockRange> find_conflict(const LockRange& range) const;
  void insert_range(LockRange range);
  // Returns whether any of the bytes was locked.
  bool erase_range(const LockRange& range);

 private:
  // The first range that ends at or after `offset`.
  std::map<std::uint64_t, LockRange>::const_iterator find_first_range(std::uint64_t offset) const;

  std::map<std::uint64_t, LockRange> ranges_;
};

}  // namespace paldera::mount
