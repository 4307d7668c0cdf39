#include "metadata/state/segment_operations.h"

#include <algorithm>
#include <set>

#include "metadata/state/removed_segments.h"

namespace paldera::metadata {
namespace {

Result<pb::Segment*> find_chunk_segment(ShardUpdate& update, std::uint64_t segment_id, std::uint32_t chunk_index) {
  pb::SegmentRecord* record = update.find_segment(segment_id);
  if (record == nullptr) return make_missing_segment_error(segment_id);
  if (chunk_index >= static_cast<std::uint32_t>(record->segment().chunks_size())) {
    return make_error(ErrorCode::kInvalidArgument, "segment {} has no chunk_index={}", SegmentId{segment_id},
                      chunk_index);
  }
  return record->mutable_segment();
}

// I4.
Status check_destination(const pb::Segment& segment, std::uint32_t chunk_index, std::uint32_t server_id) {
  for (int index = 0; index < segment.chunks_size(); ++index) {
    const pb::ChunkLocation& chunk = segment.chunks(index);
    if (index == static_cast<int>(chunk_index)) continue;
    if (chunk.server_id() == server_id || chunk.repair_server_id() == server_id) {
      return make_error(ErrorCode::kConflict, "server {} holds or is to receive chunk {} of segment {}", server_id,
                        index, SegmentId{segment.segment_id()});
    }
  }
  return {};
}

Result<pb::SegmentRecord*> create_segment(ShardUpdate& update, const pb::Operation::AssignSegment& operation) {
  const std::size_t chunk_count = update.get_settings().data_chunk_count() + update.get_settings().parity_chunk_count();
  const std::set<std::uint32_t> distinct_ids(operation.server_ids().begin(), operation.server_ids().end());
  if (distinct_ids.size() != chunk_count || operation.server_ids_size() != static_cast<int>(chunk_count)) {
    return make_error(ErrorCode::kInvalidArgument, "a segment needs {} different servers", chunk_count);
  }
  pb::SegmentRecord& record = update.add_segment(operation.minimum_serial());
  for (const std::uint32_t server_id : operation.server_ids()) {
    record.mutable_segment()->add_chunks()->set_server_id(server_id);
  }
  record.set_dataset_path(operation.dataset_path());
  record.set_key_id(update.get_key_id());
  record.set_chunk_size_bytes(operation.chunk_size_bytes());
  return &record;
}

Result<pb::SegmentRecord*> find_idle_segment(ShardUpdate& update, const pb::Operation::AssignSegment& operation) {
  pb::SegmentRecord* record = update.find_segment(operation.segment_id());
  if (record == nullptr || record->segment().is_sealed() || record->writer_client_id() != 0 ||
      record->dataset_path() != operation.dataset_path() || record->key_id() != update.get_key_id() ||
      record->segment().length() + operation.minimum_length() > record->chunk_size_bytes()) {
    return make_error(ErrorCode::kConflict, "segment {} is not available", SegmentId{operation.segment_id()});
  }
  return record;
}

}  // namespace

Error make_missing_segment_error(std::uint64_t segment_id) {
  return make_error(ErrorCode::kNotFound, "segment {} does not exist", SegmentId{segment_id});
}

Result<pb::Segment> assign_segment(ShardUpdate& update, const pb::Operation::AssignSegment& operation) {
  ASSIGN_OR_RETURN(pb::SegmentRecord* const record, operation.segment_id() == 0 ? create_segment(update, operation)
                                                                                : find_idle_segment(update, operation));
  record->set_writer_client_id(operation.client_id());
  record->set_writer_request_serial(operation.request_serial());
  if (update.get_format_version() >= 3) {
    record->set_assigned_client_id(operation.client_id());
    record->set_assigned_offset(record->segment().length());
  }
  return record->segment();
}

Status release_segment(ShardUpdate& update, const pb::ReleaseSegment::Request& request) {
  pb::SegmentRecord* record = update.find_segment(request.segment_id());
  if (record == nullptr || record->segment().is_sealed() || record->key_id() != update.get_key_id() ||
      record->writer_client_id() == 0 || record->writer_client_id() != request.client_id() ||
      record->writer_request_serial() != request.open_request_serial()) {
    return {};
  }
  if (request.length() > record->chunk_size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds the chunk size {}", request.length(),
                      record->chunk_size_bytes());
  }
  pb::Segment& segment = *record->mutable_segment();
  // A length that the chunks do not have would make all of them count as damaged, and no extent needs the excess.
  const bool has_uncommitted_rows = update.get_format_version() >= 3 && request.length() > segment.length();
  if (!has_uncommitted_rows) segment.set_length(std::max(segment.length(), request.length()));
  segment.set_is_sealed(request.seals() || has_uncommitted_rows || segment.length() == record->chunk_size_bytes());
  record->clear_writer_client_id();
  record->clear_writer_request_serial();
  return {};
}

void seal_segment(ShardUpdate& update, std::uint64_t segment_id) {
  if (pb::SegmentRecord* record = update.find_segment(segment_id)) record->mutable_segment()->set_is_sealed(true);
}

void remove_dead_segment(ShardUpdate& update, std::uint64_t segment_id) {
  const pb::SegmentRecord* record = update.find_segment(segment_id);
  if (record == nullptr || !record->segment().is_sealed() || record->extent_count() != 0) return;
  update.remove_segment(segment_id);
  const std::uint64_t serial = get_segment_serial(SegmentId{segment_id});
  if (update.get_format_version() >= 2) record_removed_segments(update, make_segment_range(serial, serial));
}

pb::ReportChunks::Response report_chunks(ShardUpdate& update, const pb::ReportChunks::Request& request) {
  const std::string serial_key = make_key(Table::kReportSerial, request.server_id());
  auto response =
      read_record<pb::ReportChunks::Response>(update.get_store(), serial_key).value_or(pb::ReportChunks::Response{});
  if (request.report_serial() <= response.highest_report_serial()) return response;
  response.set_highest_report_serial(request.report_serial());
  update.put_record(serial_key, response);
  for (const pb::ReportChunks::Report& report : request.reports()) {
    const pb::ChunkId& chunk_id = report.chunk_id();
    const Result<pb::Segment*> segment = find_chunk_segment(update, chunk_id.segment_id(), chunk_id.index());
    if (!segment.is_ok()) continue;
    pb::ChunkLocation& chunk = *(*segment)->mutable_chunks(static_cast<int>(chunk_id.index()));
    if (chunk.server_id() != request.server_id() || chunk.generation() != chunk_id.generation()) continue;
    chunk.set_is_damaged(report.is_damaged());
    // A report of a missing chunk names no device, and the last known location stays.
    if (!report.is_damaged() || report.device_id() != 0) {
      chunk.set_device_id(report.device_id());
      chunk.set_tier(report.tier());
    }
    if (report.is_damaged() || report.seals_segment()) (*segment)->set_is_sealed(true);
  }
  return response;
}

Result<pb::Segment> begin_repair(ShardUpdate& update, const pb::BeginRepair::Request& request) {
  if (request.destination_server_id() == 0) return Error{ErrorCode::kInvalidArgument, "destination_server_id is 0"};
  ASSIGN_OR_RETURN(pb::Segment* const segment, find_chunk_segment(update, request.segment_id(), request.chunk_index()));
  RETURN_IF_ERROR(check_destination(*segment, request.chunk_index(), request.destination_server_id()));
  pb::ChunkLocation& chunk = *segment->mutable_chunks(static_cast<int>(request.chunk_index()));
  chunk.set_repair_generation(std::max(chunk.generation(), chunk.repair_generation()) + 1);
  chunk.set_repair_server_id(request.destination_server_id());
  segment->set_is_sealed(true);
  return *segment;
}

Result<pb::Segment> commit_repair(ShardUpdate& update, const pb::CommitRepair::Request& request) {
  const pb::ChunkId& chunk_id = request.chunk_id();
  ASSIGN_OR_RETURN(pb::Segment* const segment, find_chunk_segment(update, chunk_id.segment_id(), chunk_id.index()));
  pb::ChunkLocation& chunk = *segment->mutable_chunks(static_cast<int>(chunk_id.index()));
  if (chunk.generation() == chunk_id.generation()) return *segment;
  if (chunk.repair_server_id() == 0 || chunk.repair_generation() != chunk_id.generation()) {
    return make_error(ErrorCode::kConflict, "repair generation {} of chunk {} of segment {} was superseded",
                      chunk_id.generation(), chunk_id.index(), SegmentId{chunk_id.segment_id()});
  }
  RETURN_IF_ERROR(check_destination(*segment, chunk_id.index(), chunk.repair_server_id()));
  pb::ChunkLocation repaired;
  repaired.set_server_id(chunk.repair_server_id());
  repaired.set_generation(chunk_id.generation());
  repaired.set_device_id(request.device_id());
  repaired.set_tier(request.tier());
  chunk = std::move(repaired);
  return *segment;
}

void abort_repair(ShardUpdate& update, const pb::AbortRepair::Request& request) {
  const pb::ChunkId& chunk_id = request.chunk_id();
  const Result<pb::Segment*> segment = find_chunk_segment(update, chunk_id.segment_id(), chunk_id.index());
  if (!segment.is_ok()) return;
  pb::ChunkLocation& chunk = *(*segment)->mutable_chunks(static_cast<int>(chunk_id.index()));
  if (chunk.repair_generation() == chunk_id.generation()) chunk.clear_repair_server_id();
}

}  // namespace paldera::metadata
