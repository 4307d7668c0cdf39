#include "metadata/service/draft_leases.h"

#include "base/checksum.h"
#include "metadata/service/authorization.h"
#include "metadata/service/close_waits.h"
#include "metadata/service/draft_scan.h"
#include "metadata/service/staging_maintenance.h"
#include "metadata/state/file_content.h"
#include "metadata/state/limits.h"
#include "metadata/state/site_role_checks.h"

namespace paldera::metadata {
namespace {

constexpr int kMaxRenewalCount = 65536;

// The result is valid only if the draft does not change meanwhile, which the state machine checks.
Task<Checksum> compute_draft_checksum(const ShardSession& session, const pb::DraftRecord& draft) {
  Checksum checksum = 0;
  std::uint64_t offset = 0;
  for (std::size_t extent_count = kMaxStepItemCount; extent_count == kMaxStepItemCount;) {
    extent_count = 0;
    scan_extent_list(session.get_state(), draft.list_id(), offset, [&](const pb::Extent& extent) {
      checksum = extend_checksum_with_zeros(checksum, extent.file_offset() - offset);
      checksum = combine_checksums(checksum, extent.data_checksum(), extent.length());
      offset = get_extent_end(extent);
      return ++extent_count < kMaxStepItemCount;
    });
    co_await yield_execution();
  }
  co_return extend_checksum_with_zeros(checksum, draft.size() - offset);
}

// By the shard clock, which never steps. A draft from before format 3 has only a wall time.
Duration get_draft_age(const ShardSession& session, const pb::DraftRecord& draft) {
  if (draft.change_clock_ns() != 0) return Duration(session.get_shard_clock_ns()) - Duration(draft.change_clock_ns());
  return session.get_clock().get_wall_time() - WallTime(Duration(draft.change_unix_ns()));
}

pb::Operation make_expiry(std::uint64_t draft_id, const pb::DraftRecord& draft) {
  pb::Operation operation;
  pb::Operation::ExpireDraft& expiry = *operation.mutable_expire_draft();
  expiry.set_draft_id(draft_id);
  expiry.set_list_id(draft.list_id());
  expiry.set_change_count(draft.change_count());
  return operation;
}

// The files can no longer be closed at this site, and the handover waits for their recovery.
bool is_handing_over(const ShardSession& session) {
  return session.get_view().get_map().role_state().handover_id() != 0;
}

bool is_dataset_diverged(const ShardSession& session, std::string_view dataset_path) {
  const std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  return record && is_diverged(session.get_role(), &*record);
}

void end_open_file_leases(ShardSession& session) {
  for (auto& [draft_id, renewal_time] : session.draft_renewal_times) {
    const auto draft = read_record<pb::DraftRecord>(session.get_state(), make_key(Table::kDraft, draft_id));
    if (draft && (draft->kind() == pb::DRAFT_KIND_ACKNOWLEDGED || draft->kind() == pb::DRAFT_KIND_STAGED)) {
      renewal_time = std::min(renewal_time, session.get_clock().get_time() - 2 * kDraftLease);
    }
  }
}

}  // namespace

Task<void> DraftLeases::start_stored_leases() {
  co_await scan_drafts(session_.get_state(), [this](std::uint64_t draft_id, std::string_view /*value*/) {
    session_.draft_renewal_times.try_emplace(draft_id, session_.get_clock().get_time());
    session_.draft_usage.record_draft_change(draft_id);
  });
}

Task<std::optional<pb::Operation>> DraftLeases::prepare_expiry(std::uint64_t draft_id) {
  const Clock& clock = session_.get_clock();
  const auto renewal = session_.draft_renewal_times.find(draft_id);
  if (renewal == session_.draft_renewal_times.end() || clock.get_time() - renewal->second < kDraftLease)
    co_return std::nullopt;
  const auto draft = read_record<pb::DraftRecord>(session_.get_state(), make_key(Table::kDraft, draft_id));
  if (!draft) co_return std::nullopt;
  if (draft->kind() == pb::DRAFT_KIND_MULTIPART && get_draft_age(session_, *draft) < kMultipartLifetime) {
    renewal->second = clock.get_time();
    co_return std::nullopt;
  }
  // If this site was rolled back, the replica may have the complete file, which a reconciliation returns to its name.
  const bool may_keep_name = keeps_names_ && draft->has_seal();
  if (may_keep_name && session_.get_history_gate().get_history_wait(session_.get_shard_id())) co_return std::nullopt;
  pb::Operation operation = make_expiry(draft_id, *draft);
  operation.mutable_expire_draft()->set_keeps_name(may_keep_name &&
                                                   !is_dataset_diverged(session_, draft->dataset_path()));
  if (draft->kind() == pb::DRAFT_KIND_ACKNOWLEDGED)
    operation.mutable_expire_draft()->set_checksum(co_await compute_draft_checksum(session_, *draft));
  co_return operation;
}

Task<Status> DraftLeases::expire_drafts(Deadline deadline) {
  const TimePoint now = session_.get_clock().get_time();
  // Writers could not renew while this process was paused, so the leases then start again.
  const std::optional<TimePoint> previous_time = std::exchange(last_check_time_, now);
  if (previous_time && now - *previous_time > kDraftLease / 2) {
    for (auto& [draft_id, renewal_time] : session_.draft_renewal_times) renewal_time = now;
  }
  if (!previous_time) co_await start_stored_leases();

  if (is_handing_over(session_)) static_cast<void>(co_await wait_for_closes_in_trees(session_, {std::string("/")}));
  if (is_handing_over(session_)) end_open_file_leases(session_);

  std::vector<std::uint64_t> due_ids;
  for (const auto& [draft_id, renewal_time] : session_.draft_renewal_times) {
    if (now - renewal_time >= kDraftLease) due_ids.push_back(draft_id);
  }
  co_return co_await expire_due_drafts(std::move(due_ids), CommandPriority::kMaintenance, deadline);
}

Task<Status> DraftLeases::expire_due_drafts(std::vector<std::uint64_t> due_ids, CommandPriority priority,
                                            Deadline deadline) {
  std::vector<pb::Operation> operations;
  for (std::size_t index = 0; index < due_ids.size(); ++index) {
    if (auto operation = co_await prepare_expiry(due_ids[index])) operations.push_back(std::move(*operation));
    if ((index + 1) % kMaxStepItemCount != 0 && index + 1 < due_ids.size()) continue;
    CO_RETURN_IF_ERROR(session_.check_active());
    CO_RETURN_IF_ERROR(co_await session_.submit_operations(std::exchange(operations, {}), priority, deadline));
    co_await yield_execution();
  }
  co_return Status{};
}

Task<Status> discard_purged_uploads(ShardSession& session, std::string dataset_path, Deadline deadline) {
  // An upload continues in a dataset that S3 removed with its last object.
  const auto is_removed = [&] {
    const std::optional<pb::DatasetRecord> dataset = session.read_dataset(dataset_path);
    return dataset && !is_live_dataset(*dataset) && !dataset->removal_requires_implicit();
  };
  const std::string end_key = get_prefix_end(make_key(Table::kDraft));
  for (std::string begin_key = make_key(Table::kDraft); !begin_key.empty() && is_removed();) {
    std::vector<pb::Operation> operations;
    std::size_t scanned_count = 0;
    const auto visit_draft = [&](std::string_view key, std::string_view value) {
      if (++scanned_count > kMaxStepItemCount) {
        begin_key = key;
        return false;
      }
      const auto draft = parse_record<pb::DraftRecord>(value);
      key.remove_prefix(1);
      if (draft.kind() == pb::DRAFT_KIND_MULTIPART && draft.dataset_path() == dataset_path) {
        operations.push_back(make_expiry(take_key_integer(key), draft));
      }
      return true;
    };
    session.get_state().scan_range(std::exchange(begin_key, {}), end_key, visit_draft);
    if (!operations.empty()) {
      CO_RETURN_IF_ERROR(
          co_await session.submit_operations(std::move(operations), CommandPriority::kMaintenance, deadline));
    }
    co_await yield_execution();
    CO_RETURN_IF_ERROR(session.check_active());
  }
  co_return Status{};
}

Task<Result<pb::RenewDrafts::Response>> serve_renew_drafts(ShardSession& session, const CallContext& call,
                                                           pb::RenewDrafts::Request request) {
  if (const int count = request.draft_ids_size() + request.read_versions_size(); count > kMaxRenewalCount) {
    co_return make_error(ErrorCode::kLimitExceeded, "the request has {} draft_ids and read_versions; the limit is {}",
                         count, kMaxRenewalCount);
  }
  // A renewal at a deposed leader would let the lease run out at its successor.
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  for (const pb::StagedVersion& version : request.read_versions()) renew_read_lease(session, *call.principal, version);
  std::set<std::uint64_t> ended_ids;
  std::set<std::string> ended_datasets;
  for (const std::uint64_t draft_id : request.draft_ids()) {
    const auto draft = read_record<pb::DraftRecord>(session.get_state(), make_key(Table::kDraft, draft_id));
    if (!draft || draft->key_id() != get_key_id(*call.principal)) continue;
    session.draft_renewal_times[draft_id] =
        session.get_clock().get_time() - (request.ends_leases() ? kDraftLease : Duration{});
    if (!request.ends_leases()) continue;
    ended_ids.insert(draft_id);
    ended_datasets.insert(draft->dataset_path());
  }
  // Before the response, so that a wait for the replica site that follows a failed close covers the recovered file.
  CO_RETURN_IF_ERROR(
      co_await DraftLeases(session, request.keeps_names())
          .expire_due_drafts({ended_ids.begin(), ended_ids.end()}, CommandPriority::kUserMaintenance, call.deadline));
  const TimePoint now = session.get_clock().get_time();
  const Deadline recovery_deadline = now + std::min(session.get_failure_timeout(), (call.deadline - now) / 2);
  for (const std::string& path : ended_datasets) {
    while (!session.read_dataset(path).value_or(pb::DatasetRecord{}).deferred_recoveries().empty() &&
           co_await session.wait_for_dataset_change(path, recovery_deadline)) {
    }
  }
  co_return pb::RenewDrafts::Response{};
}

}  // namespace paldera::metadata
