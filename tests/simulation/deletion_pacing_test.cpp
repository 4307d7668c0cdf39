#include "metadata/service/deletion_pacer.h"
#include "simulation/client_fixture.h"

namespace paldera {
namespace {

using metadata::DeletionPacer;

class DeletionPacingTest : public ClientFixture {
 protected:
  void write_old_files(int file_count) {
    std::vector<Task<Result<pb::Entry>>> writes;
    writes.reserve(file_count);
    for (int index = 0; index < file_count; ++index) {
      writes.push_back(client_->put_file(fmt::format("/b/p/d/old{}", index), data_));
    }
    for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(is_ok(entry));
  }

  void start_deletions(int file_count) {
    for (int index = 0; index < file_count; ++index) {
      deletions_.spawn_task([this, index]() -> Task<void> {
        EXPECT_TRUE(is_ok(co_await client_->delete_file(fmt::format("/b/p/d/old{}", index))));
      });
    }
  }

  std::uint64_t write_new_file(Client& detector) {
    const std::string path = fmt::format("/b/p/d/new{}", new_file_count_++);
    return require_value(run_task(detector.put_file(path, data_))).sequence();
  }

  // Sequence numbers count the deletions that a close follows.
  std::uint64_t count_max_deletions_per_close(Client& detector, int file_count) {
    std::uint64_t last_sequence = write_new_file(detector);
    start_deletions(file_count);
    std::uint64_t max_deletion_count = 0;
    for (bool is_last = false; !is_last;) {
      is_last = deletions_.get_task_count() == 0;
      const std::uint64_t sequence = write_new_file(detector);
      max_deletion_count = std::max(max_deletion_count, sequence - std::exchange(last_sequence, sequence) - 1);
    }
    return max_deletion_count;
  }

  const Buffer data_ = generate_data(100);
  int new_file_count_ = 0;
  TaskGroup deletions_;
};

TEST_F(DeletionPacingTest, CloseWaitsBehindFewDeletions) {
  write_old_files(500);
  const std::unique_ptr<Client> detector = cluster_.connect_client(cluster_.get_primary(), "detector");
  EXPECT_LE(count_max_deletions_per_close(*detector, 500), 128);
}

// More deletions than the client's requests to one shard hold.
TEST_F(DeletionPacingTest, CloseOvertakesTheDeletionsOfItsOwnClient) {
  write_old_files(2500);
  EXPECT_LE(count_max_deletions_per_close(*client_, 2500), 128);
}

TEST_F(DeletionPacingTest, DeletionsAreNotPacedWithoutIngest) {
  write_old_files(500);
  run_task(world_.get_clock().sleep_for(DeletionPacer::kIngestIdleTimeout));
  const TimePoint start_time = get_time();
  start_deletions(500);
  run_task(deletions_.join_tasks());
  EXPECT_LT(get_time() - start_time, 500 * DeletionPacer::kFileInterval / 2);
}

TEST_F(DeletionPacingTest, PurgePausesBetweenItsSteps) {
  write_old_files(1000);
  start_deletions(1000);
  run_task(deletions_.join_tasks());
  write_new_file(*client_);
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/b/p/d");
  const TimePoint start_time = get_time();
  EXPECT_EQ(require_value(run_task(client_->apply_mutation(purge))).affected_count(), 1000);
  EXPECT_GT(get_time() - start_time, 500 * DeletionPacer::kFileInterval);
}

TEST_F(DeletionPacingTest, DeletionDoesNotWaitForThePausesOfAPurge) {
  write_old_files(1000);
  start_deletions(999);
  run_task(deletions_.join_tasks());
  const std::unique_ptr<Client> detector = cluster_.connect_client(cluster_.get_primary(), "detector");
  write_new_file(*detector);
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/b/p/d");
  deletions_.spawn_task([&]() -> Task<void> { EXPECT_TRUE(is_ok(co_await client_->apply_mutation(purge))); });
  run_task(world_.get_clock().sleep_for(100 * DeletionPacer::kFileInterval));
  const TimePoint start_time = get_time();
  EXPECT_TRUE(is_ok(run_task(detector->delete_file("/b/p/d/old999"))));
  EXPECT_LT(get_time() - start_time, 100 * DeletionPacer::kFileInterval);
  EXPECT_EQ(deletions_.get_task_count(), 1);
  run_task(deletions_.join_tasks());
}

TEST_F(DeletionPacingTest, PacingCausesNoTimeout) {
  write_old_files(2000);
  ClientOptions options = cluster_.get_primary().make_client_options();
  options.operation_timeout = 2000 * DeletionPacer::kFileInterval * 3 / 4;
  client_ = require_value(connect_client(options));
  write_new_file(*client_);
  start_deletions(2000);
  run_task(deletions_.join_tasks());
}

}  // namespace
}  // namespace paldera
