// What other clients see between the reply to a mount's close and the publication of its file.
#include "base/path.h"
#include "simulation/client_fixture.h"

namespace paldera {
namespace {

class SealedDraft : public ClientFixture {
 protected:
  // `state` is the mount's answer to a query.
  enum class HandleState { kOpen, kReleased };

  std::unique_ptr<FileWriter> seal_file(const std::string& path, HandleState state) {
    EXPECT_TRUE(is_ok(run_task(client_->make_directory(std::string(get_parent_path(path)), true))));
    std::unique_ptr<FileWriter> writer = create_file(path);
    EXPECT_TRUE(is_ok(run_task(writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD))));
    EXPECT_TRUE(is_ok(run_task(writer->append_data(data_))));
    writer->begin_seal({1, [state]() -> Task<bool> { co_return state == HandleState::kOpen; }});
    EXPECT_TRUE(is_ok(run_task(writer->set_path_reservation(true))));
    return writer;
  }
  // Starts `request` while the file is released, and publishes that `delay` later.
  template <typename T>
  T run_before_publication(FileWriter& writer, Duration delay, Task<T> request) {
    const auto publish_file = [&]() -> Task<void> {
      co_await world_.get_clock().sleep_for(delay);
      EXPECT_TRUE(is_ok(co_await writer.close_file()));
    };
    const auto run_both = [&]() -> Task<T> {
      TaskGroup tasks;
      tasks.spawn_task(publish_file());
      T result = co_await request;
      co_await tasks.join_tasks();
      co_return result;
    };
    return run_task(run_both());
  }
  Result<pb::Entry> look_up_entry(const std::string& path) { return run_task(other_->look_up_entry(path)); }

  const Buffer data_ = generate_data(5000);
  std::unique_ptr<Client> other_ = require_value(connect_client(cluster_.get_primary().make_client_options(), "other"));
};

TEST_F(SealedDraft, RequestsWaitForThePublicationOfAReleasedFile) {
  auto writer = seal_file("/b/p/d/1", HandleState::kReleased);
  EXPECT_TRUE(is_ok(run_before_publication(*writer, 5s, other_->look_up_entry("/b/p/d/1"))));
  writer = seal_file("/b/p/d/2", HandleState::kReleased);
  const auto page = run_before_publication(*writer, 2s, other_->list_directory({.path = "/b/p/d"}));
  EXPECT_EQ(require_value(page).entries_size(), 2);
  writer = seal_file("/b/p/d/3", HandleState::kReleased);
  EXPECT_TRUE(is_ok(run_before_publication(*writer, 5s, other_->delete_file("/b/p/d/3"))));
  writer = seal_file("/b/p/d/4", HandleState::kReleased);
  EXPECT_TRUE(is_ok(run_before_publication(*writer, 5s, other_->finish_dataset("/b/p/d", false))));
}

TEST_F(SealedDraft, LaterCloseOfAnotherClientGetsAHigherSequence) {
  const auto writer = seal_file("/b/p/d/first", HandleState::kReleased);
  const pb::Entry second =
      require_value(run_before_publication(*writer, 300ms, other_->put_file("/b/p/d/second", data_)));
  EXPECT_LT(require_value(look_up_entry("/b/p/d/first")).sequence(), second.sequence());
}

TEST_F(SealedDraft, FileThatIsStillOpenIsAbsentAndDelaysNothing) {
  const auto writer = seal_file("/b/p/d/f", HandleState::kOpen);
  const TimePoint start_time = get_time();
  EXPECT_TRUE(has_error(look_up_entry("/b/p/d/f"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_ok(run_task(other_->put_file("/b/p/d/other", data_))));
  EXPECT_TRUE(has_error(run_task(other_->finish_dataset("/b/p/d", false)), ErrorCode::kNotEmpty));
  EXPECT_LT(get_time() - start_time, 500ms);
}

TEST_F(SealedDraft, DeadMountDelaysOneCloseByUnderASecondAndItsFileKeepsItsName) {
  seal_file("/b/p/d/old/f", HandleState::kOpen).reset();
  const TimePoint start_time = get_time();
  EXPECT_TRUE(is_ok(run_task(other_->put_file("/b/p/d/first", data_))));
  EXPECT_TRUE(is_ok(run_task(other_->put_file("/b/p/d/second", data_))));
  EXPECT_TRUE(is_ok(run_task(other_->rename_entry("/b/p/d/old", "/b/p/d/new"))));
  EXPECT_TRUE(has_error(look_up_entry("/b/p/d/new/other"), ErrorCode::kNotFound));
  EXPECT_LT(get_time() - start_time, 1s);
  world_.run_for(30s);
  EXPECT_TRUE(require_value(look_up_entry("/b/p/d/new/f")).is_incomplete());
  EXPECT_TRUE(has_contents("/b/p/d/new/f", data_));
}

TEST_F(SealedDraft, SaveAfterAWriteEndsTheSeal) {
  auto writer = seal_file("/b/p/d/f", HandleState::kReleased);
  ASSERT_TRUE(is_ok(run_task(writer->append_data(data_))));
  ASSERT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
  writer.reset();
  EXPECT_TRUE(has_error(look_up_entry("/b/p/d/f"), ErrorCode::kNotFound));
  world_.run_for(70s);
  EXPECT_TRUE(is_ok(look_up_entry("/b/p/d/.recovered/f")));
}

TEST_F(SealedDraft, NewLeaderKnowsTheSeals) {
  const auto released_writer = seal_file("/b/p/d/released", HandleState::kReleased);
  const auto open_writer = seal_file("/b/p/d/open", HandleState::kOpen);
  SimulatedSite& site = cluster_.get_primary();
  for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).kill_process();
  for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).start_process();
  cluster_.wait_until_ready(site);
  EXPECT_TRUE(has_error(look_up_entry("/b/p/d/open"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_ok(run_before_publication(*released_writer, 5s, other_->look_up_entry("/b/p/d/released"))));
}

}  // namespace
}  // namespace paldera
