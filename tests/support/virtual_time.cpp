#include "support/virtual_time.h"

namespace paldera {

bool VirtualTime::run_next_event(Deadline deadline) {
  if (events_.empty() || events_.begin()->first.expiry > deadline) {
    time_ = deadline;
    return false;
  }
  auto event = events_.extract(events_.begin());
  time_ = event.key().expiry;
  ++event_count_;
  event.mapped()();
  return true;
}

WallTime HostClock::get_wall_time() const {
  if (parent_ != nullptr) return parent_->get_wall_time();
  constexpr WallTime kSimulationEpoch = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);
  return kSimulationEpoch + get_time().time_since_epoch() + wall_clock_offset_;
}

TimerId HostClock::start_timer(TimePoint expiry, std::function<void()> callback) {
  const TimerId timer_id = time_.create_event_id(expiry);
  time_.schedule_event(timer_id, [this, timer_id, callback = std::move(callback)]() mutable {
    if (parent_ == nullptr || parent_->is_paused_alone_) return run_or_defer(timer_id, std::move(callback));
    parent_->run_or_defer(timer_id, std::bind_front(&HostClock::run_or_defer, this, timer_id, std::move(callback)));
  });
  return timer_id;
}

void HostClock::cancel_timer(TimerId timer_id) {
  time_.cancel_event(timer_id);
  deferred_events_.erase(timer_id);
  if (parent_ != nullptr) parent_->deferred_events_.erase(timer_id);
}

void HostClock::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  is_paused_alone_ = false;
  time_.schedule_event(get_time(), [this] { run_deferred_event(); });
}

void HostClock::pause_own_loop() {
  // Later events of other loops must not overtake deferred ones.
  if (deferred_events_.empty()) is_paused_alone_ = true;
  is_paused_ = true;
}

void HostClock::run_or_defer(TimerId timer_id, std::function<void()> callback) {
  if (is_paused_ || !deferred_events_.empty()) {
    deferred_events_[timer_id] = std::move(callback);
  } else {
    time_.set_current_host(host_name_);
    callback();
  }
}

void HostClock::run_deferred_event() {
  if (is_paused_ || deferred_events_.empty()) return;
  if (parent_ != nullptr && parent_->is_paused_ && !parent_->is_paused_alone_) {
    return parent_->run_or_defer(time_.create_event_id(get_time()), [this] { run_deferred_event(); });
  }
  time_.set_current_host(host_name_);
  deferred_events_.extract(deferred_events_.begin()).mapped()();
  time_.schedule_event(get_time(), [this] { run_deferred_event(); });
}

}  // namespace paldera
