#include "replication/replacement_fetch.h"

#include "base/log.h"
#include "replication/dataset_positions.h"
#include "replication/history_fetch.h"

namespace paldera {

Task<Result<std::optional<std::uint64_t>>> fetch_replacement(ReplicationResources resources, pb::Dataset local,
                                                             MergeOutcome merge) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(resources.peer_client, local.path()));
  pb::Mutation::MarkHistory mark;
  mark.set_is_diverged(true);
  mark.set_catch_up_sequence(local.catch_up_sequence());
  mark.set_discarded_digest(local.last_digest());
  mark.set_reusable_sequence(merge.common_sequence);
  mark.set_starts_replacement(true);
  CO_RETURN_IF_ERROR(co_await mark_history(resources.local_client, local.path(), mark));
  std::uint64_t sequence = 0;
  const Status status = co_await fetch_history(resources, local.path(), DatasetReplicator::Target::kReplacement,
                                               primary.last_sequence(), sequence);
  if (status.is_ok()) co_return std::optional(sequence);
  if (!status.has_error(ErrorCode::kDataLoss)) {
    // An empty replacement frees the space of the partial one, which no repetition would use.
    if (const Status reset_status = co_await mark_history(resources.local_client, local.path(), mark);
        !reset_status.is_ok()) {
      log_warning("cannot release the partial replacement of dataset {}: {}", local.path(),
                  reset_status.get_error().message);
    }
    co_return add_context(status.get_error(),
                          fmt::format("cannot replicate event {} of {}", sequence + 1, local.path()));
  }
  log_warning("dataset {} is reconciled without its events after {}: {}", local.path(), sequence,
              status.get_error().message);
  co_return sequence >= merge.common_sequence ? std::optional(sequence) : std::nullopt;
}

}  // namespace paldera
