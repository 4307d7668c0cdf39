#include <deque>

#include "metadata/service/read_scheduler.h"
#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

constexpr int kFileCount = 1000;
constexpr int kReaderCount = 20;

std::string get_file_path(std::uint64_t sequence) { return fmt::format("{}/{:06}", kDataset, sequence); }

class ConcurrentReadTest : public MetadataServiceTest {
 protected:
  ConcurrentReadTest() {
    pb::Mutate::Request request;
    for (int sequence = 1; sequence <= kFileCount; ++sequence) {
      *request.add_mutations() = admin_.complete_mutation(make_close(get_file_path(sequence)));
    }
    require_value(admin_.call_method<pb::Mutate>(kDataset, request));
  }

  // Checks the events up to `last_sequence`, and returns the number of pages.
  Task<int> follow_dataset(MetadataCaller& caller, std::uint64_t last_sequence, Duration wait) {
    pb::ReadEvents::Request request;
    request.set_dataset_path(kDataset);
    request.set_limit(kFileCount);
    request.set_wait_ns(wait.count());
    int page_count = 0;
    for (std::uint64_t sequence = 1; sequence <= last_sequence; ++page_count) {
      request.set_from_sequence(sequence);
      const auto page = require_value(co_await caller.start_call<pb::ReadEvents>(kDataset, request));
      for (const pb::Event& event : page.events()) {
        EXPECT_EQ(event.sequence(), sequence);
        EXPECT_EQ(event.path(), get_file_path(sequence++));
      }
      EXPECT_EQ(page.next_sequence(), sequence);
      *request.mutable_expected_event() = page.previous_event();
    }
    co_return page_count;
  }

  std::vector<int> run_followers(MetadataCaller& caller, int follower_count) {
    std::vector<Task<int>> followers;
    followers.reserve(follower_count);
    for (int index = 0; index < follower_count; ++index) followers.push_back(follow_dataset(caller, kFileCount, 0s));
    return world_.run_task(wait_for_all(std::move(followers)));
  }

  MetadataCaller reader_{site_, "READER", {{pb::PERMISSION_READ, "/"}}};
};

TEST_F(ConcurrentReadTest, EventPagesAreShortOnlyWhileOtherScansWait) {
  EXPECT_THAT(run_followers(reader_, 1), testing::ElementsAre(1));
  EXPECT_THAT(run_followers(reader_, kReaderCount), testing::Contains(testing::Gt(1)));
  EXPECT_THAT(run_followers(server_, kReaderCount), testing::Each(1));
}

TEST_F(ConcurrentReadTest, PollsOfClosedConnectionsReleaseTheShareOfTheirKey) {
  // Together they exceed a key's share of the default rpc_memory.
  constexpr int kConnectionCount = 3;
  constexpr int kPollsPerConnection = 9000;
  {
    std::deque<MetadataCaller> callers;
    TaskGroup polls;
    for (int index = 0; index < kConnectionCount * kPollsPerConnection; ++index) {
      if (index % kPollsPerConnection == 0) callers.emplace_back(site_, "READER");
      polls.spawn_task([&caller = callers.back()]() -> Task<void> {
        (void)co_await caller.start_event_read(kDataset, kFileCount + 1, 25s);
      });
      if (index % 1000 == 0) world_.run_for(50ms);
    }
    world_.run_for(50ms);
  }
  world_.run_for(11s);
  const TimePoint start_time = world_.get_clock().get_time();
  require_value(reader_.read_events(kDataset, kFileCount));
  EXPECT_LT(world_.get_clock().get_time() - start_time, 1s);
}

TEST_F(ConcurrentReadTest, ShortEventPageSkipsTrimmedHistory) {
  const std::string dataset_path = "/b/p/trimmed";
  site_.map.mutable_settings()->set_history_retention_ns(Duration(1s).count());
  site_.publish_map();
  for (std::size_t index = 0; index < kTurnKeyCount; ++index) {
    admin_.require_mutations({make_mkdir(dataset_path + "/directory"), make_rmdir(dataset_path + "/directory")});
  }
  admin_.require_mutations({make_rmdir(dataset_path)});
  world_.run_for(70s);
  const std::uint64_t trimmed_sequence = admin_.get_dataset(dataset_path).trimmed_sequence();
  ASSERT_GT(trimmed_sequence, 2 * kTurnKeyCount);

  std::vector<Task<Result<pb::ReadEvents::Response>>> reads;
  reads.reserve(kReaderCount);
  for (int index = 0; index < kReaderCount; ++index) reads.push_back(reader_.start_event_read(dataset_path));
  for (const auto& page : world_.run_task(wait_for_all(std::move(reads)))) {
    ASSERT_TRUE(is_ok(page));
    EXPECT_EQ(page->next_sequence(), trimmed_sequence + 1);
  }
}

TEST_F(ConcurrentReadTest, FollowersReplayAndThenSeeEveryNewEventOnce) {
  TaskGroup followers;
  for (int index = 0; index < kReaderCount; ++index) {
    followers.spawn_task([this]() -> Task<void> { co_await follow_dataset(reader_, kFileCount + 100, 10s); });
  }
  for (int index = 1; index <= 100; ++index) admin_.require_mutations({make_close(get_file_path(kFileCount + index))});
  world_.run_task(followers.join_tasks(), 1s);
}

TEST_F(ConcurrentReadTest, ListingPagesOfSeveralTurnsAreComplete) {
  pb::ListDirectory::Request request;
  request.set_path(kDataset);
  request.set_limit(3 * kTurnKeyCount);
  std::vector<Task<Result<pb::ListDirectory::Response>>> listings;
  listings.reserve(kReaderCount);
  for (int index = 0; index < kReaderCount; ++index) {
    listings.push_back(reader_.start_call<pb::ListDirectory>(kDataset, request));
  }
  for (const auto& page : world_.run_task(wait_for_all(std::move(listings)))) {
    ASSERT_TRUE(is_ok(page));
    EXPECT_TRUE(page->has_more());
    ASSERT_EQ(page->entries_size(), request.limit());
    for (int sequence = 1; const pb::Entry& entry : page->entries()) EXPECT_EQ(entry.path(), get_file_path(sequence++));
  }
}

}  // namespace
}  // namespace paldera::metadata
