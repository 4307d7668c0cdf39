#include "client/dataset_appender.h"

#include <cmath>

#include "io/io_loops.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// Shorter than the age at which the leader seals a segment without commits, so that idle segments are passed on.
constexpr Duration kIdleTimeout = 1s;
// Capability is requested for about this much time at the recent write rate.
constexpr Duration kLookaheadDuration = 200ms;
constexpr std::uint64_t kMaxInFlightBytes = 4 * kMiB;
// With I/O loops a stream is several times faster, and needs more to cover the same latency.
constexpr std::uint64_t kMaxParallelInFlightBytes = 8 * kMiB;
// Appends below this size are limited in number, so rows that arrive meanwhile share the next one.
constexpr std::uint64_t kSmallAppendBytes = 32 * kKiB;
constexpr int kMaxSmallAppendCount = 2;
// How long kFull is retried for a new file, and for one that already has durable rows (I12).
constexpr Duration kFullTimeout = 5s;
constexpr Duration kMidFileFullTimeout = 30s;

// The leader answers kTimeout while admission control delays a request. An unreachable leader uses up the deadline.
template <typename Response>
bool is_throttled(const Result<Response>& response, TimePoint now, Deadline deadline) {
  return response.has_error(ErrorCode::kTimeout) && now < deadline;
}

}  // namespace

DatasetAppender::DatasetAppender(RowStore& store, std::string dataset_path)
    : store_(store),
      site_(store.site_),
      dataset_path_(std::move(dataset_path)),
      beamline_progress_time_(store.progress_times_[std::string(get_beamline_name(dataset_path_))]) {
  window_sender_.send_appends = [this] {
    send_appends();
    wake_up();
  };
}

void DatasetAppender::enqueue_row(const std::shared_ptr<PendingRow>& row) {
  last_activity_time_ = site_.get_clock().get_time();
  if (!row->submission_time) row->submission_time = last_activity_time_;
  if (std::exchange(row->is_queued, true)) return;
  const QueuedRow queued{row, row->encoded.get_cell_size()};
  queue_.insert(row->failure_count > 0 ? queue_.begin() : queue_.end(), queued);
  queued_bytes_ += queued.cell_size;
  wake_up();
}

void DatasetAppender::retry_row(const std::shared_ptr<PendingRow>& row, const Error& error) {
  const TimePoint now = site_.get_clock().get_time();
  last_activity_time_ = now;
  stall_log_.begin_wait(row->submission_time.value_or(now));
  stall_log_.record_failure(error);
  if (!record_failure(*row, error, now)) return;
  earliest_open_time_ = std::max(earliest_open_time_, now + get_retry_delay(row->failure_count));
  enqueue_row(row);
}

bool DatasetAppender::record_failure(PendingRow& row, const Error& error, TimePoint attempt_time) {
  if (row.failure_count++ == 0) row.first_failure_time = attempt_time;
  const TimePoint now = site_.get_clock().get_time();
  Duration timeout = site_.get_options().operation_timeout;
  if (error.code == ErrorCode::kFull)
    timeout = std::min(timeout, row.continues_file ? kMidFileFullTimeout : kFullTimeout);
  // The time between two failures may have been spent in throttling, so a few failures never end a row.
  constexpr std::uint32_t kMinFailureCount = 5;
  TimePoint start_time = row.failure_count < kMinFailureCount ? attempt_time : row.first_failure_time;
  // While the dataset's other rows are stored, these errors come from the wait behind them.
  if (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kSealed) {
    start_time = std::max(start_time, last_store_time_);
  }
  if (now - start_time < timeout) return true;
  row.status = error;
  row.on_change(row);
  return false;
}

void DatasetAppender::handle_append_end(bool is_acknowledged) {
  if (is_acknowledged) {
    last_store_time_ = beamline_progress_time_ = site_.get_clock().get_time();
    store_.log_stall(dataset_path_, "were", stall_log_.end_wait(beamline_progress_time_, true));
  }
  wake_up();
}

void DatasetAppender::retire_segments() {
  if (queue_.empty()) {
    requests_.cancel_tasks();
    is_opening_ = false;
    extending_segment_ = nullptr;
  }
  for (std::shared_ptr<SegmentWriter>* segment : {&current_segment_, &next_segment_}) {
    if (*segment) std::exchange(*segment, nullptr)->retire_segment(false);
  }
  wake_up();
}

Task<void> DatasetAppender::run_until_idle() {
  Clock& clock = site_.get_clock();
  while (true) {
    send_appends();
    request_capacity();
    const bool is_busy = !queue_.empty() || (current_segment_ && current_segment_->get_in_flight_bytes() > 0);
    if (is_busy) {
      last_activity_time_ = clock.get_time();
      stall_log_.begin_wait(last_activity_time_);
      const bool awaits_shard = is_opening_ || extending_segment_ != nullptr;
      store_.log_stall(
          dataset_path_,
          awaits_shard ? "are waiting for the shard, and have been" : "are waiting for chunk servers, and have been",
          stall_log_.take_ongoing_report(last_activity_time_));
      co_await clock.wait_for_notification(changed_, stall_log_.get_report_time());
      continue;
    }
    store_.log_stall(dataset_path_, "were", stall_log_.end_wait(clock.get_time(), false));
    if (clock.get_time() >= last_activity_time_ + kIdleTimeout) break;
    co_await clock.wait_for_notification(changed_, last_activity_time_ + kIdleTimeout);
  }
  retire_segments();
}

// Drops rows that were abandoned, have failed, or were stored by a late acknowledgement.
std::shared_ptr<PendingRow> DatasetAppender::find_first_row() {
  for (; !queue_.empty(); pop_row()) {
    std::shared_ptr<PendingRow> row = queue_.front().row.lock();
    if (row && !row->is_stored() && row->status.is_ok()) return row;
  }
  return nullptr;
}

void DatasetAppender::pop_row() {
  if (const std::shared_ptr<PendingRow> row = queue_.front().row.lock()) row->is_queued = false;
  queued_bytes_ -= queue_.front().cell_size;
  queue_.pop_front();
}

void DatasetAppender::select_segment(const PendingRow* next_row) {
  const auto has_room = [&](const SegmentWriter& segment) {
    return next_row == nullptr || segment.get_unsent_bytes(*next_row) <= segment.get_free_bytes();
  };
  if (!current_segment_) current_segment_ = std::move(next_segment_);
  while (current_segment_ && (!current_segment_->is_usable() || !has_room(*current_segment_))) {
    current_segment_->retire_segment(true);
    current_segment_ = std::exchange(next_segment_, nullptr);
  }
}

void DatasetAppender::send_appends() {
  const bool has_io_loops = site_.get_runtime().io_loops.get_loop_count() > 0;
  const std::uint64_t max_in_flight_bytes = has_io_loops ? kMaxParallelInFlightBytes : kMaxInFlightBytes;
  while (true) {
    std::shared_ptr<PendingRow> row = find_first_row();
    select_segment(row.get());
    if (!row || !current_segment_ || current_segment_->get_in_flight_bytes() >= max_in_flight_bytes) return;
    const std::uint64_t cell_size = row->encoded.get_cell_size();
    if (current_segment_->get_unsent_bytes(*row) < cell_size ||
        (is_last_grant_partial_ && current_segment_->get_granted_bytes() < cell_size)) {
      if (!send_row_part(row)) return;
      continue;
    }
    const bool is_small = queued_bytes_ < kSmallAppendBytes;
    if (is_small && current_segment_->get_small_append_count() >= kMaxSmallAppendCount) return;

    const std::uint64_t limit = std::min(current_segment_->get_granted_bytes(), kMaxCellBytes);
    if (cell_size > limit || !try_take_turn()) return;
    RowList rows;
    std::uint64_t length = 0;
    for (; row && length + row->encoded.get_cell_size() <= limit; row = find_first_row()) {
      last_cell_size_ = row->encoded.get_cell_size();
      length += last_cell_size_;
      rows.push_back(std::move(row));
      pop_row();
    }
    current_segment_->append_rows(rows, is_small);
    const TimePoint now = site_.get_clock().get_time();
    recent_bytes_ *=
        std::exp(-to_seconds(now - std::exchange(last_append_time_, now)) / to_seconds(kLookaheadDuration));
    recent_bytes_ += static_cast<double>(length);
  }
}

bool DatasetAppender::send_row_part(const std::shared_ptr<PendingRow>& row) {
  if (current_segment_->get_granted_bytes() == 0 || current_segment_->get_in_flight_bytes() > 0 || !try_take_turn() ||
      !current_segment_->append_row_part(row)) {
    return false;
  }
  pop_row();
  return true;
}

// An occasional writer gets none, because unused capability counts against its beamline's share.
std::uint64_t DatasetAppender::get_lookahead_bytes() const {
  const auto recent_bytes = static_cast<std::uint64_t>(recent_bytes_);
  const bool is_streaming =
      recent_bytes > 2 * last_cell_size_ && site_.get_clock().get_time() < last_append_time_ + kLookaheadDuration;
  return is_streaming ? std::min(recent_bytes, site_.get_settings().chunk_size_bytes()) : 0;
}

void DatasetAppender::request_capacity() {
  const std::uint64_t lookahead_bytes = get_lookahead_bytes();
  const std::uint64_t low_watermark = queued_bytes_ + lookahead_bytes / 2;
  const std::uint64_t high_watermark = queued_bytes_ + lookahead_bytes;
  const std::uint64_t free_bytes = current_segment_ ? current_segment_->get_free_bytes() : 0;
  if (current_segment_ && extending_segment_ != current_segment_.get()) {
    const std::uint64_t granted_bytes = current_segment_->get_granted_bytes();
    if (granted_bytes < std::min(low_watermark, free_bytes)) {
      extending_segment_ = current_segment_.get();
      const std::shared_ptr<PendingRow> row = queue_.empty() ? nullptr : queue_.front().row.lock();
      const std::uint64_t row_bytes = row ? current_segment_->get_unsent_bytes(*row) : 0;
      requests_.spawn_task(extend_segment(current_segment_, row_bytes - std::min(row_bytes, granted_bytes),
                                          std::min(high_watermark, free_bytes) - granted_bytes));
    }
  }
  // The next segment is opened only once the current one is fully granted: under throttling it would expire unused.
  const bool needs_segment = current_segment_
                                 ? free_bytes < low_watermark && current_segment_->get_granted_bytes() >= free_bytes
                                 : !queue_.empty();
  if (needs_segment && !next_segment_ && !is_opening_) {
    is_opening_ = true;
    const std::uint64_t cell_size = queue_.empty() ? last_cell_size_ : queue_.front().cell_size;
    requests_.spawn_task(open_next_segment(cell_size, high_watermark - free_bytes));
  }
}

Task<void> DatasetAppender::open_next_segment(std::uint64_t minimum_length, std::uint64_t requested_length) {
  Clock& clock = site_.get_clock();
  if (clock.get_time() < earliest_open_time_) co_await clock.sleep_until(earliest_open_time_);
  const pb::OpenSegment::Request request = store_.make_open_request(dataset_path_, minimum_length, requested_length);
  while (true) {
    const TimePoint request_time = clock.get_time();
    const Deadline deadline = site_.get_operation_deadline();
    Duration admission_delay{};
    auto segment = co_await store_.open_segment(request, deadline, admission_delay);
    const bool was_throttled = is_throttled(segment, clock.get_time(), deadline);
    stall_log_.record_shard_request(request_time, was_throttled ? Duration::max() : admission_delay,
                                    beamline_progress_time_, clock.get_time());
    if (was_throttled) {
      if (!find_first_row()) break;
      continue;
    }
    if (segment.is_ok()) {
      next_segment_ = *std::move(segment);
      is_last_grant_partial_ = next_segment_->get_granted_bytes() < minimum_length;
      request_failure_count_ = 0;
    } else {
      co_await handle_request_failure(segment.get_error(), request_time);
    }
    break;
  }
  is_opening_ = false;
  wake_up();
}

// Any failure but throttling abandons the segment. If the cause persists, opening the next one reports it.
Task<void> DatasetAppender::extend_segment(std::shared_ptr<SegmentWriter> segment, std::uint64_t minimum_length,
                                           std::uint64_t requested_length) {
  pb::ExtendSegment::Request request;
  request.set_shard_id(site_.get_shard_id(dataset_path_));
  *request.mutable_capability() = segment->get_capability();
  request.set_minimum_length(minimum_length);
  request.set_requested_length(requested_length);
  request.set_is_relocation(site_.get_options().is_relocation);
  const TimePoint request_time = site_.get_clock().get_time();
  const Deadline deadline = site_.get_operation_deadline();
  auto response = co_await site_.get_router().call_leader<pb::ExtendSegment>(request, deadline);
  const bool was_throttled = is_throttled(response, site_.get_clock().get_time(), deadline);
  const Duration admission_delay = response.is_ok() ? Duration(response->admission_delay_ns()) : Duration{};
  stall_log_.record_shard_request(request_time, was_throttled ? Duration::max() : admission_delay,
                                  beamline_progress_time_, site_.get_clock().get_time());
  if (response.is_ok() && response->capability().end_offset() > request.capability().end_offset()) {
    is_last_grant_partial_ = response->capability().end_offset() < request.capability().end_offset() + minimum_length;
    segment->set_capability(std::move(*response->mutable_capability()));
  } else if (!was_throttled) {
    if (!response.is_ok()) stall_log_.record_failure(response.get_error());
    segment->retire_segment(true);
    if (site_.get_clock().get_time() >= deadline && !response.is_ok()) {
      co_await handle_request_failure(response.get_error(), request_time);
    }
  }
  if (extending_segment_ == segment.get()) extending_segment_ = nullptr;
  wake_up();
}

Task<void> DatasetAppender::handle_request_failure(Error error, TimePoint request_time) {
  const bool is_retryable = is_transient(error.code) || error.code == ErrorCode::kFull ||
                            error.code == ErrorCode::kSealed || error.code == ErrorCode::kConflict;
  // While the current segment has space, a failed prefetch fails no row.
  select_segment(nullptr);
  stall_log_.record_failure(error);
  for (const QueuedRow& queued : queue_) {
    const std::shared_ptr<PendingRow> row = queued.row.lock();
    if (current_segment_ || !row || row->is_stored() || !row->status.is_ok()) continue;
    if (is_retryable) {
      record_failure(*row, error, request_time);
    } else {
      row->status = error;
      row->on_change(*row);
    }
  }
  co_await site_.get_clock().sleep_for(get_retry_delay(++request_failure_count_ + 1));
}

}  // namespace paldera
