#include "server/metadata_host.h"

#include "relocation/relocation_service.h"
#include "replication/replication_service.h"
#include "rpc/forwarding_rpc_server.h"
#include "server/main_loop_proxies.h"
#include "shardlog/local_chunks.h"
#include "shardlog/store_layout.h"

namespace paldera {
namespace {

// How long a heartbeat waits for a current report.
constexpr Duration kReportTimeout = 20ms;
// In failure timeouts. A write stall or the reopening of a store can take seconds.
constexpr int kHungLoopTimeout = 20;
// Half of what the RPC server has for the messages of clients.
constexpr std::uint64_t kQueuedCallMemoryDivisor = 16;

}  // namespace

struct MetadataHost::Services {
  Services(MetadataService::Dependencies loop, ChunkStore& chunk_store, LoopChannel chunk_store_channel,
           KeyValueStore& store, ShardRouter& router, AdmissionGate& admission_gate)
      : metadata(
            MetadataService::create(loop, chunk_store, store, router, admission_gate, std::move(chunk_store_channel))),
        replication({loop.runtime, loop.server_id, loop.view, loop.key_ring, loop.rpc_server, loop.rpc_client,
                     loop.coordinator},
                    router, *metadata),
        relocation({loop.runtime, loop.server_id, loop.view, loop.key_ring, loop.rpc_server, loop.rpc_client},
                   *metadata) {}

  std::unique_ptr<MetadataService> metadata;
  ReplicationService replication;
  RelocationService relocation;
};

// The metadata loop's own instances of what the main loop's services share.
struct MetadataHost::LoopContext {
  LoopContext(MetadataHost& host, Runtime runtime, const Dependencies& main)
      : view(main.view.get_map()),
        key_ring(runtime.clock, main.key_ring.get_secrets(), view.get_settings().site_name()),
        coordinator(runtime.clock, host.to_main_loop_, main.environment.coordinator),
        admission_gate(runtime.clock, host.to_main_loop_, main.admission_gate),
        audit_log(host.to_main_loop_, main.environment.audit_log),
        rpc_server(
            main.rpc_server,
            {host.to_metadata_loop_, audit_log, main.rpc_limits.memory_bytes / kQueuedCallMemoryDivisor,
             [&host, &chunk_store = main.chunk_store](MethodId method_id, const Buffer& request, CallContext& call) {
               host.publish_map();
               if (method_id == get_method_id<pb::ShardHeartbeat>()) {
                 shardlog::attach_chunk_statuses(chunk_store, request, call);
               }
             }}),
        rpc_client(RpcClient::create(runtime, {key_ring.get_credentials(kServerAccessKey)})),
        router(ShardRouter::create(runtime, *rpc_client, view)) {
    set_server_addresses(*rpc_client, view.get_map());
  }

  ClusterView view;
  KeyRing key_ring;  // Its records have no grants. The main loop looks up the access key of each call.
  CoordinatorProxy coordinator;
  AdmissionGateProxy admission_gate;
  AuditLogProxy audit_log;
  ForwardingRpcServer rpc_server;
  std::unique_ptr<RpcClient> rpc_client;
  std::unique_ptr<ShardRouter> router;
};

MetadataHost::MetadataHost(const Dependencies& dependencies)
    : clock_(dependencies.environment.runtime.clock),
      view_(dependencies.view),
      key_ring_(dependencies.key_ring),
      store_(dependencies.environment.store),
      metadata_loop_(dependencies.environment.metadata_loop),
      published_map_state_(view_.get_map().version(), view_.get_refusal_digest()) {
  if (!metadata_loop_) {
    const MetadataService::Dependencies of_main_loop{dependencies.environment.runtime,
                                                     dependencies.server_id,
                                                     dependencies.view,
                                                     dependencies.key_ring,
                                                     dependencies.rpc_server,
                                                     dependencies.rpc_client,
                                                     dependencies.environment.coordinator};
    services_ = std::make_unique<Services>(of_main_loop, dependencies.chunk_store, to_main_loop_, store_,
                                           dependencies.router, dependencies.admission_gate);
    return;
  }
  Loop& main_loop = dependencies.environment.runtime.loop;
  to_metadata_loop_ = LoopChannel(main_loop, metadata_loop_->loop);
  to_main_loop_ = LoopChannel(metadata_loop_->loop, main_loop);
  metadata_loop_->call_synchronously([&] {
    const Runtime runtime = metadata_loop_->loop.get_runtime();
    loop_context_ = std::make_unique<LoopContext>(*this, runtime, dependencies);
    LoopContext& own = *loop_context_;
    const MetadataService::Dependencies of_metadata_loop{
        runtime, dependencies.server_id, own.view, own.key_ring, own.rpc_server, *own.rpc_client, own.coordinator};
    services_ = std::make_unique<Services>(of_metadata_loop, dependencies.chunk_store, to_main_loop_, store_,
                                           *own.router, own.admission_gate);
  });
  key_ring_.set_update_observer([this](pb::AccessKey key) {
    key.clear_grants();
    to_metadata_loop_.post_function([this, owned = std::move(key)] { loop_context_->key_ring.update_key(owned); });
  });
}

MetadataHost::~MetadataHost() { stop_services(); }

void MetadataHost::start_replicas() {
  publish_map();
  to_metadata_loop_.post_function([this] { services_->metadata->get_shard_host().start_replicas(); });
}

void MetadataHost::stop_services() {
  if (!services_) return;
  tasks_.cancel_tasks();
  key_ring_.set_update_observer({});
  to_main_loop_.close_channel();
  const auto destroy_services = [this] {
    to_metadata_loop_.close_channel();
    services_->metadata->get_shard_host().stop_replicas();
    services_.reset();
    loop_context_.reset();
  };
  if (!metadata_loop_) return destroy_services();
  metadata_loop_->call_synchronously(destroy_services);
}

Task<void> MetadataHost::refresh_report() {
  if (!metadata_loop_) co_return co_await fetch_report();
  if (!report_request_time_) {
    report_request_time_ = clock_.get_time();
    tasks_.spawn_task(fetch_report());
    co_await clock_.wait_for_notification(report_arrived_, clock_.get_deadline(kReportTimeout));
    co_return;
  }
  const Duration blocked_duration = clock_.get_time() - *report_request_time_;
  // Other servers take the shards over.
  if (blocked_duration > view_.get_failure_timeout()) report_.shard_summaries.clear();
  if (blocked_duration > kHungLoopTimeout * view_.get_failure_timeout()) co_await report_arrived_.wait();
}

Task<void> MetadataHost::fetch_report() {
  report_ = co_await to_metadata_loop_.call_function([this] {
    MetadataService& metadata = *services_->metadata;
    const ShardHost& host = metadata.get_shard_host();
    return Report{metadata.get_shard_summaries(), host.get_store_health(), host.list_slow_peers()};
  });
  report_request_time_.reset();
  report_arrived_.notify_all();
}

void MetadataHost::publish_map() {
  const std::pair state(view_.get_map().version(), view_.get_refusal_digest());
  if (!metadata_loop_ || std::exchange(published_map_state_, state) == state) return;
  to_metadata_loop_.post_function([this, map = view_.get_map()] {
    set_server_addresses(*loop_context_->rpc_client, map);
    loop_context_->view.update_map(map);
    loop_context_->view.replace_refusals(map.proposals());
  });
}

void MetadataHost::publish_loads(std::vector<pb::ServerLoad> loads) {
  if (!metadata_loop_) return;
  to_metadata_loop_.post_function([this, owned = std::move(loads)] {
    for (const pb::ServerLoad& load : owned) loop_context_->view.update_load(load);
  });
}

Task<Status> MetadataHost::wait_for_current_map() {
  publish_map();
  return to_metadata_loop_.call_function([] { return Status{}; });
}

Task<Result<std::vector<pb::ShardLogRecord>>> MetadataHost::read_shard_records() {
  return to_metadata_loop_.call_function(
      [this, shard_count = view_.get_settings().shard_count()]() -> Result<std::vector<pb::ShardLogRecord>> {
        std::vector<pb::ShardLogRecord> records;
        for (std::uint32_t index = 0; index < shard_count; ++index) {
          ASSIGN_OR_RETURN(const auto record, shardlog::load_stored_record(store_, ShardId{index}));
          records.push_back(record.value_or(pb::ShardLogRecord()));
        }
        return records;
      });
}

void set_server_addresses(RpcClient& rpc_client, const pb::ClusterMap& map) {
  for (const pb::ServerInfo& server : map.servers()) {
    rpc_client.set_addresses(ServerId{server.server_id()}, {server.address()});
  }
}

}  // namespace paldera
