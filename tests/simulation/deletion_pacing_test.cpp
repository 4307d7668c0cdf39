#include <gtest/gtest-spi.h>

#include "simulation/client_fixture.h"

namespace paldera {
namespace {

using DeletionPacingTest = ClientFixture;

// A known issue: see journal/bug-deletions-are-not-paced.md. Sequence numbers count the deletions that a close follows.
TEST_F(DeletionPacingTest, CloseWaitsBehindWholeBatchesOfDeletions) {
  constexpr int kFileCount = 500;
  constexpr std::uint64_t kMaxDeletionsPerClose = 128;
  const Buffer data = generate_data(100);
  std::vector<Task<Result<pb::Entry>>> writes;
  writes.reserve(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    writes.push_back(client_->put_file(fmt::format("/b/p/d/old{}", index), data));
  }
  for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(is_ok(entry));
  const std::unique_ptr<Client> detector = cluster_.connect_client(cluster_.get_primary(), "detector");
  std::uint64_t last_sequence = require_value(run_task(detector->put_file("/b/p/d/first", data))).sequence();

  TaskGroup deletions;
  for (int index = 0; index < kFileCount; ++index) {
    deletions.spawn_task([this, index]() -> Task<void> {
      EXPECT_TRUE(is_ok(co_await client_->delete_file(fmt::format("/b/p/d/old{}", index))));
    });
  }
  std::uint64_t max_deletion_count = 0;
  for (int index = 0; deletions.get_task_count() > 0; ++index) {
    const pb::Entry entry = require_value(run_task(detector->put_file(fmt::format("/b/p/d/new{}", index), data)));
    max_deletion_count = std::max(max_deletion_count, entry.sequence() - last_sequence - 1);
    last_sequence = entry.sequence();
  }
  const std::uint64_t final_sequence = require_value(run_task(detector->put_file("/b/p/d/last", data))).sequence();
  max_deletion_count = std::max(max_deletion_count, final_sequence - last_sequence - 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_deletion_count, kMaxDeletionsPerClose), "max_deletion_count");
}

}  // namespace
}  // namespace paldera
