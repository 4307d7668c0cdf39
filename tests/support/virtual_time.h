#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "io/clock.h"

namespace paldera {

// The event queue of a simulation, ordered by (time, insertion order).
class VirtualTime {
 public:
  TimePoint get_time() const { return time_; }
  std::uint64_t get_event_count() const { return event_count_; }

  // The host on which the present event runs, for log lines.
  std::string_view get_current_host() const { return current_host_; }
  void set_current_host(std::string_view host_name) { current_host_ = host_name; }

  TimerId create_event_id(TimePoint time) { return {std::max(time, time_), next_serial_++}; }
  void schedule_event(TimerId event_id, std::function<void()> callback) { events_[event_id] = std::move(callback); }
  void schedule_event(TimePoint time, std::function<void()> callback) {
    schedule_event(create_event_id(time), std::move(callback));
  }
  void cancel_event(TimerId event_id) { events_.erase(event_id); }
  // Runs the next event and returns true, or advances to `deadline` and returns false if no event is due by then.
  bool run_next_event(Deadline deadline);

 private:
  TimePoint time_{1h};
  std::string_view current_host_;
  std::uint64_t next_serial_ = 0;
  std::uint64_t event_count_ = 0;
  std::map<TimerId, std::function<void()>> events_;
};

// The clock of one host. Every event reaches a host through it, so pausing it pauses the host as SIGSTOP does.
class HostClock final : public Clock {
 public:
  explicit HostClock(VirtualTime& time, std::string host_name = "-") : time_(time), host_name_(std::move(host_name)) {}

  // The clock of a further event loop of the host of `parent`. It pauses with the host, and also by itself.
  explicit HostClock(HostClock* parent) : time_(parent->time_), host_name_(parent->host_name_), parent_(parent) {}

  TimePoint get_time() const override { return time_.get_time(); }
  WallTime get_wall_time() const override;
  TimerId start_timer(TimePoint expiry, std::function<void()> callback) override;
  void cancel_timer(TimerId timer_id) override;

  double get_busy_fraction() const override { return busy_fraction_; }

  void set_busy_fraction(double busy_fraction) { busy_fraction_ = busy_fraction; }
  void set_paused(bool is_paused);
  // As set_paused(true), but the further loops of the host keep running.
  void pause_own_loop();
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

 private:
  void run_or_defer(TimerId timer_id, std::function<void()> callback);
  void run_deferred_event();

  VirtualTime& time_;
  std::string host_name_;
  HostClock* parent_ = nullptr;
  double busy_fraction_ = 0;
  bool is_paused_ = false;
  bool is_paused_alone_ = false;
  Duration wall_clock_offset_{};
  std::map<TimerId, std::function<void()>> deferred_events_;
};

}  // namespace paldera
