#include <gmock/gmock.h>

#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

class CompactionTest : public ReplicationFixture {
 protected:
  explicit CompactionTest(SimulatedClusterOptions options = {}) : ReplicationFixture(std::move(options)) {}

  static constexpr std::uint64_t kFileBytes = 30'000;

  static std::string get_path(int index) { return fmt::format("/a/p/d/{}", index); }

  void put_small_files(int file_count) {
    for (int index = 0; index < file_count; ++index) put_file(get_path(index), kFileBytes);
    wait_until_remote_safe("/a");
  }

  void purge_file(const std::string& path) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
    pb::Mutation purge;
    purge.mutable_purge_files()->set_path(path);
    ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  }

  // In bytes of user data: the code is 3+3.
  static std::uint64_t get_stored_bytes(SimulatedSite& site) {
    std::uint64_t size_bytes = 0;
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      for (const LocalChunk& chunk : site.get_server(index).get_node()->get_chunk_store().list_chunks({}, SIZE_MAX)) {
        if (!is_log_segment(chunk.chunk_id.segment_id)) size_bytes += chunk.length;
      }
    }
    return size_bytes / 2;
  }

  void expect_stored_bytes(std::uint64_t expected_bytes) {
    for (const auto& site : cluster_.get_sites()) {
      world_.run_until([&] { return get_stored_bytes(*site) == expected_bytes; }, 3min);
      EXPECT_EQ(get_stored_bytes(*site), expected_bytes) << site->get_name();
      EXPECT_EQ(require_value(cluster_.get_status(*site)).dead_bytes(), 0);
    }
  }

  void expect_intact_file(const std::string& path) {
    for (Client* client : {primary_.get(), north_.get()}) EXPECT_TRUE(is_ok(check_file(*client, path))) << path;
  }
};

TEST_F(CompactionTest, PartlyDeadSegmentsReturnTheirSpaceAtBothSites) {
  put_small_files(40);
  const auto reader = require_value(run_task(primary_->open_file(get_path(0), RedirectPolicy::kRefuse)));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(get_path(2)))));
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry(get_path(4), "/a/p/d/renamed"))));
  for (int index = 1; index < 40; index += 2) purge_file(get_path(index));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/a/p/d", false))));
  const std::uint64_t last_sequence = require_value(run_task(read_dataset(*primary_, "/a/p/d"))).last_sequence();
  expect_stored_bytes(20 * kFileBytes);
  EXPECT_EQ(require_value(cluster_.get_status(cluster_.get_primary())).relocated_bytes(), 20 * kFileBytes);
  EXPECT_EQ(require_value(run_task(read_dataset(*primary_, "/a/p/d"))).last_sequence(), last_sequence);

  // The reader's layout names chunks that no longer exist.
  EXPECT_TRUE(is_ok(run_task(reader->read_range(0, kFileBytes))));
  pb::Mutation restoration;
  restoration.mutable_restore_file()->set_path(get_path(2));
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(restoration))));
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/a/p/d/renamed", get_path(4)))));
  wait_until_remote_safe("/a");
  for (int index = 0; index < 40; index += 2) expect_intact_file(get_path(index));
}

TEST_F(CompactionTest, LargeFileMovesOnlyItsRowsInThePartlyDeadSegment) {
  constexpr std::uint64_t kLargeBytes = 30 * kMiB;
  put_file("/a/p/d/purged", 1500 * kKiB);
  put_file("/a/p/d/large", kLargeBytes);
  wait_until_remote_safe("/a");
  purge_file("/a/p/d/purged");
  expect_stored_bytes(kLargeBytes);
  EXPECT_LT(require_value(cluster_.get_status(cluster_.get_primary())).relocated_bytes(), kLargeBytes / 4);
  expect_intact_file("/a/p/d/large");
}

TEST_F(CompactionTest, AbandonedUploadReturnsItsSpaceAndAnOpenDraftSurvives) {
  put_small_files(1);
  const Buffer bytes = Buffer::copy_from(world_.get_random().generate_bytes(kFileBytes));
  std::vector<std::unique_ptr<FileWriter>> writers;
  for (const char* path : {"/a/p/d/open", "/a/p/d/abandoned"}) {
    writers.push_back(require_value(run_task(primary_->create_file(path, {}))));
    ASSERT_TRUE(is_ok(run_task(writers.back()->append_data(bytes))));
    ASSERT_TRUE(is_ok(run_task(writers.back()->save_draft(pb::DRAFT_KIND_UPLOAD))));
  }
  writers.pop_back();
  EXPECT_TRUE(world_.run_until([&] { return get_stored_bytes(cluster_.get_primary()) == 2 * kFileBytes; }, 3min));
  EXPECT_EQ(require_value(run_task(writers.back()->read_data(0, kFileBytes))).as_string_view(), bytes.as_string_view());
  EXPECT_EQ(require_value(run_task(writers.back()->close_file())).checksum(), compute_checksum(bytes));
  wait_until_remote_safe("/a");
  expect_stored_bytes(2 * kFileBytes);
}

TEST_F(CompactionTest, PurgedFileThatNorthStillNeedsIsMovedAndNotFreed) {
  put_small_files(2);
  purge_file(get_path(1));
  wait_until_remote_safe("/a");
  cluster_.set_wan_cut(true);
  put_file(get_path(2), kFileBytes);
  purge_file(get_path(2));
  world_.run_for(1min);
  EXPECT_EQ(get_stored_bytes(cluster_.get_primary()), 2 * kFileBytes);
  cluster_.set_wan_cut(false);
  expect_stored_bytes(kFileBytes);
  expect_intact_file(get_path(0));
}

TEST_F(CompactionTest, PowerLossDuringCompactionLeaksAndLosesNothing) {
  constexpr int kRoundCount = 8;
  SimulatedSite& site = cluster_.get_primary();
  for (int round = 0; round < kRoundCount; ++round) {
    for (int index = 0; index < 2; ++index) put_file(fmt::format("/a/p/r{}/{}", round, index), kFileBytes);
    wait_until_remote_safe("/a");
    purge_file(fmt::format("/a/p/r{}/1", round));
    const std::uint64_t stored_bytes = get_stored_bytes(site);
    ASSERT_TRUE(world_.run_until([&] { return get_stored_bytes(site) > stored_bytes; }, 3min));
    world_.run_for(round * 500us);
    for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).cut_power();
    restart_site(site, pb::SITE_ROLE_PRIMARY, false);
    expect_stored_bytes((round + 1) * kFileBytes);
    expect_intact_file(fmt::format("/a/p/r{}/0", round));
  }
}

// The disks have units of 512 KiB, so one short segment takes 3 MiB of the site's 16 GiB.
class ShortSegmentTest : public CompactionTest {
 protected:
  static constexpr std::uint64_t kSmallFileBytes = 2100;

  ShortSegmentTest()
      : CompactionTest({.disk_size_bytes = kGiB, .adjust_settings = [](pb::SiteSettings& settings) {
                          settings.set_chunk_size_bytes(32 * kMiB);
                        }}) {}

  static std::uint64_t count_segments(SimulatedSite& site) {
    std::set<SegmentId> segment_ids;
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      for (const LocalChunk& chunk : site.get_server(index).get_node()->get_chunk_store().list_chunks({}, SIZE_MAX)) {
        if (!is_log_segment(chunk.chunk_id.segment_id)) segment_ids.insert(chunk.chunk_id.segment_id);
      }
    }
    return segment_ids.size();
  }

  static std::string get_file_path(int dataset_index, int round) {
    return fmt::format("/a/p/d{}/{}", dataset_index, round);
  }

  void put_occasional_files(int dataset_count, int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (int index = 0; index < dataset_count; ++index) put_file(get_file_path(index, round), kSmallFileBytes);
      world_.run_for(8s);
    }
  }
};

TEST_F(ShortSegmentTest, SpaceFollowsTheNumberOfDatasetsAtBothSites) {
  constexpr int kDatasetCount = 24;
  constexpr int kRoundCount = 6;
  // 0.5% of the capacity.
  constexpr int kMaxSurplusCount = 27;
  put_occasional_files(kDatasetCount, kRoundCount);
  world_.run_for(20s);
  for (const auto& site : cluster_.get_sites()) EXPECT_LE(count_segments(*site), kDatasetCount + kMaxSurplusCount);
  for (int round = 0; round < kRoundCount; ++round) {
    for (int index = 0; index < kDatasetCount; ++index) expect_intact_file(get_file_path(index, round));
  }
  const std::uint64_t relocated_bytes = require_value(cluster_.get_status(cluster_.get_primary())).relocated_bytes();
  world_.run_for(40s);
  EXPECT_EQ(require_value(cluster_.get_status(cluster_.get_primary())).relocated_bytes(), relocated_bytes);
}

class TrimmingTest : public CompactionTest {
 protected:
  static constexpr Duration kHistoryRetention = 100s;

  TrimmingTest()
      : CompactionTest({.adjust_settings = [](pb::SiteSettings& settings) {
          settings.set_history_retention_ns(kHistoryRetention.count());
        }}) {}

  void wait_for_history_retention() { world_.run_for(kHistoryRetention + 70s); }

  void remove_dataset(int file_count) {
    for (int index = 0; index < file_count; ++index) purge_file(get_path(index));
    ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/a/p/d"))));
    wait_until_remote_safe("/");
    world_.run_for(5s);
  }

  void advance_wall_clocks(Duration offset) {
    world_.get_host("client").get_clock().set_wall_clock_offset(offset);
    for (const auto& site : cluster_.get_sites()) {
      for (std::size_t index = 0; index < site->get_server_count(); ++index) {
        site->get_server(index).get_host().get_clock().set_wall_clock_offset(offset);
      }
    }
    world_.run_for(70s);
  }

  std::vector<pb::EventType> list_event_types(Client& client) {
    pb::ReadEvents::Request request;
    request.set_dataset_path("/a/p/d");
    request.set_limit(1000);
    const pb::ReadEvents::Response response = require_value(run_task(client.read_local_events(request)));
    std::vector<pb::EventType> types;
    for (const pb::Event& event : response.events()) types.push_back(event.type());
    return types;
  }
};

TEST_F(TrimmingTest, RemovedDatasetKeepsOneEventAndItsSequenceNumbers) {
  put_small_files(3);
  remove_dataset(3);
  world_.run_for(70s);
  EXPECT_EQ(list_event_types(*primary_).size(), 10);
  wait_for_history_retention();
  EXPECT_EQ(put_file(get_path(0), kFileBytes).sequence(), 11);
  wait_until_remote_safe("/");
  for (Client* client : {primary_.get(), north_.get()}) {
    EXPECT_THAT(list_event_types(*client), testing::ElementsAre(pb::EVENT_TYPE_TRIMMED, pb::EVENT_TYPE_FILE));
  }
  expect_intact_file(get_path(0));

  restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, true);
  world_.run_for(20s);
  wait_until_remote_safe("/");
  expect_intact_file(get_path(0));
}

TEST_F(TrimmingTest, WallClockThatJumpsAheadEndsNoRetention) {
  put_small_files(1);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(get_path(0)))));
  advance_wall_clocks(std::chrono::days(400));
  EXPECT_THAT(list_event_types(*primary_), testing::ElementsAre(pb::EVENT_TYPE_FILE, pb::EVENT_TYPE_DELETE));
}

TEST_F(TrimmingTest, WallClockThatJumpsAheadTrimsNoHistory) {
  put_small_files(3);
  remove_dataset(3);
  advance_wall_clocks(std::chrono::days(400));
  for (Client* client : {primary_.get(), north_.get()}) EXPECT_EQ(list_event_types(*client).size(), 10);
}

TEST_F(TrimmingTest, NorthThatIsRolledBackIntoATrimmedHistoryDropsItsFiles) {
  put_small_files(3);
  const std::function<void()> roll_back_north = take_snapshot(cluster_.get_north());
  remove_dataset(3);
  wait_for_history_retention();
  put_file("/a/p/d/new", kFileBytes);
  wait_until_remote_safe("/");
  roll_back_north();
  expect_stored_bytes(kFileBytes);
  expect_intact_file("/a/p/d/new");
  EXPECT_TRUE(has_error(check_file(*north_, get_path(0)), ErrorCode::kNotFound));
  EXPECT_EQ(require_value(cluster_.get_status(cluster_.get_north())).beamlines(0).file_count(), 1);
}

}  // namespace
}  // namespace paldera
