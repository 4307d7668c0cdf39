#pragma once

#include <deque>
#include <memory>

#include "io/io_loops.h"
#include "io/runtime.h"
#include "support/virtual_time.h"

namespace paldera {

// One event loop of a simulated host. All run on the simulation's thread, and a message takes a random time.
class SimulatedLoop final : public Loop {
 public:
  SimulatedLoop(HostClock& clock, Random& random, std::unique_ptr<Transport> transport)
      : clock_(clock), random_(random), transport_(std::move(transport)) {}
  ~SimulatedLoop() override { end_process(); }

  Runtime get_runtime() override { return {clock_, random_, *transport_, *this, io_loops_}; }
  HostClock& get_clock() const { return clock_; }
  // Cancels the detached tasks and drops the messages.
  void end_process();

 private:
  void post_message(std::unique_ptr<Message> message) override;
  void schedule_delivery();

  HostClock& clock_;
  Random& random_;
  std::unique_ptr<Transport> transport_;
  IoLoops io_loops_{*this};
  std::deque<std::unique_ptr<Message>> messages_;
  std::optional<TimerId> delivery_timer_;
};

}  // namespace paldera
