#include "replication/site_loss.h"

#include "base/log.h"
#include "proto/replication.pb.h"
#include "proto/site_loss.pb.h"
#include "rpc/audited_method.h"

namespace paldera {
namespace {

constexpr Duration kFenceInterval = 1s;
constexpr Duration kFenceTimeout = 5s;

Task<Status> change_role(ClusterView& view, ManagerService& manager_service, pb::SiteRole old_role,
                         pb::SiteRole new_role, Deadline deadline) {
  if (view.get_map().role() == new_role) co_return Status{};
  CO_RETURN_IF_ERROR(co_await manager_service.change_map(
      [&](pb::ClusterMap& map) -> Status {
        if (map.role() != old_role && map.role() != new_role) {
          return make_error(ErrorCode::kConflict, "site {} has the role {}, expected {}", map.settings().site_name(),
                            pb::SiteRole_Name(map.role()), pb::SiteRole_Name(old_role));
        }
        if (map.role() == pb::SITE_ROLE_REPLICA) {
          map.set_has_lost_primary(true);
          map.set_has_resumed_purges(false);
        }
        map.set_role(new_role);
        return {};
      },
      deadline));
  log_warning("the primary site was declared lost; this site now has the role {}", pb::SiteRole_Name(new_role));
  co_return Status{};
}

Status resume_purges(pb::ClusterMap& map) {
  if (!map.has_lost_primary()) {
    return make_error(ErrorCode::kConflict, "site {} was not promoted, so its purges are not suspended",
                      map.settings().site_name());
  }
  map.set_has_resumed_purges(true);
  return {};
}

Task<Status> send_fence(SiteClients& clients) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  co_return to_status(co_await peer_client->call_site<pb::FencePrimary>({}));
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
                                MapBarrier map_barrier) {
  const auto apply_role = [&clock, &view, &manager_service, barrier = std::move(map_barrier)](
                              pb::SiteRole old_role, pb::SiteRole new_role, Deadline deadline) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await change_role(view, manager_service, old_role, new_role, deadline));
    co_return co_await run_with_deadline(clock, deadline, barrier());
  };
  register_audited_method<pb::DeclarePrimaryLost>(
      rpc_server, [&view, apply_role](CallContext& call, auto) -> Task<Result<pb::DeclarePrimaryLost::Response>> {
        CO_RETURN_IF_ERROR(co_await apply_role(pb::SITE_ROLE_REPLICA, pb::SITE_ROLE_PROMOTED, call.deadline));
        pb::DeclarePrimaryLost::Response response;
        response.set_map_version(view.get_map().version());
        co_return response;
      });
  register_audited_method<pb::ResumePurges>(
      rpc_server, [&manager_service](CallContext& call, auto) -> Task<Result<pb::ResumePurges::Response>> {
        CO_RETURN_IF_ERROR(co_await manager_service.change_map(resume_purges, call.deadline));
        co_return pb::ResumePurges::Response{};
      });
  rpc_server.register_method<pb::FencePrimary>(
      Access::kServer, [apply_role](CallContext& call, auto) -> Task<Result<pb::FencePrimary::Response>> {
        CO_RETURN_IF_ERROR(co_await apply_role(pb::SITE_ROLE_PRIMARY, pb::SITE_ROLE_FENCED, call.deadline));
        co_return pb::FencePrimary::Response{};
      });
}

Task<void> fence_former_primary(Clock& clock, SiteClients& clients) {
  while (true) {
    const Status status = co_await run_with_deadline(clock, clock.get_deadline(kFenceTimeout), send_fence(clients));
    if (!status.is_ok()) log_debug("cannot fence the former primary site: {}", status.get_error().message);
    co_await clock.sleep_for(kFenceInterval);
  }
}

}  // namespace paldera
