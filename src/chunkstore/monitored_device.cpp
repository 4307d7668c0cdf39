#include "chunkstore/monitored_device.h"

#include <algorithm>
#include <numeric>

namespace paldera {
namespace {

// Fewer differing bytes in a write's sample are corruption of that block, which checksums handle.
constexpr int kMinRollbackByteCount = 4;
constexpr std::size_t kMaxConcurrentCheckCount = 8;
constexpr Duration kProbeInterval = 1s;
constexpr std::uint64_t kFullSampleCount = 2;
constexpr std::uint64_t kSingleReadTimeoutFactor = 12;
// A busy device is slow after this many consecutive slow transfers that span this many times the slow latency.
constexpr std::uint64_t kSlowStreakLength = 16;
constexpr int kSlowStreakDurationFactor = 40;

}  // namespace

MonitoredDevice::MonitoredDevice(Clock& clock, std::unique_ptr<Device> device, Condition& failure_condition)
    : clock_(clock),
      device_(std::move(device)),
      failure_condition_(failure_condition),
      size_bytes_(device_->get_size_bytes()),
      is_block_device_(device_->is_block_device()),
      is_backing_full_(device_->is_backing_full()) {}

template <typename T, typename Function>
Task<Result<T>> MonitoredDevice::run_operation(Function start_function, OperationKind kind) {
  CO_RETURN_IF_ERROR(status_);
  std::optional<Result<T>> result;
  Operation operation;
  operation.kind = kind;
  operation.first_sample_index = sample_index_;
  operations_.push_back(operation);
  const auto run_function = [&]() -> Task<void> {
    const TimePoint start_time = clock_.get_time();
    result.emplace(co_await start_function());
    if (kind != OperationKind::kOther) record_transfer(start_time);
    operation.finished.notify_all();
  };
  operation.group.spawn_task(run_function());
  co_await operation.finished.wait();
  CO_RETURN_IF_ERROR(status_);
  co_return std::move(*result);
}

Task<Result<Buffer>> MonitoredDevice::read_blocks(std::uint64_t offset, std::size_t size) {
  return run_operation<Buffer>([=, this] { return device_->read_blocks(offset, size); }, OperationKind::kRead);
}

Task<Status> MonitoredDevice::inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector) {
  co_return co_await run_operation<void>([&] { return device_->inspect_blocks(offset, size, std::move(inspector)); },
                                         OperationKind::kRead);
}

Task<Status> MonitoredDevice::write_blocks(std::uint64_t offset, BufferList buffers) {
  const std::uint64_t size = get_total_size(buffers);
  forget_written_blocks(offset, size);
  WriteSample sample;
  for (const Buffer& blocks : buffers) sample.add_blocks(blocks);
  const Status status = co_await run_operation<void>([&] { return device_->write_blocks(offset, std::move(buffers)); },
                                                     OperationKind::kWrite);
  if (!status.is_ok()) co_return co_await handle_write_error(status.get_error(), {offset, size});
  remember_written_block(offset, sample);
  co_return Status{};
}

Task<Result<BlockSource>> MonitoredDevice::open_blocks(std::uint64_t offset, std::size_t size) {
  return run_operation<BlockSource>([=, this] { return device_->open_blocks(offset, size); }, OperationKind::kRead);
}

Task<Status> MonitoredDevice::write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                                     BlockGenerator generate_blocks) {
  forget_written_blocks(offset, max_size);
  const auto sample = std::make_shared<WriteSample>();
  BlockGenerator observer = [sample, owned = std::move(generate_blocks)] {
    Buffer blocks = owned();
    sample->add_blocks(blocks);
    return blocks;
  };
  const Status status = co_await run_operation<void>(
      [&] { return device_->write_generated_blocks(offset, max_size, std::move(observer)); }, OperationKind::kWrite);
  if (!status.is_ok()) co_return co_await handle_write_error(status.get_error(), {offset, max_size});
  remember_written_block(offset, *sample);
  co_return Status{};
}

Task<Status> MonitoredDevice::sync_writes() {
  const Status status = co_await run_operation<void>([this] { return device_->sync_writes(); }, OperationKind::kOther);
  if (status.is_ok()) co_return status;
  // Whatever the cause, completed writes may have been lost.
  co_return co_await handle_write_error({ErrorCode::kIoError, status.get_error().message}, {});
}

Task<Status> MonitoredDevice::handle_write_error(Error error, DeviceRange range) {
  if (error.code == ErrorCode::kFull) {
    full_end_sample_index_ = sample_index_ + kFullSampleCount;
    co_return error;
  }
  CO_RETURN_IF_ERROR(co_await check_presence());
  failed_write_ = range;
  co_return fail_on_error(std::move(error));
}

Task<Status> MonitoredDevice::reserve_blocks(std::uint64_t offset, std::uint64_t size) {
  return run_operation<void>([=, this] { return device_->reserve_blocks(offset, size); }, OperationKind::kOther);
}

Task<Status> MonitoredDevice::discard_blocks(std::uint64_t offset, std::uint64_t size) {
  forget_written_blocks(offset, size);
  co_return co_await run_operation<void>([&] { return device_->discard_blocks(offset, size); }, OperationKind::kOther);
}

Task<Status> MonitoredDevice::check_presence() {
  CO_RETURN_IF_ERROR(
      fail_on_error(co_await run_operation<void>([this] { return device_->check_medium(); }, OperationKind::kOther)));
  is_backing_full_ = device_->is_backing_full();
  co_return Status{};
}

Task<Status> MonitoredDevice::check_medium() {
  CO_RETURN_IF_ERROR(co_await check_presence());
  std::vector<std::uint64_t> offsets;
  const std::uint64_t last_checked_serial = last_write_serial_;
  std::uint64_t newest_serial = 0;
  for (const auto& [offset, block] : written_blocks_) {
    offsets.push_back(offset);
    // Zeros do not tell a written block from one that was never written.
    if (!block.sample.is_zero()) newest_serial = std::max(newest_serial, block.serial);
  }
  std::size_t next_index = 0;
  TaskGroup readers;
  for (std::size_t count = 0; count < std::min(offsets.size(), kMaxConcurrentCheckCount); ++count) {
    readers.spawn_task([&]() -> Task<void> {
      while (next_index < offsets.size() && status_.is_ok()) co_await verify_written_block(offsets[next_index++]);
    });
  }
  // See sample_latency(): without other transfers, a read that waits for one bad sector would fail the device.
  TaskGroup prober;
  prober.spawn_task([this]() -> Task<void> {
    while (true) {
      co_await clock_.sleep_for(kProbeInterval);
      std::ignore = co_await read_blocks(0, kBlockSize);
    }
  });
  co_await readers.join_tasks();
  // A later rollback that undoes any of these writes also undoes the newest.
  std::erase_if(written_blocks_, [&](const auto& entry) {
    return entry.second.serial <= last_checked_serial && entry.second.serial != newest_serial;
  });
  co_return status_;
}

Task<void> MonitoredDevice::verify_written_block(std::uint64_t offset) {
  const std::uint64_t max_serial = last_write_serial_;
  if (!written_blocks_.contains(offset)) co_return;
  const Result<Buffer> block = co_await read_blocks(offset, kBlockSize);
  const auto expected = written_blocks_.find(offset);
  const bool was_rewritten = expected == written_blocks_.end() || expected->second.serial > max_serial;
  if (was_rewritten) co_return;
  if (!block.is_ok()) {
    // An unreadable sector is no sign of a rollback. Scrub finds it if it holds data.
    written_blocks_.erase(expected);
    co_return;
  }
  const WriteSample& sample = expected->second.sample;
  SampleBytes actual{};
  std::copy_n(block->data() + sample.position % kBlockSize, actual.size(), actual.begin());
  const int difference_count =
      std::inner_product(actual.begin(), actual.end(), sample.bytes.begin(), 0, std::plus{}, std::not_equal_to{});
  if (difference_count >= (actual == SampleBytes{} ? 1 : kMinRollbackByteCount)) {
    mark_failed(
        make_error(ErrorCode::kIoError, "the block written at offset={} was overwritten or rolled back", offset));
  }
}

// Frames and pages have checksums, so the scan ends within one of them.
void MonitoredDevice::WriteSample::add_blocks(const Buffer& blocks) {
  for (std::size_t offset = 0; is_zero() && offset + bytes.size() <= blocks.size(); offset += bytes.size()) {
    std::copy_n(blocks.data() + offset, bytes.size(), bytes.begin());
    if (!is_zero()) position = scanned_size + offset;
  }
  scanned_size += blocks.size();
}

void MonitoredDevice::remember_written_block(std::uint64_t write_offset, const WriteSample& sample) {
  if (sample.scanned_size == 0) return;
  written_blocks_[write_offset + round_down(sample.position, kBlockSize)] = {++last_write_serial_, sample};
}

void MonitoredDevice::forget_written_blocks(std::uint64_t offset, std::uint64_t size) {
  written_blocks_.erase(written_blocks_.lower_bound(offset), written_blocks_.lower_bound(offset + size));
}

Status MonitoredDevice::fail_on_error(Status status) {
  if (!status.is_ok()) mark_failed(status.get_error());
  return status_;
}

void MonitoredDevice::mark_failed(Error error) {
  if (!status_.is_ok()) return;
  status_ = Error{ErrorCode::kIoError, std::move(error.message)};
  for (Operation& operation : operations_) {
    operation.group.cancel_tasks();
    operation.finished.notify_all();
  }
  device_.reset();
  failure_condition_.notify_all();
}

bool MonitoredDevice::has_timed_out(std::uint64_t timeout_sample_count) const {
  return std::ranges::any_of(operations_, [&](const Operation& operation) {
    const bool is_single_read = operation.kind == OperationKind::kRead && min_latency_;
    return sample_index_ - operation.first_sample_index >=
           timeout_sample_count * (is_single_read ? kSingleReadTimeoutFactor : 1);
  });
}

void MonitoredDevice::record_transfer(TimePoint start_time) {
  const Duration latency = clock_.get_time() - start_time;
  min_latency_ = std::min(min_latency_.value_or(Duration::max()), latency);
  if (!slow_latency_ || latency <= *slow_latency_) {
    slow_streak_length_ = 0;
    return;
  }
  // The span runs from the first completion to the last start, so one pause of the process does not count.
  if (slow_streak_length_++ == 0) slow_streak_start_time_ = clock_.get_time();
  if (slow_streak_length_ < kSlowStreakLength ||
      start_time - slow_streak_start_time_ < kSlowStreakDurationFactor * *slow_latency_) {
    return;
  }
  slow_sample_count_ = std::max(slow_sample_count_, kMinSlowSampleCount);
  min_latency_ = latency;  // Transfers from before the streak must not clear the state at the next sample.
}

void MonitoredDevice::sample_latency(Duration slow_latency, std::uint64_t timeout_sample_count) {
  slow_latency_ = slow_latency;
  const std::uint64_t pending_sample_count =
      operations_.empty() ? 0 : sample_index_ - operations_.front().first_sample_index;
  if (has_timed_out(timeout_sample_count)) mark_failed({ErrorCode::kIoError, "an operation timed out"});
  ++sample_index_;
  if (min_latency_) slow_sample_count_ = *min_latency_ > slow_latency ? slow_sample_count_ + 1 : 0;
  if (pending_sample_count > 0) slow_sample_count_ = kMinSlowSampleCount;
  min_latency_.reset();
}

}  // namespace paldera
