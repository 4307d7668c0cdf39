#include "replication/replacement_fetch.h"

#include "base/log.h"
#include "replication/dataset_positions.h"
#include "replication/dataset_replicator.h"
#include "topology/event_identity.h"

namespace paldera {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr int kMaxFailureCount = 5;  // Of consecutive attempts that publish no event.

// Advances `published_sequence` to at least `last_sequence`.
Task<Status> fill_replacement(ReplicationResources resources, std::string dataset_path, std::uint64_t last_sequence,
                              std::uint64_t& published_sequence) {
  std::optional<ErrorCode> last_failure;
  MoveTargetFinder move_target_finder(resources.local_client, resources.peer_client);
  for (int failure_count = 0; published_sequence < last_sequence;) {
    const Promise<Status> depth_status;
    depth_status.set_value({});
    DatasetReplicator replicator(resources, move_target_finder, dataset_path, last_failure,
                                 DatasetReplicator::Target::kReplacement);
    Status status = co_await replicator.replicate_dataset(
        {.should_yield = [last_sequence](std::uint64_t sequence) { return sequence >= last_sequence; },
         .may_idle = [] { return false; },
         .depth_status = depth_status});
    if (const std::uint64_t sequence = replicator.get_next_sequence() - 1; sequence > published_sequence) {
      published_sequence = sequence;
      failure_count = 0;
    } else if (status.is_ok()) {
      co_return make_replaced_history_error(dataset_path);
    }
    last_failure.reset();
    if (status.is_ok()) continue;
    if (++failure_count == kMaxFailureCount) co_return status;
    // After a transient failure the replicator would publish a file whose servers are down without its bytes, although
    // the history that is to be discarded may have them.
    if (!is_transient(status.get_error().code)) last_failure = status.get_error().code;
    co_await resources.clock.sleep_for(kRetryDelay);
  }
  co_return Status{};
}

}  // namespace

Task<Result<std::optional<std::uint64_t>>> fetch_replacement(ReplicationResources resources, pb::Dataset local,
                                                             MergeOutcome merge) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(resources.peer_client, local.path()));
  pb::Mutation::MarkHistory mark;
  mark.set_is_diverged(true);
  mark.set_catch_up_sequence(local.catch_up_sequence());
  mark.set_discarded_digest(local.last_digest());
  mark.set_reusable_sequence(merge.common_sequence);
  mark.set_starts_replacement(true);
  CO_RETURN_IF_ERROR(co_await mark_history(resources.local_client, local.path(), std::move(mark)));
  std::uint64_t sequence = 0;
  const Status status = co_await fill_replacement(resources, local.path(), primary.last_sequence(), sequence);
  if (status.is_ok()) co_return std::optional(sequence);
  if (!status.has_error(ErrorCode::kDataLoss)) {
    co_return add_context(status.get_error(),
                          fmt::format("cannot replicate event {} of {}", sequence + 1, local.path()));
  }
  log_warning("dataset {} is reconciled without its events after {}: {}", local.path(), sequence,
              status.get_error().message);
  co_return sequence >= merge.common_sequence ? std::optional(sequence) : std::nullopt;
}

}  // namespace paldera
