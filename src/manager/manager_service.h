#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "chunkstore/chunk_store.h"
#include "io/coordinator.h"
#include "io/runtime.h"
#include "metadata/admission_gate.h"
#include "proto/admin.pb.h"
#include "proto/segments.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// The soft state of the server that is the site's manager. Two managers can overlap briefly; that must stay safe.
class ActiveManager {
 public:
  virtual ~ActiveManager() = default;

  // The latest report for each shard that has reported to this manager.
  virtual const std::map<ShardId, pb::ShardSummary>& get_shard_summaries() const = 0;
  virtual const std::map<DeviceId, DeviceStatistics>& get_device_statistics() const = 0;
  // Zero for a server that is not down.
  virtual Duration get_down_duration(ServerId server_id) const = 0;
  virtual void record_peer_contact(const pb::PeerContact& contact) = 0;
  // Replaces the previous sizes. See SiteUsage::unreadable_backlog_bytes.
  virtual void record_unreadable_backlogs(std::map<std::string, std::uint64_t> sizes) = 0;
  // The reads of a full replica free no backlog, so they count as no progress.
  virtual void record_replica_full(bool is_full) = 0;
  // `function` fills in its part of every status reply while this manager is active.
  virtual void add_status_source(std::function<void(pb::SiteStatus&)> function) = 0;
  // The same for `fill_status(*source, status)`, for as long as `source` lives.
  template <typename Source, typename Function>
  void add_weak_status_source(const std::shared_ptr<Source>& source, Function fill_status) {
    add_status_source([weak_source = std::weak_ptr(source), fill_status](pb::SiteStatus& status) {
      if (const auto locked = weak_source.lock()) std::invoke(fill_status, *locked, status);
    });
  }

  // Repair sets it, so that evacuation and rebalancing can yield.
  void set_repair_running(bool is_running) { is_repair_running_ = is_running; }
  bool is_repair_running() const { return is_repair_running_; }

 private:
  bool is_repair_running_ = false;
};

// What a server reports in its heartbeats, besides its devices and load.
struct HeartbeatSources {
  std::function<std::vector<pb::ShardSummary>()> get_shard_summaries;
  // True once the segment tables reflect the chunks that this process and its present devices really hold.
  std::function<bool()> is_reconciled;
  // Sets the fields that the chunk store does not know.
  std::function<void(pb::ServerLoad&)> complete_load = [](pb::ServerLoad&) {};
  // Awaited before each heartbeat.
  std::function<Task<void>()> refresh_sources = []() -> Task<void> { co_return; };
  // Receives the loads that a response has added to the view.
  std::function<void(std::vector<pb::ServerLoad>)> observe_loads = [](const std::vector<pb::ServerLoad>&) {};
};

// Runs on every server: sends heartbeats, keeps the ClusterView and the KeyRing current, serves GetClusterMap and the
// methods of admin.proto, and becomes the manager when there is none.
class ManagerService {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    std::uint64_t incarnation;
    ClusterView& view;
    KeyRing& key_ring;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
    Coordinator& coordinator;
  };

  static std::unique_ptr<ManagerService> create(Dependencies dependencies, ChunkStore& chunk_store,
                                                ShardRouter& router);
  virtual ~ManagerService() = default;

  virtual AdmissionGate& get_admission_gate() = 0;
  // Runs `function` whenever this server becomes the manager, and cancels its task when that ends.
  virtual void add_manager_task(std::function<Task<void>(ActiveManager&)> function) = 0;
  virtual void start_service(HeartbeatSources sources) = 0;
  // Cancels all tasks. Call it before destroying what the sources and the manager tasks use.
  virtual void stop_service() = 0;

  // Completes once the view holds a map that came from the coordinator, and whose fixed settings match this server's
  // configuration. Fails if they differ.
  virtual Task<Status> wait_for_stored_map() = 0;
  // Applies `change` to the stored map with a compare-and-swap, from any server, and updates the local view.
  virtual Task<Status> change_map(std::function<Status(pb::ClusterMap&)> change, Deadline deadline) = 0;
  // Replaces the configuration that the heartbeats report.
  virtual void update_configured_map(pb::ClusterMap configured_map) = 0;
  // The coordinator revision of the newest change of an access key that this process has seen.
  virtual std::int64_t get_key_revision() const = 0;
  // See KeyStore::compute_digest().
  virtual std::uint64_t compute_key_digest() const = 0;
  // Stores key records of the peer site. A revocation is never undone.
  virtual Task<Status> merge_keys(std::vector<pb::AccessKey> keys, Deadline deadline) = 0;
  // `save_revocation` runs before this server confirms a revocation.
  virtual void set_revocation_saver(std::function<Task<void>(pb::AccessKey)> save_revocation) = 0;
  // Returns once the coordinator has the revoked `keys`.
  virtual Task<void> restore_revocations(std::vector<pb::AccessKey> keys) = 0;
  // `revoke_at_peer` runs for each revocation that a user requests here, and succeeds once the peer site has it too.
  virtual void set_peer_revocation(std::function<Task<Status>(pb::AccessKey, Deadline)> revoke_at_peer) = 0;
};

}  // namespace paldera
