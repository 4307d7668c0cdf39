#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "chunkstore/chunk_store.h"
#include "io/coordinator.h"
#include "io/device.h"
#include "io/key_value_store.h"
#include "io/runtime.h"
#include "proto/shardlog.pb.h"
#include "proto/topology.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

class ManagerService;

class Node;

struct NodeOptions {
  ServerId server_id{};
  // Version 0, from the configuration: settings, initial role, servers (id, name, address, s3_endpoint) and peer.
  pb::ClusterMap configured_map;
  ClusterSecrets cluster_secrets;
  std::string listen_address;
  std::vector<std::string> wan_listen_addresses;  // For the peer site, with TLS.
  TlsMaterial wan_tls;
  // Bounds what users read from the whole site through the WAN listeners. 0: no bound.
  std::uint64_t redirect_bytes_per_second = 0;
  RpcLimits rpc_limits;
  ChunkStoreOptions chunk_store;
  bool supervises_etcd = false;  // The process also serves the methods of etcd_supervisor.proto.
  // If set, it runs once the view has the stored map, and before any replica uses the store. Its error is fatal.
  std::function<Task<Status>(Node&)> verify_store;
};

// The loop of everything that uses the store, so that a blocked store delays neither appends nor heartbeats.
struct MetadataLoop {
  Loop& loop;
  // As call_synchronously() in io/loop_thread.h.
  std::function<void(const std::function<void()>&)> call_synchronously;
};

// Everything that a node reaches outside itself, real or simulated.
struct NodeEnvironment {
  Runtime runtime;
  DeviceProvider& device_provider;
  KeyValueStore& store;
  Coordinator& coordinator;
  AuditLog& audit_log;
  // If set, `store` belongs to it. Otherwise all services run on the loop of `runtime`, the main loop.
  std::optional<MetadataLoop> metadata_loop;
};

// The services of one server. Destroying it is equivalent to a crash.
class Node {
 public:
  // Returns once the devices are open and the listeners accept; it does not wait for the coordinator or other servers.
  static Task<Result<std::unique_ptr<Node>>> start(NodeEnvironment environment, NodeOptions options);
  virtual ~Node() = default;

  // The references belong to the main loop.
  virtual Runtime get_runtime() const = 0;
  virtual ServerId get_server_id() const = 0;
  virtual std::uint64_t get_incarnation() const = 0;
  virtual ClusterView& get_view() = 0;
  virtual KeyRing& get_key_ring() = 0;
  virtual RpcServer& get_rpc_server() = 0;
  virtual RpcClient& get_rpc_client() = 0;
  virtual Coordinator& get_coordinator() = 0;
  virtual ChunkStore& get_chunk_store() = 0;
  // The servers whose last handshake stated the site id of another installation.
  virtual std::size_t get_foreign_server_count() const = 0;
  virtual ManagerService& get_manager_service() = 0;
  // See ManagerService::get_key_revision().
  virtual std::int64_t get_key_revision() const = 0;
  // See MetadataHost::read_shard_records().
  virtual Task<Result<std::vector<pb::ShardLogRecord>>> read_shard_records() = 0;
  // Applies the devices and the configured map of `options` while the node runs. See ChunkStore::reconfigure_devices().
  virtual Task<Status> reconfigure_node(NodeOptions options) = 0;
  // See ManagerService::change_map().
  virtual Task<Status> change_map(std::function<Status(pb::ClusterMap&)> change, Deadline deadline) = 0;
  // The heartbeats report it to admission control.
  virtual void set_state_directory_full(bool is_full) = 0;
  // The heartbeats report these two for the site's health.
  virtual void set_state_directory_failed(bool is_failed) = 0;
  virtual void set_load_source(std::function<void(pb::ServerLoad&)> add_process_load) = 0;
  // Completes if the node must not continue: its configuration contradicts the settings that the site has stored, or
  // the server was removed from the site.
  virtual Task<Error> wait_for_fatal_error() = 0;
};

}  // namespace paldera
