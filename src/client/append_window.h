#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/condition.h"
#include "base/task.h"
#include "base/units.h"

namespace paldera {

// Limits the unacknowledged bytes of one client's appends, so that rows wait here, without a deadline, and not in a
// slow uplink, where their delay would look like failed servers. The limit follows the median latency of each append,
// which a few slow servers do not raise (journal/append-window.md).
class AppendWindow {
 public:
  // The appender of one dataset. Senders that wait take turns of one append each.
  struct Sender : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::function<void()> send_appends;
  };

  // `min_bytes` is the size of the largest append, with its parity.
  AppendWindow(Duration target_latency, std::uint64_t min_bytes)
      : target_latency_(target_latency), min_bytes_(min_bytes), limit_bytes_(min_bytes) {}

  // Returns whether `sender` may send one append now. Otherwise run_turns() calls it in its turn.
  bool try_take_turn(Sender& sender);
  // Runs until it is cancelled.
  Task<void> run_turns();

  void acquire_bytes(std::uint64_t size_bytes) { used_bytes_ += size_bytes; }
  void release_bytes(std::uint64_t size_bytes);
  // Half of the chunks have acknowledged an append that was sent while `used_bytes` were in use.
  void record_latency(std::uint64_t size_bytes, std::uint64_t used_bytes, Duration median_latency);
  // An append has timed out before half of its chunks acknowledged it.
  void reset_limit() { limit_bytes_ = min_bytes_; }

  std::uint64_t get_used_bytes() const { return used_bytes_; }
  Duration get_last_latency() const { return last_latency_; }

 private:
  Duration target_latency_;
  std::uint64_t min_bytes_;
  std::uint64_t limit_bytes_;
  std::uint64_t used_bytes_ = 0;
  Duration last_latency_{};
  boost::intrusive::list<Sender, boost::intrusive::constant_time_size<false>> waiting_senders_;
  Sender* current_sender_ = nullptr;  // It has a turn, and has not used it yet.
  Condition has_room_;
};

}  // namespace paldera
