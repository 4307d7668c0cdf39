#include "support/simulated_network.h"

#include <deque>

namespace paldera {
namespace {

constexpr Duration kRetransmissionInterval = 200ms;
// These are never duplicated, because no retry repeats them on one connection.
constexpr std::uint64_t kHandshakeFrameCount = 2;
// Small frames pass a link's queue, as TCP's fair sharing lets them in a real network.
constexpr std::size_t kMaxUnqueuedFrameBytes = 1024;

std::string get_host_name(const std::string& address) { return address.substr(0, address.rfind(':')); }

}  // namespace

// One direction of a connection.
class SimulatedNetwork::Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(SimulatedNetwork& network, std::string source_host, std::string destination_host, HostClock& destination_clock,
       SimulatedLink* link)
      : network_(network),
        source_host_(std::move(source_host)),
        destination_host_(std::move(destination_host)),
        destination_clock_(&destination_clock),
        link_(link) {}

  const std::string& get_source_host() const { return source_host_; }
  std::size_t get_queued_bytes() const { return queued_bytes_; }
  void set_destination_clock(HostClock& clock) { destination_clock_ = &clock; }
  void mark_as_leading_to_listener() { leads_to_listener_ = true; }
  bool is_passable() const {
    if (leads_to_listener_ && !network_.can_reach_listener(source_host_, destination_host_)) return false;
    return network_.is_reachable(source_host_, destination_host_) && (link_ == nullptr || !link_->is_cut);
  }

  // An error is the end of the stream.
  void send_item(Result<Frame> item) {
    const std::size_t size = item.is_ok() ? item->header.size() + item->payload.size() : 0;
    TimePoint arrival =
        std::max(process_frame(source_host_, size), network_.set_up_path(source_host_, destination_host_));
    if (link_ != nullptr) {
      if (link_->bytes_per_second != 0 && size > kMaxUnqueuedFrameBytes) {
        link_->busy_until = std::max(link_->busy_until, arrival) +
                            from_seconds(static_cast<double>(size) / static_cast<double>(link_->bytes_per_second));
        arrival = link_->busy_until;
      }
      link_->transferred_bytes += size;
      arrival += link_->latency;
    }
    arrival += network_.draw_impairment_delay(source_host_);
    if (++sent_count_ > kHandshakeFrameCount && network_.duplicate_probability_ > 0 &&
        network_.random_.generate_fraction() < network_.duplicate_probability_) {
      in_flight_.push_back({item, 0, arrival + network_.draw_latency()});
    }
    queued_bytes_ += size;
    in_flight_.push_back({std::move(item), size, arrival + network_.draw_latency()});
    if (!is_delivery_scheduled_) schedule_delivery(in_flight_.front().arrival);
  }

  Task<Result<Frame>> receive_item() { return arrived_.pop(); }

  void reset_stream() {
    in_flight_.clear();
    queued_bytes_ = 0;
    send_item(Error{ErrorCode::kUnavailable, "connection reset"});
  }

 private:
  struct Item {
    Result<Frame> frame;
    std::size_t size;
    TimePoint arrival;
    bool is_processed = false;
  };

  TimePoint process_frame(const std::string& host_name, std::size_t size_bytes) {
    return source_host_ == destination_host_ ? network_.time_.get_time()
                                             : network_.process_frame(host_name, size_bytes);
  }

  void schedule_delivery(TimePoint time) {
    is_delivery_scheduled_ = true;
    destination_clock_->start_timer(time, [weak = weak_from_this()] {
      if (const std::shared_ptr<Pipe> pipe = weak.lock()) pipe->deliver_items();
    });
  }

  void deliver_items() {
    const TimePoint now = network_.time_.get_time();
    is_delivery_scheduled_ = false;
    if (!is_passable()) return schedule_delivery(now + kRetransmissionInterval);
    for (Item& item : in_flight_) {
      if (item.is_processed) continue;
      if (item.arrival > now) break;
      item.is_processed = true;
      item.arrival = process_frame(destination_host_, item.size);
    }
    for (; !in_flight_.empty() && in_flight_.front().arrival <= now; in_flight_.pop_front()) {
      queued_bytes_ -= in_flight_.front().size;
      arrived_.push(std::move(in_flight_.front().frame));
    }
    if (!in_flight_.empty()) schedule_delivery(in_flight_.front().arrival);
  }

  SimulatedNetwork& network_;
  std::string source_host_;
  std::string destination_host_;
  HostClock* destination_clock_;
  SimulatedLink* link_;
  bool leads_to_listener_ = false;
  std::deque<Item> in_flight_;
  std::size_t queued_bytes_ = 0;
  std::uint64_t sent_count_ = 0;
  bool is_delivery_scheduled_ = false;
  AsyncQueue<Result<Frame>> arrived_;
};

class SimulatedNetwork::PipeConnection final : public Connection {
 public:
  PipeConnection(SimulatedNetwork& network, std::shared_ptr<Pipe> outgoing, std::shared_ptr<Pipe> incoming)
      : network_(network),
        serial_(network.next_connection_serial_++),
        outgoing_(std::move(outgoing)),
        incoming_(std::move(incoming)) {
    network_.connections_[serial_] = this;
  }
  ~PipeConnection() override {
    network_.connections_.erase(serial_);
    outgoing_->send_item(Error{ErrorCode::kUnavailable, "connection closed by the peer"});
  }

  void send_frame(std::string header, BufferList payload) override {
    const bool is_aligned =
        payload.size() != 1 || reinterpret_cast<std::uintptr_t>(payload.front().data()) % kBlockSize == 0;
    outgoing_->send_item(Frame{Buffer::copy_from(header),
                               is_aligned ? concatenate_buffers(payload) : Buffer::copy_from(payload.front())});
  }
  std::size_t get_queued_bytes() const override { return outgoing_->get_queued_bytes(); }
  std::string get_peer_address() const override { return incoming_->get_source_host() + ":0"; }

  Task<Result<FrameSizes>> peek_frame_sizes() override {
    if (!next_frame_) {
      CO_ASSIGN_OR_RETURN(next_frame_, co_await incoming_->receive_item());
    }
    co_return FrameSizes{next_frame_->header.size(), next_frame_->payload.size()};
  }

  Task<Result<Frame>> receive_frame(std::size_t max_frame_bytes) override {
    CO_RETURN_IF_ERROR(co_await peek_frame_sizes());
    Frame frame = *std::exchange(next_frame_, std::nullopt);
    CO_RETURN_IF_ERROR(
        check_frame_sizes({frame.header.size(), frame.payload.size()}, max_frame_bytes, get_peer_address()));
    co_return frame;
  }

  void move_to_clock(HostClock& clock) { incoming_->set_destination_clock(clock); }

  void reset_if_on_host(const std::string& host_name) {
    if (outgoing_->get_source_host() != host_name) return;
    outgoing_->reset_stream();
    incoming_->reset_stream();
  }

 private:
  SimulatedNetwork& network_;
  std::uint64_t serial_;
  std::shared_ptr<Pipe> outgoing_;
  std::shared_ptr<Pipe> incoming_;
  std::optional<Frame> next_frame_;
};

class SimulatedNetwork::QueueListener final : public Listener {
 public:
  QueueListener(SimulatedNetwork& network, std::string address, HostClock& clock, bool uses_tls)
      : network_(network), address_(std::move(address)), clock_(clock), uses_tls_(uses_tls) {
    network_.listeners_[address_] = this;
  }
  ~QueueListener() override { network_.listeners_.erase(address_); }

  Task<Result<std::unique_ptr<Connection>>> accept_connection() override { co_return co_await pending_.pop(); }

  HostClock& get_clock() const { return clock_; }
  bool uses_tls() const { return uses_tls_; }
  void add_connection(const std::shared_ptr<Pipe>& outgoing, const std::shared_ptr<Pipe>& incoming) {
    pending_.push(std::make_unique<PipeConnection>(network_, outgoing, incoming));
  }

 private:
  SimulatedNetwork& network_;
  std::string address_;
  HostClock& clock_;
  bool uses_tls_;
  AsyncQueue<std::unique_ptr<Connection>> pending_;
};

class SimulatedNetwork::HostTransport final : public Transport {
 public:
  HostTransport(SimulatedNetwork& network, std::string host_name, HostClock& clock)
      : network_(network), host_name_(std::move(host_name)), clock_(clock) {}

  Result<std::unique_ptr<Listener>> open_listener(const std::string& address, const TlsMaterial& tls) override {
    if (get_host_name(address) != host_name_ || network_.listeners_.contains(address)) {
      return make_error(ErrorCode::kUnavailable, "host {} cannot listen on {}", host_name_, address);
    }
    return std::make_unique<QueueListener>(network_, address, clock_, !tls.certificate.empty());
  }

  Task<Result<std::unique_ptr<Connection>>> open_connection(std::string address, TlsMaterial tls) override {
    const std::string peer_host = get_host_name(address);
    auto route = network_.routes_.find({address, host_name_});
    if (route == network_.routes_.end()) route = network_.routes_.find({address, {}});
    const auto [forward, backward] =
        route == network_.routes_.end() ? std::pair<SimulatedLink*, SimulatedLink*>() : route->second;
    co_await clock_.sleep_until(network_.set_up_path(host_name_, peer_host) + 2 * network_.draw_latency());
    while (!network_.can_reach_listener(host_name_, peer_host) || !network_.is_reachable(peer_host, host_name_) ||
           (forward != nullptr && (forward->is_cut || backward->is_cut))) {
      co_await clock_.sleep_for(kRetransmissionInterval);
    }
    const auto found = network_.listeners_.find(address);
    if (found == network_.listeners_.end() || found->second->uses_tls() == tls.ca_certificate.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "connection to {} refused", address);
    }
    auto outgoing = std::make_shared<Pipe>(network_, host_name_, peer_host, found->second->get_clock(), forward);
    outgoing->mark_as_leading_to_listener();
    auto incoming = std::make_shared<Pipe>(network_, peer_host, host_name_, clock_, backward);
    found->second->add_connection(incoming, outgoing);
    co_return std::make_unique<PipeConnection>(network_, outgoing, incoming);
  }

  void adopt_connection(Connection& connection) override {
    dynamic_cast<PipeConnection&>(connection).move_to_clock(clock_);
  }

 private:
  SimulatedNetwork& network_;
  std::string host_name_;
  HostClock& clock_;
};

std::unique_ptr<Transport> SimulatedNetwork::create_transport(std::string host_name, HostClock& clock) {
  return std::make_unique<HostTransport>(*this, std::move(host_name), clock);
}

void SimulatedNetwork::set_blocked(const std::string& source_host, const std::string& destination_host,
                                   bool is_blocked) {
  if (is_blocked) {
    blocked_directions_.emplace(source_host, destination_host);
  } else {
    blocked_directions_.erase({source_host, destination_host});
  }
}

void SimulatedNetwork::set_isolated(const std::string& host_name, bool is_isolated) {
  if (is_isolated) {
    isolated_hosts_.insert(host_name);
  } else {
    isolated_hosts_.erase(host_name);
  }
}

bool SimulatedNetwork::is_reachable(const std::string& source_host, const std::string& destination_host) const {
  if (isolated_hosts_.empty() && blocked_directions_.empty()) return true;
  return source_host == destination_host ||
         (!isolated_hosts_.contains(source_host) && !isolated_hosts_.contains(destination_host) &&
          !blocked_directions_.contains({source_host, destination_host}));
}

bool SimulatedNetwork::can_reach_listener(const std::string& source_host, const std::string& destination_host) const {
  return is_reachable(source_host, destination_host) &&
         (source_host == destination_host || !hosts_without_listeners_.contains(destination_host));
}

void SimulatedNetwork::heal_partitions() {
  hosts_without_listeners_.clear();
  blocked_directions_.clear();
  isolated_hosts_.clear();
}

void SimulatedNetwork::reset_connections(const std::string& host_name) {
  for (const auto& [serial, connection] : connections_) connection->reset_if_on_host(host_name);
}

void SimulatedNetwork::route_address(const std::string& address, SimulatedLink& forward, SimulatedLink& backward,
                                     const std::string& source_host) {
  routes_[{address, source_host}] = {&forward, &backward};
}

void SimulatedNetwork::set_latency(Duration minimum, Duration jitter) {
  minimum_latency_ = minimum;
  latency_jitter_ = jitter;
}

TimePoint SimulatedNetwork::process_frame(const std::string& host_name, std::size_t size_bytes) {
  if (!host_costs_) return time_.get_time();
  HostQueues& queues = host_queues_[host_name];
  TimePoint& idle_time = queues.processor_idle_time;
  idle_time =
      std::max(idle_time, time_.get_time()) + host_costs_->frame_duration +
      from_seconds(static_cast<double>(size_bytes) / queues.bytes_per_second.value_or(host_costs_->bytes_per_second));
  return idle_time;
}

TimePoint SimulatedNetwork::set_up_path(const std::string& source_host, const std::string& destination_host) {
  const TimePoint now = time_.get_time();
  if (!host_costs_ || source_host == destination_host) return now;
  Path& path = paths_[std::minmax(source_host, destination_host)];
  if (now > path.expiry_time) {
    for (const std::string& host_name : {source_host, destination_host}) {
      TimePoint& idle_time = host_queues_[host_name].setup_idle_time;
      idle_time = std::max(idle_time, now) + host_costs_->path_setup_duration;
      path.ready_time = std::max(path.ready_time, idle_time);
    }
  }
  path.ready_time = std::max(path.ready_time, now);
  path.expiry_time = path.ready_time + host_costs_->path_idle_timeout;
  return path.ready_time;
}

Duration SimulatedNetwork::draw_impairment_delay(const std::string& host_name) {
  constexpr Duration kMinRetransmissionTimeout = 200ms;  // Of Linux.
  const auto found = impairments_.find(host_name);
  if (found == impairments_.end()) return {};
  const bool is_lost = random_.generate_fraction() < found->second.loss_probability;
  return found->second.delay + (is_lost ? kMinRetransmissionTimeout : Duration{});
}

Duration SimulatedNetwork::draw_latency() {
  return minimum_latency_ + Duration(random_.generate_below(latency_jitter_.count()));
}

}  // namespace paldera
