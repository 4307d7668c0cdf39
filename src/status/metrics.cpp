#include "status/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "http/message.h"
#include "status/health.h"
#include "status/space_alerts.h"
#include "topology/write_refusals.h"

namespace paldera {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

using prometheus::Labels;

class MetricSet {
 public:
  explicit MetricSet(const std::string& site_name) : common_labels_{{"site", site_name}} {}

  void add_gauge(const std::string& name, const std::string& help, auto value, const Labels& labels = {}) {
    add_metric(prometheus::BuildGauge(), name, help, labels).Set(static_cast<double>(value));
  }
  void add_counter(const std::string& name, const std::string& help, auto value, const Labels& labels = {}) {
    add_metric(prometheus::BuildCounter(), name, help, labels).Increment(static_cast<double>(value));
  }
  std::string format_text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  template <typename Metric>
  Metric& add_metric(prometheus::detail::Builder<Metric> builder, const std::string& name, const std::string& help,
                     const Labels& labels) {
    return builder.Name("paldera_" + name).Help(help).Labels(common_labels_).Register(registry_).Add(labels);
  }

  Labels common_labels_;
  prometheus::Registry registry_;
};

// Prometheus rejects a whole scrape if one label value is not UTF-8.
std::string encode_label(std::string_view bytes) { return http::encode_percent(bytes, "/:"); }

void add_condition_metrics(MetricSet& metrics, const pb::SiteStatus& status) {
  metrics.add_gauge("health", "0: ok; 1: warning; 2: critical.", static_cast<int>(assess_health(status).severity));
  for (const HealthCondition& condition : list_health_conditions()) {
    metrics.add_gauge(
        "health_condition", "1 while the condition holds.", !condition.describe(status).empty(),
        {{"condition", std::string(condition.name)}, {"severity", std::string(get_severity_name(condition.severity))}});
  }
}

void add_writer_metrics(MetricSet& metrics, const pb::SiteStatus& status) {
  metrics.add_gauge("longest_stall_seconds", "Of any writer in the last hour.", status.stalls().longest_seconds());
  metrics.add_gauge("close_p99_seconds", "Of the last 20 s; NaN without closes.",
                    status.has_close_p99_seconds() ? status.close_p99_seconds() : std::nan(""));
}

void add_health_metrics(MetricSet& metrics, const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  metrics.add_gauge("servers_up", "Servers that are up or reconciling.", status.servers_up());
  metrics.add_gauge("servers", "Servers of the site.", status.servers_total());
  metrics.add_gauge("shards_available", "Shards whose leader answered.", status.shards_available());
  metrics.add_gauge("shards", "Shards of the site.", status.shards_total());
  metrics.add_gauge("failed_devices", "Failed devices of the site.", status.failed_device_count());
  metrics.add_gauge("slow_devices", "Slow devices of the site.", status.slow_device_count());
  metrics.add_gauge("degraded_segments", "Segments with an unavailable chunk.", status.degraded_segment_count());
  std::map<int, std::uint64_t> counts(status.segments_by_margin().begin(), status.segments_by_margin().end());
  for (int margin = 0; margin <= static_cast<int>(settings.parity_chunk_count()); ++margin) counts.try_emplace(margin);
  for (const auto& [margin, count] : counts) {
    metrics.add_gauge("segments", "Segments by the number of further chunks that they can lose.", count,
                      {{"margin", std::to_string(margin)}});
  }
  metrics.add_gauge("diverged_datasets", "Datasets whose histories differ between the sites.",
                    status.diverged_dataset_count());
  metrics.add_gauge("held_back_datasets", "Datasets whose replication keeps failing.",
                    status.held_back_datasets_size());
  const SpaceAlerts alerts = collect_space_alerts(status);
  metrics.add_gauge("quarantined_chunks", "Chunks that no record of their shard explains.",
                    alerts.quarantined_chunk_count);
  metrics.add_gauge("quarantined_bytes", "Raw bytes of the quarantined chunks.", alerts.quarantined_bytes);
  metrics.add_gauge("full_state_directories", "Servers whose state directory is full.",
                    alerts.full_server_names.size());
  std::uint64_t set_aside_store_count = 0;
  std::uint64_t store_damage_count = 0;
  for (const pb::ServerStatus& server : status.servers()) {
    set_aside_store_count += server.load().set_aside_store_count();
    store_damage_count += server.load().store_damage_count();
  }
  metrics.add_gauge("set_aside_stores", "Damaged metadata stores that are being replaced.", set_aside_store_count);
  metrics.add_gauge("store_damage_events", "Damaged metadata stores and diverged replicas since the servers started.",
                    store_damage_count);
  const pb::RepairProgress& repair = status.repair();
  metrics.add_gauge("lost_segments", "Segments with fewer than k available chunks.", repair.lost_segment_count());
  metrics.add_gauge("repair_blocked_segments", "Segments for whose rebuilt chunk no server has space.",
                    repair.blocked_segment_count());
  metrics.add_gauge("repair_remaining_bytes", "Raw bytes to rebuild.", repair.remaining_bytes());
  metrics.add_gauge("repair_bytes_per_second", "Rebuild rate in raw bytes.", repair.bytes_per_second());
  metrics.add_gauge("repair_remaining_seconds", "Estimated duration of the rebuild.", repair.remaining_seconds());
}

void add_domain_metrics(MetricSet& metrics, const pb::DomainStatus& domains) {
  const std::string help = "Disks that may fail together with any one host or rack without a loss of data.";
  if (domains.has_disks_after_host_loss()) {
    metrics.add_gauge("survivable_disks", help, domains.disks_after_host_loss(), {{"domain", "host"}});
  }
  if (domains.has_disks_after_rack_loss()) {
    metrics.add_gauge("survivable_disks", help, domains.disks_after_rack_loss(), {{"domain", "rack"}});
  }
  metrics.add_gauge("too_few_hosts", "1 if the site cannot survive the loss of a host and two disks.",
                    domains.has_too_few_hosts());
  metrics.add_gauge("crowded_segments", "Segments with too many chunks in a host or rack.",
                    domains.crowded_segment_count());
  metrics.add_gauge("crowded_shards", "Shards with too many copies in a host or rack.", domains.crowded_shard_count());
  metrics.add_gauge("etcd_crowded", "1 if a host or rack has too many etcd members.", domains.is_etcd_crowded());
}

void add_change_metrics(MetricSet& metrics, const pb::SiteStatus& status) {
  const auto count_servers = [&](pb::ServerMode mode) {
    return std::ranges::count(status.servers(), mode, &pb::ServerStatus::mode);
  };
  metrics.add_gauge("servers_in_maintenance", "Servers in maintenance.", count_servers(pb::SERVER_MODE_MAINTENANCE));
  metrics.add_gauge("servers_evacuating", "Servers that are being evacuated.",
                    count_servers(pb::SERVER_MODE_EVACUATING));
  const pb::MoveProgress& moves = status.moves();
  metrics.add_gauge("evacuation_remaining_bytes", "Raw bytes on evacuating devices.",
                    moves.evacuation_remaining_bytes());
  metrics.add_gauge("evacuation_blocked_chunks", "Chunks for which no disk has space.", moves.blocked_chunk_count());
  metrics.add_gauge("rebalancing_remaining_bytes", "Estimated raw bytes to move.", moves.rebalancing_remaining_bytes());
  metrics.add_gauge("move_bytes_per_second", "Rate of evacuation and rebalancing in raw bytes.",
                    moves.bytes_per_second());
  metrics.add_gauge("secret_rotating", "1 while a second cluster secret is accepted.",
                    !status.secret().other_generations().empty());
}

void add_flow_metrics(MetricSet& metrics, const pb::SiteStatus& status) {
  metrics.add_gauge("ingest_bytes_per_second", "Admitted user data.", status.ingest_bytes_per_second());
  metrics.add_gauge("drain_bytes_per_second", "User data that leaves flash.", status.drain_bytes_per_second());
  metrics.add_gauge("replication_bytes_per_second", "User data that becomes remote-safe.",
                    status.replication_bytes_per_second());
  metrics.add_gauge("flash_used_ratio", "Undrained share of the flash tier.", status.flash_used_fraction());
  metrics.add_gauge("capacity_used_ratio", "Used share of the capacity tier.", status.capacity_used_fraction());
  metrics.add_gauge("backlog_limit_bytes", "Limit of the backlog; 0 if there is none.", status.backlog_limit_bytes());
  metrics.add_gauge("time_to_flash_full_seconds", "+Inf if flash is not filling.",
                    status.has_seconds_until_flash_full() ? status.seconds_until_flash_full() : kInfinity);
  metrics.add_gauge("time_to_capacity_full_seconds", "With undrained data; +Inf if the capacity tier is not filling.",
                    status.has_seconds_until_capacity_full() ? status.seconds_until_capacity_full() : kInfinity);
  // A sum that lacks a shard would look like progress.
  if (status.shards_available() == status.shards_total()) {
    metrics.add_gauge("undrained_bytes", "User data on flash only.", status.undrained_bytes());
    metrics.add_gauge("staged_bytes", "User data in staging datasets, at this site only.", status.staged_bytes());
    metrics.add_gauge("oldest_staged_age_seconds", "0 without staged files.", status.oldest_staged_age_seconds());
    metrics.add_gauge("dead_bytes", "Stored user data that no file or draft references.", status.dead_bytes());
    metrics.add_counter("relocated_bytes_total", "User data that was moved to other segments.",
                        status.relocated_bytes(), {});
  }
  // A replica site cannot know what the primary has saved.
  if (status.shards_available() == status.shards_total() && status.role() != pb::SITE_ROLE_REPLICA) {
    metrics.add_gauge("backlog_bytes", "User data that is not remote-safe.", status.backlog_bytes());
    metrics.add_gauge("backlog_events", "Events that are not remote-safe.", status.backlog_event_count());
    metrics.add_gauge("time_to_backlog_full_seconds", "+Inf if the backlog is not growing.",
                      status.has_seconds_until_backlog_full() ? status.seconds_until_backlog_full() : kInfinity);
  }
  for (const char* cause :
       {"flash", "capacity", "backlog", kUnreadableBacklogCause, "state", "servers", "fenced", "switching"}) {
    const bool is_cause = status.admission_cause() == cause;
    metrics.add_gauge("admission_throttled", "1 if ingest is paced for this cause.",
                      is_cause && status.admission() == pb::ADMISSION_STATE_THROTTLED, {{"cause", cause}});
    metrics.add_gauge("admission_refusing", "1 if new files are refused for this cause.",
                      is_cause && status.admission() == pb::ADMISSION_STATE_REFUSING, {{"cause", cause}});
  }
}

void add_beamline_metrics(MetricSet& metrics, const pb::BeamlineStatus& beamline) {
  if (beamline.name().empty()) return;
  const Labels labels{{"beamline", encode_label(beamline.name())}};
  metrics.add_gauge("beamline_ingest_bytes_per_second", "Admitted user data.", beamline.admitted_bytes_per_second(),
                    labels);
  metrics.add_gauge("beamline_size_bytes", "Stored user data.", beamline.size_bytes(), labels);
  metrics.add_gauge("beamline_files", "Stored files.", beamline.file_count(), labels);
  metrics.add_gauge("beamline_throttled", "1 if its ingest is paced.", beamline.is_throttled(), labels);
  metrics.add_gauge("beamline_stall_seconds", "The stall in progress.", beamline.stalls().ongoing_seconds(), labels);
  metrics.add_gauge("beamline_longest_stall_seconds", "In the last hour.", beamline.stalls().longest_seconds(), labels);
  metrics.add_gauge("beamline_over_quota", "1 if it has reached its quota.", beamline.is_over_quota(), labels);
}

void add_device_counters(MetricSet& metrics, const DeviceStatistics& statistics, const Labels& labels) {
  metrics.add_gauge("device_used_bytes", "Raw bytes in use.", statistics.used_bytes, labels);
  metrics.add_gauge("device_busy_ratio", "Share of the time with I/O in progress.", statistics.busy_fraction, labels);
  for (const auto& [operation, byte_count] : {std::pair{"client_read", statistics.client_read_bytes},
                                              {"replication_read", statistics.replication_read_bytes},
                                              {"repair_read", statistics.repair_read_bytes},
                                              {"scrub_read", statistics.scrub_read_bytes},
                                              {"repair_write", statistics.repair_write_bytes},
                                              {"drain_write", statistics.drain_write_bytes}}) {
    Labels operation_labels = labels;
    operation_labels["operation"] = operation;
    metrics.add_counter("device_io_bytes_total", "Raw bytes since the server started.", byte_count, operation_labels);
  }
}

void add_device_metrics(MetricSet& metrics, const ChunkStore& chunk_store) {
  const std::vector<DeviceStatistics> statistics = chunk_store.get_device_statistics();
  // A device is named by its position in the configuration, which is stable and discloses no path.
  std::map<std::string, int> device_counts;
  for (const pb::DeviceInfo& device : chunk_store.get_devices()) {
    const std::string tier = device.tier() == pb::TIER_FLASH ? "flash" : "capacity";
    const Labels labels{{"tier", tier}, {"index", std::to_string(device_counts[tier]++)}};
    metrics.add_gauge("device_failed", "1 if the device has failed.", device.is_failed(), labels);
    metrics.add_gauge("device_slow", "1 if the device is slow.", device.is_slow(), labels);
    metrics.add_gauge("device_size_bytes", "Raw size.", device.size_bytes(), labels);
    const auto found = std::ranges::find(statistics, DeviceId{device.device_id()}, &DeviceStatistics::device_id);
    if (found != statistics.end() && !device.is_failed()) add_device_counters(metrics, *found, labels);
  }
}

}  // namespace

std::string format_metrics(const pb::SiteStatus* status, const pb::SiteSettings& settings,
                           const ChunkStore& chunk_store) {
  MetricSet metrics(encode_label(settings.site_name()));
  metrics.add_gauge("manager_reachable", "1 if the site's manager answered this server.", status != nullptr);
  if (status != nullptr) {
    add_condition_metrics(metrics, *status);
    add_writer_metrics(metrics, *status);
    add_health_metrics(metrics, *status, settings);
    add_domain_metrics(metrics, status->domains());
    add_change_metrics(metrics, *status);
    add_flow_metrics(metrics, *status);
    for (const pb::BeamlineStatus& beamline : status->beamlines()) add_beamline_metrics(metrics, beamline);
  }
  add_device_metrics(metrics, chunk_store);
  return metrics.format_text();
}

std::string format_process_metrics(ClusterView& view, RpcServer& rpc_server, const ProcessUsage& usage) {
  MetricSet metrics(encode_label(view.get_settings().site_name()));
  metrics.add_counter("process_cpu_seconds_total", "CPU time of all threads.", to_seconds(usage.process_cpu_time));
  metrics.add_counter("event_loop_cpu_seconds_total", "CPU time of the thread that runs the services.",
                      to_seconds(usage.thread_cpu_time));
  metrics.add_gauge("process_resident_bytes", "Resident memory.", usage.resident_bytes);
  metrics.add_gauge("heap_used_bytes", "Memory that is allocated and not yet freed.", usage.heap.used_bytes);
  metrics.add_gauge("heap_free_bytes", "Freed memory that the allocator has not returned to the kernel.",
                    usage.heap.free_bytes);
  metrics.add_gauge("process_sockets", "Open connections and listeners.", usage.socket_count);
  metrics.add_gauge("cluster_map_bytes", "Size of the serialized cluster map.", view.get_map().ByteSizeLong());
  metrics.add_gauge("cluster_map_version", "Version of the cluster map.", view.get_map().version());
  for (const auto& [name, count] : rpc_server.get_call_counts()) {
    metrics.add_counter("calls_total", "Calls received over the native protocol.", count,
                        {{"method", name.substr(name.rfind('.') + 1)}});
  }
  return metrics.format_text();
}

}  // namespace paldera
