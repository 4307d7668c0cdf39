#include "fuse/lock_table.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

constexpr int kWaiting = -1;
const LockedFileId kFile{7, "/b/p/d"};

FileLock make_flock(std::uint64_t owner_id, bool is_exclusive) {
  return {.is_flock = true, .is_exclusive = is_exclusive, .owner_id = owner_id, .handle_id = owner_id};
}

FileLock make_record_lock(std::uint64_t owner_id, std::uint64_t first_offset, std::uint64_t last_offset) {
  return {.is_exclusive = true,
          .first_offset = first_offset,
          .last_offset = last_offset,
          .owner_id = owner_id,
          .handle_id = owner_id};
}

class LockTableTest : public testing::Test {
 protected:
  // The result changes when the request ends.
  const int& request_lock(const FileLock& lock, bool may_block = false, const LockedFileId& file = kFile) {
    int& result = results_.emplace_back(kWaiting);
    table_.acquire_lock(
        file, lock, may_block, [&result](int error_number) { result = error_number; },
        [this](LockTable::WaiterId id) { last_waiter_id_ = id; });
    return result;
  }

  std::list<int> results_;
  LockTable table_;
  LockTable::WaiterId last_waiter_id_ = 0;
};

TEST_F(LockTableTest, LateReleaseKeepsTheLockOfANewDescriptionWithTheSameId) {
  for (FileLock lock : {make_flock(1, true), make_record_lock(1, 0, 9)}) {
    EXPECT_EQ(request_lock(lock), 0);
    lock.handle_id = 2;
    lock.first_offset = lock.is_flock ? 0 : 5;
    EXPECT_EQ(request_lock(lock), 0);
    table_.release_handle(kFile, 1);
    EXPECT_EQ(request_lock(lock.is_flock ? make_flock(3, true) : make_record_lock(3, 5, 5)), EAGAIN);
    EXPECT_FALSE(table_.find_conflict(kFile, make_record_lock(3, 0, 4)));
    table_.release_handle(kFile, 2);
    EXPECT_FALSE(table_.has_locks(kFile));
  }
}

TEST_F(LockTableTest, OnlyLocksOfOneFileAndKindConflict) {
  EXPECT_EQ(request_lock(make_flock(1, true)), 0);
  EXPECT_EQ(request_lock(make_flock(2, false)), EAGAIN);
  EXPECT_EQ(request_lock(make_record_lock(2, 0, 9)), 0);
  EXPECT_EQ(request_lock(make_flock(3, true), false, {7, "/b/p/other"}), 0);
}

TEST_F(LockTableTest, TwoSharedFlocksCanBothBeConverted) {
  EXPECT_EQ(request_lock(make_flock(1, false)), 0);
  EXPECT_EQ(request_lock(make_flock(2, false)), 0);
  const int& first_result = request_lock(make_flock(1, true), true);
  EXPECT_EQ(request_lock(make_flock(2, true), true), 0);
  EXPECT_EQ(first_result, kWaiting);
  table_.release_range(kFile, make_flock(2, false));
  EXPECT_EQ(first_result, 0);
}

TEST_F(LockTableTest, NonBlockingRequestWaitsForTheReleaseOfAFlushedHandle) {
  EXPECT_EQ(request_lock(make_flock(1, true)), 0);
  table_.record_close(kFile, 1, 100);
  const int& cancelled_result = request_lock(make_flock(2, true));
  table_.cancel_request(last_waiter_id_, EAGAIN);
  const int& result = request_lock(make_flock(3, true));
  EXPECT_EQ(result, kWaiting);
  table_.release_handle(kFile, 1);
  table_.cancel_request(last_waiter_id_, EAGAIN);
  EXPECT_EQ(result, 0);
  EXPECT_EQ(cancelled_result, EAGAIN);
}

TEST_F(LockTableTest, QueryReportsTheFirstMergedRangeOfTheOldestOwner) {
  EXPECT_EQ(request_lock(make_record_lock(1, 30, 39)), 0);
  EXPECT_EQ(request_lock(make_record_lock(2, 0, 9)), 0);
  EXPECT_EQ(request_lock(make_record_lock(1, 20, 29)), 0);
  const FileLock conflict = table_.find_conflict(kFile, make_record_lock(3, 0, 99)).value_or(FileLock{});
  EXPECT_EQ(conflict.first_offset, 20U);
  EXPECT_EQ(conflict.last_offset, 39U);
}

TEST_F(LockTableTest, ReleaseSplitsARecordLockAndAnyCloseOfItsOwnerEndsIt) {
  EXPECT_EQ(request_lock(make_record_lock(1, 0, 29)), 0);
  table_.release_range(kFile, make_record_lock(1, 10, 19));
  EXPECT_EQ(table_.find_conflict(kFile, make_record_lock(2, 9, 19)).value_or(FileLock{}).last_offset, 9U);
  EXPECT_EQ(request_lock(make_record_lock(2, 10, 19)), 0);
  const int& result = request_lock(make_record_lock(2, 10, 20), true);
  EXPECT_EQ(result, kWaiting);
  table_.record_close(kFile, 100, 1);
  EXPECT_EQ(result, 0);
}

TEST_F(LockTableTest, CycleOfRecordLocksIsRefused) {
  EXPECT_EQ(request_lock(make_record_lock(1, 0, 0)), 0);
  EXPECT_EQ(request_lock(make_record_lock(2, 1, 1)), 0);
  const int& first_result = request_lock(make_record_lock(1, 1, 1), true);
  table_.check_deadlock(last_waiter_id_);
  const int& second_result = request_lock(make_record_lock(2, 0, 0), true);
  table_.check_deadlock(last_waiter_id_);
  EXPECT_EQ(first_result, kWaiting);
  EXPECT_EQ(second_result, EDEADLK);
}

}  // namespace
}  // namespace paldera::mount
