#pragma once

#include "shardlog/shard_router.h"
#include "simulation/request_fuzzing/field_mutator.h"
#include "simulation/simulated_cluster.h"

namespace paldera {

struct RequestCounts {
  std::uint64_t sent_count = 0;
  std::uint64_t accepted_count = 0;  // For Mutate: its first mutation has been committed with success.
};

struct RequestStatistics {
  std::map<std::string, RequestCounts> methods;  // By name.
  RequestCounts mutated_mutations;               // The Mutate requests with a changed field.
};

// Sends the requests of one access key to one site, and changes fields of some of them on the way.
class MutatingCaller {
 public:
  MutatingCaller(Runtime runtime, SimulatedSite& site, std::string_view access_key, FieldMutator& mutator,
                 Random& random, RequestStatistics& statistics);

  const pb::SiteSettings& get_settings() const { return view_.get_settings(); }

  struct Options {
    std::string dataset_path;  // Selects the shard, if the request has a shard_id.
    ServerId server_id{1};     // For any other request.
    Buffer payload;
    double mutation_probability = 0.3;
  };
  template <typename Method>
  Task<Result<typename Method::Response>> call_method(typename Method::Request request, Options options) {
    typename Method::Response response;
    CO_RETURN_IF_ERROR(co_await send_request(request, response, std::move(options)));
    co_return response;
  }
  // The method is the message type that contains that of `request`.
  Task<Status> send_request(google::protobuf::Message& request, google::protobuf::Message& response, Options options);

 private:
  Clock& clock_;
  ClusterView view_;
  std::unique_ptr<RpcClient> rpc_client_;
  std::unique_ptr<ShardRouter> router_;
  FieldMutator& mutator_;
  Random& random_;
  RequestStatistics& statistics_;
};

}  // namespace paldera
