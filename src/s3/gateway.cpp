#include "s3/gateway.h"

#include <sys/resource.h>
#include <unistd.h>

#include <atomic>

#include "io/io_loops.h"
#include "io/loop_channel.h"
#include "io/loop_thread.h"
#include "s3/request_handler.h"

namespace paldera::s3 {
namespace {

// When cores are scarce, the server's loops run first. Every request depends on them, the gateway's included.
constexpr int kNiceIncrement = 5;

Task<void> refuse_request(http::Exchange& exchange, Error error) {
  error.code = error.code == ErrorCode::kLimitExceeded ? kHeaderTooLarge : kInvalidRequest;
  return send_error(exchange, std::move(error));
}

class ThreadedGateway final : public Gateway {
 public:
  ThreadedGateway(EventLoop& server_loop, KeyRing& key_ring)
      : server_io_loops_(server_loop.get_runtime().io_loops), key_ring_(key_ring), to_server_(loop_, server_loop) {}

  ~ThreadedGateway() override {
    to_server_.close_channel();
    call_synchronously(loop_, [this] {
      server_.reset();
      handler_.reset();
    });
  }

  Status start_gateway(const GatewayOptions& options) {
    Status status;
    call_synchronously(loop_, [&] { status = start_server(options); });
    return status;
  }

 private:
  // This and the following functions run on the gateway's thread.
  Status start_server(const GatewayOptions& options) {
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kNiceIncrement);
    // They inherit that priority, which the server's own I/O loops lack.
    loop_.start_io_loops(server_io_loops_.get_loop_count());
    handler_ = std::make_unique<RequestHandler>(
        loop_,
        HandlerOptions{options.seed_addresses, options.cluster_secrets, options.read_bytes_per_second,
                       std::bind_front(&ThreadedGateway::sample_server_load, this), options.limits},
        std::bind_front(&ThreadedGateway::look_up_key, this));
    ASSIGN_OR_RETURN(
        server_,
        http::Server::start(loop_, {.address = options.address,
                                    .tls = options.tls,
                                    .max_connection_count = options.limits.connection_count,
                                    .handle_request = std::bind_front(&RequestHandler::handle_request, handler_.get()),
                                    .handle_invalid_request = refuse_request}));
    return {};
  }

  // Requests the next sample and returns the previous one.
  double sample_server_load() {
    to_server_.post_function([this] { server_load_ = server_io_loops_.get_busy_fraction(); });
    return server_load_;
  }

  Task<PrincipalResult> look_up_key(std::string access_key, bool refreshes_keys) {
    return to_server_.call_function([=, &key_ring = key_ring_]() -> Task<PrincipalResult> {
      if (refreshes_keys) co_return co_await key_ring.resolve_principal(access_key);
      co_return key_ring.find_principal(access_key);
    });
  }

  IoLoops& server_io_loops_;
  KeyRing& key_ring_;
  LoopThread thread_{"s3-gateway"};
  EventLoop& loop_ = thread_.get_loop();
  LoopChannel to_server_;
  std::atomic<double> server_load_ = 0;
  std::unique_ptr<RequestHandler> handler_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(EventLoop& server_loop, KeyRing& key_ring,
                                                const GatewayOptions& options) {
  auto gateway = std::make_unique<ThreadedGateway>(server_loop, key_ring);
  RETURN_IF_ERROR(gateway->start_gateway(options));
  return gateway;
}

}  // namespace paldera::s3
