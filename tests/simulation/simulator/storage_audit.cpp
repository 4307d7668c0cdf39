#include "simulation/simulator/storage_audit.h"

#include <set>

#include "proto/relocation.pb.h"
#include "shardlog/store_layout.h"
#include "simulation/rack_faults.h"

namespace paldera {
namespace {

Task<Result<std::vector<pb::Segment>>> list_server_segments(Client& client, ServerId server_id) {
  std::vector<pb::Segment> segments;
  for (std::uint32_t shard_id = 0; shard_id < client.get_view().get_settings().shard_count(); ++shard_id) {
    pb::ListSegments::Request request;
    request.set_shard_id(shard_id);
    request.set_server_id(to_integer(server_id));
    request.set_limit(1000);
    for (bool has_more = true; has_more;) {
      CO_ASSIGN_OR_RETURN(const auto page, co_await client.get_router().call_leader<pb::ListSegments>(
                                               request, client.get_runtime().clock.get_deadline(10s)));
      for (const pb::Segment& segment : page.segments())
        request.set_start_after(segments.emplace_back(segment).segment_id());
      has_more = page.has_more();
    }
  }
  co_return segments;
}

// Returns the id of the segment's chunk on the server.
Result<ChunkId> audit_segment(const pb::Segment& segment, ServerId server_id, const ChunkStore& store) {
  const SegmentId segment_id{segment.segment_id()};
  std::set<ServerId> server_ids;
  ChunkId chunk_id;
  for (const pb::ChunkLocation& location : segment.chunks()) {
    if (ServerId{location.server_id()} == server_id) {
      chunk_id = {segment_id, static_cast<std::uint32_t>(server_ids.size()), location.generation()};
    }
    if (!server_ids.insert(ServerId{location.server_id()}).second) {
      return make_error(ErrorCode::kInternal, "segment {} has two chunks on server {}", segment_id,
                        location.server_id());
    }
  }
  if (!segment.is_sealed()) return make_error(ErrorCode::kInternal, "segment {} is still open", segment_id);
  if (segment.length() == 0) return chunk_id;
  const std::optional<LocalChunk> chunk = store.find_chunk(chunk_id);
  if (!chunk || chunk->is_damaged || chunk->length != segment.length() || chunk->tier != pb::TIER_CAPACITY) {
    return make_error(ErrorCode::kInternal, "chunk {} of length {} on server {} is {}", chunk_id, segment.length(),
                      server_id,
                      !chunk              ? "missing"
                      : chunk->is_damaged ? "damaged"
                                          : fmt::format("undrained or has length {}", chunk->length));
  }
  return chunk_id;
}

// Recounts the live bytes from the extents, so that a leak cannot hide behind a wrong counter.
Task<Status> audit_space(Client& client, const pb::Segment& segment) {
  const SegmentId segment_id{segment.segment_id()};
  pb::ListSegmentExtents::Request request;
  request.set_shard_id(to_integer(get_segment_shard(segment_id)));
  request.set_segment_id(segment.segment_id());
  std::uint64_t live_length = 0;
  std::uint64_t recorded_length = 0;
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await client.get_router().call_leader<pb::ListSegmentExtents>(
                                             request, client.get_runtime().clock.get_deadline(10s)));
    for (const pb::ListSegmentExtents::Item& item : page.extents()) live_length += item.extent().cell_size();
    recorded_length = page.live_length();
    request.set_cursor(page.cursor());
  } while (!request.cursor().empty());
  if (live_length == recorded_length && 5 * live_length > 4 * segment.length()) co_return Status{};
  co_return make_error(ErrorCode::kInternal, "segment {} has length={} and live_length={}, and its extents cover {}",
                       segment_id, segment.length(), recorded_length, live_length);
}

// Every simulated site has enough racks to survive the loss of one and two disks.
Status audit_racks(SimulatedSite& site, const pb::Segment& segment) {
  if (segment.length() == 0) return {};
  std::vector<ServerId> server_ids;
  for (const pb::ChunkLocation& chunk : segment.chunks()) server_ids.push_back(ServerId{chunk.server_id()});
  return check_rack_limit(site, server_ids, site.get_configured_map().settings().parity_chunk_count() - 2);
}

// The digest covers every key of a replica's state.
Status audit_replicas(SimulatedSite& site, ShardId shard_id) {
  std::optional<pb::ReplicaPosition> first;
  for (const pb::ShardLogRecord record = site.get_shard_record(shard_id); const auto server_id : record.replica_ids()) {
    ASSIGN_OR_RETURN(
        const pb::ReplicaPosition position,
        shardlog::load_stored_position(site.get_server(ServerId{server_id}).get_host().get_store(), shard_id));
    if (!first) first = position;
    if (position.applied_position() != first->applied_position()) continue;
    if (position.digest().SerializeAsString() == first->digest().SerializeAsString()) continue;
    return make_error(ErrorCode::kInternal, "the replicas of shard {} differ at position {}", shard_id,
                      position.applied_position());
  }
  return {};
}

Task<Status> audit_servers(Runtime runtime, SimulatedSite& site) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Client> client,
                      co_await Client::connect(runtime, site.make_client_options(kServerAccessKey)));
  for (std::size_t index = 0; index < site.get_server_count(); ++index) {
    SimulatedServer& server = site.get_server(index);
    CO_ASSIGN_OR_RETURN(const auto segments, co_await list_server_segments(*client, server.get_id()));
    for (const pb::Segment& segment : segments) {
      if (ServerId{segment.chunks(0).server_id()} != server.get_id()) continue;
      CO_RETURN_IF_ERROR(co_await audit_space(*client, segment));
      CO_RETURN_IF_ERROR(audit_racks(site, segment));
    }
    const ChunkStore& store = server.get_node()->get_chunk_store();
    std::set<ChunkId> referenced_chunks;
    for (const pb::Segment& segment : segments) {
      CO_ASSIGN_OR_RETURN(const ChunkId chunk_id, audit_segment(segment, server.get_id(), store));
      referenced_chunks.insert(chunk_id);
    }
    for (const LocalChunk& chunk : store.list_chunks({}, SIZE_MAX)) {
      if (is_log_segment(chunk.chunk_id.segment_id) || referenced_chunks.contains(chunk.chunk_id)) continue;
      co_return make_error(ErrorCode::kInternal, "server {} keeps the unreferenced chunk {}", server.get_id(),
                           chunk.chunk_id);
    }
  }
  co_return Status{};
}

}  // namespace

Status audit_storage(SimulatedCluster& cluster, SimulatedSite& site) {
  for (std::size_t index = 0; index < site.get_server_count(); ++index) {
    RETURN_IF_ERROR(site.get_server(index).get_exit_status());
  }
  ASSIGN_OR_RETURN(const pb::SiteStatus status, cluster.get_status(site));
  if (status.servers_up() < status.servers_total() || status.servers_reconciling() > 0 ||
      status.shards_available() < status.shards_total() || status.degraded_segment_count() > 0 ||
      status.failed_device_count() > 0 || status.undrained_bytes() > 0 || status.backlog_bytes() > 0 ||
      status.backlog_event_count() > 0) {
    pb::SiteStatus summary = status;
    summary.clear_servers();
    summary.clear_beamlines();
    return make_error(ErrorCode::kInternal, "the status is {}", summary.ShortDebugString());
  }
  RETURN_IF_ERROR(check_shards_are_spread(site));
  for (std::uint32_t shard_id = 0; shard_id < status.shards_total(); ++shard_id) {
    RETURN_IF_ERROR(audit_replicas(site, ShardId{shard_id}));
  }
  SimulatedWorld& world = cluster.get_world();
  return world.run_task(audit_servers(world.get_host("operator").get_runtime(), site));
}

}  // namespace paldera
