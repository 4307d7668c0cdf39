// Stores that drop or alter keys without reporting an error.
#include <gmock/gmock.h>

#include "shardlog/replica_store.h"
#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

constexpr int kCommandCount = 300;

std::string make_state_key(int command_index) {
  return make_store_key(KeyType::kState, ShardId{0}) + fmt::format("id{:08}", command_index);
}

class StoreDamageTest : public testing::Test {
 protected:
  // The log is trimmed, so only the stores hold the early commands.
  StoreDamageTest() {
    site_.start_site();
    for (int count = 0; count < kCommandCount; ++count) submit_command();
    site_.world.run_for(1s);
    EXPECT_GT(get_trim_position(site_.get_record()), 0);
  }

  void submit_command() { EXPECT_TRUE(is_ok(site_.world.run_task(site_.submit_command(0, 10s, 3000)))); }
  SimulatedStore& get_store(int server) { return site_.get_host(server).get_store(); }
  StoreHealth get_health(int server) { return site_.get_shard_host(server).get_store_health(); }
  void drop_command(int server, int command_index) {
    get_store(server).drop_range(make_state_key(command_index), make_state_key(command_index + 1));
  }

  // Stops the server, and leaves its store as a program of format 1 would have written it.
  void convert_to_format_1(int server) {
    site_.crash_server(server);
    SimulatedStore& store = get_store(server);
    pb::ReplicaPosition position;
    position.set_format_version(1);
    position.set_applied_position(require_value(load_stored_position(store, ShardId{0})).applied_position());
    store.erase_range(make_store_key(KeyType::kBucket, ShardId{0}), make_store_end_key(KeyType::kBucket, ShardId{0}));
    store.apply_changes(
        {{make_store_key(KeyType::kPosition, ShardId{0}), position.SerializeAsString()},
         {make_store_key(KeyType::kRecord, ShardId{0}),
          require_value(load_stored_record(store, ShardId{0})).value_or(pb::ShardLogRecord()).SerializeAsString()}});
  }

  // The digest that the migration computes is consistent with the wrong state.
  void diverge_replica(int server, int command_index) {
    convert_to_format_1(server);
    drop_command(server, command_index);
    site_.start_server(server);
  }

  void expect_complete_replicas() {
    site_.world.run_for(30s);
    EXPECT_EQ(site_.verify_site(), "");
    for (int server = 1; server <= 4; ++server) {
      EXPECT_EQ(get_health(server).set_aside_store_count, 0);
      for (int index = 0; index < kCommandCount; ++index) {
        ASSERT_TRUE(get_store(server).get_contents().contains(make_state_key(index))) << server << " " << index;
      }
    }
  }

  SiteFixture site_{{}};
};

TEST_F(StoreDamageTest, ScrubFindsDamageThatNoReadTouches) {
  drop_command(1, 50);
  get_store(3).flip_value_bit(make_state_key(200), 77);
  expect_complete_replicas();
  for (int server = 1; server <= 4; ++server) EXPECT_EQ(get_health(server).damage_count, server % 2);
}

TEST_F(StoreDamageTest, StoppedReplicaHasWrittenItsLastCommand) {
  submit_command();
  site_.get_shard_host(1).stop_replicas();
  EXPECT_TRUE(get_store(1).get_contents().contains(make_state_key(kCommandCount)));
}

TEST_F(StoreDamageTest, AlteredPositionOrRecordIsDamage) {
  for (const auto& [server, type] : {std::pair(2, KeyType::kPosition), std::pair(3, KeyType::kRecord)}) {
    site_.crash_server(server);
    get_store(server).flip_value_bit(make_store_key(type, ShardId{0}), 25);
    site_.start_server(server);
    site_.world.run_for(1s);
    EXPECT_EQ(get_health(server).damage_count, 1);
  }
  expect_complete_replicas();
}

TEST_F(StoreDamageTest, RecoversFromDifferentDamageInEveryStoreAtDifferentPositions) {
  for (const int server : {4, 3}) {
    site_.crash_server(server);
    submit_command();
  }
  site_.world.run_for(200ms);
  for (int server = 1; server <= 4; ++server) {
    site_.crash_server(server);
    drop_command(server, 60 * server - 40);
    get_store(server).report_damage({ErrorCode::kDataLoss, "found by a read"});
  }
  site_.heal_site();
  expect_complete_replicas();
}

TEST_F(StoreDamageTest, KeepsSetAsideStoresAndAnswersNothingWhileEveryCopyOfAKeyIsDamaged) {
  for (int server = 1; server <= 4; ++server) drop_command(server, 100);
  site_.world.run_for(40s);
  EXPECT_FALSE(site_.world.run_task(site_.read_count(0)).is_ok());
  for (int server = 1; server <= 4; ++server) EXPECT_EQ(get_health(server).set_aside_store_count, 1);
}

// Each damaged range differs between the two positions, so every combination of the stores is a wrong state.
TEST_F(StoreDamageTest, RefusesSubstitutePagesThatDoNotMatchTheDigestOfTheSource) {
  site_.crash_server(4);
  submit_command();
  site_.world.run_for(200ms);
  const std::string count_key = make_store_key(KeyType::kState, ShardId{0}) + "count";
  for (int server = 1; server <= 4; ++server) {
    site_.crash_server(server);
    get_store(server).flip_value_bit(server == 4 ? make_state_key(kCommandCount - 1) : count_key, 0);
    get_store(server).report_damage({ErrorCode::kDataLoss, "found by a read"});
  }
  site_.heal_site();
  (void)site_.world.run_task(site_.read_count(0));
  EXPECT_EQ(site_.get_violation(), "");
}

TEST_F(StoreDamageTest, MigratesFormat1UnderLoad) {
  site_.start_load(2, 5ms);
  for (int server = 1; server <= 4; ++server) {
    convert_to_format_1(server);
    site_.start_server(server);
    site_.world.run_for(1s);
    EXPECT_FALSE(require_value(load_stored_position(get_store(server), ShardId{0})).has_first_unverified_key());
  }
  site_.stop_load();
  expect_complete_replicas();
  for (int server = 1; server <= 4; ++server) EXPECT_EQ(get_health(server).damage_count, 0);
}

TEST_F(StoreDamageTest, SeedsADivergedFollowerAgainUnderLoad) {
  diverge_replica(3, 100);
  site_.start_load(2, 20ms, 3000);
  EXPECT_TRUE(site_.world.run_until([&] { return get_health(3).damage_count == 1; }, 15s));
  site_.stop_load();
  expect_complete_replicas();
}

TEST_F(StoreDamageTest, SeedsADivergedLeaderAgain) {
  diverge_replica(1, 100);
  ASSERT_TRUE(site_.wait_for_leader(1));
  ASSERT_EQ(get_health(1).damage_count, 0);
  expect_complete_replicas();
  for (int server = 1; server <= 4; ++server) EXPECT_EQ(get_health(server).damage_count, server == 1 ? 1 : 0);
}

TEST_F(StoreDamageTest, DiscardsNoReplicaWithoutAMajority) {
  for (const int server : {3, 4}) diverge_replica(server, 100);
  site_.world.run_for(30s);
  site_.crash_server(2);
  site_.world.run_for(30s);
  for (const int server : {1, 3, 4}) EXPECT_EQ(get_health(server).damage_count, 0);
}

}  // namespace
}  // namespace paldera::shardlog
