#include "metadata/service/child_datasets.h"

#include "metadata/state/dataset_reader.h"
#include "metadata/state/limits.h"
#include "topology/datasets.h"

namespace paldera::metadata {

// The child that was removed last is usually trimmed last, so the scan starts at the last event.
Task<Result<bool>> has_untrimmed_child(ShardSession& session, ShardRouter& router, pb::DatasetRecord record,
                                       Duration call_timeout) {
  const pb::Dataset& dataset = record.dataset();
  if (!is_shallow_dataset(session.get_settings(), dataset.path())) co_return false;
  for (std::uint64_t sequence = dataset.last_sequence(); sequence > dataset.trimmed_sequence(); --sequence) {
    if (sequence % kMaxStepItemCount == 0) co_await yield_execution();
    CO_RETURN_IF_ERROR(session.check_active());
    const std::optional<pb::EventRecord> stored = DatasetReader(session.get_state(), record).read_event(sequence);
    if (!stored || stored->event().child_sequence() == 0) continue;
    pb::ReadEvents::Request request;
    request.set_dataset_path(stored->event().path());
    request.set_shard_id(to_integer(get_dataset_shard(session.get_settings(), request.dataset_path())));
    const auto child =
        co_await router.call_leader<pb::ReadEvents>(request, session.get_clock().get_deadline(call_timeout));
    if (child.has_error(ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(child);
    if (child->dataset().trimmed_sequence() < child->dataset().last_sequence()) co_return true;
  }
  co_return false;
}

}  // namespace paldera::metadata
