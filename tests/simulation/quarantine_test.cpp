#include "rpc/conversions.h"
#include "simulation/repair_fixture.h"
#include "simulation/simulator/quarantine_audit.h"
#include "status/space_alerts.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kComparisonPeriod = 100s;

class QuarantineSimulation : public RepairFixture {
 protected:
  std::uint64_t release_chunk(ChunkId chunk_id) {
    return require_value(release_quarantined_chunk(get_world(), get_server(0), chunk_id));
  }
  std::uint64_t count_quarantined_chunks() { return collect_space_alerts(get_status()).quarantined_chunk_count; }
};

TEST_F(QuarantineSimulation, KeepsAChunkWithoutASegmentRecordUntilItIsReleased) {
  start_cluster();
  write_drained_files(8);
  const ChunkId referenced_id = list_data_chunks(0).at(0).chunk_id;
  const ChunkId chunk_id =
      require_value(create_unexplained_chunk(get_world(), get_server(0), get_segment_shard(referenced_id.segment_id)));
  get_world().run_for(kComparisonPeriod);
  ASSERT_TRUE(get_chunk_store(0).find_chunk(chunk_id));
  EXPECT_EQ(count_quarantined_chunks(), 1);

  get_server(0).kill_process();
  get_server(0).start_process();
  get_world().run_for(kComparisonPeriod);
  EXPECT_EQ(count_quarantined_chunks(), 1);

  EXPECT_EQ(release_chunk(referenced_id), 0);
  EXPECT_EQ(release_chunk(chunk_id), 1);
  expect_exact_inventory();
  EXPECT_EQ(count_quarantined_chunks(), 0);
  expect_intact_files();
}

// As after a rollback of the metadata to a time between the creation of the segment and its first commit.
TEST_F(QuarantineSimulation, KeepsSealedBytesOfASegmentThatTheShardHasAsEmpty) {
  start_cluster();
  pb::OpenSegment::Request request;
  request.set_dataset_path("/beamline/proposal/scan");
  request.set_shard_id(to_integer(get_dataset_shard(client_->get_view().get_settings(), request.dataset_path())));
  request.set_client_id(1);
  request.set_requested_length(kBlockSize);
  const Deadline deadline = get_world().get_clock().get_deadline(1min);
  const pb::Segment segment =
      require_value(get_world().run_task(client_->get_router().call_leader<pb::OpenSegment>(request, deadline)))
          .location()
          .segment();

  const ChunkId chunk_id{SegmentId{segment.segment_id()}};
  Node& node = *get_server(segment.chunks(0).server_id() - 1).get_node();
  const Buffer bytes = Buffer::copy_from(std::string("bytes"));
  pb::AppendChunk::Request append;
  *append.mutable_chunk_id() = to_proto(chunk_id);
  append.set_checksum(compute_checksum(bytes));
  ASSERT_TRUE(is_ok(get_world().run_task(node.get_rpc_client().call_with_payload<pb::AppendChunk>(
      node.get_server_id(), append, {.deadline = kNoDeadline, .payload = {bytes}}))));
  ASSERT_TRUE(is_ok(get_world().run_task(node.get_chunk_store().seal_chunk(chunk_id, bytes.size()))));

  get_world().run_for(3 * kComparisonPeriod);
  EXPECT_EQ(node.get_chunk_store().find_chunk(chunk_id).value_or(LocalChunk{}).length, bytes.size());
}

TEST_F(QuarantineSimulation, AServerThatReturnsMuchLaterDeletesTheChunksOfRemovedSegments) {
  start_cluster({.adjust_settings = [](pb::SiteSettings& settings) {
    settings.set_retention_ns(Duration(1s).count());
    settings.set_repair_grace_ns(Duration(24h).count());
  }});
  write_drained_files(8);
  ASSERT_FALSE(list_data_chunks(7).empty());
  get_server(7).kill_process();
  for (const auto& [path, bytes] : files_) ASSERT_TRUE(is_ok(get_world().run_task(client_->delete_file(path))));
  get_world().run_for(20min);

  get_server(7).start_process();
  get_world().run_for(kComparisonPeriod);
  EXPECT_TRUE(list_data_chunks(7).empty());
  EXPECT_EQ(count_quarantined_chunks(), 0);
  EXPECT_TRUE(is_ok(audit_quarantine(*cluster_, get_site())));
}

}  // namespace
}  // namespace paldera
