#pragma once

#include <memory>

#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

// Sends requests to the leaders of one site's shards, for clients and servers alike.
//
// It repeats a request after kNotLeader, kUnavailable or a change of leader until the deadline, so requests must be
// idempotent or carry a request id. While a request is outstanding it asks other servers whether the leader has
// changed, so a paused or cut-off leader costs only the takeover time, and long polls need no special treatment.
class ShardRouter {
 public:
  // With `uses_relays`, it calls a leader that only this host cannot reach through another replica.
  static std::unique_ptr<ShardRouter> create(Runtime runtime, RpcClient& rpc_client, const ClusterView& view,
                                             bool uses_relays = false);
  virtual ~ShardRouter() = default;

  template <typename Method>
  Task<Result<typename Method::Response>> call_leader(const typename Method::Request& request, Deadline deadline) {
    return RpcClient::parse_response<typename Method::Response>(
        call_serialized(ShardId{request.shard_id()}, get_method_id<Method>(), request.SerializeAsString(), deadline));
  }

  virtual Task<Result<Reply<Buffer>>> call_serialized(ShardId shard_id, MethodId method_id, std::string request,
                                                      Deadline deadline) = 0;
};

}  // namespace paldera
