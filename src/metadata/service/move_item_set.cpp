#include "metadata/service/move_item_set.h"

#include <algorithm>

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxBlockItemCount = 256;
constexpr std::size_t kGrowthItemCount = 16;

}  // namespace

void MoveItemSet::insert_item(const MoveItem& item) {
  std::vector<MoveItem>& block = std::prev(blocks_.upper_bound(item))->second;
  if (block.size() == block.capacity()) block.reserve(block.size() + kGrowthItemCount);
  const auto position = std::ranges::lower_bound(block, item);
  if (position != block.end() && *position == item) return;
  block.insert(position, item);
  ++item_count_;
  if (block.size() < kMaxBlockItemCount) return;
  const auto middle = block.begin() + kMaxBlockItemCount / 2;
  blocks_.emplace(*middle, std::vector(middle, block.end()));
  block.erase(middle, block.end());
  block.shrink_to_fit();
}

void MoveItemSet::erase_item(const MoveItem& item) {
  filter_block(item, [&](const MoveItem& other) { return other == item; });
}

std::optional<MoveItem> MoveItemSet::find_item(const MoveItem& lower_bound) const {
  const auto next_block = blocks_.upper_bound(lower_bound);
  const std::vector<MoveItem>& block = std::prev(next_block)->second;
  if (const auto position = std::ranges::lower_bound(block, lower_bound); position != block.end()) return *position;
  if (next_block == blocks_.end()) return std::nullopt;
  return next_block->second.front();
}

std::optional<MoveItem> MoveItemSet::filter_block(const MoveItem& cursor,
                                                  const std::function<bool(const MoveItem&)>& is_obsolete) {
  const auto next_block = blocks_.upper_bound(cursor);
  const auto block = std::prev(next_block);
  item_count_ -= std::erase_if(block->second, is_obsolete);
  if (block->second.size() + kGrowthItemCount < block->second.capacity()) block->second.shrink_to_fit();
  if (block->second.empty() && block != blocks_.begin()) blocks_.erase(block);
  if (next_block == blocks_.end()) return std::nullopt;
  return next_block->first;
}

}  // namespace paldera::metadata
