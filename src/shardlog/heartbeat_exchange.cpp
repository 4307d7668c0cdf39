#include "shardlog/heartbeat_exchange.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace paldera::shardlog {

namespace {
// In failure timeouts.
constexpr int kWatchDuration = 20;
constexpr int kLocalLogLifetime = 4;
}  // namespace

void HeartbeatExchange::send_heartbeats() {
  std::map<ServerId, pb::ShardHeartbeat::Request> requests;
  for (Replica& replica : replicas_) {
    LeaderRole* role = replica.get_leader_role();
    if (role == nullptr) continue;
    for (const ServerId server_id : role->get_peers()) {
      if (!links_[server_id].is_outstanding) role->fill_heartbeat(server_id, *requests[server_id].add_shards());
    }
  }
  for (auto& [server_id, request] : requests) {
    request.set_sender_id(to_integer(host_.server_id));
    request.set_is_unanswered(links_[server_id].is_unanswered);
    links_[server_id].is_outstanding = true;
    tasks_.spawn_task(exchange_heartbeat(server_id, std::move(request)));
  }
}

Task<void> HeartbeatExchange::exchange_heartbeat(ServerId server_id, pb::ShardHeartbeat::Request request) {
  host_.peers.record_request(server_id);
  Result<pb::ShardHeartbeat::Response> response = pb::ShardHeartbeat::Response();
  if (server_id == host_.server_id) {
    response = process_heartbeat(request, co_await host_.local_chunks.describe_chunks(request));
  } else {
    response = co_await host_.rpc_client.call_method<pb::ShardHeartbeat>(
        server_id, request, host_.clock.get_deadline(2 * host_.get_failure_timeout()));
  }
  links_[server_id] = {.is_unanswered = !response.is_ok()};
  if (!response.is_ok()) {
    if (!response.has_error(ErrorCode::kTimeout)) host_.peers.record_failure(server_id);
    co_return;
  }
  host_.peers.record_reply(server_id);
  if (response->log_budget_bytes() == 0) {
    host_.has_log_budget.erase(server_id);
  } else {
    host_.has_log_budget[server_id] = response->log_bytes() < response->log_budget_bytes();
  }
  if (request.is_unanswered()) host_.heartbeat_trigger.request_work();
  for (int index = 0; index < std::min(request.shards_size(), response->shards_size()); ++index) {
    Replica& replica = replicas_[request.shards(index).shard_id()];
    const pb::ShardHeartbeat::ShardReply& reply = response->shards(index);
    if (reply.status().has_record()) replica.get_state().observe_record(reply.status().record());
    if (LeaderRole* role = replica.get_leader_role()) role->process_reply(server_id, request.shards(index), reply);
  }
}

pb::ShardHeartbeat::Response HeartbeatExchange::process_heartbeat(const pb::ShardHeartbeat::Request& request,
                                                                  pb::ShardHeartbeat::Response response) {
  const ServerId sender_id{request.sender_id()};
  const bool proves_contact = !request.is_unanswered() && !listeners_.is_unreachable(sender_id);
  for (int index = 0; index < request.shards_size(); ++index) {
    const pb::ShardHeartbeat::Shard& heartbeat = request.shards(index);
    if (heartbeat.shard_id() >= replicas_.size()) continue;
    Replica& replica = replicas_[heartbeat.shard_id()];
    replica.process_heartbeat(sender_id, proves_contact, heartbeat);
    *response.mutable_shards(index)->mutable_status() = replica.get_status(heartbeat.revision());
    record_local_log(heartbeat);
  }
  response.set_log_bytes(sum_local_log_bytes());
  response.set_log_budget_bytes(host_.log_limits.budget_bytes);
  const bool is_peer = sender_id != host_.server_id && host_.view.find_server(sender_id) != nullptr;
  if (is_peer && !replicas_.empty() && watched_servers_.insert(sender_id).second) {
    tasks_.spawn_task(watch_sender(sender_id));
  }
  return response;
}

void HeartbeatExchange::record_local_log(const pb::ShardHeartbeat::Shard& heartbeat) {
  const auto& chain = replicas_[heartbeat.shard_id()].get_state().get_record().chain();
  LocalLog& log = local_logs_[heartbeat.shard_id()] = {.heartbeat_time = host_.clock.get_time()};
  for (int index = 0; index < chain.size(); ++index) {
    if (std::ranges::count(chain[index].chunks(), to_integer(host_.server_id), &pb::LogChunk::server_id) == 0) continue;
    log.flash_bytes += index + 1 < chain.size() ? chain[index].flash_bytes() : heartbeat.open_flash_bytes();
  }
}

// A leader sends no heartbeat to a server that has neither a replica nor a log chunk any more.
std::uint64_t HeartbeatExchange::sum_local_log_bytes() {
  const TimePoint expiry_time = host_.clock.get_time() - kLocalLogLifetime * host_.get_failure_timeout();
  std::erase_if(local_logs_, [&](const auto& entry) {
    return entry.second.heartbeat_time < expiry_time && !replicas_[entry.first].get_state().is_replica();
  });
  std::uint64_t flash_bytes = 0;
  for (const auto& [shard_index, log] : local_logs_) flash_bytes += log.flash_bytes;
  return flash_bytes;
}

// Keeps one call outstanding, whose failure reports a crash of the sender without waiting for a timeout.
Task<void> HeartbeatExchange::watch_sender(ServerId server_id) {
  const ScopeExit unregister([&] { watched_servers_.erase(server_id); });
  const Duration duration = kWatchDuration * host_.get_failure_timeout();
  pb::WatchShardHost::Request request;
  request.set_duration_ns(duration.count());
  const auto response = co_await host_.rpc_client.call_method<pb::WatchShardHost>(
      server_id, request, host_.clock.get_deadline(2 * duration));
  if (!response.has_error(ErrorCode::kUnavailable)) co_return;
  for (Replica& replica : replicas_) replica.process_disconnection(server_id);
}

}  // namespace paldera::shardlog
