#pragma once

#include "io/device.h"
#include "io/device_file.h"
#include "io/event_loop.h"
#include "io/file_device_ring.h"

namespace paldera {

// The production device: every transfer and sync goes through `ring`, which must outlive it.
std::unique_ptr<Device> create_ring_device(EventLoop& loop, FileDeviceRing& ring, std::shared_ptr<DeviceFile> file);

}  // namespace paldera
