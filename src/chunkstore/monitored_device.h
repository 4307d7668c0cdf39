#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <optional>

#include "io/clock.h"
#include "io/device.h"

namespace paldera {

// A device that can be declared failed at any time, which closes it and ends all of its operations with the error.
// A failed write, sync or medium check fails it. A failed read does not, nor does a write that returns kFull.
class MonitoredDevice final : public Device {
 public:
  // Notifies `failure_condition` when the device fails.
  MonitoredDevice(Clock& clock, std::unique_ptr<Device> device, Condition& failure_condition);

  std::uint64_t get_size_bytes() const override { return size_bytes_; }
  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) override;
  Task<Status> inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector) override;
  Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) override;
  Task<Result<BlockSource>> open_blocks(std::uint64_t offset, std::size_t size) override;
  Task<Status> write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                      BlockGenerator generate_blocks) override;
  Task<Status> sync_writes() override;
  Task<Status> discard_blocks(std::uint64_t offset, std::uint64_t size) override;
  Task<Status> reserve_blocks(std::uint64_t offset, std::uint64_t size) override;
  // As of the last check_presence(). Also true for two samples after a write that returned kFull.
  bool is_backing_full() const override { return is_backing_full_ || sample_index_ < full_end_sample_index_; }
  bool is_block_device() const override { return is_block_device_; }
  // Also detects a rollback: it reads back one block of every write since the previous call, and of the newest one
  // before it.
  Task<Status> check_medium() override;
  // The part of check_medium() that reads no block.
  Task<Status> check_presence();

  // Only the first call has an effect.
  void mark_failed(Error error);
  const Status& get_status() const { return status_; }
  // Set if the device failed in a write although its medium was present. The range of a failed sync is empty.
  const std::optional<DeviceRange>& get_failed_write() const { return failed_write_; }

  // Call it periodically. Fails the device if an operation has been pending for `timeout_sample_count` calls; counting
  // calls keeps a pause of the process from looking like a hung device. A read gets longer while other transfers
  // complete, because a drive may retry one sector for a minute.
  void sample_latency(Duration slow_latency, std::uint64_t timeout_sample_count);
  // True if even the fastest operation was slow in two consecutive samples, if one has been pending for that long,
  // or after a long streak of slow transfers.
  bool is_slow() const { return slow_sample_count_ >= kMinSlowSampleCount; }

 private:
  static constexpr std::uint64_t kMinSlowSampleCount = 2;

  enum class OperationKind { kRead, kWrite, kOther };
  struct Operation : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    OperationKind kind = OperationKind::kOther;
    std::uint64_t first_sample_index = 0;
    Condition finished;
    TaskGroup group;
  };
  // As long as the header of a frame, which begins with a checksum.
  using SampleBytes = std::array<unsigned char, 32>;
  // The first aligned range of a write that is not all zeros, or its first range if there is none.
  struct WriteSample {
    void add_blocks(const Buffer& blocks);
    bool is_zero() const { return bytes == SampleBytes{}; }

    std::uint64_t position = 0;  // In the write.
    SampleBytes bytes{};
    std::uint64_t scanned_size = 0;
  };
  struct WrittenBlock {
    std::uint64_t serial = 0;  // In the order of completion.
    WriteSample sample;
  };

  // `start_function` returns the Task<Result<T>> of the underlying device.
  template <typename T, typename Function>
  Task<Result<T>> run_operation(Function start_function, OperationKind kind);
  Status fail_on_error(Status status);
  Task<Status> handle_write_error(Error error, DeviceRange range);
  void record_transfer(TimePoint start_time);
  bool has_timed_out(std::uint64_t timeout_sample_count) const;
  void remember_written_block(std::uint64_t write_offset, const WriteSample& sample);
  void forget_written_blocks(std::uint64_t offset, std::uint64_t size);
  Task<void> verify_written_block(std::uint64_t offset);

  Clock& clock_;
  std::unique_ptr<Device> device_;
  Condition& failure_condition_;
  std::uint64_t size_bytes_;
  bool is_block_device_;
  bool is_backing_full_;
  std::uint64_t full_end_sample_index_ = 0;
  Status status_;
  std::optional<DeviceRange> failed_write_;
  boost::intrusive::list<Operation, boost::intrusive::constant_time_size<false>> operations_;  // Oldest first.

  std::map<std::uint64_t, WrittenBlock> written_blocks_;  // By offset.
  std::uint64_t last_write_serial_ = 0;

  std::uint64_t sample_index_ = 0;
  std::optional<Duration> min_latency_;  // Of reads and writes since the previous sample.
  std::uint64_t slow_sample_count_ = 0;
  std::optional<Duration> slow_latency_;  // Of the last sample.
  std::uint64_t slow_streak_length_ = 0;
  TimePoint slow_streak_start_time_{};
};

}  // namespace paldera
