#include <map>

#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/held_back_dataset.h"
#include "cli/site_operator.h"
#include "status/health.h"
#include "status/planned_changes.h"
#include "status/space_alerts.h"
#include "status/status_text.h"

namespace paldera {
namespace {

std::map<int, std::uint64_t> sort_margins(const pb::SiteStatus& status) {
  return {status.segments_by_margin().begin(), status.segments_by_margin().end()};
}

std::string get_admission_name(const pb::SiteStatus& status) {
  return format_enum_name(pb::AdmissionState_Name(status.admission()), "ADMISSION_STATE_");
}

std::string get_role_name(const pb::SiteStatus& status) {
  return format_enum_name(pb::SiteRole_Name(status.role()), "SITE_ROLE_");
}

std::string get_state_name(const pb::ServerStatus& server) {
  return format_enum_name(pb::ServerState_Name(server.state()), "SERVER_STATE_");
}

template <typename T>
std::optional<T> make_optional_if(bool has_value, T value) {
  return has_value ? std::optional(value) : std::nullopt;
}

// A replica site cannot know what the primary has saved.
std::optional<std::uint64_t> get_backlog_total(const pb::SiteStatus& status, std::uint64_t total) {
  return status.role() == pb::SITE_ROLE_REPLICA ? std::nullopt : get_shard_total(status, total);
}

std::string format_backlog(const pb::SiteStatus& status) {
  if (status.role() == pb::SITE_ROLE_REPLICA) return describe_peer_backlog(status);
  std::string backlog = fmt::format("{}, replicating at {}", format_shard_total(status, status.backlog_bytes()),
                                    format_rate(status.replication_bytes_per_second()));
  if (status.seconds_until_backlog_cleared() > 0) {
    backlog += ", cleared in " + format_seconds(status.seconds_until_backlog_cleared());
  }
  return backlog;
}

JsonObject describe_repair(const pb::RepairProgress& repair) {
  return JsonObject()
      .add_number("remaining_bytes", repair.remaining_bytes())
      .add_number("repaired_bytes", repair.repaired_bytes())
      .add_number("bytes_per_second", repair.bytes_per_second())
      .add_number("remaining_seconds", repair.remaining_seconds())
      .add_number("running_count", repair.running_count())
      .add_number("blocked_segment_count", repair.blocked_segment_count())
      .add_number("lost_segment_count", repair.lost_segment_count())
      .add_number("unexamined_shard_count", repair.unexamined_shard_count());
}

JsonObject describe_moves(const pb::MoveProgress& moves) {
  return JsonObject()
      .add_number("evacuation_remaining_bytes", moves.evacuation_remaining_bytes())
      .add_number("rebalancing_remaining_bytes", moves.rebalancing_remaining_bytes())
      .add_number("moved_bytes", moves.moved_bytes())
      .add_number("bytes_per_second", moves.bytes_per_second())
      .add_number("running_count", moves.running_count())
      .add_number("blocked_chunk_count", moves.blocked_chunk_count())
      .add_boolean("rebalancing_paused", moves.is_rebalancing_paused())
      .add_string("wait_cause", moves.wait_cause());
}

JsonObject describe_domains(const pb::DomainStatus& domains) {
  return JsonObject()
      .add_number("host_count", domains.host_count())
      .add_number("rack_count", domains.rack_count())
      .add_boolean("too_few_hosts", domains.has_too_few_hosts())
      .add_number("disks_after_host_loss",
                  make_optional_if(domains.has_disks_after_host_loss(), domains.disks_after_host_loss()))
      .add_number("disks_after_rack_loss",
                  make_optional_if(domains.has_disks_after_rack_loss(), domains.disks_after_rack_loss()))
      .add_number("etcd_members_after_host_loss",
                  make_optional_if(domains.has_etcd_members_after_host_loss(), domains.etcd_members_after_host_loss()))
      .add_number("etcd_members_after_rack_loss",
                  make_optional_if(domains.has_etcd_members_after_rack_loss(), domains.etcd_members_after_rack_loss()))
      .add_number("crowded_segment_count", domains.crowded_segment_count())
      .add_number("crowded_shard_count", domains.crowded_shard_count())
      .add_boolean("etcd_crowded", domains.is_etcd_crowded());
}

JsonObject describe_secret(const pb::SecretStatus& secret) {
  return JsonObject()
      .add_number("generation", secret.current_generation())
      .add_boolean("rotating", !secret.other_generations().empty())
      .add_number("previous_key_count", secret.previous_key_count());
}

JsonObject describe_stall_summary(const pb::StallSummary& stalls) {
  return JsonObject()
      .add_number("longest_seconds", stalls.longest_seconds())
      .add_number("ongoing_seconds", stalls.ongoing_seconds());
}

JsonObject describe_peer(const pb::SiteStatus& status) {
  const pb::PeerContact& contact = status.peer().last_contact();
  JsonObject json;
  json.add_string("name", status.peer().name())
      .add_boolean("unreachable", status.peer().is_unreachable())
      .add_number("last_known_backlog_bytes",
                  make_optional_if(contact.has_backlog(), contact.backlog().backlog_bytes()));
  return contact.unix_ns() == 0 ? json.add_null("last_contact")
                                : json.add_string("last_contact", format_unix_time(contact.unix_ns()));
}

JsonObject describe_finding(const HealthFinding& finding) {
  return JsonObject()
      .add_string("condition", finding.condition->name)
      .add_string("severity", get_severity_name(finding.condition->severity))
      .add_string("text", finding.text);
}

JsonObject describe_beamline(const pb::BeamlineStatus& beamline) {
  return JsonObject()
      .add_string("name", beamline.name())
      .add_number("size_bytes", beamline.size_bytes())
      .add_number("file_count", beamline.file_count())
      .add_number("quota_bytes", make_optional_if(beamline.quota_bytes() > 0, beamline.quota_bytes()))
      .add_number("guaranteed_bytes_per_second",
                  make_optional_if(beamline.guaranteed_bytes_per_second() > 0, beamline.guaranteed_bytes_per_second()))
      .add_number("admitted_bytes_per_second", beamline.admitted_bytes_per_second())
      .add_number("share_bytes_per_second",
                  make_optional_if(beamline.has_share_bytes_per_second(), beamline.share_bytes_per_second()))
      .add_object("stalls", describe_stall_summary(beamline.stalls()))
      .add_boolean("throttled", beamline.is_throttled())
      .add_boolean("over_quota", beamline.is_over_quota());
}

JsonObject describe_proposal(const pb::ProposalStatus& proposal) {
  return JsonObject()
      .add_string("path", proposal.path())
      .add_number("size_bytes", proposal.size_bytes())
      .add_number("quota_bytes", proposal.quota_bytes())
      .add_boolean("over_quota", proposal.is_over_quota());
}

JsonObject describe_device(const pb::DeviceStatus& device) {
  const pb::DeviceCounters& counters = device.counters();
  return JsonObject()
      .add_string("id", fmt::format("{}", DeviceId{device.info().device_id()}))
      .add_string("path", device.info().path())
      .add_string("tier", format_enum_name(pb::Tier_Name(device.info().tier()), "TIER_"))
      .add_boolean("failed", device.info().is_failed())
      .add_boolean("slow", device.info().is_slow())
      .add_number("size_bytes", device.info().size_bytes())
      .add_number("used_bytes", counters.used_bytes())
      .add_number("chunk_count", counters.chunk_count())
      .add_boolean("evacuating", device.is_evacuating())
      .add_number("client_read_bytes", counters.client_read_bytes())
      .add_number("repair_read_bytes", counters.repair_read_bytes())
      .add_number("repair_write_bytes", counters.repair_write_bytes())
      .add_number("drain_write_bytes", counters.drain_write_bytes())
      .add_number("replication_read_bytes", counters.replication_read_bytes())
      .add_number("scrub_read_bytes", counters.scrub_read_bytes())
      .add_number("busy_fraction", counters.busy_fraction());
}

template <typename Messages, typename Describer>
std::vector<JsonObject> describe_each(const Messages& messages, Describer describe) {
  std::vector<JsonObject> objects;
  for (const auto& message : messages) objects.push_back(describe(message));
  return objects;
}

JsonObject describe_server(const pb::ServerStatus& server) {
  JsonObject json;
  json.add_string("name", server.name())
      .add_string("state", get_state_name(server))
      .add_string("mode", get_mode_name(server.mode()))
      .add_boolean("slow", server.is_slow())
      .add_boolean("state_directory_full", server.load().is_state_directory_full())
      .add_number("set_aside_store_count", server.load().set_aside_store_count())
      .add_number("store_damage_count", server.load().store_damage_count())
      .add_number("led_shard_count", server.led_shard_count())
      .add_number("failed_device_count", server.failed_device_count());
  server.rack().empty() ? json.add_null("rack") : json.add_string("rack", server.rack());
  if (!server.devices().empty()) json.add_array("devices", describe_each(server.devices(), describe_device));
  return json;
}

JsonObject describe_status(const pb::SiteStatus& status, const Health& health) {
  const SpaceAlerts alerts = collect_space_alerts(status);
  JsonObject margins;
  for (const auto& [margin, count] : sort_margins(status)) margins.add_number(std::to_string(margin), count);
  return JsonObject()
      .add_string("site", status.site_name())
      .add_string("role", get_role_name(status))
      .add_string("manager", status.manager_name())
      .add_number("format_version", status.format_version())
      .add_string("measured_at", format_unix_time(status.measured_unix_ns()))
      .add_string("health", get_severity_name(health.severity))
      .add_array("findings", describe_each(health.findings, describe_finding))
      .add_object("stalls", describe_stall_summary(status.stalls()))
      .add_number("close_p99_seconds", make_optional_if(status.has_close_p99_seconds(), status.close_p99_seconds()))
      .add_boolean("purges_suspended", status.are_purges_suspended())
      .add_number("servers_up", status.servers_up())
      .add_number("servers_reconciling", status.servers_reconciling())
      .add_number("servers_total", status.servers_total())
      .add_number("shards_available", status.shards_available())
      .add_number("shards_total", status.shards_total())
      .add_number("failed_device_count", status.failed_device_count())
      .add_number("slow_device_count", status.slow_device_count())
      .add_object("segments_by_margin", margins)
      .add_number("degraded_segment_count", status.degraded_segment_count())
      .add_number("quarantined_chunk_count", alerts.quarantined_chunk_count)
      .add_number("quarantined_bytes", alerts.quarantined_bytes)
      .add_number("full_state_directory_count", alerts.full_server_names.size())
      .add_number("flash_used_fraction", status.flash_used_fraction())
      .add_number("capacity_used_fraction", status.capacity_used_fraction())
      .add_number("capacity_committed_fraction", status.capacity_committed_fraction())
      .add_number("seconds_until_capacity_full",
                  make_optional_if(status.has_seconds_until_capacity_full(), status.seconds_until_capacity_full()))
      .add_number("undrained_bytes", get_shard_total(status, status.undrained_bytes()))
      .add_number("staged_bytes", get_shard_total(status, status.staged_bytes()))
      .add_number("staged_file_count", get_shard_total(status, status.staged_file_count()))
      .add_number("oldest_staged_age_seconds",
                  make_optional_if(status.staged_file_count() > 0, status.oldest_staged_age_seconds()))
      .add_number("drained_bytes", status.drained_bytes())
      .add_number("dead_bytes", get_shard_total(status, status.dead_bytes()))
      .add_number("relocated_bytes", get_shard_total(status, status.relocated_bytes()))
      .add_number("backlog_bytes", get_backlog_total(status, status.backlog_bytes()))
      .add_number("backlog_event_count", get_backlog_total(status, status.backlog_event_count()))
      .add_number("backlog_limit_bytes",
                  make_optional_if(status.backlog_limit_bytes() > 0, status.backlog_limit_bytes()))
      .add_string("admission", get_admission_name(status))
      .add_string("admission_cause", status.admission_cause())
      .add_number("permitted_bytes_per_second",
                  make_optional_if(status.has_permitted_bytes_per_second(), status.permitted_bytes_per_second()))
      .add_number("ingest_bytes_per_second", status.ingest_bytes_per_second())
      .add_number("drain_bytes_per_second", status.drain_bytes_per_second())
      .add_number("replication_bytes_per_second", status.replication_bytes_per_second())
      .add_number("seconds_until_throttling",
                  make_optional_if(status.has_seconds_until_throttling(), status.seconds_until_throttling()))
      .add_number("seconds_until_backlog_cleared",
                  make_optional_if(status.has_seconds_until_backlog_cleared() && status.role() != pb::SITE_ROLE_REPLICA,
                                   status.seconds_until_backlog_cleared()))
      .add_object("repair", describe_repair(status.repair()))
      .add_object("domains", describe_domains(status.domains()))
      .add_object("moves", describe_moves(status.moves()))
      .add_object("secret", describe_secret(status.secret()))
      .add_number("history_wait_seconds",
                  make_optional_if(status.has_history_wait_seconds(), status.history_wait_seconds()))
      .add_number("diverged_dataset_count", status.diverged_dataset_count())
      .add_array("held_back_datasets", describe_each(status.held_back_datasets(), describe_held_back_dataset))
      .add_array("beamlines", describe_each(status.beamlines(), describe_beamline))
      .add_array("proposals", describe_each(status.proposals(), describe_proposal))
      .add_array("servers", describe_each(status.servers(), describe_server));
}

void append_health(std::string& text, const Health& health) {
  append_report_line(text, "Health", get_severity_name(health.severity));
  for (const HealthFinding& finding : health.findings) {
    append_report_line(text, finding.condition->severity == Severity::kCritical ? "ALERT" : "Warning",
                       escape_control_characters(finding.text));
  }
}

void append_protection(std::string& text, const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  append_report_line(text, "Servers", fmt::format("{} of {} up", status.servers_up(), status.servers_total()));
  append_report_line(text, "Devices",
                     fmt::format("{} failed, {} slow", status.failed_device_count(), status.slow_device_count()));
  append_report_line(text, "Shards",
                     fmt::format("{} of {} available", status.shards_available(), status.shards_total()));
  std::string segments = fmt::format("{} degraded", status.degraded_segment_count());
  for (const auto& [margin, count] : sort_margins(status)) segments += fmt::format(", {} at margin {}", count, margin);
  append_report_line(text, "Segments", segments);
  append_report_line(text, "Survives", describe_survival(status.domains()));
  for (const std::string& line : describe_rebuild(status, settings)) append_report_line(text, "Rebuild", line);
}

void append_usage(std::string& text, const pb::SiteStatus& status) {
  append_report_line(
      text, "Flash",
      fmt::format("{:.1f}% used, {} undrained, draining at {}", 100 * status.flash_used_fraction(),
                  format_shard_total(status, status.undrained_bytes()), format_rate(status.drain_bytes_per_second())));
  append_report_line(text, "Capacity tier",
                     fmt::format("{:.1f}% used, {} dead", 100 * status.capacity_used_fraction(),
                                 format_shard_total(status, status.dead_bytes())));
  if (status.has_seconds_until_capacity_full()) {
    append_report_line(text, "", "full in " + format_seconds(status.seconds_until_capacity_full()));
  }
  if (status.staged_file_count() > 0) append_report_line(text, "Staged", describe_staged_files(status));
  append_report_line(text, "Replication backlog", format_backlog(status));
  std::string admission = get_admission_name(status);
  if (!status.admission_cause().empty()) admission += " by " + status.admission_cause();
  admission += ", ingest at " + format_rate(status.ingest_bytes_per_second());
  if (status.has_close_p99_seconds()) admission += ", close p99 " + format_latency(status.close_p99_seconds());
  append_report_line(text, "Admission", admission);
  for (const pb::BeamlineStatus& beamline : status.beamlines()) {
    std::string share =
        beamline.has_share_bytes_per_second() ? " of a share of " + format_rate(beamline.share_bytes_per_second()) : "";
    if (beamline.guaranteed_bytes_per_second() > 0) {
      share += ", guaranteed " + format_rate(static_cast<double>(beamline.guaranteed_bytes_per_second()));
    }
    append_report_line(
        text, "Beamline",
        fmt::format("{}: {} in {} files, {}{}{}{}", beamline.name(), format_size(beamline.size_bytes()),
                    beamline.file_count(), format_rate(beamline.admitted_bytes_per_second()), share,
                    beamline.is_throttled() ? ", throttled" : "", beamline.is_over_quota() ? ", over quota" : ""));
    if (beamline.has_stalls()) append_report_line(text, "", "stalls: " + describe_stalls(beamline.stalls()));
  }
  for (const pb::ProposalStatus& proposal : status.proposals()) {
    append_report_line(
        text, "Proposal",
        fmt::format("{}: {} of {}{}", escape_control_characters(proposal.path()), format_size(proposal.size_bytes()),
                    format_size(proposal.quota_bytes()), proposal.is_over_quota() ? ", over quota" : ""));
  }
}

Task<Status> run_status(Session& session, bool includes_devices) {
  pb::GetStatus::Request request;
  request.set_includes_devices(includes_devices || !session.get_options().prints_json);
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.get_client().call_site<pb::GetStatus>(request));
  const pb::SiteStatus& status = response.status();
  std::string text;
  append_report_line(
      text, "Site",
      fmt::format("{} ({}), managed by {}", status.site_name(), get_role_name(status), status.manager_name()));
  const Health health = assess_health(status);
  append_health(text, health);
  append_protection(text, status, session.get_client().get_settings());
  for (const std::string& line : describe_planned_changes(status)) append_report_line(text, "Change", line);
  append_usage(text, status);
  JsonObject json = describe_status(status, health);
  status.has_peer() ? json.add_object("peer", describe_peer(status)) : json.add_null("peer");
  co_await session.print_result(json, text);
  co_return Status{};
}

}  // namespace

void add_status_command(Command parent) {
  Command command = parent.add_command("status", "Show the health, usage and backlog of the site");
  auto& includes_devices = command.create_options<bool>();
  command.add_flag("--devices", "With --json, include the counters of every device", includes_devices);
  command.set_client_action([&includes_devices](Session& session) { return run_status(session, includes_devices); });
}

}  // namespace paldera
