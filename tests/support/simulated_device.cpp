#include "support/simulated_device.h"

#include <algorithm>
#include <cstring>
#include <set>

namespace paldera {

void SimulatedMedium::flip_random_bit(Random& random) {
  if (contents.empty()) return;
  auto& [block_index, block] = *std::next(contents.begin(), static_cast<long>(random.generate_below(contents.size())));
  block = Buffer::copy_from(block);
  block.data()[random.generate_below(kBlockSize)] ^= 1U << random.generate_below(8);
  flipped_blocks[block_index] = block;
}

bool SimulatedMedium::is_block_flipped(std::uint64_t block_index) const {
  return flipped_blocks.contains(block_index) && contents.contains(block_index) &&
         flipped_blocks.at(block_index).data() == contents.at(block_index).data();
}

class SimulatedDevices::OpenDevice final : public Device {
 public:
  OpenDevice(SimulatedDevices& owner, std::string path)
      : owner_(owner), path_(std::move(path)), medium_(owner.media_.at(path_)), size_bytes_(medium_->size_bytes) {
    medium_->is_open = true;
  }
  ~OpenDevice() override { medium_->is_open = false; }

  std::uint64_t get_size_bytes() const override { return size_bytes_; }

  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) override {
    CO_RETURN_IF_ERROR(co_await begin_operation(offset, size));
    const auto unreadable = medium_->unreadable_blocks.lower_bound(offset / kBlockSize);
    if (unreadable != medium_->unreadable_blocks.end() && *unreadable * kBlockSize < offset + size) {
      co_await owner_.clock_.sleep_for(medium_->read_error_latency);
      co_return make_error(ErrorCode::kIoError, "{}: read error at offset={} size={}", path_, offset, size);
    }
    Buffer bytes = Buffer::allocate_zeroed(size);
    for (auto block = medium_->contents.lower_bound(offset / kBlockSize);
         block != medium_->contents.end() && block->first * kBlockSize < offset + size; ++block) {
      std::copy_n(block->second.data(), kBlockSize, bytes.data() + (block->first * kBlockSize - offset));
    }
    co_return bytes;
  }

  Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) override {
    CO_RETURN_IF_ERROR(co_await begin_operation(offset, get_total_size(buffers)));
    std::uint64_t block_index = offset / kBlockSize;
    for (const Buffer& buffer : buffers) {
      CHECK(buffer.size() % kBlockSize == 0 && reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize == 0);
      for (std::size_t position = 0; position < buffer.size(); position += kBlockSize, ++block_index) {
        if (medium_->unwritable_blocks.contains(block_index)) {
          co_return make_error(ErrorCode::kIoError, "{}: write error at block_index={}", path_, block_index);
        }
        CO_RETURN_IF_ERROR(allocate_block(block_index));
        medium_->unreadable_blocks.erase(block_index);
        store_block(block_index, buffer.get_slice(position, kBlockSize));
      }
    }
    co_return Status{};
  }

  Task<Status> sync_writes() override {
    const std::uint64_t end_serial = medium_->next_write_serial;
    CO_RETURN_IF_ERROR(co_await begin_operation(0, 0));
    auto& unsynced = medium_->unsynced_blocks;
    if (!medium_->ignores_sync) unsynced.erase(unsynced.begin(), unsynced.lower_bound(end_serial));
    co_return Status{};
  }

  Task<Status> discard_blocks(std::uint64_t offset, std::uint64_t size) override {
    CO_RETURN_IF_ERROR(co_await begin_operation(offset, size));
    auto& contents = medium_->contents;
    auto& reserved = medium_->reserved_blocks;
    const std::uint64_t first_index = offset / kBlockSize;
    const std::uint64_t end_index = (offset + size) / kBlockSize;
    for (auto block = contents.lower_bound(first_index); block != contents.end() && block->first < end_index;) {
      reserved.insert(block->first);
      block = contents.erase(block);
    }
    const std::size_t reserved_count = reserved.size();
    reserved.erase(reserved.lower_bound(first_index), reserved.lower_bound(end_index));
    if (medium_->is_full) medium_->spare_block_count += reserved_count - reserved.size();
    co_return Status{};
  }

  // It transfers nothing, so it takes no time.
  Task<Status> reserve_blocks(std::uint64_t offset, std::uint64_t size) override {
    CO_RETURN_IF_ERROR(check_range(offset, size));
    for (std::uint64_t index = offset / kBlockSize; index < (offset + size) / kBlockSize; ++index) {
      CO_RETURN_IF_ERROR(allocate_block(index));
      medium_->reserved_blocks.insert(medium_->reserved_blocks.end(), index);
    }
    co_return Status{};
  }

  bool is_backing_full() const override { return medium_->is_full; }
  bool is_block_device() const override { return medium_->is_block_device; }

  Task<Status> check_medium() override {
    const auto found = owner_.media_.find(path_);
    if (found == owner_.media_.end() || found->second != medium_) {
      co_return make_error(ErrorCode::kIoError, "{} was removed or replaced", path_);
    }
    co_return check_range(0, size_bytes_);
  }

 private:
  void store_block(std::uint64_t index, Buffer block) {
    if (medium_->omits_zero_blocks) {
      static const Buffer zero_block = Buffer::allocate_zeroed(kBlockSize);
      if (std::memcmp(block.data(), zero_block.data(), kBlockSize) == 0) {
        medium_->contents.erase(index);
        return;
      }
      // A slice would keep the zeros around it in memory.
      block = Buffer::copy_from(block);
    }
    medium_->unsynced_blocks[medium_->next_write_serial++] = {
        index, std::exchange(medium_->contents[index], std::move(block))};
  }

  Status allocate_block(std::uint64_t index) {
    if (!medium_->is_full || medium_->contents.contains(index) || medium_->reserved_blocks.contains(index)) return {};
    if (medium_->spare_block_count == 0) return make_error(ErrorCode::kFull, "{}: no space left on device", path_);
    --medium_->spare_block_count;
    return {};
  }

  Status check_range(std::uint64_t offset, std::uint64_t size) const {
    if (medium_->is_dead || offset + size > medium_->size_bytes) {
      return make_error(ErrorCode::kIoError, "{}: I/O error at offset={} size={}", path_, offset, size);
    }
    return {};
  }

  Task<Status> begin_operation(std::uint64_t offset, std::uint64_t size) {
    CHECK(offset % kBlockSize == 0 && size % kBlockSize == 0);
    if (const Duration period = medium_->throttle_period; period != Duration{}) {
      const std::int64_t period_index = owner_.clock_.get_time().time_since_epoch() / period;
      const std::int64_t index = std::max(medium_->next_throttle_index, period_index * medium_->operations_per_period);
      medium_->next_throttle_index = index + 1;
      co_await owner_.clock_.sleep_until(TimePoint(index / medium_->operations_per_period * period));
    }
    co_await owner_.clock_.sleep_for(medium_->latency +
                                     Duration(owner_.random_.generate_below(medium_->latency.count())));
    co_return check_range(offset, size);
  }

  SimulatedDevices& owner_;
  std::string path_;
  std::shared_ptr<SimulatedMedium> medium_;
  std::uint64_t size_bytes_;
};

Task<Result<std::unique_ptr<Device>>> SimulatedDevices::open_device(std::string path) {
  const auto found = media_.find(path);
  if (found == media_.end()) co_return make_error(ErrorCode::kNotFound, "device {} does not exist", path);
  if (found->second->is_open) co_return make_error(ErrorCode::kConflict, "device {} is in use", path);
  co_return std::make_unique<OpenDevice>(*this, std::move(path));
}

SimulatedMedium& SimulatedDevices::create_medium(const std::string& path, std::uint64_t size_bytes) {
  return *(media_[path] = std::make_shared<SimulatedMedium>(SimulatedMedium{.size_bytes = size_bytes}));
}

void SimulatedDevices::lose_power() {
  for (const auto& [path, medium] : media_) {
    // Undoes writes from the newest on. A write that survives protects its block from the undoing of older ones.
    std::set<std::uint64_t> surviving_blocks;
    for (auto write = medium->unsynced_blocks.rbegin(); write != medium->unsynced_blocks.rend(); ++write) {
      const auto& [block_index, previous_bytes] = write->second;
      if (surviving_blocks.contains(block_index) || random_.generate_below(2) == 0) {
        surviving_blocks.insert(block_index);
      } else if (previous_bytes.empty()) {
        medium->contents.erase(block_index);
      } else {
        medium->contents[block_index] = previous_bytes;
      }
    }
    medium->unsynced_blocks.clear();
  }
}

}  // namespace paldera
