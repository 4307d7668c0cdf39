#include "client/dataset_end.h"

#include "rpc/conversions.h"

namespace paldera {

Task<bool> may_gain_events(StoreReader& reader, CopyCheck check_copy, pb::Dataset dataset,
                           pb::EventIdentity expected_event) {
  const bool is_removed = dataset.state() == pb::DATASET_STATE_REMOVED;
  if (!is_removed && dataset.last_sequence() >= expected_event.sequence()) co_return false;
  pb::CheckDatasetCopy::Request copy_request;
  copy_request.set_dataset_path(dataset.path());
  const auto copy = co_await check_copy(std::move(copy_request));
  if (!copy.is_ok()) co_return is_transient(copy.get_error().code);
  if (copy->is_primary_unreachable() || from_proto(copy->incompleteness()).has_error(ErrorCode::kNotReplicated)) {
    co_return true;
  }
  // A dataset that is made again has only its parent's event at first.
  if (is_removed && (co_await reader.look_up_entry(dataset.path())).has_error(ErrorCode::kNotReplicated)) {
    co_return true;
  }
  // The checks have seen a later state of this site than the caller has.
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset.path());
  request.set_from_sequence(dataset.last_sequence() + 1);
  const auto page = co_await reader.read_events(std::move(request));
  if (!page.is_ok()) co_return is_transient(page.get_error().code);
  co_return page->dataset().state() != dataset.state() || page->dataset().last_sequence() != dataset.last_sequence();
}

}  // namespace paldera
