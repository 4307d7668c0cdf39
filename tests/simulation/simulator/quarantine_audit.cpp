#include "simulation/simulator/quarantine_audit.h"

#include "proto/chunk_listing.pb.h"
#include "rpc/conversions.h"
#include "status/space_alerts.h"

namespace paldera {
namespace {

// Above the serial numbers that count from 1, and below those that follow the wall clock.
constexpr std::uint64_t kUnissuedSerial = 1'000'000;

template <typename Method>
Result<typename Method::Response> call_server(SimulatedWorld& world, SimulatedServer& server,
                                              const typename Method::Request& request) {
  Node& node = *server.get_node();
  return world.run_task(node.get_rpc_client().call_method<Method>(node.get_server_id(), request,
                                                                  node.get_runtime().clock.get_deadline(1min)));
}

}  // namespace

Result<ChunkId> create_unexplained_chunk(SimulatedWorld& world, SimulatedServer& server, ShardId shard_id) {
  const ChunkId chunk_id{make_data_segment_id(shard_id, kUnissuedSerial)};
  pb::CreateChunk::Request request;
  *request.mutable_chunk_id() = to_proto(chunk_id);
  RETURN_IF_ERROR(call_server<pb::CreateChunk>(world, server, request));
  return chunk_id;
}

Result<std::uint64_t> release_quarantined_chunk(SimulatedWorld& world, SimulatedServer& server, ChunkId chunk_id) {
  pb::ReleaseQuarantinedChunks::Request request;
  *request.add_chunk_ids() = to_proto(chunk_id);
  ASSIGN_OR_RETURN(const auto response, call_server<pb::ReleaseQuarantinedChunks>(world, server, request));
  return response.released_count();
}

Status audit_quarantine(SimulatedCluster& cluster, SimulatedSite& site) {
  SimulatedServer& server = site.get_server(0);
  ASSIGN_OR_RETURN(const ChunkId chunk_id, create_unexplained_chunk(cluster.get_world(), server, ShardId{0}));
  const auto is_reported = [](const pb::SiteStatus& status) {
    return collect_space_alerts(status).quarantined_chunk_count == 1;
  };
  if (!cluster.wait_for_status(site, is_reported, 2min) || !server.get_node()->get_chunk_store().find_chunk(chunk_id)) {
    return make_error(ErrorCode::kInternal, "chunk {} has no record, but was not quarantined", chunk_id);
  }
  RETURN_IF_ERROR(release_quarantined_chunk(cluster.get_world(), server, chunk_id));
  if (!server.get_node()->get_chunk_store().find_chunk(chunk_id)) return {};
  return make_error(ErrorCode::kInternal, "chunk {} exists after its release", chunk_id);
}

}  // namespace paldera
