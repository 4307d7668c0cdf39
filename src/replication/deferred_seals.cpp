#include "replication/deferred_seals.h"

#include "base/log.h"
#include "base/path.h"
#include "replication/dataset_positions.h"
#include "replication/handover_check.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::uint32_t kDeferredSealFormatVersion = 6;

bool is_sealable(const pb::SiteSettings& settings, const pb::Dataset& dataset) {
  const bool has_ended = dataset.state() == pb::DATASET_STATE_FINISHED || dataset.state() == pb::DATASET_STATE_ABORTED;
  return has_ended && !dataset.is_sealed() && !dataset.may_lack_events() &&
         get_path_depth(dataset.path()) >= get_dataset_depth(settings, dataset.path());
}

Task<Status> repeat_finish(Client& client, const pb::Dataset& dataset) {
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await client.look_up_local_entry(dataset.path()));
  if (!entry.has_incomplete_parent()) co_return Status{};
  pb::Mutation mutation;
  mutation.set_dataset_path(dataset.path());
  mutation.mutable_finish_dataset()->set_is_aborted(dataset.state() == pb::DATASET_STATE_ABORTED);
  // A writer may have removed the dataset and created it again since the listing.
  mutation.mutable_finish_dataset()->set_requires_repetition(true);
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

// A dataset without a seal gives no wrong answer, so a refusal does not fail the rejoin.
Task<Status> seal_dataset(Client& client, pb::Dataset dataset) {
  const Status status = co_await repeat_finish(client, dataset);
  if (status.is_ok() || is_transient(status.get_error().code)) co_return status;
  log_warning("cannot seal dataset {}: {}", dataset.path(), status.get_error().message);
  co_return Status{};
}

Task<Status> seal_shard_datasets(Client& client, std::uint32_t shard_id) {
  pb::ListDatasets::Request request;
  request.set_shard_id(shard_id);
  co_return co_await visit_datasets(client, request, [&](const pb::Dataset& dataset) -> Task<Status> {
    if (!is_sealable(client.get_settings(), dataset)) co_return Status{};
    co_return co_await seal_dataset(client, dataset);
  });
}

}  // namespace

Task<Status> seal_finished_datasets(Client& primary_client) {
  if (primary_client.get_view().get_format_version() < kDeferredSealFormatVersion) co_return Status{};
  co_return co_await run_for_each_shard(primary_client, std::bind_front(seal_shard_datasets, std::ref(primary_client)));
}

}  // namespace paldera
