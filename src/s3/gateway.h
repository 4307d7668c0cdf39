#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "s3/gateway_limits.h"
#include "security/key_ring.h"

namespace paldera::s3 {

struct GatewayOptions {
  std::string address;
  TlsMaterial tls;  // Without a certificate: plain HTTP.
  std::vector<std::string> seed_addresses;
  ClusterSecrets cluster_secrets;
  std::uint64_t read_bytes_per_second = 0;  // For all downloads together. 0: no limit.
  GatewayLimits limits;
};

// The S3 endpoint of one server. It is a client of the site on a loop of its own, which holds all limits and budgets,
// with as many I/O loops as the server has. It uses the server's loop only to look up access keys and to sample its
// load.
class Gateway {
 public:
  // Call it, and destroy the gateway, on the thread of `server_loop`. Returns once the address accepts connections.
  static Result<std::unique_ptr<Gateway>> start(EventLoop& server_loop, KeyRing& key_ring,
                                                const GatewayOptions& options);
  virtual ~Gateway() = default;
};

}  // namespace paldera::s3
