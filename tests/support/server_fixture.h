#pragma once

#include <memory>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "support/simulated_world.h"
#include "topology/cluster_view.h"

namespace paldera {

inline constexpr std::string_view kTestClusterSecret = "0123456789abcdef0123456789abcdef";

// A standalone site whose servers have the ids 1 to server_count and live on the hosts "<site_name>-<id>".
pb::ClusterMap make_test_cluster_map(std::uint32_t server_count, std::uint32_t data_chunk_count = 3,
                                     std::uint32_t parity_chunk_count = 3, const std::string& site_name = "primary");

// A client that knows the address of every server of `map`.
std::unique_ptr<RpcClient> create_site_rpc_client(Runtime runtime, Credentials credentials, const pb::ClusterMap& map);

// What the services of one simulated server depend on, listening, for tests of services below the Node.
class ServerFixture {
 public:
  ServerFixture(SimulatedWorld& world, SimulatedEtcd& etcd, const pb::ClusterMap& map, ServerId server_id);

  SimulatedHost& get_host() { return host_; }
  Runtime get_runtime() const { return host_.get_runtime(); }
  ServerId get_server_id() const { return server_id_; }
  std::uint64_t get_incarnation() const { return incarnation_; }
  ClusterView& get_view() { return view_; }
  KeyRing& get_key_ring() { return key_ring_; }
  RpcServer& get_rpc_server() { return *rpc_server_; }
  RpcClient& get_rpc_client() { return *rpc_client_; }
  Coordinator& get_coordinator() { return coordinator_; }

 private:
  SimulatedHost& host_;
  ServerId server_id_;
  std::uint64_t incarnation_;
  ClusterView view_;
  KeyRing key_ring_;
  SimulatedCoordinator coordinator_;
  std::unique_ptr<RpcClient> rpc_client_;
  std::unique_ptr<RpcServer> rpc_server_;
};

}  // namespace paldera
