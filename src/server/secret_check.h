#pragma once

#include <memory>
#include <vector>

#include "io/runtime.h"
#include "rpc/rpc_client.h"
#include "security/cluster_secrets.h"
#include "server/site_config.h"

namespace paldera {

// Compares this server's cluster secrets with those of the other configured servers. A server with other secrets
// refuses every valid key, and clients take that refusal as final, so it must not serve.
class SecretCheck {
 public:
  SecretCheck(Runtime runtime, const SiteConfig& site, ServerId server_id, ClusterSecrets secrets);

  // Returns whether enough servers agree that no further comparison is needed. kInvalidArgument if most configured
  // servers have other secrets.
  Task<Result<bool>> compare_secrets();
  // Repeats compare_secrets() until it succeeds with true or fails.
  Task<Status> wait_for_agreement();

 private:
  enum class Answer { kNone, kAgrees, kDiffers };

  Task<Answer> ask_server(ServerId server_id);
  Task<std::vector<Answer>> ask_servers(std::size_t count);

  Runtime runtime_;
  ClusterSecrets secrets_;
  Duration failure_timeout_;
  std::unique_ptr<RpcClient> rpc_client_;
  std::vector<ServerId> other_ids_;
};

}  // namespace paldera
