#include "metadata/service/chunk_server_client.h"

#include <algorithm>

#include "base/log.h"
#include "base/scope_exit.h"
#include "proto/chunkstore.pb.h"
#include "rpc/conversions.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxPushesInProgress = 16384;
// In failure timeouts. A suspicion lasts long enough for the manager to mark a dead server down.
constexpr int kPushTimeoutFactor = 10;
constexpr int kSuspicionFactor = 10;
constexpr int kSlowServerTimeoutFactor = 3;
constexpr std::size_t kMaxRelayAttemptCount = 2;
// Full flash drains within milliseconds on a fast site.
constexpr Duration kFullServerSuspicion = 50ms;

}  // namespace

std::set<ServerId> list_unusable_servers(const ClusterView& view) {
  const bool can_replace_slow = assess_replacement(view, {}) == ReplacementOutlook::kFaster;
  std::set<ServerId> server_ids;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN || server.mode() != pb::SERVER_MODE_ACTIVE ||
        (server.is_slow() && can_replace_slow)) {
      server_ids.insert(ServerId{server.server_id()});
    }
  }
  return server_ids;
}

struct ChunkServerClient::Creation {
  bool is_finished() const { return pending_servers.empty() || !status.is_ok(); }

  TimePoint start_time;
  std::size_t chunk_count = 0;
  std::set<ServerId> pending_servers;
  // When a third had answered. Half would not be reached across a partition.
  std::optional<TimePoint> quorum_time;
  bool has_timed_out = false;
  Status status;
  Condition changed;
};

ServerId ChunkServerClient::find_relay(ServerId server_id) const {
  const auto found = relay_ids_.find(server_id);
  return found == relay_ids_.end() ? ServerId{} : found->second;
}

template <typename Method>
Task<Result<typename Method::Response>> ChunkServerClient::call_server(ServerId server_id,
                                                                       const typename Method::Request& request,
                                                                       Deadline deadline) {
  return RpcClient::parse_response<typename Method::Response>(
      rpc_client_.call_serialized(server_id, get_method_id<Method>(), request.SerializeAsString(),
                                  {.deadline = deadline, .relay_id = find_relay(server_id)}));
}

Task<bool> ChunkServerClient::probe_server(ServerId server_id, ServerId relay_id, Deadline deadline) {
  const auto reply = co_await rpc_client_.call_with_payload<pb::CheckChunks>(
      server_id, {}, {.deadline = deadline, .relay_id = relay_id});
  co_return reply.is_ok();
}

// It takes turns among the servers, because it cannot tell this server, or one that is cut off too.
Task<void> ChunkServerClient::search_relay(ServerId server_id) {
  const ScopeExit end_search([&] { searched_ids_.erase(server_id); });
  const Duration failure_timeout = view_.get_failure_timeout();
  const Deadline start_time = clock_.get_deadline(failure_timeout / 4);
  if (co_await probe_server(server_id, find_relay(server_id), start_time)) co_return;
  co_await clock_.sleep_until(start_time);
  const std::set<ServerId> suspects = list_suspected_servers();
  std::vector<ServerId> candidates = view_.get_domains().get_interleaved_servers();
  std::erase_if(candidates, [&](ServerId id) {
    return id == server_id || id == find_relay(server_id) || suspects.contains(id) || relay_ids_.contains(id);
  });
  std::optional<ServerId> relay_id;
  for (std::size_t count = std::min(candidates.size(), kMaxRelayAttemptCount); count > 0 && !relay_id; --count) {
    const ServerId candidate_id = candidates[relay_attempt_count_++ % candidates.size()];
    if (co_await probe_server(server_id, candidate_id, clock_.get_deadline(failure_timeout / 2))) {
      relay_id = candidate_id;
    } else {
      rpc_client_.close_control_connection(server_id, candidate_id);
    }
  }
  // A server that was only paused now answers on both paths.
  if (!relay_id || co_await probe_server(server_id, ServerId{}, clock_.get_deadline(failure_timeout / 10))) co_return;
  if (relay_ids_.insert_or_assign(server_id, *relay_id).second) {
    log_warning("server {} answers only through server {}", server_id, *relay_id);
    path_searches_.spawn_task(wait_for_direct_path(server_id));
  }
  relay_found_.notify_all();
}

Task<void> ChunkServerClient::wait_for_direct_path(ServerId server_id) {
  const Duration interval = 2 * view_.get_failure_timeout();
  do {
    co_await clock_.sleep_for(interval);
  } while (view_.find_server(server_id) != nullptr &&
           !co_await probe_server(server_id, ServerId{}, clock_.get_deadline(interval)));
  relay_ids_.erase(server_id);
}

Deadline ChunkServerClient::get_creation_deadline(const Creation& creation) const {
  const TimePoint now = clock_.get_time();
  const Duration failure_timeout = view_.get_failure_timeout();
  const Deadline deadline = creation.start_time + failure_timeout;
  if (!creation.quorum_time) return deadline;
  if (const Deadline earliest = *creation.quorum_time + straggler_timeout_.get_min_timeout(); now < earliest) {
    return earliest;
  }
  const std::vector<ServerId> failed = list_failed_servers();
  const ReplacementOutlook outlook =
      assess_replacement(view_, creation.pending_servers, {failed.begin(), failed.end()});
  if (outlook == ReplacementOutlook::kNoFaster) return creation.start_time + kSlowServerTimeoutFactor * failure_timeout;
  if (outlook == ReplacementOutlook::kUncertain) return deadline;
  const Duration timeout =
      std::max(straggler_timeout_.get_timeout(now), 3 * (*creation.quorum_time - creation.start_time));
  return std::min(deadline, *creation.quorum_time + timeout);
}

Task<Status> ChunkServerClient::create_chunks(pb::Segment segment, bool uses_reserve) {
  const auto creation = std::make_shared<Creation>(clock_.get_time(), segment.chunks_size());
  for (int index = 0; index < segment.chunks_size(); ++index) {
    const ServerId server_id{segment.chunks(index).server_id()};
    creation->pending_servers.insert(server_id);
    creations_.spawn_task(create_chunk(server_id, get_chunk_id(segment, index), uses_reserve, creation));
  }
  const Duration failure_timeout = view_.get_failure_timeout();
  while (!creation->is_finished() && clock_.get_time() < get_creation_deadline(*creation)) {
    co_await clock_.wait_for_notification(creation->changed, get_creation_deadline(*creation));
  }
  // If this process was descheduled, the responses are waiting in its sockets.
  if (!creation->is_finished()) {
    co_await clock_.wait_for_notification(creation->changed, clock_.get_deadline(failure_timeout / 50));
  }
  if (creation->is_finished()) co_return creation->status;
  creation->has_timed_out = true;
  for (const ServerId server_id : creation->pending_servers) {
    suspicion_ends_[server_id] = clock_.get_deadline(kSuspicionFactor * failure_timeout);
  }
  co_return make_error(ErrorCode::kTimeout, "creating a chunk on server {}: no response after {:.3f} s",
                       *creation->pending_servers.begin(), to_seconds(clock_.get_time() - creation->start_time));
}

// Outlives create_chunks(), so that a silent server is suspected even if another one failed first.
Task<void> ChunkServerClient::create_chunk(ServerId server_id, ChunkId chunk_id, bool uses_reserve,
                                           std::shared_ptr<Creation> creation) {
  const Duration failure_timeout = view_.get_failure_timeout();
  pb::CreateChunk::Request request;
  *request.mutable_chunk_id() = to_proto(chunk_id);
  request.set_is_repair(uses_reserve);
  const auto response = co_await call_server<pb::CreateChunk>(
      server_id, request, clock_.get_deadline(kSlowServerTimeoutFactor * failure_timeout));
  const TimePoint now = clock_.get_time();
  creation->pending_servers.erase(server_id);
  if (response.is_ok()) {
    if (!creation->has_timed_out) suspicion_ends_.erase(server_id);
    if (creation->quorum_time) straggler_timeout_.record_lag(server_id, now - *creation->quorum_time, now);
    const bool reaches_quorum =
        !creation->quorum_time && 3 * creation->pending_servers.size() <= 2 * creation->chunk_count;
    if (reaches_quorum) creation->quorum_time = now;
    if (reaches_quorum || creation->is_finished()) creation->changed.notify_all();
    co_return;
  }
  log_debug("creating chunk {} on server {} failed: {}", chunk_id, server_id, response.get_error().message);
  // kSealed and kConflict concern the chunk, whose segment was abandoned meanwhile, and not the server.
  const bool is_suspected = creation->has_timed_out && response.has_error(ErrorCode::kTimeout);
  if (!is_suspected && !response.has_error(ErrorCode::kSealed) && !response.has_error(ErrorCode::kConflict)) {
    suspicion_ends_[server_id] =
        now + (response.has_error(ErrorCode::kFull) ? kFullServerSuspicion : kSuspicionFactor * failure_timeout);
    if (!response.has_error(ErrorCode::kTimeout)) refusal_ends_[server_id] = suspicion_ends_[server_id];
  }
  if (creation->status.is_ok()) {
    creation->status = add_context(response.get_error(), fmt::format("creating a chunk on server {}", server_id));
  }
  creation->changed.notify_all();
}

Task<std::set<ServerId>> ChunkServerClient::find_running_servers(std::vector<ServerId> server_ids,
                                                                 std::set<ServerId> preferred_ids) {
  const auto has_refused = [&](ServerId server_id) {
    const auto found = refusal_ends_.find(server_id);
    return found != refusal_ends_.end() && clock_.get_time() < found->second;
  };
  std::erase_if(server_ids,
                [&](ServerId server_id) { return has_refused(server_id) && !preferred_ids.contains(server_id); });
  const Deadline deadline = clock_.get_deadline(kSlowServerTimeoutFactor * view_.get_failure_timeout());
  std::set<ServerId> running_ids;
  std::size_t pending_count = server_ids.size();
  Condition changed;
  TaskGroup probes;
  for (const ServerId server_id : server_ids) {
    probes.spawn_task([&, server_id]() -> Task<void> {
      if (co_await probe_server(server_id, find_relay(server_id), deadline)) running_ids.insert(server_id);
      --pending_count;
      changed.notify_all();
    });
    if (view_.is_server_down(server_id)) continue;
    if (searched_ids_.insert(server_id).second) path_searches_.spawn_task(search_relay(server_id));
    probes.spawn_task([&, server_id, old_relay_id = find_relay(server_id)]() -> Task<void> {
      while (find_relay(server_id) == old_relay_id) co_await relay_found_.wait();
      running_ids.insert(server_id);
      changed.notify_all();
    });
  }
  while (pending_count > 0 && running_ids.size() < preferred_ids.size()) co_await changed.wait();
  // If several servers are running, the order of their responses must not decide.
  const Deadline tie_deadline = clock_.get_deadline(view_.get_failure_timeout() / 200);
  while (pending_count > 0 && !std::ranges::includes(running_ids, preferred_ids) &&
         co_await clock_.wait_for_notification(changed, tie_deadline)) {
  }
  co_return running_ids;
}

Task<std::set<ServerId>> ChunkServerClient::probe_racks(std::vector<ServerId> server_ids, std::size_t rack_count) {
  const Deadline deadline = clock_.get_deadline(straggler_timeout_.get_min_timeout());
  std::set<ServerId> running_ids;
  std::set<std::uint32_t> running_racks;
  Condition answered;
  TaskGroup probes;
  for (const ServerId server_id : server_ids) {
    probes.spawn_task([&, server_id]() -> Task<void> {
      if (!co_await probe_server(server_id, find_relay(server_id), clock_.get_deadline(view_.get_failure_timeout())))
        co_return;
      running_ids.insert(server_id);
      running_racks.insert(view_.get_domains().get_location(server_id).rack_index);
      answered.notify_all();
    });
  }
  while (running_racks.size() < rack_count && co_await clock_.wait_for_notification(answered, deadline)) {
  }
  co_return running_ids;
}

Task<bool> ChunkServerClient::has_sealed_bytes(pb::Segment segment) {
  const Deadline deadline = clock_.get_deadline(kSlowServerTimeoutFactor * view_.get_failure_timeout());
  std::vector<Task<Result<pb::FenceChunk::Response>>> calls;
  for (int index = 0; index < segment.chunks_size(); ++index) {
    const ServerId server_id{segment.chunks(index).server_id()};
    if (view_.is_server_down(server_id)) continue;
    pb::FenceChunk::Request request;
    *request.mutable_chunk_id() = to_proto(get_chunk_id(segment, index));
    calls.push_back(call_server<pb::FenceChunk>(server_id, request, deadline));
  }
  co_return std::ranges::any_of(co_await wait_for_all(std::move(calls)), [](const auto& response) {
    return response.is_ok() && response->is_sealed() && response->length() > 0;
  });
}

template <typename Method>
void ChunkServerClient::push_request(ServerId server_id, const typename Method::Request& request,
                                     const std::shared_ptr<ShardLeader>& leader) {
  if (pushes_.get_task_count() >= kMaxPushesInProgress || view_.is_server_down(server_id)) return;
  const Deadline deadline = clock_.get_deadline(kPushTimeoutFactor * view_.get_failure_timeout());
  pushes_.spawn_task([this, server_id, request, deadline, leader]() -> Task<void> {
    if (!leader->is_active()) co_return;  // The command may have been applied to a failed store.
    std::ignore = co_await call_server<Method>(server_id, request, deadline);
  });
}

void ChunkServerClient::push_effects(const CommandEffects& effects, const std::shared_ptr<ShardLeader>& leader) {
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

std::vector<ServerId> ChunkServerClient::list_failed_servers() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, end_time] : suspicion_ends_) {
    if (clock_.get_time() < end_time) server_ids.push_back(server_id);
  }
  std::ranges::sort(server_ids, std::greater{},
                    [&](ServerId server_id) { return std::pair(suspicion_ends_.at(server_id), server_id); });
  return server_ids;
}

std::set<ServerId> ChunkServerClient::list_suspected_servers() const {
  std::set<ServerId> server_ids = list_unusable_servers(view_);
  for (const ServerId server_id : list_failed_servers()) server_ids.insert(server_id);
  return server_ids;
}

}  // namespace paldera::metadata
