#pragma once

#include <functional>

#include "io/runtime.h"
#include "manager/manager_service.h"
#include "manager/map_store.h"
#include "proto/handover.pb.h"
#include "replication/site_clients.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves the methods of handover.proto, for both sites of a handover.
//
// No two sites accept writes at once. The peer takes over only after commit_handover(), which cannot be undone. That
// requires the id of the handover in which every shard became read-only, and a cancellation ends that id.
class HandoverService {
 public:
  // Copies the peer's access keys to this site.
  using KeyCopy = std::function<Task<Status>()>;

  // Adds a manager task, so it must be constructed before that service starts.
  HandoverService(Runtime runtime, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                  ManagerService& manager_service, SiteClients& clients, KeyCopy copy_keys);

  // Waits for at most one failure timeout until every server that is up has the version of `map`.
  Task<void> wait_for_server_maps(pb::ClusterMap map);

 private:
  template <typename Method>
  using Outcome = Task<Result<typename Method::Response>>;

  Outcome<pb::StartHandover> serve_start(CallContext& call, pb::StartHandover::Request request);
  Outcome<pb::CancelHandover> serve_cancel(CallContext& call, pb::CancelHandover::Request request);
  Outcome<pb::AdvanceHandover> serve_advance(CallContext& call, pb::AdvanceHandover::Request request);
  Outcome<pb::AcceptHandover> serve_accept(CallContext& call, pb::AcceptHandover::Request request);
  Outcome<pb::TakeOverPrimaryRole> serve_takeover(CallContext& call, pb::TakeOverPrimaryRole::Request request);

  // Returns the stored map after `change`.
  Task<Result<pb::ClusterMap>> change_map(MapStore::MapChange change, Deadline deadline);
  // Also waits until every shard has the new role, and briefly for the servers, from which clients learn it.
  Task<Status> change_role(MapStore::MapChange change, Deadline deadline);
  Task<void> wait_for_server_map(ServerId server_id, std::uint64_t map_version);
  Status check_format_version() const;
  Task<Status> check_readiness(pb::ClusterMap map, bool is_rejoin, Deadline deadline);
  template <typename Method>
  Outcome<Method> call_peer(typename Method::Request request, std::optional<Duration> timeout = std::nullopt);
  Outcome<pb::GetClusterMap> fetch_stored_peer_map(std::optional<Duration> timeout = std::nullopt);
  Task<Result<pb::ClusterMap>> read_peer_map(std::optional<Duration> timeout = std::nullopt);
  Task<Result<std::uint64_t>> request_takeover_token(bool is_rejoin);
  Task<Status> check_peer_is_primary();
  Task<Status> check_shards_are_compared();
  // Tells the peer of a committed handover, if the stored map has one.
  Task<Status> complete_handover(Deadline deadline);
  Task<void> complete_interrupted_handovers();

  Runtime runtime_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  ManagerService& manager_service_;
  SiteClients& clients_;
  KeyCopy copy_keys_;
};

}  // namespace paldera
