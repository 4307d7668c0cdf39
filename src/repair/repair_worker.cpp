#include "repair/repair_worker.h"

#include <algorithm>
#include <deque>

#include "base/log.h"
#include "base/scope_exit.h"
#include "io/io_loops.h"
#include "repair/rebuild_verifier.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

// Each attempt holds about k+2 slices. One manager stays below this count.
constexpr std::size_t kMaxAttemptCount = 96;

// Flash has no seeks to amortize, and no scheduler that puts appends before repair. Large reads from it would only
// occupy the event loops and connections that ingest needs.
constexpr std::uint64_t kFlashSliceBytes = 256 * kKiB;
// A slice waits for the slowest of its sources, which would leave the others idle.
constexpr std::size_t kFlashSliceConcurrency = 3;
// While ingest keeps a server busy, its repairs of this margin or above share one flash slice in each interval.
constexpr std::uint32_t kMinYieldingMargin = 3;
constexpr Duration kYieldingSliceInterval = 10ms;
constexpr Duration kRecentIngestWindow = 200ms;
constexpr double kMinYieldingBusyFraction = 0.15;
// Of each source. Decoding a whole slice from disks would block the loop for 10 ms or more.
constexpr std::uint64_t kDecodeStepBytes = 256 * kKiB;
// Decoded slices are collected up to this size, so that a write to the disk is worth its seek.
constexpr std::uint64_t kMinAppendBytes = 2 * kMiB;

Error make_adoption_error() { return {ErrorCode::kConflict, "a later request adopted the repair"}; }

bool needs_repair(const pb::Segment& segment, const pb::RepairChunk::Request& request) {
  const pb::ChunkLocation& location = segment.chunks(static_cast<int>(request.chunk_id().index()));
  const bool is_due = request.is_move() ? !location.is_damaged() : location.is_damaged() || request.is_server_down();
  return location.generation() == request.chunk_id().generation() && is_due &&
         (segment.length() > 0 || !segment.is_sealed());
}

// The requested sources that are still intact, then the other chunks that may have become available since.
std::vector<std::uint32_t> order_sources(const pb::Segment& segment, const pb::RepairChunk::Request& request) {
  std::vector<std::uint32_t> indexes;
  const auto add_source = [&](std::uint32_t index) {
    if (index != request.chunk_id().index() && std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  };
  for (const std::uint32_t index : request.source_indexes()) {
    if (!segment.chunks(static_cast<int>(index)).is_damaged()) add_source(index);
  }
  // With more than m damaged chunks, a range may need the intact part of the chunk that is being replaced.
  const auto is_damaged = [](const pb::ChunkLocation& location) { return location.is_damaged(); };
  if (std::ranges::count_if(segment.chunks(), is_damaged) > 1) indexes.push_back(request.chunk_id().index());
  for (int index = 0; index < segment.chunks_size(); ++index) add_source(index);
  return indexes;
}

// Decodes cell `index` in steps, between which the loop serves appends.
Task<Result<Buffer>> decode_in_steps(Runtime runtime, const ErasureCode& code, BufferList cells, std::uint32_t index,
                                     std::uint64_t length) {
  const Buffer output = Buffer::allocate(length);
  for (std::uint64_t offset = 0; offset < length; offset += kDecodeStepBytes) {
    // Unlike a yield, a timer fires only after the loop has polled.
    if (offset > 0) co_await runtime.clock.sleep_for(0s);
    const std::uint64_t size = std::min(kDecodeStepBytes, length - offset);
    BufferList sources = cells;
    for (Buffer& source : sources) {
      if (!source.empty()) source = source.get_slice(offset, size);
    }
    const IoWork work{get_total_size(sources)};
    // The call owns a copy of the code, because it can outlive the worker.
    auto decode = [code, owned = std::move(sources), index, part = output.get_slice(offset, size)]() -> Status {
      ASSIGN_OR_RETURN(const BufferList decoded, code.decode_cells(owned, {index}));
      std::copy_n(decoded.front().data(), part.size(), part.data());
      return {};
    };
    CO_RETURN_IF_ERROR(co_await runtime.io_loops.run_function(work, std::move(decode)));
  }
  co_return output;
}

// Returns a range of chunk `index`. A read fails as a whole for one wrong checksum, so a range that is damaged in too
// many chunks is halved until its parts are decodable, or until one byte is not.
Task<Result<Buffer>> decode_range(Runtime runtime, const ErasureCode& code, SourceReader& reader, std::uint32_t index,
                                  std::uint64_t offset, std::uint64_t length) {
  Result<BufferList> cells = co_await reader.read_cells(offset, length);
  if (cells.is_ok()) {
    if (!(*cells)[index].empty()) co_return (*cells)[index];
    co_return co_await decode_in_steps(runtime, code, *std::move(cells), index, length);
  }
  if (!cells.has_error(ErrorCode::kChecksumMismatch) || length == 1) co_return cells.get_error();
  const std::uint64_t half = length / 2;
  CO_ASSIGN_OR_RETURN(const Buffer first, co_await decode_range(runtime, code, reader, index, offset, half));
  CO_ASSIGN_OR_RETURN(const Buffer second,
                      co_await decode_range(runtime, code, reader, index, offset + half, length - half));
  co_return concatenate_buffers(BufferList{first, second});
}

}  // namespace

RepairWorker::RepairWorker(Runtime runtime, ServerId server_id, ClusterView& view, RpcServer& rpc_server,
                           RpcClient& rpc_client, ChunkStore& chunk_store, ShardRouter& router,
                           std::function<void(ChunkId)> on_chunk_changed)
    : runtime_(runtime),
      server_id_(server_id),
      view_(view),
      rpc_server_(rpc_server),
      rpc_client_(rpc_client),
      chunk_store_(chunk_store),
      router_(router),
      on_chunk_changed_(std::move(on_chunk_changed)),
      code_(view.get_settings().data_chunk_count(), view.get_settings().parity_chunk_count()) {
  rpc_server_.register_method<pb::RepairChunk>(Access::kServer,
                                               [this](CallContext& call, pb::RepairChunk::Request request) {
                                                 return handle_repair_chunk(call.deadline, std::move(request));
                                               });
  rpc_server_.register_method<pb::SuspendRepairs>(
      Access::kServer,
      [this](CallContext&, pb::SuspendRepairs::Request request) { return handle_suspend_repairs(std::move(request)); });
  rpc_server_.register_method<pb::DemoteRepair>(
      Access::kServer,
      [this](CallContext&, pb::DemoteRepair::Request request) { return handle_demote_repair(std::move(request)); });
}

Task<Result<pb::DemoteRepair::Response>> RepairWorker::handle_demote_repair(pb::DemoteRepair::Request request) {
  if (const auto position = attempts_.find(SegmentId{request.segment_id()}); position != attempts_.end()) {
    pb::RepairChunk::Request& running = position->second->request;
    running.set_margin(std::max(running.margin(), request.margin()));
  }
  co_return pb::DemoteRepair::Response{};
}

Task<Result<pb::SuspendRepairs::Response>> RepairWorker::handle_suspend_repairs(pb::SuspendRepairs::Request request) {
  max_running_margin_ = request.max_margin();
  suspension_end_ = runtime_.clock.get_deadline(Duration(request.duration_ns()));
  suspension_changed_.notify_all();
  co_return pb::SuspendRepairs::Response{};
}

// Moves have their own rule for yielding to repair.
Task<void> RepairWorker::wait_while_suspended(const Attempt& attempt) {
  Clock& clock = runtime_.clock;
  while (!attempt.request.is_move() && attempt.request.margin() > max_running_margin_ &&
         clock.get_time() < suspension_end_) {
    co_await clock.wait_for_notification(suspension_changed_, suspension_end_);
  }
}

RepairWorker::Attempt* RepairWorker::find_adoptable_attempt(const pb::RepairChunk::Request& request) const {
  const ChunkId chunk_id = from_proto(request.chunk_id());
  const auto position = attempts_.find(chunk_id.segment_id);
  if (position == attempts_.end() || request.is_move()) return nullptr;
  Attempt& attempt = *position->second;
  const bool is_same_repair = !attempt.request.is_move() && from_proto(attempt.request.chunk_id()) == chunk_id;
  return is_same_repair && !attempt.outcome.is_set() ? &attempt : nullptr;
}

Task<Result<pb::RepairChunk::Response>> RepairWorker::adopt_attempt(Attempt& attempt, std::uint32_t margin) {
  if (attempt.adopter) attempt.adopter->set_value(make_adoption_error());
  attempt.request.set_margin(margin);
  attempt.read_changed.notify_all();
  suspension_changed_.notify_all();
  return attempt.adopter.emplace().take_value();
}

Status RepairWorker::validate_request(const pb::RepairChunk::Request& request) const {
  const ChunkId chunk_id = from_proto(request.chunk_id());
  const auto is_out_of_range = [&](std::uint32_t index) { return index >= code_.get_total_count(); };
  if (is_log_segment(chunk_id.segment_id) || is_out_of_range(chunk_id.index) ||
      std::ranges::any_of(request.source_indexes(), is_out_of_range)) {
    return make_error(ErrorCode::kInvalidArgument, "chunk_id={} or a source index is not one of {} data chunks",
                      chunk_id, code_.get_total_count());
  }
  if (request.is_move() && is_under_repair(chunk_id.segment_id)) {
    return make_error(ErrorCode::kConflict, "a repair of segment_id={} precedes the move", chunk_id.segment_id);
  }
  if (attempts_.size() >= kMaxAttemptCount) {
    return make_error(ErrorCode::kUnavailable, "server_id={} already runs {} repairs", server_id_, attempts_.size());
  }
  return {};
}

Task<Result<pb::RepairChunk::Response>> RepairWorker::handle_repair_chunk(Deadline deadline,
                                                                          pb::RepairChunk::Request request) {
  if (Attempt* const running = find_adoptable_attempt(request)) {
    co_return co_await run_with_deadline(runtime_.clock, deadline, adopt_attempt(*running, request.margin()));
  }
  CO_RETURN_IF_ERROR(validate_request(request));
  const ChunkId chunk_id = from_proto(request.chunk_id());
  const SegmentId segment_id = chunk_id.segment_id;
  Attempt attempt{.request = std::move(request),
                  .queries = SegmentQueries(runtime_.clock, view_, router_, get_segment_shard(segment_id)),
                  .deadline = deadline};
  if (const Attempt* earlier = std::exchange(attempts_[segment_id], &attempt)) {
    earlier->outcome.set_value(Error{ErrorCode::kConflict, "a later request superseded the repair"});
  }
  const ScopeExit end_attempt([&] {
    const auto position = attempts_.find(segment_id);
    if (position != attempts_.end() && position->second == &attempt) attempts_.erase(position);
    if (attempt.new_chunk_id) on_chunk_changed_(*attempt.new_chunk_id);
  });

  TaskGroup group;
  group.spawn_task([&]() -> Task<void> { attempt.outcome.set_value(co_await run_attempt(attempt)); });
  const Status status = co_await run_with_deadline(runtime_.clock, deadline, attempt.outcome.take_value());
  group.cancel_tasks();
  // A move conflicts whenever another has just put a chunk of the segment on this server.
  const bool is_expected = attempt.request.is_move() && status.has_error(ErrorCode::kConflict);
  if (!status.is_ok() && !is_expected)
    log_warning("repair of chunk_id={} failed: {}", chunk_id, status.get_error().message);
  *attempt.response.mutable_status() = to_proto(status);
  for (const std::uint32_t index : attempt.failed_source_indexes) attempt.response.add_failed_source_indexes(index);
  if (!attempt.adopter) co_return std::move(attempt.response);
  attempt.adopter->set_value(std::move(attempt.response));
  co_return make_adoption_error();
}

Task<Status> RepairWorker::run_attempt(Attempt& attempt) {
  CO_ASSIGN_OR_RETURN(const std::optional<pb::Segment> segment, co_await begin_repair(attempt));
  if (!segment || !attempt.new_chunk_id) co_return Status{};
  const ChunkId chunk_id = *attempt.new_chunk_id;

  pb::CreateChunk::Request create;
  *create.mutable_chunk_id() = to_proto(chunk_id);
  create.set_tier(pb::TIER_CAPACITY);
  create.set_device_id(attempt.request.device_id());
  create.set_is_repair(true);
  create.set_margin(attempt.request.margin());
  CO_ASSIGN_OR_RETURN(const auto created,
                      co_await rpc_client_.call_method<pb::CreateChunk>(server_id_, create, attempt.deadline));
  CO_RETURN_IF_ERROR(co_await copy_slices(attempt, *segment, chunk_id));
  co_await wait_while_suspended(attempt);
  CO_RETURN_IF_ERROR(co_await chunk_store_.seal_chunk(chunk_id, segment->length()));

  pb::CommitRepair::Request commit;
  *commit.mutable_chunk_id() = to_proto(chunk_id);
  commit.set_device_id(created.device_id());
  commit.set_tier(pb::TIER_CAPACITY);
  CO_ASSIGN_OR_RETURN(const auto committed, co_await attempt.queries.call_leader<pb::CommitRepair>(commit));
  if (std::cmp_less(chunk_id.index, committed.segment().chunks_size())) {
    *attempt.response.mutable_location() = committed.segment().chunks(static_cast<int>(chunk_id.index));
  }
  // The copy that was replaced may be on this server.
  on_chunk_changed_(from_proto(attempt.request.chunk_id()));
  // After a failure, the next comparison on that server deletes the chunk.
  if (attempt.request.is_move()) std::ignore = co_await delete_moved_chunk(attempt, *segment);
  co_return Status{};
}

// The commit has replaced this generation, and a generation is never issued twice (I5).
Task<Status> RepairWorker::delete_moved_chunk(const Attempt& attempt, const pb::Segment& segment) {
  pb::DeleteChunk::Request request;
  *request.mutable_chunk_id() = attempt.request.chunk_id();
  const ServerId server_id{segment.chunks(static_cast<int>(request.chunk_id().index())).server_id()};
  co_return to_status(co_await run_until_server_down(
      view_, server_id, rpc_client_.call_method<pb::DeleteChunk>(server_id, request, attempt.deadline)));
}

Task<Result<std::optional<pb::Segment>>> RepairWorker::begin_repair(Attempt& attempt) {
  const ChunkId lost_id = from_proto(attempt.request.chunk_id());
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await attempt.queries.get_segments({lost_id.segment_id}));
  const pb::Segment* current = lookup.find_segment(lost_id.segment_id);
  const auto is_repair_needed = [&](const pb::Segment& segment) {
    return std::cmp_equal(segment.chunks_size(), code_.get_total_count()) && needs_repair(segment, attempt.request);
  };
  if (current == nullptr || !is_repair_needed(*current)) co_return std::nullopt;

  // An abandoned attempt of this server for another chunk would make BeginRepair refuse it as a destination.
  for (std::uint32_t index = 0; index < code_.get_total_count(); ++index) {
    const pb::ChunkLocation& location = current->chunks(static_cast<int>(index));
    if (index == lost_id.index || ServerId{location.repair_server_id()} != server_id_) continue;
    CO_RETURN_IF_ERROR(
        co_await attempt.queries.abort_repair({lost_id.segment_id, index, location.repair_generation()}));
  }

  pb::BeginRepair::Request request;
  request.set_segment_id(to_integer(lost_id.segment_id));
  request.set_chunk_index(lost_id.index);
  request.set_destination_server_id(to_integer(server_id_));
  Result<pb::BeginRepair::Response> response = co_await attempt.queries.call_leader<pb::BeginRepair>(request);
  if (response.has_error(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(response);
  pb::Segment& segment = *response->mutable_segment();
  if (std::cmp_less(lost_id.index, segment.chunks_size())) {
    const std::uint32_t generation = segment.chunks(static_cast<int>(lost_id.index)).repair_generation();
    attempt.new_chunk_id = ChunkId{lost_id.segment_id, lost_id.index, generation};
  }
  if (!is_repair_needed(segment)) co_return std::nullopt;
  co_return std::move(segment);
}

// No disk scheduler limits a repair that reads flash, so it would take every core that ingest needs.
Task<void> RepairWorker::yield_to_ingest(std::uint32_t margin) {
  Clock& clock = runtime_.clock;
  const TimePoint now = clock.get_time();
  if (margin < kMinYieldingMargin || chunk_store_.get_last_ingest_time() < now - kRecentIngestWindow ||
      runtime_.io_loops.get_busy_fraction() < kMinYieldingBusyFraction) {
    co_return;
  }
  next_slice_time_ = std::max(next_slice_time_ + kYieldingSliceInterval, now);
  co_await clock.sleep_until(next_slice_time_);
}

// Reads that wait in the sources' queues keep their priority, so they are issued again when the margin falls.
Task<Result<Buffer>> RepairWorker::read_slice(Attempt& attempt, SourceReader& reader, std::uint64_t offset,
                                              std::uint64_t length) {
  const std::uint32_t index = attempt.request.chunk_id().index();
  while (true) {
    co_await wait_while_suspended(attempt);
    const std::uint32_t margin = attempt.request.margin();
    reader.set_margin(margin);
    std::optional<Result<Buffer>> slice;
    TaskGroup read;
    read.spawn_task([&]() -> Task<void> {
      slice.emplace(co_await (attempt.request.is_move()
                                  ? reader.read_cell(index, offset, length)
                                  : decode_range(runtime_, code_, reader, index, offset, length)));
      attempt.read_changed.notify_all();
    });
    while (!slice && attempt.request.margin() >= margin) co_await attempt.read_changed.wait();
    if (slice) co_return *std::move(slice);
  }
}

// Reads the next slice while the previous one is written.
Task<Status> RepairWorker::copy_slices(Attempt& attempt, const pb::Segment& segment, ChunkId chunk_id) {
  SourceReader reader(runtime_, view_, rpc_client_, segment,
                      {order_sources(segment, attempt.request), attempt.request.margin(), attempt.deadline},
                      attempt.failed_source_indexes);
  RebuildVerifier verifier(runtime_, view_, rpc_client_, attempt.queries, code_, segment,
                           {chunk_id.index, attempt.request.margin(), attempt.deadline});
  CO_RETURN_IF_ERROR(co_await verifier.load_cells());
  Status append_status;
  TaskGroup append;
  BufferList slices;
  std::deque<Promise<Result<Buffer>>> pending_slices;
  TaskGroup reads;
  for (std::uint64_t offset = 0, read_offset = 0; offset < segment.length();) {
    // A drained chunk may still be cached on flash, which only its server knows. The first slice tells.
    while (read_offset < segment.length() &&
           pending_slices.size() < (offset == 0 || reader.has_read_disk() ? 1 : kFlashSliceConcurrency)) {
      const std::uint64_t slice_bytes = reader.has_read_disk() ? kRepairSliceBytes : kFlashSliceBytes;
      if (!reader.has_read_disk()) co_await yield_to_ingest(attempt.request.margin());
      const std::uint64_t length = verifier.get_slice_length(read_offset, slice_bytes);
      reads.spawn_task([&, read_offset, length, slice = pending_slices.emplace_back()]() -> Task<void> {
        slice.set_value(co_await read_slice(attempt, reader, read_offset, length));
      });
      read_offset += length;
    }
    CO_ASSIGN_OR_RETURN(Buffer decoded, co_await pending_slices.front().take_value());
    pending_slices.pop_front();
    CO_ASSIGN_OR_RETURN(decoded, co_await verifier.correct_slice(offset, std::move(decoded)));
    offset += decoded.size();
    slices.push_back(std::move(decoded));
    if (get_total_size(slices) < kMinAppendBytes && offset < segment.length()) continue;
    co_await append.join_tasks();
    CO_RETURN_IF_ERROR(append_status);
    co_await wait_while_suspended(attempt);
    chunk_store_.set_repair_margin(chunk_id, attempt.request.margin());
    append.spawn_task([&, offset, payload = std::exchange(slices, {})]() -> Task<void> {
      append_status = co_await append_slices(chunk_id, offset - get_total_size(payload), payload, attempt.deadline);
    });
  }
  co_await append.join_tasks();
  co_return append_status;
}

Task<Status> RepairWorker::append_slices(ChunkId chunk_id, std::uint64_t offset, BufferList slices, Deadline deadline) {
  pb::AppendChunk::Request request;
  *request.mutable_chunk_id() = to_proto(chunk_id);
  request.set_offset(offset);
  auto compute = [slices] { return compute_checksum(slices); };
  request.set_checksum(co_await runtime_.io_loops.run_function(describe_io_work(slices), std::move(compute)));
  co_return to_status(co_await rpc_client_.call_with_payload<pb::AppendChunk>(
      server_id_, request, {deadline, Lane::kBulk, std::move(slices)}));
}

}  // namespace paldera
