#include "repair/shard_reconciler.h"

#include <algorithm>

#include "base/log.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxQueuedPageCount = 16;
constexpr std::uint64_t kMaxSerialStep = std::uint64_t{1} << 32;

// Every report costs an append to the shard log, so created and drained chunks wait for others.
constexpr Duration kRoutineBatchDelay = 250ms;
constexpr Duration kUrgentBatchDelay = 10ms;
constexpr int kRecheckFailureTimeouts = 4;
// The period of the full comparison grows with the chunk count: one hour for 1.2 million chunks.
constexpr Duration kMinComparisonPeriod = 1min;
constexpr Duration kComparisonPeriodPerChunk = 3ms;

}  // namespace

ShardReconciler::ShardReconciler(const ReconcilerContext& context, ShardId shard_id, Semaphore& comparison_permits)
    : context_(context),
      clock_(context.runtime.clock),
      shard_id_(shard_id),
      queries_(context.runtime.clock, context.view, context.router, shard_id),
      page_size_(queries_.get_page_size()),
      comparison_permits_(comparison_permits),
      comparison_time_(clock_.get_time()) {}

void ShardReconciler::add_changed_chunk(ChunkId chunk_id) {
  if (changed_chunks_.size() >= kMaxQueuedPageCount * page_size_) {
    needs_comparison_ = true;
    request_comparison();
    return;
  }
  changed_chunks_.insert(chunk_id);
  const std::optional<LocalChunk> chunk = context_.chunk_store.find_chunk(chunk_id);
  const bool is_routine = chunk && !chunk->is_damaged && (chunk->is_sealed || chunk->accepts_appends);
  schedule_batch(is_routine && changed_chunks_.size() < page_size_ ? kRoutineBatchDelay : kUrgentBatchDelay);
}

void ShardReconciler::schedule_batch(Duration delay) {
  if (clock_.get_deadline(delay) >= batch_time_) return;
  batch_time_ = clock_.get_deadline(delay);
  work_available_.notify_all();
}

void ShardReconciler::request_comparison() {
  comparison_time_ = clock_.get_time();
  work_available_.notify_all();
}

void ShardReconciler::handle_device_change() {
  ++device_change_count_;
  schedule_batch(Duration::zero());
  request_comparison();
}

Task<void> ShardReconciler::run_loop() {
  while (true) {
    collect_due_work();
    if (changed_chunks_.empty()) {
      flushed_change_count_ = device_change_count_;
      batch_time_ = kNoDeadline;
    }
    if (clock_.get_time() < batch_time_ && !comparison_permit_) {
      const Deadline comparison_time = comparison_cursor_ ? kNoDeadline : comparison_time_;
      co_await clock_.wait_for_notification(work_available_, std::min({batch_time_, recheck_time_, comparison_time}));
      continue;
    }
    const Status status = co_await run_step();
    if (!status.is_ok()) {
      comparison_permit_ = {};
      log_debug("reconciliation of shard_id={} will be retried: {}", shard_id_, status.get_error().message);
      co_await clock_.sleep_for(context_.view.get_failure_timeout() / 2);
    }
  }
}

void ShardReconciler::collect_due_work() {
  const TimePoint now = clock_.get_time();
  if (now >= recheck_time_) {
    absent_chunks_.clear();
    for (const ChunkId& chunk_id : std::exchange(recheck_chunks_, {})) {
      if (!context_.chunk_store.find_chunk(chunk_id)) absent_chunks_.insert(chunk_id);
      add_changed_chunk(chunk_id);
    }
    recheck_time_ = kNoDeadline;
  }
  if (now >= comparison_time_ && !comparison_cursor_) {
    comparison_cursor_ = SegmentId{};
    compared_chunk_count_ = 0;
    comparison_time_ = kNoDeadline;
  }
  if (comparison_cursor_ && !comparison_permit_ && permit_request_.get_task_count() == 0) {
    permit_request_.spawn_task(acquire_comparison_permit());
  }
}

// A task of its own, so that changed chunks are reported meanwhile.
Task<void> ShardReconciler::acquire_comparison_permit() {
  comparison_permit_ = co_await comparison_permits_.acquire_permit();
  work_available_.notify_all();
}

Task<Status> ShardReconciler::run_step() {
  // An empty report with a higher serial invalidates the unresolved one, so the table that is read next stays true.
  if (has_unresolved_report_) CO_RETURN_IF_ERROR(co_await send_reports({}));
  if (!changed_chunks_.empty()) CO_RETURN_IF_ERROR(co_await examine_changed_chunks());
  if (comparison_permit_) CO_RETURN_IF_ERROR(co_await compare_next_page());
  co_return Status{};
}

Task<Status> ShardReconciler::examine_changed_chunks() {
  std::vector<ChunkId> chunk_ids;
  while (!changed_chunks_.empty() && chunk_ids.size() < page_size_) {
    chunk_ids.push_back(changed_chunks_.extract(changed_chunks_.begin()).value());
  }
  const std::uint64_t change_count = changed_chunks_.empty() ? device_change_count_ : flushed_change_count_;
  if (changed_chunks_.empty()) batch_time_ = kNoDeadline;
  const Status status = co_await examine_chunks(chunk_ids);
  if (status.is_ok()) {
    flushed_change_count_ = change_count;
  } else {
    changed_chunks_.insert(chunk_ids.begin(), chunk_ids.end());
    schedule_batch(Duration::zero());
  }
  co_return status;
}

Task<Result<std::vector<ShardReconciler::Finding>>> ShardReconciler::evaluate_chunks(
    const std::vector<ChunkId>& chunk_ids) {
  std::vector<SegmentId> segment_ids;
  std::set<ChunkId> absent_ids;
  segment_ids.reserve(chunk_ids.size());
  for (const ChunkId& chunk_id : chunk_ids) {
    segment_ids.push_back(chunk_id.segment_id);
    if (!context_.chunk_store.find_chunk(chunk_id)) absent_ids.insert(chunk_id);
  }
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await queries_.get_segments(std::move(segment_ids)));

  std::vector<Finding> findings;
  findings.reserve(chunk_ids.size());
  for (const ChunkId& chunk_id : chunk_ids) {
    findings.push_back(evaluate_chunk(chunk_id, lookup.find_segment(chunk_id.segment_id),
                                      lookup.removed_segment_ids.contains(chunk_id.segment_id)));
    // A chunk that was created during the lookup may be newer than the shard's answer.
    const bool may_be_explained = absent_ids.contains(chunk_id) || lookup.may_lack_removal_record(chunk_id.segment_id);
    ChunkAction& action = findings.back().verdict.action;
    if (action == ChunkAction::kQuarantine && may_be_explained) action = ChunkAction::kRecheckLater;
  }
  co_return findings;
}

Task<Status> ShardReconciler::examine_chunks(const std::vector<ChunkId>& chunk_ids) {
  CO_ASSIGN_OR_RETURN(std::vector<Finding> findings, co_await evaluate_chunks(chunk_ids));
  co_return co_await apply_findings(std::move(findings));
}

Task<Result<std::uint64_t>> ShardReconciler::release_quarantined_chunks(std::vector<ChunkId> chunk_ids) {
  CO_ASSIGN_OR_RETURN(const std::vector<Finding> findings, co_await evaluate_chunks(chunk_ids));
  std::uint64_t released_count = 0;
  for (const Finding& finding : findings) {
    const ChunkAction action = finding.verdict.action;
    if (action == ChunkAction::kQuarantine || action == ChunkAction::kDelete) {
      CO_RETURN_IF_ERROR(co_await context_.chunk_store.delete_chunk(finding.chunk_id));
      ++released_count;
    }
    context_.quarantine.remove_chunk(finding.chunk_id);
  }
  co_return released_count;
}

Task<Status> ShardReconciler::compare_next_page() {
  const SegmentId cursor = comparison_cursor_.value_or(SegmentId{});
  CO_ASSIGN_OR_RETURN(const auto response, co_await queries_.list_segments(context_.server_id, cursor));

  std::set<ChunkId> listed_chunks;
  std::vector<Finding> findings;
  for (const pb::Segment& segment : response.segments()) {
    for (int index = 0; index < segment.chunks_size(); ++index) {
      const pb::ChunkLocation& location = segment.chunks(index);
      if (ServerId{location.server_id()} != context_.server_id) continue;
      const ChunkId chunk_id{SegmentId{segment.segment_id()}, static_cast<std::uint32_t>(index), location.generation()};
      listed_chunks.insert(chunk_id);
      findings.push_back(evaluate_chunk(chunk_id, &segment, false));
    }
  }
  CO_RETURN_IF_ERROR(co_await apply_findings(std::move(findings)));

  const std::optional<SegmentId> next_cursor = get_next_cursor(response);
  const SegmentId last_id =
      next_cursor.value_or(make_data_segment_id(shard_id_, (std::uint64_t{1} << kSegmentSerialBits) - 1));
  const SegmentId first_id =
      cursor == SegmentId{} ? make_data_segment_id(shard_id_, 0) : SegmentId{to_integer(cursor) + 1};
  CO_RETURN_IF_ERROR(co_await examine_unlisted_chunks(first_id, last_id, listed_chunks));
  compared_chunk_count_ += listed_chunks.size();
  comparison_cursor_ = last_id;
  if (!next_cursor) finish_comparison();
  co_return Status{};
}

Task<Status> ShardReconciler::examine_unlisted_chunks(SegmentId first_id, SegmentId last_id,
                                                      const std::set<ChunkId>& listed_chunks) {
  ChunkId cursor{first_id};
  while (cursor.segment_id <= last_id) {
    const std::vector<LocalChunk> chunks = context_.chunk_store.list_chunks(cursor, page_size_);
    if (chunks.empty()) break;
    std::vector<ChunkId> unlisted_chunks;
    for (const LocalChunk& chunk : chunks) {
      if (chunk.chunk_id.segment_id <= last_id && !listed_chunks.contains(chunk.chunk_id)) {
        unlisted_chunks.push_back(chunk.chunk_id);
      }
    }
    if (!unlisted_chunks.empty()) CO_RETURN_IF_ERROR(co_await examine_chunks(unlisted_chunks));
    cursor = chunks.back().chunk_id;
    ++cursor.generation;
  }
  co_return Status{};
}

void ShardReconciler::finish_comparison() {
  context_.quarantine.remove_absent_chunks(shard_id_, context_.chunk_store);
  comparison_cursor_.reset();
  comparison_permit_ = {};
  const bool was_requested_again = comparison_time_ != kNoDeadline;
  if (was_requested_again) return;
  needs_comparison_ = false;
  const auto chunk_count =
      static_cast<std::int64_t>(compared_chunk_count_ * context_.view.get_settings().shard_count());
  const Duration period = std::max(kMinComparisonPeriod, kComparisonPeriodPerChunk * chunk_count);
  const double jitter = 0.5 + context_.runtime.random.generate_fraction();
  comparison_time_ = clock_.get_deadline(from_seconds(to_seconds(period) * jitter));
}

ShardReconciler::Finding ShardReconciler::evaluate_chunk(ChunkId chunk_id, const pb::Segment* segment,
                                                         bool is_segment_removed) {
  const ChunkObservation observation{.server_id = context_.server_id,
                                     .chunk_id = chunk_id,
                                     .segment = segment,
                                     .is_segment_removed = is_segment_removed,
                                     .local_chunk = context_.chunk_store.find_chunk(chunk_id),
                                     .is_under_repair = context_.is_under_repair(chunk_id.segment_id),
                                     .was_absent_before = absent_chunks_.contains(chunk_id)};
  return {chunk_id, compare_chunk(observation), segment != nullptr ? segment->length() : 0};
}

Task<Status> ShardReconciler::apply_findings(std::vector<Finding> findings) {
  pb::ReportChunks::Request request;
  for (const Finding& finding : findings) {
    update_quarantine(finding);
    if (finding.verdict.report) *request.add_reports() = *finding.verdict.report;
  }
  if (!request.reports().empty()) CO_RETURN_IF_ERROR(co_await send_reports(std::move(request)));

  std::vector<Task<Status>> actions;
  for (Finding& finding : findings) {
    if (finding.verdict.report && finding.verdict.report->seals_segment()) {
      add_changed_chunk(finding.chunk_id);
    } else if (finding.verdict.action == ChunkAction::kRecheckLater) {
      recheck_later(finding.chunk_id);
    } else if (finding.verdict.action != ChunkAction::kNone && finding.verdict.action != ChunkAction::kQuarantine) {
      actions.push_back(apply_action(std::move(finding)));
    }
  }
  co_await wait_for_all(std::move(actions));
  co_return Status{};
}

Task<Status> ShardReconciler::apply_action(Finding finding) {
  Status status;
  if (finding.verdict.action == ChunkAction::kSeal) {
    status = co_await context_.chunk_store.seal_chunk(finding.chunk_id, finding.segment_length);
  } else if (finding.verdict.action == ChunkAction::kDelete) {
    status = co_await context_.chunk_store.delete_chunk(finding.chunk_id);
  } else {
    status = co_await queries_.abort_repair(finding.chunk_id);
    if (status.is_ok()) add_changed_chunk(finding.chunk_id);
  }
  if (!status.is_ok()) recheck_later(finding.chunk_id);
  co_return status;
}

Task<Status> ShardReconciler::send_reports(pb::ReportChunks::Request request) {
  // The wall clock only saves a round trip after a restart: the shard's reply corrects a serial that is too low.
  const auto wall_time_ns = static_cast<std::uint64_t>(to_unix_nanoseconds(clock_.get_wall_time()));
  report_serial_ = std::max(report_serial_ + 1, wall_time_ns);
  request.set_server_id(to_integer(context_.server_id));
  request.set_report_serial(report_serial_);
  has_unresolved_report_ = true;
  CO_ASSIGN_OR_RETURN(const auto response, co_await queries_.call_leader<pb::ReportChunks>(request));
  if (response.highest_report_serial() > report_serial_) {
    // A delayed report of an earlier process may have the next serial, and a reply with that serial would look like
    // the acknowledgement of this process's report.
    report_serial_ = response.highest_report_serial() + context_.runtime.random.generate_below(kMaxSerialStep);
    co_return make_error(ErrorCode::kConflict, "report_serial={} is not above highest_report_serial={}",
                         request.report_serial(), response.highest_report_serial());
  }
  has_unresolved_report_ = false;
  co_return Status{};
}

void ShardReconciler::update_quarantine(const Finding& finding) {
  const std::optional<LocalChunk> chunk = finding.verdict.action == ChunkAction::kQuarantine
                                              ? context_.chunk_store.find_chunk(finding.chunk_id)
                                              : std::nullopt;
  if (chunk) {
    context_.quarantine.add_chunk(*chunk);
  } else {
    context_.quarantine.remove_chunk(finding.chunk_id);
  }
}

void ShardReconciler::recheck_later(ChunkId chunk_id) {
  if (recheck_chunks_.empty()) {
    recheck_time_ = clock_.get_deadline(kRecheckFailureTimeouts * context_.view.get_failure_timeout());
  }
  // The periodic comparison finds the chunks that exceed the bound.
  if (recheck_chunks_.size() < kMaxQueuedPageCount * page_size_ / 2) recheck_chunks_.insert(chunk_id);
}

}  // namespace paldera
