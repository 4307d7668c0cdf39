#include "metadata/service/mutate_method.h"

#include <algorithm>
#include <set>

#include "base/format_version.h"
#include "metadata/service/ancestor_access.h"
#include "metadata/service/authorization.h"
#include "metadata/service/close_waits.h"
#include "metadata/service/draft_leases.h"
#include "metadata/service/entry_audit.h"
#include "metadata/service/file_writers.h"
#include "metadata/service/identity_checks.h"
#include "metadata/service/lease_checks.h"
#include "metadata/service/lost_row_checks.h"
#include "metadata/service/mutation_validation.h"
#include "metadata/service/proposal_checks.h"
#include "metadata/service/staging_maintenance.h"
#include "metadata/state/limits.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/move_key.h"
#include "metadata/state/mutations.h"
#include "rpc/conversions.h"
#include "security/audit_log.h"
#include "topology/datasets.h"
#include "topology/lock_claim_names.h"
#include "topology/name_deadline.h"

namespace paldera::metadata {
namespace {

constexpr int kMaxMutationsPerRequest = 4096;

bool starts_file(const pb::Mutation& mutation) {
  const pb::WriteFile& write = mutation.write_file();
  if (mutation.has_open_staged_file()) return true;
  return mutation.has_write_file() &&
         (write.creates_draft() || (write.draft_id() == 0 && write.part_draft_ids().empty()));
}

// A finish makes each hard link a file.
bool adds_file(const pb::Mutation& mutation) { return starts_file(mutation) || mutation.has_make_hard_link(); }

// A restore needs no space, but counts towards quotas. An admin key restores the sources of lost moves at any quota.
bool is_restore_with_quota(const ShardSession& session, const Principal& principal, const pb::Mutation& mutation) {
  return mutation.has_restore_file() && has_restore_refusals(session.get_format_version()) &&
         !principal.has_permission(pb::PERMISSION_ADMIN, get_target_path(mutation));
}

bool creates_dataset_entry(const pb::Mutation& mutation) {
  const pb::WriteFile& write = mutation.write_file();
  if (write.claims_path() && is_lock_claim_path(mutation.dataset_path(), write.path())) return false;
  if (mutation.has_write_file()) return write.creates_parents() || !write.publishes();
  return mutation.has_restore_file() || mutation.make_directory().creates_parents() ||
         mutation.open_staged_file().creates_parents();
}

bool carries_format_2_content(const pb::Mutation& mutation) {
  const pb::ApplyEvent& event = mutation.apply_event();
  return mutation.has_reserve_rows() || !event.extents().empty() || !event.part_draft_ids().empty();
}

bool needs_staging(const pb::Mutation& mutation) {
  const pb::WriteFile& write = mutation.write_file();
  return mutation.has_stage_dataset() || mutation.has_open_staged_file() || mutation.has_make_hard_link() ||
         write.draft_kind() == pb::DRAFT_KIND_STAGED || write.relocated_staged_id() != 0;
}

// Log pressure must not delay what frees space.
bool is_ingest(const pb::Mutation& mutation) {
  return mutation.has_write_file() || mutation.has_make_directory() || mutation.has_make_symlink() ||
         mutation.has_rename() || mutation.has_set_attributes() || mutation.apply_event().draft_id() != 0 ||
         carries_format_2_content(mutation) || needs_staging(mutation);
}

// Empty for a mutation that the audit log does not record.
std::string_view get_audit_action(const pb::Mutation& mutation) {
  if (mutation.has_delete_file()) return "DeleteFile";
  if (mutation.has_remove_directory()) return "RemoveDirectory";
  if (mutation.has_restore_file()) return "RestoreFile";
  if (mutation.has_purge_files()) return "PurgeFiles";
  return mutation.has_record_lost_file() ? "RecordLostFile" : "";
}

// Entries with large attributes would exceed a frame. The caller repeats the mutations, and gets their outcomes (I9).
void limit_response_size(pb::Mutate::Response& response) {
  constexpr std::size_t kMaxResponseBytes = 8 * kMiB;
  for (std::size_t size_bytes = 0; pb::MutationResult & result : *response.mutable_results()) {
    if ((size_bytes += result.ByteSizeLong()) <= kMaxResponseBytes) continue;
    result.Clear();
    *result.mutable_status() =
        to_proto(Status(Error{ErrorCode::kUnavailable, "the outcome did not fit into the response"}));
  }
}

class MutateCall {
 public:
  MutateCall(ShardSession& session, DatasetLifecycle& lifecycle, const CallContext& call, pb::Mutate::Request& request,
             std::vector<pb::WriteRefusal> refusals)
      : session_(session),
        lifecycle_(lifecycle),
        call_(call),
        principal_(*call.principal),
        audit_log_(*call.audit_log),
        deadline_(call.deadline),
        request_(request),
        refusals_(std::move(refusals)) {
    name_deadline_ = get_name_deadline(session.get_clock().get_time(), deadline_, session.get_failure_timeout());
  }

  Task<Result<std::string>> run_call() {
    Result<std::string> response = co_await apply_mutations();
    if (!audit_records_.empty()) co_await audit_log_.append_lines(std::move(audit_records_));
    co_return response;
  }

 private:
  template <typename Message>
  Message& create_message() {
    return *google::protobuf::Arena::CreateMessage<Message>(request_.GetArena());
  }

  Task<Result<std::string>> apply_mutations() {
    std::vector<int> pending_indexes = co_await admit_mutations();
    if (!principal_.is_server()) {
      pending_indexes = co_await wait_for_earlier_closes(session_, request_, std::move(pending_indexes), response_);
    }
    const Deadline pacing_deadline = session_.deletion_pacer.get_pacing_deadline(deadline_);
    while (!pending_indexes.empty()) {
      const std::size_t max_count = co_await wait_for_turn(pending_indexes, pacing_deadline);
      // Its caller may have repeated it elsewhere and continued. Only a mutation that has begun goes on.
      if (call_.is_caller_disconnected()) {
        std::erase_if(pending_indexes, [&](int index) { return !started_indexes_.contains(index); });
        if (pending_indexes.empty()) co_return Error{ErrorCode::kUnavailable, "the caller has disconnected"};
      }
      const auto end = pending_indexes.begin() + static_cast<int>(std::min(max_count, pending_indexes.size()));
      const std::vector<int> submitted_indexes(pending_indexes.begin(), end);
      pending_indexes.erase(pending_indexes.begin(), end);
      auto& outcomes = create_message<pb::CommandOutcome>();
      CO_RETURN_IF_ERROR(co_await submit_mutations(submitted_indexes, outcomes));
      for (int position = 0; const int index : submitted_indexes) {
        CO_ASSIGN_OR_RETURN(const bool is_final,
                            co_await handle_outcome(index, *outcomes.mutable_outcomes(position++)));
        if (is_final) {
          audit_mutation(index);
        } else {
          pending_indexes.push_back(index);
        }
      }
    }
    limit_response_size(response_);
    co_return response_.SerializeAsString();
  }

  // Returns how many of the mutations may be submitted. Only a request that has nothing but deletions is paced.
  Task<std::size_t> wait_for_turn(const std::vector<int>& indexes, Deadline pacing_deadline) {
    DeletionPacer& pacer = session_.deletion_pacer;
    const auto is_deletion = [&](int index) { return request_.mutations(index).has_delete_file(); };
    const auto continues_purge = [&](int index) {
      return request_.mutations(index).has_purge_files() && started_indexes_.contains(index);
    };
    if (std::ranges::all_of(indexes, is_deletion))
      co_return co_await pacer.wait_for_turn(indexes.size(), pacing_deadline);
    if (std::ranges::all_of(indexes, continues_purge)) {
      co_await pacer.wait_for_whole_command(indexes.size() * kMaxStepItemCount, pacing_deadline);
    }
    co_return indexes.size();
  }

  void audit_mutation(int index) {
    const pb::Mutation& mutation = request_.mutations(index);
    const std::string_view action = get_audit_action(mutation);
    if (action.empty() || response_.results(index).is_waiting_for_name()) return;
    std::string subject = get_target_path(mutation);
    if (mutation.has_record_lost_file()) subject += fmt::format(" file_id={}", mutation.record_lost_file().file_id());
    audit_records_ += format_audit_record(principal_, action, subject, from_proto(response_.results(index).status()));
  }

  Status check_mutation(pb::Mutation& mutation) {
    if (mutation.dataset_path() != checked_dataset_path_) {
      RETURN_IF_ERROR(session_.check_dataset_path(mutation.dataset_path()));
      checked_dataset_path_ = mutation.dataset_path();
    }
    RETURN_IF_ERROR(normalize_mutation(session_.get_settings(), mutation));
    if (mutation.has_mark_history() && session_.get_format_version() < 2) {
      return Error{ErrorCode::kUnsupportedVersion, "a history mark needs format 2 on every server of the site"};
    }
    if (carries_format_2_content(mutation) && session_.get_format_version() < 2) {
      return Error{ErrorCode::kUnsupportedVersion, "reserved rows and replicated parts need format 2 on every server"};
    }
    if (needs_staging(mutation) && session_.get_format_version() < 2) {
      return Error{ErrorCode::kUnsupportedVersion, "a staging dataset needs format 2 on every server of the site"};
    }
    if (!mutation.acknowledge_events().missing_file_ids().empty() &&
        session_.get_format_version() < kMissingFileFormatVersion) {
      return Error{ErrorCode::kUnsupportedVersion, "missing_file_ids needs format 4 on every server of the site"};
    }
    if (mutation.has_record_move_target() && session_.get_format_version() < kRecordMoveTargetFormatVersion) {
      return Error{ErrorCode::kUnsupportedVersion, "RecordMoveTarget needs format 6 on every server of the site"};
    }
    // `admin declare-primary-lost` restores the entries of datasets.
    if (mutation.make_directory().restores_access() && !principal_.is_server() &&
        !(session_.get_role() == pb::SITE_ROLE_PROMOTED && principal_.has_permission(pb::PERMISSION_ADMIN, "/"))) {
      return Error{ErrorCode::kPermissionDenied,
                   "only servers, and admin keys at a promoted site, may set restores_access"};
    }
    RETURN_IF_ERROR(authorize_mutation(principal_, mutation));
    if (mutation.has_write_file()) {
      RETURN_IF_ERROR(authorize_file_write(principal_, session_.get_settings(), mutation.dataset_path()));
    }
    return {};
  }

  // The modification time of a dataset's root is compared with the times of that dataset's changes.
  Task<Status> add_child_time(pb::Mutation& mutation) {
    pb::Mutation::SetAttributes& change = *mutation.mutable_set_attributes();
    change.clear_child_time_unix_ns();
    if (session_.get_format_version() < 4 || !change.attributes().has_modification_unix_ns() ||
        !is_shallow_dataset(session_.get_settings(), mutation.dataset_path())) {
      co_return Status{};
    }
    CO_ASSIGN_OR_RETURN(const std::int64_t time_unix_ns,
                        co_await lifecycle_.read_child_time(session_, change.path(), deadline_));
    change.set_child_time_unix_ns(time_unix_ns);
    co_return Status{};
  }

  Task<Status> add_entry_sequence(pb::Mutation& mutation) {
    pb::Mutation::RemoveDirectory& removal = *mutation.mutable_remove_directory();
    removal.clear_entry_sequence();
    if (session_.get_format_version() < 5 || removal.path() != mutation.dataset_path()) co_return Status{};
    CO_ASSIGN_OR_RETURN(const std::uint64_t sequence,
                        co_await lifecycle_.find_replaced_entry(session_, removal.path(), deadline_));
    removal.set_entry_sequence(sequence);
    co_return Status{};
  }

  // To a replicator, kDataLoss means that the peer cannot read the file. After this error it copies the file again.
  Task<Status> check_copied_rows(const pb::Mutation& mutation) {
    const Status status = co_await check_lost_rows(session_, call_, mutation);
    if (!status.has_error(ErrorCode::kDataLoss)) co_return status;
    co_return Error{ErrorCode::kUnavailable, status.get_error().message};
  }

  // Returns the indexes of the mutations to submit, and stores the errors of the others.
  Task<std::vector<int>> admit_mutations() {
    std::vector<int> indexes;
    std::string audited_dataset_path;
    std::map<std::string, Status> event_errors;  // By dataset: its later events must not be reported as a gap.
    for (pb::Mutation& mutation : *request_.mutable_mutations()) {
      Status status = check_mutation(mutation);
      if (status.is_ok() && !principal_.is_server() && mutation.dataset_path() != audited_dataset_path) {
        status = co_await audit_dataset_entries(session_, mutation.dataset_path(), deadline_);
        if (status.is_ok()) audited_dataset_path = mutation.dataset_path();
      }
      if (status.is_ok()) status = check_mutation_identities(session_, mutation);
      if (status.is_ok() && mutation.write_file().min_change_count() != 0) {
        status = co_await check_draft_is_current(session_, mutation.write_file(), deadline_);
      }
      if (status.is_ok() && (mutation.has_delete_file() || mutation.has_remove_directory()) &&
          principal_.has_permission(pb::PERMISSION_ADMIN, mutation.dataset_path())) {
        status = co_await force_finish(session_, mutation.dataset_path(), get_target_path(mutation), deadline_);
      }
      if (status.is_ok() && mutation.has_set_attributes()) status = co_await add_child_time(mutation);
      if (status.is_ok() && mutation.has_remove_directory()) status = co_await add_entry_sequence(mutation);
      if (status.is_ok() && mutation.has_apply_event() && session_.get_role() == pb::SITE_ROLE_REPLICA) {
        Status& dataset_status = event_errors[mutation.dataset_path()];
        if (dataset_status.is_ok() && !mutation.apply_event().ignores_dependency()) {
          dataset_status = co_await lifecycle_.wait_for_dependencies(session_, mutation.dataset_path(),
                                                                     mutation.apply_event().event(), deadline_);
        }
        status = dataset_status;
      }
      if (status.is_ok() && mutation.has_apply_event() && needs_lost_row_check(session_, mutation)) {
        Status& dataset_status = event_errors[mutation.dataset_path()];
        if (dataset_status.is_ok()) dataset_status = co_await check_copied_rows(mutation);
        status = dataset_status;
      }
      if (status.is_ok() && mutation.has_relocate_extents() && needs_lost_row_check(session_, mutation)) {
        status = co_await check_lost_rows(session_, call_, mutation);
      }
      if (status.is_ok()) indexes.push_back(response_.results_size());
      pb::MutationResult& result = *response_.add_results();
      if (!status.is_ok()) *result.mutable_status() = to_proto(status);
    }
    co_return indexes;
  }

  bool is_polling(const pb::Mutation& mutation) const { return polling_serials_.contains(mutation.request_serial()); }

  Task<Status> submit_mutations(const std::vector<int>& indexes, pb::CommandOutcome& outcomes) {
    std::vector<pb::Operation*> operations;
    const bool waits_for_name = session_.get_clock().get_time() < name_deadline_;
    const bool is_privileged = principal_.is_server() || principal_.has_permission(pb::PERMISSION_ADMIN, "/");
    CommandPriority priority = is_privileged ? CommandPriority::kMaintenance : CommandPriority::kUserMaintenance;
    for (const int index : indexes) {
      pb::Mutation& mutation = *request_.mutable_mutations(index);
      pb::Operation::ApplyMutation& operation =
          *operations.emplace_back(&create_message<pb::Operation>())->mutable_apply_mutation();
      if (const auto retry = retries_.find(index); retry != retries_.end()) operation = retry->second;
      operation.unsafe_arena_set_allocated_mutation(&mutation);  // Shared with the request, on the same arena.
      operation.set_is_admin(principal_.has_permission(pb::PERMISSION_ADMIN, mutation.dataset_path()));
      operation.set_is_server(principal_.is_server());
      operation.set_lacks_read_grant(session_.get_format_version() >= 4 &&
                                     !principal_.has_permission(pb::PERMISSION_READ, get_target_path(mutation)));
      operation.set_waits_for_name(is_polling(mutation) ||
                                   (waits_for_name && !expired_serials_.contains(mutation.request_serial())));
      if (!refusals_.empty() && adds_file(mutation)) {
        const bool is_staged = mutation.has_make_hard_link() || is_new_file_staged(session_, mutation.dataset_path());
        *operation.mutable_refusal() = to_proto(check_refusals(refusals_, get_target_path(mutation), is_staged));
      }
      const bool is_restore = is_restore_with_quota(session_, principal_, mutation);
      if (is_restore)
        *operation.mutable_refusal() = to_proto(check_beamline_quota(refusals_, get_target_path(mutation)));
      // As a refusal, so that the repetition of a committed write still gets its first outcome (I9).
      if (mutation.has_write_file() && needs_lost_row_check(session_, mutation)) {
        const Status status = co_await check_lost_rows(session_, call_, mutation);
        if (!status.has_error(ErrorCode::kDataLoss)) CO_RETURN_IF_ERROR(status);
        if (!status.is_ok()) *operation.mutable_refusal() = to_proto(status);
      }
      if (const Status status =
              check_proposal_accepts_mutation(session_, principal_, mutation, adds_file(mutation) || is_restore);
          !status.is_ok()) {
        *operation.mutable_refusal() = to_proto(status);
      }
      if (mutation.has_finish_dataset()) {
        const Status status = check_finish_backlog(session_, mutation.dataset_path());
        if (!status.is_ok()) *operation.mutable_refusal() = to_proto(status);
      }
      if (is_ingest(mutation)) priority = CommandPriority::kIngest;
    }
    co_return co_await session_.commit_operations(operations, priority, deadline_, get_key_id(principal_), outcomes);
  }

  // The result must not confirm a guess of the bytes of a file that the caller cannot read.
  void conceal_comparison(const pb::Mutation& mutation, pb::MutationResult& result) const {
    const std::string& path = get_target_path(mutation);
    if (!mutation.has_write_file()) {
      if (result.has_entry()) conceal_digests(session_, principal_, path, *result.mutable_entry());
    } else if (from_proto(result.status()).has_error(ErrorCode::kAlreadyExists) &&
               !principal_.has_permission(pb::PERMISSION_READ, path)) {
      result.mutable_status()->set_message(fmt::format("'{}' already exists", path));
    }
  }

  // Returns whether the mutation has its final result. An error ends the call, which the client then repeats.
  Task<Result<bool>> handle_outcome(int index, pb::OperationOutcome& outcome) {
    const pb::Mutation& mutation = request_.mutations(index);
    const std::string& dataset_path = mutation.dataset_path();
    pb::MutationResult& result = *response_.mutable_results(index);
    result = std::move(*outcome.mutable_result());
    // An outcome of format 1 disregards renames, restores and what lies below a directory.
    if (result.has_entry() && session_.get_format_version() < 2) {
      result.mutable_entry()->clear_is_remote_safe();
    }
    if (result.entry().is_remote_safe())
      apply_lease_state(get_lease_state(session_, principal_), *result.mutable_entry());
    conceal_comparison(mutation, result);
    if (const pb::WriteFile& write = mutation.write_file(); write.draft_id() != 0 && !write.publishes()) {
      result.set_draft_change_count(read_draft_change_count(session_, write.draft_id()).value_or(0));
    }
    // A staging dataset that is being finished has not ended yet, so the writer may keep its bytes.
    if (mutation.write_file().publishes() && !result.has_finished_duration_ns() &&
        from_proto(result.status()).has_error(ErrorCode::kDatasetFinished) && session_.get_format_version() >= 2) {
      result.set_finished_duration_ns(0);
    }
    Status status;
    if (outcome.blocker() == pb::BLOCKER_DATASET) {
      status = co_await ensure_dataset(mutation);
    } else if (outcome.blocker() == pb::BLOCKER_NAME) {
      result.set_is_waiting_for_name(is_polling(mutation));
      if (result.is_waiting_for_name()) co_return true;
      co_await wait_for_acknowledgement(dataset_path, outcome.awaited_sequence());
    } else if (outcome.blocker() == pb::BLOCKER_ANCESTORS) {
      CO_RETURN_IF_ERROR(co_await add_outer_ancestors(index, outcome.former_root_id()));
    } else if (outcome.blocker() == pb::BLOCKER_STEP_LIMIT) {
      started_indexes_.insert(index);
      retries_[index].set_prior_affected_count(result.affected_count());
      retries_[index].set_resume_path(outcome.resume_path());
    } else if (result.status().code() == 0 && mutation.remove_directory().path() == dataset_path) {
      status = co_await lifecycle_.complete_removal(session_, dataset_path, deadline_);
    } else if (result.status().code() == 0 && mutation.purge_files().path() == dataset_path) {
      status = co_await discard_purged_uploads(session_, dataset_path, deadline_);
    }
    if (status.is_ok()) co_return outcome.blocker() == pb::BLOCKER_NONE;
    if (is_transient(status.get_error().code)) co_return status.get_error();
    // The refusal is committed too, so that a duplicate of the request cannot succeed later (I9).
    *retries_[index].mutable_dataset_error() = to_proto(status);
    co_return outcome.blocker() == pb::BLOCKER_NONE;
  }

  Task<Status> ensure_dataset(const pb::Mutation& mutation) {
    if (mutation.has_restore_file()) {
      CO_RETURN_IF_ERROR(co_await lifecycle_.restore_former_entries(session_, principal_, mutation.dataset_path(),
                                                                    get_target_path(mutation), deadline_));
    }
    co_return co_await lifecycle_.ensure_dataset(
        session_, principal_, mutation.dataset_path(), creates_dataset_entry(mutation), deadline_,
        !principal_.is_server() || mutation.make_directory().checks_reservation(),
        mutation.has_restore_file() || mutation.make_directory().restores_access());
  }

  Task<Status> add_outer_ancestors(int index, std::uint64_t former_root_id) {
    const std::string& dataset_path = request_.mutations(index).dataset_path();
    const std::pair key(dataset_path, former_root_id);
    // A mutation that is blocked again had outdated ancestors.
    if (!outer_ancestors_.contains(key) || retries_[index].has_outer_ancestors()) {
      CO_ASSIGN_OR_RETURN(
          outer_ancestors_[key],
          co_await read_outer_ancestors(session_, lifecycle_.get_router(), dataset_path, former_root_id, deadline_));
    }
    *retries_[index].mutable_outer_ancestors() = outer_ancestors_.at(key);
    co_return Status{};
  }

  Task<void> wait_for_acknowledgement(std::string dataset_path, std::uint64_t sequence) {
    const auto is_acknowledged = [&] {
      const std::optional<pb::DatasetRecord> record = session_.read_dataset(dataset_path);
      return record && record->dataset().remote_safe_sequence() >= sequence;
    };
    while (!is_acknowledged() && co_await session_.wait_for_dataset_change(dataset_path, name_deadline_)) {
    }
  }

  ShardSession& session_;
  DatasetLifecycle& lifecycle_;
  const CallContext& call_;
  const Principal& principal_;
  AuditLog& audit_log_;
  Deadline deadline_;
  Deadline name_deadline_;
  pb::Mutate::Request& request_;
  std::vector<pb::WriteRefusal> refusals_;
  pb::Mutate::Response& response_ = create_message<pb::Mutate::Response>();
  const std::set<std::uint64_t> polling_serials_{request_.polling_request_serials().begin(),
                                                 request_.polling_request_serials().end()};
  const std::set<std::uint64_t> expired_serials_{request_.expired_request_serials().begin(),
                                                 request_.expired_request_serials().end()};
  std::string audit_records_;
  std::optional<std::string> checked_dataset_path_;
  std::map<int, pb::Operation::ApplyMutation> retries_;  // What a mutation's next attempt carries, by its index.
  std::set<int> started_indexes_;                        // Of the mutations that have committed one of several steps.
  std::map<std::pair<std::string, std::uint64_t>, pb::OuterAncestors> outer_ancestors_;  // By dataset and former root.
};

}  // namespace

Task<Result<std::string>> serve_mutate(ShardSession& session, DatasetLifecycle& lifecycle,
                                       AdmissionGate& admission_gate, const CallContext& call,
                                       pb::Mutate::Request& request) {
  CHECK(request.GetArena() != nullptr);
  if (request.mutations_size() > kMaxMutationsPerRequest) {
    co_return make_error(ErrorCode::kLimitExceeded, "the request has {} mutations; the limit is {}",
                         request.mutations_size(), kMaxMutationsPerRequest);
  }
  // Replication and relocation continue at a full site (I12).
  std::vector<pb::WriteRefusal> refusals;
  const auto may_be_refused = [](const pb::Mutation& mutation) {
    return adds_file(mutation) || mutation.has_restore_file();
  };
  if (!call.principal->is_server() && std::ranges::any_of(request.mutations(), may_be_refused)) {
    refusals =
        co_await admission_gate.list_refusals(kRefusalNoticeFactor * session.get_failure_timeout(), call.deadline);
  }
  MutateCall mutate_call(session, lifecycle, call, request, std::move(refusals));
  co_return co_await mutate_call.run_call();
}

}  // namespace paldera::metadata
