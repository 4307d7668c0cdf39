// Measures the CPU time with which the manager learns a dead server's segments: that of one shard leader on RocksDB
// under $TMPDIR, and that of the manager. The site has 8 racks of 5 servers. See journal/large-namespace.md.
#include <benchmark/benchmark.h>

#include <numeric>

#include "io/rocksdb_store.h"
#include "metadata/service/list_packed_segments.h"
#include "repair/repair_scheduler.h"
#include "shardlog/replica_store.h"
#include "support/server_fixture.h"
#include "support/temporary_directory.h"
#include "support/test_racks.h"
#include "topology/packed_segments.h"

namespace paldera {
namespace {

using metadata::make_key;
using metadata::Table;

constexpr std::uint32_t kServerCount = 40;
constexpr std::uint32_t kDiskCount = 24;
constexpr int kChunkCount = 14;
constexpr std::uint32_t kShardCount = 256;
constexpr std::uint32_t kPageSize = 256;
constexpr std::uint32_t kPagesPerShard = 20;  // 1.31 million segments.
constexpr std::uint32_t kDeadServerId = 1;

DeviceId make_device_id(std::uint32_t server_id, std::uint64_t disk_index) {
  return DeviceId{SeededRandom(std::uint64_t{server_id} * kDiskCount + disk_index).generate_uint64()};
}

pb::Segment make_segment(Random& random, SegmentId segment_id, bool requires_dead_server) {
  std::vector<std::uint32_t> server_ids(kServerCount);
  std::iota(server_ids.begin(), server_ids.end(), 1);
  random.shuffle_elements(server_ids);
  server_ids.resize(kChunkCount);
  if (requires_dead_server && std::ranges::count(server_ids, kDeadServerId) == 0) server_ids[0] = kDeadServerId;
  pb::Segment segment;
  segment.set_segment_id(to_integer(segment_id));
  segment.set_length(256 * kMiB);
  segment.set_is_sealed(true);
  for (const std::uint32_t server_id : server_ids) {
    pb::ChunkLocation& chunk = *segment.add_chunks();
    chunk.set_server_id(server_id);
    chunk.set_device_id(to_integer(make_device_id(server_id, random.generate_below(kDiskCount))));
    chunk.set_tier(pb::TIER_CAPACITY);
  }
  return segment;
}

// A command is a serialized segment record.
class SegmentTableWriter final : public StateMachine {
 public:
  std::string apply_command(ShardId, std::string_view command, ShardTransaction& transaction) override {
    const pb::Segment segment = metadata::parse_record<pb::SegmentRecord>(command).segment();
    transaction.put_value(make_key(Table::kSegment, segment.segment_id()), std::string(command));
    for (const pb::ChunkLocation& chunk : segment.chunks()) {
      transaction.put_value(make_key(Table::kServerSegment, chunk.server_id(), segment.segment_id()), "");
    }
    return {};
  }
};

// One leader's share of the site's 3.6 million segments, with an empty cache of buckets.
void measure_leader(benchmark::State& state) {
  TemporaryDirectory directory;
  const auto loop = EventLoop::create();
  const auto store = *open_rocksdb_store(*loop, directory.get_path(), 256 * kMiB);
  SegmentTableWriter writer;
  shardlog::BucketCache cache{store->get_user_cache_bytes()};
  shardlog::ReplicaStore replica{*store, cache, writer, ShardId{0}};
  SeededRandom random(1);
  for (std::uint64_t serial = 1; serial <= 3'600'000 / (kServerCount - 1); ++serial) {
    pb::SegmentRecord record;
    *record.mutable_segment() = make_segment(random, make_data_segment_id(ShardId{0}, serial), false);
    record.set_dataset_path("/beamline/proposal/dataset");
    const std::string bytes = record.SerializeAsString();
    const std::string_view command = bytes;
    CHECK(replica.apply_commands({&command, 1}, serial).is_ok());
  }
  replica.begin_flush();
  CHECK(loop->run_task(store->flush_changes()).is_ok());
  CHECK(replica.load_replica().is_ok());

  pb::ListPackedSegments::Request request;
  request.set_server_id(kDeadServerId);
  request.set_limit(kPageSize);
  std::int64_t segment_count = 0;
  for (auto _ : state) {
    for (bool has_more = true; has_more;) {
      const auto page = metadata::list_packed_segments(replica.get_state(), request);
      benchmark::DoNotOptimize(page.SerializeAsString());
      segment_count += page.segments().segment_ids_size();
      request.set_start_after(page.next_start_after());
      has_more = page.has_more();
    }
  }
  state.SetItemsProcessed(segment_count);
}

// The shards' pages arrive in turn.
std::vector<std::string> serialize_pages(bool is_packed) {
  SeededRandom random(1);
  std::vector<std::string> pages;
  for (std::uint32_t page_index = 0; page_index < kPagesPerShard * kShardCount; ++page_index) {
    pb::PackedSegments packed;
    for (std::uint32_t index = 0; index < kPageSize; ++index) {
      const SegmentId segment_id =
          make_data_segment_id(ShardId{page_index % kShardCount}, 1 + page_index / kShardCount * kPageSize + index);
      const pb::Segment segment = make_segment(random, segment_id, true);
      if (is_packed) {
        add_packed_segment(packed, segment);
      } else {
        *packed.add_other_segments() = segment;
      }
    }
    pages.push_back(packed.SerializeAsString());
  }
  return pages;
}

void measure_manager(benchmark::State& state) {
  const std::vector<std::string> pages = serialize_pages(state.range(0) != 0);
  RepairScheduler scheduler({.data_chunk_count = 10, .parity_chunk_count = 4, .grace_period = 15min});
  pb::ClusterMap map = make_test_cluster_map(kServerCount, 10, 4);
  assign_server_groups(*map.mutable_settings()->mutable_racks(), kServerCount, 5);
  scheduler.update_domains(FailureDomains(map));
  std::vector<ServerHealth> servers;
  for (std::uint32_t server_id = 1; server_id <= kServerCount; ++server_id) {
    servers.push_back({ServerId{server_id}, server_id == kDeadServerId ? pb::SERVER_STATE_DOWN : pb::SERVER_STATE_UP});
    for (std::uint32_t index = 0; index < kDiskCount; ++index) {
      servers.back().devices.push_back({.device_id = make_device_id(server_id, index)});
    }
  }
  scheduler.update_health(servers);
  const auto add_segment = [&](const pb::Segment& segment) { scheduler.update_segment(segment, TimePoint{1s}); };
  for (auto _ : state) {
    for (const std::string& page : pages) {
      CHECK(visit_packed_segments(metadata::parse_record<pb::PackedSegments>(page), kChunkCount, add_segment).is_ok());
    }
  }
  CHECK(scheduler.get_counters().segments_by_margin.at(3) == pages.size() * kPageSize);
  state.SetItemsProcessed(static_cast<std::int64_t>(scheduler.get_segment_count()));
}

BENCHMARK(measure_leader)->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(measure_manager)->ArgName("packed")->Arg(0)->Arg(1)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace paldera
