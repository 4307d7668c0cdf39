#include "metadata/service/move_item_set.h"

#include <gtest/gtest.h>

#include <set>

namespace paldera::metadata {
namespace {

TEST(MoveItemSetTest, AgreesWithAStandardSet) {
  MoveItemSet items;
  std::set<MoveItem> expected_items;
  std::uint64_t state = 1;
  const auto generate_item = [&] {
    state = state * 6364136223846793005 + 1442695040888963407;
    return MoveItem{(state >> 20) % 50, (state >> 32) % 8, (state >> 44) % 50};
  };
  for (std::uint64_t step = 1; step <= 50'000; ++step) {
    const MoveItem item = generate_item();
    if (step % 4 == 0) {
      items.erase_item(item);
      expected_items.erase(item);
    } else {
      items.insert_item(item);
      expected_items.insert(item);
    }
    if (step % 5000 == 0) {  // It empties whole blocks, among them the first.
      const auto is_obsolete = [&](const MoveItem& other) { return other.key_hash / 10 % 2 == step / 5000 % 2; };
      for (std::optional cursor = MoveItem{}; cursor;) cursor = items.filter_block(*cursor, is_obsolete);
      std::erase_if(expected_items, is_obsolete);
    }
    const MoveItem bound = generate_item();
    const auto expected = expected_items.lower_bound(bound);
    ASSERT_EQ(items.find_item(bound), expected == expected_items.end() ? std::nullopt : std::optional(*expected));
    ASSERT_EQ(items.get_item_count(), expected_items.size());
  }
}

}  // namespace
}  // namespace paldera::metadata
