#pragma once

#include <atomic>
#include <map>
#include <set>

#include "fuse/block_cache.h"
#include "fuse/lock_claims.h"
#include "io/core_count.h"
#include "io/loop_thread.h"

namespace paldera::mount {

class WritableFile;

// The memory of one worker.
struct WorkerBudget {
  std::uint64_t client_bytes = 0;
  std::uint64_t write_queue_bytes = 0;
  std::uint64_t cache_bytes = 0;
};

// What one open() of a staged file holds, so that the site keeps the file when it is deleted or changed.
struct StagedReaders {
  std::shared_ptr<LiveFileReader> live;
  std::unique_ptr<FileReader> version;
};

// A thread with an event loop and a client. Only the methods marked thread-safe may be called from other threads.
class Worker {
 public:
  explicit Worker(const WorkerBudget& budget) : budget_(budget) {}
  ~Worker();

  // Both are awaited on `caller`, another loop. No other method may be called before the client has connected.
  Task<Status> connect_client(Loop& caller, ClientOptions options);
  // Gives the tasks a limited time to finish, and abandons the files that are still open. Later tasks are not run.
  // With `are_files_released` it publishes those whose close has just returned.
  Task<Status> stop_tasks(Loop& caller, bool are_files_released);

  // Thread-safe. Tasks start in the order of these calls.
  void post_task(std::function<Task<void>()> function);
  // Thread-safe. Bounds the writes that have been acknowledged to the kernel and not yet passed to the client.
  bool reserve_write_queue(std::uint64_t size);
  void release_write_queue(std::uint64_t size) { queued_write_bytes_ -= size; }
  // Thread-safe.
  std::size_t get_open_file_count() const { return open_file_count_; }
  std::uint64_t get_block_bytes() const { return cache_->get_block_bytes(); }
  std::optional<BufferList> find_cached_range(const StoredFile& file, std::uint64_t offset, std::uint64_t size);

  // Starts I/O loops if one open file takes all of this thread's time. They cost CPU time for each byte, and the other
  // workers share every other load (journal/mount-speed.md).
  void offload_saturating_stream();
  void add_open_file(std::shared_ptr<WritableFile> file);
  void remove_open_file(const std::shared_ptr<WritableFile>& file);

  EventLoop& get_loop() { return thread_.get_loop(); }
  Clock& get_clock() { return get_loop().get_runtime().clock; }
  Client& get_client() { return *client_; }
  BlockCache& get_cache() { return *cache_; }
  LockClaims& get_lock_claims() { return *lock_claims_; }
  // By FileHandle::staged_readers_key.
  std::map<std::uint64_t, StagedReaders>& get_staged_readers() { return staged_readers_; }
  // The dataset that holds the entry of `path`. The view points into the argument.
  std::string_view get_dataset_path(std::string_view path) const;

 private:
  Task<Status> finish_work(bool are_files_released);
  void destroy_client();

  const WorkerBudget budget_;
  const std::size_t stream_loop_count_ = count_usable_cores() >= 8 ? 3 : 0;
  LoopThread thread_{"mount-worker"};
  std::unique_ptr<Client> client_;
  std::mutex cache_mutex_;  // Held by other threads that use the cache, and for its destruction.
  std::optional<BlockCache> cache_;
  std::optional<LockClaims> lock_claims_;
  std::set<std::shared_ptr<WritableFile>> open_files_;
  std::map<std::uint64_t, StagedReaders> staged_readers_;
  std::atomic<std::size_t> open_file_count_ = 0;
  std::atomic<std::uint64_t> queued_write_bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace paldera::mount
