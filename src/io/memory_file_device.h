#pragma once

#include "io/huge_page_prefetcher.h"
#include "io/ring_device.h"

namespace paldera {

// Whether `file` is a regular file on tmpfs.
bool is_memory_file(const DeviceFile& file);

// The stand-in for a drive on tmpfs. Reads, small writes and syncs are direct calls: they never wait for a
// medium, and io_uring would hand each to a worker thread (journal/device-io.md).
std::unique_ptr<Device> create_memory_file_device(EventLoop& loop, FileDeviceRing& ring,
                                                  HugePagePrefetcher::WorkerThread& prefetch_thread,
                                                  const std::shared_ptr<DeviceFile>& file);

}  // namespace paldera
