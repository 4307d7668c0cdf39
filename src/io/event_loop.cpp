#include "io/event_loop.h"

#include <openssl/rand.h>

#include <array>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <map>
#include <mutex>

#include "base/allocator.h"
#include "base/log.h"
#include "io/asio_operation.h"
#include "io/core_count.h"
#include "io/file_device_ring.h"
#include "io/io_loops.h"
#include "io/loop_thread.h"
#include "io/monotonic_time.h"
#include "io/tcp_transport.h"
#include "io/transfer_monitor.h"

namespace paldera {
namespace {

namespace asio = boost::asio;

// How long ready tasks may run before sockets, devices and timers are polled again.
constexpr Duration kTaskTimeSlice = 500us;
constexpr Duration kBusyAveragingTime = 50ms;

// Keeps all timers behind one Asio timer. Most are deadlines that are cancelled, which then costs no system call.
class SystemClock final : public Clock {
 public:
  explicit SystemClock(asio::io_context& io_context) : wake_timer_(io_context) {}

  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }

  double get_busy_fraction() const override { return busy_fraction_; }

  TimerId start_timer(TimePoint expiry, std::function<void()> callback) override {
    const TimerId timer_id{expiry, next_serial_++};
    timers_.emplace(timer_id, std::move(callback));
    return timer_id;
  }

  void cancel_timer(TimerId timer_id) override { timers_.erase(timer_id); }

  // Called after I/O has been polled, so that a reply that arrived during a long pause precedes its timeout.
  void run_expired_timers() {
    const TimePoint now = get_time();
    update_busy_fraction(now);
    while (!timers_.empty() && timers_.begin()->first.expiry <= now) timers_.extract(timers_.begin()).mapped()();
  }

  // Called before the loop blocks. Any poll of the I/O context may complete the wait, so its handler resets wake_time_.
  void arm_wake_timer() {
    if (timers_.empty() || timers_.begin()->first.expiry >= wake_time_) return;
    wake_time_ = timers_.begin()->first.expiry;
    wake_timer_.expires_at(wake_time_);
    wake_timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error) wake_time_ = TimePoint::max();
    });
  }

  void add_idle_time(Duration time) { idle_time_ += time; }

 private:
  void update_busy_fraction(TimePoint now) {
    if (now - averaging_start_time_ < kBusyAveragingTime) return;
    busy_fraction_ =
        1 - to_seconds(std::exchange(idle_time_, {})) / to_seconds(now - std::exchange(averaging_start_time_, now));
  }

  asio::steady_timer wake_timer_;
  TimePoint wake_time_ = TimePoint::max();  // Of the pending wait on wake_timer_.
  TimePoint averaging_start_time_ = std::chrono::steady_clock::now();
  Duration idle_time_{};
  std::atomic<double> busy_fraction_ = 0;
  std::uint64_t next_serial_ = 0;
  std::map<TimerId, std::function<void()>> timers_;
};

class SystemRandom final : public Random {
 public:
  std::uint64_t generate_uint64() override {
    if (remaining_count_ == 0) {
      CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(words_.data()), sizeof words_) == 1);
      remaining_count_ = words_.size();
    }
    return words_[--remaining_count_];
  }

 private:
  std::array<std::uint64_t, 64> words_{};
  std::size_t remaining_count_ = 0;
};

// A worker's cache would otherwise keep the peak number of buffers of every size. A busy worker reuses its buffers.
void flush_worker_cache() {
  constexpr Duration kMinFlushInterval = 100ms;
  thread_local TimePoint last_flush_time;
  const TimePoint now = get_monotonic_time();
  if (now - last_flush_time < kMinFlushInterval) return;
  last_flush_time = now;
  flush_thread_cache();
}

class AsioEventLoop final : public EventLoop {
 public:
  explicit AsioEventLoop(std::size_t worker_count) : worker_count_(worker_count) {
    io_loops_.set_transfer_observer(
        [this](std::size_t size_bytes) { start_io_threads(transfer_monitor_.record_transfer(size_bytes)); });
  }
  ~AsioEventLoop() override {
    for (auto& [pool, workers] : workers_) workers.join();
    get_detached_tasks().cancel_tasks();
    // Messages can hold connections of any of these loops, so all threads and messages end before any loop does.
    for (LoopThread& thread : threads_) thread.stop_thread();
    for (LoopThread& thread : threads_) static_cast<AsioEventLoop&>(thread.get_loop()).mailbox_.clear();
    mailbox_.clear();
  }

  Runtime get_runtime() override { return {clock_, random_, *transport_, *this, io_loops_}; }
  asio::io_context& get_io_context() override { return io_context_; }

  Result<FileDeviceRing*> get_device_ring() override {
    if (!device_ring_) {
      ASSIGN_OR_RETURN(device_ring_, FileDeviceRing::create(io_context_));
    }
    return device_ring_.get();
  }

  void start_io_loops(std::size_t loop_count) override {
    io_loops_.set_transfer_observer({});
    start_io_threads(loop_count);
  }

  EventLoop& start_owner_loop(std::string thread_name) override {
    EventLoop& loop = threads_.emplace_front(std::move(thread_name)).get_loop();
    IoLoops& shared_loops = loop.get_runtime().io_loops;
    for (std::size_t index = 0; index < io_loops_.get_loop_count(); ++index) {
      shared_loops.add_loop(io_loops_.get_loop(index));
    }
    return loop;
  }

  Task<void> wait_for_termination_signal() override {
    asio::signal_set signals(io_context_, SIGINT, SIGTERM);
    co_await await_asio_operation(nullptr, [&](auto handler) { signals.async_wait(std::move(handler)); });
  }

 private:
  // I/O loops only add speed, so a process that is out of threads or descriptors continues with those that it has.
  void start_io_threads(std::size_t loop_count) {
    try {
      while (!has_failed_thread_start_ && io_loops_.get_loop_count() < loop_count) {
        io_loops_.add_loop(threads_.emplace_back(fmt::format("io-{}", io_loops_.get_loop_count())).get_loop());
      }
    } catch (const std::runtime_error& error) {
      has_failed_thread_start_ = true;
      log_warning("started {} of {} I/O threads: {}", io_loops_.get_loop_count(), loop_count, error.what());
    }
  }

  // Messages that arrive while the loop is busy share one Asio handler, and so need no system call.
  void post_message(std::unique_ptr<Message> message) override {
    std::unique_lock lock(mailbox_mutex_);
    mailbox_.push_back(std::move(message));
    if (mailbox_.size() > 1) return;
    lock.unlock();
    asio::post(io_context_, [this] { call_posted_functions(); });
  }

  void call_posted_functions() {
    std::vector<std::unique_ptr<Message>> messages;
    {
      const std::lock_guard lock(mailbox_mutex_);
      messages.swap(mailbox_);
    }
    for (std::unique_ptr<Message>& message : messages) std::exchange(message, nullptr)->call_function();
  }

  void run_until_complete(Task<void> task) override {
    TaskGroup group;
    group.spawn_task(std::move(task));
    while (true) {
      const bool has_ready_tasks = run_task_slice();
      if (group.get_task_count() == 0) break;
      if (io_context_.poll() == 0 && !has_ready_tasks) wait_for_event();
      run_task_slice();
      clock_.run_expired_timers();
    }
    // Starts the writes of frames that the task queued last.
    io_context_.poll();
  }

  void wait_for_event() {
    clock_.arm_wake_timer();
    const TimePoint start_time = clock_.get_time();
    io_context_.run_one();
    clock_.add_idle_time(clock_.get_time() - start_time);
    io_context_.poll();
  }

  // Returns whether tasks are still ready.
  bool run_task_slice() {
    const Deadline deadline = clock_.get_deadline(kTaskTimeSlice);
    while (run_ready_tasks()) {
      if (clock_.get_time() >= deadline) return true;
    }
    return false;
  }

  Task<void> run_on_worker(std::function<void()> function, WorkerPool pool) override {
    asio::thread_pool& workers = workers_.try_emplace(pool, worker_count_).first->second;
    const Promise<bool> finished;
    // The promise moves back to the loop's thread, which is the only one that may destroy its state.
    asio::post(workers, [this, owned = std::move(function), promise = finished]() mutable {
      owned();
      flush_worker_cache();
      asio::post(io_context_,
                 [returned = std::move(promise), released = std::move(owned)] { returned.set_value(true); });
    });
    co_await finished.take_value();
  }

  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  SystemClock clock_{io_context_};
  SystemRandom random_;
  std::unique_ptr<Transport> transport_ = create_tcp_transport(io_context_, clock_);
  std::shared_ptr<FileDeviceRing> device_ring_;
  std::mutex mailbox_mutex_;
  std::vector<std::unique_ptr<Message>> mailbox_;
  IoLoops io_loops_{*this};
  TransferMonitor transfer_monitor_{clock_, count_usable_cores};
  std::list<LoopThread> threads_;  // Owners precede the I/O loops that they use.
  bool has_failed_thread_start_ = false;
  std::size_t worker_count_;
  std::map<WorkerPool, asio::thread_pool> workers_;  // Started on first use.
};

}  // namespace

std::unique_ptr<EventLoop> EventLoop::create(std::size_t worker_count) {
  return std::make_unique<AsioEventLoop>(worker_count);
}

}  // namespace paldera
