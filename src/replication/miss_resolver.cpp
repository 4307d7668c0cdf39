#include "replication/miss_resolver.h"

#include "base/path.h"
#include "client/dataset_copy.h"
#include "proto/replication.pb.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr int kTimeoutInFailureTimeouts = 6;

}  // namespace

MissResolver::MissResolver(ServerContext context, SiteClients& clients) : context_(context), clients_(clients) {
  context.rpc_server.register_method<pb::ResolveAtPrimary>(
      Access::kAnyKey,
      [this](CallContext& call, pb::ResolveAtPrimary::Request request) -> Task<Result<pb::ResolveAtPrimary::Response>> {
        CO_RETURN_IF_ERROR(validate_path(request.path()));
        if (!call.principal->has_grant_within(request.path())) {
          CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_READ, request.path()));
        }
        if (context_.view.get_map().role() != pb::SITE_ROLE_REPLICA)
          co_return co_await explain_after_loss(request.path());
        pb::ResolveAtPrimary::Response response;
        CO_ASSIGN_OR_RETURN(*response.mutable_entry(), co_await ask_primary(request.path()));
        co_return response;
      });
}

// Only the primary's own "not found" is passed on.
Task<Result<pb::Entry>> MissResolver::ask_primary(std::string path) {
  Clock& clock = context_.runtime.clock;
  const Duration timeout = kTimeoutInFailureTimeouts * context_.view.get_failure_timeout();
  Result<pb::Entry> entry = co_await run_with_deadline(clock, clock.get_deadline(timeout), look_up_at_primary(path));
  if (entry.is_ok() || entry.has_error(ErrorCode::kNotFound) || entry.has_error(ErrorCode::kNotDirectory) ||
      entry.has_error(ErrorCode::kPrimaryUnreachable))
    co_return entry;
  co_return make_error(ErrorCode::kPrimaryUnreachable,
                       "{} is not at this site, and the primary site is unreachable, so it may exist there ({})", path,
                       entry.get_error().message);
}

Task<Result<pb::Entry>> MissResolver::look_up_at_primary(std::string path) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  co_return co_await peer_client->look_up_entry(std::move(path));
}

// The nearest dataset that this site has decides. If the primary wrote it and it is unfinished, the name may have
// existed there. Without any such dataset, nothing was ever replicated, so the same holds.
Task<Error> MissResolver::explain_after_loss(std::string path) {
  const Result<Client*> client = co_await clients_.get_local_client();
  if (!client.is_ok()) co_return client.get_error();
  std::string dataset_path(get_entry_dataset(context_.view.get_settings(), path));
  Result<pb::Dataset> dataset = co_await read_local_dataset(**client, dataset_path);
  while ((dataset.has_error(ErrorCode::kNotFound) || dataset.has_error(ErrorCode::kNotDirectory)) &&
         dataset_path != "/") {
    dataset_path = std::string(get_parent_path(dataset_path));
    dataset = co_await read_local_dataset(**client, dataset_path);
  }
  if (!dataset.is_ok()) co_return dataset.get_error();
  const bool is_finished =
      dataset->state() == pb::DATASET_STATE_FINISHED || dataset->state() == pb::DATASET_STATE_ABORTED;
  if (is_finished || !dataset->is_replicated_from_peer()) {
    co_return make_error(ErrorCode::kNotFound, "{} does not exist", path);
  }
  co_return make_error(ErrorCode::kPrimaryUnreachable,
                       "{} is not at this site and may have existed: primary lost after sequence {} of dataset {}",
                       path, dataset->last_sequence(), dataset_path);
}

}  // namespace paldera
