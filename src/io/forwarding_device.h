#pragma once

#include "io/device.h"

namespace paldera {

// The base of a device that implements its own transfers and leaves the rest to another device.
class ForwardingDevice : public Device {
 public:
  explicit ForwardingDevice(std::shared_ptr<Device> device) : device_(std::move(device)) {}

  std::uint64_t get_size_bytes() const override { return device_->get_size_bytes(); }
  Task<Status> sync_writes() override { return device_->sync_writes(); }
  Task<Status> discard_blocks(std::uint64_t offset, std::uint64_t size) override {
    return device_->discard_blocks(offset, size);
  }
  Task<Status> reserve_blocks(std::uint64_t offset, std::uint64_t size) override {
    return device_->reserve_blocks(offset, size);
  }
  bool is_backing_full() const override { return device_->is_backing_full(); }
  bool is_block_device() const override { return device_->is_block_device(); }
  Task<Status> check_medium() override { return device_->check_medium(); }

 protected:
  Device& get_device() const { return *device_; }

 private:
  std::shared_ptr<Device> device_;
};

}  // namespace paldera
