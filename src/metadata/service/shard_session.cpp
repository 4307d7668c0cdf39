#include "metadata/service/shard_session.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "metadata/state/dataset_origin.h"
#include "metadata/state/limits.h"
#include "metadata/state/staged_reader.h"
#include "rpc/conversions.h"
#include "topology/beamline_depths.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

// Leaves space for the header of the command and the framing of its operations.
constexpr std::size_t kMaxOperationBytesPerCommand = kMaxCommandBytes - 4 * kKiB;
constexpr int kMaxOperationsPerCommand = 256;

static_assert(kMaxMutationBytes < kMaxOperationBytesPerCommand);

}  // namespace

ShardSession::ShardSession(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring,
                           std::shared_ptr<ShardLeader> leader, const ReadObserver& read_observer,
                           const ProposalTable& proposal_table, ReadScheduler& read_scheduler,
                           HistoryGate& history_gate, std::function<TimePoint()> get_last_ingest_time)
    : deletion_pacer(runtime.clock, std::move(get_last_ingest_time)),
      sealed_drafts(runtime.clock),
      move_index(*this, read_scheduler),
      lost_segments(runtime.clock, view, read_scheduler),
      short_segments(runtime.clock, read_scheduler),
      runtime_(runtime),
      server_id_(server_id),
      view_(view),
      key_ring_(key_ring),
      leader_(std::move(leader)),
      read_observer_(read_observer),
      proposal_table_(proposal_table),
      read_scheduler_(read_scheduler),
      history_gate_(history_gate),
      initial_shard_(read_shard()),
      start_time_(get_clock().get_time()),
      leadership_id_(runtime.random.generate_uint64() | 1) {
  scan_prefix(get_state(), make_key(Table::kOpenSegment), {}, [&](std::string_view key, std::string_view) {
    const std::uint64_t segment_id = take_key_integer(key);
    if (const std::optional<pb::SegmentRecord> record = read_segment(segment_id)) {
      open_segments[segment_id] = {record->dataset_path(), start_time_, start_time_, record->writer_client_id() != 0};
    }
    return true;
  });
}

pb::SiteRole ShardSession::get_role() const {
  const pb::ClusterMap& map = view_.get_map();
  return map.version() >= initial_shard_.map_version() ? map.role() : initial_shard_.role();
}

std::uint64_t ShardSession::get_shard_clock_ns() const {
  return initial_shard_.clock_ns() + (get_clock().get_time() - start_time_).count();
}

pb::ShardRecord ShardSession::read_shard() const {
  return read_record<pb::ShardRecord>(get_state(), make_key(Table::kShard)).value_or(pb::ShardRecord{});
}

bool ShardSession::is_staging_dataset(std::string_view path) const {
  const std::optional<pb::DatasetRecord> record = read_dataset(path);
  return record && serves_staged_entries(*record, get_role());
}

std::optional<pb::DatasetRecord> ShardSession::read_dataset(std::string_view path) const {
  auto record = read_record<pb::DatasetRecord>(get_state(), make_key(Table::kDataset, path));
  if (!record) return record;
  const pb::DatasetOrigin& known = view_.get_map().role_state().dataset_origin();
  const pb::DatasetOrigin& stored = initial_shard_.dataset_origin();
  apply_dataset_origin(known.serial() >= stored.serial() ? known : stored, *record);
  return record;
}

std::optional<pb::SegmentRecord> ShardSession::read_segment(std::uint64_t segment_id) const {
  return read_record<pb::SegmentRecord>(get_state(), make_key(Table::kSegment, segment_id));
}

Status ShardSession::check_active() const {
  if (!has_ended_ && leader_->is_active()) return {};
  return make_error(ErrorCode::kNotLeader, "server {} no longer leads shard {}", server_id_, get_shard_id());
}

Status ShardSession::check_dataset_path(std::string_view dataset_path) const {
  RETURN_IF_ERROR(validate_path(dataset_path));
  if (get_directory_dataset(get_settings(), dataset_path) != dataset_path) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a dataset; it lies inside the dataset '{}'",
                      dataset_path, get_directory_dataset(get_settings(), dataset_path));
  }
  if (get_dataset_shard(get_settings(), dataset_path) == get_shard_id()) return {};
  return make_error(ErrorCode::kInvalidArgument, "dataset '{}' is not in shard {}", dataset_path, get_shard_id());
}

void ShardSession::report_read(const Principal& principal, std::string_view dataset_path) const {
  if (read_observer_ && !principal.is_server()) read_observer_(dataset_path);
}

Task<Status> ShardSession::wait_for_read_turn(const CallContext& call, ReadClass read_class,
                                              ReadScheduler::Position position) const {
  co_await read_scheduler_.wait_for_turn(read_class, call.principal->get_access_key(), position);
  CO_RETURN_IF_ERROR(check_active());
  if (get_clock().get_time() < call.deadline && !call.is_caller_disconnected()) co_return Status{};
  co_return make_error(ErrorCode::kTimeout, "shard {} did not serve the read before its deadline", get_shard_id());
}

pb::MetadataCommand ShardSession::make_command(std::uint64_t key_id) const {
  pb::MetadataCommand command;
  command.set_format_version(get_format_version());
  command.set_time_unix_ns(to_unix_nanoseconds(get_clock().get_wall_time()));
  command.set_clock_ns(get_shard_clock_ns());
  command.set_map_version(view_.get_map().version());
  command.set_role(view_.get_map().role());
  if (const pb::RoleState& state = view_.get_map().role_state(); state.has_dataset_origin()) {
    *command.mutable_dataset_origin() = state.dataset_origin();
  }
  if (command.format_version() >= 3) *command.mutable_beamline_depths() = extract_beamline_depths(get_settings());
  command.set_key_id(key_id);
  command.set_leadership_id(leadership_id_);
  command.set_history_retention_ns(get_settings().history_retention_ns());
  return command;
}

Task<Result<std::vector<pb::OperationOutcome>>> ShardSession::submit_operations(std::vector<pb::Operation> operations,
                                                                                CommandPriority priority,
                                                                                Deadline deadline,
                                                                                std::uint64_t key_id) {
  std::vector<pb::Operation*> pointers;
  pointers.reserve(operations.size());
  for (pb::Operation& operation : operations) pointers.push_back(&operation);
  pb::CommandOutcome outcomes;
  CO_RETURN_IF_ERROR(co_await commit_operations(pointers, priority, deadline, key_id, outcomes));
  co_return std::vector<pb::OperationOutcome>(std::move_iterator(outcomes.mutable_outcomes()->begin()),
                                              std::move_iterator(outcomes.mutable_outcomes()->end()));
}

Task<Status> ShardSession::commit_operations(std::span<pb::Operation* const> operations, CommandPriority priority,
                                             Deadline deadline, std::uint64_t key_id, pb::CommandOutcome& outcomes) {
  if (priority == CommandPriority::kIngest) {
    read_scheduler_.record_ingest();
    deletion_pacer.record_ingest();
  }
  std::vector<Task<Result<std::string>>> submissions;
  for (std::size_t index = 0; index < operations.size();) {
    pb::MetadataCommand command = make_command(key_id);
    for (std::size_t size_bytes = 0; index < operations.size(); ++index) {
      size_bytes += operations[index]->ByteSizeLong();
      const bool is_full =
          size_bytes > kMaxOperationBytesPerCommand || command.operations_size() == kMaxOperationsPerCommand;
      if (is_full && !command.operations().empty()) break;
      command.mutable_operations()->UnsafeArenaAddAllocated(operations[index]);
    }
    submissions.push_back(leader_->submit_command(command.SerializeAsString(), priority, deadline));
    // The command only borrows its operations.
    command.mutable_operations()->UnsafeArenaExtractSubrange(0, command.operations_size(), nullptr);
  }
  for (const Result<std::string>& reply : co_await wait_for_all(std::move(submissions))) {
    CO_RETURN_IF_ERROR(reply);
    CHECK(merge_stored_message(*reply, outcomes));
  }
  co_return Status{};
}

Task<Result<pb::OperationOutcome>> ShardSession::submit_operation(pb::Operation operation, CommandPriority priority,
                                                                  Deadline deadline, std::uint64_t key_id) {
  std::vector<pb::Operation> operations;
  operations.push_back(std::move(operation));
  CO_ASSIGN_OR_RETURN(auto outcomes, co_await submit_operations(std::move(operations), priority, deadline, key_id));
  CO_RETURN_IF_ERROR(from_proto(outcomes.front().result().status()));
  co_return std::move(outcomes.front());
}

Task<bool> ShardSession::wait_while_active(Condition& condition, Deadline deadline) {
  if (!check_active().is_ok()) co_return false;
  const bool is_notified = co_await get_clock().wait_for_notification(condition, deadline);
  co_return is_notified&& check_active().is_ok();
}

Task<Status> ShardSession::wait_for_map_version(std::uint64_t min_map_version, Deadline deadline) {
  while (view_.get_map().version() < min_map_version) {
    if (!co_await get_clock().wait_for_notification(view_.get_map_change_condition(), deadline)) {
      co_return make_error(ErrorCode::kTimeout, "the leader of shard {} has no cluster map of version {}",
                           get_shard_id(), min_map_version);
    }
  }
  co_return Status{};
}

Task<bool> ShardSession::wait_for_dataset_change(std::string dataset_path, Deadline deadline) {
  const auto waiters = dataset_waiters_.try_emplace(std::move(dataset_path)).first;
  ++waiters->second.waiter_count;
  const ScopeExit unregister([&] {
    if (--waiters->second.waiter_count == 0) dataset_waiters_.erase(waiters);
  });
  co_return co_await wait_while_active(waiters->second.condition, deadline);
}

Task<bool> ShardSession::wait_for_new_backlog(Deadline deadline) {
  return wait_while_active(backlog_condition_, deadline);
}

void ShardSession::notify_dataset_waiters(std::string_view dataset_path) {
  const auto waiters = dataset_waiters_.find(dataset_path);
  if (waiters != dataset_waiters_.end()) waiters->second.condition.notify_all();
}

void ShardSession::record_effects(const CommandEffects& effects) {
  sealed_drafts.record_effects(effects);
  move_index.record_effects(effects);
  lost_segments.record_effects(effects);
  short_segments.record_effects(effects);
  for (const auto& [draft_id, exists] : effects.changed_drafts) {
    draft_usage.record_draft_change(draft_id);
    if (exists) {
      draft_renewal_times[draft_id] = get_clock().get_time();
    } else {
      draft_renewal_times.erase(draft_id);
    }
  }
  for (const std::string& dataset_path : effects.changed_datasets) {
    proposal_usage.record_dataset_change(dataset_path);
    diverged_backlog.record_dataset_change(dataset_path);
    notify_dataset_waiters(dataset_path);
  }
  if (effects.has_new_backlog) backlog_condition_.notify_all();
}

void ShardSession::end_session() {
  has_ended_ = true;
  sealed_drafts.end_leadership();
  for (auto& [path, waiters] : dataset_waiters_) waiters.condition.notify_all();
  backlog_condition_.notify_all();
}

}  // namespace paldera::metadata
