#include "s3/gateway.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

#include "base/scope_exit.h"
#include "io/io_loops.h"
#include "io/memory_release.h"
#include "s3/request_handler.h"

namespace paldera::s3 {
namespace {

// When cores are scarce, the server's event loop runs first. Every request depends on it, the gateway's included.
constexpr int kNiceIncrement = 5;

class ThreadedGateway final : public Gateway {
 public:
  ThreadedGateway(EventLoop& server_loop, KeyRing& key_ring) : server_loop_(server_loop), key_ring_(key_ring) {}

  ~ThreadedGateway() override {
    loop_->post_function([this] { stop_request_.set_value(true); });
    thread_.join();
  }

  Status start_thread(GatewayOptions options) {
    std::future<Status> started = started_.get_future();
    thread_ = std::thread([this, owned = std::move(options)] {
      pthread_setname_np(pthread_self(), "s3-gateway");
      setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kNiceIncrement);
      loop_->run_task(serve_requests(owned));
    });
    return started.get();
  }

 private:
  Task<void> serve_requests(const GatewayOptions& options) {
    RequestHandler handler(*loop_,
                           {options.seed_addresses, options.cluster_secrets, options.read_bytes_per_second,
                            std::bind_front(&ThreadedGateway::sample_server_load, this), options.limits},
                           std::bind_front(&ThreadedGateway::look_up_key, this));
    const auto refuse_request = [](http::Exchange& exchange, Error error) {
      error.code = error.code == ErrorCode::kLimitExceeded ? kHeaderTooLarge : kInvalidRequest;
      return send_error(exchange, std::move(error));
    };
    // The server has divided its cores among its loops already.
    loop_->start_io_loops(0);
    const auto server =
        http::Server::start(*loop_, {.address = options.address,
                                     .tls = options.tls,
                                     .max_connection_count = options.limits.connection_count,
                                     .handle_request = std::bind_front(&RequestHandler::handle_request, &handler),
                                     .handle_invalid_request = refuse_request});
    started_.set_value(to_status(server));
    TaskGroup background_tasks;
    background_tasks.spawn_task(run_memory_release(loop_->get_runtime().clock));
    co_await stop_request_.take_value();
  }

  // On the gateway's thread. Requests the next sample and returns the previous one.
  double sample_server_load() {
    server_loop_.post_function([load = server_load_, &io_loops = server_loop_.get_runtime().io_loops] {
      *load = io_loops.get_busy_fraction();
    });
    return *server_load_;
  }

  // On the gateway's thread. A Promise belongs to one thread, so only its number crosses over.
  Task<PrincipalResult> look_up_key(std::string access_key, bool refreshes_keys) {
    const std::uint64_t lookup_id = ++last_lookup_id_;
    const ScopeExit erase([&] { lookups_.erase(lookup_id); });
    server_loop_.post_function([=, this, weak_tasks = weak_server_tasks_] {
      if (const auto tasks = weak_tasks.lock()) tasks->spawn_task(answer_lookup(lookup_id, access_key, refreshes_keys));
    });
    co_return co_await lookups_[lookup_id].take_value();
  }

  // On the server's thread.
  Task<void> answer_lookup(std::uint64_t lookup_id, std::string access_key, bool refreshes_keys) {
    PrincipalResult principal = key_ring_.find_principal(access_key);
    if (!principal.is_ok() && refreshes_keys) principal = co_await key_ring_.resolve_principal(access_key);
    loop_->post_function([this, lookup_id, principal] {
      if (const auto lookup = lookups_.find(lookup_id); lookup != lookups_.end()) lookup->second.set_value(principal);
    });
  }

  EventLoop& server_loop_;
  KeyRing& key_ring_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::promise<Status> started_;
  Promise<bool> stop_request_;
  std::map<std::uint64_t, Promise<PrincipalResult>> lookups_;
  std::uint64_t last_lookup_id_ = 0;
  // A function that was posted to the server's loop can run after the gateway has been destroyed.
  std::shared_ptr<TaskGroup> server_tasks_ = std::make_shared<TaskGroup>();
  const std::weak_ptr<TaskGroup> weak_server_tasks_ = server_tasks_;
  const std::shared_ptr<std::atomic<double>> server_load_ = std::make_shared<std::atomic<double>>(0);
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(EventLoop& server_loop, KeyRing& key_ring, GatewayOptions options) {
  auto gateway = std::make_unique<ThreadedGateway>(server_loop, key_ring);
  RETURN_IF_ERROR(gateway->start_thread(std::move(options)));
  return gateway;
}

}  // namespace paldera::s3
