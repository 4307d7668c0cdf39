#include "server/node.h"

#include <set>

#include "hardware/hardware_service.h"
#include "manager/depth_adoption.h"
#include "manager/manager_service.h"
#include "manager/map_configuration.h"
#include "repair/repair_service.h"
#include "replication/peer_site_service.h"
#include "server/metadata_host.h"

namespace paldera {
namespace {

constexpr int kDepthCheckFactor = 6;  // In failure timeouts.

RpcLimits make_rpc_limits(RpcLimits limits, const ClusterView& view, std::function<std::uint64_t()> get_site_id) {
  limits.get_site_id = std::move(get_site_id);
  limits.find_server_address = [&view](ServerId server_id) {
    const pb::ServerInfo* server = view.find_server(server_id);
    return server != nullptr ? server->address() : std::string();
  };
  return limits;
}

class NodeImpl final : public Node {
 public:
  NodeImpl(NodeEnvironment environment, const NodeOptions& options)
      : environment_(environment),
        server_id_(options.server_id),
        incarnation_(environment.runtime.random.generate_uint64()),
        view_(options.configured_map),
        key_ring_(environment.runtime.clock, options.cluster_secrets, view_.get_settings().site_name()),
        rpc_client_(
            RpcClient::create(environment.runtime, {.credentials = key_ring_.get_credentials(kServerAccessKey),
                                                    .check_site_id = std::bind_front(&NodeImpl::check_site_id, this)})),
        rpc_server_(RpcServer::create(environment.runtime, server_id_, key_ring_,
                                      make_rpc_limits(options.rpc_limits, view_, [this] { return get_site_id(); }),
                                      environment.audit_log)),
        router_(ShardRouter::create(environment.runtime, *rpc_client_, view_)) {
    tasks_.spawn_task(track_map_changes());
  }

  // Stops every task before any service is destroyed, because tasks of one service run inside another.
  ~NodeImpl() override {
    tasks_.cancel_tasks();
    rpc_server_->stop_serving();
    if (metadata_host_) metadata_host_->stop_services();
    if (manager_service_) manager_service_->stop_service();
  }

  Task<Status> start_services(NodeOptions options) {
    const Runtime runtime = environment_.runtime;
    Coordinator& coordinator = environment_.coordinator;
    CO_ASSIGN_OR_RETURN(chunk_store_, co_await ChunkStore::open(runtime, server_id_, view_, key_ring_, *rpc_server_,
                                                                environment_.device_provider, options.chunk_store));
    manager_service_ = ManagerService::create(
        {runtime, server_id_, incarnation_, view_, key_ring_, *rpc_server_, *rpc_client_, coordinator}, *chunk_store_,
        *router_);
    metadata_host_.emplace(MetadataHost::Dependencies{environment_, server_id_, view_, key_ring_, *rpc_server_,
                                                      *rpc_client_, *chunk_store_, *router_,
                                                      manager_service_->get_admission_gate(), options.rpc_limits});
    repair_service_ =
        RepairService::create({runtime, server_id_, incarnation_, view_, key_ring_, *rpc_server_, *rpc_client_},
                              *chunk_store_, *router_, *manager_service_);
    hardware_service_.emplace(
        HardwareService::Dependencies{runtime, server_id_, view_, *rpc_server_, *rpc_client_, coordinator}, *router_,
        *manager_service_, options.supervises_etcd);
    proposal_service_.emplace(runtime.clock, view_, *rpc_server_, coordinator, *manager_service_);
    peer_site_service_.emplace(runtime, server_id_, view_, key_ring_, *rpc_server_, *rpc_client_, *router_,
                               *manager_service_, *proposal_service_,
                               [this] { return metadata_host_->wait_for_current_map(); });

    CO_RETURN_IF_ERROR(rpc_server_->start_listener(options.listen_address, {}));
    if (options.redirect_bytes_per_second != 0) {
      redirect_pacer_.emplace(runtime.clock, static_cast<double>(options.redirect_bytes_per_second) /
                                                 options.configured_map.servers_size());
    }
    for (const std::string& address : options.wan_listen_addresses) {
      CO_RETURN_IF_ERROR(
          rpc_server_->start_listener(address, options.wan_tls, redirect_pacer_ ? &*redirect_pacer_ : nullptr));
    }
    manager_service_->start_service(
        {.get_shard_summaries = [this] { return metadata_host_->get_report().shard_summaries; },
         .is_reconciled = [this] { return repair_service_->is_reconciled(); },
         .complete_load = [this](pb::ServerLoad& load) { complete_load(load); },
         .refresh_sources = [this] { return metadata_host_->refresh_report(); },
         .observe_loads = std::bind_front(&MetadataHost::publish_loads, &*metadata_host_)});
    tasks_.spawn_task(start_replicas(std::move(options.verify_store)));
    co_return Status{};
  }

  Runtime get_runtime() const override { return environment_.runtime; }
  ServerId get_server_id() const override { return server_id_; }
  std::uint64_t get_incarnation() const override { return incarnation_; }
  ClusterView& get_view() override { return view_; }
  KeyRing& get_key_ring() override { return key_ring_; }
  RpcServer& get_rpc_server() override { return *rpc_server_; }
  RpcClient& get_rpc_client() override { return *rpc_client_; }
  Coordinator& get_coordinator() override { return environment_.coordinator; }
  ChunkStore& get_chunk_store() override { return *chunk_store_; }
  ManagerService& get_manager_service() override { return *manager_service_; }
  std::int64_t get_key_revision() const override { return manager_service_->get_key_revision(); }
  Task<Result<std::vector<pb::ShardLogRecord>>> read_shard_records() override {
    return metadata_host_->read_shard_records();
  }
  Task<Status> reconfigure_node(NodeOptions options) override {
    CO_RETURN_IF_ERROR(check_fixed_settings(view_.get_map(), options.configured_map.settings()));
    const Deadline deadline = get_runtime().clock.get_deadline(kDepthCheckFactor * view_.get_failure_timeout());
    CO_RETURN_IF_ERROR(co_await check_new_depths(view_, *router_, options.configured_map.settings(), deadline));
    CO_RETURN_IF_ERROR(co_await chunk_store_->reconfigure_devices(std::move(options.chunk_store)));
    manager_service_->update_configured_map(std::move(options.configured_map));
    co_return Status{};
  }
  Task<Status> change_map(MapStore::MapChange change, Deadline deadline) override {
    return manager_service_->change_map(std::move(change), deadline);
  }
  void set_state_directory_full(bool is_full) override { is_state_directory_full_ = is_full; }
  void set_state_directory_failed(bool is_failed) override { is_state_directory_failed_ = is_failed; }
  void set_load_source(std::function<void(pb::ServerLoad&)> add_process_load) override {
    add_process_load_ = std::move(add_process_load);
  }
  std::size_t get_foreign_server_count() const override { return foreign_server_ids_.size(); }
  Task<Error> wait_for_fatal_error() override { return fatal_error_.take_value(); }

 private:
  std::uint64_t get_site_id() const { return chunk_store_ ? chunk_store_->get_site_id() : 0; }

  // A site that is created again from its configuration shares the secret and the server ids with its predecessor.
  Status check_site_id(ServerId server_id, std::uint64_t site_id) {
    if (site_id == 0 || get_site_id() == 0 || site_id == get_site_id()) {
      foreign_server_ids_.erase(server_id);
      return {};
    }
    foreign_server_ids_.insert(server_id);
    return make_error(ErrorCode::kUnavailable,
                      "server {} has the volumes of another installation of the site, with site_id={:016x}", server_id,
                      site_id);
  }

  void complete_load(pb::ServerLoad& load) {
    load.set_is_state_directory_full(is_state_directory_full_);
    repair_service_->fill_quarantine_usage(load);
    const StoreHealth& health = metadata_host_->get_report().store_health;
    load.set_set_aside_store_count(static_cast<std::uint32_t>(health.set_aside_store_count));
    load.set_is_state_directory_failed(is_state_directory_failed_ ||
                                       (health.has_failed_recovery && !is_state_directory_full_));
    if (add_process_load_) add_process_load_(load);
    load.set_store_damage_count(health.damage_count);
    for (const ServerId peer_id : metadata_host_->get_report().slow_peers) load.add_slow_peer_ids(to_integer(peer_id));
    // Its heartbeats use established connections. As a slow server it hands over its shards and gets no new chunks.
    if (get_runtime().transport.is_accept_failing() &&
        std::ranges::count(load.slow_peer_ids(), load.server_id()) == 0) {
      load.add_slow_peer_ids(load.server_id());
    }
  }

  Task<void> track_map_changes() {
    while (true) {
      set_server_addresses(*rpc_client_, view_.get_map());
      if (metadata_host_) metadata_host_->publish_map();
      const Status membership = check_not_removed(view_.get_map(), server_id_);
      if (!membership.is_ok()) fatal_error_.set_value(membership.get_error());
      co_await view_.get_map_change_condition().wait();
    }
  }

  // A shard must not answer before the site's role and fixed settings are known.
  Task<void> start_replicas(std::function<Task<Status>(Node&)> verify_store) {
    Status status = co_await manager_service_->wait_for_stored_map();
    if (status.is_ok() && verify_store) status = co_await verify_store(*this);
    if (status.is_ok()) {
      metadata_host_->start_replicas();
    } else {
      fatal_error_.set_value(status.get_error());
    }
  }

  NodeEnvironment environment_;
  ServerId server_id_;
  std::uint64_t incarnation_;
  ClusterView view_;
  KeyRing key_ring_;
  std::optional<BytePacer> redirect_pacer_;
  std::set<ServerId> foreign_server_ids_;
  std::unique_ptr<RpcClient> rpc_client_;
  std::unique_ptr<RpcServer> rpc_server_;
  std::unique_ptr<ShardRouter> router_;
  std::unique_ptr<ChunkStore> chunk_store_;
  std::unique_ptr<ManagerService> manager_service_;
  std::optional<MetadataHost> metadata_host_;
  std::unique_ptr<RepairService> repair_service_;
  std::optional<HardwareService> hardware_service_;
  std::optional<ProposalService> proposal_service_;
  std::optional<PeerSiteService> peer_site_service_;
  bool is_state_directory_full_ = false;
  bool is_state_directory_failed_ = false;
  std::function<void(pb::ServerLoad&)> add_process_load_;
  Promise<Error> fatal_error_;
  TaskGroup tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<Node>>> Node::start(NodeEnvironment environment, NodeOptions options) {
  auto node = std::make_unique<NodeImpl>(environment, options);
  CO_RETURN_IF_ERROR(co_await node->start_services(std::move(options)));
  co_return std::move(node);
}

}  // namespace paldera
