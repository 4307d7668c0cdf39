#include "io/file_device.h"

#include <fcntl.h>

#include "base/buffer_pool.h"
#include "io/io_loops.h"
#include "io/memory_file_device.h"
#include "io/ring_device.h"

namespace paldera {
namespace {

class FileDeviceProvider final : public DeviceProvider {
 public:
  FileDeviceProvider(EventLoop& loop, FileDeviceRing& ring) : loop_(loop), ring_(ring) {}

  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override {
    CO_ASSIGN_OR_RETURN(auto file, co_await loop_.run_blocking([path] { return DeviceFile::open_path(path); }));
    if (is_memory_file(*file)) co_return create_memory_file_device(loop_, ring_, prefetch_thread_, file);
    // A file system that refuses O_DIRECT is used through the page cache.
    fcntl(file->descriptor.get(), F_SETFL, fcntl(file->descriptor.get(), F_GETFL) | O_DIRECT);
    co_return create_ring_device(loop_, ring_, std::move(file));
  }

 private:
  EventLoop& loop_;
  FileDeviceRing& ring_;
  HugePagePrefetcher::WorkerThread prefetch_thread_;
};

}  // namespace

Result<std::unique_ptr<DeviceProvider>> create_file_device_provider(EventLoop& loop) {
  // Servers that share a few cores also share their memory, and partly used huge pages would add to it.
  if (loop.get_runtime().io_loops.get_loop_count() > 0) enable_buffer_pool();
  ASSIGN_OR_RETURN(FileDeviceRing* const ring, loop.get_device_ring());
  return std::make_unique<FileDeviceProvider>(loop, *ring);
}

}  // namespace paldera
