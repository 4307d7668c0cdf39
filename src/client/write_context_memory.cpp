#include "client/write_context.h"
#include "io/io_loops.h"

namespace paldera {

std::uint64_t WriteContext::get_max_pending_bytes() const {
  const bool can_borrow = site.get_runtime().io_loops.get_loop_count() > 0 && dirty_bytes <= max_dirty_bytes / 4;
  return max_pending_bytes + (can_borrow ? max_dirty_bytes / 2 : 0);
}

Task<Semaphore::Permit> WriteContext::acquire_pending_memory(std::uint64_t size_bytes) {
  if (get_max_pending_bytes() > max_pending_bytes && borrowable_memory.get_available_count() >= size_bytes) {
    co_return borrowable_memory.try_acquire_permit(size_bytes);
  }
  co_return co_await pending_memory.acquire_permit(size_bytes);
}

}  // namespace paldera
