#include "capi/process_hooks.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "base/buffer_pool.h"
#include "capi/client_thread.h"
#include "io/io_loops.h"
#include "io/monotonic_time.h"

namespace paldera {
namespace {

// A thread may be blocked, for instance on a full standard error. The host then continues without it.
constexpr Duration kPauseTimeout = 2s;

// Holds the loops of clients between two tasks, where they own no lock of OpenSSL, the logger or an allocator.
class ThreadPause : public std::enable_shared_from_this<ThreadPause> {
 public:
  // Returns whether all loops have paused.
  bool pause_clients(const std::vector<std::weak_ptr<ClientThread>>& threads) {
    for (const std::weak_ptr<ClientThread>& weak_thread : threads) {
      if (std::shared_ptr<ClientThread> thread = weak_thread.lock()) threads_.push_back(std::move(thread));
    }
    for (const std::shared_ptr<ClientThread>& thread : threads_) pause_loop(thread->get_loop());
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, kPauseTimeout, [&] { return running_count_ == 0; });
  }

  std::size_t get_client_count() const { return threads_.size(); }

  void resume_clients() {
    {
      const std::lock_guard lock(mutex_);
      is_resumed_ = true;
    }
    changed_.notify_all();
    threads_.clear();
  }

 private:
  // Also pauses the I/O loops of `loop`, which only its own thread may list.
  void pause_loop(Loop& loop) {
    {
      const std::lock_guard lock(mutex_);
      ++running_count_;
    }
    loop.post_function([self = shared_from_this(), &loop] {
      const IoLoops& io_loops = loop.get_runtime().io_loops;
      for (std::size_t index = 0; index < io_loops.get_loop_count(); ++index)
        self->pause_loop(io_loops.get_loop(index));
      std::unique_lock lock(self->mutex_);
      --self->running_count_;
      self->changed_.notify_all();
      self->changed_.wait(lock, [&] { return self->is_resumed_; });
    });
  }

  std::vector<std::shared_ptr<ClientThread>> threads_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t running_count_ = 0;
  bool is_resumed_ = false;
};

struct ProcessState {
  std::mutex mutex;  // Held during a fork.
  std::vector<std::weak_ptr<ClientThread>> threads;
  // Never destroyed after the exit has begun, or in a child: both would wait for threads that do not run.
  std::vector<std::shared_ptr<ThreadPause>> pauses;
  std::unique_lock<std::mutex> pool_lock;
  std::atomic<std::size_t> thread_count = 0;  // Includes those that are being destroyed.
  std::atomic<bool> is_exiting = false;
  std::atomic<std::size_t> stopped_thread_count = 0;  // Those that the exit has paused.
};

// The library is compiled without static destructors.
ProcessState state;

bool pause_all_clients() {
  return state.pauses.emplace_back(std::make_shared<ThreadPause>())->pause_clients(state.threads);
}

void prepare_fork() {
  state.mutex.lock();
  pause_all_clients();
  // The host's own threads allocate too, when they copy the data of a write.
  if (BufferPool* const pool = find_buffer_pool()) state.pool_lock = pool->lock_pool();
}

void resume_parent() {
  const std::shared_ptr<ThreadPause> pause = std::move(state.pauses.back());
  state.pauses.pop_back();
  state.pool_lock = {};
  state.mutex.unlock();
  pause->resume_clients();
}

void reset_child() {
  state.thread_count = 0;
  state.threads.clear();
  state.pool_lock = {};
  state.mutex.unlock();
}

void stop_clients() {
  const std::lock_guard lock(state.mutex);
  state.is_exiting = true;
  const bool has_paused = pause_all_clients();
  state.threads.clear();
  // A client that another thread is destroying cannot be paused, and soon ends.
  const Deadline deadline = get_monotonic_time() + kPauseTimeout;
  while (state.thread_count > state.pauses.back()->get_client_count() && get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  if (has_paused) state.stopped_thread_count = state.pauses.back()->get_client_count();
}

// Exit handlers run in reverse order: first those that the host registers after it has loaded the library, which may
// still close files, then stop_clients(), then the one that frees OpenSSL's state.
[[gnu::constructor]] void install_process_hooks() {
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr);
  std::atexit(stop_clients);
  pthread_atfork(prepare_fork, resume_parent, reset_child);
}

}  // namespace

Result<std::shared_ptr<ClientThread>> start_client_thread() {
  const std::lock_guard lock(state.mutex);
  if (state.is_exiting) return make_exiting_error();
  std::shared_ptr<ClientThread> thread;
  try {
    thread.reset(new ClientThread, [](const ClientThread* ended) {
      delete ended;
      --state.thread_count;
    });
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kIoError, "cannot start the client's thread: {}", error.what());
  }
  ++state.thread_count;
  std::erase_if(state.threads, [](const std::weak_ptr<ClientThread>& known) { return known.expired(); });
  state.threads.push_back(thread);
  return thread;
}

bool is_process_exiting() { return state.is_exiting; }

bool have_client_threads_stopped() { return state.is_exiting && state.thread_count == state.stopped_thread_count; }

}  // namespace paldera
