#pragma once

#include "io/device.h"
#include "io/device_file.h"
#include "io/event_loop.h"
#include "io/file_device_ring.h"

namespace paldera {

// The production device. A large transfer goes through the io_uring of an I/O loop, and everything else through `ring`,
// which is that of `loop`.
std::unique_ptr<Device> create_ring_device(EventLoop& loop, FileDeviceRing& ring, std::shared_ptr<DeviceFile> file);

}  // namespace paldera
