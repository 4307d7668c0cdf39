#include <set>

#include "support/chunk_store_harness.h"

namespace paldera {
namespace {

// What the callers of the store know about one chunk.
struct ModelChunk {
  std::string sent_bytes;
  std::set<std::uint64_t> append_ends{0};
  std::uint64_t acknowledged_length = 0;
  std::optional<std::uint64_t> requested_seal_length;
  bool is_on_disk = false;
  bool is_created = false;
  bool is_sealed = false;
  bool is_deletion_sent = false;
  bool is_deleted = false;
};

// Concurrent writers that are cut off by a power loss at a random time, repeatedly.
class CrashScenario : public ChunkStoreHarness {
 public:
  explicit CrashScenario(std::uint64_t seed) : ChunkStoreHarness(seed) { set_devices(2, 4 * kMiB, 2, 16 * kMiB); }

  void run_until_power_loss() {
    TaskGroup writers;
    for (int index = 0; index < 4; ++index) writers.spawn_task(run_writer());
    world.run_for(Duration(random.generate_below(Duration(40ms).count())));
    writers.cancel_tasks();
    stop_server();
    devices.lose_power();
    if (random.generate_below(3) == 0) lose_power_during_recovery();
  }

  // Returns a description of the first acknowledged operation that the store has lost, or an empty string.
  std::string find_lost_operation(bool may_restore_deleted_chunks = false) {
    for (const auto& [chunk_id, model] : chunks_) {
      const std::optional<LocalChunk> chunk = store->find_chunk(chunk_id);
      const auto describe_problem = [&](std::string_view problem) {
        return fmt::format("chunk {} {}", chunk_id, problem);
      };
      if (model.is_deleted && chunk && !may_restore_deleted_chunks)
        return describe_problem("exists after its deletion");
      if (model.is_deletion_sent || !model.is_created) continue;
      if (!chunk) return describe_problem("is missing");
      if (chunk->is_damaged || chunk->accepts_appends) return describe_problem("is damaged or accepts appends");
      if (model.is_sealed && !chunk->is_sealed) return describe_problem("lost its seal");
      const std::uint64_t durable_length = model.is_on_disk ? 0 : model.acknowledged_length;
      if (chunk->is_sealed ? chunk->length != model.requested_seal_length
                           : chunk->length < durable_length || !model.append_ends.contains(chunk->length)) {
        return describe_problem("has a wrong length");
      }
      if (!has_contents(chunk_id, model.sent_bytes.substr(0, chunk->length)))
        return describe_problem("has wrong contents");
    }
    return {};
  }

  void expect_no_wrong_bytes() {
    for (const LocalChunk& chunk : store->list_chunks({}, SIZE_MAX)) {
      const Result<std::string> bytes = read_bytes(chunk.chunk_id, 0, chunk.length);
      if (bytes.is_ok()) EXPECT_TRUE(*bytes == chunks_.at(chunk.chunk_id).sent_bytes.substr(0, chunk.length));
    }
  }

  void expect_deletion_to_release_all_space() {
    for (const LocalChunk& chunk : store->list_chunks({}, SIZE_MAX)) EXPECT_TRUE(is_ok(delete_chunk(chunk.chunk_id)));
    world.run_for(10s);
    for (const DeviceStatistics& statistics : store->get_device_statistics()) EXPECT_EQ(statistics.used_bytes, 0);
    EXPECT_EQ(store->get_load().undrained_bytes(), 0);
    EXPECT_EQ(store->get_load().open_chunk_count(), 0);
  }

  SimulatedMedium& choose_medium() {
    return devices.get_medium(
        fmt::format("{}{}", random.generate_below(2) == 0 ? "flash" : "disk", random.generate_below(2)));
  }

  Random& random = world.get_random();

 private:
  void lose_power_during_recovery() {
    server.emplace(world, etcd, map, kServerId);
    TaskGroup recovery;
    recovery.spawn_task([this]() -> Task<void> {
      store =
          require_value(co_await ChunkStore::open(server->get_runtime(), server->get_server_id(), server->get_view(),
                                                  server->get_key_ring(), server->get_rpc_server(), devices, options));
    });
    world.run_for(Duration(random.generate_below(Duration(3ms).count())));
    recovery.cancel_tasks();
    stop_server();
    devices.lose_power();
  }

  Task<void> append_to_model(ChunkId chunk_id, std::uint64_t offset, std::uint64_t end_offset) {
    ModelChunk& model = chunks_[chunk_id];
    const Status status = co_await start_append(chunk_id, offset, model.sent_bytes.substr(offset, end_offset - offset));
    if (status.is_ok()) model.acknowledged_length = std::max(model.acknowledged_length, end_offset);
  }

  Task<void> write_model_chunk(ChunkId chunk_id) {
    ModelChunk& model = chunks_[chunk_id];
    auto creation = make_request<pb::CreateChunk>(chunk_id);
    if (!is_log_segment(chunk_id.segment_id) && random.generate_below(5) == 0) {
      model.is_on_disk = true;
      creation.set_tier(pb::TIER_CAPACITY);
      creation.set_is_repair(true);
    }
    if (!(co_await start_call<pb::CreateChunk>(creation)).is_ok()) co_return;
    model.is_created = true;
    TaskGroup appends;
    for (std::uint64_t count = random.generate_below(8); count > 0; --count) {
      const std::uint64_t offset = model.sent_bytes.size();
      model.sent_bytes += generate_bytes(1 + random.generate_below(400'000 >> random.generate_below(10)));
      model.append_ends.insert(model.sent_bytes.size());
      appends.spawn_task(append_to_model(chunk_id, offset, model.sent_bytes.size()));
      if (random.generate_below(3) == 0) co_await appends.join_tasks();
    }
    co_await appends.join_tasks();
    if (is_log_segment(chunk_id.segment_id)) co_return;
    auto seal = make_request<pb::SealChunk>(chunk_id);
    seal.set_length(model.acknowledged_length - random.generate_below(model.acknowledged_length / 4 + 1));
    model.requested_seal_length = seal.length();
    model.is_sealed = (co_await start_call<pb::SealChunk>(seal)).is_ok();
  }

  Task<void> run_writer() {
    while (true) {
      const std::uint64_t serial = chunks_.size();
      co_await write_model_chunk(random.generate_below(5) == 0 ? make_log_chunk_id(serial)
                                                               : make_data_chunk_id(serial));
      auto& [chunk_id, model] = *std::next(chunks_.begin(), static_cast<long>(random.generate_below(chunks_.size())));
      if (!model.is_created) continue;
      model.is_deletion_sent = true;
      model.is_deleted |= (co_await start_call<pb::DeleteChunk>(make_request<pb::DeleteChunk>(chunk_id))).is_ok();
    }
  }

  std::map<ChunkId, ModelChunk> chunks_;
};

class CrashRecoveryTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(scenario.start_server())); }

  CrashScenario scenario{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(CrashRecoveryTest, PowerLossKeepsEveryAcknowledgedOperation) {
  for (int round = 0; round < 8; ++round) {
    scenario.run_until_power_loss();
    ASSERT_TRUE(is_ok(scenario.start_server()));
    ASSERT_EQ(scenario.find_lost_operation(), "") << "round " << round;
  }
  scenario.expect_deletion_to_release_all_space();
}

TEST_P(CrashRecoveryTest, BitFlipsRollbacksAndMisdirectedWritesNeverYieldWrongBytes) {
  for (int round = 0; round < 4; ++round) {
    SimulatedMedium& medium = scenario.choose_medium();
    const SimulatedMedium::Contents old_contents = medium.contents;
    scenario.run_until_power_loss();
    // Rolls back all blocks of one device, or a random half of them.
    for (const auto& [index, block] : old_contents) {
      if (round % 2 == 0 || scenario.random.generate_below(2) == 0) medium.contents[index] = block;
    }
    for (int count = 0; count < 10; ++count) {
      scenario.choose_medium().flip_random_bit(scenario.random);
      auto& contents = scenario.choose_medium().contents;
      const std::uint64_t index = 100 + scenario.random.generate_below(500);
      if (contents.contains(index + 8)) contents[index] = contents[index + 8];
    }
    ASSERT_TRUE(is_ok(scenario.start_server()));
    scenario.expect_no_wrong_bytes();
  }
  scenario.expect_deletion_to_release_all_space();
}

TEST_P(CrashRecoveryTest, DevicesThatFailAndReturnUnderLoadLoseNothing) {
  TaskGroup faults;
  for (int round = 0; round < 3; ++round) {
    SimulatedMedium& medium = scenario.choose_medium();
    faults.spawn_task([&]() -> Task<void> {
      co_await scenario.world.get_clock().sleep_for(10ms);
      medium.is_dead = true;
    });
    scenario.run_until_power_loss();
    faults.cancel_tasks();
    ASSERT_TRUE(is_ok(scenario.start_server()));
    medium.is_dead = false;
    scenario.world.run_for(5s);
    ASSERT_EQ(scenario.find_lost_operation(true), "") << "round " << round;
  }
  scenario.expect_deletion_to_release_all_space();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashRecoveryTest, testing::Range(1, 21));

TEST(RecoveryTest, LoadsManyChunksAcrossJournalSnapshotsWithoutReadingTheirData) {
  constexpr std::uint64_t kChunkCount = 3000;
  ChunkStoreHarness harness;
  harness.map.mutable_settings()->set_chunk_size_bytes(256 * kMiB);
  harness.set_devices(1, 8 * kMiB, 1, 16 * kTiB);
  ASSERT_TRUE(is_ok(harness.start_server()));
  for (std::uint64_t serial = 0; serial < kChunkCount; ++serial) {
    ASSERT_TRUE(is_ok(harness.write_sealed_chunk(make_data_chunk_id(serial), std::to_string(serial))));
    ASSERT_TRUE(harness.wait_until_drained());
  }
  harness.devices.get_medium("disk0").latency = 8ms;
  const TimePoint start_time = harness.world.get_clock().get_time();
  ASSERT_TRUE(is_ok(harness.restart_after_power_loss()));
  // One read for each chunk would take at least 24 s of virtual time.
  EXPECT_LT(harness.world.get_clock().get_time() - start_time, 1s);
  for (std::uint64_t serial = 0; serial < kChunkCount; ++serial) {
    ASSERT_TRUE(harness.has_contents(make_data_chunk_id(serial), std::to_string(serial)));
  }
}

}  // namespace
}  // namespace paldera
