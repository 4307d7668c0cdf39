#include "fuse/lock_ranges.h"

namespace paldera::mount {

std::map<std::uint64_t, LockRange>::const_iterator LockRanges::find_first_range(std::uint64_t offset) const {
  const auto next = ranges_.upper_bound(offset);
  return next != ranges_.begin() && std::prev(next)->second.last_offset >= offset ? std::prev(next) : next;
}

std::optional<LockRange> LockRanges::find_conflict(const LockRange& range) const {
  for (auto held = find_first_range(range.first_offset); held != ranges_.end() && held->first <= range.last_offset;
       ++held) {
    if (held->second.is_exclusive || range.is_exclusive) return held->second;
  }
  return std::nullopt;
}

bool LockRanges::erase_range(const LockRange& range) {
  bool was_locked = false;
  for (auto next = find_first_range(range.first_offset); next != ranges_.end() && next->first <= range.last_offset;) {
    const LockRange held = next->second;
    next = ranges_.erase(next);
    if (held.first_offset < range.first_offset) {
      ranges_[held.first_offset] = {held.first_offset, range.first_offset - 1, held.is_exclusive};
    }
    if (held.last_offset > range.last_offset) {
      ranges_[range.last_offset + 1] = {range.last_offset + 1, held.last_offset, held.is_exclusive};
    }
    was_locked = true;
  }
  return was_locked;
}

void LockRanges::insert_range(LockRange range) {
  erase_range(range);
  auto next = ranges_.upper_bound(range.first_offset);
  if (next != ranges_.end() && next->first == range.last_offset + 1 &&
      next->second.is_exclusive == range.is_exclusive) {
    range.last_offset = next->second.last_offset;
    next = ranges_.erase(next);
  }
  if (next != ranges_.begin()) {
    const LockRange& previous = std::prev(next)->second;
    if (previous.last_offset + 1 == range.first_offset && previous.is_exclusive == range.is_exclusive) {
      range.first_offset = previous.first_offset;
    }
  }
  ranges_[range.first_offset] = range;
}

}  // namespace paldera::mount
