#include "devcluster/site_readiness.h"

#include <algorithm>

#include "proto/admin.pb.h"
#include "proto/compared_shards.pb.h"
#include "security/key_ring.h"
#include "server/etcd_policy.h"
#include "topology/etcd_member_count.h"

namespace paldera {
namespace {

constexpr Duration kFurtherVoterTimeout = 15s;

Status check_complete_replicas(const pb::SiteStatus& status) {
  // The replicas of such a server stay incomplete until repair_grace has passed.
  const auto has_unusable_directory = [](const pb::ServerStatus& server) {
    return server.load().is_state_directory_failed() || server.load().is_state_directory_full();
  };
  if (std::ranges::any_of(status.servers(), has_unusable_directory)) return {};
  for (const pb::CompleteReplicas& replicas : status.complete_replicas()) {
    if (replicas.missing_count() == 0) continue;
    return make_error(ErrorCode::kUnavailable, "shard {} has only {} complete replicas", replicas.shard_id(),
                      replicas.server_ids_size());
  }
  return {};
}

}  // namespace

SiteReadinessProbe::SiteReadinessProbe(Runtime runtime, const SiteConfig& site, const std::string& cluster_secret)
    : runtime_(runtime),
      site_(site),
      rpc_client_(RpcClient::create(runtime, {.credentials = derive_credentials(cluster_secret, kServerAccessKey)})) {
  for (const ServerConfig& server : site.servers) rpc_client_->set_addresses(server.id, {server.address});
}

Deadline SiteReadinessProbe::get_call_deadline() const {
  return runtime_.clock.get_deadline(4 * Duration(site_.settings.failure_timeout_ns()));
}

Task<Status> SiteReadinessProbe::check_servers_and_etcd() {
  std::vector<Task<Result<pb::GetEtcdHostState::Response>>> calls;
  for (const ServerConfig& server : site_.servers) {
    calls.push_back(rpc_client_->call_method<pb::GetEtcdHostState>(server.id, {}, get_call_deadline()));
  }
  const auto replies = co_await wait_for_all(std::move(calls));
  std::size_t voter_count = 0;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].is_ok()) {
      co_return add_context(replies[index].get_error(),
                            fmt::format("server {} does not reply", site_.servers[index].name));
    }
    if (replies[index]->state().is_healthy_voter()) ++voter_count;
  }
  const std::size_t member_count = get_etcd_member_count(site_.settings.parity_chunk_count(), site_.servers.size());
  if (voter_count >= member_count) co_return Status{};
  // A further member may never join: its server may run an earlier program, or have no usable state directory.
  if (voter_count >= get_min_etcd_member_count(site_.settings.parity_chunk_count())) {
    if (!voter_deadline_) voter_deadline_ = runtime_.clock.get_deadline(kFurtherVoterTimeout);
    if (runtime_.clock.get_time() >= *voter_deadline_) co_return Status{};
  }
  co_return make_error(ErrorCode::kUnavailable, "{} of {} etcd members are healthy voters", voter_count, member_count);
}

Task<Status> SiteReadinessProbe::check_readiness() {
  CO_RETURN_IF_ERROR(co_await check_servers_and_etcd());
  CO_ASSIGN_OR_RETURN(const pb::GetStatus::Response response,
                      co_await rpc_client_->call_method<pb::GetStatus>(site_.servers[0].id, {}, get_call_deadline()));
  const pb::SiteStatus& status = response.status();
  if (status.servers_up() < site_.servers.size() || status.shards_available() < site_.settings.shard_count()) {
    co_return make_error(ErrorCode::kUnavailable, "{} of {} servers are up and {} of {} shards are available",
                         status.servers_up(), site_.servers.size(), status.shards_available(),
                         site_.settings.shard_count());
  }
  CO_RETURN_IF_ERROR(check_complete_replicas(status));
  role_ = status.role();
  co_return Status{};
}

Task<bool> SiteReadinessProbe::has_compared_shards() {
  for (const ServerConfig& server : site_.servers) {
    const auto response =
        co_await rpc_client_->call_method<pb::ExchangeComparedShards>(server.id, {}, get_call_deadline());
    if (!response.is_ok() || std::cmp_less(response->shards().shard_ids_size(), site_.settings.shard_count()))
      co_return false;
  }
  co_return true;
}

}  // namespace paldera
