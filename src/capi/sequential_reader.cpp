#include "capi/sequential_reader.h"

#include "base/first_error.h"
#include "client/row_size.h"
#include "io/io_loops.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMinBlockBytes = 4 * kMiB;
constexpr std::uint64_t kMaxReadAheadBytes = 40 * kMiB;
constexpr std::uint64_t kMaxPendingCopyBytes = 16 * kMiB;

Task<void> copy_buffer(IoLoops& io_loops, Buffer buffer, std::uint8_t* destination, Semaphore::Permit /*permit*/) {
  co_await io_loops.run_function(describe_io_work(buffer),
                                 [=] { return std::ranges::copy(ByteSpan(buffer), destination).out; });
}

}  // namespace

SequentialReader::SequentialReader(Client& client, std::unique_ptr<FileReader> reader, Semaphore& read_ahead_memory)
    : io_loops_(client.get_runtime().io_loops),
      reader_(std::move(reader)),
      read_ahead_memory_(read_ahead_memory),
      block_bytes_(round_up(kMinBlockBytes, get_full_row_size(client.get_settings()))) {}

void SequentialReader::fetch_ahead() {
  const std::uint64_t window_bytes = std::min(2 * (end_offset_ - run_offset_), kMaxReadAheadBytes);
  if (2 * window_bytes < block_bytes_ || end_offset_ == get_file_size()) return;
  const std::uint64_t window_end = std::min(end_offset_ + window_bytes, get_file_size());
  for (std::uint64_t index = end_offset_ / block_bytes_; index * block_bytes_ < window_end; ++index) {
    if (blocks_.contains(index)) continue;
    if (read_ahead_memory_.get_available_count() < block_bytes_) return;
    const auto block = blocks_[index] = std::make_shared<Block>(read_ahead_memory_.try_acquire_permit(block_bytes_));
    fetches_.spawn_task([this, block, index]() -> Task<void> {
      block->data = co_await reader_->read_range(index * block_bytes_, block_bytes_);
      block->fetched.notify_all();
    });
  }
}

Task<Status> SequentialReader::read_part(std::shared_ptr<Block> block, std::uint64_t offset,
                                         std::span<std::uint8_t> destination) {
  Semaphore copy_budget(kMaxPendingCopyBytes);
  TaskGroup copies;
  std::uint8_t* position = destination.data();
  const auto start_copy = [&](Buffer buffer) -> Task<Status> {
    Semaphore::Permit permit = co_await copy_budget.acquire_permit(buffer.size());
    std::uint8_t* const target = std::exchange(position, position + buffer.size());
    copies.spawn_task(copy_buffer(io_loops_, std::move(buffer), target, std::move(permit)));
    co_return Status{};
  };
  while (block && !block->data) co_await block->fetched.wait();
  Status status;
  // The failure of a block may be old, or lie outside the range.
  if (block && block->data->is_ok()) {
    for (const Buffer& buffer : slice_buffers(**block->data, offset % block_bytes_, destination.size())) {
      status = co_await start_copy(buffer);
    }
  } else {
    status = co_await reader_->stream_range(offset, destination.size(), start_copy);
  }
  // Also after a failure, because the caller may free `destination`.
  co_await copies.join_tasks();
  co_return status;
}

Task<Result<std::size_t>> SequentialReader::read_into(std::uint64_t offset, std::span<std::uint8_t> destination) {
  offset = std::min(offset, get_file_size());
  destination = destination.first(std::min(destination.size(), get_file_size() - offset));
  const bool continues_run = std::exchange(end_offset_, offset + destination.size()) == offset && offset > 0;
  if (!continues_run) {
    run_offset_ = offset;
    blocks_.clear();
  }
  std::vector<Task<Status>> parts;
  for (std::size_t position = 0; position < destination.size();) {
    const std::uint64_t part_offset = offset + position;
    const auto found = blocks_.find(part_offset / block_bytes_);
    const std::shared_ptr<Block> block = found == blocks_.end() ? nullptr : found->second;
    std::size_t size = destination.size() - position;
    if (block) size = std::min(size, block_bytes_ - part_offset % block_bytes_);
    parts.push_back(read_part(block, part_offset, destination.subspan(position, size)));
    position += size;
  }
  blocks_.erase(blocks_.begin(),
                end_offset_ == get_file_size() ? blocks_.end() : blocks_.lower_bound(end_offset_ / block_bytes_));
  if (continues_run) fetch_ahead();
  CO_RETURN_IF_ERROR(co_await collect_first_error(std::move(parts)));
  co_return destination.size();
}

}  // namespace paldera
