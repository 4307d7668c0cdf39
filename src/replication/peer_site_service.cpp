#include "replication/peer_site_service.h"

#include "base/log.h"
#include "metadata/state/site_role_checks.h"
#include "replication/depth_replication.h"
#include "replication/link_shares.h"
#include "replication/peer_site_monitor.h"
#include "replication/primary_server_prober.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

constexpr Duration kKeyCopyInterval = 2s;
constexpr Duration kProposalCopyTimeout = 10s;
constexpr Duration kAlertInterval = 2s;
// A shorter failure is usually a change of leader.
constexpr double kMinAlertSeconds = 5;
constexpr std::size_t kMaxAlertCount = 100;

}  // namespace

PeerSiteService::PeerSiteService(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring,
                                 RpcServer& rpc_server, RpcClient& rpc_client, ShardRouter& router,
                                 ManagerService& manager_service, ProposalService& proposal_service,
                                 MapBarrier map_barrier)
    : runtime_(runtime),
      view_(view),
      router_(router),
      manager_service_(manager_service),
      proposal_service_(proposal_service),
      clients_(runtime, server_id, view, key_ring),
      key_copier_(runtime.clock, server_id, view, rpc_server, rpc_client, manager_service, clients_),
      handover_service_(runtime, view, rpc_server, rpc_client, manager_service, clients_,
                        [this] { return copy_keys_and_proposals(); }) {
  register_site_loss_methods(runtime.clock, view, rpc_server, manager_service, clients_, std::move(map_barrier),
                             [this] { return handover_service_.wait_for_server_maps(view_.get_map()); });
  manager_service.set_peer_revocation([this](pb::AccessKey key, Deadline deadline) {
    return run_with_deadline(runtime_.clock, deadline, revoke_key_at_peer(std::move(key)));
  });
  manager_service.add_manager_task([this](ActiveManager& /*manager*/) { return replicate_keys_and_proposals(); });
  manager_service.add_manager_task([this](ActiveManager& /*manager*/) {
    // It follows the role by itself.
    return fence_former_primary(runtime_.clock, view_, clients_);
  });
  manager_service.add_manager_task(
      [this](ActiveManager& manager) { return monitor_peer_site(runtime_.clock, view_, clients_, manager); });
  manager_service.add_manager_task([this](ActiveManager& /*manager*/) {
    return run_in_role(view_, pb::SITE_ROLE_REPLICA,
                       [this] { return replicate_dataset_depths(runtime_.clock, view_, clients_, manager_service_); });
  });
  manager_service.add_manager_task([this, &key_ring](ActiveManager& /*manager*/) {
    return run_in_role(view_, pb::SITE_ROLE_REPLICA, [this, &key_ring] {
      return probe_primary_servers(runtime_, view_, key_ring, clients_, manager_service_);
    });
  });
  manager_service.add_manager_task(std::bind_front(&PeerSiteService::report_held_back_datasets, this));
}

Task<void> PeerSiteService::report_held_back_datasets(ActiveManager& manager) {
  const auto alerts = std::make_shared<std::vector<pb::HeldBackDataset>>();
  manager.add_status_source([alerts, &manager, &view = view_](pb::SiteStatus& status) {
    status.mutable_held_back_datasets()->Add(alerts->begin(), alerts->end());
    for (const auto& [shard_id, summary] : manager.get_shard_summaries()) {
      if (summary.has_history_wait_seconds()) {
        status.set_history_wait_seconds(std::max(status.history_wait_seconds(), summary.history_wait_seconds()));
      }
    }
    if (!metadata::enforces_history_marks(view.get_map().role())) return;
    for (const auto& [shard_id, summary] : manager.get_shard_summaries()) {
      status.set_diverged_dataset_count(status.diverged_dataset_count() + summary.diverged_dataset_count());
    }
  });
  while (true) {
    co_await runtime_.clock.sleep_for(kAlertInterval);
    const Result<pb::GetReplicationStatus::Response> replication = co_await read_replication_status(manager);
    if (!replication.is_ok()) continue;
    std::map<std::string, std::uint64_t> unreadable_sizes;
    for (const pb::UnreadableBacklog& backlog : replication->unreadable_backlogs()) {
      unreadable_sizes[backlog.beamline_name()] += backlog.size_bytes();
    }
    manager.record_unreadable_backlogs(std::move(unreadable_sizes));
    manager.record_replica_full(
        std::ranges::any_of(replication->held_back_datasets(), &pb::HeldBackDataset::is_replica_full));
    alerts->clear();
    for (const pb::HeldBackDataset& dataset : replication->held_back_datasets()) {
      if (dataset.seconds() >= kMinAlertSeconds && alerts->size() < kMaxAlertCount) alerts->push_back(dataset);
    }
  }
}

// The response is empty if nothing can be held back.
Task<Result<pb::GetReplicationStatus::Response>> PeerSiteService::read_replication_status(
    const ActiveManager& manager) {
  const pb::SiteRole role = view_.get_map().role();
  ShardRouter* router = &router_;
  // Without a backlog too, the peer may have acknowledged files that this site cannot read.
  const bool may_hold_back =
      std::ranges::count(view_.get_map().servers(), pb::SERVER_STATE_DOWN, &pb::ServerInfo::state) > 0 ||
      std::ranges::any_of(manager.get_shard_summaries(), [](const auto& entry) {
        return entry.second.backlog_event_count() > 0 || entry.second.damaged_segment_count() > 0;
      });
  if (is_primary_site(role) && may_hold_back) {
    CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
    router = &peer_client->get_router();
  } else if (role != pb::SITE_ROLE_REPLICA) {
    co_return pb::GetReplicationStatus::Response{};
  }
  pb::GetReplicationStatus::Request request;
  request.set_shard_id(to_integer(kReplicationStatusShardId));
  co_return co_await router->call_leader<pb::GetReplicationStatus>(request,
                                                                   runtime_.clock.get_deadline(kAlertInterval));
}

Task<void> PeerSiteService::replicate_keys_and_proposals() {
  Clock& clock = runtime_.clock;
  bool has_failed = false;
  // Only a replica needs its peer's keys to start.
  if (view_.get_map().role() != pb::SITE_ROLE_REPLICA) co_await clock.sleep_for(kKeyCopyInterval);
  while (true) {
    // Either site creates and revokes keys, and a merge only adds keys and revocations.
    while (view_.get_map().role() == pb::SITE_ROLE_STANDALONE) co_await view_.get_map_change_condition().wait();
    const Status status = co_await copy_keys_and_proposals();
    if (!status.is_ok() && !has_failed) {
      log_warning("cannot copy the access keys and proposal rules from the peer site: {}", status.get_error().message);
    }
    has_failed = !status.is_ok();
    co_await clock.sleep_for(kKeyCopyInterval);
  }
}

Task<Status> PeerSiteService::revoke_key_at_peer(pb::AccessKey key) {
  if (view_.get_map().role() == pb::SITE_ROLE_STANDALONE) co_return Status{};
  pb::RevokeKey::Request request;
  request.set_access_key(key.access_key());
  *request.mutable_peer_record() = std::move(key);
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  CO_ASSIGN_OR_RETURN(const auto response, co_await peer_client->call_site<pb::RevokeKey>(request));
  co_return from_proto(response.peer_status());
}

Task<Status> PeerSiteService::copy_keys_and_proposals() {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  CO_RETURN_IF_ERROR(co_await key_copier_.copy_all_keys());
  // Before format 3 the rules have no times, so only a replica can tell which site has the newer ones.
  const std::uint32_t format_version =
      std::min(view_.get_format_version(), peer_client->get_view().get_format_version());
  if (format_version < (view_.get_map().role() == pb::SITE_ROLE_REPLICA ? 2 : 3)) co_return Status{};
  CO_ASSIGN_OR_RETURN(const pb::ListProposals::Request request, co_await proposal_service_.make_copy_request());
  CO_ASSIGN_OR_RETURN(pb::ListProposals::Response buckets,
                      co_await run_with_deadline(runtime_.clock, runtime_.clock.get_deadline(kProposalCopyTimeout),
                                                 peer_client->call_site<pb::ListProposals>(request)));
  co_return co_await proposal_service_.adopt_buckets(std::move(buckets),
                                                     runtime_.clock.get_deadline(kProposalCopyTimeout));
}

}  // namespace paldera
