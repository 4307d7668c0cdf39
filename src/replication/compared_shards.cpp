#include "replication/compared_shards.h"

#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kExchangeInterval = 1s;
constexpr int kServersPerExchange = 4;

}  // namespace

ComparedShards::ComparedShards(Clock& clock, ServerId server_id, ClusterView& view, RpcServer& rpc_server,
                               RpcClient& rpc_client)
    : clock_(clock), server_id_(server_id), view_(view), rpc_client_(rpc_client) {
  using Method = pb::ExchangeComparedShards;
  rpc_server.register_method<Method>(Access::kServer,
                                     [this](CallContext&, Method::Request request) -> Task<Result<Method::Response>> {
                                       merge_message(request.shards());
                                       Method::Response response;
                                       *response.mutable_shards() = make_message();
                                       co_return response;
                                     });
  tasks_.spawn_task(run_exchanges());
  tasks_.spawn_task([this]() -> Task<void> {
    for (;; co_await view_.get_map_change_condition().wait()) apply_role();
  });
}

// A switch compares every dataset. A rejoin does not learn which names the promoted site has reused.
void ComparedShards::apply_role() {
  const pb::SiteRole old_role = std::exchange(role_, view_.get_map().role());
  const std::uint32_t serial = view_.get_map().role_state().dataset_origin().serial();
  const std::uint32_t old_serial = std::exchange(handover_serial_, serial);
  const bool had_stored_map = std::exchange(has_stored_map_, view_.get_map().version() != 0);
  const bool keeps_role = role_ == old_role || (is_primary_site(role_) && is_primary_site(old_role));
  if (!keeps_role || serial != old_serial) {
    shard_ids_.clear();
    const bool has_switched =
        old_role == pb::SITE_ROLE_SWITCHING && role_ == pb::SITE_ROLE_REPLICA && serial == old_serial + 1;
    if (has_switched || (had_stored_map && is_primary_site(role_))) add_all_shards();
    changed_.notify_all();
  }
  // A primary has no instance_id until just after its creation or its upgrade to format 4. A replica of an earlier
  // format has none either, and does not report its comparisons.
  const pb::RoleState& state = view_.get_map().role_state();
  const bool is_exempt = state.peer_instance_id() == 0 && (state.instance_id() == 0 || state.contact_serial() != 0);
  if (has_stored_map_ && is_primary_site(role_) && is_exempt) add_all_shards();
}

void ComparedShards::add_all_shards() {
  for (std::uint32_t shard_id = 0; shard_id < view_.get_settings().shard_count(); ++shard_id)
    shard_ids_.insert(shard_id);
}

bool ComparedShards::has_shard(ShardId shard_id) {
  apply_role();
  return shard_ids_.contains(to_integer(shard_id));
}

void ComparedShards::add_shard(ShardId shard_id) {
  apply_role();
  if (!shard_ids_.insert(to_integer(shard_id)).second) return;
  has_new_shard_ = true;
  changed_.notify_all();
}

pb::ComparedShardSet ComparedShards::make_message() {
  apply_role();
  pb::ComparedShardSet message;
  message.set_handover_serial(handover_serial_);
  message.mutable_shard_ids()->Assign(shard_ids_.begin(), shard_ids_.end());
  message.mutable_timed_out_shard_ids()->Assign(timed_out_shard_ids_.begin(), timed_out_shard_ids_.end());
  return message;
}

void ComparedShards::merge_message(const pb::ComparedShardSet& message) {
  apply_role();
  timed_out_shard_ids_.insert(message.timed_out_shard_ids().begin(), message.timed_out_shard_ids().end());
  if (message.handover_serial() != handover_serial_) return;
  shard_ids_.insert(message.shard_ids().begin(), message.shard_ids().end());
}

// Calls the servers in rotation, while this one lacks a shard or has one that no other may have.
Task<void> ComparedShards::run_exchanges() {
  for (std::size_t index = to_integer(server_id_);;) {
    while ((role_ != pb::SITE_ROLE_REPLICA && !is_primary_site(role_)) ||
           (!has_new_shard_ && shard_ids_.size() >= view_.get_settings().shard_count())) {
      co_await changed_.wait();
    }
    has_new_shard_ = false;
    const Deadline round_end = clock_.get_deadline(kExchangeInterval);
    TaskGroup calls;
    for (int count = 0; count < std::min(kServersPerExchange, view_.get_map().servers_size()); ++count) {
      const auto& servers = view_.get_map().servers();
      const ServerId server_id{servers[static_cast<int>(index++ % servers.size())].server_id()};
      if (server_id != server_id_) calls.spawn_task(exchange_shards(server_id));
    }
    co_await calls.join_tasks();
    if (!has_new_shard_) co_await clock_.wait_for_notification(changed_, round_end);
  }
}

Task<void> ComparedShards::exchange_shards(ServerId server_id) {
  pb::ExchangeComparedShards::Request request;
  *request.mutable_shards() = make_message();
  const auto response = co_await rpc_client_.call_method<pb::ExchangeComparedShards>(
      server_id, request, clock_.get_deadline(kExchangeInterval));
  if (response.is_ok()) merge_message(response->shards());
}

}  // namespace paldera
