#include "client/segment_writer.h"

#include "base/log.h"
#include "base/scope_exit.h"

namespace paldera {
namespace {

constexpr Duration kKeepaliveInterval = 1s;

}  // namespace

PendingRow::~PendingRow() {
  for (const std::shared_ptr<SegmentWriter>& attempted : attempted_segments) attempted->remove_row();
}

// One append to each of the k+m chunks, at the same offset.
struct SegmentWriter::Append {
  struct Chunk {
    BufferList payload;
    Checksum checksum = 0;
    bool is_acknowledged = false;
    bool is_in_window = false;
  };

  explicit Append(AppendWindow& append_window) : window(append_window) {}
  ~Append() { leave_window(); }

  void leave_window(Chunk& chunk) {
    if (std::exchange(chunk.is_in_window, false)) window.release_bytes(length);
  }
  void leave_window() {
    for (Chunk& chunk : chunks) leave_window(chunk);
  }
  bool is_finished() const { return acknowledged_count == chunks.size() || error.has_value(); }

  AppendWindow& window;
  std::uint64_t window_bytes = 0;  // In use when it was sent, including its own.
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  bool is_small = false;
  bool ends_inside_row = false;
  std::vector<std::pair<std::weak_ptr<PendingRow>, std::uint64_t>> rows;  // With their chunk offsets.
  std::vector<Chunk> chunks;
  std::uint32_t failure_count = 0;  // The highest among its rows.
  TimePoint send_time;
  TimePoint acknowledgement_time;        // The latest.
  std::optional<TimePoint> median_time;  // When half of the chunks had acknowledged.
  std::size_t acknowledged_count = 0;
  std::optional<Error> error;
  Condition changed;
};

SegmentWriter::SegmentWriter(SiteConnection& site, ChunkServerHealth& health, RewritePolicy& rewrite_policy,
                             AppendWindow& window, const pb::OpenSegment::Request& request,
                             pb::SegmentLocation location, TimePoint request_time, Callbacks callbacks)
    : site_(site),
      health_(health),
      rewrite_policy_(rewrite_policy),
      window_(window),
      location_(std::move(location)),
      request_time_(request_time),
      callbacks_(std::move(callbacks)),
      next_offset_(location_.segment().length()),
      acknowledged_length_(next_offset_) {
  release_request_.set_shard_id(request.shard_id());
  release_request_.set_segment_id(get_segment_id());
  release_request_.set_client_id(request.client_id());
  release_request_.set_open_request_serial(request.request_serial());
}

ServerId SegmentWriter::get_server_id(std::uint32_t chunk_index) const {
  return ServerId{location_.segment().chunks(static_cast<int>(chunk_index)).server_id()};
}

std::uint64_t SegmentWriter::get_free_bytes() const {
  return std::max(site_.get_settings().chunk_size_bytes(), next_offset_) - next_offset_;
}

std::uint64_t SegmentWriter::get_granted_bytes() const {
  return std::max(get_capability().end_offset(), next_offset_) - next_offset_;
}

std::uint64_t SegmentWriter::get_unsent_bytes(const PendingRow& row) const {
  return row.encoded.get_cell_size() - (partial_row_.lock().get() == &row ? next_offset_ - partial_row_offset_ : 0);
}

bool SegmentWriter::is_usable() const {
  const TimePoint now = site_.get_clock().get_time();
  return !is_retired_ && std::ranges::none_of(location_.segment().chunks(), [&](const pb::ChunkLocation& chunk) {
    return health_.is_suspect(ServerId{chunk.server_id()}, now, request_time_ + 1ns);
  });
}

void SegmentWriter::append_rows(const RowList& rows, bool is_small) {
  partial_row_.reset();
  auto append = std::make_unique<Append>(window_);
  append->offset = next_offset_;
  append->is_small = is_small;
  append->chunks.resize(site_.get_code().get_total_count());
  for (const std::shared_ptr<PendingRow>& row : rows) {
    append->rows.emplace_back(row, next_offset_);
    append->failure_count = std::max(append->failure_count, row->failure_count);
    next_offset_ += row->encoded.get_cell_size();
    row->attempted_segments.push_back(shared_from_this());
  }
  append->length = next_offset_ - append->offset;
  for (std::size_t index = 0; Append::Chunk & chunk : append->chunks) {
    chunk.payload.reserve(rows.size());
    for (const std::shared_ptr<PendingRow>& row : rows) chunk.payload.push_back(row->encoded.cells[index]);
    // Many small cells are cheaper to copy than to send as separate buffers.
    if (rows.size() > 1 && append->length < rows.size() * kBlockSize) {
      chunk.payload = {concatenate_buffers(chunk.payload)};
      chunk.checksum = compute_checksum(chunk.payload.front());
    } else {
      for (const std::shared_ptr<PendingRow>& row : rows) {
        chunk.checksum =
            combine_checksums(chunk.checksum, row->encoded.cell_checksums[index], row->encoded.get_cell_size());
      }
    }
    ++index;
  }
  row_count_ += rows.size();
  small_append_count_ += is_small ? 1 : 0;
  start_append(std::move(append));
}

bool SegmentWriter::append_row_part(const std::shared_ptr<PendingRow>& row) {
  CHECK(get_in_flight_bytes() == 0);
  if (partial_row_.lock() != row) {
    partial_row_ = row;
    partial_row_offset_ = next_offset_;
    row->attempted_segments.push_back(shared_from_this());
    ++row_count_;
  }
  auto append = std::make_unique<Append>(window_);
  append->offset = next_offset_;
  append->length = std::min(get_unsent_bytes(*row), get_granted_bytes());
  append->ends_inside_row = append->length < get_unsent_bytes(*row);
  append->rows.emplace_back(row, partial_row_offset_);
  append->failure_count = row->failure_count;
  for (const Buffer& cell : row->encoded.cells) {
    const Buffer part = cell.get_slice(next_offset_ - partial_row_offset_, append->length);
    append->chunks.push_back({{part}, compute_checksum(part)});
  }
  next_offset_ += append->length;
  const bool is_last_part = !append->ends_inside_row;
  if (is_last_part) partial_row_.reset();
  start_append(std::move(append));
  return is_last_part;
}

void SegmentWriter::start_append(std::unique_ptr<Append> append) {
  // Rows for another site have passed a WanWindow.
  if (!site_.get_options().remote_site) {
    for (Append::Chunk& chunk : append->chunks) chunk.is_in_window = true;
    window_.acquire_bytes(append->length * append->chunks.size());
    append->window_bytes = window_.get_used_bytes();
  }
  appends_.spawn_task(run_append(std::move(append)));
}

Task<void> SegmentWriter::run_append(std::unique_ptr<Append> append) {
  append->send_time = site_.get_clock().get_time();
  TaskGroup calls;
  for (std::uint32_t index = 0; index < append->chunks.size(); ++index) {
    calls.spawn_task(send_chunk_append(*append, index));
  }
  co_await wait_for_acknowledgements(*append);
  append->leave_window();
  if (append->error) {
    fail_append(*append, *append->error);
  } else {
    complete_append(*append);
  }
  small_append_count_ -= append->is_small ? 1 : 0;
  callbacks_.on_append_end(!append->error);
  // The other chunks' responses tell whether their servers have failed too.
  co_await calls.join_tasks();
}

Task<void> SegmentWriter::send_chunk_append(Append& append, std::uint32_t chunk_index) {
  Append::Chunk& chunk = append.chunks[chunk_index];
  const ServerId server_id = get_server_id(chunk_index);
  pb::AppendChunk::Request request;
  request.mutable_chunk_id()->set_segment_id(get_segment_id());
  request.mutable_chunk_id()->set_index(chunk_index);
  request.mutable_chunk_id()->set_generation(location_.segment().chunks(static_cast<int>(chunk_index)).generation());
  request.set_offset(append.offset);
  request.set_checksum(chunk.checksum);
  *request.mutable_capability() = get_capability();
  const auto reply = co_await site_.get_rpc_client().call_with_payload<pb::AppendChunk>(
      server_id, request, {site_.get_operation_deadline(), Lane::kBulk, std::move(chunk.payload)});
  const TimePoint now = site_.get_clock().get_time();
  if (reply.is_ok()) {
    health_.record_response(server_id, now);
    if (append.median_time) rewrite_policy_.record_lag(server_id, now - *append.median_time, now);
    last_acknowledgement_time_ = append.acknowledgement_time = now;
    chunk.is_acknowledged = true;
    ++append.acknowledged_count;
  } else {
    const ErrorCode code = reply.get_error().code;
    if (is_transient(code) || code == ErrorCode::kFull || code == ErrorCode::kIoError) {
      health_.suspect_server(server_id, now);
    }
    if (!append.error) {
      append.error = add_context(reply.get_error(), "append to " + site_.get_server_name(server_id));
      // The shard has sealed and removed the segment. Callers would take kNotFound for a missing path.
      if (code == ErrorCode::kNotFound) append.error->code = ErrorCode::kSealed;
    }
  }
  if (!append.median_time && 2 * append.acknowledged_count >= append.chunks.size()) {
    append.median_time = now;
    window_.record_latency(append.length * append.chunks.size(), append.window_bytes, now - append.send_time);
    append.changed.notify_all();
  }
  append.leave_window(chunk);
  if (append.is_finished()) append.changed.notify_all();
}

Deadline SegmentWriter::get_straggler_deadline(const Append& append) const {
  // The transfer time on a WAN is unknown, and a repetition would share the link. Calls to a silent server still fail.
  if (!append.median_time && site_.get_options().remote_site) return kNoDeadline;
  const Duration failure_timeout = site_.get_view().get_failure_timeout();
  const int backoff_factor = 1 << std::min(append.failure_count / 2, 4U);
  // Even one append can take that long, if the uplink is very slow or shared with other clients.
  const Duration max_timeout = std::max(10 * failure_timeout, 3 * window_.get_last_latency());
  if (append.acknowledged_count == 0) {
    return std::max(append.send_time, last_acknowledgement_time_) + backoff_factor * max_timeout;
  }
  if (!append.median_time) {
    // A minority that has answered quickly, while the others answer nothing, shows a partition and not an overload.
    const Duration latency = append.acknowledgement_time - append.send_time;
    return get_silence_start(append, append.acknowledgement_time) +
           backoff_factor * std::clamp(10 * latency, failure_timeout, max_timeout);
  }
  const TimePoint now = site_.get_clock().get_time();
  if (const Deadline earliest = *append.median_time + rewrite_policy_.get_min_timeout(); now < earliest)
    return earliest;
  RewritePolicy::Stragglers stragglers{.median_latency = *append.median_time - append.send_time};
  for (std::uint32_t index = 0; index < append.chunks.size(); ++index) {
    if (append.chunks[index].is_acknowledged) continue;
    stragglers.server_ids.insert(get_server_id(index));
    stragglers.has_suspect |= health_.is_suspect(get_server_id(index), now, request_time_);
  }
  const Duration timeout = backoff_factor * rewrite_policy_.get_timeout(stragglers, now);
  // A server that still acknowledges other appends gets twice as long.
  return std::min(*append.median_time + timeout, get_silence_start(append, *append.median_time)) + timeout;
}

TimePoint SegmentWriter::get_silence_start(const Append& append, TimePoint earliest_time) const {
  TimePoint start_time = TimePoint::max();
  for (std::uint32_t index = 0; index < append.chunks.size(); ++index) {
    if (append.chunks[index].is_acknowledged) continue;
    start_time = std::min(start_time, health_.get_silence_start(get_server_id(index), earliest_time));
  }
  return start_time;
}

// After a timeout the rows are also sent elsewhere, and whichever attempt is acknowledged first stores them.
Task<void> SegmentWriter::wait_for_acknowledgements(Append& append) {
  Clock& clock = site_.get_clock();
  while (!append.is_finished()) {
    const Deadline deadline = get_straggler_deadline(append);
    if (clock.get_time() < deadline) {
      // The deadline can also move closer, and single acknowledgements do not notify.
      const Deadline review_time = clock.get_deadline(site_.get_view().get_failure_timeout() / 2);
      co_await clock.wait_for_notification(append.changed, std::min(deadline, review_time));
      continue;
    }
    // If this process was descheduled, the acknowledgements are waiting in its sockets.
    co_await clock.wait_for_notification(append.changed,
                                         clock.get_deadline(site_.get_view().get_failure_timeout() / 50));
    if (clock.get_time() >= get_straggler_deadline(append)) break;
  }
  if (append.is_finished()) co_return;
  std::string server_names;
  for (std::uint32_t index = 0; index < append.chunks.size(); ++index) {
    if (append.chunks[index].is_acknowledged) continue;
    const TimePoint now = clock.get_time();
    health_.suspect_server(get_server_id(index), now);
    if (append.median_time) rewrite_policy_.record_lag(get_server_id(index), now - *append.median_time, now);
    server_names += " " + site_.get_server_name(get_server_id(index));
  }
  // A dead server must not keep the window full.
  if (!append.median_time) window_.reset_limit();
  append.leave_window();
  rewrite_policy_.record_timeout(append.length, clock.get_time());
  fail_append(append, make_error(ErrorCode::kTimeout, "append not acknowledged after {:.3f} s by{}",
                                 to_seconds(clock.get_time() - append.send_time), server_names));
  while (!append.is_finished()) co_await append.changed.wait();
}

void SegmentWriter::fail_append(const Append& append, const Error& error) {
  if (!is_retired_) log_debug("abandoning segment {}: {}", SegmentId{get_segment_id()}, error.message);
  retire_segment(true);
  for (const auto& [weak_row, chunk_offset] : append.rows) {
    const std::shared_ptr<PendingRow> row = weak_row.lock();
    if (row && !row->is_stored() && (!row->is_queued || append.ends_inside_row) &&
        row->attempted_segments.back().get() == this) {
      callbacks_.on_row_failure(row, error);
    }
  }
}

void SegmentWriter::complete_append(const Append& append) {
  acknowledged_length_ = std::max(acknowledged_length_, append.offset + append.length);
  last_store_time_ = site_.get_clock().get_time();
  rewrite_policy_.record_acknowledgement(append.length);
  if (is_sealed_) return fail_append(append, {ErrorCode::kSealed, "the segment was sealed before the commit"});
  for (const auto& [weak_row, chunk_offset] : append.rows) {
    const std::shared_ptr<PendingRow> row = weak_row.lock();
    if (!row || row->is_stored()) continue;
    if (append.ends_inside_row) {
      row->stored_part_bytes = append.length * site_.get_code().get_data_count();
    } else {
      row->segment = this;
      row->wan_permit.reset();
      row->chunk_offset = chunk_offset;
      row->store_time = site_.get_clock().get_time();
    }
    row->on_change(*row);
  }
}

void SegmentWriter::retire_segment(bool seals) {
  is_retired_ = true;
  if (seals) release_request_.set_seals(true);
  became_releasable_.notify_all();
}

void SegmentWriter::mark_sealed() {
  is_sealed_ = true;
  retire_segment(true);
}

void SegmentWriter::remove_row() {
  if (--row_count_ == 0 && is_retired_) became_releasable_.notify_all();
}

// A row can take longer to cross a WAN or a slow uplink than the leader keeps a segment without commits open.
bool SegmentWriter::needs_keepalive() const {
  if (site_.get_options().remote_site) return row_count_ > 0;
  if (is_sealed_ || site_.get_clock().get_time() - last_store_time_ < kKeepaliveInterval) return false;
  return (row_count_ > 0 && get_in_flight_bytes() > 0) || (!is_retired_ && callbacks_.has_waiting_rows());
}

Task<void> SegmentWriter::send_keepalives() {
  Clock& clock = site_.get_clock();
  pb::ExtendSegment::Request request;
  request.set_shard_id(release_request_.shard_id());
  while (true) {
    co_await clock.sleep_for(kKeepaliveInterval);
    if (!needs_keepalive()) continue;
    *request.mutable_capability() = get_capability();
    const auto response =
        co_await site_.get_router().call_leader<pb::ExtendSegment>(request, site_.get_operation_deadline());
    // Waiting rows would otherwise cross the link only to be refused.
    if (!response.has_error(ErrorCode::kSealed) || is_retired_) continue;
    retire_segment(true);
    callbacks_.on_append_end(false);
  }
}

Task<void> SegmentWriter::run_until_released() {
  {
    TaskGroup keepalive_task;
    keepalive_task.spawn_task(send_keepalives());
    const ScopeExit cancel_appends([this] { appends_.cancel_tasks(); });
    while (!is_retired_ || row_count_ > 0) co_await became_releasable_.wait();
  }
  release_request_.set_length(acknowledged_length_);
  if (get_in_flight_bytes() > 0) release_request_.set_seals(true);
  // If this fails, the leader seals the segment by its age.
  (void)co_await site_.get_router().call_leader<pb::ReleaseSegment>(
      release_request_, site_.get_clock().get_deadline(6 * site_.get_view().get_failure_timeout()));
}

}  // namespace paldera
