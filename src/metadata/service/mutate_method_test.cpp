#include "base/checksum.h"
#include "metadata/state/limits.h"
#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

using testing::ElementsAre;
using NamespaceTest = MetadataServiceTest;

TEST_F(NamespaceTest, FirstFileCreatesItsDatasetAndHasSequenceOne) {
  const pb::Entry entry = require_value(admin_.apply_mutation(make_close("/b/p/d/f", 7))).entry();
  EXPECT_EQ(entry.sequence(), 1U);
  EXPECT_EQ(entry.path(), "/b/p/d/f");
  EXPECT_THAT(admin_.list_sort_keys("/"), ElementsAre("b/"));
  EXPECT_THAT(admin_.list_sort_keys("/b/p"), ElementsAre("d/"));
  EXPECT_EQ(admin_.get_summary(kDataset).beamlines(0).size_bytes(), 7U);
}

TEST_F(NamespaceTest, FinishedDatasetAcceptsOnlyTheSameEmptyFileAgain) {
  admin_.require_mutations(
      {make_close("/b/p/d/f", 0, 0), make_finish(kDataset), make_finish(kDataset), make_close("/b/p/d/f", 0, 0)});
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_close("/b/p/d/g")), ErrorCode::kDatasetFinished));
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_close("/b/p/d/f", 2)), ErrorCode::kAlreadyExists));
  EXPECT_EQ(admin_.get_dataset(kDataset).last_sequence(), 2U);
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_finish("/b/p/absent")), ErrorCode::kNotFound));
}

TEST_F(NamespaceTest, RetryGetsTheFirstOutcomeAfterAFailover) {
  admin_.require_mutations({make_close("/b/p/d/f")});
  const pb::Mutation rename = admin_.complete_mutation(make_rename("/b/p/d/f", "/b/p/d/g"));
  const pb::MutationResult first = require_value(admin_.apply_mutation(rename));
  site_.servers.erase(site_.find_leader(kDataset));
  EXPECT_EQ(require_value(admin_.apply_mutation(rename)).SerializeAsString(), first.SerializeAsString());
  EXPECT_EQ(admin_.get_dataset(kDataset).last_sequence(), 2U);

  world_.run_for(kRequestIdLifetime + kRequestIdSlack + 5s);
  EXPECT_TRUE(has_error(admin_.apply_mutation(rename), ErrorCode::kNotFound));
}

TEST_F(NamespaceTest, RequestLargerThanOneCommandIsAppliedInOrder) {
  pb::Mutate::Request request;
  for (int index = 0; index < 2000; ++index) {
    *request.add_mutations() = admin_.complete_mutation(make_close(fmt::format("/b/p/d/{:0200}", index)));
  }
  const auto response = require_value(admin_.call_method<pb::Mutate>(kDataset, request));
  for (int index = 0; index < 2000; ++index) ASSERT_EQ(response.results(index).entry().sequence(), index + 1U);
  EXPECT_EQ(require_value(admin_.list_entries(kDataset, 4096)).size(), 2000U);
  EXPECT_EQ(require_value(admin_.list_entries(kDataset, 7, 50)).size(), 50U);
}

TEST_F(NamespaceTest, MutationSeesADirectoryRenameEarlierInItsRequest) {
  admin_.require_mutations({make_close("/b/p/d/a/1")});
  pb::Mutate::Request request;
  for (const pb::Mutation& mutation :
       {make_close("/b/p/d/a/2"), make_rename("/b/p/d/a", "/b/p/d/c"), make_close("/b/p/d/a/3")}) {
    *request.add_mutations() = admin_.complete_mutation(mutation);
  }
  ASSERT_TRUE(is_ok(admin_.call_method<pb::Mutate>(kDataset, request)));
  EXPECT_THAT(admin_.list_sort_keys("/b/p/d/a"), ElementsAre("3"));
  EXPECT_THAT(admin_.list_sort_keys("/b/p/d/c"), ElementsAre("1", "2"));
}

TEST_F(NamespaceTest, RefusalForAMissingDatasetIsTheFinalOutcome) {
  const pb::Mutation mutation = admin_.complete_mutation(make_mkdir("/b/p/d/a", false));
  EXPECT_TRUE(has_error(admin_.apply_mutation(mutation), ErrorCode::kNotFound));
  admin_.require_mutations({make_mkdir(kDataset)});
  EXPECT_TRUE(has_error(admin_.apply_mutation(mutation), ErrorCode::kNotFound));
}

TEST_F(NamespaceTest, InvalidMutationsNameTheirCause) {
  const std::uint64_t segment_id = admin_.open_segment_id(kDataset);
  const pb::Extent extent = make_extent(0, segment_id, 0);
  pb::Extent unverifiable = extent;
  unverifiable.clear_cell_checksums();
  pb::Mutation misrouted = make_close("/b/p/other/f");
  misrouted.set_dataset_path(kDataset);
  for (const pb::Mutation& mutation :
       {make_close("/b/p/d/../f"), make_close("/b/p/d//f"), make_close("/f"), make_rmdir("/"), misrouted,
        make_chmod("/b/p/d/f", 0100644), make_close("/b/p/d/f", 299, 1, {extent}),
        make_close("/b/p/d/f", 300, 1, {unverifiable}),
        make_close("/b/p/d/f", 900, 1, {extent, make_extent(299, segment_id, 100)}),
        make_close("/b/p/d/f", 300, 1, {make_extent(0, segment_id, kMiB - 99)}),
        make_close("/b/p/d/f", 300, 1, {make_extent(0, segment_id, UINT64_MAX - 50)})}) {
    EXPECT_TRUE(has_error(admin_.apply_mutation(mutation), ErrorCode::kInvalidArgument)) << mutation.DebugString();
  }
  pb::Mutation oversized = make_chmod("/b/p/d/f", 0);
  pb::ExtendedAttribute& attribute = *oversized.mutable_set_attributes()->mutable_attributes()->add_extended();
  attribute.set_name("user.a");
  attribute.set_value(std::string(kMaxAttributeBytes, 'x'));
  for (const pb::Mutation& mutation : {make_close("/b/p/d/f", kMaxFileBytes + 1), oversized}) {
    EXPECT_TRUE(has_error(admin_.apply_mutation(mutation), ErrorCode::kLimitExceeded));
  }
  EXPECT_EQ(admin_.get_dataset(kDataset).last_sequence(), 0U);
}

TEST_F(NamespaceTest, DirectoryRenameKeepsEveryPathWithinTheLimits) {
  std::string deep_path = "/b/p/d/a";
  while (get_path_depth(deep_path) < kMaxPathDepth) deep_path += "/x";
  admin_.require_mutations(
      {make_close(deep_path), make_mkdir("/b/p/d/parent"), make_rename("/b/p/d/a", "/b/p/d/long")});
  EXPECT_TRUE(
      has_error(admin_.apply_mutation(make_rename("/b/p/d/long", "/b/p/d/parent/a")), ErrorCode::kLimitExceeded));
}

TEST_F(NamespaceTest, LongPollEndsWithItsDatasetsNextEvent) {
  admin_.require_mutations({make_close("/b/p/d/f")});
  std::optional<pb::ReadEvents::Response> response;
  TaskGroup tasks;
  tasks.spawn_task(
      [&]() -> Task<void> { response = require_value(co_await admin_.start_event_read(kDataset, 2, 20s)); });
  admin_.require_mutations({make_close("/b/p/other/f")});
  world_.run_for(5s);
  EXPECT_FALSE(response);
  admin_.require_mutations({make_close("/b/p/d/g")});
  ASSERT_TRUE(world_.run_until([&] { return response.has_value(); }, 10ms));
  EXPECT_EQ(response->events(0).path(), "/b/p/d/g");
  // A wait past the call's deadline ends in time for an answer.
  EXPECT_TRUE(require_value(world_.run_task(admin_.start_event_read(kDataset, 3, 1h))).events().empty());
}

TEST_F(NamespaceTest, FollowersAreAnsweredEvenlyWithinTheirLatencyTarget) {
  constexpr std::size_t kFollowerCount = 200;
  admin_.require_mutations({make_close("/b/p/d/f")});
  std::vector<TimePoint> response_times;
  TaskGroup tasks;
  for (std::size_t index = 0; index < kFollowerCount; ++index) {
    tasks.spawn_task([&]() -> Task<void> {
      EXPECT_EQ(require_value(co_await admin_.start_event_read(kDataset, 2, 20s)).events_size(), 1);
      response_times.push_back(world_.get_clock().get_time());
    });
  }
  world_.run_for(1s);
  admin_.require_mutations({make_close("/b/p/d/g")});
  ASSERT_TRUE(world_.run_until([&] { return response_times.size() == kFollowerCount; }, 50ms));
  EXPECT_GT(response_times.back() - response_times.front(), 30ms);
}

TEST_F(NamespaceTest, RemovalRacingWithCreationNeverOrphansAFile) {
  for (int round = 0; round < 40; ++round) {
    admin_.require_mutations({make_mkdir(kDataset)});
    const auto close_later = [&]() -> Task<Result<pb::MutationResult>> {
      co_await world_.get_clock().sleep_for(round * 100us);
      co_return co_await admin_.start_mutation(make_close("/b/p/d/f"));
    };
    std::vector<Task<Result<pb::MutationResult>>> calls;
    calls.push_back(admin_.start_mutation(make_rmdir(kDataset)));
    calls.push_back(close_later());
    const auto results = world_.run_task(wait_for_all(std::move(calls)));
    EXPECT_TRUE(results[0].is_ok() || results[0].has_error(ErrorCode::kNotEmpty));
    ASSERT_TRUE(is_ok(results[1]));
    ASSERT_THAT(admin_.list_sort_keys("/b/p"), ElementsAre("d/"));
    admin_.require_mutations({make_delete("/b/p/d/f")});
  }
}

TEST_F(NamespaceTest, NextLeaderCompletesAnInterruptedRemoval) {
  std::string dataset_path = kDataset;
  while (site_.find_leader(dataset_path) == site_.find_leader("/b/p")) {
    ASSERT_LT(dataset_path.size(), kMaxNameBytes);
    dataset_path += "d";
  }
  admin_.require_mutations({make_close(dataset_path + "/f"), make_delete(dataset_path + "/f")});
  const ServerId leader_id = site_.find_leader(dataset_path);
  {
    const auto leader = require_value(
        site_.servers.at(leader_id).service->get_shard_host().find_leader(ShardId{site_.get_shard(dataset_path)}));
    TaskGroup tasks;
    tasks.spawn_task([&]() -> Task<void> { std::ignore = co_await admin_.start_mutation(make_rmdir(dataset_path)); });
    ASSERT_TRUE(
        world_.run_until([&] { return has_key_with_prefix(leader->get_state(), make_key(Table::kPendingRemoval)); }));
  }
  site_.servers.erase(leader_id);
  world_.run_for(15s);
  EXPECT_THAT(admin_.list_sort_keys("/b/p"), testing::IsEmpty());
  EXPECT_EQ(require_value(admin_.apply_mutation(make_close(dataset_path + "/g"))).entry().sequence(), 4U);
}

TEST_F(NamespaceTest, AbandonedAcknowledgedDraftIsRecoveredWithItsChecksum) {
  const std::string bytes = world_.get_random().generate_bytes(300);
  pb::Extent extent = make_extent(50, admin_.open_segment_id(kDataset), 0);
  extent.set_data_checksum(compute_checksum(as_byte_span(bytes)));
  admin_.require_mutations({make_draft_write("/b/p/d/a/f", 1, pb::DRAFT_KIND_ACKNOWLEDGED, 400, {extent}),
                            make_draft_write("/b/p/shallow", 2, pb::DRAFT_KIND_ACKNOWLEDGED, 0),
                            make_draft_write("/b/p/d/upload", 3, pb::DRAFT_KIND_UPLOAD, 9),
                            make_draft_write("/b/p/d/part", 4, pb::DRAFT_KIND_MULTIPART, 9)});
  pb::Mutation finish = make_finish(kDataset);
  EXPECT_TRUE(has_error(admin_.apply_mutation(finish), ErrorCode::kNotEmpty));
  finish.mutable_finish_dataset()->set_is_aborted(true);
  admin_.require_mutations({finish});
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_rmdir(kDataset)), ErrorCode::kNotEmpty));
  world_.run_for(kDraftLease + 15s);

  const pb::Entry entry = require_value(admin_.look_up_entry("/b/p/d/.recovered/a/f")).entry();
  EXPECT_TRUE(entry.is_incomplete());
  EXPECT_EQ(entry.checksum(), compute_checksum(as_byte_span(std::string(50, '\0') + bytes + std::string(50, '\0'))));
  EXPECT_THAT(admin_.list_sort_keys(kDataset), ElementsAre(".recovered/"));
  EXPECT_THAT(admin_.list_sort_keys("/b/p"), ElementsAre(testing::MatchesRegex("\\.recovered\\..*\\.shallow"), "d/"));
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_draft_close("/b/p/d/upload", 3, 9)), ErrorCode::kExpired));
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_draft_close("/b/p/d/part", 4, 9)), ErrorCode::kDatasetFinished));
}

TEST_F(NamespaceTest, LeaseRestartsWithARenewalAndWithANewLeader) {
  admin_.require_mutations({make_draft_write("/b/p/d/f", 1, pb::DRAFT_KIND_ACKNOWLEDGED, 9)});
  pb::RenewDrafts::Request renewal;
  renewal.add_draft_ids(1);
  world_.run_for(kDraftLease - 10s);
  ASSERT_TRUE(is_ok(admin_.call_method<pb::RenewDrafts>(kDataset, renewal)));
  world_.run_for(kDraftLease - 10s);
  site_.servers.erase(site_.find_leader(kDataset));
  world_.run_for(kDraftLease - 10s);
  admin_.require_mutations({make_draft_close("/b/p/d/f", 1, 9)});
}

TEST_F(NamespaceTest, RetentionEndsWithAPurgeEventAndReturnsTheSegment) {
  site_.map.mutable_settings()->set_retention_ns(Duration(20s).count());
  site_.publish_map();
  const pb::Extent extent = make_extent(0, admin_.open_segment_id(kDataset), 0);
  admin_.require_mutations({make_close("/b/p/d/f", 300, 1, {extent}), make_delete("/b/p/d/f")});
  world_.run_for(15s);
  EXPECT_EQ(require_value(admin_.get_layout(kDataset, 1)).layout().extents_size(), 1);
  world_.run_for(10s);
  EXPECT_EQ(require_value(admin_.read_events(kDataset, 3)).events(0).type(), pb::EVENT_TYPE_PURGE);
  EXPECT_TRUE(has_error(admin_.apply_mutation(make_restore("/b/p/d/f")), ErrorCode::kNotFound));
  EXPECT_EQ(admin_.get_summary(kDataset).segment_count(), 0U);
}

TEST_F(NamespaceTest, PurgeOfManyFilesCountsThemAll) {
  pb::Mutate::Request request;
  for (int index = 0; index < 600; ++index) {
    const std::string path = fmt::format("/b/p/d/a/{}", index);
    *request.add_mutations() = admin_.complete_mutation(make_close(path));
    *request.add_mutations() = admin_.complete_mutation(make_delete(path));
  }
  ASSERT_TRUE(is_ok(admin_.call_method<pb::Mutate>(kDataset, request)));
  admin_.require_mutations({make_close("/b/p/d/ab"), make_delete("/b/p/d/ab")});
  EXPECT_EQ(require_value(admin_.apply_mutation(make_purge("/b/p/d/a"))).affected_count(), 600U);
  admin_.require_mutations({make_restore("/b/p/d/ab")});
}

}  // namespace
}  // namespace paldera::metadata
