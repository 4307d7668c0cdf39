#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "io/runtime.h"
#include "support/simulated_coordinator.h"
#include "support/simulated_device.h"
#include "support/simulated_loop.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"
#include "support/virtual_time.h"

namespace paldera {

// One simulated machine. Its addresses are "<name>:<port>". Its devices and its store outlive its processes.
class SimulatedHost {
 public:
  SimulatedHost(std::string name, VirtualTime& time, SimulatedNetwork& network, std::uint64_t seed);

  const std::string& get_name() const { return name_; }
  Runtime get_runtime() { return loops_.front().get_runtime(); }
  HostClock& get_clock() { return clock_; }
  SimulatedDevices& get_devices() { return devices_; }
  SimulatedStore& get_store() { return store_; }

  // A loop that lasts as long as the host.
  SimulatedLoop& add_loop();
  // Gives the first loop `loop_count` further I/O loops.
  void add_io_loops(std::size_t loop_count);
  // The same once its clients have transferred `transferred_bytes`, unless it has I/O loops by then.
  void add_io_loops_on_demand(std::size_t loop_count, std::size_t transferred_bytes);
  // The first has the host's own clock.
  std::deque<SimulatedLoop>& get_loops() { return loops_; }

  // Call it after destroying the host's services: ends what they have left on its loops.
  void end_process();
  // Call it after destroying the host's services: drops or tears what they had not synced.
  void lose_power();

 private:
  std::string name_;
  HostClock clock_;
  SeededRandom random_;
  SimulatedNetwork& network_;
  std::deque<HostClock> loop_clocks_;
  std::deque<SimulatedLoop> loops_;
  SimulatedDevices devices_;
  SimulatedStore store_;
};

// A deterministic world on the calling thread: equal seeds and equal calls give equal runs.
class SimulatedWorld {
 public:
  explicit SimulatedWorld(std::uint64_t seed = 1);
  ~SimulatedWorld();

  // Creates the host on first use.
  SimulatedHost& get_host(const std::string& name);
  SimulatedNetwork& get_network() { return network_; }
  VirtualTime& get_time() { return time_; }
  // Belongs to no host, so it is never paused.
  Clock& get_clock() { return clock_; }
  Random& get_random() { return random_; }

  void run_for(Duration duration);
  // Returns false if `predicate` is still false after `timeout` of virtual time.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 10min);

  // Runs the world until `task` completes. Aborts if that takes more than `timeout` of virtual time.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 1h) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    TaskGroup group;
    group.spawn_task([&]() -> Task<void> {
      if constexpr (std::is_void_v<T>) {
        co_await task;
        result.emplace();
      } else {
        result.emplace(co_await task);
      }
    });
    CHECK(run_until([&] { return result.has_value(); }, timeout));
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

 private:
  SeededRandom random_;
  VirtualTime time_;
  HostClock clock_;
  SimulatedNetwork network_;
  std::map<std::string, std::unique_ptr<SimulatedHost>> hosts_;
};

}  // namespace paldera
