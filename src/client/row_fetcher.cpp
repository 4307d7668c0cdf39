#include "client/row_fetcher.h"

#include "io/io_loops.h"

namespace paldera {
namespace {

using CellState = CellPlan::CellState;

struct ChecksummedCells {
  BufferList cells;
  std::vector<Checksum> checksums;
};

ChecksummedCells compute_cell_checksums(BufferList cells) {
  ChecksummedCells result{std::move(cells)};
  result.checksums.reserve(result.cells.size());
  for (const Buffer& cell : result.cells) result.checksums.push_back(compute_checksum(cell));
  return result;
}

}  // namespace

RowFetcher::RowFetcher(ReadContext& context, const pb::SegmentLocation& location,
                       std::span<const pb::Extent* const> extents, std::uint64_t begin_offset, std::uint64_t end_offset,
                       FetchMode mode)
    : context_(context),
      location_(location),
      extents_(extents),
      begin_offset_(begin_offset),
      end_offset_(end_offset),
      mode_(mode),
      plan_(make_plan()),
      cells_(extents.size(), BufferList(context.site.get_code().get_total_count())) {}

CellPlan::Range RowFetcher::get_byte_range(const pb::Extent& extent) const {
  return {static_cast<std::uint32_t>(std::max(begin_offset_, extent.file_offset()) - extent.file_offset()),
          static_cast<std::uint32_t>(std::min<std::uint64_t>(end_offset_ - extent.file_offset(), extent.length()))};
}

CellPlan::Range RowFetcher::get_cell_range(const pb::Extent& extent) const {
  const CellPlan::Range bytes = get_byte_range(extent);
  return {bytes.begin / extent.cell_size(),
          static_cast<std::uint32_t>(divide_rounding_up(bytes.end, extent.cell_size()))};
}

CellPlan RowFetcher::make_plan() const {
  using enum CellPlan::ChunkRank;
  std::vector<CellPlan::Range> needed_cells;
  for (const pb::Extent* extent : extents_) needed_cells.push_back(get_cell_range(*extent));
  const TimePoint now = context_.site.get_clock().get_time();
  std::vector<CellPlan::ChunkRank> ranks;
  for (const pb::ChunkLocation& chunk : location_.segment().chunks()) {
    const ServerId server_id{chunk.server_id()};
    CellPlan::ChunkRank rank = context_.health.is_suspect(server_id, now) ? kSuspect : kHealthy;
    if (chunk.is_damaged()) rank = kDamaged;
    ranks.push_back(context_.site.get_view().is_server_down(server_id) ? kDown : rank);
  }
  return {context_.site.get_code().get_data_count(), std::move(needed_cells), std::move(ranks)};
}

ServerId RowFetcher::get_server_id(std::uint32_t chunk_index) const {
  return ServerId{location_.segment().chunks(static_cast<int>(chunk_index)).server_id()};
}

std::uint64_t RowFetcher::get_request_bytes(const CellPlan::Request& request) const {
  const pb::Extent& last = *extents_[request.rows.end - 1];
  return last.chunk_offset() + last.cell_size() - extents_[request.rows.begin]->chunk_offset();
}

Task<Result<FetchedRange>> RowFetcher::fetch_range() {
  Clock& clock = context_.site.get_clock();
  const bool reads_all = mode_ == FetchMode::kAllCells;
  while (!plan_.is_complete() || (reads_all && unfinished_count_ > 0)) {
    if (plan_.is_impossible()) {
      // The outstanding reads may show that the damage alone exceeds the parity, which no returning server can change.
      const bool has_damage =
          std::ranges::any_of(errors_, [](const auto& entry) { return !is_transient(entry.second.code); });
      const Deadline deadline = clock.get_deadline(context_.site.get_view().get_failure_timeout());
      while (has_damage && unfinished_count_ > 0 && make_failure().code == ErrorCode::kUnavailable &&
             clock.get_time() < deadline) {
        co_await clock.wait_for_notification(changed_, deadline);
      }
      co_return make_failure();
    }
    if (std::exchange(needs_planning_, false)) {
      for (const CellPlan::Request& request : plan_.plan_requests(reads_all)) {
        tasks_.spawn_task(read_cells(calls_.emplace_back(request, clock.get_time())));
        ++unfinished_count_;
      }
    }
    const Deadline check_time = check_slow_calls();
    if (!needs_planning_) co_await clock.wait_for_notification(changed_, check_time);
  }
  tasks_.cancel_tasks();
  for (const Call& call : calls_) {
    const ServerId server_id = get_server_id(call.request.chunk_index);
    if (call.is_hedged && context_.health.get_silence_start(server_id, call.send_time) == call.send_time) {
      context_.health.suspect_server(server_id, clock.get_time());
    }
  }
  for (const auto& [chunk_index, error] : errors_) {
    // A timeout or an overload of a server that is up says nothing about the state of its cells.
    const ServerId server_id = get_server_id(chunk_index);
    if (reads_all && is_transient(error.code) && !context_.site.get_view().is_server_down(server_id)) {
      co_return make_error(ErrorCode::kUnavailable, "chunk {} of segment {} on {} is unverified: {}", chunk_index,
                           SegmentId{location_.segment().segment_id()}, context_.site.get_server_name(server_id),
                           error.message);
    }
  }
  FetchedRange range;
  range.has_failed_read = !errors_.empty();
  range.disk_wait = disk_wait_;
  std::vector<Task<Status>> decodings;
  for (std::uint32_t row_index = 0; row_index < extents_.size(); ++row_index) {
    if (reads_all) range.damaged_cell_count += std::ranges::count_if(cells_[row_index], &Buffer::empty);
    if (!list_missing_cells(row_index).empty()) decodings.push_back(decode_row(row_index));
  }
  for (const Status& status : co_await wait_for_all(std::move(decodings))) CO_RETURN_IF_ERROR(status);
  for (std::uint32_t row_index = 0; row_index < extents_.size(); ++row_index) append_row(row_index, range);
  co_return range;
}

Task<void> RowFetcher::read_cells(Call& call) {
  SiteConnection& site = context_.site;
  const std::uint32_t chunk_index = call.request.chunk_index;
  const ServerId server_id = get_server_id(chunk_index);
  const std::uint64_t length = get_request_bytes(call.request);
  const Result<ChunkReader::Cells> reply = co_await context_.chunk_reader.read_cells(
      location_, chunk_index, extents_[call.request.rows.begin]->chunk_offset(), length, mode_ != FetchMode::kAllCells);
  if (call.is_finished) co_return;
  if (!reply.is_ok()) co_return fail_call(call, reply.get_error());

  const TimePoint now = site.get_clock().get_time();
  context_.health.record_response(server_id, now);
  latencies_.push_back(now - call.send_time);
  context_.average_latency += (latencies_.back() - context_.average_latency) / 32;
  context_.hedge_credit_bytes = std::min(context_.hedge_credit_bytes + length / 10, ReadContext::kMaxHedgeCreditBytes);
  disk_wait_ = std::max(disk_wait_, reply->disk_wait);

  const auto extents = extents_.subspan(call.request.rows.begin, call.request.rows.end - call.request.rows.begin);
  BufferList cells;
  cells.reserve(extents.size());
  for (const pb::Extent* extent : extents) {
    cells.push_back(reply->payload.get_slice(extent->chunk_offset() - extents[0]->chunk_offset(), extent->cell_size()));
  }
  auto compute = [owned = std::move(cells)]() mutable { return compute_cell_checksums(std::move(owned)); };
  ChecksummedCells received =
      co_await site.get_runtime().io_loops.run_function(describe_io_work(reply->payload), std::move(compute));
  if (!call.is_finished) accept_cells(call, std::move(received.cells), received.checksums);
}

void RowFetcher::accept_cells(Call& call, BufferList cells, const std::vector<Checksum>& checksums) {
  const std::uint32_t chunk_index = call.request.chunk_index;
  for (std::uint32_t row_index = call.request.rows.begin; row_index < call.request.rows.end; ++row_index) {
    const pb::Extent& extent = *extents_[row_index];
    const std::uint32_t cell_index = row_index - call.request.rows.begin;
    const bool is_valid = checksums[cell_index] == extent.cell_checksums(static_cast<int>(chunk_index));
    plan_.set_state(row_index, chunk_index, is_valid ? CellState::kValid : CellState::kFailed);
    if (is_valid) {
      cells_[row_index][chunk_index] = std::move(cells[cell_index]);
    } else {
      wrong_cells_.emplace(chunk_index, extent.file_offset());
      record_error(chunk_index, make_error(ErrorCode::kChecksumMismatch, "checksum mismatch in the cell at offset {}",
                                           extent.chunk_offset()));
    }
  }
  call.is_finished = true;
  // Calls are hedged only while few are unfinished, so earlier responses change nothing.
  if (--unfinished_count_ <= context_.site.get_code().get_parity_count() || plan_.is_complete()) changed_.notify_all();
}

void RowFetcher::fail_call(Call& call, const Error& error) {
  call.is_finished = true;
  --unfinished_count_;
  set_call_state(call, CellState::kFailed);
  if (is_transient(error.code)) {
    context_.health.suspect_server(get_server_id(call.request.chunk_index), context_.site.get_clock().get_time());
  }
  record_error(call.request.chunk_index, error);
}

void RowFetcher::record_error(std::uint32_t chunk_index, const Error& error) {
  errors_.emplace(chunk_index, error);
  needs_planning_ = true;
  changed_.notify_all();
}

void RowFetcher::set_call_state(const Call& call, CellState state) {
  for (std::uint32_t row_index = call.request.rows.begin; row_index < call.request.rows.end; ++row_index) {
    plan_.set_state(row_index, call.request.chunk_index, state);
  }
}

Deadline RowFetcher::check_slow_calls() {
  const SiteConnection& site = context_.site;
  const Duration failure_timeout = site.get_view().get_failure_timeout();
  const Duration operation_timeout = site.get_options().operation_timeout;
  // If more calls are outstanding than parity can replace, the cause is load or the network, which hedging worsens.
  const auto waiting_count =
      std::ranges::count_if(calls_, [](const Call& call) { return !call.is_finished && !call.is_hedged; });
  // Across the WAN, only a response to this same read shows that the link is not the cause.
  const bool may_hedge = mode_ != FetchMode::kAllCells && (!context_.is_remote || !latencies_.empty()) &&
                         waiting_count <= site.get_code().get_parity_count();
  const Duration expected_latency =
      std::max(context_.average_latency, latencies_.empty() ? 0ns : latencies_[latencies_.size() / 2]);

  // The cluster map may declare a server down at any time.
  Deadline check_time = site.get_clock().get_deadline(failure_timeout);
  for (Call& call : calls_) {
    if (call.is_finished) continue;
    const ServerId server_id = get_server_id(call.request.chunk_index);
    // A long disk queue is no data loss. The route's probe fails the calls to a server that is really silent.
    Duration timeout = operation_timeout;
    if (site.get_view().is_server_down(server_id)) timeout = std::max(2 * failure_timeout, 4 * expected_latency);
    if (site.get_clock().get_time() >= context_.health.get_silence_start(server_id, call.send_time) + timeout) {
      fail_call(call, make_error(ErrorCode::kTimeout, "no response for {:.1f} s", to_seconds(timeout)));
    } else if (may_hedge && !call.is_hedged) {
      check_time = std::min(check_time, check_hedge(call, expected_latency));
    }
  }
  return check_time;
}

// A slow call is hedged within the budget, and never across the WAN. A silent server is hedged in any case.
Deadline RowFetcher::check_hedge(Call& call, Duration expected_latency) {
  const Duration failure_timeout = context_.site.get_view().get_failure_timeout();
  const TimePoint silence_start =
      context_.health.get_silence_start(get_server_id(call.request.chunk_index), call.send_time);
  Deadline hedge_time = silence_start + std::max(failure_timeout, 4 * expected_latency);
  // Decoding one cell needs k, less those that were requested anyway.
  const std::size_t data_count = context_.site.get_code().get_data_count();
  const std::uint64_t cost_bytes =
      get_request_bytes(call.request) * (data_count + 1 - std::min(data_count, calls_.size()));
  if (!context_.is_remote && cost_bytes <= context_.hedge_credit_bytes) {
    hedge_time = std::min(hedge_time, call.send_time + std::max(failure_timeout / 10, 4 * expected_latency));
  }
  if (context_.site.get_clock().get_time() < hedge_time) return hedge_time;
  context_.hedge_credit_bytes -= std::min(cost_bytes, context_.hedge_credit_bytes);
  call.is_hedged = true;
  set_call_state(call, CellState::kSlow);
  needs_planning_ = true;
  return kNoDeadline;
}

Error RowFetcher::make_failure() const {
  const ErasureCode& code = context_.site.get_code();
  const auto lost_count = std::ranges::count_if(errors_, [&](const auto& entry) {
    // A server that is down may return with its chunks, unless it was removed from the site.
    return !is_transient(entry.second.code) ||
           context_.site.get_view().find_server(get_server_id(entry.first)) == nullptr;
  });
  Error failure = make_error(lost_count > code.get_parity_count() ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                             "segment {} tolerates {} unreadable chunks of {}, and has {}",
                             SegmentId{location_.segment().segment_id()}, code.get_parity_count(),
                             code.get_total_count(), errors_.size());
  for (const auto& [chunk_index, error] : errors_) {
    if (error.code == ErrorCode::kExpired || error.code == ErrorCode::kPermissionDenied ||
        error.code == ErrorCode::kUnauthenticated) {
      return error;
    }
    failure.message += fmt::format("; chunk {} on {}: {}", chunk_index,
                                   context_.site.get_server_name(get_server_id(chunk_index)), error.message);
  }
  return failure;
}

std::vector<std::uint32_t> RowFetcher::list_missing_cells(std::uint32_t row_index) const {
  const CellPlan::Range needed = get_cell_range(*extents_[row_index]);
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = needed.begin; index < needed.end; ++index) {
    if (cells_[row_index][index].empty()) indexes.push_back(index);
  }
  return indexes;
}

Task<Status> RowFetcher::decode_row(std::uint32_t row_index) {
  const pb::Extent& extent = *extents_[row_index];
  const std::vector<std::uint32_t> indexes = list_missing_cells(row_index);
  // The call owns a copy of the code, because it can outlive the client.
  auto decode = [code = context_.site.get_code(), cells = cells_[row_index], indexes]() -> Result<ChecksummedCells> {
    ASSIGN_OR_RETURN(BufferList decoded, code.decode_cells(cells, indexes));
    return compute_cell_checksums(std::move(decoded));
  };
  CO_ASSIGN_OR_RETURN(ChecksummedCells decoded,
                      co_await context_.site.get_runtime().io_loops.run_function({extent.length()}, std::move(decode)));
  for (std::size_t position = 0; const std::uint32_t index : indexes) {
    if (decoded.checksums[position] != extent.cell_checksums(static_cast<int>(index))) {
      co_return make_error(ErrorCode::kDataLoss, "checksum mismatch in decoded cell {} of the row at offset {}", index,
                           extent.file_offset());
    }
    cells_[row_index][index] = std::move(decoded.cells[position++]);
  }
  co_return Status{};
}

void RowFetcher::append_row(std::uint32_t row_index, FetchedRange& range) {
  const pb::Extent& extent = *extents_[row_index];
  const BufferList& cells = cells_[row_index];
  const CellPlan::Range needed = get_cell_range(extent);
  const CellPlan::Range bytes = get_byte_range(extent);
  for (std::uint32_t index = needed.begin; index < needed.end; ++index) {
    const std::uint32_t cell_offset = index * extent.cell_size();
    const std::uint32_t begin = std::max(bytes.begin, cell_offset) - cell_offset;
    const std::uint32_t size = std::min(bytes.end - cell_offset, extent.cell_size()) - begin;
    range.buffers.push_back(cells[index].get_slice(begin, size));
    if (mode_ == FetchMode::kRange) continue;
    const Checksum checksum =
        begin == 0 ? compute_prefix_checksum(cells[index], extent.cell_checksums(static_cast<int>(index)), size)
                   : compute_checksum(range.buffers.back());
    range.checksum = combine_checksums(range.checksum, checksum, size);
  }
}

}  // namespace paldera
