#include "replication/fenced_comparison.h"

#include "base/log.h"
#include "replication/dataset_positions.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kComparisonInterval = 1min;

// `dataset` is a record of the site of `source`, to which the site of `target` has acknowledged events.
Task<Status> withdraw_missing_events(Client& source, Client& target, pb::Dataset dataset, pb::Dataset copy) {
  const bool has_same_end =
      dataset.last_sequence() == copy.last_sequence() && dataset.last_digest() == copy.last_digest();
  if (dataset.remote_safe_sequence() == 0 || has_same_end) co_return Status{};
  CO_ASSIGN_OR_RETURN(const std::uint64_t sequence, co_await find_common_sequence(source, target, dataset.path()));
  // A trimmed history has no events to compare.
  if (sequence >= dataset.remote_safe_sequence() || (sequence == 0 && copy.trimmed_sequence() != 0)) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto events, co_await read_event_page(source, dataset.path(), sequence, 1));
  const Checksum digest = sequence == 0 || events.empty() ? 0 : events[0].digest();
  co_return co_await acknowledge_position(target, source, dataset.path(), sequence, digest, true);
}

Task<Status> compare_datasets(SiteClients& clients, ShardId shard_id) {
  CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients.get_local_client());
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  pb::ListDatasets::Request request;
  request.set_shard_id(to_integer(shard_id));
  do {
    CO_ASSIGN_OR_RETURN(const auto peer_page, co_await list_dataset_page(*peer_client, request));
    CO_ASSIGN_OR_RETURN(const auto local_page, co_await list_dataset_page(*local_client, request));
    // A peer that has a new replica refuses the withdrawal, and a promoted one has no acknowledgements.
    const bool checks_peer =
        is_primary_site(peer_page.role()) &&
        peer_client->get_view().get_map().peer().site_name() == local_client->get_settings().site_name();
    const bool checks_local = local_client->get_view().get_format_version() >= 4;
    const DatasetPairPage page = pair_dataset_pages(local_page, peer_page);
    std::vector<Task<Status>> withdrawals;
    for (const auto& [path, pair] : page.pairs) {
      if (checks_peer)
        withdrawals.push_back(withdraw_missing_events(*peer_client, *local_client, pair.peer, pair.local));
      if (checks_local)
        withdrawals.push_back(withdraw_missing_events(*local_client, *peer_client, pair.local, pair.peer));
    }
    for (const Status& status : co_await wait_for_all(std::move(withdrawals))) CO_RETURN_IF_ERROR(status);
    request.set_start_after(page.next_start_after);
  } while (!request.start_after().empty());
  co_return Status{};
}

}  // namespace

Task<void> compare_fenced_shard(Clock& clock, SiteClients& clients, ShardId shard_id) {
  while (true) {
    const Status status = co_await compare_datasets(clients, shard_id);
    if (!status.is_ok())
      log_debug("cannot compare shard {} with the peer site: {}", shard_id, status.get_error().message);
    co_await clock.sleep_for(status.is_ok() ? kComparisonInterval : kRetryDelay);
  }
}

}  // namespace paldera
