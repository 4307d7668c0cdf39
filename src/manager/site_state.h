#pragma once

#include <map>
#include <optional>
#include <vector>

#include "chunkstore/chunk_store.h"
#include "manager/admission/admission_controller.h"
#include "manager/health_tracker.h"
#include "manager/slow_server_tracker.h"
#include "manager/write_rule_tracker.h"
#include "topology/cluster_view.h"

namespace paldera {

// What the manager of one term has learned from heartbeats, and its decisions about health and admission. No I/O.
class SiteState {
 public:
  // `predecessor_id` is the manager that was found silent, or 0.
  SiteState(const ClusterView& view, ServerId predecessor_id, TimePoint now);

  // kUnavailable if the map does not list the server yet, or if the request does not build on the previous one.
  Status record_heartbeat(const pb::SendHeartbeat::Request& request, TimePoint now);
  void record_shard_summary(const pb::ShardSummary& summary, TimePoint now);
  void record_replica_full(bool is_full) { is_replica_full_ = is_full; }
  void record_unreadable_backlogs(std::map<std::string, std::uint64_t> sizes) {
    unreadable_backlog_bytes_ = std::move(sizes);
  }
  // Adds the map, the loads and the shares.
  void fill_response(const pb::SendHeartbeat::Request& request, pb::SendHeartbeat::Response& response, TimePoint now);

  void restore_down_time(ServerId server_id, TimePoint down_time) { health_.restore_down_time(server_id, down_time); }

  // Call it several times per failure timeout.
  void update_health(TimePoint now);
  void update_admission(TimePoint now);

  // False until the live servers have reported. Until then the gates keep the previous manager's shares.
  bool is_warmed_up() const { return is_warmed_up_; }

  // Whether each server that sends heartbeats applies the settings, the role and the refusals that the status reports.
  bool are_write_rules_in_force(TimePoint now);

  // Whether apply_server_changes() would change the view's map.
  bool has_server_changes() const;
  void apply_server_changes(pb::ClusterMap& map) const;
  // Whether `map` has an older format than this program, although each of its servers is running and supports that.
  bool can_raise_format(const pb::ClusterMap& map, TimePoint now) const;
  // The shared configuration of more than half of the site's servers, if the map was not taken from it.
  const pb::ClusterMap* find_new_configuration() const;
  // Beamlines that hold data and are missing from the map.
  std::vector<std::string> list_unrecorded_beamlines() const;

  // Everything except the fields of repair. shards_available must be set.
  void fill_status(pb::SiteStatus& status, bool includes_devices, TimePoint now) const;

  const std::map<ShardId, pb::ShardSummary>& get_shard_summaries() const { return shard_summaries_; }
  const std::map<DeviceId, DeviceStatistics>& get_device_statistics() const { return device_statistics_; }
  const HealthTracker& get_health() const { return health_; }
  AdmissionController& get_admission() { return admission_; }

 private:
  struct ServerReport {
    std::uint64_t incarnation = 0;
    std::uint64_t serial = 0;
    std::uint32_t program_format_version = 0;
    pb::ClusterMap configuration;
    pb::ServerLoad load;
    std::uint64_t load_serial = 0;
    pb::DeviceList device_list;
    std::uint64_t drained_bytes = 0;
    std::uint64_t replication_read_bytes = 0;
    std::uint32_t led_shard_count = 0;
    std::optional<std::int64_t> wall_unix_ns;  // Of the server, at receive_time.
    TimePoint receive_time;
  };

  // A server's entry in the view's map, and the version of the map in which this manager first saw it.
  struct MapEntry {
    std::string serialized_server;
    std::uint64_t version = 0;
    // The same for its devices alone, which are most of its size.
    std::string serialized_devices;
    std::uint64_t devices_version = 0;
    pb::ServerInfo server_without_devices;
  };

  void track_map_changes(TimePoint now);
  void update_slow_servers(TimePoint now);
  void record_devices(const pb::SendHeartbeat::Request& request, ServerReport& report);
  void add_updates(const pb::SendHeartbeat::Request& request, pb::SendHeartbeat::Response& response, TimePoint now);
  void add_map(std::uint64_t known_version, pb::SendHeartbeat::Response& response) const;
  bool is_entry_current(const pb::ServerInfo& server) const;
  // While a server is down, its last report does not undo an operator's declaration that a device is dead.
  static bool is_device_failed(const pb::ServerInfo& server, const pb::DeviceInfo& reported_device);
  SiteUsage compute_usage() const;
  void fill_server_status(pb::SiteStatus& status, bool includes_devices, TimePoint now) const;
  void fill_shard_status(pb::SiteStatus& status) const;

  const ClusterView& view_;
  ServerId predecessor_id_;
  TimePoint start_time_;
  bool is_warmed_up_ = false;
  HealthTracker health_;
  SlowServerTracker slow_servers_;
  AdmissionController admission_;
  WriteRuleTracker write_rules_;
  TimePoint update_ready_time_{};  // When the updates sent so far would have left at their permitted rate.
  TimePoint admission_update_time_{};
  std::map<ServerId, ServerReport> reports_;
  std::uint64_t load_serial_ = 0;
  std::map<ShardId, pb::ShardSummary> shard_summaries_;
  std::map<std::string, std::uint64_t> unreadable_backlog_bytes_;
  bool is_replica_full_ = false;
  std::map<DeviceId, DeviceStatistics> device_statistics_;
  std::map<ServerId, MapEntry> map_entries_;
  std::uint64_t tracked_map_version_ = 0;
};

}  // namespace paldera
