#include "simulation/request_fuzzing/mutating_caller.h"

#include "base/log.h"
#include "proto/namespace.pb.h"
#include "rpc/conversions.h"
#include "support/server_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kCallTimeout = 3s;

}  // namespace

MutatingCaller::MutatingCaller(Runtime runtime, SimulatedSite& site, std::string_view access_key, FieldMutator& mutator,
                               Random& random, RequestStatistics& statistics)
    : clock_(runtime.clock),
      view_(site.get_configured_map()),
      rpc_client_(create_site_rpc_client(runtime, site.make_client_options(access_key).credentials, view_.get_map())),
      router_(ShardRouter::create(runtime, *rpc_client_, view_)),
      mutator_(mutator),
      random_(random),
      statistics_(statistics) {}

Task<Status> MutatingCaller::send_request(google::protobuf::Message& request, google::protobuf::Message& response,
                                          Options options) {
  const std::string& method_name = request.GetDescriptor()->containing_type()->full_name();
  const MethodId method_id = compute_checksum(as_byte_span(method_name));
  const ShardId shard_id = get_dataset_shard(get_settings(), options.dataset_path);
  const auto* const shard_field = request.GetDescriptor()->FindFieldByName("shard_id");
  if (shard_field != nullptr) request.GetReflection()->SetUInt32(&request, shard_field, to_integer(shard_id));
  mutator_.record_values(request);
  const bool is_mutated = random_.generate_fraction() < options.mutation_probability;
  for (bool continues = is_mutated; continues; continues = random_.generate_below(3) == 0) {
    mutator_.mutate_message(request);
  }

  const Deadline deadline = clock_.get_deadline(kCallTimeout);
  Task<Result<Reply<Buffer>>> call =
      shard_field != nullptr
          ? router_->call_serialized(shard_id, method_id, request.SerializeAsString(), deadline)
          : rpc_client_->call_serialized(
                options.server_id, method_id, request.SerializeAsString(),
                {deadline, options.payload.empty() ? Lane::kControl : Lane::kBulk, {options.payload}});
  const Result<Reply<Buffer>> reply = co_await call;
  Status status = to_status(reply);
  if (reply.is_ok()) {
    CHECK(response.ParseFromArray(reply->message.data(), static_cast<int>(reply->message.size())));
    mutator_.record_values(response);
  }
  const auto* const mutate_response = dynamic_cast<const pb::Mutate::Response*>(&response);
  if (mutate_response != nullptr && status.is_ok()) {
    status = mutate_response->results().empty() ? Error{ErrorCode::kInvalidArgument, "the request has no mutation"}
                                                : from_proto(mutate_response->results(0).status());
  }
  const auto count_request = [&](RequestCounts& counts) {
    ++counts.sent_count;
    counts.accepted_count += status.is_ok();
  };
  count_request(statistics_.methods[method_name]);
  if (mutate_response != nullptr && is_mutated) count_request(statistics_.mutated_mutations);
  co_return status;
}

}  // namespace paldera
