#include <gmock/gmock.h>

#include "client/remote_safety.h"
#include "metadata/state/missing_files.h"
#include "proto/handover.pb.h"
#include "proto/site_loss.pb.h"
#include "replication/dataset_positions.h"
#include "replication/handover_check.h"
#include "replication/handover_client.h"
#include "replication/reconciliation_client.h"
#include "simulation/fault_injector.h"
#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kLargeFileBytes = 4'000'000;

// `primary_` and `north_` stay with their sites, whatever the roles are.
class HandoverTest : public ReplicationFixture {
 protected:
  explicit HandoverTest(std::uint64_t seed = 1)
      : ReplicationFixture({.seed = seed, .adjust_settings = [](pb::SiteSettings& settings) {
                              settings.set_history_retention_ns(Duration(30s).count());
                            }}) {}

  Task<Status> complete_handover(Client& client, bool is_rejoin) {
    HandoverClient handover(client, is_rejoin, /*is_not_restored=*/true,
                            [this](std::string, pb::ReconcileDataset::Response outcome) -> Task<void> {
                              for (const pb::ReconciliationNote& note : outcome.notes()) {
                                notes_.insert(note.path() + " " + note.stored_path() + note.unrepeated_change());
                              }
                              co_return;
                            });
    while (true) {
      const Result<std::string> wait = co_await handover.advance_handover();
      if (wait.is_ok() ? wait->empty() : !is_transient(wait.get_error().code)) co_return to_status(wait);
      co_await world_.get_clock().sleep_for(100ms);
    }
  }

  Status hand_over(Client& client, bool is_rejoin = false, Duration timeout = 2min) {
    Clock& clock = world_.get_clock();
    return run_task(run_with_deadline(clock, clock.get_deadline(timeout), complete_handover(client, is_rejoin)));
  }

  void switch_roles(Client& client) {
    ASSERT_TRUE(is_ok(hand_over(client)));
    world_.run_for(5s);
  }

  void promote_site(Client& client) {
    wait_for_earlier_lease(client);
    ASSERT_TRUE(is_ok(run_task(client.call_site<pb::DeclarePrimaryLost>({}))));
    world_.run_for(5s);
  }

  void rejoin_primary() {
    cluster_.set_wan_cut(false);
    ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_primary(),
                                         [](const auto& status) { return status.role() == pb::SITE_ROLE_FENCED; }));
    if (north_->get_view().get_map().has_lost_primary()) {
      ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
    }
    ASSERT_TRUE(is_ok(hand_over(*primary_, true)));
    world_.run_for(5s);
    wait_for_replica(*north_);
  }

  void wait_for_replica(Client& writable_site) {
    ASSERT_TRUE(is_ok(run_task(writable_site.wait_until_remote_safe("/", get_deadline()))));
  }

  Status put_text(Client& client, const std::string& path, std::string_view text = "x") {
    return to_status(run_task(client.put_file(path, Buffer::copy_from(text))));
  }

  std::string read_text(Client& client, const std::string& path) {
    const auto reader = run_task(client.open_file(path, RedirectPolicy::kRefuse));
    if (!reader.is_ok()) return reader.get_error().message;
    const auto buffers = run_task((*reader)->read_range(0, (*reader)->get_entry().size()));
    return buffers.is_ok() ? std::string(concatenate_buffers(*buffers).as_string_view()) : buffers.get_error().message;
  }

  void expect_text_at_both_sites(const std::string& path, std::string_view text) {
    for (Client* client : {primary_.get(), north_.get()}) EXPECT_EQ(read_text(*client, path), text) << path;
  }

  void expect_files_at_both_sites(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      for (Client* client : {primary_.get(), north_.get()}) EXPECT_TRUE(is_ok(check_file(*client, path))) << path;
    }
  }

  void record_lost_file(Client& client, const std::string& path) {
    pb::Mutation loss;
    loss.set_dataset_path(std::string(get_entry_dataset(client.get_settings(), path)));
    loss.mutable_record_lost_file()->set_file_id(require_value(run_task(client.look_up_entry(path))).sequence());
    ASSERT_TRUE(is_ok(run_task(client.apply_mutation(loss))));
  }

  std::uint64_t count_wan_bytes() {
    std::uint64_t size_bytes = 0;
    for (const std::size_t index : {0, 1}) {
      size_bytes += cluster_.get_link_to_north(index).transferred_bytes;
      size_bytes += cluster_.get_link_to_primary(index).transferred_bytes;
    }
    return size_bytes;
  }

  std::unique_ptr<FileWriter> open_acknowledged_file(const std::string& path) {
    auto writer = require_value(run_task(primary_->create_file(path, {})));
    EXPECT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("synced")))));
    EXPECT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
    return writer;
  }

  std::set<std::string> notes_;
};

TEST_F(HandoverTest, RolesSwitchAndSwitchBackWithoutCopyingAFileAgain) {
  put_file("/b/p/open/large", kLargeFileBytes);
  put_file("/b/p/finished/large", kLargeFileBytes);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/finished", false))));
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/empty", false))));
  wait_for_replica(*primary_);
  const std::uint64_t initial_bytes = count_wan_bytes();

  ASSERT_TRUE(is_ok(hand_over(*primary_)));
  cluster_.set_wan_cut(true);
  EXPECT_EQ(require_value(run_task(read_dataset(*north_, "/b/p/open"))).remote_safe_sequence(), 1);
  EXPECT_EQ(require_value(run_task(read_dataset(*north_, "/b/p/open"))).backlog_bytes(), 0);
  cluster_.set_wan_cut(false);
  world_.run_for(5s);
  EXPECT_TRUE(has_error(put_text(*primary_, "/b/p/open/refused"), ErrorCode::kReadOnlySite));
  for (const char* path : {"/b/p/open/north", "/b/p/empty/north", "/c/q/new/north"}) put_file(path, 1000, north_.get());
  ASSERT_TRUE(is_ok(run_task(north_->set_attributes("/b/p/open", {}))));
  wait_for_replica(*north_);
  for (Client* client : {primary_.get(), north_.get()}) {
    EXPECT_TRUE(has_error(run_task(client->look_up_entry("/b/p/open/absent")), ErrorCode::kNotFound));
  }
  EXPECT_TRUE(is_ok(hand_over(*primary_)));

  switch_roles(*north_);
  EXPECT_TRUE(has_error(put_text(*north_, "/b/p/open/refused"), ErrorCode::kReadOnlySite));
  for (const char* path : {"/b/p/open/again", "/c/q/new/again"}) put_file(path, 1000);
  wait_for_replica(*primary_);
  EXPECT_LT(count_wan_bytes() - initial_bytes, kLargeFileBytes / 4);
  expect_files_at_both_sites({"/b/p/open/large", "/b/p/finished/large", "/b/p/open/north", "/b/p/empty/north",
                              "/c/q/new/north", "/b/p/open/again", "/c/q/new/again"});
}

TEST_F(HandoverTest, BacklogReachesTheNewPrimary) {
  for (const std::size_t index : {0, 1}) cluster_.get_link_to_north(index).bytes_per_second = 500'000;
  put_file("/b/p/backlog/large", kLargeFileBytes);
  ASSERT_TRUE(is_ok(hand_over(*primary_)));
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(is_ok(check_file(*north_, "/b/p/backlog/large")));
}

TEST_F(HandoverTest, AcknowledgedBytesOfOpenFilesReachTheNewPrimary) {
  const auto writer = open_acknowledged_file("/b/p/d/open");
  ASSERT_TRUE(is_ok(hand_over(*primary_, false, 30s)));
  cluster_.set_wan_cut(true);
  EXPECT_EQ(read_text(*north_, "/b/p/d/.recovered/open"), "synced");
  EXPECT_TRUE(has_error(run_task(writer->close_file()), ErrorCode::kReadOnlySite));
}

TEST_F(HandoverTest, CancelledSwitchAcceptsWritesAgainAndCannotCommitLater) {
  put_file("/b/p/d/first", 1000);
  pb::AdvanceHandover::Request advance;
  advance.set_handover_id(require_value(run_task(primary_->call_site<pb::StartHandover>({}))).handover_id());
  world_.run_for(2s);
  const Status refusal = put_text(*primary_, "/b/p/d/refused");
  ASSERT_TRUE(has_error(refusal, ErrorCode::kReadOnlySite));
  EXPECT_THAT(refusal.get_error().message, HasSubstr("handing the primary role"));
  // This client does not refuse by itself, like one with an outdated map.
  EXPECT_TRUE(
      has_error(put_text(*connect_as_server(cluster_.get_primary()), "/b/p/d/refused"), ErrorCode::kReadOnlySite));
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::CancelHandover>({}))));
  world_.run_for(2s);
  EXPECT_TRUE(has_error(run_task(primary_->call_site<pb::AdvanceHandover>(advance)), ErrorCode::kConflict));
  put_file("/b/p/d/second", 1000);
  wait_for_replica(*primary_);

  switch_roles(*primary_);
  EXPECT_TRUE(has_error(run_task(primary_->call_site<pb::CancelHandover>({})), ErrorCode::kConflict));
}

TEST_F(HandoverTest, SwitchDoesNotStopWritesWhileTheReplicaIsUnreachable) {
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(hand_over(*primary_), ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(put_text(*primary_, "/b/p/d/file")));
}

// Every response queues behind the backlog.
TEST_F(HandoverTest, SwitchStartsWhileABacklogDelaysEachRoundTrip) {
  world_.run_for(5s);
  for (const std::size_t index : {0, 1}) cluster_.get_link_to_north(index).latency = 1200ms;
  EXPECT_TRUE(is_ok(run_task(primary_->call_site<pb::StartHandover>({}))));
}

TEST_F(HandoverTest, SwitchThatIsCutOffAfterItsCommitEndsWithoutTheOperator) {
  put_file("/b/p/d/first", 1000);
  const auto is_committed = [&site = cluster_.get_primary()] {
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      if (site.get_server(index).get_node()->get_view().get_map().role() == pb::SITE_ROLE_REPLICA) return true;
    }
    return false;
  };
  TaskGroup command;
  command.spawn_task([&]() -> Task<void> { (void)co_await complete_handover(*primary_, false); });
  const Deadline deadline = get_deadline();
  while (!is_committed() && world_.get_clock().get_time() < deadline) world_.run_for(100us);
  command.cancel_tasks();
  cluster_.set_wan_cut(true);
  cluster_.get_primary().cut_power();
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_PRIMARY, false);
  for (Client* client : {primary_.get(), north_.get()}) {
    EXPECT_TRUE(has_error(put_text(*client, "/b/p/d/refused"), ErrorCode::kReadOnlySite));
  }
  EXPECT_TRUE(is_ok(check_file(*north_, "/b/p/d/first")));
  // After a power failure the site cannot tell whether it was rolled back, and its peer has taken over since.
  EXPECT_TRUE(has_error(check_file(*primary_, "/b/p/d/first"), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(run_task(primary_->call_site<pb::CancelHandover>({})), ErrorCode::kConflict));
  cluster_.set_wan_cut(false);
  world_.run_for(30s);
  put_file("/b/p/d/second", 1000, north_.get());
  wait_for_replica(*north_);
  expect_files_at_both_sites({"/b/p/d/first", "/b/p/d/second"});
}

TEST_F(HandoverTest, ClientWithAnOutdatedMapFindsANameOfNeitherSiteAbsent) {
  put_file("/b/p/d/first", 1000);
  const auto outdated_client = cluster_.connect_client(cluster_.get_primary(), "outdated-client");
  world_.get_host("outdated-client").get_clock().set_paused(true);
  switch_roles(*primary_);
  world_.get_host("outdated-client").get_clock().set_paused(false);
  ASSERT_EQ(outdated_client->get_view().get_map().role(), pb::SITE_ROLE_PRIMARY);
  EXPECT_TRUE(has_error(run_task(outdated_client->look_up_entry("/b/p/d/absent")), ErrorCode::kNotFound));
}

TEST_F(HandoverTest, ClientWithAnOutdatedMapDoesNotCallTheNewPrimarysFileAbsent) {
  put_file("/b/p/d/first", 1000);
  const auto outdated_client = cluster_.connect_client(cluster_.get_primary(), "outdated-client");
  ASSERT_TRUE(is_ok(check_file(*outdated_client, "/b/p/d/first")));
  world_.get_host("outdated-client").get_clock().set_paused(true);
  switch_roles(*primary_);
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/second", 1000, north_.get());
  world_.get_host("outdated-client").get_clock().set_paused(false);
  EXPECT_TRUE(has_error(run_task(outdated_client->look_up_entry("/b/p/d/second")), ErrorCode::kPrimaryUnreachable));
  pb::LookUp::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(primary_->get_settings(), "/b/p/d")));
  request.set_path("/b/p/d/second");
  request.set_expects_primary(true);
  EXPECT_TRUE(has_error(run_task(primary_->get_router().call_leader<pb::LookUp>(request, get_deadline())),
                        ErrorCode::kNotReplicated));
}

TEST_F(HandoverTest, FileRecordedAsLostIsRemoteSafeOnlyAfterFormerPrimaryHasRestoredIt) {
  const std::vector<std::string> paths{"/b/p/d/first", "/b/p/d/second"};
  for (const std::string& path : paths) put_file(path, kLargeFileBytes);
  wait_for_replica(*primary_);
  record_lost_file(*primary_, paths[1]);
  record_lost_file(*primary_, paths[0]);
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> { EXPECT_TRUE(is_ok(co_await complete_handover(*primary_, false))); });
  for (const Deadline deadline = get_deadline(); const std::string& path : paths) {
    while (primary_->get_view().get_map().role() != pb::SITE_ROLE_REPLICA ||
           !require_value(run_task(north_->look_up_entry(path))).is_remote_safe()) {
      ASSERT_LT(world_.get_clock().get_time(), deadline);
      world_.run_for(10ms);
    }
    EXPECT_TRUE(is_ok(check_file(*primary_, path)));
  }
  run_task(tasks.join_tasks());
  world_.run_for(5s);
  wait_for_replica(*north_);
}

TEST_F(HandoverTest, FileRecordedAsLostIsNotRemoteSafeIfWanFailsAtHandover) {
  put_file("/b/p/d/lost", 1000);
  wait_for_replica(*primary_);
  record_lost_file(*primary_, "/b/p/d/lost");
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> { std::ignore = co_await complete_handover(*primary_, false); });
  const Deadline deadline = get_deadline();
  while (require_value(run_task(read_dataset(*north_, "/b/p/d"))).acknowledged_sequence() == 0) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  cluster_.set_wan_cut(true);
  EXPECT_FALSE(require_value(run_task(north_->look_up_entry("/b/p/d/lost"))).is_remote_safe());
}

TEST_F(HandoverTest, LostFileNeedsFormat4AtPeer) {
  const auto check_peer_format = [&](std::uint32_t format_version) {
    pb::ClusterMap peer_map = north_->get_view().get_map();
    for (pb::ServerInfo& server : *peer_map.mutable_servers()) server.set_format_version(format_version);
    return run_task(check_peer_accepts_missing_files(*primary_, std::move(peer_map)));
  };
  put_file("/b/p/d/lost", 1000);
  EXPECT_TRUE(is_ok(check_peer_format(3)));
  record_lost_file(*primary_, "/b/p/d/lost");
  EXPECT_TRUE(check_peer_format(3).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(check_peer_format(4)));
}

TEST_F(HandoverTest, UnlistedLostFileIsNotAcknowledged) {
  const auto get_path = [](int index) { return fmt::format("/b/p/d/{}", index); };
  for (int index = 0; index <= metadata::kMaxMissingFileCount; ++index) put_file(get_path(index), 10);
  wait_for_replica(*primary_);
  for (int index = 0; index <= metadata::kMaxMissingFileCount; ++index) record_lost_file(*primary_, get_path(index));
  put_file("/b/p/d/last", 10);
  wait_until_remote_safe("/b/p/d/last");
  const std::uint64_t file_id = require_value(run_task(read_dataset(*primary_, "/b/p/d"))).first_unlisted_file_id();
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> { EXPECT_TRUE(is_ok(co_await complete_handover(*primary_, false))); });
  for (const Deadline deadline = get_deadline(); primary_->get_view().get_map().role() != pb::SITE_ROLE_REPLICA;) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
    EXPECT_LT(require_value(run_task(read_dataset(*north_, "/b/p/d"))).acknowledged_sequence(), file_id);
    world_.run_for(10ms);
  }
  run_task(tasks.join_tasks());
}

TEST_F(HandoverTest, EarlierAcknowledgementOfUnlistedLostFileIsWithdrawn) {
  const auto get_path = [](int index) { return fmt::format("/b/p/d/{}", index); };
  for (int index = 0; index <= metadata::kMaxMissingFileCount; ++index) put_file(get_path(index), 10);
  switch_roles(*primary_);
  for (int index = 0; index <= metadata::kMaxMissingFileCount; ++index) record_lost_file(*north_, get_path(index));
  const std::uint64_t file_id = require_value(run_task(read_dataset(*north_, "/b/p/d"))).first_unlisted_file_id();
  const auto read_acknowledged_sequence = [&] {
    return require_value(run_task(read_dataset(*primary_, "/b/p/d"))).acknowledged_sequence();
  };
  ASSERT_EQ(read_acknowledged_sequence(), file_id);
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> { EXPECT_TRUE(is_ok(co_await complete_handover(*north_, false))); });
  // The takeover follows the acknowledgement, and a WAN cut can prevent the first comparison.
  for (const Deadline deadline = get_deadline();;) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
    if (!require_value(run_task(read_dataset(*primary_, "/b/p/d"))).peer_missing_file_ids().empty()) break;
  }
  EXPECT_LT(read_acknowledged_sequence(), file_id);
  run_task(tasks.join_tasks());
}

TEST_F(HandoverTest, FileThatNeitherSiteHasDelaysNoSwitch) {
  put_file("/b/p/d/first", 0);
  wait_for_replica(*primary_);
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/lost", 1000);
  destroy_stored_data(cluster_.get_primary());
  record_lost_file(*primary_, "/b/p/d/lost");
  cluster_.set_wan_cut(false);
  for (Client* client : {primary_.get(), north_.get()}) {
    switch_roles(*client);
    EXPECT_FALSE(require_value(run_task(north_->look_up_entry("/b/p/d/lost"))).is_remote_safe());
  }
  EXPECT_TRUE(cluster_.wait_for_status(cluster_.get_primary(),
                                       [](const auto& status) { return status.backlog_event_count() == 0; }));
}

TEST_F(HandoverTest, RejoinRestoresFileThatPromotedSiteRecordedAsLost) {
  put_file("/b/p/d/lost", 1000);
  wait_for_replica(*primary_);
  cluster_.set_wan_cut(true);
  promote_site(*north_);
  record_lost_file(*north_, "/b/p/d/lost");
  rejoin_primary();
  expect_files_at_both_sites({"/b/p/d/lost"});
}

TEST_F(HandoverTest, RejoinEndsIfBothSitesRecordedFileAsLost) {
  put_file("/b/p/d/lost", 1000);
  wait_for_replica(*primary_);
  record_lost_file(*primary_, "/b/p/d/lost");
  put_file("/b/p/d/intact", 1000);
  wait_until_remote_safe("/b/p/d/intact");
  promote_site(*north_);
  record_lost_file(*north_, "/b/p/d/lost");
  ASSERT_TRUE(is_ok(hand_over(*primary_, true)));
  world_.run_for(30s);
  expect_files_at_both_sites({"/b/p/d/intact"});
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
  switch_roles(*north_);
}

TEST_F(HandoverTest, FormerPrimaryThatIsPromotedKnowsThatItsOwnDatasetsMayLackFiles) {
  put_file("/b/p/d/first", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/empty", false))));
  switch_roles(*primary_);
  cluster_.set_wan_cut(true);
  const std::array<std::string, 2> paths{"/b/p/d/unreplicated", "/b/p/empty/unreplicated"};
  for (const std::string& path : paths) put_file(path, 1000, north_.get());
  promote_site(*primary_);
  for (const std::string& path : paths) {
    EXPECT_TRUE(has_error(run_task(primary_->look_up_entry(path)), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(put_text(*primary_, path), ErrorCode::kReadOnlySite)) << path;
  }
  EXPECT_TRUE(is_ok(put_text(*primary_, "/b/p/new/file")));
  EXPECT_TRUE(is_ok(put_text(*primary_, "/b/p/new/next")));
}

TEST_F(HandoverTest, FormerPrimaryThatIsRolledBackIsFencedAndRejoins) {
  put_file("/b/p/d/first", 1000);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  switch_roles(*primary_);
  put_file("/b/p/d/second", 1000, north_.get());
  wait_for_replica(*north_);
  roll_back_primary();
  world_.run_for(20s);
  ASSERT_TRUE(has_error(put_text(*primary_, "/b/p/d/second"), ErrorCode::kReadOnlySite));
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/b/p/d/second")), ErrorCode::kNotReplicated));
  EXPECT_TRUE(has_error(run_task(primary_->list_directory({.path = "/b/p/new"})), ErrorCode::kNotReplicated));
  EXPECT_TRUE(has_error(run_task(primary_->wait_until_remote_safe("/b/p/d/second", get_deadline())),
                        ErrorCode::kNotReplicated));
  rejoin_primary();
  expect_files_at_both_sites({"/b/p/d/first", "/b/p/d/second"});
}

TEST_F(HandoverTest, PrimaryWithdrawsTheFilesThatAFencedOlderCopyLacks) {
  put_file("/b/p/d/first", 1000);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  switch_roles(*primary_);
  for (const char* path : {"/b/p/d/second", "/b/p/new/second"}) put_file(path, 1000, north_.get());
  wait_for_replica(*north_);
  roll_back_primary();
  world_.run_for(20s);
  for (const std::string path : {"/b/p/d/first", "/b/p/d/second", "/b/p/new/second"}) {
    const pb::Entry entry = require_value(run_task(north_->look_up_entry(path)));
    EXPECT_EQ(is_entry_acknowledged(entry), path.ends_with("first")) << path;
    EXPECT_EQ(entry.is_remote_safe(), path.ends_with("first")) << path;
  }
  rejoin_primary();
  expect_files_at_both_sites({"/b/p/d/first", "/b/p/d/second", "/b/p/new/second"});
}

TEST_F(HandoverTest, FencedSiteWithdrawsTheFilesThatARolledBackNorthLacks) {
  put_file("/b/p/d/first", 1000);
  wait_for_replica(*primary_);
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/b/p/d/second", 1000);
  wait_for_replica(*primary_);
  cluster_.set_wan_cut(true);
  roll_back_north();
  promote_site(*north_);
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  EXPECT_TRUE(require_value(run_task(primary_->look_up_entry("/b/p/d/first"))).is_acknowledged_without_lease());
  EXPECT_FALSE(is_entry_acknowledged(require_value(run_task(primary_->look_up_entry("/b/p/d/second")))));
  rejoin_primary();
  expect_files_at_both_sites({"/b/p/d/first", "/b/p/d/second"});
}

TEST_F(HandoverTest, PrimaryThatIsRestoredToBeforeARejoinIsComparedAndReconciled) {
  put_file("/b/p/d/first", 1000);
  wait_for_replica(*primary_);
  promote_site(*north_);
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  rejoin_primary();
  put_file("/b/p/new/second", 1000, north_.get());
  wait_for_replica(*north_);
  roll_back_north();
  world_.run_for(30s);
  EXPECT_TRUE(has_error(check_file(*north_, "/b/p/new/second"), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(put_text(*north_, "/b/p/new/second"), ErrorCode::kReadOnlySite));
  ASSERT_TRUE(is_ok(run_task(reconcile_site(*primary_))));
  wait_for_replica(*north_);
  expect_files_at_both_sites({"/b/p/d/first", "/b/p/new/second"});
}

TEST_F(HandoverTest, SwitchIsRefusedWhileDatasetsOfALostPrimaryAreUnfinished) {
  put_file("/b/p/d/first", 1000);
  wait_for_replica(*primary_);
  cluster_.set_wan_cut(true);
  promote_site(*north_);
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
  const Status refusal = hand_over(*north_);
  ASSERT_TRUE(has_error(refusal, ErrorCode::kConflict));
  EXPECT_THAT(refusal.get_error().message, HasSubstr("/b/p/d"));
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/d", true))));
  // The lost primary may have had other datasets in these.
  for (const char* path : {"/b/p", "/b", "/"}) {
    EXPECT_TRUE(has_error(hand_over(*north_), ErrorCode::kConflict)) << path;
    ASSERT_TRUE(is_ok(run_task(north_->finish_dataset(path, false))));
  }
  switch_roles(*north_);
  EXPECT_TRUE(is_ok(put_text(*primary_, "/b/p/new/file")));
}

TEST_F(HandoverTest, RejoinReturnsOrReportsEveryUnreplicatedFileAndCopiesOnlyDifferences) {
  const std::vector<std::string> large_paths{"/b/p/open/large", "/b/p/aborted/large", "/b/p/idle/large"};
  for (const std::string& path : large_paths) put_file(path, kLargeFileBytes);
  for (const char* path : {"/b/p/open/renamed", "/b/p/open/purged"}) put_file(path, 1000);
  wait_for_replica(*primary_);
  cluster_.set_wan_cut(true);
  for (const char* path : {"/b/p/open/late", "/b/p/aborted/late", "/b/p/both/file", "/c/q/only/file"}) {
    ASSERT_TRUE(is_ok(put_text(*primary_, path, "old primary")));
  }
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/open/renamed", "/b/p/open/new name"))));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/open/purged"))));
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/b/p/open");
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  const auto writer = open_acknowledged_file("/b/p/open/draft");
  promote_site(*north_);
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/aborted", true))));
  ASSERT_TRUE(is_ok(put_text(*north_, "/b/p/both/file", "north")));
  const std::uint64_t initial_bytes = count_wan_bytes();

  rejoin_primary();
  EXPECT_LT(count_wan_bytes() - initial_bytes, kLargeFileBytes / 4);
  EXPECT_THAT(notes_, testing::UnorderedElementsAre(
                          "/b/p/aborted/late /reconciled/b/p/aborted/late", "/b/p/both/file /reconciled/b/p/both/file",
                          "/b/p/open/.recovered/draft /reconciled/b/p/open/.recovered/draft",
                          "/b/p/open/new name rename", "/b/p/open/purged delete", "/b/p/open/purged purge"));
  // The discarded histories are released meanwhile, and must not take the reused content with them.
  world_.run_for(3min);
  expect_files_at_both_sites(large_paths);
  expect_files_at_both_sites({"/b/p/open/renamed", "/b/p/open/purged"});
  for (const char* path :
       {"/b/p/open/late", "/c/q/only/file", "/reconciled/b/p/aborted/late", "/reconciled/b/p/both/file"}) {
    expect_text_at_both_sites(path, "old primary");
  }
  expect_text_at_both_sites("/b/p/both/file", "north");
  expect_text_at_both_sites("/reconciled/b/p/open/.recovered/draft", "synced");
  put_file("/b/p/open/continued", 1000, north_.get());

  switch_roles(*north_);
  put_file("/b/p/open/at home", 1000);
  wait_for_replica(*primary_);
  expect_files_at_both_sites({"/b/p/open/continued", "/b/p/open/at home"});
}

TEST_F(HandoverTest, RejoinKeepsTheUnreplicatedFileOfADatasetWhoseHistoryNorthHasTrimmed) {
  put_file("/b/p/d/deleted", 1000);
  wait_for_replica(*primary_);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", true))));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/deleted"))));
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/b/p/d");
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  world_.run_for(3min);
  ASSERT_GT(require_value(run_task(read_dataset(*north_, "/b/p/d"))).trimmed_sequence(), 2);
  cluster_.set_wan_cut(true);
  roll_back_primary();
  put_file("/b/p/d/late", 1000);
  promote_site(*north_);
  // An older copy rejoins only after that.
  for (const char* path : {"/", "/b", "/b/p"}) ASSERT_TRUE(is_ok(run_task(north_->finish_dataset(path, false))));

  rejoin_primary();
  expect_files_at_both_sites({"/b/p/d/late"});
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/deleted")), ErrorCode::kNotFound));
}

TEST_F(HandoverTest, SwitchIsRefusedWhileFilesAreStaged) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/staged"))));
  put_file("/b/p/staged/file", 1000);
  const Status refusal = hand_over(*primary_);
  ASSERT_TRUE(has_error(refusal, ErrorCode::kConflict));
  EXPECT_THAT(refusal.get_error().message, HasSubstr("/b/p/staged (1 files)"));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/staged", false))));
  switch_roles(*primary_);
  expect_files_at_both_sites({"/b/p/staged/file"});
}

TEST_F(HandoverTest, RejoinSetsStagedFilesAside) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/staged"))));
  ASSERT_TRUE(is_ok(put_text(*primary_, "/b/p/staged/sub/file", "staged")));
  world_.run_for(5s);
  cluster_.set_wan_cut(true);
  promote_site(*north_);
  rejoin_primary();
  EXPECT_THAT(notes_, testing::Contains("/b/p/staged/sub/file /reconciled/b/p/staged/sub/file"));
  world_.run_for(3min);
  expect_text_at_both_sites("/reconciled/b/p/staged/sub/file", "staged");
  switch_roles(*north_);
}

class HandoverUnderFaultsTest : public HandoverTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  struct Write {
    std::string path;
    TimePoint start_time;
    TimePoint end_time;
  };

  HandoverUnderFaultsTest() : HandoverTest(GetParam()) {}

  // The writers of both sites use the same datasets, so writes at the wrong site make their histories diverge.
  Task<void> write_files(Client& client, std::vector<Write>& writes) {
    Clock& clock = world_.get_clock();
    while (true) {
      const std::string path = fmt::format("/b/p/d{}/{}", file_count_ % 5, file_count_);
      ++file_count_;
      const TimePoint start_time = clock.get_time();
      if ((co_await client.put_file(path, Buffer::copy_from(path))).is_ok()) {
        writes.push_back({path, start_time, clock.get_time()});
      }
      co_await clock.sleep_for(200ms);
    }
  }

  // Interrupts the command at random times, and sometimes cancels the switch, until the command has succeeded once.
  Task<void> repeat_handover(bool is_rejoin) {
    Clock& clock = world_.get_clock();
    Random& random = world_.get_random();
    for (Duration max_duration = 10ms;; max_duration = std::min<Duration>(max_duration * 3 / 2, 1min)) {
      const Deadline deadline = clock.get_deadline(Duration(random.generate_below(max_duration.count())));
      if ((co_await run_with_deadline(clock, deadline, complete_handover(*primary_, is_rejoin))).is_ok()) co_return;
      if (!is_rejoin && random.generate_below(3) != 0) (void)co_await primary_->call_site<pb::CancelHandover>({});
      co_await clock.sleep_for(Duration(random.generate_below(Duration(1s).count())));
    }
  }

  void hand_over_under_faults(bool is_rejoin) {
    FaultInjector injector(cluster_, {"client"}, GetParam());
    TaskGroup writers;
    writers.spawn_task(write_files(*primary_, primary_writes_));
    writers.spawn_task(write_files(*north_, north_writes_));
    bool has_ended = false;
    TaskGroup operation;
    operation.spawn_task([&]() -> Task<void> {
      co_await repeat_handover(is_rejoin);
      has_ended = true;
    });
    run_task(injector.inject_faults(12, 1s));
    for (int attempt = 0; attempt < 100 && (!has_ended || north_writes_.empty()); ++attempt) {
      world_.run_for(6s);
    }
    ASSERT_TRUE(has_ended);
    ASSERT_FALSE(north_writes_.empty());
  }

  void expect_every_write_at_both_sites() {
    for (const auto& site : cluster_.get_sites()) ASSERT_TRUE(cluster_.wait_until_ready(*site));
    wait_for_replica(*north_);
    for (Client* client : {primary_.get(), north_.get()}) {
      EXPECT_THAT(require_value(run_task(list_diverged_datasets(*client))), testing::IsEmpty());
    }
    for (const auto* writes : {&primary_writes_, &north_writes_}) {
      for (const Write& write : *writes) expect_text_at_both_sites(write.path, write.path);
    }
  }

  std::size_t file_count_ = 0;
  std::vector<Write> primary_writes_;
  std::vector<Write> north_writes_;
};

TEST_P(HandoverUnderFaultsTest, SitesNeverAcceptWritesTogetherAndLoseNone) {
  hand_over_under_faults(false);
  if (HasFatalFailure()) return;
  if (!primary_writes_.empty()) EXPECT_LT(primary_writes_.back().start_time, north_writes_.front().end_time);
  expect_every_write_at_both_sites();
}

TEST_P(HandoverUnderFaultsTest, RejoinLosesNoFile) {
  TaskGroup writer;
  writer.spawn_task(write_files(*primary_, primary_writes_));
  world_.run_for(3s);
  cluster_.set_wan_cut(true);
  world_.run_for(3s);
  writer.cancel_tasks();
  promote_site(*north_);
  cluster_.set_wan_cut(false);
  hand_over_under_faults(true);
  if (HasFatalFailure()) return;
  expect_every_write_at_both_sites();
}

INSTANTIATE_TEST_SUITE_P(Seeds, HandoverUnderFaultsTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace paldera
