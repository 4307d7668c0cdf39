#include "chunkstore/salvaged_blocks.h"

#include <algorithm>

namespace paldera {
namespace {

constexpr int kReadAttemptCount = 2;

// One defect does not cover both ends of a device.
Task<Status> check_device_answers(Device& device) {
  if ((co_await device.read_blocks(device.get_size_bytes() - kBlockSize, kBlockSize)).is_ok()) co_return Status{};
  co_return to_status(co_await device.read_blocks(0, kBlockSize));
}

// Returns an empty buffer if the block fails repeatedly while the device serves other blocks.
Task<Result<Buffer>> read_suspect_block(Device& device, std::uint64_t offset) {
  for (int attempt_index = 0; attempt_index < kReadAttemptCount; ++attempt_index) {
    if (Result<Buffer> block = co_await device.read_blocks(offset, kBlockSize); block.is_ok()) co_return block;
    CO_RETURN_IF_ERROR(co_await check_device_answers(device));
  }
  co_return Buffer();
}

}  // namespace

Task<Result<SalvagedBlocks>> salvage_blocks(Device& device, std::uint64_t offset, std::size_t size) {
  if (Result<Buffer> bytes = co_await device.read_blocks(offset, size); bytes.is_ok()) {
    co_return SalvagedBlocks{*std::move(bytes), {}};
  }
  SalvagedBlocks blocks{Buffer::allocate_zeroed(size), {}};
  for (std::size_t position = 0; position < size; position += kBlockSize) {
    CO_ASSIGN_OR_RETURN(const Buffer block, co_await read_suspect_block(device, offset + position));
    if (block.empty()) blocks.unreadable_offsets.push_back(offset + position);
    std::copy_n(block.data(), block.size(), blocks.bytes.data() + position);
  }
  co_return blocks;
}

}  // namespace paldera
