#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

namespace paldera::metadata {

// An event that may concern the target of a move.
struct MoveItem {
  std::uint64_t key_hash = 0;  // See compute_move_hash().
  std::uint64_t dataset_id = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const MoveItem&) const = default;
};

// An ordered set in sorted blocks, which needs 40% of the memory of a std::set.
class MoveItemSet {
 public:
  std::size_t get_item_count() const { return item_count_; }
  void insert_item(const MoveItem& item);
  void erase_item(const MoveItem& item);
  // The first item that is not less than `lower_bound`.
  std::optional<MoveItem> find_item(const MoveItem& lower_bound) const;
  // Filters the block that covers `cursor`. Returns the cursor of the next block, or nothing after the last one.
  std::optional<MoveItem> filter_block(const MoveItem& cursor, const std::function<bool(const MoveItem&)>& is_obsolete);

 private:
  // By the lower bound of their items. Only the first block, whose bound is the minimum, can be empty.
  std::map<MoveItem, std::vector<MoveItem>> blocks_{{MoveItem{}, {}}};
  std::size_t item_count_ = 0;
};

}  // namespace paldera::metadata
