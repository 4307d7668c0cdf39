#include "hardware/hardware_service.h"

#include <algorithm>

#include "base/log.h"
#include "base/text_format.h"
#include "hardware/chunk_mover.h"
#include "hardware/domain_monitor.h"
#include "hardware/maintenance.h"
#include "hardware/replica_probe.h"
#include "manager/map_configuration.h"
#include "rpc/audited_method.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr int kExpiryTimeoutFactor = 20;  // In failure timeouts.

void set_mode(pb::ServerInfo& server, pb::ServerMode mode, std::int64_t maintenance_end_unix_ns = 0) {
  if (mode != pb::SERVER_MODE_MAINTENANCE) server.clear_restarting_incarnation();
  server.set_mode(mode);
  server.set_maintenance_end_unix_ns(mode == pb::SERVER_MODE_MAINTENANCE ? maintenance_end_unix_ns : 0);
}

Status check_mode_change(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server,
                         const pb::SetServerMode::Request& request) {
  const bool is_maintenance = request.mode() == pb::SERVER_MODE_MAINTENANCE;
  if (server.mode() == request.mode()) {
    // A repeated request says again that a running server can be stopped.
    if (!is_maintenance || server.state() == pb::SERVER_STATE_DOWN) return {};
  } else if (request.has_expected_mode() && server.mode() != request.expected_mode()) {
    return make_error(ErrorCode::kConflict, "server {} has mode {}", server.name(),
                      format_enum_name(pb::ServerMode_Name(server.mode()), "SERVER_MODE_"));
  }
  if (request.mode() == pb::SERVER_MODE_ACTIVE) return check_not_restarting(server);
  const Status status =
      is_maintenance ? check_maintenance(map, facts, server) : check_server_evacuation(map, facts, server);
  if (status.is_ok()) return status;
  return add_context(status.get_error(), fmt::format("server {} cannot {}", server.name(),
                                                     is_maintenance ? "enter maintenance" : "be evacuated"));
}

}  // namespace

HardwareService::HardwareService(Dependencies dependencies, ShardRouter& router, ManagerService& manager_service,
                                 bool supervises_etcd)
    : dependencies_(dependencies),
      manager_service_(manager_service),
      inspector_(dependencies.runtime.clock, dependencies.server_id, dependencies.view, dependencies.rpc_client,
                 dependencies.coordinator, router, supervises_etcd) {
  register_change<pb::SetServerMode>(&HardwareService::set_server_mode);
  register_change<pb::SetDeviceEvacuation>(&HardwareService::set_device_evacuation);
  register_change<pb::SetRebalancing>(&HardwareService::set_rebalancing);
  register_change<pb::RemoveServer>(&HardwareService::remove_server);
  using Query = pb::GetServerAssignments;
  dependencies.rpc_server.register_method<Query>(
      Access::kAdmin, [this](CallContext& call, Query::Request request) -> Task<Result<Query::Response>> {
        Query::Response response;
        CO_ASSIGN_OR_RETURN(*response.mutable_assignments(),
                            co_await inspector_.collect_assignments(ServerId{request.server_id()}, call.deadline));
        co_return response;
      });
  manager_service.add_manager_task([dependencies, &router](ActiveManager& manager) {
    return ChunkMover::run_as_manager(dependencies.runtime, dependencies.view, dependencies.rpc_client, router,
                                      manager);
  });
  manager_service.add_manager_task([this](ActiveManager& manager) {
    return DomainMonitor::run_as_manager(dependencies_.runtime.clock, dependencies_.view, inspector_, manager);
  });
  manager_service.add_manager_task([this](ActiveManager&) { return end_expired_maintenance(); });
}

template <typename Method>
void HardwareService::register_change(Task<Status> (HardwareService::*handler)(typename Method::Request, Deadline)) {
  register_audited_method<Method>(
      dependencies_.rpc_server,
      [this, handler](CallContext& call, typename Method::Request request) -> Task<Result<typename Method::Response>> {
        CO_RETURN_IF_ERROR(co_await (this->*handler)(std::move(request), call.deadline));
        // The operator's next status must show the change.
        CO_RETURN_IF_ERROR(co_await inspector_.fetch_status(call.deadline));
        co_return typename Method::Response();
      });
}

// The checks of `change` see the stored map, so of two changes that exclude each other only one succeeds.
Task<Status> HardwareService::change_server(ServerId server_id, ServerChange change, Deadline deadline) {
  const auto change_map = [&](pb::ClusterMap& map) -> Status {
    pb::ServerInfo* server = find_mutable_server(map, server_id);
    if (server == nullptr) return make_unknown_server_error(server_id);
    return change(map, *server);
  };
  co_return co_await manager_service_.change_map(change_map, deadline);
}

Task<Status> HardwareService::set_server_mode(pb::SetServerMode::Request request, Deadline deadline) {
  if (!pb::ServerMode_IsValid(request.mode())) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown mode {}", static_cast<int>(request.mode()));
  }
  const std::uint64_t duration_ns = request.maintenance_duration_ns();
  if (request.mode() == pb::SERVER_MODE_MAINTENANCE &&
      (duration_ns == 0 || std::cmp_greater(duration_ns, kMaxMaintenanceDuration.count()))) {
    co_return Error{ErrorCode::kInvalidArgument, "the duration of a maintenance must be positive and at most 7d"};
  }
  SiteFacts facts;
  if (request.mode() != pb::SERVER_MODE_ACTIVE) {
    CO_ASSIGN_OR_RETURN(facts, co_await inspector_.collect_facts(deadline));
  }
  if (request.mode() == pb::SERVER_MODE_MAINTENANCE) {
    CO_ASSIGN_OR_RETURN(facts.incomplete_shards,
                        co_await find_incomplete_shards(dependencies_.runtime.clock, dependencies_.view,
                                                        dependencies_.rpc_client, dependencies_.coordinator, deadline));
    CO_ASSIGN_OR_RETURN(facts.recorded_lost_segment_count,
                        co_await inspector_.count_recorded_losses(facts.status, deadline));
  }
  const std::int64_t end_unix_ns = get_unix_time_ns() + static_cast<std::int64_t>(std::min<std::uint64_t>(
                                                            duration_ns, kMaxMaintenanceDuration.count()));
  const ServerChange change = [&](const pb::ClusterMap& map, pb::ServerInfo& server) -> Status {
    RETURN_IF_ERROR(check_mode_change(map, facts, server, request));
    set_mode(server, request.mode(), end_unix_ns);
    return {};
  };
  co_return co_await change_server(ServerId{request.server_id()}, change, deadline);
}

Task<Status> HardwareService::set_device_evacuation(pb::SetDeviceEvacuation::Request request, Deadline deadline) {
  SiteFacts facts;
  if (request.is_evacuating()) {
    CO_ASSIGN_OR_RETURN(facts, co_await inspector_.collect_facts(deadline));
  }
  const ServerChange change = [&](const pb::ClusterMap& map, pb::ServerInfo& server) -> Status {
    auto& device_ids = *server.mutable_evacuating_device_ids();
    const auto position = std::ranges::find(device_ids, request.device_id());
    if (request.is_evacuating() == (position != device_ids.end())) return {};
    if (!request.is_evacuating()) {
      device_ids.erase(position);
      return {};
    }
    const Status status = check_device_evacuation(map, facts, server, DeviceId{request.device_id()});
    if (!status.is_ok()) return add_context(status.get_error(), "the device cannot be evacuated");
    device_ids.Add(request.device_id());
    return {};
  };
  co_return co_await change_server(ServerId{request.server_id()}, change, deadline);
}

Task<Status> HardwareService::set_rebalancing(pb::SetRebalancing::Request request, Deadline deadline) {
  const auto change = [&](pb::ClusterMap& map) {
    map.set_is_rebalancing_paused(request.is_paused());
    return Status{};
  };
  co_return co_await manager_service_.change_map(change, deadline);
}

Task<Status> HardwareService::remove_server(pb::RemoveServer::Request request, Deadline deadline) {
  const ServerId server_id{request.server_id()};
  // A repeated request finds the server removed.
  const auto check_mode = [server_id](pb::ClusterMap& map) -> Status {
    if (!check_not_removed(map, server_id).is_ok()) return {};
    const pb::ServerInfo* server = find_mutable_server(map, server_id);
    if (server == nullptr) return make_unknown_server_error(server_id);
    if (server->mode() == pb::SERVER_MODE_EVACUATING) return {};
    return make_error(ErrorCode::kConflict, "server {} cannot be removed: it has not been evacuated", server->name());
  };
  // This also loads the stored map, which the shards must have before their segments are counted.
  CO_RETURN_IF_ERROR(co_await manager_service_.change_map(check_mode, deadline));
  if (dependencies_.view.find_server(server_id) == nullptr) co_return Status{};

  CO_ASSIGN_OR_RETURN(const pb::ServerAssignments assignments,
                      co_await inspector_.collect_assignments(server_id, deadline));
  const auto change = [&](pb::ClusterMap& map) -> Status {
    const pb::ServerInfo* server = find_mutable_server(map, server_id);
    if (server == nullptr) return {};
    RETURN_IF_ERROR(check_mode(map));
    if (const std::string remainder = describe_assignments(assignments); !remainder.empty()) {
      return make_error(ErrorCode::kConflict, "server {} cannot be removed: it still has {}", server->name(),
                        remainder);
    }
    pb::RemovedServer& removed = *map.add_removed_servers();
    removed.set_server_id(server->server_id());
    removed.set_name(server->name());
    removed.set_removal_unix_ns(get_unix_time_ns());
    erase_removed_servers(map);
    return {};
  };
  co_return co_await manager_service_.change_map(change, deadline);
}

// A maintenance that no operator ends must not suspend the rebuild of a dead server indefinitely.
Task<void> HardwareService::end_expired_maintenance() {
  Clock& clock = dependencies_.runtime.clock;
  const auto has_expired = [this](const pb::ServerInfo& server) {
    return has_maintenance_expired(server, get_unix_time_ns());
  };
  const auto change = [&](pb::ClusterMap& map) {
    for (pb::ServerInfo& server : *map.mutable_servers()) {
      if (!has_expired(server)) continue;
      log_warning("the maintenance of server {} has expired", server.name());
      set_mode(server, pb::SERVER_MODE_ACTIVE);
    }
    return Status{};
  };
  while (true) {
    co_await clock.sleep_for(2 * dependencies_.view.get_failure_timeout());
    if (std::ranges::none_of(dependencies_.view.get_map().servers(), has_expired)) continue;
    const Deadline deadline = clock.get_deadline(kExpiryTimeoutFactor * dependencies_.view.get_failure_timeout());
    std::ignore = co_await manager_service_.change_map(change, deadline);  // The next round repeats a failure.
  }
}

}  // namespace paldera
