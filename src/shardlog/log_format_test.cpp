#include <gmock/gmock.h>

#include "rpc/conversions.h"
#include "shardlog/replica_store.h"
#include "shardlog/shard_record.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera::shardlog {
namespace {

using testing::ElementsAre;

constexpr ShardId kShardId{7};

std::string encode_entry(LogPosition position, const std::vector<std::string_view>& commands) {
  return std::string(encode_log_entry(kShardId, position, commands).as_string_view());
}

TEST(LogEntryTest, DecodesCompleteEntriesOnly) {
  const std::string first = encode_entry(100, {"a", "", "bc"});
  const std::string bytes = first + encode_entry(100 + first.size(), {"d"});
  EXPECT_THAT(require_value(decode_log_entries(kShardId, 100, bytes)).commands, ElementsAre("a", "", "bc", "d"));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    const DecodedLog log = require_value(decode_log_entries(kShardId, 100, std::string_view(bytes).substr(0, size)));
    EXPECT_EQ(log.size_bytes, size < first.size() ? 0 : first.size());
  }
}

TEST(LogEntryTest, RejectsDamagedOrMisplacedEntry) {
  const std::string bytes = encode_entry(100, {"command"});
  EXPECT_TRUE(has_error(decode_log_entries(kShardId, 101, bytes), ErrorCode::kChecksumMismatch));
  EXPECT_TRUE(has_error(decode_log_entries(ShardId{8}, 100, bytes), ErrorCode::kChecksumMismatch));
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    const Result<DecodedLog> log = decode_log_entries(kShardId, 100, damaged);
    EXPECT_TRUE(!log.is_ok() || log->commands.empty()) << "bit " << bit;
  }
}

TEST(ShardRecordTest, KeepsChunksThatALaterRecordMayReference) {
  const auto make_chunk_id = [](std::uint64_t epoch, std::uint32_t index, std::uint32_t generation) {
    return ChunkId{make_log_segment_id(kShardId, epoch), index, generation};
  };
  pb::ShardLogRecord record;
  record.set_epoch(5);
  *record.add_chain()->add_chunks()->mutable_chunk_id() = to_proto(make_chunk_id(4, 0, 0));
  EXPECT_FALSE(is_chunk_garbage(record, make_chunk_id(4, 0, 0)));
  EXPECT_TRUE(is_chunk_garbage(record, make_chunk_id(4, 1, 0)));
  EXPECT_FALSE(is_chunk_garbage(record, make_chunk_id(5, 1, 0)));
  EXPECT_FALSE(is_chunk_garbage(record, make_chunk_id(6, 0, 0)));

  *record.add_chain()->add_chunks()->mutable_chunk_id() = to_proto(make_chunk_id(5, 0, 0));
  EXPECT_TRUE(is_chunk_garbage(record, make_chunk_id(5, 1, 0)));
  EXPECT_FALSE(is_chunk_garbage(record, make_chunk_id(5, 0, 1)));
}

TEST(ShardRecordTest, RejectsLaterFormatAndMalformedValue) {
  pb::ShardLogRecord record = make_initial_record(ClusterView(make_test_cluster_map(8)), ShardId{0});
  EXPECT_TRUE(is_ok(parse_record(record.SerializeAsString())));
  record.add_chain();
  EXPECT_TRUE(has_error(parse_record(record.SerializeAsString()), ErrorCode::kInvalidArgument));
  record.set_format_version(2);
  EXPECT_TRUE(has_error(parse_record(record.SerializeAsString()), ErrorCode::kUnsupportedVersion));
  EXPECT_TRUE(has_error(parse_record("\xff"), ErrorCode::kInvalidArgument));
}

// "+k" puts key k, "-k" erases it, and "?n" returns the first n keys from "b" up to "y".
class ScanningStateMachine final : public StateMachine {
 public:
  std::string apply_command(ShardId /*shard_id*/, std::string_view command, ShardTransaction& transaction) override {
    std::string keys;
    if (command[0] == '+') transaction.put_value(command.substr(1), "value");
    if (command[0] == '-') transaction.erase_value(command.substr(1));
    if (command[0] != '?') return keys;
    transaction.scan_range("b", "y", [&](std::string_view key, std::string_view /*value*/) {
      return std::ssize(keys += key) < command[1] - '0';
    });
    return keys;
  }
};

TEST(ReplicaStoreTest, ScansSeeEarlierWritesOfTheBatchAndNoOtherShard) {
  SimulatedWorld world;
  SimulatedStore& store = world.get_host("host").get_store();
  ScanningStateMachine state_machine;
  BucketCache cache(kMiB);
  const auto load_replica = [&](ShardId shard_id) {
    auto replica = std::make_unique<ReplicaStore>(store, cache, state_machine, shard_id);
    require_value(replica->load_replica());
    return replica;
  };
  const auto apply_commands = [&](ShardId shard_id, const std::vector<std::string_view>& commands) {
    const auto replica = load_replica(shard_id);
    auto outcomes = require_value(replica->apply_commands(commands, replica->get_applied_position() + 1));
    replica->write_buffered_changes();
    return outcomes;
  };
  apply_commands(ShardId{256}, {"+m"});
  apply_commands(ShardId{255}, {"+a", "+c", "+e", "+g", "+y"});
  EXPECT_THAT(apply_commands(ShardId{255}, {"+b", "+c", "-e", "+f", "+x", "+z", "?9", "?1", "?2", "?3"}),
              ElementsAre("", "", "", "", "", "", "bcfgx", "b", "bc", "bcf"));
  EXPECT_THAT(apply_commands(ShardId{255}, {"?9"}), ElementsAre("bcfgx"));
  load_replica(ShardId{255})->discard_state();
  EXPECT_THAT(apply_commands(ShardId{255}, {"?9"}), ElementsAre(""));
  EXPECT_THAT(apply_commands(ShardId{256}, {"?9"}), ElementsAre("m"));
}

class ErasingStateMachine final : public StateMachine {
 public:
  std::string apply_command(ShardId, std::string_view command, ShardTransaction& transaction) override {
    for (int index = 0; index < 100; ++index) transaction.erase_value(fmt::format("{}{}", command, index));
    return {};
  }
};

TEST(ReplicaStoreTest, BoundsBatchesByWrittenKeysAndNotByBytes) {
  SimulatedWorld world;
  SimulatedStore& store = world.get_host("host").get_store();
  ErasingStateMachine state_machine;
  BucketCache cache(kMiB);
  ReplicaStore replica(store, cache, state_machine, kShardId);
  std::string bytes;
  for (const char* command : {"a", "b", "c", "d", "e"}) bytes += encode_entry(bytes.size(), {command});
  const std::size_t entry_size = bytes.size() / 5;

  std::vector<LogPosition> batch_positions;
  const auto record_batch = [&]() -> Task<void> {
    batch_positions.push_back(replica.get_applied_position());
    co_return;
  };
  EXPECT_TRUE(is_ok(world.run_task(replica.apply_in_batches(Buffer::copy_from(bytes), 150, record_batch))));
  EXPECT_THAT(batch_positions, ElementsAre(0, 2 * entry_size, 4 * entry_size));
  EXPECT_EQ(replica.get_applied_position(), bytes.size());
}

}  // namespace
}  // namespace paldera::shardlog
