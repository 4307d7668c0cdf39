#include "replication/compared_shards.h"

#include "base/log.h"
#include "rpc/audited_method.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kExchangeInterval = 1s;
constexpr int kServersPerExchange = 4;

}  // namespace

ComparedShards::ComparedShards(Clock& clock, ServerId server_id, ClusterView& view, RpcServer& rpc_server,
                               RpcClient& rpc_client)
    : clock_(clock), server_id_(server_id), view_(view), rpc_server_(rpc_server), rpc_client_(rpc_client) {
  update_revocation_state();
  using Method = pb::ExchangeComparedShards;
  rpc_server.register_method<Method>(Access::kServer,
                                     [this](CallContext&, Method::Request request) -> Task<Result<Method::Response>> {
                                       merge_message(request.shards());
                                       Method::Response response;
                                       *response.mutable_shards() = make_message();
                                       co_return response;
                                     });
  register_audited_method<pb::ConfirmHistory>(rpc_server,
                                              [this](CallContext&, auto) -> Task<Result<pb::ConfirmHistory::Response>> {
                                                CO_RETURN_IF_ERROR(co_await confirm_history());
                                                co_return pb::ConfirmHistory::Response{};
                                              });
  rpc_server.register_method<pb::GetEarlierLease>(
      Access::kAdmin, [this](CallContext&, auto) -> Task<Result<pb::GetEarlierLease::Response>> {
        CO_ASSIGN_OR_RETURN(const Duration remaining, get_earlier_lease());
        pb::GetEarlierLease::Response response;
        response.set_remaining_ns(remaining.count());
        co_return response;
      });
  tasks_.spawn_task(run_exchanges());
  tasks_.spawn_task([this]() -> Task<void> {
    for (;; co_await view_.get_map_change_condition().wait()) {
      apply_role();
      update_revocation_state();
    }
  });
}

// A switch compares every dataset. A rejoin does not learn which names the promoted site has reused.
void ComparedShards::apply_role() {
  const pb::SiteRole old_role = std::exchange(role_, view_.get_map().role());
  const std::uint32_t serial = view_.get_map().role_state().dataset_origin().serial();
  const std::uint32_t old_serial = std::exchange(handover_serial_, serial);
  const bool had_stored_map = std::exchange(has_stored_map_, view_.get_map().version() != 0);
  const bool keeps_role = role_ == old_role || (is_primary_site(role_) && is_primary_site(old_role));
  if (keeps_role && serial == old_serial) return;
  shard_ids_.clear();
  is_confirmed_ = false;
  reset_time_ = clock_.get_time();
  // The peer has accepted the handover, which ends its leases.
  if (had_stored_map && serial != old_serial) earlier_lease_end_ = reset_time_;
  const bool has_switched =
      old_role == pb::SITE_ROLE_SWITCHING && role_ == pb::SITE_ROLE_REPLICA && serial == old_serial + 1;
  if (has_switched || (had_stored_map && is_primary_site(role_))) {
    for (std::uint32_t index = 0; index < view_.get_settings().shard_count(); ++index) shard_ids_.insert(index);
    record_addition();
  }
  changed_.notify_all();
}

// A shard is added only after the peer's revocations were copied. A later change of the role undoes none of them.
void ComparedShards::update_revocation_state() {
  if (has_current_revocations_) return;
  const pb::ClusterMap& map = view_.get_map();
  const bool waits_for_peer = map.role() == pb::SITE_ROLE_REPLICA || is_primary_site(map.role());
  has_current_revocations_ = !shard_ids_.empty() || is_confirmed_ || (!waits_for_peer && map.version() != 0);
  rpc_server_.set_revocations_current(has_current_revocations_ || !waits_for_peer);
}

void ComparedShards::record_addition() {
  update_revocation_state();
  addition_time_ = clock_.get_time();
  changed_.notify_all();
}

Result<Duration> ComparedShards::get_earlier_lease() {
  apply_role();
  if (!has_stored_map_)
    return make_error(ErrorCode::kUnavailable, "server {} has not read the cluster map", server_id_);
  if (role_ != pb::SITE_ROLE_REPLICA || is_confirmed_ || has_all_shards()) return Duration::zero();
  return std::max(earlier_lease_end_ - clock_.get_time(), Duration::zero());
}

Task<Status> ComparedShards::confirm_history() {
  CO_ASSIGN_OR_RETURN(const Duration earlier_lease, get_earlier_lease());
  CO_RETURN_IF_ERROR(check_no_earlier_lease(earlier_lease));
  if (role_ != pb::SITE_ROLE_REPLICA && !is_primary_site(role_)) {
    co_return make_error(ErrorCode::kConflict, "site {} is neither a primary nor a replica, so it waits for no peer",
                         view_.get_settings().site_name());
  }
  if (!std::exchange(is_confirmed_, true)) log_warning("an operator has confirmed the history of this site");
  update_revocation_state();
  TaskGroup calls;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    if (ServerId{server.server_id()} != server_id_) calls.spawn_task(exchange_shards(ServerId{server.server_id()}));
  }
  co_await calls.join_tasks();
  co_return Status{};
}

bool ComparedShards::has_shard(ShardId shard_id) {
  apply_role();
  return shard_ids_.contains(to_integer(shard_id));
}

void ComparedShards::add_shard(ShardId shard_id) {
  apply_role();
  has_new_shard_ |= shard_ids_.insert(to_integer(shard_id)).second;
  record_addition();
}

pb::ComparedShardSet ComparedShards::make_message() {
  apply_role();
  pb::ComparedShardSet message;
  message.set_handover_serial(handover_serial_);
  message.mutable_shard_ids()->Assign(shard_ids_.begin(), shard_ids_.end());
  message.set_is_confirmed(is_confirmed_);
  return message;
}

void ComparedShards::merge_message(const pb::ComparedShardSet& message) {
  apply_role();
  if (message.handover_serial() != handover_serial_) return;
  is_confirmed_ |= message.is_confirmed();
  update_revocation_state();
  const std::size_t old_count = shard_ids_.size();
  shard_ids_.insert(message.shard_ids().begin(), message.shard_ids().end());
  if (shard_ids_.size() > old_count) record_addition();
}

// Calls the servers in rotation, while this one lacks a shard or has one that no other may have.
Task<void> ComparedShards::run_exchanges() {
  for (std::size_t index = to_integer(server_id_);;) {
    while ((role_ != pb::SITE_ROLE_REPLICA && !is_primary_site(role_)) || (!has_new_shard_ && has_all_shards())) {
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

Status check_no_earlier_lease(Duration remaining) {
  if (remaining == Duration::zero()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "this site has not been compared since all of its servers restarted, and the primary may call "
                    "files remote-safe that it lacks for another {:.0f} s; repeat the command then",
                    to_seconds(remaining));
}

}  // namespace paldera
