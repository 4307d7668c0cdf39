#include "repair/source_reader.h"

#include <algorithm>

#include "io/io_loops.h"
#include "proto/chunkstore.pb.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

// A source is late after this multiple of the time in which half of the others answered, or of the failure timeout.
constexpr int kLateFactor = 4;

}  // namespace

Task<Result<BufferList>> SourceReader::read_cells(std::uint64_t offset, std::uint64_t length) {
  Clock& clock = runtime_.clock;
  const std::size_t data_count = view_.get_settings().data_chunk_count();
  const std::vector<std::uint32_t> indexes = options_.source_indexes;
  const TimePoint start_time = clock.get_time();
  SliceRead slice{.offset = offset, .length = length, .cells = BufferList(segment_.chunks_size())};
  TaskGroup reads;
  auto next_index = indexes.begin();
  std::size_t late_count = 0;
  Deadline late_time = kNoDeadline;

  while (slice.cell_count < data_count) {
    while (next_index != indexes.end() && slice.cell_count + slice.pending_indexes.size() < data_count + late_count) {
      slice.pending_indexes.insert(*next_index);
      reads.spawn_task(read_into_slice(slice, *next_index++));
    }
    if (slice.cell_count + slice.pending_indexes.size() < data_count) {
      co_return add_context(slice.last_error, fmt::format("too few readable chunks at offset={}", offset));
    }
    if (late_count == 0 && late_time == kNoDeadline && 2 * slice.cell_count >= data_count) {
      late_time = start_time + kLateFactor * std::max(clock.get_time() - start_time, view_.get_failure_timeout());
    }
    co_await clock.wait_for_notification(slice.progress, late_time);
    if (clock.get_time() >= late_time) {
      late_time = kNoDeadline;
      late_count = slice.pending_indexes.size();
    }
  }
  for (const std::uint32_t index : slice.pending_indexes) demote_source(index);
  co_return std::move(slice.cells);
}

Task<void> SourceReader::read_into_slice(SliceRead& slice, std::uint32_t index) {
  Result<Buffer> cell = co_await read_cell(index, slice.offset, slice.length);
  slice.pending_indexes.erase(index);
  slice.progress.notify_all();
  if (cell.is_ok()) {
    slice.cells[index] = *std::move(cell);
    ++slice.cell_count;
  } else {
    demote_source(index);
    failed_indexes_.insert(index);
    if (slice.last_error.code != ErrorCode::kChecksumMismatch) {
      slice.last_error = add_context(cell.get_error(), fmt::format("chunk_index={}", index));
    }
  }
}

// The source stays a last resort, because its other slices may be intact.
void SourceReader::demote_source(std::uint32_t index) {
  std::erase(options_.source_indexes, index);
  options_.source_indexes.push_back(index);
}

Task<Result<Buffer>> SourceReader::read_cell(std::uint32_t index, std::uint64_t offset, std::uint64_t length) {
  const pb::ChunkLocation& location = segment_.chunks(static_cast<int>(index));
  const ServerId server_id{location.server_id()};
  pb::ReadChunk::Request request;
  *request.mutable_chunk_id() = to_proto(ChunkId{SegmentId{segment_.segment_id()}, index, location.generation()});
  request.set_offset(offset);
  request.set_length(length);
  request.set_io_class(pb::IO_CLASS_REPAIR);
  request.set_margin(options_.margin);
  auto call = rpc_client_.call_with_payload<pb::ReadChunk>(server_id, request, {options_.deadline, Lane::kBulk});
  CO_ASSIGN_OR_RETURN(auto reply, co_await run_until_server_down(view_, server_id, std::move(call)));
  auto compute = [payload = reply.payload] { return compute_checksum(payload); };
  const Checksum checksum =
      co_await runtime_.io_loops.run_function(describe_io_work(reply.payload), std::move(compute));
  if (reply.payload.size() != length || checksum != reply.message.checksum()) {
    co_return make_error(ErrorCode::kChecksumMismatch, "the reply of server_id={} for offset={} length={} is corrupt",
                         server_id, offset, length);
  }
  has_read_disk_ |= reply.message.tier() == pb::TIER_CAPACITY;
  co_return std::move(reply.payload);
}

}  // namespace paldera
