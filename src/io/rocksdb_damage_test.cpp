// A flipped bit in the first block of a table file that is not the first of its level.
#include <gmock/gmock.h>

#include "io/rocksdb_store.h"
#include "support/matchers.h"
#include "support/table_files.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

constexpr int kKeyCount = 4000;

std::string make_key(int index) { return fmt::format("key{:05}", index); }

int count_keys(const KeyValueReader& reader, std::string_view begin, std::string_view end) {
  int key_count = 0;
  reader.scan_range(begin, end, [&](std::string_view /*key*/, std::string_view /*value*/) { return ++key_count > 0; });
  return key_count;
}

class RocksDbDamageTest : public testing::Test {
 protected:
  RocksDbDamageTest() {
    reopen_store();
    for (int index = 0; index < kKeyCount; ++index) store_->apply_changes({{make_key(index), std::string(50, 'v')}});
    store_.reset();
    files_ = split_table_files(store_path_, 32 * kKiB);
    flip_file_bit(store_path_ / files_.at(2).relative_filename, 10);
    reopen_store();
  }

  void reopen_store() {
    store_.reset();
    store_ = require_value(open_rocksdb_store(*loop_, store_path_, 16 * kMiB));
  }

  TemporaryDirectory directory_;
  std::filesystem::path store_path_ = directory_.get_path() / "store";
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<KeyValueStore> store_;
  std::vector<rocksdb::LiveFileMetaData> files_;
};

TEST_F(RocksDbDamageTest, ScanFailsTheStore) {
  EXPECT_LT(count_keys(*store_, "", "z"), kKeyCount);
  EXPECT_TRUE(has_error(store_->get_status(), ErrorCode::kIoError));
}

TEST_F(RocksDbDamageTest, ScanWithRangeTombstonesFailsTheStore) {
  store_->erase_range(make_key(0), make_key(10));
  EXPECT_EQ(count_keys(*store_, "", make_key(15)), 5);
  EXPECT_TRUE(is_ok(store_->get_status()));
  // The scan skips the damaged level and ends at a key of another one.
  store_->apply_changes({{"y", ""}});
  store_->scan_range("", "z", [](std::string_view key, std::string_view /*value*/) { return key != "y"; });
  EXPECT_TRUE(has_error(store_->get_status(), ErrorCode::kIoError));
}

TEST_F(RocksDbDamageTest, ErasedRangeStaysErasedAfterFlushAndRestart) {
  store_->erase_range(make_key(0), make_key(10));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->flush_changes())));
  EXPECT_EQ(count_keys(*store_, "", make_key(15)), 5);
  reopen_store();
  EXPECT_EQ(count_keys(*store_, "", make_key(15)), 5);
}

TEST_F(RocksDbDamageTest, CompactionFailsInsteadOfDroppingKeys) {
  store_->apply_changes({{make_key(0), "new"}, {make_key(kKeyCount - 1), "new"}});
  store_.reset();
  EXPECT_TRUE(compact_database(*open_raw_database(store_path_, kMiB)).IsCorruption());
  reopen_store();
  EXPECT_NE(store_->get_value(files_.at(3).smallestkey), std::nullopt);
}

TEST_F(RocksDbDamageTest, ScrubFindsTheBitAndTheOtherKeysRemainReadable) {
  while (loop_->run_task(store_->scrub_next_file()) > 0) {
  }
  EXPECT_TRUE(has_error(store_->get_status(), ErrorCode::kIoError));
  ASSERT_TRUE(is_ok(loop_->run_task(store_->recover_store())));
  reopen_store();
  const std::shared_ptr<SetAsideStore> set_aside_store = store_->list_set_aside_stores().at(0);
  count_keys(*set_aside_store, "", "z");
  EXPECT_TRUE(has_error(set_aside_store->take_read_status(), ErrorCode::kIoError));
  EXPECT_EQ(count_keys(*set_aside_store, make_key(kKeyCount - 100), "z"), 100);
  EXPECT_TRUE(is_ok(set_aside_store->take_read_status()));
}

}  // namespace
}  // namespace paldera
