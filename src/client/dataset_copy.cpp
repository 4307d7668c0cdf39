#include "client/dataset_copy.h"

#include "base/path.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// Without the primary's answer, a listing is the replicated prefix.
constexpr Duration kPrimaryTimeout = 3s;

}  // namespace

Task<Result<pb::Dataset>> read_local_dataset(Client& client, std::string dataset_path) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  CO_ASSIGN_OR_RETURN(const pb::ReadEvents::Response response, co_await client.read_local_events(request));
  pb::Dataset dataset = response.dataset();
  if (dataset.last_sequence() > 0 && dataset.state() != pb::DATASET_STATE_REMOVED) co_return dataset;
  if (dataset_path == "/") {
    dataset.set_is_replicated_from_peer(client.get_view().get_map().has_lost_primary());
    co_return dataset;
  }
  const Result<pb::Entry> entry = co_await client.look_up_local_entry(dataset_path);
  if (entry.has_error(ErrorCode::kNotFound)) co_return dataset;
  CO_RETURN_IF_ERROR(entry);
  if (entry->type() == pb::ENTRY_TYPE_DIRECTORY && entry->sequence() > dataset.parent_sequence()) {
    dataset.set_state(pb::DATASET_STATE_OPEN);
    dataset.set_is_replicated_from_peer(entry->is_replicated_from_peer());
  }
  co_return dataset;
}

Status check_no_events_lost(const pb::Dataset& dataset) {
  if (!dataset.is_replicated_from_peer() || dataset.state() != pb::DATASET_STATE_OPEN) return {};
  return make_error(ErrorCode::kPrimaryUnreachable, "dataset {} may be incomplete: primary lost after sequence {}",
                    dataset.path(), dataset.last_sequence());
}

Error make_staging_error(std::string_view dataset_path) {
  return make_error(ErrorCode::kNotReplicated,
                    "{} is a staging dataset, whose files are only at the primary site until `paldera finish`",
                    dataset_path);
}

Task<Result<pb::CheckDatasetCopy::Response>> check_dataset_copy(Client& client, pb::CheckDatasetCopy::Request request) {
  if (client.get_view().get_map().role() == pb::SITE_ROLE_REPLICA) {
    co_return co_await client.call_site<pb::CheckDatasetCopy>(request);
  }
  const Result<pb::Dataset> dataset = co_await read_local_dataset(client, request.dataset_path());
  // A key may list the directories that lead to its grant, but not read their datasets.
  if (dataset.has_error(ErrorCode::kPermissionDenied))
    co_return co_await client.call_site<pb::CheckDatasetCopy>(request);
  CO_RETURN_IF_ERROR(dataset);
  pb::CheckDatasetCopy::Response response;
  response.set_state(get_reported_state(*dataset));
  *response.mutable_incompleteness() = to_proto(check_no_events_lost(*dataset));
  co_return response;
}

Task<Status> check_not_staged_at_primary(Client& client, std::string path) {
  const bool is_dataset = get_path_depth(path) == get_dataset_depth(client.get_settings(), path);
  if (!is_dataset || client.get_view().get_map().role() != pb::SITE_ROLE_REPLICA) co_return Status{};
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path(path);
  Clock& clock = client.get_runtime().clock;
  const auto copy =
      co_await run_with_deadline(clock, clock.get_deadline(kPrimaryTimeout), check_dataset_copy(client, request));
  co_return copy.is_ok() && copy->state() == pb::DATASET_STATE_STAGING ? Status(make_staging_error(path)) : Status{};
}

}  // namespace paldera
