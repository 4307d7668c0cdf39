#include "io/emulated_disk.h"

#include <algorithm>

#include "io/forwarding_device.h"

namespace paldera {
namespace {

// Unused allowance that a disk keeps, which covers the syncs and seeks between two chunks.
constexpr Duration kCopyBurst = 250ms;
constexpr std::uint64_t kMaxCreditBytes = kMiB;
constexpr Duration kCappedSliceTime = 25ms;
// A transfer that starts this soon after the previous one was waiting for it.
constexpr Duration kMaxHandoverTime = 1ms;

Duration compute_transfer_time(std::uint64_t size, std::uint64_t bytes_per_second) {
  return bytes_per_second == 0 ? Duration{} : from_seconds(static_cast<double>(size) / bytes_per_second);
}

bool has_service_time(const DiskModel& model) {
  return model.seek_time != Duration{} || model.transfer_bytes_per_second != 0 || model.is_write_cap_busy_time;
}

class EmulatedDisk final : public ForwardingDevice {
 public:
  EmulatedDisk(Clock& clock, std::shared_ptr<Device> device, DiskModel model)
      : ForwardingDevice(std::move(device)), timer_(clock, model) {}

  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) override {
    return timer_.delay_transfer({offset, size}, false, get_device().read_blocks(offset, size));
  }
  Task<Status> inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector) override {
    return timer_.delay_transfer({offset, size}, false,
                                 get_device().inspect_blocks(offset, size, std::move(inspector)));
  }
  Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) override {
    const DeviceRange range{offset, get_total_size(buffers)};
    return timer_.delay_transfer(range, false, get_device().write_blocks(offset, std::move(buffers)));
  }
  Task<Status> write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                      BlockGenerator generate_blocks) override {
    return timer_.delay_transfer({offset, max_size}, true,
                                 get_device().write_generated_blocks(offset, max_size, std::move(generate_blocks)));
  }
  DiskLimits get_disk_limits() const override { return timer_.get_disk_limits(); }
  std::optional<TimePoint> schedule_copy(std::uint64_t size) override { return timer_.schedule_copy(size); }

 private:
  DiskTimer timer_;
};

}  // namespace

DiskLimits DiskTimer::get_disk_limits() const {
  DiskLimits limits;
  if (has_service_time(model_)) limits.queue_depth = 1;
  // A slice of a copy then keeps the disk for about as long as other slices do.
  if (model_.is_write_cap_busy_time && model_.drain_bytes_per_second != 0) {
    limits.max_copy_bytes =
        static_cast<std::uint64_t>(static_cast<double>(model_.drain_bytes_per_second) * to_seconds(kCappedSliceTime));
  }
  return limits;
}

std::optional<TimePoint> DiskTimer::schedule_copy(std::uint64_t size) {
  if (model_.drain_bytes_per_second == 0 || model_.is_write_cap_busy_time) return std::nullopt;
  copy_ready_time_ = std::max(copy_ready_time_, clock_.get_time() - kCopyBurst - copy_credit_) +
                     compute_transfer_time(size, model_.drain_bytes_per_second);
  return copy_ready_time_;
}

TimePoint DiskTimer::begin_transfer(DeviceRange range, bool is_copy) {
  const bool is_sequential = std::exchange(head_offset_, range.offset + range.size) == range.offset;
  Duration service_time = (is_sequential ? Duration{} : model_.seek_time) +
                          compute_transfer_time(range.size, model_.transfer_bytes_per_second);
  if (is_copy && model_.is_write_cap_busy_time) {
    service_time = std::max(service_time, compute_transfer_time(range.size, model_.drain_bytes_per_second));
  }
  // Counting from the modelled end of the previous transfer keeps timer lateness from lowering the throughput.
  const TimePoint now = clock_.get_time();
  const Duration idle_time = now - actual_end_time_;
  const TimePoint start_time = idle_time < kMaxHandoverTime ? std::min(now, modelled_end_time_ + idle_time) : now;
  return modelled_end_time_ = start_time + service_time;
}

void DiskTimer::end_transfer(bool is_copy) {
  actual_end_time_ = clock_.get_time();
  if (!is_copy) return;
  copy_credit_ = std::clamp(actual_end_time_ - copy_ready_time_, Duration{},
                            compute_transfer_time(kMaxCreditBytes, model_.drain_bytes_per_second));
}

DeviceWrapper make_disk_emulator(DiskModel model) {
  if (!has_service_time(model) && model.drain_bytes_per_second == 0) return {};
  return [model](Clock& clock, std::shared_ptr<Device> device) {
    return std::make_shared<EmulatedDisk>(clock, std::move(device), model);
  };
}

}  // namespace paldera
