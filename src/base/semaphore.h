#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/condition.h"
#include "base/task.h"

namespace paldera {

// A FIFO counting semaphore for the tasks of one thread: a byte budget, a concurrency limit or (capacity 1) a mutex.
// It must outlive its permits and waiters.
class Semaphore {
  struct Releaser {
    std::uint64_t count;
    void operator()(Semaphore* semaphore) const { semaphore->release_units(count); }
  };

 public:
  // Returns its units when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(std::uint64_t capacity) : capacity_(capacity), available_count_(capacity) {}
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;

  // A `count` above the capacity acquires the whole capacity.
  Task<Permit> acquire_permit(std::uint64_t count = 1);
  // Returns an empty permit if the caller would have to wait.
  Permit try_acquire_permit(std::uint64_t count = 1);
  std::uint64_t get_available_count() const { return available_count_; }

 private:
  struct Request : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Condition became_first;
  };

  Permit take_units(std::uint64_t count);
  void release_units(std::uint64_t count);
  void notify_first_request();

  std::uint64_t capacity_;
  std::uint64_t available_count_;
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests_;
};

}  // namespace paldera
