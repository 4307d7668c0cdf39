#include "io/etcd_value.h"

#include <gtest/gtest.h>

#include "support/matchers.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

TEST(EtcdValue, NoFlippedBitChangesTheValueUnnoticed) {
  SimulatedWorld world;
  const CoordinatorEntry stored{"key", encode_etcd_value("key", "value", world.get_random())};
  EXPECT_FALSE(is_etcd_value_damaged(stored));
  EXPECT_TRUE(is_etcd_value_damaged({"kez", stored.value}));
  for (std::size_t bit_index = 0; bit_index < 8 * stored.value.size(); ++bit_index) {
    CoordinatorEntry damaged = stored;
    damaged.value[bit_index / 8] = static_cast<char>(damaged.value[bit_index / 8] ^ (1 << (bit_index % 8)));
    const Result<CoordinatorEntry> decoded = decode_etcd_value(damaged);
    EXPECT_TRUE(is_etcd_value_damaged(damaged) || !decoded.is_ok() || decoded->value == "value") << bit_index;
  }
}

TEST(EtcdValue, HasTheLayoutOfEarlierVersions) {
  SimulatedWorld world;
  const CoordinatorEntry earlier{"key", '\1' + world.get_random().generate_bytes(12) + "value"};
  EXPECT_FALSE(is_etcd_value_damaged(earlier));
  EXPECT_EQ(require_value(decode_etcd_value(earlier)).value, "value");
  EXPECT_EQ(encode_etcd_value("key", "value", world.get_random()).substr(13), "value");
}

}  // namespace
}  // namespace paldera
