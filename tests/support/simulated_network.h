#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "io/random.h"
#include "io/transport.h"
#include "support/virtual_time.h"

namespace paldera {

// A one-way bottleneck that all connections routed over it share.
struct SimulatedLink {
  Duration latency = 2ms;
  std::uint64_t bytes_per_second = 0;  // 0: unlimited.
  bool is_cut = false;
  TimePoint busy_until{};
  std::uint64_t transferred_bytes = 0;
};

// What traffic between hosts costs. A host processes one frame at a time, sent or received, and sets up one path at a
// time.
struct HostCosts {
  Duration frame_duration{};
  double bytes_per_second = 1e12;
  // Two hosts need a path before their first frame, and again after path_idle_timeout without one.
  Duration path_setup_duration{};
  Duration path_idle_timeout = 30s;
};

// Affects the frames that a host sends.
struct HostImpairment {
  Duration delay{};
  double loss_probability = 0;  // A lost frame, and those behind it, wait for its retransmission.
};

// Connections behave like TCP: across a cut, frames wait and arrive in order after it heals.
class SimulatedNetwork {
 public:
  static constexpr Duration kDefaultLatency = 50us;
  static constexpr Duration kDefaultJitter = 100us;

  SimulatedNetwork(VirtualTime& time, Random& random) : time_(time), random_(random) {}

  std::unique_ptr<Transport> create_transport(std::string host_name, HostClock& clock);

  // Blocks or unblocks one direction.
  void set_blocked(const std::string& source_host, const std::string& destination_host, bool is_blocked);
  // The host receives no connection or request from others, but its own calls work. heal_partitions() ends that.
  void block_listeners(const std::string& host_name) { hosts_without_listeners_.insert(host_name); }
  void set_isolated(const std::string& host_name, bool is_isolated);
  bool is_reachable(const std::string& source_host, const std::string& destination_host) const;
  void heal_partitions();
  // Breaks the host's connections, dropping the frames in flight.
  void reset_connections(const std::string& host_name);

  // Connections to `address` send over `forward` and receive over `backward`. The links must outlive them. With a
  // `source_host`, only that host's connections do.
  void route_address(const std::string& address, SimulatedLink& forward, SimulatedLink& backward,
                     const std::string& source_host = {});
  void set_impairment(const std::string& host_name, HostImpairment impairment) { impairments_[host_name] = impairment; }
  // Each frame takes `minimum` plus a random part of `jitter`.
  void set_latency(Duration minimum, Duration jitter);
  // TCP never delivers a frame twice, but retries do the same to requests; this makes that case common.
  void set_duplicate_probability(double probability) { duplicate_probability_ = probability; }
  void set_host_costs(HostCosts costs) { host_costs_ = costs; }
  // Replaces HostCosts::bytes_per_second for one host.
  void set_host_rate(const std::string& host_name, double bytes_per_second) {
    host_queues_[host_name].bytes_per_second = bytes_per_second;
  }

 private:
  struct HostQueues {
    TimePoint processor_idle_time{};
    TimePoint setup_idle_time{};
    std::optional<double> bytes_per_second;
  };
  struct Path {
    TimePoint ready_time{};
    TimePoint expiry_time{};
  };

  class Pipe;
  class PipeConnection;
  class QueueListener;
  class HostTransport;

  bool can_reach_listener(const std::string& source_host, const std::string& destination_host) const;
  Duration draw_latency();
  Duration draw_impairment_delay(const std::string& host_name);
  // These queue work and return when it is complete.
  TimePoint process_frame(const std::string& host_name, std::size_t size_bytes);
  TimePoint set_up_path(const std::string& source_host, const std::string& destination_host);

  VirtualTime& time_;
  Random& random_;
  Duration minimum_latency_ = kDefaultLatency;
  Duration latency_jitter_ = kDefaultJitter;
  double duplicate_probability_ = 0;
  std::optional<HostCosts> host_costs_;
  std::map<std::string, HostQueues> host_queues_;
  std::map<std::pair<std::string, std::string>, Path> paths_;
  std::set<std::pair<std::string, std::string>> blocked_directions_;
  std::set<std::string> isolated_hosts_;
  std::set<std::string> hosts_without_listeners_;
  std::map<std::string, QueueListener*> listeners_;
  std::map<std::string, HostImpairment> impairments_;
  // By address and source host.
  std::map<std::pair<std::string, std::string>, std::pair<SimulatedLink*, SimulatedLink*>> routes_;
  std::uint64_t next_connection_serial_ = 0;
  std::map<std::uint64_t, PipeConnection*> connections_;
};

}  // namespace paldera
