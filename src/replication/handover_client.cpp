#include "replication/handover_client.h"

#include <algorithm>

#include "base/path.h"
#include "proto/handover.pb.h"
#include "replication/move_target_recording.h"
#include "replication/reconciliation_client.h"

namespace paldera {
namespace {

using Blocker = pb::HandoverBlocker;

std::string describe_blockers(const pb::AdvanceHandover::Response& response) {
  const Blocker& first = response.blockers(0);
  std::string_view cause = "has another history at the peer site";
  if (first.cause() == Blocker::CAUSE_BACKLOG) cause = "has unreplicated events";
  if (first.cause() == Blocker::CAUSE_OPEN_FILES) cause = "has open files that are being recovered";
  return fmt::format("{} datasets remain; {} {}", response.blocker_count(), first.dataset_path(), cause);
}

bool has_ancestor_with_open_files(const pb::AdvanceHandover::Response& response, std::string_view dataset_path) {
  return std::ranges::any_of(response.blockers(), [&](const Blocker& blocker) {
    return blocker.cause() == Blocker::CAUSE_OPEN_FILES && is_path_within(dataset_path, blocker.dataset_path());
  });
}

}  // namespace

Task<Result<std::string>> HandoverClient::advance_handover() {
  if (!handover_id_) {
    pb::StartHandover::Request start;
    start.set_is_rejoin(is_rejoin_);
    CO_ASSIGN_OR_RETURN(const auto started, co_await client_.call_site<pb::StartHandover>(start));
    handover_id_ = started.handover_id();
  }
  pb::AdvanceHandover::Request request;
  request.set_handover_id(*handover_id_);
  request.set_is_rejoin(is_rejoin_);
  request.set_is_not_restored(is_not_restored_);
  CO_ASSIGN_OR_RETURN(const auto response, co_await client_.call_site<pb::AdvanceHandover>(request));
  if (response.blockers().empty()) co_return response.peer_error();
  for (const Blocker& blocker : response.blockers()) {
    if (blocker.cause() != Blocker::CAUSE_OTHER_HISTORY) continue;
    if (!is_rejoin_) {
      co_return make_error(ErrorCode::kConflict,
                           "dataset {} has been staged or has diverged; run `paldera admin cancel-switch`, finish or "
                           "reconcile it, and switch again",
                           blocker.dataset_path());
    }
    // The merge of the parent must come first, because it creates this dataset's entry with its mode and owner.
    if (has_ancestor_with_open_files(response, blocker.dataset_path())) continue;
    if (!has_recorded_move_targets_) CO_RETURN_IF_ERROR(co_await record_move_targets(client_));
    has_recorded_move_targets_ = true;
    CO_ASSIGN_OR_RETURN(auto outcome, co_await run_reconciliation(client_, blocker.dataset_path(), [](const auto&) {}));
    if (observe_merge_) co_await observe_merge_(blocker.dataset_path(), std::move(outcome));
  }
  co_return describe_blockers(response);
}

}  // namespace paldera
