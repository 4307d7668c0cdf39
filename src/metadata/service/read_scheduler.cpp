#include "metadata/service/read_scheduler.h"

#include <algorithm>

namespace paldera::metadata {
namespace {

// The budget of a class is the duration of the other work since the last round, divided by this. Reads thus keep a
// share of a loop that commits saturate.
constexpr std::array kBudgetDivisors{1, 4, 4};  // By ReadClass.

class TurnAwaiter : public std::suspend_always {
 public:
  TurnAwaiter(WaiterList& reads, ReadScheduler::Position position) : reads_(reads), position_(position) {}

  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.handle = handle;
    reads_.insert(position_ == ReadScheduler::Position::kFront ? reads_.begin() : reads_.end(), waiter_);
  }

 private:
  WaiterList& reads_;
  ReadScheduler::Position position_;
  Waiter waiter_;
};

}  // namespace

ReadScheduler::ReadScheduler(Clock& clock) : clock_(clock) { tasks_.spawn_task(run_rounds()); }

Task<void> ReadScheduler::wait_for_turn(ReadClass read_class, std::string_view access_key, Position position) {
  ClassQueue& queue = queues_[to_integer(read_class)];
  auto key = queue.keys.find(access_key);
  if (key == queue.keys.end()) {
    key = queue.keys.try_emplace(std::string(access_key)).first;
    queue.rotation.push_back(key);
  }
  read_arrived_.notify_all();
  co_await TurnAwaiter(key->second, position);
}

// Resumes the read directly. Through the ready queue, a connection's sender would run after every turn, and send each
// response with its own system call.
void ReadScheduler::run_next_turn(ClassQueue& queue) {
  const ReadsByKey::iterator key = queue.rotation.front();
  WaiterList& reads = key->second;
  std::coroutine_handle<> read;
  if (!reads.empty()) {
    read = reads.front().handle;
    reads.pop_front();
  }
  if (reads.empty()) {
    queue.rotation.pop_front();
    queue.keys.erase(key);
  } else {
    queue.rotation.splice(queue.rotation.end(), queue.rotation, queue.rotation.begin());
  }
  if (read) read.resume();
}

bool ReadScheduler::is_idle() const {
  return std::ranges::all_of(queues_, [](const ClassQueue& queue) { return queue.keys.empty(); });
}

// Short rounds split the responses to lookups, and the chunk reads that follow them, into small batches. That costs a
// third of the rate of small-file reads, and only the latency of closes needs it.
Duration ReadScheduler::get_class_budget(std::size_t class_index, Duration other_work_duration) const {
  if (class_index != to_integer(ReadClass::kScan) && clock_.get_time() >= ingest_idle_deadline_) return kMaxClassBudget;
  return std::clamp(other_work_duration / kBudgetDivisors[class_index], kMinClassBudget, kMaxClassBudget);
}

Task<void> ReadScheduler::run_rounds() {
  Duration other_work_duration{};
  while (true) {
    while (is_idle()) {
      other_work_duration = {};
      co_await read_arrived_.wait();
    }
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      if (queues_[index].keys.empty()) continue;
      const Deadline budget_deadline = clock_.get_deadline(get_class_budget(index, other_work_duration));
      do {
        run_next_turn(queues_[index]);
      } while (!queues_[index].keys.empty() && clock_.get_time() < budget_deadline);
    }
    if (is_idle()) continue;
    // Unlike a yield, a timer fires only after the loop has polled.
    const TimePoint round_end_time = clock_.get_time();
    co_await clock_.sleep_until(round_end_time);
    other_work_duration = clock_.get_time() - round_end_time;
  }
}

}  // namespace paldera::metadata
