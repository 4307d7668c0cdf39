#include "client/mutation_batcher.h"

#include "base/log.h"
#include "client/guarded_mutation.h"
#include "client/stall_log.h"
#include "rpc/conversions.h"
#include "shardlog/command_limits.h"
#include "topology/name_deadline.h"

namespace paldera {
namespace {

constexpr int kMaxRequestsPerShard = 4;
// Leaves space for what the leader adds to a command.
constexpr std::size_t kMaxBatchBytes = kMaxCommandBytes * 3 / 4;
constexpr std::size_t kMaxBatchCount = 512;
// Half the time for which a shard remembers the outcome of a request id (I9).
constexpr Duration kMaxRetryDuration = 5min;
constexpr Duration kMaxNamePollInterval = 250ms;

}  // namespace

Task<Result<pb::MutationResult>> MutationBatcher::submit_mutation(pb::Mutation mutation, CallerCheck check_caller) {
  if (site_.get_view().get_format_version() >= 3 && needs_guard(mutation)) {
    co_return co_await send_guarded_mutation(site_, std::move(mutation), std::move(check_caller),
                                             std::bind_front(&MutationBatcher::send_with_retries, this));
  }
  if (check_caller) CO_RETURN_IF_ERROR(check_caller({}));
  co_return co_await send_with_retries(std::move(mutation));
}

MutationBatcher::QueueKind MutationBatcher::get_queue_kind(const pb::Mutation& mutation) {
  if (mutation.has_delete_file()) return QueueKind::kDeletion;
  const pb::WriteFile& write = mutation.write_file();
  return write.publishes() && write.sealing_mount_id() != 0 ? QueueKind::kSealedDraft : QueueKind::kOther;
}

Task<Result<pb::MutationResult>> MutationBatcher::send_with_retries(pb::Mutation mutation) {
  mutation.set_client_id(site_.get_client_id());
  mutation.set_request_serial(site_.allocate_request_serial());
  const QueueKey key{site_.get_shard_id(mutation.dataset_path()), get_queue_kind(mutation)};
  Clock& clock = site_.get_clock();
  const Deadline deadline = std::min(site_.get_operation_deadline(), clock.get_deadline(kMaxRetryDuration));
  // Concatenated messages parse as their merge, so a batch is the concatenation of requests with one mutation each.
  pb::Mutate::Request request;
  const bool is_event = mutation.has_apply_event();
  const std::uint64_t request_serial = mutation.request_serial();
  *request.add_mutations() = std::move(mutation);
  // A mutation that waited at the leader would hold its whole batch, and one of the shard's requests.
  request.add_polling_request_serials(request_serial);
  const Deadline name_deadline = get_name_deadline(clock.get_time(), deadline, site_.get_view().get_failure_timeout());
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    if (clock.get_time() >= name_deadline && request.expired_request_serials().empty()) {
      request.mutable_expired_request_serials()->Swap(request.mutable_polling_request_serials());
    }
    const Promise<Result<pb::MutationResult>> promise;
    std::string serialized = request.SerializeAsString();
    if (serialized.size() > kMaxBatchBytes) {
      co_return make_error(ErrorCode::kLimitExceeded, "the mutation has {} bytes; the limit is {}", serialized.size(),
                           kMaxBatchBytes);
    }
    queues_[key].mutations.push_back({std::move(serialized), deadline, promise});
    start_sender(key);
    Result<pb::MutationResult> result = co_await promise.take_value();
    if (result.is_ok() && result->is_waiting_for_name()) {
      co_await clock.sleep_until(std::min(
          name_deadline, clock.get_deadline(std::min(get_retry_delay(failure_count + 1), kMaxNamePollInterval))));
      continue;
    }
    // An event that must wait for its parent dataset is the replicator's to schedule.
    const Status status = !result.is_ok() || is_event ? to_status(result) : from_proto(result->status());
    if (status.is_ok() || !is_transient(status.get_error().code)) co_return result;
    const TimePoint retry_time = clock.get_deadline(get_retry_delay(failure_count));
    if (retry_time >= deadline) co_return status.get_error();
    co_await clock.sleep_until(retry_time);
  }
}

void MutationBatcher::post_mutation(pb::Mutation mutation) {
  tasks_.spawn_task([this, owned = std::move(mutation)]() -> Task<void> { (void)co_await submit_mutation(owned); });
}

void MutationBatcher::start_sender(QueueKey key) {
  ShardQueue& queue = queues_[key];
  if (queue.mutations.empty() || queue.has_starting_sender || queue.sender_count == kMaxRequestsPerShard) return;
  queue.has_starting_sender = true;
  ++queue.sender_count;
  tasks_.spawn_task(run_sender(key));
}

Task<void> MutationBatcher::run_sender(QueueKey key) {
  ShardQueue& queue = queues_[key];
  queue.has_starting_sender = false;
  std::vector<QueuedMutation> batch;
  std::size_t batch_bytes = 0;
  while (!queue.mutations.empty() && batch.size() < kMaxBatchCount) {
    batch_bytes += queue.mutations.front().serialized_mutation.size();
    if (batch_bytes > kMaxBatchBytes) break;
    batch.push_back(std::move(queue.mutations.front()));
    queue.mutations.pop_front();
  }
  start_sender(key);
  co_await send_batch(key.first, std::move(batch));
  --queue.sender_count;
  start_sender(key);
}

Task<void> MutationBatcher::send_batch(std::uint32_t shard_id, std::vector<QueuedMutation> batch) {
  pb::Mutate::Request header;
  header.set_shard_id(shard_id);
  std::string request = header.SerializeAsString();
  Deadline deadline = kNoDeadline;
  for (const QueuedMutation& queued : batch) {
    request += queued.serialized_mutation;
    deadline = std::min(deadline, queued.deadline);
  }
  const TimePoint send_time = site_.get_clock().get_time();
  auto response = co_await RpcClient::parse_response<pb::Mutate::Response>(
      site_.get_router().call_serialized(ShardId{shard_id}, get_method_id<pb::Mutate>(), std::move(request), deadline));
  if (response.is_ok() && std::cmp_not_equal(response->results_size(), batch.size())) {
    response = make_error(ErrorCode::kInternal, "shard {} returned {} results for {} mutations", shard_id,
                          response->results_size(), batch.size());
  }
  if (const Duration latency = site_.get_clock().get_time() - send_time; latency >= kStallThreshold) {
    log_warning("{} mutations were stalled for {:.1f} s in a request to shard {}{}", batch.size(), to_seconds(latency),
                shard_id, response.is_ok() ? "" : ": " + response.get_error().message);
  }
  for (int index = 0; const QueuedMutation& queued : batch) {
    if (response.is_ok()) {
      queued.result.set_value(std::move(*response->mutable_results(index++)));
    } else {
      queued.result.set_value(response.get_error());
    }
  }
}

}  // namespace paldera
