#pragma once

#include <deque>
#include <memory>

#include "io/clock.h"
#include "manager/manager_service.h"
#include "repair/progress_window.h"
#include "repair/repair_scheduler.h"
#include "repair/shard_scanner.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

// Drives the scheduler while this server is the manager, and fills in the repair fields of the site status.
class RepairCoordinator {
 public:
  static Task<void> run_as_manager(Clock& clock, ClusterView& view, RpcClient& rpc_client, ShardRouter& router,
                                   ActiveManager& manager);

  RepairCoordinator(Clock& clock, ClusterView& view, RpcClient& rpc_client, ShardRouter& router,
                    ActiveManager& manager);

 private:
  Task<void> poll_manager();
  Task<void> watch_map();
  Task<void> dispatch_tasks();
  void start_tasks();
  Task<void> run_task(RepairTask task);
  // Returns the time of the next renewal.
  Deadline update_suspension();
  Task<void> send_suspension(ServerId server_id, std::uint32_t max_margin);
  Task<void> send_demotion(RepairDemotion demotion);
  void update_hardware();
  std::vector<ServerHealth> get_server_health() const;
  void record_progress();
  void fill_status(pb::SiteStatus& status);
  void fill_progress(pb::RepairProgress& progress) const;

  ClusterView& view_;
  RpcClient& rpc_client_;
  Clock& clock_;
  ActiveManager& manager_;
  RepairScheduler scheduler_;
  Condition scheduler_changed_;
  std::deque<ShardScanner> scanners_;
  std::uint64_t map_version_ = 0;
  std::vector<std::uint64_t> hardware_signature_;
  TimePoint scan_wait_end_;
  std::uint32_t announced_margin_;  // The workers have been told to suspend the repairs above it.
  Deadline suspension_renewal_time_ = kNoDeadline;
  ProgressWindow progress_window_;
  std::uint64_t initial_repaired_bytes_ = 0;  // When the site was last fully protected.
  std::int64_t rebuild_end_unix_ns_ = 0;
  TaskGroup tasks_;
};

}  // namespace paldera
