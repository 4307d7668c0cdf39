#include "server/process_service.h"

#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/log.h"
#include "hardware/maintenance.h"
#include "hardware/replica_probe.h"
#include "manager/map_configuration.h"
#include "manager/site_roles.h"
#include "rpc/audited_method.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kCheckPollInterval = 10ms;
// Lets the response to the restart request leave.
constexpr Duration kRestartDelay = 50ms;

// An open descriptor keeps working after its path has lost its permissions or has been removed.
Status check_device_access(const std::vector<pb::DeviceInfo>& devices) {
  for (const pb::DeviceInfo& device : devices) {
    if (device.is_failed() || ::eaccess(device.path().c_str(), R_OK | W_OK) == 0) continue;
    const std::string cause = std::generic_category().message(errno);
    return make_error(ErrorCode::kConflict, "device {} could not be opened after a restart: {}", device.path(), cause);
  }
  return {};
}

}  // namespace

template <typename Method>
auto ProcessService::make_forwarding_handler(Handler<Method> handler, ErrorCode down_code) {
  return [this, handler, down_code](CallContext& call,
                                    typename Method::Request request) -> Task<Result<typename Method::Response>> {
    const ServerId server_id{request.server_id()};
    const pb::ServerInfo* server = node_.get_view().find_server(server_id);
    if (server == nullptr) co_return make_unknown_server_error(server_id);
    const std::string name = server->name();
    if (server_id != node_.get_server_id()) {
      if (node_.get_view().is_server_down(server_id)) co_return make_error(down_code, "server {} is down", name);
      co_return co_await node_.get_rpc_client().call_method<Method>(server_id, request, call.deadline);
    }
    auto response = co_await (this->*handler)(std::move(request), call.deadline);
    if (response.is_ok() || is_transient(response.get_error().code)) co_return response;
    co_return make_error(ErrorCode::kConflict, "server {}: {}", name, response.get_error().message);
  };
}

ProcessService::ProcessService(EventLoop& loop, Node& node, EtcdSupervisor& etcd_supervisor,
                               ServerInvocation invocation, ServerInputs inputs)
    : loop_(loop),
      node_(node),
      etcd_supervisor_(etcd_supervisor),
      invocation_(std::move(invocation)),
      inputs_(std::move(inputs)),
      start_time_(node_.get_runtime().clock.get_wall_time()) {
  RpcServer& server = node_.get_rpc_server();
  server.register_method<pb::GetServerProcess>(
      Access::kAdmin, make_forwarding_handler<pb::GetServerProcess>(&ProcessService::get_process));
  register_audited_method<pb::ReloadConfiguration>(
      server, make_forwarding_handler<pb::ReloadConfiguration>(&ProcessService::reload_configuration));
  register_restart_method();
  register_audited_method<pb::RecordRotationStep>(
      server, [](CallContext&, pb::RecordRotationStep::Request) -> Task<Result<pb::RecordRotationStep::Response>> {
        co_return pb::RecordRotationStep::Response();
      });
}

void ProcessService::register_restart_method() {
  // A server that is down may be restarting after a response that was lost, so the caller must repeat its request.
  const auto check_request = make_audited_handler<pb::RestartServer>(
      make_forwarding_handler<pb::RestartServer>(&ProcessService::check_restart, ErrorCode::kUnavailable));
  node_.get_rpc_server().register_method<pb::RestartServer>(
      Access::kAdmin,
      [this, check_request](CallContext& call,
                            pb::RestartServer::Request request) -> Task<Result<pb::RestartServer::Response>> {
        // The restart waits for the audit record, whose sync may take longer than kRestartDelay.
        CO_RETURN_IF_ERROR(co_await check_request(call, request));
        if (ServerId{request.server_id()} == node_.get_server_id() &&
            request.incarnation() == node_.get_incarnation()) {
          // The maintenance can expire meanwhile. A second record then corrects the first.
          if (const Status status = check_restart_is_expected(call.deadline); !status.is_ok()) {
            co_await call.audit_log->append_lines(format_audit_record(
                *call.principal, pb::RestartServer::descriptor()->name(), request.ShortDebugString(), status));
            co_return status.get_error();
          }
          restart_request_.set_value(true);
        }
        co_return pb::RestartServer::Response();
      });
}

Task<void> ProcessService::wait_for_restart_request() {
  co_await restart_request_.take_value();
  co_await node_.get_runtime().clock.sleep_for(kRestartDelay);
}

Task<Result<ServerInputs>> ProcessService::load_inputs() {
  CO_ASSIGN_OR_RETURN(ServerInputs loaded, co_await loop_.run_blocking(
                                               [invocation = invocation_] { return load_server_inputs(invocation); }));
  if (loaded.get_server().id != node_.get_server_id()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} changes its id from {} to {}",
                         invocation_.config_path.string(), node_.get_server_id(), loaded.get_server().id);
  }
  co_return loaded;
}

pb::ServerProcess ProcessService::describe_process(const ServerInputs& loaded) const {
  pb::ServerProcess process;
  process.set_incarnation(node_.get_incarnation());
  process.set_version(PALDERA_VERSION);
  process.set_start_unix_ns(to_unix_nanoseconds(start_time_));
  for (std::string& name : list_changed_inputs(inputs_, loaded)) process.add_changed_inputs(std::move(name));
  process.set_secret_fingerprint(compute_secret_fingerprint(inputs_.secrets));
  process.set_certificate_fingerprint(compute_certificate_fingerprint(inputs_.secrets));
  for (const ServerConfig& server : inputs_.site.servers) process.add_configured_server_ids(to_integer(server.id));
  return process;
}

Task<Result<pb::GetServerProcess::Response>> ProcessService::get_process(pb::GetServerProcess::Request request,
                                                                         Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const ServerInputs loaded, co_await load_inputs());
  pb::GetServerProcess::Response response;
  *response.mutable_process() = describe_process(loaded);
  if (!request.counts_incomplete_replicas()) co_return response;
  CO_ASSIGN_OR_RETURN(const std::vector<IncompleteShard> shards,
                      co_await find_incomplete_shards(node_.get_runtime().clock, node_.get_view(),
                                                      node_.get_rpc_client(), node_.get_coordinator(), deadline));
  response.set_incomplete_replica_count(std::ranges::count_if(shards, [&](const IncompleteShard& shard) {
    return std::ranges::count(shard.incomplete_replicas, node_.get_server_id()) > 0;
  }));
  co_return response;
}

Task<Result<pb::ReloadConfiguration::Response>> ProcessService::reload_configuration(
    pb::ReloadConfiguration::Request request, Deadline) {
  const Semaphore::Permit permit = co_await change_mutex_.acquire_permit();
  CO_ASSIGN_OR_RETURN(const ServerInputs loaded, co_await load_inputs());
  const pb::ClusterMap& map = node_.get_view().get_map();
  CO_RETURN_IF_ERROR(check_configured_role(map, loaded.site.role));
  // The file has been updated after a handover.
  if (loaded.site.role == get_configurable_role(map.role())) inputs_.site.role = loaded.site.role;
  ServerInputs merged = merge_reloadable_inputs(inputs_, loaded);
  NodeOptions options = make_node_options(merged);
  options.chunk_store.replaced_path = request.replaced_device_path();
  CO_RETURN_IF_ERROR(co_await node_.reconfigure_node(std::move(options)));
  etcd_supervisor_.add_servers(merged.site.servers);
  inputs_ = std::move(merged);
  pb::ReloadConfiguration::Response response;
  *response.mutable_process() = describe_process(loaded);
  co_return response;
}

// A restart without a device would lose its chunks.
Status ProcessService::check_devices_remain(const ServerInputs& loaded) const {
  const ServerConfig& server = loaded.get_server();
  for (const pb::DeviceInfo& device : node_.get_chunk_store().get_devices()) {
    // A device may have taken over a name in the list of the other tier.
    const auto is_in_list = [&](const auto& paths) { return std::ranges::count(paths, device.path()) > 0; };
    if (device.is_failed() || is_in_list(server.flash_devices) || is_in_list(server.capacity_devices)) continue;
    return make_error(ErrorCode::kConflict, "device {} is missing from the configuration; evacuate and remove it first",
                      device.path());
  }
  return {};
}

// After a pause of this process its map may be out of date, so the times count as well as the mode.
Status ProcessService::check_restart_is_expected(Deadline deadline) const {
  const Clock& clock = node_.get_runtime().clock;
  if (clock.get_time() > deadline) return Error{ErrorCode::kTimeout, "the request has expired"};
  return check_in_maintenance(node_.get_view().find_server(node_.get_server_id()),
                              to_unix_nanoseconds(clock.get_wall_time()));
}

// The program on the host may be another version, so it checks the files itself.
Task<Status> ProcessService::check_installed_program(Deadline deadline) {
  Clock& clock = node_.get_runtime().clock;
  const std::filesystem::path log_path = inputs_.get_server().state_directory / "restart-check.log";
  CO_RETURN_IF_ERROR(remove_host_tree(log_path));
  std::vector<std::string> arguments = invocation_.get_arguments();
  arguments.emplace_back("--check");
  CO_ASSIGN_OR_RETURN(const auto check, ChildProcess::start({.arguments = std::move(arguments), .log_path = log_path}));
  while (!check->has_exited()) {
    if (clock.get_time() > deadline) co_return Error{ErrorCode::kTimeout, "the check of the program did not end"};
    co_await clock.sleep_for(kCheckPollInterval);
  }
  if (check->has_succeeded()) co_return Status{};
  co_return make_error(ErrorCode::kConflict, "`{} server --check` ended with {}: {}", invocation_.program.string(),
                       check->describe_exit(), read_last_log_line(log_path));
}

Task<Result<pb::RestartServer::Response>> ProcessService::check_restart(pb::RestartServer::Request request,
                                                                        Deadline deadline) {
  const Semaphore::Permit permit = co_await change_mutex_.acquire_permit();
  if (request.incarnation() != node_.get_incarnation()) co_return pb::RestartServer::Response();
  // The map that starts the maintenance may still be on its way.
  ClusterView& view = node_.get_view();
  const Deadline map_deadline = node_.get_runtime().clock.get_deadline(2 * view.get_failure_timeout());
  while (view.is_server_active(node_.get_server_id()) || view.is_server_evacuating(node_.get_server_id())) {
    if (!co_await node_.get_runtime().clock.wait_for_notification(view.get_map_change_condition(), map_deadline)) {
      co_return Error{ErrorCode::kConflict, "it is not in maintenance"};
    }
  }
  CO_RETURN_IF_ERROR(co_await check_installed_program(deadline));
  // A newer program may accept keys that this one rejects.
  if (const Result<ServerInputs> loaded = co_await load_inputs(); loaded.is_ok()) {
    CO_RETURN_IF_ERROR(check_fixed_settings(node_.get_view().get_map(), loaded->site.settings));
    CO_RETURN_IF_ERROR(check_configured_role(node_.get_view().get_map(), loaded->site.role));
    CO_RETURN_IF_ERROR(check_devices_remain(*loaded));
    if (!are_secrets_compatible(inputs_.secrets.cluster_secrets, loaded->secrets.cluster_secrets)) {
      co_return make_error(ErrorCode::kConflict,
                           "{} is neither the running cluster secret nor the next step of its rotation, so the other "
                           "servers would refuse this one",
                           loaded->site.security.secret_file.string());
    }
  }
  CO_RETURN_IF_ERROR(co_await loop_.run_blocking(
      [devices = node_.get_chunk_store().get_devices()] { return check_device_access(devices); }));
  CO_RETURN_IF_ERROR(check_restart_is_expected(deadline));
  const auto claim = [this](pb::ClusterMap& map) {
    return claim_restart(map, node_.get_server_id(), node_.get_incarnation(),
                         to_unix_nanoseconds(node_.get_runtime().clock.get_wall_time()));
  };
  CO_RETURN_IF_ERROR(co_await node_.change_map(claim, deadline));
  co_return pb::RestartServer::Response();
}

}  // namespace paldera
