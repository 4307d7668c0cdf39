// The contract of KeyValueStore, for the real and the simulated adapter.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>
#include <thread>

#include "base/scheduler.h"
#include "io/rocksdb_store.h"
#include "support/matchers.h"
#include "support/simulated_world.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

using testing::ElementsAre;

std::vector<std::string> list_pairs(const KeyValueReader& reader, std::string_view begin, std::string_view end) {
  std::vector<std::string> pairs;
  reader.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    pairs.push_back(fmt::format("{}={}", key, value));
    return pairs.size() < 3;
  });
  return pairs;
}

Task<void> check_store_contract(KeyValueStore& store) {
  store.apply_changes({{"a", "1"}, {"b", ""}, {"c", "3"}, {"\xf0", "4"}});
  const std::unique_ptr<KeyValueReader> snapshot = store.create_snapshot();
  store.apply_changes({{"a", std::nullopt}, {"c", "5"}});
  EXPECT_EQ(store.get_value("a"), std::nullopt);
  EXPECT_EQ(store.get_value("b"), "");
  EXPECT_THAT(list_pairs(store, "b", "\xff"), ElementsAre("b=", "c=5", "\xf0=4"));
  EXPECT_THAT(list_pairs(*snapshot, "", "\xff"), ElementsAre("a=1", "b=", "c=3"));

  store.erase_range("b", "\xf0");
  EXPECT_TRUE(is_ok(co_await store.flush_changes()));
  EXPECT_THAT(list_pairs(store, "", "\xff"), ElementsAre("\xf0=4"));
  EXPECT_TRUE(is_ok(co_await store.recover_store()));
  EXPECT_TRUE(is_ok(co_await store.check_medium()));
  EXPECT_THAT(list_pairs(store, "", "\xff"), ElementsAre("\xf0=4"));

  store.report_damage({ErrorCode::kDataLoss, "wrong contents"});
  store.apply_changes({{"d", "6"}});
  EXPECT_TRUE(has_error(store.get_status(), ErrorCode::kIoError));
  EXPECT_TRUE(is_ok(co_await store.recover_store()));
  EXPECT_THAT(list_pairs(store, "", "\xff"), ElementsAre());
  EXPECT_EQ(store.list_set_aside_stores().size(), 1);
  for (const auto& set_aside_store : store.list_set_aside_stores()) {
    EXPECT_THAT(list_pairs(*set_aside_store, "", "\xff"), ElementsAre("\xf0=4"));
    EXPECT_TRUE(is_ok(set_aside_store->take_read_status()));
  }
  EXPECT_TRUE(is_ok(co_await store.erase_set_aside_stores()));
  EXPECT_THAT(store.list_set_aside_stores(), ElementsAre());
}

TEST(SimulatedStore, KeepsTheContract) {
  SimulatedWorld world;
  world.run_task(check_store_contract(world.get_host("host").get_store()));
}

class RocksDbStoreTest : public testing::Test {
 protected:
  Result<std::unique_ptr<KeyValueStore>> open_store() { return open_rocksdb_store(*loop_, store_path_, 16 * kMiB); }

  TemporaryDirectory directory_;
  std::filesystem::path store_path_ = directory_.get_path() / "store";
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<KeyValueStore> store_ = require_value(open_store());
};

TEST_F(RocksDbStoreTest, KeepsTheContract) { loop_->run_task(check_store_contract(*store_)); }

// Enough keys to be written by a worker thread.
KeyValueChanges make_large_batch(const std::string& value) {
  KeyValueChanges changes;
  for (int index = 0; index < 5000; ++index) changes[fmt::format("k{:04}", index)] = value;
  return changes;
}

Task<void> check_large_batches(KeyValueStore& store) {
  for (int round = 0; round < 28; ++round) {
    const std::string value = std::to_string(round);
    for (int count = 0; count < round % 7; ++count) store.apply_changes(make_large_batch("overwritten"));
    store.apply_changes({{"k0001", "stale"}, {"k0001+", "kept"}});
    KeyValueChanges changes = make_large_batch(value);
    changes["k0001"].reset();
    store.apply_changes(std::move(changes));
    for (int count = 0; count < round % 3; ++count) co_await yield_execution();
    EXPECT_EQ(store.get_value("k4999"), value);
    EXPECT_EQ(store.get_value("k0001"), std::nullopt);
    EXPECT_THAT(list_pairs(store, "", "z"), ElementsAre("k0000=" + value, "k0001+=kept", "k0002=" + value));
    if (round % 4 == 0) {
      EXPECT_EQ(store.create_snapshot()->get_value("k4999"), value);
    } else if (round % 4 == 1) {
      store.erase_range("k4000", "z");
      EXPECT_EQ(store.get_value("k4999"), std::nullopt);
    } else {
      store.apply_changes({{"k4999", "later"}});
      EXPECT_EQ(store.get_value("k4999"), "later");
      EXPECT_EQ(store.create_snapshot()->get_value("k4999"), "later");
    }
  }
}

TEST_F(RocksDbStoreTest, LargeBatchIsVisibleAtOnceAndPrecedesLaterChanges) {
  loop_->run_task(check_large_batches(*store_));
}

// The flush reaches a single worker thread before the batch does.
Task<Status> apply_and_flush(KeyValueStore& store, KeyValueChanges changes) {
  store.apply_changes(std::move(changes));
  co_return co_await store.flush_changes();
}

TEST_F(RocksDbStoreTest, FlushAndClosingIncludeALargeBatch) {
  store_.reset();
  loop_ = EventLoop::create(1);
  store_ = require_value(open_store());
  ASSERT_TRUE(is_ok(loop_->run_task(apply_and_flush(*store_, make_large_batch("flushed")))));
  const std::filesystem::path copy_path = directory_.get_path() / "copy";
  std::filesystem::copy(store_path_, copy_path);
  EXPECT_EQ(require_value(open_rocksdb_store(*loop_, copy_path, 16 * kMiB))->get_value("k4999"), "flushed");
  store_->apply_changes(make_large_batch("closed"));
  store_.reset();
  EXPECT_EQ(require_value(open_store())->get_value("k4999"), "closed");
}

TEST_F(RocksDbStoreTest, RefusesASecondUser) { EXPECT_TRUE(has_error(open_store(), ErrorCode::kConflict)); }

TEST_F(RocksDbStoreTest, FailsWhenItsDirectoryIsEmptiedAndWorksAfterRecovery) {
  store_->apply_changes({{"a", "1"}});
  std::filesystem::remove_all(store_path_);
  EXPECT_TRUE(has_error(loop_->run_task(store_->check_medium()), ErrorCode::kIoError));
  EXPECT_TRUE(has_error(loop_->run_task(store_->flush_changes()), ErrorCode::kIoError));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->recover_store())));
  store_->apply_changes({{"b", "2"}});
  ASSERT_TRUE(is_ok(loop_->run_task(store_->flush_changes())));
  store_.reset();
  EXPECT_THAT(list_pairs(*require_value(open_store()), "", "z"), ElementsAre("b=2"));
}

TEST_F(RocksDbStoreTest, CorruptStoreOpensAsFailedAndIsSetAside) {
  store_->apply_changes({{"a", "1"}});
  store_.reset();
  std::ofstream(store_path_ / "CURRENT") << "garbage";
  store_ = require_value(open_store());
  EXPECT_TRUE(has_error(store_->get_status(), ErrorCode::kIoError));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->recover_store())));
  EXPECT_THAT(list_pairs(*store_, "", "z"), ElementsAre());
  store_.reset();
  store_ = require_value(open_store());
  ASSERT_EQ(store_->list_set_aside_stores().size(), 1);
  EXPECT_TRUE(has_error(store_->list_set_aside_stores()[0]->take_read_status(), ErrorCode::kIoError));
  EXPECT_TRUE(std::filesystem::exists(directory_.get_path() / "store.damaged-1" / "CURRENT"));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->erase_set_aside_stores())));
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() / "store.damaged-1"));
}

TEST_F(RocksDbStoreTest, StoreWithoutItsManifestIsReplaced) {
  store_.reset();
  std::ofstream(store_path_ / "CURRENT") << "MANIFEST-000999\n";
  store_ = require_value(open_store());
  EXPECT_TRUE(has_error(store_->get_status(), ErrorCode::kIoError));
  EXPECT_TRUE(is_ok(loop_->run_task(store_->recover_store())));
}

TEST_F(RocksDbStoreTest, KeepsItsContentsWhenTheModeOfItsFilesChanges) {
  store_->apply_changes({{"a", "1"}});
  ASSERT_TRUE(is_ok(loop_->run_task(store_->flush_changes())));
  std::this_thread::sleep_for(20ms);  // Exceeds the resolution of the change time.
  std::filesystem::permissions(store_path_ / "IDENTITY", std::filesystem::perms::owner_all);
  static_cast<void>(loop_->run_task(store_->check_medium()));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->recover_store())));
  EXPECT_THAT(list_pairs(*store_, "", "z"), ElementsAre("a=1"));
}

TEST_F(RocksDbStoreTest, KeepsItsContentsWhileTheProcessHasNoFreeDescriptor) {
  store_->apply_changes({{"a", "1"}});
  ASSERT_TRUE(is_ok(loop_->run_task(store_->flush_changes())));
  store_->apply_changes({{"b", "2"}});
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const Status flush_status = loop_->run_task(store_->flush_changes());
  const Status recovery_status = loop_->run_task(store_->recover_store());
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(has_error(flush_status, ErrorCode::kIoError));
  EXPECT_TRUE(has_error(recovery_status, ErrorCode::kIoError));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->recover_store())));
  EXPECT_EQ(store_->get_value("a"), "1");
}

}  // namespace
}  // namespace paldera
