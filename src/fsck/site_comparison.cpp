// Each site only moves forward, so each rule reads the site that must be behind before the other.
#include <map>
#include <string>

#include "fsck/checks.h"
#include "replication/dataset_positions.h"

namespace paldera {
namespace {

// It uses listings of the datasets, because a replica site that may have been rolled back answers no reads.
Task<Status> check_acknowledgements(FsckContext& context, Client& primary, Client& replica,
                                    const pb::ListDatasets::Request& request) {
  struct Sequences {
    std::uint64_t remote_safe = 0;
    std::uint64_t at_replica = 0;
  };
  std::map<std::string, Sequences> datasets;
  CO_RETURN_IF_ERROR(co_await visit_datasets(primary, request, [&](const pb::Dataset& dataset) -> Task<Status> {
    datasets[dataset.path()].remote_safe = dataset.remote_safe_sequence();
    co_return Status{};
  }));
  CO_RETURN_IF_ERROR(co_await visit_datasets(replica, request, [&](const pb::Dataset& dataset) -> Task<Status> {
    const auto found = datasets.find(dataset.path());
    if (found != datasets.end()) found->second.at_replica = dataset.last_sequence();
    co_return Status{};
  }));
  context.counts.compared_dataset_count += datasets.size();
  for (const auto& [path, sequences] : datasets) {
    if (sequences.at_replica >= sequences.remote_safe) continue;
    co_await context.report_finding(Severity::kError, path,
                                    fmt::format("event {} is remote-safe, but the replica site ends at event {}",
                                                sequences.remote_safe, sequences.at_replica));
  }
  co_return Status{};
}

Task<Status> check_history(FsckContext& context, Client& primary, ShardId shard_id, const pb::Dataset& at_replica) {
  if (at_replica.last_sequence() == 0) co_return Status{};
  pb::ReadEvents::Request request;
  request.set_shard_id(to_integer(shard_id));
  request.set_dataset_path(at_replica.path());
  request.set_from_sequence(at_replica.last_sequence());
  request.set_limit(1);
  const auto page = co_await primary.get_router().call_leader<pb::ReadEvents>(request, context.get_call_deadline());
  if (!page.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(page);
  const bool has_event = page.is_ok() && !page->events().empty();
  const bool is_trimmed = has_event && at_replica.last_sequence() < page->dataset().trimmed_sequence();
  if (is_trimmed || (has_event && page->events(0).digest() == at_replica.last_digest())) co_return Status{};
  co_await context.report_finding(
      Severity::kError, at_replica.path(),
      fmt::format("the replica site's event {} {} at the primary site", at_replica.last_sequence(),
                  has_event ? "has another digest" : "is missing"));
  co_return Status{};
}

}  // namespace

Task<Status> compare_sites(FsckContext& context, Client& primary, Client& replica, ShardId shard_id) {
  pb::ListDatasets::Request request;
  request.set_shard_id(to_integer(shard_id));
  CO_RETURN_IF_ERROR(co_await check_acknowledgements(context, primary, replica, request));
  co_return co_await visit_datasets(
      replica, request, [&](const pb::Dataset& dataset) { return check_history(context, primary, shard_id, dataset); });
}

}  // namespace paldera
