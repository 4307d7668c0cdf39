#include "base/semaphore.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace paldera {

Task<Semaphore::Permit> Semaphore::acquire_permit(std::uint64_t count) {
  if (Permit permit = try_acquire_permit(count)) co_return permit;
  count = std::min(count, capacity_);
  Request request;
  requests_.push_back(request);
  const ScopeExit dequeue([&] {
    request.unlink();
    notify_first_request();
  });
  while (&requests_.front() != &request || available_count_ < count) co_await request.became_first.wait();
  co_return take_units(count);
}

Semaphore::Permit Semaphore::try_acquire_permit(std::uint64_t count) {
  count = std::min(count, capacity_);
  return requests_.empty() && available_count_ >= count ? take_units(count) : Permit(nullptr, Releaser{0});
}

Semaphore::Permit Semaphore::take_units(std::uint64_t count) {
  available_count_ -= count;
  return Permit(this, Releaser{count});
}

void Semaphore::release_units(std::uint64_t count) {
  available_count_ += count;
  notify_first_request();
}

void Semaphore::notify_first_request() {
  if (!requests_.empty()) requests_.front().became_first.notify_all();
}

}  // namespace paldera
