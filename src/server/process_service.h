#pragma once

#include "base/semaphore.h"
#include "io/event_loop.h"
#include "proto/hardware.pb.h"
#include "server/etcd_supervisor.h"
#include "server/server_inputs.h"

namespace paldera {

// Serves the methods that describe, reconfigure and restart the process of one server.
class ProcessService {
 public:
  // The RPC server must stop serving before the event loop runs again after this object is destroyed.
  ProcessService(EventLoop& loop, Node& node, EtcdSupervisor& etcd_supervisor, ServerInvocation invocation,
                 ServerInputs inputs);

  // Completes when the process is to replace itself.
  Task<void> wait_for_restart_request();

 private:
  template <typename Method>
  using Handler = Task<Result<typename Method::Response>> (ProcessService::*)(typename Method::Request, Deadline);

  // Calls `handler` if the request names this server, and otherwise forwards it. The error for a server that is down
  // has `down_code`.
  template <typename Method>
  auto make_forwarding_handler(Handler<Method> handler, ErrorCode down_code = ErrorCode::kConflict);
  void register_restart_method();
  Task<Result<pb::GetServerProcess::Response>> get_process(pb::GetServerProcess::Request request, Deadline deadline);
  Task<Result<pb::ReloadConfiguration::Response>> reload_configuration(pb::ReloadConfiguration::Request request,
                                                                       Deadline deadline);
  Task<Result<pb::RestartServer::Response>> check_restart(pb::RestartServer::Request request, Deadline deadline);

  Task<Result<ServerInputs>> load_inputs();
  pb::ServerProcess describe_process(const ServerInputs& loaded) const;
  Status check_devices_remain(const ServerInputs& loaded) const;
  Status check_restart_is_expected(Deadline deadline) const;
  Task<Status> check_installed_program(Deadline deadline);

  EventLoop& loop_;
  Node& node_;
  EtcdSupervisor& etcd_supervisor_;
  ServerInvocation invocation_;
  ServerInputs inputs_;
  WallTime start_time_;
  Semaphore change_mutex_{1};
  Promise<bool> restart_request_;
};

}  // namespace paldera
