#include <gmock/gmock.h>

#include "support/chunk_store_harness.h"

namespace paldera {
namespace {

using Fence = pb::FenceChunk::Response;

class ChunkStoreTest : public testing::Test, public ChunkStoreHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(start_server())); }

  const ChunkId chunk_id = make_data_chunk_id(1);
  const ChunkId log_chunk_id = make_log_chunk_id(1);
};

TEST_F(ChunkStoreTest, ReadsAnyRangeFromBothTiers) {
  ASSERT_TRUE(is_ok(create_chunk(chunk_id)));
  std::string expected;
  for (const std::size_t size : {1, 4064, 4065, 4095, 4096, 0, 4097, 200'000, 262'144, 262'145, 1'300'000}) {
    const std::string bytes = generate_bytes(size);
    ASSERT_TRUE(is_ok(append_bytes(chunk_id, expected.size(), bytes)));
    expected += bytes;
  }
  const auto verify_ranges = [&](pb::Tier tier) {
    EXPECT_TRUE(has_contents(chunk_id, expected));
    for (int iteration = 0; iteration < 100; ++iteration) {
      const std::uint64_t offset = world.get_random().generate_below(expected.size() >> (iteration % 8));
      const std::uint64_t length = world.get_random().generate_below((expected.size() - offset) >> (iteration % 13));
      EXPECT_TRUE(require_value(read_bytes(chunk_id, offset, length)) == expected.substr(offset, length));
      EXPECT_EQ(last_read_tier, tier);
    }
    EXPECT_TRUE(has_error(read_bytes(chunk_id, 1, expected.size()), ErrorCode::kDataLoss));
  };
  verify_ranges(pb::TIER_FLASH);
  ASSERT_TRUE(is_ok(seal_chunk(chunk_id, expected.size())));
  ASSERT_TRUE(wait_until_drained());
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  verify_ranges(pb::TIER_FLASH);
  devices.remove_medium("flash0");
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  verify_ranges(pb::TIER_CAPACITY);
}

TEST_F(ChunkStoreTest, PipelinesAppends) {
  ASSERT_TRUE(is_ok(create_chunk(chunk_id)));
  const std::string expected = generate_bytes(100'000);
  std::vector<Task<Status>> appends;
  for (std::size_t offset = 0; offset < expected.size(); offset += 500) {
    appends.push_back(start_append(chunk_id, offset, expected.substr(offset, 500)));
  }
  const TimePoint start_time = world.get_clock().get_time();
  for (const Status& status : world.run_task(wait_for_all(std::move(appends)))) EXPECT_TRUE(is_ok(status));
  // 200 serial writes and syncs would take at least 40 ms of virtual time.
  EXPECT_LT(world.get_clock().get_time() - start_time, 10ms);
  EXPECT_TRUE(has_contents(chunk_id, expected));
}

TEST_F(ChunkStoreTest, AcknowledgesOnlyTheDurablePrefixOfPipelinedAppends) {
  constexpr std::size_t kAppendSize = 500;
  const DeviceId device_id = require_value(create_chunk(chunk_id));
  const std::string bytes = generate_bytes(100'000);
  std::vector<Task<Status>> appends;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kAppendSize) {
    appends.push_back(start_append(chunk_id, offset, bytes.substr(offset, kAppendSize)));
  }
  // The file system fills in the middle of a write that several appends share.
  devices.get_medium("flash0").is_full = true;
  devices.get_medium("flash0").spare_block_count = 50;
  const std::vector<Status> statuses = world.run_task(wait_for_all(std::move(appends)));

  EXPECT_TRUE(std::ranges::is_partitioned(statuses, &Status::is_ok));
  EXPECT_FALSE(statuses.back().is_ok());
  const std::size_t length = std::ranges::count_if(statuses, &Status::is_ok) * kAppendSize;
  EXPECT_EQ(fence_chunk(chunk_id, device_id).length(), length);
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_contents(chunk_id, bytes.substr(0, length)));
}

TEST_F(ChunkStoreTest, RefusesInvalidAppends) {
  EXPECT_TRUE(has_error(append_bytes(chunk_id, 0, "abc"), ErrorCode::kNotFound));
  ASSERT_TRUE(is_ok(write_chunk(chunk_id, "abc")));
  EXPECT_TRUE(has_error(append_bytes(chunk_id, 0, "xyz"), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(append_bytes(chunk_id, 4, "xyz"), ErrorCode::kConflict));
  auto request = make_request<pb::AppendChunk>(chunk_id);
  request.set_offset(3);
  EXPECT_TRUE(has_error(world.run_task(start_call<pb::AppendChunk>(request, {Buffer::copy_from("xyz")})),
                        ErrorCode::kChecksumMismatch));
  EXPECT_TRUE(is_ok(append_bytes(chunk_id, 3, "def")));
  EXPECT_TRUE(has_contents(chunk_id, "abcdef"));
}

TEST_F(ChunkStoreTest, ClientNeedsCapabilityForItsRange) {
  ASSERT_TRUE(is_ok(create_chunk(chunk_id)));
  KeyRing& key_ring = server->get_key_ring();
  const auto client =
      create_site_rpc_client(world.get_host("client").get_runtime(), key_ring.get_credentials(kAdminAccessKey), map);
  const auto call_as_client = [&]<typename Method>(const Method::Request& request, BufferList payload = {}) {
    return world.run_task(client->call_with_payload<Method>(
        kServerId, request, {world.get_clock().get_deadline(1s), Lane::kBulk, payload}));
  };
  const auto append_as_client = [&](const pb::Capability& capability, std::string_view bytes) {
    auto request = make_request<pb::AppendChunk>(chunk_id);
    request.set_checksum(compute_checksum(as_byte_span(bytes)));
    *request.mutable_capability() = capability;
    return call_as_client.operator()<pb::AppendChunk>(request, {Buffer::copy_from(bytes)});
  };
  pb::Capability capability;
  capability.set_segment_id(to_integer(chunk_id.segment_id));
  capability.set_is_writable(true);
  capability.set_end_offset(3);
  EXPECT_TRUE(has_error(append_as_client(capability, "abc"), ErrorCode::kPermissionDenied));
  key_ring.sign_capability(capability, *require_value(key_ring.find_principal(kAdminAccessKey)));
  EXPECT_TRUE(has_error(append_as_client(capability, "abcd"), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(is_ok(append_as_client(capability, "abc")));
  EXPECT_TRUE(has_error(call_as_client.operator()<pb::ReadChunk>(make_request<pb::ReadChunk>(chunk_id)),
                        ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(call_as_client.operator()<pb::DeleteChunk>(make_request<pb::DeleteChunk>(chunk_id)),
                        ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_contents(chunk_id, "abc"));
}

TEST_F(ChunkStoreTest, RepeatsCreationOnlyWhileEmptyAndOpen) {
  const DeviceId device_id = require_value(create_chunk(chunk_id));
  EXPECT_EQ(require_value(create_chunk(chunk_id)), device_id);
  ASSERT_TRUE(is_ok(append_bytes(chunk_id, 0, "abc")));
  EXPECT_TRUE(has_error(create_chunk(chunk_id), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(is_ok(create_chunk(log_chunk_id)));
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_error(create_chunk(log_chunk_id), ErrorCode::kSealed));
  EXPECT_TRUE(has_error(create_chunk(make_log_chunk_id(2), pb::TIER_CAPACITY, true), ErrorCode::kInvalidArgument));
}

TEST_F(ChunkStoreTest, SealTruncatesLongChunkAndDamagesShortChunk) {
  const ChunkId short_chunk_id = make_data_chunk_id(2);
  ASSERT_TRUE(is_ok(write_chunk(chunk_id, "abcdef")));
  ASSERT_TRUE(is_ok(write_chunk(short_chunk_id, "ab")));
  EXPECT_TRUE(is_ok(seal_chunk(chunk_id, 4)));
  EXPECT_TRUE(is_ok(seal_chunk(chunk_id, 4)));
  EXPECT_TRUE(has_error(seal_chunk(short_chunk_id, 4), ErrorCode::kDataLoss));
  EXPECT_TRUE(has_error(append_bytes(chunk_id, 6, "g"), ErrorCode::kSealed));
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_contents(chunk_id, "abcd"));
  EXPECT_TRUE(has_error(read_bytes(chunk_id, 0, 5), ErrorCode::kDataLoss));
  EXPECT_TRUE(store->find_chunk(short_chunk_id)->is_damaged);
}

TEST_F(ChunkStoreTest, WritesRepairChunkStraightToDisk) {
  options.wrap_disk = make_disk_emulator({.drain_bytes_per_second = 1});
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  const std::string expected = generate_bytes(300'000);
  ASSERT_TRUE(is_ok(create_chunk(chunk_id, pb::TIER_CAPACITY, true)));
  for (std::size_t offset = 0; offset < expected.size(); offset += 20'000) {
    ASSERT_TRUE(is_ok(append_bytes(chunk_id, offset, expected.substr(offset, 20'000))));
  }
  ASSERT_TRUE(is_ok(seal_chunk(chunk_id, 299'000)));
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_contents(chunk_id, expected.substr(0, 299'000)));
  EXPECT_EQ(last_read_tier, pb::TIER_CAPACITY);
  EXPECT_EQ(store->get_load().flash_used_bytes(), 0);
}

TEST_F(ChunkStoreTest, FenceWaitsForAppendsAndRefusesLaterOnes) {
  const DeviceId device_id = require_value(create_chunk(log_chunk_id));
  EXPECT_TRUE(is_chunk_open(log_chunk_id));
  devices.get_medium("flash0").latency = 10ms;
  TaskGroup group;
  group.spawn_task([&]() -> Task<void> { EXPECT_TRUE(is_ok(co_await start_append(log_chunk_id, 0, "entry"))); });
  world.run_for(5ms);
  const Fence reply = fence_chunk(log_chunk_id, device_id);
  world.run_task(group.join_tasks());
  EXPECT_EQ(reply.state(), Fence::STATE_CONTINUOUS);
  EXPECT_EQ(reply.length(), 5);
  EXPECT_FALSE(is_chunk_open(log_chunk_id));
  EXPECT_TRUE(has_error(append_bytes(log_chunk_id, 5, "more"), ErrorCode::kSealed));
}

TEST_F(ChunkStoreTest, RestartedChunkAcceptsNoAppendAndPassesNoReadCheck) {
  const DeviceId device_id = require_value(create_chunk(log_chunk_id));
  ASSERT_TRUE(is_ok(append_bytes(log_chunk_id, 0, "entry")));
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_FALSE(is_chunk_open(log_chunk_id));
  EXPECT_TRUE(has_error(append_bytes(log_chunk_id, 5, "more"), ErrorCode::kSealed));
  const Fence reply = fence_chunk(log_chunk_id, device_id);
  EXPECT_EQ(reply.state(), Fence::STATE_RESTARTED);
  EXPECT_EQ(reply.length(), 5);
  EXPECT_EQ(fence_chunk(make_log_chunk_id(2), device_id).state(), Fence::STATE_MISSING);
  devices.get_medium("flash0").is_dead = true;
  world.run_for(3s);
  EXPECT_EQ(fence_chunk(log_chunk_id, device_id).state(), Fence::STATE_DEVICE_DEAD);
}

TEST_F(ChunkStoreTest, ListsLogChunksAfterDataChunksAndKeepsThemOnFlash) {
  ASSERT_TRUE(is_ok(write_sealed_chunk(log_chunk_id, "entry")));
  ASSERT_TRUE(is_ok(write_sealed_chunk(chunk_id, "cell")));
  world.run_for(1s);
  const std::vector<LocalChunk> chunks = store->list_chunks({make_log_segment_id(ShardId{0}, 0)}, 10);
  ASSERT_EQ(chunks.size(), 1);
  EXPECT_EQ(chunks[0].chunk_id, log_chunk_id);
  EXPECT_EQ(chunks[0].tier, pb::TIER_FLASH);
  EXPECT_EQ(store->find_chunk(chunk_id)->tier, pb::TIER_CAPACITY);
  EXPECT_THAT(world.run_task(store->take_changed_chunks()), testing::ElementsAre(chunk_id));
}

TEST_F(ChunkStoreTest, RepeatedDeletionWaitsUntilTheFirstIsDurable) {
  ASSERT_TRUE(is_ok(write_chunk(chunk_id, "abc")));
  devices.get_medium("flash0").latency = 10ms;
  TaskGroup group;
  group.spawn_task([&]() -> Task<void> { std::ignore = co_await store->delete_chunk(chunk_id); });
  ASSERT_TRUE(is_ok(delete_chunk(chunk_id)));
  group.cancel_tasks();
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_FALSE(store->find_chunk(chunk_id).has_value());
}

TEST_F(ChunkStoreTest, DeletionIsDurableAndReleasesSpace) {
  ASSERT_TRUE(is_ok(write_sealed_chunk(chunk_id, generate_bytes(kMiB))));
  ASSERT_TRUE(wait_until_drained());
  EXPECT_GE(store->get_load().capacity_used_bytes(), kMiB);
  EXPECT_TRUE(is_ok(delete_chunk(chunk_id)));
  EXPECT_TRUE(is_ok(delete_chunk(chunk_id)));
  world.run_for(1s);
  EXPECT_EQ(store->get_load().capacity_used_bytes(), 0);
  EXPECT_LT(devices.get_medium("disk0").contents.size(), 16);
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_error(read_bytes(chunk_id, 0, 1), ErrorCode::kNotFound));
}

TEST_F(ChunkStoreTest, SealNeverShortensASealedChunk) {
  ASSERT_TRUE(is_ok(write_sealed_chunk(chunk_id, "abcdef")));
  EXPECT_TRUE(is_ok(seal_chunk(chunk_id, 4)));
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_contents(chunk_id, "abcdef"));
}

}  // namespace
}  // namespace paldera
