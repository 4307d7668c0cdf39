#include "replication/replication_service.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "proto/key_copy.pb.h"
#include "replication/copy_check.h"
#include "replication/fenced_comparison.h"
#include "replication/handover_check.h"
#include "replication/history_merge.h"
#include "replication/loss_backfill_driver.h"
#include "replication/peer_restore.h"
#include "replication/site_loss.h"
#include "rpc/audited_method.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kConnectRetryDelay = 500ms;
constexpr Duration kFirstContactTimeout = 5s;
constexpr Duration kReplicaContactTimeout = 30s;
constexpr Duration kMismatchLogInterval = 10min;
constexpr Duration kRevocationCopyTimeout = 30s;
constexpr Duration kRestoreInterval = 10s;

}  // namespace

ReplicationService::ReplicationService(Dependencies dependencies, ShardRouter& router,
                                       MetadataService& metadata_service)
    : dependencies_(dependencies),
      metadata_service_(metadata_service),
      clients_(dependencies.runtime, dependencies.server_id, dependencies.view, dependencies.key_ring),
      copy_worker_(dependencies.runtime.clock, dependencies.rpc_server, clients_),
      link_shares_(dependencies.runtime.clock, dependencies.server_id, dependencies.view, router),
      status_service_(dependencies.runtime.clock, dependencies.view, dependencies.rpc_server, dependencies.coordinator,
                      metadata_service.get_shard_host()),
      miss_resolver_(dependencies.runtime.clock, dependencies.view, dependencies.rpc_server, clients_),
      compared_shards_(dependencies.runtime.clock, dependencies.server_id, dependencies.view, dependencies.rpc_server,
                       dependencies.rpc_client),
      replica_lease_(dependencies.runtime.clock, dependencies.view, clients_, compared_shards_) {
  register_copy_check_method(dependencies.runtime.clock, dependencies.view, dependencies.rpc_server, clients_);
  register_shard_methods();
  clients_.set_transfer_check([this] { return link_shares_.get_transfer_latency() > Duration::zero(); });
  metadata_service.set_history_gate(*this);
  metadata_service.set_read_observer(std::bind_front(&LinkShares::record_read, &link_shares_));
  metadata_service.get_shard_host().add_leader_task([this](const std::shared_ptr<ShardLeader>& leader) {
    return run_in_role(dependencies_.view, pb::SITE_ROLE_REPLICA, [this, leader] {
      return replicate_with_loss_backfill(
          dependencies_.runtime.clock, clients_, *leader,
          [this, shard_id = leader->get_shard_id()] { return replicate_shard(shard_id); });
    });
  });
  metadata_service.get_shard_host().add_leader_task([this](const std::shared_ptr<ShardLeader>& leader) {
    return run_in_role(dependencies_.view, pb::SITE_ROLE_FENCED,
                       [this, shard_id = leader->get_shard_id()] { return serve_fenced_shard(shard_id); });
  });
  // Concurrently with the comparison, and before the replica's transfers fill the links.
  metadata_service.get_shard_host().add_leader_task([this](const std::shared_ptr<ShardLeader>& leader) {
    return run_in_role(dependencies_.view, pb::SITE_ROLE_PRIMARY,
                       [this, shard_id = leader->get_shard_id()] { return wait_for_peer_revocations(shard_id); });
  });
  for (const pb::SiteRole role : {pb::SITE_ROLE_PRIMARY, pb::SITE_ROLE_REPLICA}) {
    tasks_.spawn_task(run_in_role(dependencies_.view, role, [this] { return restore_lost_segments(); }));
  }
}

void ReplicationService::register_shard_methods() {
  dependencies_.rpc_server.register_method<pb::ExpediteDataset>(
      Access::kServer,
      [this](CallContext&, pb::ExpediteDataset::Request request) -> Task<Result<pb::ExpediteDataset::Response>> {
        CO_ASSIGN_OR_RETURN(ReplicaShard* const shard, find_replica_shard(ShardId{request.shard_id()}));
        shard->get_replicator().expedite_dataset(request.dataset_path(), request.sequence());
        co_return pb::ExpediteDataset::Response{};
      });
  const auto poll = [this](CallContext&,
                           pb::ReconcileDataset::Request request) -> Task<Result<pb::ReconcileDataset::Response>> {
    const ShardId shard_id{request.shard_id()};
    if (const auto fenced = fenced_shards_.find(shard_id); fenced != fenced_shards_.end()) {
      co_return fenced->second->poll_reconciliation(request);
    }
    CO_ASSIGN_OR_RETURN(ReplicaShard* const shard, find_replica_shard(shard_id));
    co_return shard->get_reconciliation_runner().poll_reconciliation(request);
  };
  dependencies_.rpc_server.register_method<pb::ReconcileDataset>(
      Access::kAdmin, [poll, audited = make_audited_handler<pb::ReconcileDataset>(poll)](
                          CallContext& call, pb::ReconcileDataset::Request request) {
        return request.is_repetition() ? poll(call, std::move(request)) : audited(call, std::move(request));
      });
}

Result<ReplicaShard*> ReplicationService::find_replica_shard(ShardId shard_id) {
  RETURN_IF_ERROR(metadata_service_.get_shard_host().find_leader(shard_id));
  const auto shard = replica_shards_.find(shard_id);
  const auto status = read_statuses_.find(shard_id);
  const bool is_readable = status != read_statuses_.end() && status->second.is_ok();
  if (shard != replica_shards_.end() && (is_readable || is_takeover_pending(dependencies_.view.get_map()))) {
    return shard->second;
  }
  return make_error(ErrorCode::kUnavailable, "shard {} is not connected to a primary site", shard_id);
}

Task<Status> ReplicationService::wait_for_replica_history(ShardId shard_id, Deadline deadline) {
  Clock& clock = dependencies_.runtime.clock;
  deadline = std::min(deadline, clock.get_deadline(dependencies_.view.get_failure_timeout()));
  const bool is_key_current = read_statuses_.contains(shard_id) || compared_shards_.is_history_known(shard_id);
  while (!read_statuses_.contains(shard_id)) {
    if (!co_await clock.wait_for_notification(read_status_changed_, deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "shard {} answers no reads until it has been compared with the primary site, or until "
                           "`paldera admin confirm-history`",
                           shard_id);
    }
  }
  CO_RETURN_IF_ERROR(read_statuses_.at(shard_id));
  if (is_key_current) co_return Status{};
  // The caller's key was checked before the peer's revocations arrived. The client repeats the request.
  co_return make_error(ErrorCode::kUnavailable, "shard {} was compared while the request waited", shard_id);
}

Status ReplicationService::check_primary_history(ShardId shard_id, RequestKind kind) {
  if (compared_shards_.is_history_known(shard_id)) return {};
  // Clients repeat a request after kUnavailable. A read can precede a write, so it waits while the replica answers.
  const bool is_replica_silent =
      dependencies_.runtime.clock.get_time() >= replica_lease_.get_contact_time() + kReplicaContactTimeout;
  return make_error(
      kind == RequestKind::kRead && is_replica_silent ? ErrorCode::kPrimaryUnreachable : ErrorCode::kUnavailable,
      "all servers of this site were restarted, so it may be an older copy; shard {} serves users once site {} has "
      "compared it, or after `paldera admin confirm-history`",
      shard_id, dependencies_.view.get_map().peer().site_name());
}

std::optional<Duration> ReplicationService::get_history_wait(ShardId shard_id) {
  const pb::SiteRole role = dependencies_.view.get_map().role();
  if ((role != pb::SITE_ROLE_REPLICA && !is_primary_site(role)) || compared_shards_.is_history_known(shard_id)) {
    return std::nullopt;
  }
  return dependencies_.runtime.clock.get_time() - compared_shards_.get_reset_time();
}

void ReplicationService::record_comparison(ShardId shard_id) {
  if (is_primary_site(dependencies_.view.get_map().role())) tasks_.spawn_task(add_primary_shard(shard_id));
}

Task<Status> ReplicationService::copy_peer_revocations(ShardId shard_id) {
  if (compared_shards_.is_history_known(shard_id)) co_return Status{};
  const pb::CopyPeerRevocations::Request request;
  co_return to_status(co_await dependencies_.rpc_client.call_method<pb::CopyPeerRevocations>(
      dependencies_.server_id, request, dependencies_.runtime.clock.get_deadline(kRevocationCopyTimeout)));
}

Task<void> ReplicationService::wait_for_peer_revocations(ShardId shard_id) {
  while (is_primary_site(dependencies_.view.get_map().role())) {
    const Status status = co_await copy_peer_revocations(shard_id);
    if (status.is_ok()) co_return;
    log_debug("shard {} lacks the revocations of the peer site: {}", shard_id, status.get_error().message);
    co_await dependencies_.runtime.clock.sleep_for(kConnectRetryDelay);
  }
}

Task<void> ReplicationService::add_primary_shard(ShardId shard_id) {
  const std::uint32_t handover_serial = dependencies_.view.get_map().role_state().dataset_origin().serial();
  co_await wait_for_peer_revocations(shard_id);
  const pb::ClusterMap& map = dependencies_.view.get_map();
  if (is_primary_site(map.role()) && map.role_state().dataset_origin().serial() == handover_serial) {
    compared_shards_.add_shard(shard_id);
  }
}

void ReplicationService::set_read_status(ShardId shard_id, Status status) {
  read_statuses_[shard_id] = std::move(status);
  read_status_changed_.notify_all();
}

void ReplicationService::update_read_status(ShardId shard_id) {
  if (compared_shards_.is_history_known(shard_id)) set_read_status(shard_id, {});
}

Task<void> ReplicationService::replicate_shard(ShardId shard_id) {
  Clock& clock = dependencies_.runtime.clock;
  const ScopeExit end_reads([&] { read_statuses_.erase(shard_id); });
  bool has_timed_out = false;
  bool is_rejected = false;
  TaskGroup contact_timer;
  contact_timer.spawn_task([&]() -> Task<void> {
    co_await clock.sleep_for(kFirstContactTimeout);
    for (has_timed_out = true;; co_await clock.sleep_for(kConnectRetryDelay)) {
      if (is_rejected) co_return;
      const auto shard = replica_shards_.find(shard_id);
      if (shard == replica_shards_.end() || !shard->second->get_comparer().has_reached_primary()) {
        update_read_status(shard_id);
      }
    }
  });
  while (true) {
    const Status status = co_await prepare_and_replicate_shard(shard_id);
    // The primary reuses names without waiting for a site that is not its peer.
    if (status.has_error(ErrorCode::kPermissionDenied)) {
      const Error error = add_context({ErrorCode::kPrimaryUnreachable, status.get_error().message},
                                      "the primary site refuses this site as its replica");
      if (!std::exchange(is_rejected, true)) log_error("shard {}: {}", shard_id, error.message);
      set_read_status(shard_id, error);
    }
    if (has_timed_out && !is_rejected) update_read_status(shard_id);
    log_debug("replication of shard {} cannot start: {}", shard_id, status.get_error().message);
    co_await clock.sleep_for(kConnectRetryDelay);
  }
}

// Ends only with an error.
Task<Status> ReplicationService::prepare_and_replicate_shard(ShardId shard_id) {
  CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients_.get_local_client());
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  const std::uint32_t peer_shard_count = peer_client->get_view().get_settings().shard_count();
  if (peer_shard_count != dependencies_.view.get_settings().shard_count()) {
    if (const TimePoint now = dependencies_.runtime.clock.get_time(); now >= next_mismatch_log_time_) {
      next_mismatch_log_time_ = now + kMismatchLogInterval;
      log_error("the primary site has shard_count={}; replication needs the same value here", peer_shard_count);
    }
    co_return Error{ErrorCode::kConflict, "the shard counts differ"};
  }
  ReplicaShard shard({dependencies_.runtime.clock, dependencies_.server_id, dependencies_.view,
                      dependencies_.rpc_client, *local_client, *peer_client, transfer_limits_, link_shares_},
                     shard_id);
  replica_shards_[shard_id] = &shard;
  const ScopeExit unregister([&] { replica_shards_.erase(shard_id); });
  co_await shard.wait_for_takeover();
  CO_RETURN_IF_ERROR(co_await copy_peer_revocations(shard_id));
  // This site may have been emptied or rolled back since it last led the shard, and nothing in it would show that.
  CO_RETURN_IF_ERROR(co_await shard.get_comparer().compare_shard());
  compared_shards_.add_shard(shard_id);
  set_read_status(shard_id, {});
  co_return co_await shard.run_replication();
}

Task<void> ReplicationService::serve_fenced_shard(ShardId shard_id) {
  ReconciliationRunner runner(
      [this](pb::ReconcileDataset::Request request, pb::ReconcileDataset::Response& progress) -> Task<Status> {
        const std::string& dataset_path = request.dataset_path();
        if (dependencies_.view.get_map().role_state().handover_id() == 0) {
          co_return Error{ErrorCode::kUnavailable,
                          "this site was declared lost, and `paldera admin rejoin` has not started"};
        }
        CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients_.get_local_client());
        CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
        CO_RETURN_IF_ERROR(co_await restore_missing_files_at_peer(*local_client, *peer_client, dataset_path));
        co_return co_await return_fenced_dataset(*local_client, *peer_client, dataset_path, progress);
      });
  fenced_shards_[shard_id] = &runner;
  const ScopeExit unregister([&] { fenced_shards_.erase(shard_id); });
  co_await compare_fenced_shard(dependencies_.runtime.clock, clients_, shard_id);
}

Task<void> ReplicationService::restore_lost_segments() {
  PeerRestorer restorer(clients_);
  while (true) {
    co_await dependencies_.runtime.clock.sleep_for(kRestoreInterval);
    for (const pb::ShardSummary& summary : metadata_service_.get_shard_summaries()) {
      if (!may_have_lost_segments(summary, dependencies_.view)) continue;
      const Status status = co_await restorer.restore_shard(summary);
      if (status.is_ok()) continue;
      log_warning("cannot restore files of shard {} from the peer site: {}", summary.shard_id(),
                  status.get_error().message);
    }
  }
}

}  // namespace paldera
