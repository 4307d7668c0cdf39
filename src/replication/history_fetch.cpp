#include "replication/history_fetch.h"

#include "topology/event_identity.h"

namespace paldera {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr int kMaxFailureCount = 5;  // Of consecutive attempts that publish no event.

}  // namespace

Task<Status> fetch_history(ReplicationResources resources, std::string dataset_path, DatasetReplicator::Target target,
                           std::uint64_t last_sequence, std::uint64_t& published_sequence) {
  std::optional<ErrorCode> last_failure;
  MoveTargetFinder move_target_finder(resources.local_client, resources.peer_client);
  for (int failure_count = 0; published_sequence < last_sequence;) {
    const Promise<Status> depth_status;
    depth_status.set_value({});
    DatasetReplicator replicator(resources, move_target_finder, dataset_path, last_failure, target);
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

}  // namespace paldera
