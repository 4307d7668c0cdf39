#include "fuse/worker.h"

#include "fuse/writable_file.h"
#include "topology/datasets.h"

namespace paldera::mount {
namespace {

// What cannot be saved in this time was never acknowledged, and saved drafts are recovered when their leases end.
constexpr Duration kShutdownTimeout = 20s;
constexpr double kSaturatedBusyFraction = 0.9;

}  // namespace

Worker::~Worker() {
  get_loop().post_function([this] { destroy_client(); });
  thread_.stop_thread();
}

Task<Status> Worker::connect_client(Loop& caller, ClientOptions options) {
  options.memory_budget_bytes = budget_.client_bytes;
  return call_on_loop(caller, get_loop(), [this, owned = std::move(options)]() -> Task<Status> {
    get_loop().start_io_loops(0);
    CO_ASSIGN_OR_RETURN(client_, co_await Client::connect(get_loop().get_runtime(), owned));
    cache_.emplace(*client_, budget_.cache_bytes);
    lock_claims_.emplace(*client_);
    co_return Status{};
  });
}

Task<Status> Worker::stop_tasks(Loop& caller, bool are_files_released) {
  return call_on_loop(caller, get_loop(), [=, this]() -> Task<Status> {
    Clock& clock = get_clock();
    const Status status =
        co_await run_with_deadline(clock, clock.get_deadline(kShutdownTimeout), finish_work(are_files_released));
    destroy_client();
    co_return status;
  });
}

void Worker::destroy_client() {
  // Everything that refers to the client must be destroyed on this thread, before it.
  tasks_.cancel_tasks();
  for (const std::shared_ptr<WritableFile>& file : std::exchange(open_files_, {})) file->stop_file();
  staged_readers_.clear();
  lock_claims_.reset();
  if (const std::lock_guard lock(cache_mutex_); cache_) cache_.reset();
  client_.reset();
}

Task<Status> Worker::finish_work(bool are_files_released) {
  co_await tasks_.join_tasks();
  for (const std::shared_ptr<WritableFile>& file : open_files_) {
    tasks_.spawn_task([=] { return file->abandon_file("the file system was unmounted", are_files_released); });
  }
  co_await tasks_.join_tasks();
  co_await lock_claims_->release_all_claims();
  co_await client_->release_segments();
  co_return Status{};
}

void Worker::post_task(std::function<Task<void>()> function) {
  get_loop().post_function([this, owned = std::move(function)]() mutable {
    if (client_) tasks_.spawn_task(std::move(owned));
  });
}

bool Worker::reserve_write_queue(std::uint64_t size) {
  if (queued_write_bytes_.fetch_add(size) + size <= budget_.write_queue_bytes) return true;
  release_write_queue(size);
  return false;
}

std::optional<BufferList> Worker::find_cached_range(const StoredFile& file, std::uint64_t offset, std::uint64_t size) {
  const std::lock_guard lock(cache_mutex_);
  return cache_ ? cache_->find_range(file, offset, size) : std::nullopt;
}

void Worker::offload_saturating_stream() {
  if (open_files_.size() == 1 && get_clock().get_busy_fraction() >= kSaturatedBusyFraction) {
    get_loop().start_io_loops(stream_loop_count_);
  }
}

void Worker::add_open_file(std::shared_ptr<WritableFile> file) {
  open_files_.insert(std::move(file));
  open_file_count_ = open_files_.size();
}

void Worker::remove_open_file(const std::shared_ptr<WritableFile>& file) {
  open_files_.erase(file);
  open_file_count_ = open_files_.size();
}

std::string_view Worker::get_dataset_path(std::string_view path) const {
  return get_entry_dataset(client_->get_view().get_settings(), path);
}

}  // namespace paldera::mount
