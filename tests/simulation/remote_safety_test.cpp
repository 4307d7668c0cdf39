// What the primary calls remote-safe, and what North answers, while the WAN is cut.
#include <gmock/gmock.h>

#include "simulation/replication_fixture.h"
#include "support/colliding_bytes.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

class RemoteSafetyTest : public ReplicationFixture {
 protected:
  void cut_wan_when_remote_safe() {
    wait_until_remote_safe("/");
    cluster_.set_wan_cut(true);
  }

  void heal_wan() {
    cluster_.set_wan_cut(false);
    wait_until_remote_safe("/");
  }

  template <typename T>
  void require_task(Task<T> task) {
    ASSERT_TRUE(is_ok(run_task(std::move(task))));
  }

  Task<Result<pb::MutationResult>> restore_file(const std::string& path) {
    pb::Mutation mutation;
    mutation.mutable_restore_file()->set_path(path);
    return primary_->apply_mutation(std::move(mutation));
  }

  void record_lost_file(const pb::Entry& entry) {
    pb::Mutation mutation;
    mutation.set_dataset_path(std::string(get_entry_dataset(primary_->get_settings(), entry.path())));
    mutation.mutable_record_lost_file()->set_file_id(entry.sequence());
    require_task(primary_->apply_mutation(std::move(mutation)));
  }

  // Everything below "/" that is not remote-safe, on which a listing, a lookup and a wait must agree.
  std::vector<std::string> list_unsafe_paths() {
    std::vector<std::string> paths;
    const auto check_entry = [&](pb::Entry entry) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const pb::Entry found, co_await primary_->look_up_entry(entry.path()));
      EXPECT_EQ(co_await primary_->compute_remote_safety(found), entry.is_remote_safe()) << entry.path();
      EXPECT_EQ((co_await primary_->wait_until_remote_safe(entry.path(), TimePoint{})).is_ok(), entry.is_remote_safe())
          << entry.path();
      EXPECT_TRUE(entry.is_remote_safe() || !found.is_remote_safe()) << entry.path();
      if (!entry.is_remote_safe()) paths.push_back(entry.path());
      co_return Status{};
    };
    require_task(primary_->walk_tree("/", check_entry, true));
    return paths;
  }

  std::vector<bool> list_event_safety(const std::string& dataset_path) {
    pb::ReadEvents::Request request;
    request.set_dataset_path(dataset_path);
    request.set_limit(100);
    request.set_includes_remote_safety(true);
    const auto response = require_value(run_task(primary_->read_events(request)));
    return {response.is_remote_safe().begin(), response.is_remote_safe().end()};
  }

  Status look_up_at_north(const std::string& path) { return to_status(run_task(north_->look_up_entry(path))); }

  Buffer read_at_north(const std::string& path) {
    const auto reader = require_value(run_task(north_->open_file(path, RedirectPolicy::kRefuse)));
    return concatenate_buffers(require_value(run_task(reader->read_range(0, reader->get_entry().size()))));
  }

  const Buffer old_bytes_ = append_own_checksum("old bytes");
  const Buffer new_bytes_ = append_own_checksum("new bytes");
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(RemoteSafetyTest, RestoresAndRenamesAreRemoteSafeOnlyWhenAcknowledged) {
  for (const char* path : {"/a/p/d/restored", "/a/p/d/old", "/a/p/d/old_directory/s/f", "/a/p/d/kept/f"})
    put_file(path, 10);
  require_task(primary_->delete_file("/a/p/d/restored"));
  cut_wan_when_remote_safe();
  EXPECT_THAT(list_unsafe_paths(), IsEmpty());
  require_task(restore_file("/a/p/d/restored"));
  require_task(primary_->rename_entry("/a/p/d/old", "/a/p/d/new"));
  require_task(primary_->rename_entry("/a/p/d/old_directory", "/a/p/d/new_directory"));
  EXPECT_THAT(list_unsafe_paths(),
              ElementsAre("/a", "/a/p", "/a/p/d", "/a/p/d/new", "/a/p/d/new_directory", "/a/p/d/new_directory/s",
                          "/a/p/d/new_directory/s/f", "/a/p/d/restored"));
  // Only the seventh event, the close of kept/f, and the deletion describe what North would return.
  EXPECT_THAT(list_event_safety("/a/p/d"),
              ElementsAre(false, false, false, false, false, false, true, true, false, false, false));
  heal_wan();
  EXPECT_THAT(list_unsafe_paths(), IsEmpty());
}

TEST_F(RemoteSafetyTest, DirectoryCoversExactlyWhatLiesBelowIt) {
  for (const char* path : {"/a/p/d/s/t/f", "/a/p/d/s/u/f", "/a/p/d/v/f", "/a/p/d2/f", "/a/p2/d/f", "/b/p/d/f"})
    put_file(path, 10);
  cut_wan_when_remote_safe();
  put_file("/a/p/d/s/t/g", 10);
  EXPECT_THAT(list_unsafe_paths(), ElementsAre("/a", "/a/p", "/a/p/d", "/a/p/d/s", "/a/p/d/s/t", "/a/p/d/s/t/g"));
  pb::Attributes attributes;
  attributes.set_mode(0700);
  require_task(primary_->set_attributes("/a/p/d/s/u", attributes));
  require_task(primary_->delete_file("/a/p/d/v/f"));
  EXPECT_THAT(list_unsafe_paths(),
              ElementsAre("/a", "/a/p", "/a/p/d", "/a/p/d/s", "/a/p/d/s/t", "/a/p/d/s/t/g", "/a/p/d/s/u", "/a/p/d/v"));
}

TEST_F(RemoteSafetyTest, WaitAtNorthAsksThePrimary) {
  put_file("/a/p/d/first", 10);
  cut_wan_when_remote_safe();
  for (const char* path : {"/a/p/d/second", "/a/p/e/f"}) put_file(path, 2 * kMiB);
  for (const char* path : {"/a/p/d", "/a"}) {
    EXPECT_TRUE(
        has_error(run_task(north_->wait_until_remote_safe(path, get_deadline())), ErrorCode::kPrimaryUnreachable));
  }
  require_task(north_->wait_until_remote_safe("/a/p/d/first", get_deadline()));
  cluster_.set_wan_cut(false);
  require_task(north_->wait_until_remote_safe("/a", get_deadline()));
  for (const char* path : {"/a/p/d/second", "/a/p/e/f"}) EXPECT_TRUE(is_ok(check_file(*north_, path)));
}

TEST_F(RemoteSafetyTest, WaitForAReplicatedTreeDoesNotVisitEachDataset) {
  for (int index = 0; index < 200; ++index) put_file(fmt::format("/a/p/{}/f", index), 0);
  wait_until_remote_safe("/");
  const auto measure_wait = [&](const std::string& path) {
    const TimePoint start_time = world_.get_clock().get_time();
    require_task(primary_->wait_until_remote_safe(path, start_time));
    return world_.get_clock().get_time() - start_time;
  };
  EXPECT_LT(measure_wait("/"), 5 * measure_wait("/a/p/0"));
}

TEST_F(RemoteSafetyTest, LostFileThatIsWrittenAgainReachesNorth) {
  cluster_.set_wan_cut(true);
  const pb::Entry lost = require_value(run_task(primary_->put_file("/a/p/d/s/f", old_bytes_)));
  put_file("/a/p/d/t/f", 0);
  require_task(primary_->finish_dataset("/a/p/d", false));
  destroy_stored_data(cluster_.get_primary());
  record_lost_file(lost);
  cluster_.set_wan_cut(false);
  EXPECT_TRUE(has_error(run_task(primary_->wait_until_remote_safe("/", get_deadline())), ErrorCode::kDataLoss));
  wait_until_remote_safe("/a/p/d/t");
  world_.run_for(5s);
  EXPECT_THAT(list_unsafe_paths(), ElementsAre("/a", "/a/p", "/a/p/d", "/a/p/d/s", "/a/p/d/s/f"));
  EXPECT_TRUE(has_error(run_task(north_->wait_until_remote_safe("/a", get_deadline())), ErrorCode::kDataLoss));

  EXPECT_GT(require_value(run_task(primary_->put_file("/a/p/d/s/f", old_bytes_))).sequence(), lost.sequence());
  wait_until_remote_safe("/");
  EXPECT_EQ(read_at_north("/a/p/d/s/f").as_string_view(), old_bytes_.as_string_view());
}

TEST_F(RemoteSafetyTest, LostFileThatNorthHasAcceptsNoBytesDuringACut) {
  const pb::Entry lost = require_value(run_task(primary_->put_file("/a/p/d/f", old_bytes_)));
  cut_wan_when_remote_safe();
  record_lost_file(lost);
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", new_bytes_)), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", old_bytes_)), ErrorCode::kNameNotReleased));
}

TEST_F(RemoteSafetyTest, LostFileWhoseAcknowledgementWasLostAcceptsNoBytesDuringACut) {
  const pb::Entry lost = require_value(run_task(primary_->put_file("/a/p/d/f", old_bytes_)));
  cut_wan_when_remote_safe();
  require_task(acknowledge_position(*north_, *connect_as_server(cluster_.get_primary()), "/a/p/d", 0, 0, true));
  record_lost_file(lost);
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", new_bytes_)), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", old_bytes_)), ErrorCode::kNameNotReleased));
}

TEST_F(RemoteSafetyTest, NorthStopsServingALostFileBeforeAnotherFileTakesItsName) {
  const auto cut_wan_after_replication = [&] {
    cluster_.set_wan_cut(false);
    ASSERT_TRUE(cluster_.wait_for_status(
        cluster_.get_primary(), [](const pb::SiteStatus& status) { return status.backlog_event_count() == 0; }));
    cluster_.set_wan_cut(true);
  };
  const pb::Entry lost = require_value(run_task(primary_->put_file("/a/p/d/f", old_bytes_)));
  wait_until_remote_safe("/");
  record_lost_file(lost);
  cut_wan_after_replication();
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", new_bytes_)), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", old_bytes_)), ErrorCode::kNameNotReleased));
  EXPECT_EQ(read_at_north("/a/p/d/f").as_string_view(), old_bytes_.as_string_view());

  cut_wan_after_replication();
  const pb::Entry rewritten = require_value(run_task(primary_->put_file("/a/p/d/f", old_bytes_)));
  EXPECT_NE(rewritten.sequence(), lost.sequence());
  EXPECT_TRUE(has_error(run_task(north_->open_file("/a/p/d/f", RedirectPolicy::kRefuse)), ErrorCode::kNotReplicated));
  EXPECT_TRUE(has_error(run_task(north_->open_file_by_id("/a/p/d", lost.sequence())), ErrorCode::kNotReplicated));
  heal_wan();
  EXPECT_EQ(require_value(run_task(north_->look_up_entry("/a/p/d/f"))).sequence(), rewritten.sequence());
  EXPECT_EQ(read_at_north("/a/p/d/f").as_string_view(), old_bytes_.as_string_view());
}

TEST_F(RemoteSafetyTest, VacatedNameAcceptsEqualBytesButNotAnEqualChecksum) {
  ASSERT_EQ(compute_checksum(old_bytes_), compute_checksum(new_bytes_));
  require_task(primary_->put_file("/a/p/d/f", old_bytes_));
  require_task(primary_->put_file("/a/p/d/g", new_bytes_));
  cut_wan_when_remote_safe();
  require_task(primary_->delete_file("/a/p/d/f"));
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/d/f", new_bytes_)), ErrorCode::kNameNotReleased));
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/a/p/d/g", "/a/p/d/f")), ErrorCode::kNameNotReleased));
  require_task(restore_file("/a/p/d/f"));
  require_task(primary_->delete_file("/a/p/d/f"));
  require_task(primary_->put_file("/a/p/d/f", old_bytes_));
}

TEST_F(RemoteSafetyTest, NothingIsBoundBelowAVacatedLinkOrFile) {
  put_file("/a/p/d/run1/f", 10);
  put_file("/a/p/d/file", 10);
  require_task(primary_->make_directory("/a/p/d/empty", false));
  for (const char* path : {"/a/p/d/latest", "/a/p/d/renamed", "/a/p/latest"})
    require_task(primary_->make_symlink(path, "run1"));
  cut_wan_when_remote_safe();
  for (const char* path : {"/a/p/d/latest", "/a/p/d/file", "/a/p/latest"}) require_task(primary_->delete_file(path));
  require_task(primary_->rename_entry("/a/p/d/renamed", "/a/p/d/moved"));
  for (const std::string path : {"/a/p/d/latest", "/a/p/d/file", "/a/p/d/renamed", "/a/p/latest"}) {
    EXPECT_TRUE(has_error(run_task(primary_->put_file(path + "/s/f", new_bytes_)), ErrorCode::kNameNotReleased))
        << path;
    EXPECT_TRUE(has_error(run_task(primary_->make_directory(path, true)), ErrorCode::kNameNotReleased)) << path;
  }
  require_task(primary_->remove_directory("/a/p/d/empty"));
  put_file("/a/p/d/empty/f", 10);
  heal_wan();
  for (const char* path : {"/a/p/d/latest/f", "/a/p/latest/f"}) put_file(path, 10);
}

TEST_F(RemoteSafetyTest, NorthKnowsWhichNamesAFinishedDatasetCannotGain) {
  for (const char* path : {"/a/p/d/s/f", "/a/p/d/t/deleted", "/a/p/open/f"}) put_file(path, 10);
  require_task(primary_->delete_file("/a/p/d/t/deleted"));
  require_task(primary_->remove_directory("/a/p/d/t"));
  for (const char* path : {"/a/p/d", "/a/p"}) require_task(primary_->finish_dataset(path, false));
  cut_wan_when_remote_safe();
  for (const char* path : {"/a/p/d/absent", "/a/p/d/s/absent", "/a/p/d/s/f/below", "/a/p/d/u/v", "/a/p/d/.recovered"}) {
    EXPECT_TRUE(has_error(look_up_at_north(path), ErrorCode::kNotFound)) << path;
  }
  for (const char* path : {"/a/p/d/t", "/a/p/d/t/deleted", "/a/p/open/g", "/a/p/new"}) {
    EXPECT_TRUE(has_error(look_up_at_north(path), ErrorCode::kPrimaryUnreachable)) << path;
  }
  require_task(restore_file("/a/p/d/t/deleted"));
}

TEST_F(RemoteSafetyTest, FinishedDatasetGainsANameOnlyAfterNorthHasEndedItsSeal) {
  for (const std::string path : {"/a/p/d", "/a/p/e"}) {
    put_file(path + "/f", 10);
    require_task(primary_->finish_dataset(path, false));
  }
  cut_wan_when_remote_safe();
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/a/p/d/f", "/a/p/d/g")), ErrorCode::kNameNotReleased));
  require_task(primary_->delete_file("/a/p/e/f"));
  require_task(primary_->remove_directory("/a/p/e"));
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/a/p/e/g", new_bytes_)), ErrorCode::kNameNotReleased));
  heal_wan();
  require_task(primary_->rename_entry("/a/p/d/f", "/a/p/d/g"));
  require_task(primary_->rename_entry("/a/p/d/g", "/a/p/d/h"));
  put_file("/a/p/e/g", 10);
  cut_wan_when_remote_safe();
  EXPECT_TRUE(has_error(look_up_at_north("/a/p/d/g"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(look_up_at_north("/a/p/e/h"), ErrorCode::kPrimaryUnreachable));
}

TEST_F(RemoteSafetyTest, WaitAtRolledBackPrimaryDoesNotCallReplicatedFileAbsent) {
  put_file("/b/p/d/first", 1000);
  wait_until_remote_safe("/");
  world_.run_for(10s);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary(), /*establishes_history=*/false);
  put_file("/b/p/d/second", 1000);
  wait_until_remote_safe("/b/p/d/second");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  EXPECT_TRUE(has_error(run_task(primary_->wait_until_remote_safe("/b/p/d/second", get_deadline())),
                        ErrorCode::kPrimaryUnreachable));
}

}  // namespace
}  // namespace paldera
