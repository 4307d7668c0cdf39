#pragma once

#include <memory>

#include "io/device.h"
#include "io/event_loop.h"

namespace paldera {

// Opens sparse files and raw block devices as ring devices with O_DIRECT, and files on tmpfs as memory file devices.
// The provider must outlive its devices.
Result<std::unique_ptr<DeviceProvider>> create_file_device_provider(EventLoop& loop);

}  // namespace paldera
