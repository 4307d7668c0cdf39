#include <deque>

#include "metadata/state/keys.h"
#include "shardlog/shard_record.h"
#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

class SegmentAllocatorTest : public MetadataServiceTest {
 protected:
  Result<pb::Capability> extend_capability(const pb::Capability& capability) {
    pb::ExtendSegment::Request request;
    *request.mutable_capability() = capability;
    request.set_requested_length(kMiB);
    ASSIGN_OR_RETURN(const auto response, admin_.call_method<pb::ExtendSegment>(kDataset, request));
    return response.capability();
  }

  ServerId find_follower(const pb::Segment& segment) {
    const ServerId first_id{segment.chunks(0).server_id()};
    return first_id != site_.find_leader(kDataset) ? first_id : ServerId{segment.chunks(1).server_id()};
  }
};

TEST_F(SegmentAllocatorTest, ReleasedSegmentPassesToOneWriterAtItsLength) {
  const std::uint64_t segment_id = admin_.open_segment_id(kDataset);
  admin_.require_mutations({make_close("/b/p/d/f", 1500, 1, {make_extent(0, segment_id, 0, 500)})});
  ASSERT_TRUE(is_ok(admin_.release_segment(kDataset, segment_id, 500, false)));
  EXPECT_EQ(site_.gate.charged_bytes, 3 * 500U);

  MetadataCaller next_writer(site_);
  const pb::SegmentLocation location = require_value(next_writer.open_segment(kDataset));
  EXPECT_EQ(location.segment().segment_id(), segment_id);
  EXPECT_EQ(location.capability().begin_offset(), 500U);
  // A repeated release by the first writer does not take the segment from the second.
  ASSERT_TRUE(is_ok(admin_.release_segment(kDataset, segment_id, 500, false)));
  EXPECT_NE(admin_.open_segment_id(kDataset), segment_id);
}

TEST_F(SegmentAllocatorTest, KeyIsLimitedToItsShareOnlyWhileOpenChunksTakeMostOfFlash) {
  constexpr std::uint64_t kShareCount = 16;
  const auto report_open_chunks = [&](std::uint32_t percent) {
    pb::ServerLoad load;
    load.set_flash_total_bytes(64 * kMiB);
    load.set_flash_chunk_limit(100);
    load.set_open_chunk_count(percent);
    for (const pb::ServerInfo& reporter : site_.map.servers()) {
      load.set_server_id(reporter.server_id());
      for (auto& [id, server] : site_.servers) server.fixture.get_view().update_load(load);
    }
  };
  MetadataCaller holder(site_, "holder", {{pb::PERMISSION_WRITE, "/b"}});
  admin_.require_mutations({make_mkdir(kDataset)});
  report_open_chunks(59);
  for (std::uint64_t index = 0; index < 2 * kShareCount; ++index) ASSERT_TRUE(is_ok(holder.open_segment(kDataset)));
  report_open_chunks(60);
  std::optional<Status> outcome;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    pb::OpenSegment::Request request;
    request.set_dataset_path(kDataset);
    request.set_client_id(1);
    outcome = to_status(co_await holder.start_call<pb::OpenSegment>(kDataset, request));
  });
  world_.run_for(1s);
  EXPECT_FALSE(outcome);
  EXPECT_TRUE(is_ok(admin_.open_segment(kDataset)));
  EXPECT_EQ(admin_.get_summary(kDataset).open_segment_count(), 2 * kShareCount + 1);

  report_open_chunks(80);
  world_.run_for(500ms);
  EXPECT_EQ(admin_.get_summary(kDataset).open_segment_count(), kShareCount + 1);
  report_open_chunks(10);
  ASSERT_TRUE(world_.run_until([&] { return outcome.has_value(); }, 2s));
  EXPECT_TRUE(is_ok(*outcome));
}

TEST_F(SegmentAllocatorTest, ManyKeysWithinTheirSharesLoseSegmentsWhileOpenChunksFillFlash) {
  constexpr std::uint64_t kKeyCount = 10;
  constexpr std::uint64_t kShareCount = 16;
  admin_.require_mutations({make_mkdir(kDataset)});
  std::deque<MetadataCaller> holders;
  while (holders.size() < kKeyCount) {
    MetadataCaller& holder =
        holders.emplace_back(site_, fmt::format("holder{}", holders.size()), Grants{{pb::PERMISSION_WRITE, "/b"}});
    for (std::uint64_t index = 0; index < kShareCount; ++index) ASSERT_TRUE(is_ok(holder.open_segment(kDataset)));
  }
  pb::ServerLoad load;
  load.set_flash_total_bytes(64 * kMiB);
  load.set_flash_chunk_limit(kKeyCount * kShareCount);
  load.set_open_chunk_count(kKeyCount * kShareCount);
  for (const pb::ServerInfo& reporter : site_.map.servers()) {
    load.set_server_id(reporter.server_id());
    for (auto& [id, server] : site_.servers) server.fixture.get_view().update_load(load);
  }
  world_.run_for(500ms);
  const std::uint64_t open_count = admin_.get_summary(kDataset).open_segment_count();
  EXPECT_LE(open_count, kKeyCount * kShareCount * 6 / 10);
  EXPECT_GE(open_count, kKeyCount);
}

TEST_F(SegmentAllocatorTest, CapabilityGrowsThroughAdmissionUpToTheChunkSize) {
  pb::Capability capability = require_value(admin_.open_segment(kDataset)).capability();
  EXPECT_LT(capability.end_offset(), kMiB);
  site_.gate.refusal = Error{ErrorCode::kFull, "flash is full"};
  EXPECT_TRUE(has_error(extend_capability(capability), ErrorCode::kFull));
  EXPECT_TRUE(has_error(admin_.open_segment(kDataset), ErrorCode::kFull));
  site_.gate.refusal = {};
  EXPECT_EQ(require_value(extend_capability(capability)).end_offset(), kMiB);
  EXPECT_EQ(require_value(extend_capability(capability)).end_offset(), kMiB);
  EXPECT_EQ(site_.gate.charged_bytes, 3 * kMiB);
  capability.set_end_offset(kMiB - 1);
  EXPECT_TRUE(has_error(extend_capability(capability), ErrorCode::kPermissionDenied));
}

TEST_F(SegmentAllocatorTest, SegmentThatIsSealedDuringAdmissionReportsTheDelayAndGrantsNothing) {
  pb::ExtendSegment::Request request;
  *request.mutable_capability() = require_value(admin_.open_segment(kDataset)).capability();
  request.set_requested_length(kMiB);
  world_.run_for(4500ms);  // The idle timeout is 5 s.
  site_.gate.wait_for_grant = [this] { return world_.get_clock().sleep_for(1500ms); };
  const auto response = require_value(admin_.call_method<pb::ExtendSegment>(kDataset, request));
  EXPECT_EQ(response.capability().end_offset(), request.capability().end_offset());
  EXPECT_GE(Duration(response.admission_delay_ns()), 1500ms);
  EXPECT_EQ(site_.gate.charged_bytes, 0U);
}

TEST_F(SegmentAllocatorTest, IdleSegmentIsSealedAndAnActiveOneSurvivesATakeover) {
  const pb::SegmentLocation location = require_value(admin_.open_segment(kDataset));
  const auto close_file = [&](std::uint64_t index) {
    return admin_.apply_mutation(make_close(fmt::format("/b/p/d/{}", index), 300, 1,
                                            {make_extent(0, location.segment().segment_id(), 100 * index)}));
  };
  for (std::uint64_t index = 0; index < 6; ++index) {
    if (index == 3) site_.servers.erase(site_.find_leader(kDataset));
    ASSERT_TRUE(is_ok(close_file(index)));
    world_.run_for(3s);
  }
  world_.run_for(3s);
  EXPECT_TRUE(has_error(close_file(6), ErrorCode::kSealed));
  EXPECT_TRUE(has_error(extend_capability(location.capability()), ErrorCode::kSealed));
}

TEST_F(SegmentAllocatorTest, KeepalivesDeferTheSealUntilTheMaximumAge) {
  pb::ExtendSegment::Request request;
  *request.mutable_capability() = require_value(admin_.open_segment(kDataset)).capability();
  const std::uint64_t charged_bytes = site_.gate.charged_bytes;
  const auto send_keepalives = [&](Duration duration) -> Status {
    for (; duration > 0s; duration -= 2s) {
      world_.run_for(2s);
      RETURN_IF_ERROR(admin_.call_method<pb::ExtendSegment>(kDataset, request));
    }
    return {};
  };
  EXPECT_TRUE(is_ok(send_keepalives(110s)));
  EXPECT_EQ(site_.gate.charged_bytes, charged_bytes);
  EXPECT_TRUE(has_error(send_keepalives(20s), ErrorCode::kSealed));
}

TEST_F(SegmentAllocatorTest, AbandonedUploadReturnsItsSegmentAndChunks) {
  const auto count_open_chunks = [&] {
    std::uint32_t chunk_count = 0;
    for (auto& [id, server] : site_.servers) chunk_count += server.chunk_store->get_load().open_chunk_count();
    return chunk_count;
  };
  admin_.require_mutations({make_close("/b/p/d/f")});
  const std::uint32_t initial_count = count_open_chunks();
  admin_.open_segment_id(kDataset);
  EXPECT_EQ(count_open_chunks(), initial_count + 6);
  world_.run_for(8s);
  EXPECT_EQ(count_open_chunks(), initial_count);
  EXPECT_EQ(admin_.get_summary(kDataset).segment_count(), 0U);
  EXPECT_EQ(site_.gate.charged_bytes, 0U);
}

TEST_F(SegmentAllocatorTest, PausedServerCostsOneFailureTimeout) {
  const ServerId paused_id = find_follower(require_value(admin_.open_segment(kDataset)).segment());
  site_.servers.at(paused_id).fixture.get_host().get_clock().set_paused(true);
  admin_.require_mutations({make_close("/b/p/d/f")});  // The log moves away from it.
  const TimePoint start_time = world_.get_clock().get_time();
  for (int count = 0; count < 10; ++count) {
    const pb::Segment segment = require_value(admin_.open_segment(kDataset)).segment();
    EXPECT_EQ(std::ranges::count(segment.chunks(), to_integer(paused_id), &pb::ChunkLocation::server_id), 0);
  }
  EXPECT_LT(world_.get_clock().get_time() - start_time, 900ms);
}

TEST_F(SegmentAllocatorTest, RetrySealsTheAbandonedSegmentInItsOwnCommit) {
  std::uint64_t segment_id = admin_.open_segment_id(kDataset);
  const ShardId shard_id{site_.get_shard(kDataset)};
  const auto leader =
      require_value(site_.servers.at(site_.find_leader(kDataset)).service->get_shard_host().find_leader(shard_id));
  const auto read_segment = [&](std::uint64_t id) {
    return read_record<pb::SegmentRecord>(leader->get_state(), make_key(Table::kSegment, id));
  };
  // One server without a log chunk refuses connections.
  const auto record =
      require_value(shardlog::parse_record(site_.etcd.entries.at(shardlog::get_shard_key(shard_id)).value));
  site_.servers.erase(
      std::ranges::find_if(site_.servers, [&](auto& entry) { return !shardlog::has_replica(record, entry.first); }));
  TaskGroup opens;
  opens.spawn_task([&]() -> Task<void> {
    pb::OpenSegment::Request request;
    request.set_dataset_path(kDataset);
    request.set_client_id(1);
    for (int count = 0; count < 20; ++count)
      EXPECT_TRUE(is_ok(co_await admin_.start_call<pb::OpenSegment>(kDataset, request)));
  });
  const auto is_abandoned = [&] {
    if (read_segment(segment_id)->segment().is_sealed()) return true;
    if (read_segment(segment_id + 1)) ++segment_id;
    return false;
  };
  ASSERT_TRUE(world_.run_until(is_abandoned, 1s));
  EXPECT_TRUE(read_segment(segment_id + 1));
  world_.run_task(opens.join_tasks());
  EXPECT_EQ(admin_.get_summary(kDataset).open_segment_count(), 21U);
}

TEST_F(SegmentAllocatorTest, DownServerSealsItsOpenSegments) {
  const pb::Segment segment = require_value(admin_.open_segment(kDataset)).segment();
  site_.map.mutable_servers(static_cast<int>(to_integer(find_follower(segment))) - 1)->set_state(pb::SERVER_STATE_DOWN);
  site_.publish_map();
  world_.run_for(300ms);
  EXPECT_EQ(admin_.get_summary(kDataset).open_segment_count(), 0U);
}

TEST_F(SegmentAllocatorTest, OutdatedMapDoesNotSealEveryNewSegment) {
  for (int index = 0; index < 4; ++index) site_.map.mutable_servers(index)->set_state(pb::SERVER_STATE_DOWN);
  site_.publish_map();
  admin_.open_segment_id(kDataset);
  world_.run_for(2s);
  EXPECT_EQ(admin_.get_summary(kDataset).open_segment_count(), 1U);
}

TEST_F(SegmentAllocatorTest, IndexesListSegmentsByServerAndFilesBySegment) {
  const pb::Segment segment = require_value(admin_.open_segment(kDataset)).segment();
  const std::uint64_t id = segment.segment_id();
  admin_.require_mutations({make_close("/b/p/d/a/f", 600, 1, {make_extent(0, id, 0), make_extent(300, id, 100)}),
                            make_draft_write("/b/p/d/g", 1, pb::DRAFT_KIND_UPLOAD, 300, {make_extent(0, id, 200)}),
                            make_draft_close("/b/p/d/g", 1, 300), make_rename("/b/p/d/a", "/b/p/d/c"),
                            make_draft_write("/b/p/d/h", 2, pb::DRAFT_KIND_UPLOAD, 300, {make_extent(0, id, 300)})});
  pb::ListSegmentFiles::Request file_request;
  file_request.set_segment_id(id);
  const auto files = require_value(admin_.call_method<pb::ListSegmentFiles>(kDataset, file_request)).files();
  ASSERT_EQ(files.size(), 2);
  EXPECT_EQ(files[0].path(), "/b/p/d/c/f");
  EXPECT_EQ(files[1].path(), "/b/p/d/g");

  pb::ListSegments::Request request;
  EXPECT_EQ(require_value(server_.call_method<pb::ListSegments>(kDataset, request)).segments_size(), 0);
  request.set_server_id(segment.chunks(0).server_id());
  EXPECT_EQ(require_value(server_.call_method<pb::ListSegments>(kDataset, request)).segments(0).length(), 400U);
  request.set_start_after(id);
  EXPECT_EQ(require_value(server_.call_method<pb::ListSegments>(kDataset, request)).segments_size(), 0);
}

TEST_F(SegmentAllocatorTest, ListsSegmentsOfSeveralServersInOnePage) {
  const pb::Segment segment = require_value(admin_.open_segment(kDataset)).segment();
  const std::uint64_t id = segment.segment_id();
  pb::ListServerSegments::Request request;
  for (int index = 0; index < 3; ++index) request.add_cursors()->set_server_id(segment.chunks(index).server_id());
  request.mutable_cursors(1)->set_start_after(id + 1);
  request.set_limit(2);
  auto page = require_value(server_.call_method<pb::ListServerSegments>(kDataset, request));
  EXPECT_EQ(page.segments_size(), 2);
  EXPECT_THAT(page.next_start_afters(), testing::ElementsAre(id, id + 1, id));
  EXPECT_FALSE(page.has_more());

  request.set_limit(1);
  page = require_value(server_.call_method<pb::ListServerSegments>(kDataset, request));
  EXPECT_EQ(page.segments_size(), 1);
  EXPECT_THAT(page.next_start_afters(), testing::ElementsAre(id, id + 1, 0));
  EXPECT_TRUE(page.has_more());
}

}  // namespace
}  // namespace paldera::metadata
