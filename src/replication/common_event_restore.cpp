#include "replication/common_event_restore.h"

#include "base/log.h"
#include "replication/dataset_positions.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;

// The replicator may publish the same events meanwhile, which the shard accepts.
Task<Status> publish_discarded_events(Client& client, std::string dataset_path) {
  Clock& clock = client.get_runtime().clock;
  pb::ListDiscardedEvents::Request listing;
  listing.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), dataset_path)));
  listing.set_dataset_path(dataset_path);
  while (true) {
    CO_ASSIGN_OR_RETURN(auto page, co_await client.get_router().call_leader<pb::ListDiscardedEvents>(
                                       listing, clock.get_deadline(kRequestTimeout)));
    if (page.publications().empty()) co_return Status{};
    pb::Mutate::Request request;
    request.set_shard_id(listing.shard_id());
    const std::uint64_t client_id = client.get_runtime().random.generate_uint64();
    for (pb::ApplyEvent& publication : *page.mutable_publications()) {
      pb::Mutation& mutation = *request.add_mutations();
      mutation.set_client_id(client_id);
      mutation.set_request_serial(request.mutations_size());
      mutation.set_dataset_path(dataset_path);
      *mutation.mutable_apply_event() = std::move(publication);
    }
    CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::Mutate>(
                                                 request, clock.get_deadline(kRequestTimeout)));
    for (const pb::MutationResult& result : response.results()) CO_RETURN_IF_ERROR(from_proto(result.status()));
  }
}

Task<Status> restore_dataset(Client& client, pb::Dataset dataset) {
  pb::Mutation::MarkHistory mark;
  mark.set_catch_up_sequence(std::max(dataset.catch_up_sequence(), dataset.reusable_sequence() + 1));
  CO_RETURN_IF_ERROR(co_await mark_history(client, dataset.path(), std::move(mark)));
  co_return co_await publish_discarded_events(client, dataset.path());
}

}  // namespace

Task<Status> restore_common_events(Client& client, std::uint64_t map_version) {
  pb::ListDatasets::Request request;
  request.set_min_map_version(map_version);
  co_return co_await visit_site_datasets(client, request, [&](const pb::Dataset& dataset) -> Task<Status> {
    if (dataset.last_sequence() >= dataset.reusable_sequence() || dataset.is_diverged()) co_return Status{};
    const Status status = co_await restore_dataset(client, dataset);
    if (status.is_ok()) co_return Status{};
    const Error error = add_context(status.get_error(), "cannot restore the common events of " + dataset.path());
    if (is_transient(error.code) || error.code == ErrorCode::kFull) co_return error;
    // No repetition would succeed, and the other datasets need the promotion. This one stays refused.
    log_error("{}", error.message);
    co_return Status{};
  });
}

}  // namespace paldera
