#include "replication/site_loss.h"

#include "base/log.h"
#include "manager/map_store.h"
#include "manager/site_roles.h"
#include "proto/replication.pb.h"
#include "proto/site_loss.pb.h"
#include "replication/common_event_restore.h"
#include "replication/compared_shards.h"
#include "replication/dataset_positions.h"
#include "replication/handover_check.h"
#include "rpc/audited_method.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kFenceInterval = 1s;
constexpr Duration kFenceTimeout = 5s;

Status resume_purges(bool accepts_shorter_retention, pb::ClusterMap& map) {
  if (!map.has_lost_primary()) {
    return make_error(ErrorCode::kConflict, "site {} was not promoted, so its purges are not suspended",
                      map.settings().site_name());
  }
  const Duration retention(map.settings().retention_ns());
  const Duration peer_retention(map.role_state().peer_retention_ns());
  if (retention < peer_retention && !accepts_shorter_retention && !map.has_resumed_purges()) {
    return make_error(ErrorCode::kConflict,
                      "site {} has retention={}s, but the lost primary had {}s; raise it and run `paldera admin "
                      "reload`, or pass --shorten-retention",
                      map.settings().site_name(), to_seconds(retention), to_seconds(peer_retention));
  }
  map.set_has_resumed_purges(true);
  return {};
}

Task<Status> send_fence(SiteClients& clients, std::uint64_t role_epoch, bool is_promoted) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  pb::FencePrimary::Request request;
  request.set_role_epoch(role_epoch);
  request.set_is_promoted(is_promoted);
  co_return to_status(co_await peer_client->call_site<pb::FencePrimary>(request));
}

Task<void> repeat_fence(Clock& clock, const ClusterView& view, SiteClients& clients, bool is_promoted) {
  for (;; co_await clock.sleep_for(kFenceInterval)) {
    const Status status =
        co_await run_with_deadline(clock, clock.get_deadline(kFenceTimeout),
                                   send_fence(clients, view.get_map().role_state().epoch(), is_promoted));
    if (!status.is_ok()) log_debug("cannot fence the former primary site: {}", status.get_error().message);
  }
}

// True if the peer may believe that it is the primary.
bool has_succeeded_peer(const pb::ClusterMap& map) {
  return map.role() == pb::SITE_ROLE_PROMOTED || (is_primary_site(map.role()) && map.role_state().epoch() != 0);
}

// A takeover follows the replication of the events that a rejoin has discarded.
bool may_lack_common_events(const pb::ClusterMap& map) {
  return is_takeover_pending(map) && get_site_format_version(map) >= kCommonEventRestoreFormatVersion;
}

Task<Status> withdraw_acknowledgement(Client& client, std::string dataset_path) {
  pb::Mutation mutation;
  mutation.set_dataset_path(std::move(dataset_path));
  mutation.mutable_acknowledge_events()->set_allows_rewind(true);
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

// A site has the lost peer's acknowledgements if it was the primary, or the target of a cancelled switch. They would
// make files remote-safe when it becomes the primary of a new site.
Task<Status> withdraw_acknowledgements(SiteClients& clients, std::uint64_t promotion_map_version) {
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients.get_local_client());
  pb::ListDatasets::Request request;
  request.set_min_map_version(promotion_map_version);
  for (std::uint32_t shard_id = 0; shard_id < client->get_settings().shard_count(); ++shard_id) {
    request.set_shard_id(shard_id);
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await list_dataset_page(*client, request));
      std::vector<Task<Status>> withdrawals;
      for (const pb::Dataset& dataset : page.datasets()) {
        if (dataset.acknowledged_sequence() != 0)
          withdrawals.push_back(withdraw_acknowledgement(*client, dataset.path()));
      }
      for (const Status& status : co_await wait_for_all(std::move(withdrawals))) CO_RETURN_IF_ERROR(status);
      request.set_start_after(page.has_more() ? page.datasets().rbegin()->path() : "");
    } while (!request.start_after().empty());
  }
  co_return Status{};
}

// A replica that was rolled back must not be read while the primary still reports its earlier acknowledgements.
Task<Status> check_earlier_lease(SiteClients& clients) {
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients.get_local_client());
  const auto lease = co_await client->call_site<pb::GetEarlierLease>({});
  // A server of version 0.6.0 does not have the method.
  if (!lease.is_ok()) co_return is_transient(lease.get_error().code) ? to_status(lease) : Status{};
  co_return check_no_earlier_lease(Duration(lease->remaining_ns()));
}

}  // namespace

Task<void> run_in_role(ClusterView& view, pb::SiteRole role, std::function<Task<void>()> create_task) {
  while (true) {
    while (view.get_map().role() != role) co_await view.get_map_change_condition().wait();
    TaskGroup group;
    group.spawn_task(create_task());
    while (view.get_map().role() == role) co_await view.get_map_change_condition().wait();
  }
}

void register_site_loss_methods(Clock& clock, ClusterView& view, RpcServer& rpc_server, ManagerService& manager_service,
                                SiteClients& clients, MapBarrier map_barrier, const SiteMapBarrier& site_barrier) {
  const auto change_role = [&clock, &view, &manager_service, barrier = std::move(map_barrier)](
                               MapStore::MapChange change, bool is_needed, Deadline deadline) -> Task<Status> {
    const pb::SiteRole old_role = view.get_map().role();
    if (is_needed) CO_RETURN_IF_ERROR(co_await manager_service.change_map(std::move(change), deadline));
    if (const pb::SiteRole role = view.get_map().role(); role != old_role) {
      log_warning("the primary site was replaced; this site now has the role {}", pb::SiteRole_Name(role));
    }
    co_return co_await run_with_deadline(clock, deadline, barrier());
  };
  register_audited_method<pb::DeclarePrimaryLost>(
      rpc_server,
      [&clock, &view, &clients, change_role, site_barrier](CallContext& call,
                                                           auto) -> Task<Result<pb::DeclarePrimaryLost::Response>> {
        if (view.get_map().role() != pb::SITE_ROLE_PROMOTED) {
          CO_RETURN_IF_ERROR(co_await run_with_deadline(clock, call.deadline, check_earlier_lease(clients)));
        }
        const bool restores_events = may_lack_common_events(view.get_map());
        if (restores_events) {
          CO_ASSIGN_OR_RETURN(Client* const client, co_await clients.get_local_client());
          CO_RETURN_IF_ERROR(co_await run_with_deadline(clock, call.deadline,
                                                        restore_common_events(*client, view.get_map().version())));
        }
        const auto promote = [&](pb::ClusterMap& map) -> Status {
          if (!restores_events && may_lack_common_events(map)) {
            return Error{ErrorCode::kUnavailable, "this server's cluster map precedes the site's last handover"};
          }
          return promote_site(map, to_unix_nanoseconds(clock.get_wall_time()));
        };
        CO_RETURN_IF_ERROR(
            co_await change_role(promote, view.get_map().role() != pb::SITE_ROLE_PROMOTED, call.deadline));
        co_await site_barrier();
        if (view.get_format_version() >= 6) {
          CO_RETURN_IF_ERROR(co_await run_with_deadline(clock, call.deadline,
                                                        withdraw_acknowledgements(clients, view.get_map().version())));
        }
        pb::DeclarePrimaryLost::Response response;
        response.set_map_version(view.get_map().version());
        co_return response;
      });
  register_audited_method<pb::ResumePurges>(
      rpc_server,
      [&manager_service, site_barrier](CallContext& call,
                                       pb::ResumePurges::Request request) -> Task<Result<pb::ResumePurges::Response>> {
        CO_RETURN_IF_ERROR(co_await manager_service.change_map(
            std::bind_front(resume_purges, request.accepts_shorter_retention()), call.deadline));
        co_await site_barrier();
        co_return pb::ResumePurges::Response{};
      });
  rpc_server.register_method<pb::FencePrimary>(
      Access::kServer,
      [&view, change_role](CallContext& call,
                           pb::FencePrimary::Request request) -> Task<Result<pb::FencePrimary::Response>> {
        const auto fence = [&](pb::ClusterMap& map) {
          apply_peer_epoch(map, request.role_epoch(), request.is_promoted());
          return Status{};
        };
        CO_RETURN_IF_ERROR(co_await change_role(
            fence, is_superseded_by_peer(view.get_map(), request.role_epoch(), request.is_promoted()), call.deadline));
        co_return pb::FencePrimary::Response{};
      });
}

Task<void> fence_former_primary(Clock& clock, ClusterView& view, SiteClients& clients) {
  while (true) {
    while (!has_succeeded_peer(view.get_map())) co_await view.get_map_change_condition().wait();
    // A request of the promoted role would fence a new replica that has accepted a switch, so it ends with that role.
    const pb::SiteRole role = view.get_map().role();
    TaskGroup requests;
    requests.spawn_task(repeat_fence(clock, view, clients, role == pb::SITE_ROLE_PROMOTED));
    while (view.get_map().role() == role) co_await view.get_map_change_condition().wait();
  }
}

}  // namespace paldera
