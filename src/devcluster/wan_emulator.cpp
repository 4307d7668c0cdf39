#include "devcluster/wan_emulator.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <deque>
#include <mutex>
#include <thread>

#include "io/host_and_port.h"
#include "io/monotonic_time.h"
#include "io/tcp_sockets.h"

namespace paldera {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kMinPacketBytes = 1024;
constexpr std::size_t kMaxPacketBytes = 256 * kKiB;
constexpr std::size_t kMaxInFlightBytes = 8 * kMiB;  // For each connection and direction.
constexpr int kLimitedReceiveBufferBytes = 128 * kKiB;
constexpr int kListenBacklog = 256;
constexpr Duration kPacketDuration = 1ms;
// Idle time that a link may make up for, so that late timers do not lower its rate.
constexpr Duration kBurstAllowance = 10ms;

// One direction of one link: a FIFO queue that holds at most one packet of each connection.
class RateLimiter {
 public:
  // Returns the time at which the packet has been transmitted.
  TimePoint reserve_transmission(std::size_t size_bytes, std::uint64_t bytes_per_second) {
    const TimePoint now = get_monotonic_time();
    if (bytes_per_second == 0) return now;
    const std::lock_guard lock(mutex_);
    idle_from_ = std::max(idle_from_, now - kBurstAllowance) +
                 from_seconds(static_cast<double>(size_bytes) / static_cast<double>(bytes_per_second));
    return std::max(idle_from_, now);
  }

 private:
  std::mutex mutex_;
  TimePoint idle_from_;
};

struct Link {
  std::atomic<bool> is_cut = false;
  std::array<RateLimiter, 2> limiters;  // By the site that receives.
  std::uint64_t bytes_per_second = 0;
  Duration one_way_delay{};
};

// A timer that never expires serves as a condition variable: cancel() wakes its waiters.
struct Worker {
  asio::io_context io_context{1};
  asio::steady_timer link_changed{io_context, TimePoint::max()};
  std::thread thread;
};

awaitable<void> wait_for_timer(asio::steady_timer& timer) {
  error_code ignored;
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, ignored));
}

awaitable<void> sleep_until(asio::steady_timer& timer, TimePoint time) {
  if (time <= get_monotonic_time()) co_return;
  timer.expires_at(time);
  co_await wait_for_timer(timer);
}

struct Packet {
  std::unique_ptr<char[]> bytes;
  std::size_t size = 0;  // 0 marks the end of the stream.
  TimePoint arrival_time;
};

// One proxied connection. All of its coroutines run on one worker.
class Tunnel {
 public:
  Tunnel(Worker& worker, Link& link, tcp::socket accepted)
      : worker_(worker), link_(link), sockets_{std::move(accepted), tcp::socket(worker.io_context)} {}

  static awaitable<void> open_tunnel(std::shared_ptr<Tunnel> tunnel, tcp::endpoint target, std::uint32_t site_index) {
    asio::steady_timer timer(tunnel->worker_.io_context);
    co_await sleep_until(timer, get_monotonic_time() + 2 * tunnel->link_.one_way_delay);
    while (tunnel->link_.is_cut) co_await wait_for_timer(tunnel->worker_.link_changed);
    error_code error;
    co_await tunnel->sockets_[1].async_connect(target, asio::redirect_error(asio::use_awaitable, error));
    if (error) co_return;
    for (tcp::socket& socket : tunnel->sockets_) {
      socket.set_option(tcp::no_delay(true), error);
      socket.non_blocking(true, error);
      if (tunnel->link_.bytes_per_second != 0) {
        socket.set_option(tcp::socket::receive_buffer_size(kLimitedReceiveBufferBytes), error);
      }
    }
    for (const std::size_t side : {0, 1}) {
      RateLimiter& limiter = tunnel->link_.limiters.at(side == 0 ? site_index : 1 - site_index);
      const auto executor = tunnel->worker_.io_context.get_executor();
      asio::co_spawn(executor, tunnel->receive_packets(side, limiter), [tunnel](const std::exception_ptr&) {});
      asio::co_spawn(executor, tunnel->deliver_packets(side), [tunnel](const std::exception_ptr&) {});
    }
  }

 private:
  struct Direction {
    explicit Direction(asio::io_context& io_context) : changed(io_context, TimePoint::max()) {}

    std::deque<Packet> packets;
    std::size_t in_flight_bytes = 0;
    asio::steady_timer changed;
  };

  awaitable<void> receive_packets(std::size_t side, RateLimiter& limiter) {
    Direction& direction = directions_[side];
    const auto paced_size = static_cast<std::size_t>(link_.bytes_per_second * to_seconds(kPacketDuration));
    const std::size_t max_size =
        link_.bytes_per_second == 0 ? kMaxPacketBytes : std::clamp(paced_size, kMinPacketBytes, kMaxPacketBytes);
    asio::steady_timer timer(worker_.io_context);
    for (bool is_open = true; is_open;) {
      while (link_.is_cut) co_await wait_for_timer(worker_.link_changed);
      while (direction.in_flight_bytes >= kMaxInFlightBytes && !has_failed_) co_await wait_for_timer(direction.changed);
      // Reading one byte ahead waits without a buffer, and lets the other connections run.
      error_code error;
      char first_byte = 0;
      co_await sockets_[side].async_receive(asio::buffer(&first_byte, 1), tcp::socket::message_peek,
                                            asio::redirect_error(asio::use_awaitable, error));
      Packet packet;
      if (!error) {
        const std::size_t capacity = std::clamp<std::size_t>(sockets_[side].available(error), 1, max_size);
        packet.bytes = std::make_unique_for_overwrite<char[]>(capacity);
        packet.size = sockets_[side].read_some(asio::buffer(packet.bytes.get(), capacity), error);
      }
      is_open = packet.size != 0;
      const TimePoint departure_time = limiter.reserve_transmission(packet.size, link_.bytes_per_second);
      packet.arrival_time = departure_time + link_.one_way_delay;
      direction.in_flight_bytes += packet.size;
      direction.packets.push_back(std::move(packet));
      direction.changed.cancel();
      co_await sleep_until(timer, departure_time);
    }
  }

  awaitable<void> deliver_packets(std::size_t side) {
    Direction& direction = directions_[side];
    tcp::socket& destination = sockets_[1 - side];
    asio::steady_timer timer(worker_.io_context);
    error_code error;
    while (!error) {
      while (direction.packets.empty()) co_await wait_for_timer(direction.changed);
      const Packet packet = std::move(direction.packets.front());
      direction.packets.pop_front();
      co_await sleep_until(timer, packet.arrival_time);
      for (std::size_t offset = 0; !error;) {
        while (link_.is_cut) co_await wait_for_timer(worker_.link_changed);
        if (packet.size == 0) {
          destination.shutdown(tcp::socket::shutdown_send, error);
          co_return;
        }
        offset += co_await destination.async_write_some(asio::buffer(&packet.bytes[offset], packet.size - offset),
                                                        asio::redirect_error(asio::use_awaitable, error));
        if (offset == packet.size) break;
      }
      direction.in_flight_bytes -= packet.size;
      direction.changed.cancel();
    }
    has_failed_ = true;
    for (tcp::socket& socket : sockets_) socket.close(error);
    for (Direction& other : directions_) other.changed.cancel();
  }

  Worker& worker_;
  Link& link_;
  std::array<tcp::socket, 2> sockets_;  // Toward the client, and toward the target.
  std::array<Direction, 2> directions_{Direction(worker_.io_context), Direction(worker_.io_context)};  // By source.
  bool has_failed_ = false;
};

Result<tcp::endpoint> parse_endpoint(const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort parsed, parse_host_and_port(address));
  error_code error;
  const tcp::endpoint endpoint(asio::ip::make_address(parsed.host, error), parsed.port);
  if (error) return make_error(ErrorCode::kInvalidArgument, "the WAN emulator needs a numeric address: {}", address);
  return endpoint;
}

class AsioWanEmulator final : public WanEmulator {
 public:
  explicit AsioWanEmulator(const WanOptions& options)
      : links_(options.cut_links.size()), workers_(options.thread_count) {
    for (std::size_t index = 0; index < links_.size(); ++index) {
      links_[index].is_cut = options.cut_links[index];
      links_[index].bytes_per_second = options.link_bytes_per_second;
      links_[index].one_way_delay = options.round_trip_time / 2;
    }
  }

  ~AsioWanEmulator() override {
    for (Worker& worker : workers_) worker.io_context.stop();
    for (Worker& worker : workers_) {
      if (worker.thread.joinable()) worker.thread.join();
    }
  }

  // A route's connections stay on its worker. There are many more routes than workers.
  Status add_route(const WanRoute& route, std::size_t route_index) {
    ASSIGN_OR_RETURN(const tcp::endpoint target, parse_endpoint(route.target_address));
    Worker& worker = workers_[route_index % workers_.size()];
    ASSIGN_OR_RETURN(const auto acceptor, open_acceptor(worker.io_context, route.listen_address));
    acceptor->listen(kListenBacklog);
    asio::co_spawn(
        worker.io_context,
        accept_connections(worker, links_.at(route.link_index), std::move(*acceptor), target, route.target_site_index),
        asio::detached);
    return {};
  }

  void start_threads() {
    for (Worker& worker : workers_) {
      worker.thread = std::thread([&worker] {
        const auto keep_running = asio::make_work_guard(worker.io_context);
        worker.io_context.run();
      });
    }
  }

  void set_link_cut(std::uint32_t link_index, bool is_cut) override {
    links_.at(link_index).is_cut = is_cut;
    for (Worker& worker : workers_) {
      asio::post(worker.io_context, asio::use_future([&worker] { worker.link_changed.cancel(); })).wait();
    }
  }

 private:
  static awaitable<void> accept_connections(Worker& worker, Link& link, tcp::acceptor acceptor, tcp::endpoint target,
                                            std::uint32_t site_index) {
    asio::steady_timer timer(worker.io_context);
    while (true) {
      while (link.is_cut) co_await wait_for_timer(worker.link_changed);
      error_code error;
      tcp::socket socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        co_await sleep_until(timer, get_monotonic_time() + 50ms);  // The process may be out of descriptors.
        continue;
      }
      asio::co_spawn(worker.io_context,
                     Tunnel::open_tunnel(std::make_shared<Tunnel>(worker, link, std::move(socket)), target, site_index),
                     asio::detached);
    }
  }

  std::vector<Link> links_;
  std::vector<Worker> workers_;
};

}  // namespace

Result<std::unique_ptr<WanEmulator>> WanEmulator::start(const WanOptions& options) {
  auto emulator = std::make_unique<AsioWanEmulator>(options);
  for (std::size_t index = 0; index < options.routes.size(); ++index) {
    RETURN_IF_ERROR(emulator->add_route(options.routes[index], index));
  }
  emulator->start_threads();
  return std::unique_ptr<WanEmulator>(std::move(emulator));
}

}  // namespace paldera
