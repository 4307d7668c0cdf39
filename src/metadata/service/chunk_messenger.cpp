#include "metadata/service/chunk_messenger.h"

#include "base/log.h"
#include "proto/chunkstore.pb.h"
#include "rpc/conversions.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxPushesInProgress = 16384;
// In failure timeouts. A suspicion lasts long enough for the manager to mark a dead server down.
constexpr int kPushTimeoutFactor = 10;
constexpr int kSuspicionFactor = 10;
// Full flash drains within milliseconds on a fast site.
constexpr Duration kFullServerSuspicion = 50ms;

}  // namespace

std::set<ServerId> list_unusable_servers(const ClusterView& view) {
  std::set<ServerId> server_ids;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN || server.mode() != pb::SERVER_MODE_ACTIVE) {
      server_ids.insert(ServerId{server.server_id()});
    }
  }
  return server_ids;
}

Task<Status> ChunkMessenger::create_chunks(pb::Segment segment, bool uses_reserve) {
  const Promise<Status> outcome;
  const auto remaining_count = std::make_shared<int>(segment.chunks_size());
  for (int index = 0; index < segment.chunks_size(); ++index) {
    const ServerId server_id{segment.chunks(index).server_id()};
    creations_.spawn_task(
        create_chunk(server_id, get_chunk_id(segment, index), uses_reserve, outcome, remaining_count));
  }
  co_return co_await outcome.take_value();
}

// Outlives create_chunks(), so that a silent server is suspected even if another one failed first.
Task<void> ChunkMessenger::create_chunk(ServerId server_id, ChunkId chunk_id, bool uses_reserve,
                                        Promise<Status> outcome, std::shared_ptr<int> remaining_count) {
  Clock& clock = context_.runtime.clock;
  const Duration failure_timeout = context_.view.get_failure_timeout();
  pb::CreateChunk::Request request;
  *request.mutable_chunk_id() = to_proto(chunk_id);
  request.set_is_repair(uses_reserve);
  const auto response = co_await context_.rpc_client.call_method<pb::CreateChunk>(server_id, request,
                                                                                  clock.get_deadline(failure_timeout));
  if (response.is_ok()) {
    suspicion_ends_.erase(server_id);
    if (--*remaining_count == 0) outcome.set_value({});
    co_return;
  }
  log_debug("creating chunk {} on server {} failed: {}", chunk_id, server_id, response.get_error().message);
  // kSealed and kConflict concern the chunk, whose segment was abandoned meanwhile, and not the server.
  if (!response.has_error(ErrorCode::kSealed) && !response.has_error(ErrorCode::kConflict)) {
    suspicion_ends_[server_id] = clock.get_deadline(
        response.has_error(ErrorCode::kFull) ? kFullServerSuspicion : kSuspicionFactor * failure_timeout);
  }
  outcome.set_value(add_context(response.get_error(), fmt::format("creating a chunk on server {}", server_id)));
}

template <typename Method>
void ChunkMessenger::push_request(ServerId server_id, const typename Method::Request& request,
                                  const std::shared_ptr<ShardLeader>& leader) {
  if (pushes_.get_task_count() >= kMaxPushesInProgress || context_.view.is_server_down(server_id)) return;
  const Deadline deadline =
      context_.runtime.clock.get_deadline(kPushTimeoutFactor * context_.view.get_failure_timeout());
  pushes_.spawn_task([this, server_id, request, deadline, leader]() -> Task<void> {
    if (!leader->is_active()) co_return;  // The command may have been applied to a failed store.
    std::ignore = co_await context_.rpc_client.call_method<Method>(server_id, request, deadline);
  });
}

void ChunkMessenger::push_effects(const CommandEffects& effects, const std::shared_ptr<ShardLeader>& leader) {
  for (const pb::Segment& segment : effects.sealed_segments) {
    if (segment.length() == 0) continue;  // It is removed soon.
    for (int index = 0; index < segment.chunks_size(); ++index) {
      pb::SealChunk::Request request;
      *request.mutable_chunk_id() = to_proto(get_chunk_id(segment, index));
      request.set_length(segment.length());
      push_request<pb::SealChunk>(ServerId{segment.chunks(index).server_id()}, request, leader);
    }
  }
  for (const auto& [server_id, chunk_id] : effects.unreferenced_chunks) {
    pb::DeleteChunk::Request request;
    *request.mutable_chunk_id() = to_proto(chunk_id);
    push_request<pb::DeleteChunk>(server_id, request, leader);
  }
}

std::set<ServerId> ChunkMessenger::list_suspected_servers() const {
  std::set<ServerId> server_ids = list_unusable_servers(context_.view);
  for (const auto& [server_id, end_time] : suspicion_ends_) {
    if (context_.runtime.clock.get_time() < end_time) server_ids.insert(server_id);
  }
  return server_ids;
}

}  // namespace paldera::metadata
