#pragma once

#include <array>
#include <list>
#include <map>
#include <string>

#include "base/ids.h"
#include "io/clock.h"

namespace paldera::metadata {

// Each class has its own queue and time budget, so that a crowd in one class does not delay the others.
enum class ReadClass : std::uint8_t {
  kWriterLookup,  // A point read that a write may be waiting for.
  kLookup,        // Any other point read, or the newest events of a dataset.
  kScan,          // A slice of a listing, of older events or of a search.
};

// The number of keys of the store that a read visits in one turn, where it can choose.
inline constexpr std::size_t kTurnKeyCount = 128;

// Keeps reads from delaying the commits and shard heartbeats on their event loop, however many reads are in progress.
//
// A turn lasts from the return of wait_for_turn() to the caller's next suspension. In one round, each class gets turns
// until it has used its time budget, and the access keys of a class alternate. Between two rounds the loop polls its
// sockets and messages and runs all other work. See journal/read-scheduling.md.
class ReadScheduler {
 public:
  enum class Position : std::uint8_t { kBack, kFront };  // Among the waiting reads of the same access key and class.

  static constexpr Duration kMinClassBudget = 200us;
  static constexpr Duration kMaxClassBudget = 5ms;
  static constexpr Duration kIngestIdleTimeout = 1s;

  explicit ReadScheduler(Clock& clock);

  Task<void> wait_for_turn(ReadClass read_class, std::string_view access_key, Position position = Position::kBack);
  bool has_waiting_reads(ReadClass read_class) const { return !queues_[to_integer(read_class)].keys.empty(); }
  // Lookups have kMaxClassBudget, except within kIngestIdleTimeout of this call.
  void record_ingest() { ingest_idle_deadline_ = clock_.get_deadline(kIngestIdleTimeout); }

 private:
  using ReadsByKey = std::map<std::string, WaiterList, std::less<>>;

  struct ClassQueue {
    ReadsByKey keys;                           // A list is empty only if its reads were cancelled.
    std::list<ReadsByKey::iterator> rotation;  // The key that gets the next turn is first.
  };

  static void run_next_turn(ClassQueue& queue);
  bool is_idle() const;
  Duration get_class_budget(std::size_t class_index, Duration other_work_duration) const;
  Task<void> run_rounds();

  Clock& clock_;
  std::array<ClassQueue, 3> queues_;  // By ReadClass.
  Condition read_arrived_;
  Deadline ingest_idle_deadline_{};
  TaskGroup tasks_;
};

}  // namespace paldera::metadata
