#include "shardlog/digest_tree.h"

#include <gmock/gmock.h>

#include "support/simulated_world.h"

namespace paldera::shardlog {
namespace {

constexpr ShardId kShardId{3};
constexpr std::uint64_t kCacheBytes = 16 * kKiB;
constexpr std::uint64_t kKeySpaceSize = 6000;
using Contents = SimulatedStore::Contents;

class DigestTreeTest : public testing::Test {
 protected:
  std::string choose_key() { return fmt::format("{:05}", random_.generate_below(kKeySpaceSize)); }

  // Scattered changes, and a run of adjacent ones that fills or empties whole buckets.
  void change_keys() {
    KeyValueChanges changes;
    const auto make_value = [&](bool erases) {
      return erases ? std::nullopt : std::optional(random_.generate_bytes(random_.generate_below(20)));
    };
    for (int count = 0; count < 10; ++count) changes[choose_key()] = make_value(count % 2 == 0);
    const bool erases_run = random_.generate_below(3) == 0;
    const std::uint64_t first_index = random_.generate_below(kKeySpaceSize);
    const std::uint64_t end_index = first_index + random_.generate_below(2 << random_.generate_below(11));
    for (std::uint64_t index = first_index; index < std::min(end_index, kKeySpaceSize); ++index) {
      changes[fmt::format("{:05}", index)] = make_value(erases_run);
    }
    for (const auto& [key, value] : changes) {
      model_.erase(key);
      if (value) model_[key] = *value;
    }
    store_.apply_changes(tree_.prepare_changes(changes));
  }

  pb::ReplicaPosition get_root() const {
    pb::ReplicaPosition position;
    tree_.save_root(position);
    return position;
  }

  Digest compute_model_digest() const {
    Digest digest;
    for (const auto& [key, value] : model_) digest += compute_key_digest(key, value);
    return digest;
  }

  // Returns false if a read differs from the model without a report of damage.
  bool check_reads(const std::string& begin, const std::string& end) {
    const auto expected = model_.find(begin);
    const bool is_value_equal =
        tree_.get_value(begin) == (expected == model_.end() ? std::nullopt : std::optional(expected->second));
    if (!is_value_equal && damage_count_ == 0) return false;
    Contents scanned;
    tree_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      return scanned.emplace(key, value).second && tree_.get_value(key) == value;
    });
    return damage_count_ > 0 ||
           scanned == Contents(model_.lower_bound(begin), model_.lower_bound(std::max(begin, end)));
  }

  SimulatedWorld world_;
  SimulatedStore& store_ = world_.get_host("host").get_store();
  SeededRandom random_{1};
  BucketCache cache_{kCacheBytes};
  int damage_count_ = 0;
  DigestTree tree_{store_, kShardId, cache_, [this](const Error& /*cause*/) { ++damage_count_; }};
  Contents model_;
};

TEST_F(DigestTreeTest, MatchesAMapWithABoundedCache) {
  for (int round = 0; round < 600; ++round) {
    change_keys();
    if (round % 7 == 0) tree_.load_root(get_root());
    ASSERT_TRUE(check_reads(choose_key(), choose_key()));
    ASSERT_EQ(tree_.get_digest(), compute_model_digest());
    tree_.get_value(choose_key());
    ASSERT_LT(cache_.get_size_bytes(), 2 * kCacheBytes);
  }
  EXPECT_EQ(damage_count_, 0);
  EXPECT_GE(get_root().tree_height(), 2);

  KeyValueChanges erasures;
  for (const auto& [key, value] : model_) erasures[key] = std::nullopt;
  store_.apply_changes(tree_.prepare_changes(erasures));
  EXPECT_EQ(store_.get_contents().size(), get_root().tree_height());
}

TEST_F(DigestTreeTest, ReportsEveryWrongReadOfDroppedAlteredOrRestoredKeys) {
  for (int round = 0; round < 50; ++round) change_keys();
  const Contents old_contents = store_.get_contents();
  for (int round = 0; round < 20; ++round) change_keys();
  const Contents contents = store_.get_contents();
  int detection_count = 0;
  for (int round = 0; round < 400; ++round) {
    store_.replace_contents(contents);
    tree_.load_root(get_root());
    damage_count_ = 0;
    const std::string key = choose_key();
    if (round % 3 == 0) tree_.get_value(key);  // The fault follows the verification of the bucket.
    const std::string begin = round % 2 == 0 ? make_store_key(KeyType::kState, kShardId) + key
                                             : std::next(contents.begin(), round % 200)->first;
    const auto first = contents.lower_bound(begin);
    if (first == contents.end()) continue;
    const std::string end = first->first + (round % 5 == 0 ? "z" : std::string(1, '\0'));
    switch (random_.generate_below(5)) {
      case 0:
        store_.drop_range(begin, end);
        break;
      case 1:
        store_.hide_range_from_scans(begin, make_store_end_key(KeyType::kState, kShardId));
        break;
      case 2:
        store_.flip_value_bit(first->first, random_.generate_uint64());
        break;
      case 3:
        store_.apply_changes({{first->first + "+", first->second}});
        break;
      default:
        // The keys and the records of their buckets are restored together, as if a newer table file was skipped.
        store_.replace_contents(old_contents);
    }
    ASSERT_TRUE(check_reads(key, "z") && check_reads("", "z")) << "round " << round;
    detection_count += damage_count_ > 0 ? 1 : 0;
  }
  EXPECT_GT(detection_count, 300);
}

TEST_F(DigestTreeTest, RecentValueIsNotReturnedAfterAChangeOrForAnotherTree) {
  DigestTree other_tree(store_, ShardId{4}, cache_, [this](const Error& /*cause*/) { ++damage_count_; });
  store_.apply_changes(other_tree.prepare_changes({{"key", "other"}}));
  for (const std::optional<std::string>& value : std::vector<std::optional<std::string>>{"a", "b", {}, "a"}) {
    store_.apply_changes(tree_.prepare_changes({{"key", value}}));
    EXPECT_EQ(tree_.get_value("key"), value);
    if (value == "b") EXPECT_EQ(other_tree.get_value("key"), "other");
  }
  EXPECT_EQ(damage_count_, 0);
}

// The cache has space for the hashes of all keys, but not for the keys.
class HashOnlyLeafTest : public DigestTreeTest {
 protected:
  static constexpr int kKeyCount = 320;

  HashOnlyLeafTest() {
    KeyValueChanges changes;
    for (int index = 0; index < kKeyCount; ++index) changes[make_key(index)] = "old";
    store_.apply_changes(tree_.prepare_changes(changes));
    old_contents_ = store_.get_contents();
    for (auto& [key, value] : changes) value = "new";
    store_.apply_changes(tree_.prepare_changes(changes));
    for (int pass = 0; pass < 3; ++pass) EXPECT_EQ(count_current_values(), kKeyCount);
  }

  static std::string make_key(int index) { return fmt::format("{:0100}", index); }
  int count_current_values() {
    int count = 0;
    for (int index = 0; index < kKeyCount; ++index) count += tree_.get_value(make_key(index)) == "new" ? 1 : 0;
    return count;
  }

  Contents old_contents_;
};

TEST_F(HashOnlyLeafTest, ProvesValuesWithoutAScan) {
  store_.hide_range_from_scans("", "z");
  EXPECT_EQ(count_current_values(), kKeyCount);
  EXPECT_EQ(damage_count_, 0);
}

TEST_F(HashOnlyLeafTest, ReportsRestoredAndDroppedValues) {
  for (const Contents& contents : {old_contents_, Contents()}) {
    store_.replace_contents(contents);
    for (int index = 0; index < kKeyCount; ++index) {
      damage_count_ = 0;
      const std::optional<std::string> value = tree_.get_value(make_key(index));
      ASSERT_EQ(value, damage_count_ == 0 ? std::optional<std::string>("new") : std::nullopt) << "index " << index;
    }
  }
}

TEST_F(DigestTreeTest, MigratesKeysOfFormat1WhileTheyChange) {
  pb::ReplicaPosition position;
  position.set_first_unverified_key("");
  tree_.load_root(position);
  for (int round = 0; round < 30; ++round) change_keys();
  ASSERT_EQ(store_.get_contents().size(), model_.size());
  int step_count = 0;
  for (; !tree_.get_digest(); ++step_count) {
    store_.apply_changes(tree_.prepare_migration(100));
    change_keys();
    if (step_count % 3 == 0) tree_.load_root(get_root());
    ASSERT_TRUE(check_reads(choose_key(), "z") && check_reads("", choose_key()));
  }
  EXPECT_GT(step_count, 10);
  EXPECT_EQ(tree_.get_digest(), compute_model_digest());
  EXPECT_EQ(damage_count_, 0);
}

}  // namespace
}  // namespace paldera::shardlog
