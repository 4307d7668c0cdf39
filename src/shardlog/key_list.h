#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace paldera::shardlog {

// A short sorted list of keys in one allocation, so that a search touches few cache lines.
class KeyList {
 public:
  std::size_t get_count() const { return end_offsets_.size(); }
  std::size_t get_allocated_bytes() const { return bytes_.capacity() + sizeof(Offset) * end_offsets_.capacity(); }
  std::string_view operator[](std::size_t index) const {
    return {bytes_.data() + get_begin_offset(index), bytes_.data() + end_offsets_[index]};
  }

  // The index of the first key that is not less than `key`.
  std::size_t find_index(std::string_view key) const {
    const auto indexes = std::views::iota(std::uint32_t{0}, static_cast<std::uint32_t>(get_count()));
    return std::ranges::partition_point(indexes, [&](std::size_t index) { return (*this)[index] < key; }) -
           indexes.begin();
  }
  bool has_key_at(std::size_t index, std::string_view key) const {
    return index < get_count() && (*this)[index] == key;
  }

  void insert_key(std::size_t index, std::string_view key) {
    const Offset offset = get_begin_offset(index);
    bytes_.insert(offset, key);
    end_offsets_.insert(end_offsets_.begin() + static_cast<std::ptrdiff_t>(index), offset);
    for (Offset& end_offset : std::span(end_offsets_).subspan(index)) end_offset += key.size();
  }
  void append_key(std::string_view key) { insert_key(get_count(), key); }

  void erase_key(std::size_t index) {
    const std::size_t size = (*this)[index].size();
    bytes_.erase(get_begin_offset(index), size);
    end_offsets_.erase(end_offsets_.begin() + static_cast<std::ptrdiff_t>(index));
    for (Offset& end_offset : std::span(end_offsets_).subspan(index)) end_offset -= size;
  }

  // Removes and returns the keys from `index` on.
  KeyList take_tail(std::size_t index) {
    const Offset offset = get_begin_offset(index);
    KeyList tail;
    tail.bytes_ = bytes_.substr(offset);
    tail.end_offsets_.assign(end_offsets_.begin() + static_cast<std::ptrdiff_t>(index), end_offsets_.end());
    for (Offset& end_offset : tail.end_offsets_) end_offset -= offset;
    bytes_.resize(offset);
    end_offsets_.resize(index);
    return tail;
  }

  void release_unused_memory() {
    bytes_.shrink_to_fit();
    end_offsets_.shrink_to_fit();
  }

 private:
  using Offset = std::uint32_t;

  Offset get_begin_offset(std::size_t index) const { return index == 0 ? 0 : end_offsets_[index - 1]; }

  std::string bytes_;
  std::vector<Offset> end_offsets_;
};

}  // namespace paldera::shardlog
