#include "fuse/read_path.h"

#include <algorithm>

#include "fuse/node_attributes.h"

namespace paldera::mount {
namespace {

// The kernel's concurrent read-ahead requests arrive out of order by up to this distance.
constexpr std::uint64_t kReorderBytes = 4 * kMiB;
// A run that does not start at the beginning of the file counts as sequential from this length on.
constexpr std::uint64_t kMinRunBytes = 512 * kKiB;
// Files whose sequence numbers are at most this far apart are being read in order.
constexpr std::uint64_t kMaxSequenceGap = 16;
// Random reads are often that close by chance, but seldom this many in a row.
constexpr std::size_t kMinRunLength = 4;
constexpr std::uint64_t kMaxPrefetchedEventCount = 32;
constexpr std::size_t kMaxCursorCount = 1024;

}  // namespace

ReadAheadWindow::BlockRange ReadAheadWindow::record_read(std::uint64_t offset, std::uint64_t size,
                                                         std::uint64_t block_bytes, std::uint64_t max_bytes) {
  const std::uint64_t tolerance_bytes = std::min(2 * run_bytes_, kReorderBytes);
  if (offset + tolerance_bytes < end_offset_ || offset > end_offset_ + tolerance_bytes) {
    *this = {};
    is_first_run_ = false;
  }
  run_bytes_ += size;
  end_offset_ = std::max(end_offset_, offset + size);
  if (!is_first_run_ && (run_bytes_ < kMinRunBytes || run_bytes_ == size)) return {};
  const std::uint64_t begin_index = std::max(requested_end_index_, offset / block_bytes);
  requested_end_index_ =
      std::max(begin_index, divide_rounding_up(end_offset_ + std::min(4 * run_bytes_, max_bytes), block_bytes));
  return {begin_index, requested_end_index_};
}

void reply_buffers(const Request& request, std::span<const Result<BufferList>> parts, std::string_view path) {
  std::vector<iovec> pieces;
  for (const Result<BufferList>& part : parts) {
    // Also for a purged file: only EIO is an expected result of read().
    if (!part.is_ok()) {
      const bool is_denied = get_error_number(part.get_error().code) == EACCES;
      return request.refuse_operation(is_denied ? EACCES : EIO, path, part.get_error().message);
    }
    for (const Buffer& buffer : *part) pieces.push_back({buffer.data(), buffer.size()});
  }
  request.reply_data(pieces);
}

// A request has one part for each block that it touches. The thread that completes the last part replies.
struct ReadPath::PendingRead {
  Request request;
  std::shared_ptr<const StoredFile> file;
  std::vector<Result<BufferList>> parts;
  std::atomic<std::size_t> remaining_count;

  void complete_part(std::size_t part_index, Result<BufferList> part) {
    parts[part_index] = std::move(part);
    if (--remaining_count == 0) reply_buffers(request, parts, file->entry.path());
  }
};

ReadPath::ReadPath(const std::vector<std::unique_ptr<Worker>>& workers, std::uint64_t max_read_ahead_bytes)
    : workers_(workers),
      block_bytes_(workers.front()->get_block_bytes()),
      max_read_ahead_bytes_(max_read_ahead_bytes) {}

Worker& ReadPath::get_block_worker(std::uint64_t entry_key, std::uint64_t block_index) const {
  return *workers_[(entry_key + block_index) % workers_.size()];
}

Worker& ReadPath::get_block_worker(const StoredFile& file, std::uint64_t block_index) const {
  const std::uint64_t file_id = file.entry.has_staged() ? file.entry.staged().staged_id() : file.entry.sequence();
  return get_block_worker(compute_entry_key(file.dataset_path, file_id), block_index);
}

void ReadPath::release_version(const std::shared_ptr<const StoredFile>& file) {
  const std::uint64_t block_count = divide_rounding_up(file->entry.size(), block_bytes_);
  for (std::uint64_t index = 0; index < std::min(block_count, workers_.size()); ++index) {
    Worker& worker = get_block_worker(*file, index);
    worker.post_task([&worker, file]() -> Task<void> { co_return worker.get_cache().remove_reader(*file); });
  }
}

void ReadPath::prefetch_block(const std::shared_ptr<const StoredFile>& file, std::uint64_t block_index) {
  if (block_index * block_bytes_ >= file->entry.size()) return;
  Worker& worker = get_block_worker(*file, block_index);
  worker.post_task([&worker, file, block_index]() -> Task<void> {
    co_return worker.get_cache().prefetch_block(*file, block_index);
  });
}

void ReadPath::read_data(Request request, ReadStream& stream, std::uint64_t offset, std::uint64_t size) {
  std::unique_lock lock(stream.mutex);
  const std::shared_ptr<const StoredFile> file = stream.file;
  const std::uint64_t end_offset = std::min(offset + size, file->entry.size());
  if (offset < end_offset) {
    // Under the lock, so that a block is requested before another thread's read of it.
    const auto blocks = stream.window.record_read(offset, end_offset - offset, block_bytes_, max_read_ahead_bytes_);
    for (std::uint64_t index = blocks.begin_index; index < blocks.end_index; ++index) prefetch_block(file, index);
  }
  lock.unlock();
  if (offset >= end_offset) return request.reply_data({});
  if (offset == 0 && !file->entry.has_staged()) record_file_read(file);

  const std::uint64_t first_index = offset / block_bytes_;
  const std::size_t part_count = divide_rounding_up(end_offset, block_bytes_) - first_index;
  const auto read = std::make_shared<PendingRead>(
      request, file, std::vector<Result<BufferList>>(part_count, BufferList{}), part_count);
  for (std::size_t part_index = 0; part_index < part_count; ++part_index) {
    const std::uint64_t begin = std::max(offset, (first_index + part_index) * block_bytes_);
    const std::uint64_t end = std::min(end_offset, (first_index + part_index + 1) * block_bytes_);
    Worker& worker = get_block_worker(*file, first_index + part_index);
    if (std::optional<BufferList> range = worker.find_cached_range(*file, begin, end - begin)) {
      read->complete_part(part_index, *std::move(range));
      continue;
    }
    worker.post_task([&worker, read, part_index, begin, end]() -> Task<void> {
      read->complete_part(part_index, co_await worker.get_cache().read_range(*read->file, begin, end - begin));
    });
  }
}

bool ReadPath::is_read_in_close_order(const std::string& dataset_path) {
  const std::lock_guard lock(mutex_);
  const auto cursor = cursors_.find(dataset_path);
  return cursor != cursors_.end() && cursor->second.run_length >= kMinRunLength &&
         cursor->second.prefetched_sequence > cursor->second.last_sequence;
}

void ReadPath::record_file_read(const std::shared_ptr<const StoredFile>& file) {
  const std::lock_guard lock(mutex_);
  if (cursors_.size() >= kMaxCursorCount) cursors_.clear();
  DatasetCursor& cursor = cursors_[file->dataset_path];
  const std::uint64_t sequence = file->entry.sequence();
  const std::uint64_t last_sequence = std::exchange(cursor.last_sequence, sequence);
  const bool is_near = sequence <= last_sequence + kMaxSequenceGap && sequence + kMaxSequenceGap >= last_sequence;
  cursor.run_length = is_near ? cursor.run_length + 1 : 1;
  if (cursor.run_length < kMinRunLength) {
    cursor.prefetched_sequence = 0;
    return;
  }
  const std::uint64_t event_count =
      std::clamp<std::uint64_t>(max_read_ahead_bytes_ / file->entry.size(), 1, kMaxPrefetchedEventCount);
  const std::uint64_t begin_sequence = std::max(cursor.prefetched_sequence, sequence) + 1;
  // One request covers at least half of the window.
  if (sequence <= last_sequence || cursor.is_prefetching || begin_sequence > sequence + 1 + event_count / 2) return;
  cursor.is_prefetching = true;
  Worker& worker = get_block_worker(*file, 1);
  worker.post_task([=, this, &worker] {
    return prefetch_files(worker, file->dataset_path, begin_sequence,
                          static_cast<std::uint32_t>(sequence + 1 + event_count - begin_sequence));
  });
}

Task<void> ReadPath::prefetch_files(Worker& worker, std::string dataset_path, std::uint64_t begin_sequence,
                                    std::uint32_t event_count) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  request.set_from_sequence(begin_sequence);
  request.set_limit(event_count);
  request.set_includes_layouts(true);
  const Result<pb::ReadEvents::Response> response = co_await worker.get_client().read_events(std::move(request));
  const int layout_count = response.is_ok() ? std::min(response->events_size(), response->layouts_size()) : 0;
  for (int index = 0; index < layout_count; ++index) {
    const pb::Event& event = response->events(index);
    if (event.type() != pb::EVENT_TYPE_FILE || event.size() == 0) continue;
    StoredFile file{dataset_path};
    file.entry.set_path(event.path());
    file.entry.set_sequence(event.sequence());
    file.entry.set_creation_unix_ns(event.time_unix_ns());
    file.entry.set_size(event.size());
    file.entry.set_checksum(event.checksum());
    Worker& owner = get_block_worker(file, 0);
    owner.post_task([&owner, file, layout = response->layouts(index)]() -> Task<void> {
      owner.get_cache().add_reader(file,
                                   owner.get_client().open_file_with_layout(file.dataset_path, file.entry, layout));
      co_return owner.get_cache().prefetch_block(file, 0);
    });
  }
  const std::lock_guard lock(mutex_);
  DatasetCursor& cursor = cursors_[dataset_path];
  cursor.is_prefetching = false;
  if (response.is_ok()) cursor.prefetched_sequence = std::max(response->next_sequence(), begin_sequence) - 1;
}

}  // namespace paldera::mount
