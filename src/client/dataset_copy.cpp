#include "client/dataset_copy.h"

#include "base/format_version.h"
#include "base/path.h"
#include "proto/discarded_state.pb.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

constexpr Duration kPrimaryTimeout = 3s;
constexpr Duration kRequestTimeout = 30s;

bool is_miss(const Status& status) {
  return status.has_error(ErrorCode::kNotFound) || status.has_error(ErrorCode::kNotDirectory);
}

// True if this site has created `dataset` after a promotion, and no admin has finished it.
bool is_unconfirmed_local_dataset(const ClusterView& view, const pb::Dataset& dataset) {
  return has_interrupted_datasets(view.get_map()) && view.get_format_version() >= kDeclarationFormatVersion &&
         !dataset.is_replicated_from_peer() && !dataset.is_known_complete();
}

}  // namespace

void adopt_newer_entry(const Client& client, const pb::Entry& entry, pb::Dataset& dataset) {
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY && entry.sequence() > dataset.parent_sequence()) {
    dataset.set_state(pb::DATASET_STATE_OPEN);
    dataset.set_is_replicated_from_peer(entry.is_replicated_from_peer());
    dataset.set_may_lack_events(entry.is_replicated_from_peer() ||
                                client.get_view().get_map().role() == pb::SITE_ROLE_FENCED);
  }
}

Task<Result<pb::Dataset>> read_local_dataset(Client& client, std::string dataset_path) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  CO_ASSIGN_OR_RETURN(const pb::ReadEvents::Response response, co_await client.read_local_events(request));
  pb::Dataset dataset = response.dataset();
  if (dataset.last_sequence() > 0) co_return dataset;
  if (dataset_path == "/") {
    dataset.set_is_replicated_from_peer(has_interrupted_datasets(client.get_view().get_map()));
    co_return dataset;
  }
  const Result<pb::Entry> entry = co_await client.look_up_local_entry(dataset_path);
  if (entry.has_error(ErrorCode::kNotFound)) co_return dataset;
  CO_RETURN_IF_ERROR(entry);
  adopt_newer_entry(client, *entry, dataset);
  co_return dataset;
}

Task<Result<pb::Dataset>> read_nearest_dataset(Client& client, std::string dataset_path) {
  for (;; dataset_path = std::string(get_parent_path(dataset_path))) {
    Result<pb::Dataset> dataset = co_await read_local_dataset(client, dataset_path);
    if (dataset.is_ok()) dataset->set_path(dataset_path);
    if (!is_miss(to_status(dataset)) || dataset_path == "/") co_return dataset;
  }
}

Task<Result<pb::Dataset>> read_deciding_dataset(Client& client, const ClusterView& view, std::string dataset_path) {
  while (true) {
    CO_ASSIGN_OR_RETURN(pb::Dataset dataset, co_await read_nearest_dataset(client, dataset_path));
    if (!is_unconfirmed_local_dataset(view, dataset)) co_return dataset;
    if (dataset.path() == "/") {
      dataset.set_may_lack_events(true);
      co_return dataset;
    }
    const Result<pb::Entry> entry = co_await client.look_up_local_entry(dataset.path());
    if (!is_miss(to_status(entry))) CO_RETURN_IF_ERROR(entry);
    if (entry.is_ok() && entry->is_declared_new()) co_return dataset;
    dataset_path = get_parent_path(dataset.path());
  }
}

Status check_no_events_lost(const pb::Dataset& dataset) {
  // A leader of format 2 does not set may_lack_events.
  const bool is_interrupted = dataset.is_replicated_from_peer() && dataset.state() == pb::DATASET_STATE_OPEN;
  if (!is_interrupted && !dataset.may_lack_events()) return {};
  return make_error(ErrorCode::kPrimaryUnreachable, "dataset {} may be incomplete: primary lost after sequence {}",
                    dataset.path(), dataset.last_sequence());
}

Error make_staging_error(std::string_view dataset_path) {
  return make_error(ErrorCode::kNotReplicated,
                    "{} is a staging dataset, whose files are only at the primary site until `paldera finish`",
                    dataset_path);
}

Task<Result<std::optional<pb::DatasetState>>> read_discarded_state(Client& client, std::string dataset_path) {
  const ClusterView& view = client.get_view();
  if (view.get_map().role() != pb::SITE_ROLE_FENCED || !has_retained_dataset_state(view.get_format_version())) {
    co_return std::nullopt;
  }
  pb::GetDiscardedState::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), dataset_path)));
  request.set_dataset_path(std::move(dataset_path));
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::GetDiscardedState>(
                                               request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
  co_return response.has_state() ? std::optional(response.state()) : std::nullopt;
}

Task<Result<pb::CheckDatasetCopy::Response>> check_dataset_copy(Client& client, pb::CheckDatasetCopy::Request request) {
  if (client.get_view().get_map().role() == pb::SITE_ROLE_REPLICA) {
    co_return co_await client.call_site<pb::CheckDatasetCopy>(request);
  }
  const Result<pb::Dataset> dataset = co_await read_local_dataset(client, request.dataset_path());
  // A key may list the directories that lead to its grant, but not read their datasets.
  // The site may have become a replica since the client's last map.
  if (dataset.has_error(ErrorCode::kPermissionDenied) || (dataset.is_ok() && dataset->may_lack_events()) ||
      (dataset.is_ok() && is_unconfirmed_local_dataset(client.get_view(), *dataset))) {
    CO_ASSIGN_OR_RETURN(auto copy, co_await client.call_site<pb::CheckDatasetCopy>(request));
    // The server that has answered does not read a discarded history.
    CO_ASSIGN_OR_RETURN(const auto discarded_state, co_await read_discarded_state(client, request.dataset_path()));
    if (discarded_state) copy.set_state(*discarded_state);
    co_return copy;
  }
  CO_RETURN_IF_ERROR(dataset);
  pb::CheckDatasetCopy::Response response;
  response.set_state(get_reported_state(*dataset));
  *response.mutable_incompleteness() = to_proto(check_no_events_lost(*dataset));
  co_return response;
}

Status check_not_staged(std::string_view dataset_path, const pb::CheckDatasetCopy::Response& copy) {
  if (copy.state() == pb::DATASET_STATE_STAGING && !from_proto(copy.incompleteness()).is_ok()) {
    return make_staging_error(dataset_path);
  }
  if (!copy.is_primary_unreachable() || copy.state() != pb::DATASET_STATE_OPEN) return {};
  return make_error(ErrorCode::kPrimaryUnreachable,
                    "{} has no entry at this site, but may be a staging dataset, and the primary site is unreachable",
                    dataset_path);
}

Task<Status> check_not_staged_at_primary(Client& client, std::string path) {
  const bool is_dataset = get_path_depth(path) == get_dataset_depth(client.get_settings(), path);
  if (!is_dataset || client.get_view().get_map().role() != pb::SITE_ROLE_REPLICA) co_return Status{};
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path(path);
  Clock& clock = client.get_runtime().clock;
  auto copy =
      co_await run_with_deadline(clock, clock.get_deadline(kPrimaryTimeout), check_dataset_copy(client, request));
  if (copy.has_error(ErrorCode::kTimeout)) {
    request.set_skips_primary(true);
    copy = co_await check_dataset_copy(client, request);
  }
  co_return copy.is_ok() ? check_not_staged(path, *copy) : Status{};
}

}  // namespace paldera
