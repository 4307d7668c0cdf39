#include "replication/copy_check.h"

#include "base/path.h"
#include "client/dataset_copy.h"
#include "client/deleted_files.h"
#include "rpc/conversions.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

constexpr int kTimeoutInFailureTimeouts = 6;
constexpr Duration kMaxWait = 10s;
constexpr Duration kPollInterval = 20ms;

using Request = pb::CheckDatasetCopy::Request;
using Response = pb::CheckDatasetCopy::Response;

Task<Result<pb::Dataset>> read_primary_dataset(SiteClients& clients, std::string dataset_path) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  CO_ASSIGN_OR_RETURN(pb::Dataset dataset, co_await read_local_dataset(*peer_client, dataset_path));
  // A listing waits until the files whose close has returned are published.
  if (dataset.open_file_count() > 0 && !dataset.has_staging()) {
    const ListRequest listing{.path = dataset_path, .limit = 1};
    CO_RETURN_IF_ERROR(co_await peer_client->list_directory(listing));
    CO_ASSIGN_OR_RETURN(dataset, co_await read_local_dataset(*peer_client, dataset_path));
  }
  if (has_interrupted_datasets(peer_client->get_view().get_map())) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset deciding,
                        co_await read_deciding_dataset(*peer_client, peer_client->get_view(), dataset_path));
    dataset.set_may_lack_events(!check_no_events_lost(deciding).is_ok());
  }
  co_return dataset;
}

// A sealed dataset can still gain restored files.
Task<Status> check_without_primary(Client& client, pb::Dataset dataset) {
  const std::string& path = dataset.path();
  const Error error = make_error(ErrorCode::kPrimaryUnreachable,
                                 "dataset {} may be incomplete: the primary site is unreachable, and this site has "
                                 "its events up to sequence {}",
                                 path, dataset.last_sequence());
  if (!dataset.is_sealed()) co_return error;
  co_return co_await visit_deleted_files(client, path, [&](pb::DeletedFile) -> Task<Status> { co_return error; });
}

Task<Result<Response>> check_copy(Clock& clock, ClusterView& view, SiteClients& clients, Request request,
                                  Deadline deadline) {
  const std::string& path = request.dataset_path();
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients.get_local_client());
  const bool is_replica = view.get_map().role() == pb::SITE_ROLE_REPLICA;
  Result<pb::Dataset> primary_dataset = Error{ErrorCode::kPrimaryUnreachable, "the primary was not asked"};
  if (is_replica && !request.skips_primary()) {
    const Duration timeout = kTimeoutInFailureTimeouts * view.get_failure_timeout();
    primary_dataset = co_await clients.get_primary_contact().run_call(read_primary_dataset(clients, path), timeout);
  }
  const Duration wait(std::min<std::uint64_t>(request.wait_ns(), kMaxWait.count()));
  const Deadline wait_deadline = clock.get_deadline(std::min(wait, (deadline - clock.get_time()) / 2));
  const std::uint64_t expected_sequence = primary_dataset.is_ok() ? primary_dataset->last_sequence() : 0;
  CO_ASSIGN_OR_RETURN(pb::Dataset dataset, co_await read_local_dataset(*client, path));
  while (dataset.last_sequence() < expected_sequence && clock.get_time() < wait_deadline) {
    co_await clock.sleep_for(kPollInterval);
    CO_ASSIGN_OR_RETURN(dataset, co_await read_local_dataset(*client, path));
  }

  Response response;
  response.set_state(get_reported_state(dataset));
  Status incompleteness;
  if (view.get_map().role() == pb::SITE_ROLE_FENCED) {
    incompleteness = make_error(ErrorCode::kNotReplicated,
                                "dataset {} may be incomplete: this site was declared lost, and site {} accepts writes",
                                path, view.get_map().peer().site_name());
  } else if (!is_replica) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset deciding, co_await read_deciding_dataset(*client, view, path));
    incompleteness = check_no_events_lost(deciding);
    if (!incompleteness.is_ok() && deciding.path() != path) {
      incompleteness = add_context(incompleteness.get_error(), fmt::format("{} may have had other files", path));
    }
  } else if (!primary_dataset.is_ok()) {
    response.set_is_primary_unreachable(!primary_dataset.has_error(ErrorCode::kNotFound));
    incompleteness = co_await check_without_primary(*client, dataset);
  } else if (primary_dataset->has_staging()) {
    response.set_state(pb::DATASET_STATE_STAGING);
    incompleteness = make_staging_error(path);
  } else if (dataset.last_sequence() < expected_sequence) {
    incompleteness =
        make_error(ErrorCode::kNotReplicated, "dataset {} is incomplete: this site has {} of its {} events", path,
                   dataset.last_sequence(), expected_sequence);
  } else {
    incompleteness = check_no_events_lost(*primary_dataset);  // The primary may itself have been promoted.
  }
  if (is_replica && incompleteness.is_ok()) response.set_complete_sequence(dataset.last_sequence());
  *response.mutable_incompleteness() = to_proto(incompleteness);
  co_return response;
}

}  // namespace

void register_copy_check_method(Clock& clock, ClusterView& view, RpcServer& rpc_server, SiteClients& clients) {
  rpc_server.register_method<pb::CheckDatasetCopy>(
      Access::kAnyKey, [&clock, &view, &clients](CallContext& call, Request request) -> Task<Result<Response>> {
        const std::string& path = request.dataset_path();
        CO_RETURN_IF_ERROR(validate_path(path));
        if (!call.principal->has_grant_within(path)) {
          CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_READ, path));
        }
        co_return co_await check_copy(clock, view, clients, std::move(request), call.deadline);
      });
}

}  // namespace paldera
