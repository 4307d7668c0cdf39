#pragma once

#include <vector>

#include "io/coordinator.h"
#include "io/runtime.h"
#include "manager/key_store.h"
#include "manager/map_store.h"
#include "proto/manager.pb.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"
#include "topology/coordinator_timeout.h"

namespace paldera {

// How long a server waits before it tries to replace a silent manager. The servers that follow the manager in the map
// act in waves of 1, 2, 4, ... servers, so that the first live one usually acts alone.
Duration compute_candidacy_delay(const pb::ClusterMap& map, ServerId manager_id, ServerId server_id);

// One server's knowledge of who the manager is. It replaces the manager by a compare-and-swap, without leases, when
// most of a sample of other servers also get no answer from it.
class Election {
 public:
  Election(Runtime runtime, ServerId server_id, std::uint64_t incarnation, ClusterView& view, RpcClient& rpc_client,
           Coordinator& coordinator, MapStore& map_store, KeyStore& key_store);

  Task<void> run_election_loop();

  // The term is 0 while no manager is known.
  const pb::ManagerIdentity& get_manager() const { return manager_; }
  ServerId get_previous_manager_id() const { return previous_manager_id_; }
  bool is_manager() const;
  bool is_manager_responsive() const;
  Condition& get_change_condition() { return manager_changed_; }

  // Ignores an identity that is not newer.
  void observe_manager(const pb::ManagerIdentity& manager);
  void record_manager_response(Duration latency);
  // Reads the identity from the coordinator and returns its revision.
  Task<Result<std::int64_t>> reload_manager();
  Task<Result<pb::ProbeServer::Response>> probe_server(ServerId server_id, bool requests_heartbeat = false);

  // Fails as soon as another manager is known.
  template <typename Method>
  Task<Result<typename Method::Response>> call_manager(typename Method::Request request, Deadline deadline) {
    if (manager_.term() == 0) co_return Error{ErrorCode::kUnavailable, "no manager is elected"};
    const pb::ManagerIdentity manager = manager_;
    const Promise<Result<typename Method::Response>> promise;
    TaskGroup group;
    group.spawn_task([&]() -> Task<void> {
      promise.set_value(co_await rpc_client_.call_method<Method>(ServerId{manager.server_id()}, request, deadline));
    });
    group.spawn_task([&]() -> Task<void> {
      while (manager_.term() == manager.term()) co_await manager_changed_.wait();
      promise.set_value(Error{ErrorCode::kNotLeader, "the manager was replaced"});
    });
    co_return co_await promise.take_value();
  }

 private:
  struct Votes {
    std::size_t total_count = 0;
    std::size_t failure_count = 0;  // Witnesses that get no response from the manager.

    bool confirms_failure() const { return 2 * failure_count > total_count; }
  };

  Task<Status> try_replace_manager();
  Task<bool> confirm_manager_failure();
  std::vector<ServerId> choose_random_witnesses() const;
  Task<Votes> collect_votes(std::vector<ServerId> witness_ids);
  void set_manager(const pb::ManagerIdentity& manager);
  Deadline get_coordinator_deadline() const;

  Runtime runtime_;
  ServerId server_id_;
  std::uint64_t incarnation_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  Coordinator& coordinator_;
  MapStore& map_store_;
  KeyStore& key_store_;
  pb::ManagerIdentity manager_;
  ServerId previous_manager_id_{};
  int short_term_count_ = 0;  // Consecutive, before the present term.
  TimePoint grace_end_{};
  // The manager's last response, or when it became known. Later in a large site, by up to the connection allowance.
  TimePoint silence_start_{};
  TimePoint map_reload_time_{};
  CoordinatorTimeout coordinator_timeout_{2};
  Condition manager_changed_;
};

}  // namespace paldera
