#pragma once

#include "s3/feed_tail.h"
#include "s3/md5_cache.h"
#include "security/cluster_secrets.h"

namespace paldera::s3 {

struct HandlerOptions {
  std::vector<std::string> seed_addresses;  // Of the site's servers.
  ClusterSecrets cluster_secrets;
  std::uint64_t read_bytes_per_second = 0;  // For all downloads together. 0: no limit.
  std::function<double()> get_server_load;
  GatewayLimits limits;
};

// Authenticates and answers the HTTP requests of one thread.
class RequestHandler {
 public:
  RequestHandler(EventLoop& loop, HandlerOptions options, KeyLookup look_up_key);

  Task<void> handle_request(http::Exchange& exchange);

 private:
  Task<Status> run_request(http::Exchange& exchange);

  ClusterSecrets cluster_secrets_;
  std::vector<std::string> cors_origins_;
  GatewayBudgets budgets_;
  KeySessions sessions_;
  FeedTails feed_tails_;
  DownloadPacer read_pacer_;
  GatewayContext context_;
  Md5Cache md5_cache_;  // Its tasks use the other members.
};

// Has no effect once the response has begun; its body then ends short of its length.
Task<void> send_error(http::Exchange& exchange, Error error);

}  // namespace paldera::s3
