#include "repair/quarantine_methods.h"

#include "proto/chunk_listing.pb.h"
#include "rpc/conversions.h"
#include "security/audit_log.h"

namespace paldera {
namespace {

constexpr int kMaxChunkCount = 256;

Task<Result<pb::ListQuarantinedChunks::Response>> list_chunks(const Quarantine& quarantine, ChunkId first_chunk_id) {
  pb::ListQuarantinedChunks::Response response;
  const auto& lengths = quarantine.get_chunk_lengths();
  auto position = lengths.lower_bound(first_chunk_id);
  for (; position != lengths.end() && response.chunks_size() < kMaxChunkCount; ++position) {
    pb::ListChunks::Chunk& chunk = *response.add_chunks();
    *chunk.mutable_chunk_id() = to_proto(position->first);
    chunk.set_length(position->second);
  }
  if (position != lengths.end()) *response.mutable_next_chunk_id() = to_proto(position->first);
  co_return response;
}

Task<Result<pb::ReleaseQuarantinedChunks::Response>> release_chunks(Reconciler& reconciler, const CallContext& call,
                                                                    pb::ReleaseQuarantinedChunks::Request request) {
  if (request.chunk_ids_size() > kMaxChunkCount) {
    co_return make_error(ErrorCode::kLimitExceeded, "{} chunk_ids exceed the limit of {}", request.chunk_ids_size(),
                         kMaxChunkCount);
  }
  std::vector<ChunkId> chunk_ids;
  for (const pb::ChunkId& chunk_id : request.chunk_ids()) chunk_ids.push_back(from_proto(chunk_id));
  const Result<std::uint64_t> released_count = co_await reconciler.release_quarantined_chunks(chunk_ids);
  co_await call.audit_log->append_lines(format_audit_record(
      *call.principal, "release_quarantine", fmt::format("{}", fmt::join(chunk_ids, " ")), to_status(released_count)));
  CO_RETURN_IF_ERROR(released_count);
  pb::ReleaseQuarantinedChunks::Response response;
  response.set_released_count(*released_count);
  co_return response;
}

}  // namespace

void register_quarantine_methods(RpcServer& rpc_server, const Quarantine& quarantine, Reconciler& reconciler) {
  rpc_server.register_method<pb::ListQuarantinedChunks>(
      Access::kAdmin, [&quarantine](CallContext&, const pb::ListQuarantinedChunks::Request& request) {
        return list_chunks(quarantine, from_proto(request.first_chunk_id()));
      });
  rpc_server.register_method<pb::ReleaseQuarantinedChunks>(
      Access::kAdmin, [&reconciler](CallContext& call, pb::ReleaseQuarantinedChunks::Request request) {
        return release_chunks(reconciler, call, std::move(request));
      });
}

}  // namespace paldera
