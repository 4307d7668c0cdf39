#include "client/write_context.h"
#include "io/io_loops.h"

namespace paldera {
namespace {

constexpr std::uint64_t kReserveFraction = 4;  // Of max_pending_bytes.
constexpr std::uint64_t kMaxReserveRowCount = 4;

// The loser is cancelled, or returns its units.
Task<Semaphore::Permit> acquire_first_permit(Semaphore& first, Semaphore& second, std::uint64_t count) {
  const Promise<Semaphore::Permit> permit;
  TaskGroup requests;
  for (Semaphore* const semaphore : {&first, &second}) {
    requests.spawn_task([=]() -> Task<void> { permit.set_value(co_await semaphore->acquire_permit(count)); });
  }
  co_return co_await permit.take_value();
}

}  // namespace

std::uint64_t WriteContext::get_max_pending_bytes() const {
  const bool can_borrow = site.get_runtime().io_loops.get_loop_count() > 0 && dirty_bytes <= max_dirty_bytes / 4;
  return max_pending_bytes + (can_borrow ? max_dirty_bytes / 2 : 0);
}

Task<Semaphore::Permit> WriteContext::acquire_pending_memory(std::uint64_t size_bytes, AdmissionClass admission_class) {
  if (get_max_pending_bytes() > max_pending_bytes && borrowable_memory.get_available_count() >= size_bytes) {
    co_return borrowable_memory.try_acquire_permit(size_bytes);
  }
  // That succeeds only if no row holds the memory or waits for it.
  if (pending_memory.try_acquire_permit(max_pending_bytes)) pending_classes.clear();
  pending_classes.insert(admission_class);
  if (pending_classes.size() == 1) co_return co_await pending_memory.acquire_permit(size_bytes);
  if (Semaphore::Permit permit = pending_memory.try_acquire_permit(size_bytes)) co_return permit;
  const std::uint64_t reserve_bytes = std::min(max_pending_bytes / kReserveFraction, kMaxReserveRowCount * row_bytes);
  Semaphore& reserve = class_reserves.try_emplace(std::move(admission_class), reserve_bytes).first->second;
  co_return co_await acquire_first_permit(pending_memory, reserve, size_bytes);
}

}  // namespace paldera
