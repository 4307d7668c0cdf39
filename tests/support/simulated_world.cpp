#include "support/simulated_world.h"

#include "base/log.h"

namespace paldera {

SimulatedHost::SimulatedHost(std::string name, VirtualTime& time, SimulatedNetwork& network, std::uint64_t seed)
    : name_(std::move(name)),
      clock_(time, name_),
      random_(seed),
      network_(network),
      devices_(clock_, random_),
      store_(clock_, random_) {
  loops_.emplace_back(clock_, random_, network_.create_transport(name_, clock_));
}

void SimulatedHost::add_io_loops_on_demand(std::size_t loop_count, std::size_t transferred_bytes) {
  IoLoops& io_loops = get_runtime().io_loops;
  io_loops.set_min_work_bytes(kBlockSize);
  io_loops.set_transfer_observer([=, this, total_bytes = std::size_t{0}](std::size_t size_bytes) mutable {
    total_bytes += size_bytes;
    if (total_bytes >= transferred_bytes) add_io_loops(loop_count);
  });
}

SimulatedLoop& SimulatedHost::add_loop() {
  HostClock& clock = loop_clocks_.emplace_back(&clock_);
  return loops_.emplace_back(clock, random_, network_.create_transport(name_, clock));
}

void SimulatedHost::add_io_loops(std::size_t loop_count) {
  for (std::size_t index = 0; index < loop_count; ++index) get_runtime().io_loops.add_loop(add_loop());
}

// Tasks post to other loops as they are destroyed, so all tasks end before any message is dropped.
void SimulatedHost::end_process() {
  for (SimulatedLoop& loop : loops_) loop.get_detached_tasks().cancel_tasks();
  for (SimulatedLoop& loop : loops_) loop.end_process();
  for (HostClock& clock : loop_clocks_) clock.set_paused(false);
}

void SimulatedHost::lose_power() {
  devices_.lose_power();
  store_.lose_power();
}

SimulatedWorld::SimulatedWorld(std::uint64_t seed) : random_(seed), clock_(time_), network_(time_, random_) {
  set_log_prefix_source([this, start_time = time_.get_time()] {
    return fmt::format("[{:.4f} {}] ", to_seconds(time_.get_time() - start_time), time_.get_current_host());
  });
}

// A connection uses its peer's clock as it closes.
SimulatedWorld::~SimulatedWorld() {
  for (const auto& [name, host] : hosts_) host->end_process();
  set_log_prefix_source({});
}

SimulatedHost& SimulatedWorld::get_host(const std::string& name) {
  std::unique_ptr<SimulatedHost>& host = hosts_[name];
  if (!host) host = std::make_unique<SimulatedHost>(name, time_, network_, random_.generate_uint64());
  return *host;
}

void SimulatedWorld::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimulatedWorld::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Deadline deadline = clock_.get_deadline(timeout);
  do {
    while (run_ready_tasks()) {
    }
    if (predicate()) return true;
  } while (time_.run_next_event(deadline));
  return false;
}

}  // namespace paldera
