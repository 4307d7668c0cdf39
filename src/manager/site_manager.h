#pragma once

#include <functional>
#include <vector>

#include "io/clock.h"
#include "manager/down_times.h"
#include "manager/election.h"
#include "manager/manager_service.h"
#include "manager/site_history.h"
#include "manager/site_state.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

using ManagerTask = std::function<Task<void>(ActiveManager&)>;

// One term of this server as the manager: the tasks around a SiteState. Destroying it ends them.
class SiteManager final : public ActiveManager {
 public:
  SiteManager(Clock& clock, ServerId server_id, ClusterView& view, KeyRing& key_ring, ShardRouter& router,
              MapStore& map_store, KeyStore& key_store, Election& election, SiteHistory& history,
              const DownTimes& down_times, const std::vector<ManagerTask>& manager_tasks);
  ~SiteManager() override;

  const std::map<ShardId, pb::ShardSummary>& get_shard_summaries() const override;
  const std::map<DeviceId, DeviceStatistics>& get_device_statistics() const override;
  Duration get_down_duration(ServerId server_id) const override;
  void record_peer_contact(const pb::PeerContact& contact) override { recorder_.record_peer_contact(contact); }
  void record_unreadable_backlogs(std::map<std::string, std::uint64_t> sizes) override {
    state_.record_unreadable_backlogs(std::move(sizes));
  }
  void record_replica_full(bool is_full) override { state_.record_replica_full(is_full); }
  void add_status_source(std::function<void(pb::SiteStatus&)> function) override;

  std::int64_t get_term() const { return term_; }
  Result<pb::SendHeartbeat::Response> handle_heartbeat(const pb::SendHeartbeat::Request& request);
  // Completes with a status whose shard summaries were read after this call, or with kNotLeader when the term ends.
  // The task may outlive this object.
  Task<Result<pb::SiteStatus>> request_status(pb::GetManagerStatus::Request options);

 private:
  struct StatusRequest {
    pb::GetManagerStatus::Request options;
    Promise<Result<pb::SiteStatus>> promise;
  };

  Task<void> run_decision_loop();
  Task<void> run_map_loop();
  Task<void> run_depth_loop();
  Task<void> run_coordinator_check_loop();
  Task<void> run_status_loop();
  Task<void> run_history_loop();

  Task<Status> store_map_changes();
  Task<Status> adopt_configuration(pb::ClusterMap configuration);
  // Returns the fields of a status that come from the leaders' answers alone.
  Task<pb::SiteStatus> refresh_shard_summaries();

  // Without what needs the shards' answers or the history.
  void fill_present_status(pb::SiteStatus& status, bool includes_devices);
  void request_heartbeats(bool only_silent_servers);
  void log_server_changes();
  Deadline get_deadline(int failure_timeout_count) const;

  Clock& clock_;
  ServerId server_id_;
  ClusterView& view_;
  KeyRing& key_ring_;
  ShardRouter& router_;
  MapStore& map_store_;
  KeyStore& key_store_;
  Election& election_;
  const std::int64_t term_;

  SiteState state_;
  const SiteHistory& history_;
  HistoryRecorder recorder_;
  TimePoint coordinator_response_time_;
  std::uint64_t newest_reported_map_version_ = 0;
  std::map<ServerId, std::pair<pb::ServerState, bool>> logged_states_;  // With is_slow.
  std::vector<std::function<void(pb::SiteStatus&)>> status_sources_;
  std::vector<StatusRequest> status_requests_;
  Condition status_requested_;
  Condition decision_due_;
  Condition map_check_due_;
  TaskGroup probes_;
  TaskGroup tasks_;
};

}  // namespace paldera
