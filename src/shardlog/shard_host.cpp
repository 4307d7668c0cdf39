#include "shardlog/shard_host.h"

#include <algorithm>

#include "base/log.h"
#include "shardlog/heartbeat_exchange.h"
#include "shardlog/shard_record.h"
#include "shardlog/snapshot_transfer.h"
#include "shardlog/store_scrubber.h"
#include "topology/server_loads.h"

namespace paldera {

namespace {

using namespace shardlog;

// In failure timeouts.
constexpr int kMediumCheckInterval = 2;
constexpr int kGarbageCollectionInterval = 8;
constexpr int kRecordQueryTimeout = 8;
constexpr int kMaxWatchDuration = 100;
constexpr std::size_t kChunkListPageSize = 256;

class ReplicaHost final : public ShardHost {
 public:
  ReplicaHost(Dependencies dependencies, ChunkStore& chunk_store, KeyValueStore& store, StateMachine& state_machine,
              LoopChannel chunk_store_channel)
      : rpc_server_(dependencies.rpc_server),
        host_{dependencies.runtime,
              dependencies.server_id,
              dependencies.view,
              dependencies.rpc_client,
              dependencies.coordinator,
              {dependencies.runtime.clock, chunk_store, std::move(chunk_store_channel)},
              store,
              state_machine},
        largest_flash_bytes_(LocalChunks::sum_flash_bytes(chunk_store)) {
    dependencies.rpc_server.register_method<pb::ShardHeartbeat>(Access::kServer,
                                                                std::bind_front(&ReplicaHost::handle_heartbeat, this));
    register_method<pb::WatchShardHost>(Access::kServer, &ReplicaHost::handle_watch);
    register_method<pb::ProbeReplica>(Access::kServer, &ReplicaHost::handle_probe);
    register_method<pb::ReadShardSnapshot>(Access::kServer, &ReplicaHost::handle_snapshot_read);
    register_method<pb::FindShardLeaders>(Access::kAnyKey, &ReplicaHost::handle_leader_query);
    register_method<pb::GetShardRecord>(Access::kAdmin, &ReplicaHost::handle_record_query);
  }
  ~ReplicaHost() override { stop_replicas(); }

  void add_leader_task(std::function<Task<void>(std::shared_ptr<ShardLeader>)> function) override {
    host_.leader_functions.push_back(std::move(function));
  }

  void start_replicas() override {
    CHECK(replicas_.empty());
    update_log_limits(largest_flash_bytes_);
    for (std::uint32_t index = 0; index < host_.view.get_settings().shard_count(); ++index) {
      replicas_.emplace_back(host_, ShardId{index}).start_replica();
    }
    tasks_.spawn_task(run_ticks());
    tasks_.spawn_task(maintain_store());
    tasks_.spawn_task(erase_replaced_stores());
    tasks_.spawn_task(collect_garbage());
    tasks_.spawn_task(migrate_and_scrub_keys(host_, replicas_));
    tasks_.spawn_task(scrub_files(host_));
    tasks_.spawn_task(compare_replicas(host_, replicas_));
  }

  void stop_replicas() override {
    is_stopped_ = true;
    stopped_.notify_all();
    tasks_.cancel_tasks();
    heartbeats_.stop_heartbeats();
    listeners_.stop_probes();
    stop_store_users();
  }

  Result<std::shared_ptr<ShardLeader>> find_leader(ShardId shard_id) override {
    ASSIGN_OR_RETURN(Replica* const replica, find_replica(to_integer(shard_id)));
    if (std::shared_ptr<ShardLeader> leader = get_active_leader(*replica)) return leader;
    if (const auto& error = replica->get_state().get_halt_error()) return Error{ErrorCode::kNotLeader, error->message};
    return make_error(ErrorCode::kNotLeader, "server {} does not lead shard {}", host_.server_id, shard_id);
  }

  std::vector<std::shared_ptr<ShardLeader>> list_leaders() override {
    std::vector<std::shared_ptr<ShardLeader>> leaders;
    for (Replica& replica : replicas_) {
      if (std::shared_ptr<ShardLeader> leader = get_active_leader(replica)) leaders.push_back(std::move(leader));
    }
    return leaders;
  }

  StoreHealth get_store_health() const override {
    return {host_.damage_count, host_.store.list_set_aside_stores().size(), has_failed_recovery_};
  }

  std::vector<ServerId> list_slow_peers() const override { return host_.peers.list_slow_peers(host_.server_id); }

 private:
  template <typename Method>
  using Handler = Task<Result<typename Method::Response>> (ReplicaHost::*)(typename Method::Request);

  template <typename Method>
  void register_method(Access access, Handler<Method> handler) {
    rpc_server_.register_method<Method>(access,
                                        [this, handler](CallContext& /*call*/, typename Method::Request request) {
                                          return (this->*handler)(std::move(request));
                                        });
  }

  static std::shared_ptr<ShardLeader> get_active_leader(Replica& replica) {
    const LeaderRole* role = replica.get_leader_role();
    return role != nullptr && role->get_writer() && role->get_writer()->is_active() ? role->get_writer() : nullptr;
  }

  Result<Replica*> find_replica(std::uint32_t shard_index) {
    if (replicas_.empty() || is_stopped_) {
      return make_error(ErrorCode::kNotLeader, "the shard replicas of server {} are not running", host_.server_id);
    }
    if (shard_index >= replicas_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "shard_id {} is not below the shard count {}", shard_index,
                        replicas_.size());
    }
    return &replicas_[shard_index];
  }

  Task<Result<pb::ShardHeartbeat::Response>> handle_heartbeat(CallContext& call, pb::ShardHeartbeat::Request request) {
    CO_ASSIGN_OR_RETURN(auto chunk_statuses, co_await host_.local_chunks.describe_chunks(request, call));
    if (is_stopped_) co_return find_replica(0).get_error();
    co_return heartbeats_.process_heartbeat(request, std::move(chunk_statuses));
  }

  Task<Result<pb::WatchShardHost::Response>> handle_watch(pb::WatchShardHost::Request request) {
    const std::uint64_t max_duration_ns = (kMaxWatchDuration * host_.get_failure_timeout()).count();
    const Deadline deadline = host_.clock.get_deadline(Duration(std::min(request.duration_ns(), max_duration_ns)));
    if (!is_stopped_) co_await host_.clock.wait_for_notification(stopped_, deadline);
    if (is_stopped_) co_return Error{ErrorCode::kUnavailable, "the shard replicas have stopped"};
    co_return pb::WatchShardHost::Response();
  }

  Task<Result<pb::ProbeReplica::Response>> handle_probe(pb::ProbeReplica::Request request) {
    CO_ASSIGN_OR_RETURN(Replica* const replica, find_replica(request.shard_id()));
    pb::ProbeReplica::Response response;
    *response.mutable_status() = replica->get_probe_status(request.revision());
    co_return response;
  }

  Task<Result<pb::ReadShardSnapshot::Response>> handle_snapshot_read(pb::ReadShardSnapshot::Request request) {
    CO_ASSIGN_OR_RETURN(Replica* const replica, find_replica(request.shard_id()));
    co_return snapshots_.read_page(replica->get_state(), request);
  }

  Task<Result<pb::FindShardLeaders::Response>> handle_leader_query(pb::FindShardLeaders::Request request) {
    if (request.shard_ids_size() > std::int64_t{kMaxShardCount}) {
      co_return make_error(ErrorCode::kLimitExceeded, "{} shard_ids exceed the limit of {}", request.shard_ids_size(),
                           kMaxShardCount);
    }
    pb::FindShardLeaders::Response response;
    for (const std::uint32_t shard_index : request.shard_ids()) {
      CO_ASSIGN_OR_RETURN(Replica* const replica, find_replica(shard_index));
      ShardState& state = replica->get_state();
      // A router that searches for a leader names one shard. Without the coordinator, the cached record is the answer.
      if (request.shard_ids_size() == 1 && !state.is_replica()) {
        co_await replica->refresh_stale_record(2 * host_.get_failure_timeout());
      }
      if (state.is_replica()) listeners_.start_probe(state.get_leader_id());
      pb::FindShardLeaders::Hint& hint = *response.add_hints();
      hint.set_epoch(state.get_record().epoch());
      hint.set_leader_id(state.get_record().leader_id());
      if (state.get_halt_error()) hint.set_halt_reason(state.get_halt_error()->message);
      *hint.mutable_replica_ids() = state.get_record().replica_ids();
    }
    co_return response;
  }

  Task<Result<pb::GetShardRecord::Response>> handle_record_query(pb::GetShardRecord::Request request) {
    CO_RETURN_IF_ERROR(find_replica(request.shard_id()));
    const Deadline deadline = host_.clock.get_deadline(kRecordQueryTimeout * host_.get_failure_timeout());
    pb::GetShardRecord::Response response;
    CO_ASSIGN_OR_RETURN(*response.mutable_record(),
                        co_await read_record(host_.view, host_.coordinator, ShardId{request.shard_id()}, deadline));
    co_return response;
  }

  void update_log_limits(std::uint64_t flash_bytes) {
    // A server whose own flash has failed still leads shards, with their log chunks elsewhere.
    largest_flash_bytes_ = std::max(largest_flash_bytes_, flash_bytes);
    host_.log_limits = compute_log_limits(host_.view.get_map(), largest_flash_bytes_);
  }

  Task<void> run_ticks() {
    while (true) {
      const TimePoint tick_time = host_.clock.get_time();
      host_.peers.record_tick();
      for (Replica& replica : replicas_) replica.check_health();
      // Clients reach a leader only through the chunk store's loop. While that hangs, the followers must take over.
      if (host_.local_chunks.probe_owner_loop(host_.get_failure_timeout() / 2)) heartbeats_.send_heartbeats();
      if (!host_.has_working_store()) host_.flush_trigger.request_work();
      const Duration interval = host_.peers.get_tick_interval();
      if (co_await host_.heartbeat_trigger.wait_for_request(host_.clock, tick_time + interval)) {
        co_await host_.clock.sleep_until(tick_time + interval / 10);
      }
    }
  }

  void stop_store_users() {
    for (Replica& replica : replicas_) replica.stop_replica();
    snapshots_.release_all_snapshots();
  }

  Task<void> recover_failed_store() {
    log_error("the metadata store of server {} has failed, and is reopened or rebuilt from other replicas: {}",
              host_.server_id, host_.store.get_status().get_error().message);
    host_.is_store_recovering = true;
    stop_store_users();
    const std::size_t set_aside_store_count = get_store_health().set_aside_store_count;
    while (!(co_await host_.store.recover_store()).is_ok()) {
      has_failed_recovery_ = true;
      co_await host_.clock.sleep_for(kMediumCheckInterval * host_.get_failure_timeout());
    }
    host_.is_store_recovering = has_failed_recovery_ = false;
    host_.damage_count += get_store_health().set_aside_store_count - set_aside_store_count;
    for (Replica& replica : replicas_) replica.start_replica();
  }

  Task<void> flush_store() {
    for (Replica& replica : replicas_) replica.get_state().begin_flush();
    host_.flush_start_time = host_.clock.get_time();
    Status status = co_await host_.store.flush_changes();
    // A flush without space counts as stalled, so that the replicas are replaced, unless other servers lack space too.
    while (status.has_error(ErrorCode::kFull) && !has_too_many_full_state_directories(host_.view)) {
      co_await host_.clock.sleep_for(host_.get_failure_timeout());
      status = co_await host_.store.flush_changes();
    }
    host_.flush_start_time.reset();
    if (!status.is_ok()) co_return;
    for (Replica& replica : replicas_) replica.get_state().complete_flush();
    host_.flush_trigger.request_work();
  }

  // Whether the store holds every state that this server must have, according to etcd.
  Task<bool> confirm_complete_replicas() {
    const auto is_complete = [](Replica& replica) {
      ShardState& state = replica.get_state();
      return !state.get_halt_error() &&
             (!state.is_replica() || state.get_store().get_applied_position() >= get_open_position(state.get_record()));
    };
    if (!std::ranges::all_of(replicas_, is_complete)) co_return false;
    for (Replica& replica : replicas_) {
      if (!(co_await replica.get_state().refresh_record()).is_ok() || !is_complete(replica)) co_return false;
    }
    co_return true;
  }

  Task<void> erase_replaced_stores() {
    while (true) {
      co_await host_.clock.sleep_for(kMediumCheckInterval * host_.get_failure_timeout());
      const std::uint64_t damage_count = host_.damage_count;
      if (get_store_health().set_aside_store_count == 0 || !co_await confirm_complete_replicas()) continue;
      for (Replica& replica : replicas_) replica.get_state().get_store().write_buffered_changes();
      const Status flush_status = co_await host_.store.flush_changes();
      if (!flush_status.is_ok() || !host_.has_working_store() || host_.damage_count != damage_count) continue;
      if (const Status status = co_await host_.store.erase_set_aside_stores(); !status.is_ok()) {
        log_warning("{}", status.get_error().message);
        continue;
      }
      log_info("server {} has replaced its damaged metadata store", host_.server_id);
    }
  }

  Task<void> maintain_store() {
    Deadline check_time = host_.clock.get_time();
    while (true) {
      if (host_.clock.get_time() >= check_time) {
        (void)co_await host_.store.check_medium();  // get_status() reports a failure.
        check_time = host_.clock.get_deadline(kMediumCheckInterval * host_.get_failure_timeout());
      }
      const Deadline earliest_repeat_time = host_.clock.get_deadline(host_.peers.get_tick_interval() / 2);
      if (!host_.store.get_status().is_ok()) {
        co_await recover_failed_store();
      } else if (std::ranges::any_of(replicas_, [](Replica& replica) { return replica.get_state().needs_flush(); })) {
        co_await flush_store();
      }
      if (co_await host_.flush_trigger.wait_for_request(host_.clock, check_time)) {
        co_await host_.clock.sleep_until(earliest_repeat_time);
      }
    }
  }

  Task<void> collect_chunk(LocalChunk chunk) {
    const ChunkId chunk_id = chunk.chunk_id;
    const std::uint32_t shard_index = to_integer(get_segment_shard(chunk_id.segment_id));
    if (shard_index >= replicas_.size()) co_return;
    ShardState& state = replicas_[shard_index].get_state();
    // The leader sends heartbeats to every server that holds a referenced chunk.
    co_await replicas_[shard_index].refresh_stale_record(kGarbageCollectionInterval * host_.get_failure_timeout());
    if (!state.get_halt_error() && is_chunk_garbage(state.get_record(), chunk_id) &&
        !may_belong_to_lost_record(state.get_record(), chunk)) {
      (void)co_await host_.local_chunks.delete_chunk(chunk_id);  // The next pass repeats a failure.
    }
  }

  Task<void> collect_garbage() {
    while (true) {
      co_await host_.clock.sleep_for(kGarbageCollectionInterval * host_.get_failure_timeout());
      update_log_limits(co_await host_.local_chunks.get_flash_bytes());
      snapshots_.release_expired_snapshots();
      for (ChunkId first_id{make_log_segment_id(ShardId{0}, 0)};;) {
        const std::vector<LocalChunk> chunks = co_await host_.local_chunks.list_chunks(first_id, kChunkListPageSize);
        for (const LocalChunk& chunk : chunks) co_await collect_chunk(chunk);
        if (chunks.size() < kChunkListPageSize) break;
        first_id = chunks.back().chunk_id;
      }
    }
  }

  RpcServer& rpc_server_;
  HostContext host_;
  std::uint64_t largest_flash_bytes_;
  bool has_failed_recovery_ = false;
  bool is_stopped_ = false;
  Condition stopped_;
  std::deque<Replica> replicas_;
  SnapshotServer snapshots_{host_};
  ListenerProber listeners_{host_, replicas_};
  HeartbeatExchange heartbeats_{host_, replicas_, listeners_};
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<ShardHost> ShardHost::create(Dependencies dependencies, ChunkStore& chunk_store, KeyValueStore& store,
                                             StateMachine& state_machine, LoopChannel chunk_store_channel) {
  return std::make_unique<ReplicaHost>(dependencies, chunk_store, store, state_machine, std::move(chunk_store_channel));
}

}  // namespace paldera
