#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/clock.h"
#include "proto/replication.pb.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// ReplicationStatusService runs at the leader of this shard.
inline constexpr ShardId kReplicationStatusShardId{0};
// The bytes that all datasets together keep queued beyond the target delay of their TransferWindows, on slow links.
inline constexpr double kSiteAllowanceBytes = 12 * kMiB;

// Multiplies all allowances at a site that replicates at this rate. It is 1 on slow links.
double compute_allowance_factor(double site_bytes_per_second);

// One server's part in sharing the WAN links between datasets. It weighs the datasets that it replicates, exchanges the
// sum with ReplicationStatusService, and divides a site-wide allowance of queued bytes by weight.
class LinkShares {
 public:
  LinkShares(Clock& clock, ServerId server_id, ClusterView& view, ShardRouter& router);

  // Call it whenever the dataset has bytes to transfer.
  double claim_allowance_bytes(const std::string& dataset_path);
  double get_allowance_factor() const { return compute_allowance_factor(status_service_.site_bytes_per_second()); }
  // For a transfer that has succeeded.
  void record_transferred_bytes(std::uint64_t size_bytes);
  bool has_priority(const std::string& dataset_path) const { return get_weight(dataset_path) > 1; }
  void record_transfer_latency(Duration latency);
  // The lowest latency of this server's recent transfers, or zero without any. Those that a cut link delays are higher.
  Duration get_transfer_latency() const;
  // A user reads the dataset at this site.
  void record_read(std::string_view dataset_path);
  // Returns true if the dataset was not already held back at this sequence number.
  bool record_failure(const std::string& dataset_path, std::uint64_t next_sequence, const Error& error);
  // The dataset replicates, except for the bytes of `file_id`. It is reported like one that is held back.
  void record_missing_file(const std::string& dataset_path, std::uint64_t file_id, const Error& error);
  // Call it whenever the primary lists the dataset's backlog. It is ignored unless the dataset is held back.
  void record_backlog(const pb::Dataset& dataset);
  // Unset unless the dataset is held back.
  std::optional<ErrorCode> find_failure_code(const std::string& dataset_path) const;
  void record_success(const std::string& dataset_path) { failures_.erase(dataset_path); }

 private:
  struct Failure {
    pb::HeldBackDataset dataset;
    std::optional<ErrorCode> code;  // Unset for a missing file.
    std::uint64_t backlog_bytes = 0;
    bool is_diverged = false;  // At the primary.
    TimePoint first_time;
    TimePoint last_time;
  };

  Task<void> report_replication();
  void add_unreadable_backlogs(pb::ReportReplication::Request& request) const;
  void forget_old_entries();
  double get_recent_bytes() const;
  double get_weight(const std::string& dataset_path) const;

  ServerId server_id_;
  ClusterView& view_;
  Clock& clock_;
  ShardRouter& router_;
  std::map<std::string, TimePoint> claim_times_;
  std::map<std::string, TimePoint, std::less<>> read_times_;
  std::map<std::string, Failure> failures_;
  std::map<TimePoint, Duration> min_latencies_;  // By the second in which the transfers ended.
  double own_weight_ = 0;
  double recent_bytes_ = 0;  // Decays exponentially from last_transfer_time_ on.
  TimePoint last_transfer_time_{};
  pb::ReportReplication::Response status_service_;
  Condition became_active_;
  TaskGroup tasks_;
};

}  // namespace paldera
