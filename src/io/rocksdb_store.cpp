#include "io/rocksdb_store.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/semaphore.h"
#include "io/key_value_overlay.h"
#include "io/rocksdb_space.h"
#include "io/unwritten_changes.h"

namespace paldera {
namespace {

constexpr std::uint64_t kUserCacheDivisor = 8;
// A smaller batch takes about as long as the handover to a worker thread.
constexpr std::size_t kMinBackgroundKeyCount = 256;
// One iteration of the loop can commit several batches. A read searches each of them.
constexpr std::size_t kMaxPendingWriteCount = 4;

bool names_error_number(const rocksdb::Status& outcome, int error_number) {
  return outcome.ToString().find(std::generic_category().message(error_number)) != std::string::npos;
}

// Only damage permits replacing a store. A full file system, a wrong owner or an exhausted limit can affect all
// replicas of a shard at once. RocksDB reports most of these only in its message, and some as corruption.
bool is_damage(const rocksdb::Status& outcome) {
  const auto has_cause = std::bind_front(names_error_number, outcome);
  constexpr std::array kHostErrors{EACCES, EPERM, EROFS, ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM};
  return (outcome.IsCorruption() || has_cause(EIO)) && std::ranges::none_of(kHostErrors, has_cause);
}

bool may_tables_have_range_tombstones(rocksdb::DB& handle) {
  rocksdb::TablePropertiesCollection tables;
  return !handle.GetPropertiesOfAllTables(&tables).ok() ||
         std::ranges::any_of(tables, [](const auto& table) { return table.second->num_range_deletions > 0; });
}

rocksdb::Status write_batch(rocksdb::DB& handle, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  // A batch is sorted, so the search for each key's position starts at the previous one. A range deletion must be
  // alone in its batch, because it would share the hint although it goes into another list.
  options.memtable_insert_hint_per_batch = true;
  return handle.Write(options, &batch);
}

// Changes that are written by the first thread to call write_changes(). Any other waits in that call.
class PendingWrite {
 public:
  PendingWrite(rocksdb::DB& handle, KeyValueChanges changes) : handle_(handle), changes_(std::move(changes)) {}

  const KeyValueChanges& get_changes() const { return changes_; }
  bool is_finished() const { return is_finished_; }
  rocksdb::Status write_changes() {
    std::call_once(write_flag_, [this] {
      rocksdb::WriteBatch batch;
      for (auto change = changes_.begin(); change != changes_.end() && outcome_.ok(); ++change) {
        outcome_ = change->second ? batch.Put(change->first, *change->second) : batch.Delete(change->first);
      }
      if (outcome_.ok()) outcome_ = write_batch(handle_, batch);
      is_finished_ = true;
    });
    return outcome_;
  }

 private:
  rocksdb::DB& handle_;
  const KeyValueChanges changes_;
  std::once_flag write_flag_;
  std::atomic<bool> is_finished_ = false;
  rocksdb::Status outcome_;
};

// An open database and its first error. Snapshots and worker threads share it.
struct Database {
  std::unique_ptr<rocksdb::DB> handle;
  Status status;
  bool is_damaged = false;
  bool is_set_aside = false;
  bool may_have_range_tombstones = false;
  std::uint64_t erased_range_count = 0;
  std::shared_mutex handle_mutex;  // Worker threads hold it while they use the handle.
  std::set<const rocksdb::Snapshot*> snapshots;
  // Oldest first. Every thread writes them in this order and stops at a failure, so the handle has a prefix of them.
  std::deque<std::shared_ptr<PendingWrite>> pending_writes;

  void complete_oldest_write() {
    const rocksdb::Status outcome = pending_writes.front()->write_changes();
    pending_writes.pop_front();
    record_status(outcome);
    if (!outcome.ok()) pending_writes.clear();
  }
  void remove_finished_writes() {
    while (!pending_writes.empty() && pending_writes.front()->is_finished()) complete_oldest_write();
  }
  void complete_writes() {
    while (!pending_writes.empty()) complete_oldest_write();
  }

  void close_handle() {
    complete_writes();
    const std::unique_lock lock(handle_mutex);
    for (const rocksdb::Snapshot* snapshot : std::exchange(snapshots, {})) handle->ReleaseSnapshot(snapshot);
    handle.reset();
  }

  bool is_usable() const { return handle && status.is_ok(); }

  void record_status(const rocksdb::Status& outcome) {
    if (outcome.ok() || outcome.IsNotFound() || !status.is_ok()) return;
    status = make_error(ErrorCode::kIoError, "metadata store failed: {}", outcome.ToString());
    is_damaged = is_damage(outcome);
    if (!is_set_aside) log_error("{}", status.get_error().message);
  }

  std::optional<std::string> get_value(std::string_view key, const rocksdb::Snapshot* snapshot) {
    if (!is_usable()) return std::nullopt;
    rocksdb::ReadOptions options;
    options.snapshot = snapshot;
    std::string value;
    const rocksdb::Status outcome = handle->Get(options, key, &value);
    record_status(outcome);
    return outcome.ok() ? std::optional(std::move(value)) : std::nullopt;
  }

  // Before release 8.5.2, an iterator that processes range tombstones discards the error of a table file's first block
  // and skips the rest of the level. One that ignores them reports it, so it repeats a scan that needs the first kind.
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor,
                  const rocksdb::Snapshot* snapshot) {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot;
    options.ignore_range_deletions = !may_have_range_tombstones;
    if (options.ignore_range_deletions) return iterate_range(options, begin, end, visitor);
    std::string visited_end(end);
    iterate_range(options, begin, end, [&](std::string_view key, std::string_view value) {
      if (visitor(key, value)) return true;
      visited_end.assign(key).push_back('\0');
      return false;
    });
    options.ignore_range_deletions = true;
    iterate_range(options, begin, visited_end, [](std::string_view, std::string_view) { return true; });
  }

  void iterate_range(rocksdb::ReadOptions options, std::string_view begin, std::string_view end,
                     const KeyValueVisitor& visitor) {
    if (!is_usable()) return;
    const rocksdb::Slice upper_bound(end);
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(handle->NewIterator(options));
    iterator->Seek(begin);
    while (iterator->Valid() && visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      iterator->Next();
    }
    record_status(iterator->status());
  }
};

// Reads the handle alone.
class DatabaseReader final : public KeyValueReader {
 public:
  explicit DatabaseReader(Database& database) : database_(database) {}

  std::optional<std::string> get_value(std::string_view key) const override {
    return database_.get_value(key, nullptr);
  }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    database_.scan_range(begin, end, visitor, nullptr);
  }

 private:
  Database& database_;
};

class Snapshot final : public KeyValueReader {
 public:
  explicit Snapshot(std::shared_ptr<Database> database)
      : database_(std::move(database)), snapshot_(database_->handle ? database_->handle->GetSnapshot() : nullptr) {
    if (snapshot_ != nullptr) database_->snapshots.insert(snapshot_);
  }
  ~Snapshot() override {
    if (database_->snapshots.erase(snapshot_) != 0) database_->handle->ReleaseSnapshot(snapshot_);
  }

  std::optional<std::string> get_value(std::string_view key) const override {
    return database_->get_value(key, snapshot_);
  }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    database_->scan_range(begin, end, visitor, snapshot_);
  }

 private:
  std::shared_ptr<Database> database_;
  const rocksdb::Snapshot* snapshot_;
};

class ReadOnlyStore final : public SetAsideStore {
 public:
  ReadOnlyStore(rocksdb::Options options, std::filesystem::path directory) : directory_(std::move(directory)) {
    options.create_if_missing = false;
    options.paranoid_checks = false;  // A table file that cannot be opened fails only the reads that need it.
    rocksdb::DB* handle = nullptr;
    const rocksdb::Status outcome = rocksdb::DB::OpenForReadOnly(options, directory_, &handle);
    if (!outcome.ok()) log_error("cannot read the damaged store {}: {}", directory_.string(), outcome.ToString());
    database_.handle.reset(handle);
    database_.is_set_aside = true;
    database_.may_have_range_tombstones = handle != nullptr && may_tables_have_range_tombstones(*handle);
  }

  std::optional<std::string> get_value(std::string_view key) const override {
    return database_.get_value(key, nullptr);
  }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    database_.scan_range(begin, end, visitor, nullptr);
  }
  Status take_read_status() override {
    if (!database_.handle) return make_error(ErrorCode::kIoError, "the store {} is not open", directory_.string());
    return std::exchange(database_.status, {});
  }

  const std::filesystem::path& get_directory() const { return directory_; }
  void close_store() { database_.close_handle(); }

 private:
  std::filesystem::path directory_;
  mutable Database database_;
};

// Has table files with range tombstones compacted at once, which frees the erased ranges and ends the repeated scans.
class RangeTombstoneMarker final : public rocksdb::TablePropertiesCollector {
 public:
  struct Factory final : rocksdb::TablePropertiesCollectorFactory {
    rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
      return new RangeTombstoneMarker;
    }
    const char* Name() const override { return "RangeTombstoneMarker"; }
  };

  rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/, rocksdb::EntryType type,
                             rocksdb::SequenceNumber /*sequence*/, std::uint64_t /*file_size*/) override {
    has_range_tombstone_ |= type == rocksdb::kEntryRangeDeletion;
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "RangeTombstoneMarker"; }
  bool NeedCompact() const override { return has_range_tombstone_; }

 private:
  bool has_range_tombstone_ = false;
};

// Reads from the medium, and not from the page cache or the block cache. A compaction may have deleted the file.
rocksdb::Status verify_table_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return {};
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  rocksdb::SstFileReader reader{rocksdb::Options()};
  const rocksdb::Status outcome = reader.Open(path);
  return outcome.ok() ? reader.VerifyChecksum() : outcome;
}

rocksdb::Options make_options(std::uint64_t memory_bytes) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(memory_bytes / 2 - memory_bytes / kUserCacheDivisor);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Partitioned indexes and filters live in the cache, so memory does not grow with the number of files.
  table_options.cache_index_and_filter_blocks = true;
  table_options.pin_l0_filter_and_index_blocks_in_cache = true;
  table_options.partition_filters = true;
  table_options.data_block_index_type = rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;
  table_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.write_buffer_size = memory_bytes / 8;
  options.max_write_buffer_number = 4;
  // Only this write path uses a batch's insert hint. It changes no order, because no write overlaps another or the
  // creation of a snapshot.
  options.unordered_write = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  // The store's user proves an absence without a point read, so a filter on the last level would only be a cost.
  options.optimize_filters_for_hits = true;
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  // Scans step over tombstones on the event loop, so files that hold many are compacted early.
  options.table_properties_collector_factories.push_back(rocksdb::NewCompactOnDeletionCollectorFactory(4096, 2048));
  options.table_properties_collector_factories.push_back(std::make_shared<RangeTombstoneMarker::Factory>());
  // A write stall would block the server's event loop.
  options.level0_slowdown_writes_trigger = 200;
  options.level0_stop_writes_trigger = 400;
  options.max_background_jobs = 3;
  options.max_open_files = 2048;
  options.max_file_opening_threads = 2;
  options.allow_fallocate = false;
  options.info_log = create_rocksdb_logger();
  options.max_manifest_file_size = kMiB;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.max_bgerror_resume_count = 0;
  return options;
}

// The inode and change time of a file that RocksDB never touches while it is open. chown(2) changes the
// time too, which costs a reopening of the store.
std::optional<std::pair<ino_t, std::int64_t>> get_directory_identity(const std::filesystem::path& directory) {
  struct stat file_status{};
  if (stat((directory / "IDENTITY").c_str(), &file_status) != 0) return std::nullopt;
  return std::pair(file_status.st_ino, file_status.st_ctim.tv_sec * 1'000'000'000 + file_status.st_ctim.tv_nsec);
}

// The task may outlive the store, which another thread may destroy, so it shares nothing else with it.
Task<void> write_in_background(EventLoop& loop, std::deque<std::shared_ptr<PendingWrite>> writes) {
  co_await loop.run_blocking(
      [writes] { return std::ranges::all_of(writes, [](const auto& write) { return write->write_changes().ok(); }); });
}

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(EventLoop& loop, std::filesystem::path directory, std::uint64_t memory_bytes,
               StoreDirectoryCheck check_directory)
      : loop_(loop),
        directory_(std::move(directory)),
        check_directory_(std::move(check_directory)),
        memory_bytes_(memory_bytes),
        options_(make_options(memory_bytes)) {
    for (std::error_code ignored; std::filesystem::exists(get_next_set_aside_directory(), ignored);) {
      set_aside_stores_.push_back(std::make_shared<ReadOnlyStore>(options_, get_next_set_aside_directory()));
    }
  }

  ~RocksDbStore() override { database_->complete_writes(); }

  rocksdb::Status open_database() {
    std::error_code ignored;  // Open() reports the same failure.
    std::filesystem::create_directories(directory_, ignored);
    rocksdb::DB* handle = nullptr;
    const Status permission = check_directory_ ? check_directory_(directory_) : Status{};
    rocksdb::Status outcome = permission.is_ok() ? rocksdb::DB::Open(options_, directory_, &handle)
                                                 : rocksdb::Status::InvalidArgument(permission.get_error().message);
    unwritten_changes_.reset();
    // Opening for writing creates a manifest. Without space for it, the shards can still serve from memory.
    may_open_read_only_ |= outcome.ok();
    // RocksDB reports an exceeded quota as a plain I/O error.
    if ((outcome.IsNoSpace() || names_error_number(outcome, EDQUOT)) && may_open_read_only_ &&
        rocksdb::DB::OpenForReadOnly(options_, directory_, &handle).ok()) {
      log_warning("the metadata store {} keeps its changes in memory until there is space", directory_.string());
      unwritten_changes_.emplace();
      outcome = rocksdb::Status::OK();
    }
    database_ = std::make_shared<Database>();
    database_->handle.reset(handle);
    database_->may_have_range_tombstones = handle != nullptr && may_tables_have_range_tombstones(*handle);
    const bool is_file_missing = outcome.IsNotFound() || outcome.IsPathNotFound();
    database_->record_status(is_file_missing ? rocksdb::Status::Corruption(outcome.ToString()) : outcome);
    identity_ = get_directory_identity(directory_);
    return outcome;
  }

  std::optional<std::string> get_value(std::string_view key) const override {
    return read_with_pending_writes(DatabaseReader(*database_), 0,
                                    [&](const KeyValueReader& reader) { return reader.get_value(key); });
  }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    read_with_pending_writes(DatabaseReader(*database_), 0,
                             [&](const KeyValueReader& reader) { reader.scan_range(begin, end, visitor); });
  }

  // Insertion into the memtable is the largest cost of a command, so a large batch is left to a worker thread, and so
  // is any that must follow it. Everything else but a read completes the pending writes first.
  void apply_changes(KeyValueChanges changes) override {
    database_->remove_finished_writes();
    auto& pending_writes = database_->pending_writes;
    if (pending_writes.size() == kMaxPendingWriteCount) database_->complete_oldest_write();
    if (!database_->is_usable()) return;
    if (unwritten_changes_) {
      unwritten_changes_->add_changes(std::move(changes));
      if (unwritten_changes_->get_size_bytes() > memory_bytes_ / 2) fail_read_only_store("has too many changes");
      return;
    }
    const bool is_immediate = changes.size() < kMinBackgroundKeyCount && pending_writes.empty();
    pending_writes.push_back(std::make_shared<PendingWrite>(*database_->handle, std::move(changes)));
    if (is_immediate) return database_->complete_writes();
    loop_.get_detached_tasks().spawn_task(write_in_background(loop_, pending_writes));
  }

  void erase_range(std::string_view begin, std::string_view end) override {
    if (unwritten_changes_) return fail_read_only_store("cannot erase a range");
    database_->complete_writes();
    rocksdb::WriteBatch batch;
    database_->record_status(batch.DeleteRange(begin, end));
    database_->may_have_range_tombstones = true;
    ++database_->erased_range_count;
    if (database_->is_usable()) database_->record_status(write_batch(*database_->handle, batch));
  }

  Task<Status> flush_changes() override {
    database_->complete_writes();
    if (!database_->is_usable()) co_return get_status();
    CO_RETURN_IF_ERROR(check_flush_space(*database_->handle, directory_));
    if (unwritten_changes_) {
      fail_read_only_store("has space again");
      co_return get_status();
    }
    const std::shared_ptr<Database> database = database_;
    const std::uint64_t erased_range_count = database->erased_range_count;
    const rocksdb::Status outcome = co_await loop_.run_blocking([database] {
      const std::shared_lock lock(database->handle_mutex);
      rocksdb::FlushOptions options;
      options.allow_write_stall = true;
      return database->handle ? database->handle->Flush(options) : rocksdb::Status::ShutdownInProgress();
    });
    database->record_status(outcome);
    if (outcome.ok() && database->may_have_range_tombstones) {
      const bool has_flushed_tombstones = co_await loop_.run_blocking([database] {
        const std::shared_lock lock(database->handle_mutex);
        return !database->handle || may_tables_have_range_tombstones(*database->handle);
      });
      database->may_have_range_tombstones =
          has_flushed_tombstones || database->erased_range_count != erased_range_count;
    }
    co_return database == database_ ? co_await check_medium() : database->status;
  }

  std::unique_ptr<KeyValueReader> create_snapshot() override {
    database_->complete_writes();
    std::unique_ptr<KeyValueReader> snapshot = std::make_unique<Snapshot>(database_);
    return unwritten_changes_ ? unwritten_changes_->create_snapshot(std::move(snapshot)) : std::move(snapshot);
  }
  Status get_status() const override { return database_->status; }

  Task<Status> check_medium() override {
    database_->remove_finished_writes();
    if (get_directory_identity(directory_) != identity_) {
      database_->record_status(rocksdb::Status::IOError(directory_.string(), "was removed, replaced or changed"));
    }
    co_return get_status();
  }

  void report_damage(const Error& cause) override {
    database_->record_status(rocksdb::Status::Corruption(cause.message));
  }

  Task<std::uint64_t> scrub_next_file() override {
    const std::shared_ptr<Database> database = database_;
    std::vector<rocksdb::LiveFileMetaData> files;
    if (database->is_usable()) database->handle->GetLiveFilesMetaData(&files);
    std::erase_if(files, [&](const auto& file) { return file.file_number <= scrubbed_file_number_; });
    const auto file = std::ranges::min_element(files, {}, &rocksdb::LiveFileMetaData::file_number);
    scrubbed_file_number_ = file == files.end() ? 0 : file->file_number;
    if (file == files.end()) co_return 0;
    const rocksdb::Status outcome =
        co_await loop_.run_blocking([path = directory_ / file->relative_filename] { return verify_table_file(path); });
    if (is_damage(outcome)) database->record_status(outcome);
    co_return file->size;
  }

  Task<Status> recover_store() override {
    const Semaphore::Permit permit = co_await directory_lock_.acquire_permit();
    database_->record_status(rocksdb::Status::Aborted("the store was closed"));
    database_->close_handle();
    if (!database_->is_damaged && (open_database().ok() || !database_->is_damaged)) co_return get_status();
    const std::filesystem::path target = get_next_set_aside_directory();
    std::error_code error;
    std::filesystem::rename(directory_, target, error);
    if (!error) {
      log_error("the damaged metadata store {} is set aside as {}", directory_.string(), target.string());
      set_aside_stores_.push_back(std::make_shared<ReadOnlyStore>(options_, target));
    } else if (error != std::errc::no_such_file_or_directory) {
      co_return make_error(ErrorCode::kIoError, "cannot rename {} to {}: {}", directory_.string(), target.string(),
                           error.message());
    }
    scrubbed_file_number_ = 0;
    open_database();
    co_return get_status();
  }

  std::vector<std::shared_ptr<SetAsideStore>> list_set_aside_stores() const override {
    return {set_aside_stores_.begin(), set_aside_stores_.end()};
  }

  // Newest first, so that the numbers of the remaining directories have no gap.
  Task<Status> erase_set_aside_stores() override {
    const Semaphore::Permit permit = directory_lock_.try_acquire_permit();
    if (!permit) co_return Error{ErrorCode::kUnavailable, "the metadata store is being recovered"};
    while (!set_aside_stores_.empty()) {
      set_aside_stores_.back()->close_store();
      const std::filesystem::path directory = set_aside_stores_.back()->get_directory();
      const std::error_code error = co_await loop_.run_blocking([directory] {
        std::error_code removal_error;
        std::filesystem::remove_all(directory, removal_error);
        return removal_error;
      });
      if (error) co_return make_error(ErrorCode::kIoError, "cannot erase {}: {}", directory.string(), error.message());
      set_aside_stores_.pop_back();
    }
    co_return Status{};
  }

  std::uint64_t get_user_cache_bytes() const override { return memory_bytes_ / kUserCacheDivisor; }

 private:
  // Calls `read` with a view of `base` under the pending writes from `index` on.
  template <typename Read>
  std::invoke_result_t<Read, const KeyValueReader&> read_with_pending_writes(const KeyValueReader& base,
                                                                             std::size_t index, Read read) const {
    if (unwritten_changes_ && database_->is_usable()) {
      return read(KeyValueOverlay(base, unwritten_changes_->get_changes()));
    }
    if (index == database_->pending_writes.size() || !database_->is_usable()) return read(base);
    return read_with_pending_writes(KeyValueOverlay(base, database_->pending_writes[index]->get_changes()), index + 1,
                                    read);
  }

  // recover_store() then opens the store again, without the unwritten changes and only for writing.
  void fail_read_only_store(const char* cause) {
    may_open_read_only_ = false;
    database_->record_status(rocksdb::Status::Aborted("the read-only store " + directory_.string(), cause));
  }

  std::filesystem::path get_next_set_aside_directory() const {
    return fmt::format("{}.damaged-{}", directory_.string(), set_aside_stores_.size() + 1);
  }

  EventLoop& loop_;
  std::filesystem::path directory_;
  StoreDirectoryCheck check_directory_;
  std::uint64_t memory_bytes_;
  rocksdb::Options options_;
  std::shared_ptr<Database> database_;
  std::optional<UnwrittenChanges> unwritten_changes_;  // Set while `database_` is open only for reading.
  bool may_open_read_only_ = true;
  std::vector<std::shared_ptr<ReadOnlyStore>> set_aside_stores_;
  Semaphore directory_lock_{1};  // A store that is damaged during an erasure is set aside after it.
  std::uint64_t scrubbed_file_number_ = 0;
  std::optional<std::pair<ino_t, std::int64_t>> identity_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(EventLoop& loop, const std::filesystem::path& directory,
                                                          std::uint64_t memory_bytes,
                                                          StoreDirectoryCheck check_directory) {
  auto store = std::make_unique<RocksDbStore>(loop, directory, memory_bytes, std::move(check_directory));
  const rocksdb::Status outcome = store->open_database();
  // RocksDB has no status code for a held lock. A directory that has failed only fails the store.
  const auto has_text = [message = outcome.ToString()](const std::string& text) {
    return message.find(text) != std::string::npos;
  };
  const auto has_cause = [&](int error_number) { return has_text(std::generic_category().message(error_number)); };
  if (outcome.IsIOError() && has_text((directory / "LOCK").string() + ": ") && !has_cause(EIO) && !has_cause(EROFS) &&
      !has_cause(ENOTDIR)) {
    return make_error(ErrorCode::kConflict, "cannot lock the metadata store {}: {}", directory.string(),
                      outcome.ToString());
  }
  return store;
}

}  // namespace paldera
