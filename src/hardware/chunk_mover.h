#pragma once

#include "hardware/move_planner.h"
#include "io/clock.h"
#include "io/runtime.h"
#include "manager/manager_service.h"
#include "repair/progress_window.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

// Evacuates, spreads and rebalances chunks while this server is the manager. Its state is soft: the cluster map says
// what is to be evacuated, and the segment tables what is left. It starts no move while a repair runs.
class ChunkMover {
 public:
  static Task<void> run_as_manager(Runtime runtime, ClusterView& view, RpcClient& rpc_client, ShardRouter& router,
                                   ActiveManager& manager);

  ChunkMover(Runtime runtime, ClusterView& view, RpcClient& rpc_client, ShardRouter& router, ActiveManager& manager)
      : runtime_(runtime),
        view_(view),
        rpc_client_(rpc_client),
        clock_(runtime.clock),
        router_(router),
        manager_(manager) {}

 private:
  // The passes over the segments of one server, or over the crowded segments of one shard.
  struct Source {
    bool is_running = false;
    std::uint64_t moved_count = 0;    // In the present pass.
    std::uint64_t blocked_count = 0;  // In the last pass.
    int idle_pass_count = 0;
    TimePoint next_pass_time{};
  };
  Task<void> poll_manager();
  bool is_flash_under_pressure() const;
  void record_progress();
  Task<void> run_pass(ServerId server_id);
  Task<Status> move_shard_chunks(ServerId server_id, ShardId shard_id, TaskGroup& moves, std::uint64_t& blocked_count);
  void start_spreading_passes(bool has_new_map);
  Task<void> run_spreading_pass(ShardId shard_id);
  void finish_pass(Source& source, int max_doublings);
  // Repeats `decide_move` until no repair runs and the disks are not busy.
  Task<std::variant<ChunkMove, NoMove>> wait_for_move(std::function<bool()> is_needed,
                                                      std::function<std::variant<ChunkMove, NoMove>()> decide_move);
  Task<void> run_move(ChunkMove move, Source& source);
  void fill_progress(pb::MoveProgress& progress) const;

  Runtime runtime_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  Clock& clock_;
  ShardRouter& router_;
  ActiveManager& manager_;
  MovePlanner planner_;
  std::map<ServerId, Source> sources_;
  std::map<ShardId, Source> crowded_shards_;
  int spreading_pass_count_ = 0;
  std::uint64_t map_version_ = 0;
  std::uint64_t moved_bytes_ = 0;
  ProgressWindow progress_window_;
  Condition planner_changed_;
  TaskGroup passes_;
};

}  // namespace paldera
