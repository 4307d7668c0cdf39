#pragma once

#include "chunkstore/chunk_store.h"
#include "io/emulated_disk.h"
#include "rpc/conversions.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {

inline ChunkId make_data_chunk_id(std::uint64_t serial) { return {make_data_segment_id(ShardId{1}, serial)}; }
inline ChunkId make_log_chunk_id(std::uint64_t serial) { return {make_log_segment_id(ShardId{1}, serial)}; }

// One simulated server with a chunk store, called through its RPC methods.
class ChunkStoreHarness {
 public:
  static constexpr ServerId kServerId{1};

  explicit ChunkStoreHarness(std::uint64_t seed = 1) : world(seed) { set_devices(1, 8 * kMiB, 2, 32 * kMiB); }
  ~ChunkStoreHarness() { stop_server(); }

  void set_devices(int flash_count, std::uint64_t flash_size, int disk_count, std::uint64_t disk_size) {
    options.flash_paths.clear();
    options.capacity_paths.clear();
    for (int index = 0; index < flash_count; ++index) {
      devices.create_medium(options.flash_paths.emplace_back(fmt::format("flash{}", index)), flash_size);
    }
    for (int index = 0; index < disk_count; ++index) {
      devices.create_medium(options.capacity_paths.emplace_back(fmt::format("disk{}", index)), disk_size);
    }
  }

  Status start_server() {
    server.emplace(world, etcd, map, kServerId);
    ASSIGN_OR_RETURN(
        store, world.run_task(ChunkStore::open(server->get_runtime(), server->get_server_id(), server->get_view(),
                                               server->get_key_ring(), server->get_rpc_server(), devices, options)));
    return {};
  }
  void stop_server() {
    if (server) server->get_rpc_server().stop_serving();
    store.reset();
    server.reset();
  }
  Status restart_after_power_loss() {
    stop_server();
    devices.lose_power();
    return start_server();
  }

  template <typename Method>
  Task<Result<Reply<typename Method::Response>>> start_call(const typename Method::Request& request,
                                                            BufferList payload = {}) {
    return server->get_rpc_client().call_with_payload<Method>(
        kServerId, request, {world.get_clock().get_deadline(10min), Lane::kBulk, std::move(payload)});
  }
  template <typename Method>
  static Method::Request make_request(ChunkId chunk_id) {
    typename Method::Request request;
    *request.mutable_chunk_id() = to_proto(chunk_id);
    return request;
  }

  Result<DeviceId> create_chunk(ChunkId chunk_id, pb::Tier tier = pb::TIER_FLASH, bool is_repair = false) {
    auto request = make_request<pb::CreateChunk>(chunk_id);
    request.set_tier(tier);
    request.set_is_repair(is_repair);
    ASSIGN_OR_RETURN(const auto reply, world.run_task(start_call<pb::CreateChunk>(request)));
    return DeviceId{reply.message.device_id()};
  }
  Task<Status> start_append(ChunkId chunk_id, std::uint64_t offset, std::string bytes) {
    auto request = make_request<pb::AppendChunk>(chunk_id);
    request.set_offset(offset);
    request.set_checksum(compute_checksum(as_byte_span(bytes)));
    co_return to_status(co_await start_call<pb::AppendChunk>(request, {Buffer::copy_from(bytes)}));
  }
  Status append_bytes(ChunkId chunk_id, std::uint64_t offset, std::string bytes) {
    return world.run_task(start_append(chunk_id, offset, std::move(bytes)));
  }
  Task<Result<std::string>> start_read(ChunkId chunk_id, std::uint64_t offset, std::uint64_t length) {
    auto request = make_request<pb::ReadChunk>(chunk_id);
    request.set_offset(offset);
    request.set_length(length);
    request.set_io_class(read_io_class);
    request.set_allows_read_ahead(allows_read_ahead);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await start_call<pb::ReadChunk>(request));
    EXPECT_EQ(reply.message.checksum(), compute_checksum(reply.payload));
    last_read_tier = reply.message.tier();
    co_return std::string(reply.payload.as_string_view());
  }
  Result<std::string> read_bytes(ChunkId chunk_id, std::uint64_t offset, std::uint64_t length) {
    return world.run_task(start_read(chunk_id, offset, length));
  }
  Status seal_chunk(ChunkId chunk_id, std::uint64_t length) {
    auto request = make_request<pb::SealChunk>(chunk_id);
    request.set_length(length);
    return to_status(world.run_task(start_call<pb::SealChunk>(request)));
  }
  Status delete_chunk(ChunkId chunk_id) {
    return to_status(world.run_task(start_call<pb::DeleteChunk>(make_request<pb::DeleteChunk>(chunk_id))));
  }
  pb::FenceChunk::Response fence_chunk(ChunkId chunk_id, DeviceId device_id) {
    auto request = make_request<pb::FenceChunk>(chunk_id);
    request.set_device_id(to_integer(device_id));
    return require_value(world.run_task(start_call<pb::FenceChunk>(request))).message;
  }
  bool is_chunk_open(ChunkId chunk_id) {
    pb::CheckChunks::Request request;
    *request.add_chunk_ids() = to_proto(chunk_id);
    return require_value(world.run_task(start_call<pb::CheckChunks>(request))).message.is_open(0);
  }

  std::string generate_bytes(std::size_t size) { return world.get_random().generate_bytes(size); }
  Status write_chunk(ChunkId chunk_id, const std::string& bytes) {
    RETURN_IF_ERROR(create_chunk(chunk_id));
    return append_bytes(chunk_id, 0, bytes);
  }
  Status write_sealed_chunk(ChunkId chunk_id, const std::string& bytes) {
    RETURN_IF_ERROR(write_chunk(chunk_id, bytes));
    return seal_chunk(chunk_id, bytes.size());
  }
  bool wait_until_drained() {
    return world.run_until([this] { return store->get_load().undrained_bytes() == 0; });
  }
  testing::AssertionResult has_contents(ChunkId chunk_id, const std::string& expected) {
    const Result<std::string> actual = read_bytes(chunk_id, 0, expected.size());
    if (!actual.is_ok()) return is_ok(actual);
    return *actual == expected ? testing::AssertionSuccess() : testing::AssertionFailure() << "the bytes differ";
  }

  SimulatedWorld world;
  SimulatedEtcd etcd;
  pb::ClusterMap map = make_test_cluster_map(16);
  SimulatedDevices& devices = world.get_host("primary-1").get_devices();
  ChunkStoreOptions options;
  std::optional<ServerFixture> server;
  std::unique_ptr<ChunkStore> store;
  pb::IoClass read_io_class = pb::IO_CLASS_CLIENT;
  bool allows_read_ahead = false;
  pb::Tier last_read_tier = pb::TIER_FLASH;
};

}  // namespace paldera
