// A wait for the replica site that follows a failed close on a mount covers the recovered file.
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class RecoveryWaitTest : public ReplicationFixture {
 protected:
  // As the mount, up to the reply to the FLUSH of a file whose dataset was finished while it was open.
  std::unique_ptr<FileWriter> fail_close(const std::string& dataset_path, bool is_finish_replicated) {
    EXPECT_TRUE(is_ok(run_task(primary_->make_directory(dataset_path, true))));
    auto writer = require_value(run_task(primary_->create_file(dataset_path + "/f", {})));
    writer->keep_draft_current([] {});
    EXPECT_TRUE(is_ok(run_task(writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD))));
    EXPECT_TRUE(is_ok(run_task(primary_->finish_dataset(dataset_path, false))));
    if (is_finish_replicated) wait_until_remote_safe(dataset_path);
    EXPECT_TRUE(is_ok(run_task(writer->append_data(Buffer::allocate_zeroed(5000)))));
    writer->begin_seal({1, []() -> Task<bool> { co_return false; }});
    EXPECT_TRUE(has_error(run_task(writer->set_path_reservation(true)), ErrorCode::kDatasetFinished));
    EXPECT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
    return writer;
  }
};

TEST_F(RecoveryWaitTest, CoversTheFileAtEveryStepOfItsRecovery) {
  const std::unique_ptr<Client> waiter = cluster_.connect_client(cluster_.get_primary());
  for (int index = 0; index < 60; ++index) {
    const std::string dataset_path = fmt::format("/a/p/{}", index);
    const std::unique_ptr<FileWriter> writer = fail_close(dataset_path, index % 2 == 0);
    TaskGroup release;
    release.spawn_task([&]() -> Task<void> {
      co_await world_.get_clock().sleep_for(10ms);
      EXPECT_TRUE(is_ok(co_await writer->end_draft_lease(false)));
    });
    world_.run_for(index * 1ms);
    ASSERT_TRUE(is_ok(run_task(waiter->wait_until_remote_safe(dataset_path, get_deadline()))));
    EXPECT_TRUE(is_ok(run_task(north_->look_up_local_entry(dataset_path + "/.recovered/f")))) << index;
    run_task(release.join_tasks());
  }
}

}  // namespace
}  // namespace paldera
