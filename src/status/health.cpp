#include "status/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <utility>

#include "base/text_format.h"
#include "client/stall_log.h"
#include "status/space_alerts.h"
#include "status/status_text.h"
#include "topology/failure_domains.h"

namespace paldera {
namespace {

using Lines = std::vector<std::string>;
using pb::SiteStatus;

constexpr double kCapacityWarningFraction = 0.8;
constexpr std::uint64_t kHistoryWaitAlertSeconds = 30;  // Longer than a normal start.
constexpr double kClockOffsetWarningSeconds = 600;      // A capability is valid for an hour.
constexpr std::int64_t kCertificateWarningDays = 30;
constexpr double kThrottlingWarningSeconds = 600;
constexpr double kStagedAgeWarningSeconds = 24 * 3600;
constexpr double kBacklogWarningSeconds = 4 * 3600;
// The replication rate counts a file when it is complete, which takes minutes for the largest ones.
constexpr double kReplicationIdleWarningSeconds = 600;
constexpr std::uint32_t kBacklogGrowthWarningMinutes = 10;  // Longer than a burst.

Lines describe_if(bool holds, std::string text) { return holds ? Lines{std::move(text)} : Lines{}; }

Lines describe_count(std::string_view label, std::uint64_t count, std::string_view advice = {}) {
  return describe_if(count > 0, fmt::format("{}: {}{}", label, count, advice));
}

// `describe` returns an empty text for an item to which the condition does not apply.
Lines describe_each(const auto& items, auto describe) {
  Lines lines;
  for (const auto& item : items) {
    if (std::string text = describe(item); !text.empty()) lines.push_back(std::move(text));
  }
  return lines;
}

std::string get_beamline_label(const pb::BeamlineStatus& beamline) {
  return beamline.name().empty() ? "A beamline" : "Beamline " + beamline.name();
}

Lines describe_devices(const SiteStatus& status, std::string_view state, std::uint32_t count,
                       bool (pb::DeviceInfo::*has_state)() const) {
  Lines lines = describe_count(state == "failed" ? "Failed devices" : "Slow devices", count);
  for (const pb::ServerStatus& server : status.servers()) {
    for (const pb::DeviceStatus& device : server.devices()) {
      if (!(device.info().*has_state)()) continue;
      lines.push_back(fmt::format("{}: {} is {}", server.name(), get_device_label(server, device), state));
    }
  }
  return lines;
}

Lines describe_ongoing_stalls(const SiteStatus& status) {
  Lines lines = describe_each(status.beamlines(), [](const pb::BeamlineStatus& beamline) {
    const double seconds = beamline.stalls().ongoing_seconds();
    if (seconds < to_seconds(kStallThreshold)) return std::string();
    return fmt::format("{} has been stalled for {}", get_beamline_label(beamline), format_seconds(seconds));
  });
  if (!lines.empty()) return lines;
  return describe_if(status.stalls().ongoing_seconds() >= to_seconds(kStallThreshold), "A beamline is stalled");
}

Lines describe_past_stalls(const SiteStatus& status) {
  const pb::StallSummary& stalls = status.stalls();
  return describe_if(stalls.longest_seconds() >= to_seconds(kStallThreshold),
                     "Stalls in the last hour: " + describe_stalls(stalls));
}

Lines describe_low_margins(const SiteStatus& status) {
  Lines lines;
  for (const int margin : {0, 1}) {
    const auto found = status.segments_by_margin().find(margin);
    if (found == status.segments_by_margin().end() || found->second == 0) continue;
    lines.push_back(fmt::format("Segments at margin {}: {}", margin, found->second));
  }
  return lines;
}

bool is_crowding_unsafe(const pb::DomainStatus& domains) {
  return domains.crowded_segment_count() > 0 && domains.has_disks_after_host_loss() &&
         domains.disks_after_host_loss() < kPromisedDiskFailureCount;
}

Lines describe_unsafe_host_loss(const SiteStatus& status) {
  const pb::DomainStatus& domains = status.domains();
  if (!domains.has_too_few_hosts()) {
    return describe_if(is_crowding_unsafe(domains),
                       "Until segments are spread, the loss of one host and two disks can lose files");
  }
  return {fmt::format("Too few hosts ({}): the loss of one host and two disks can lose files", domains.host_count())};
}

Lines describe_crowding(const SiteStatus& status) {
  const pb::DomainStatus& domains = status.domains();
  Lines lines = describe_count("Segments to be spread over hosts and racks", domains.crowded_segment_count());
  std::ranges::move(describe_count("Shards to be spread over hosts and racks", domains.crowded_shard_count()),
                    std::back_inserter(lines));
  if (domains.is_etcd_crowded()) lines.emplace_back("etcd's members are to be spread over hosts and racks");
  return lines;
}

Lines describe_throttling(const SiteStatus& status) {
  if (status.admission() != pb::ADMISSION_STATE_THROTTLED) return {};
  const std::string rate =
      status.has_permitted_bytes_per_second() ? " to " + format_rate(status.permitted_bytes_per_second()) : "";
  return {fmt::format("Ingest is throttled{}; cause: {}", rate, status.admission_cause())};
}

std::string describe_proposal_quota(const pb::ProposalStatus& proposal) {
  if (!proposal.is_over_quota()) return {};
  if (proposal.path().empty()) return "A proposal has reached its quota, so its new files are refused";
  return fmt::format("Proposal {} has reached its quota of {}, so its new files are refused", proposal.path(),
                     format_size(proposal.quota_bytes()));
}

Lines describe_exceeded_quotas(const SiteStatus& status) {
  Lines lines = describe_each(status.beamlines(), [](const pb::BeamlineStatus& beamline) {
    if (!beamline.is_over_quota()) return std::string();
    const std::string quota = beamline.quota_bytes() == 0 ? "" : " of " + format_size(beamline.quota_bytes());
    return fmt::format("{} has reached its quota{}, so its new files are refused", get_beamline_label(beamline), quota);
  });
  std::ranges::move(describe_each(status.proposals(), describe_proposal_quota), std::back_inserter(lines));
  return lines;
}

Lines describe_down_servers(const SiteStatus& status) {
  return describe_each(status.servers(), [](const pb::ServerStatus& server) {
    if (server.state() == pb::SERVER_STATE_RECONCILING) return server.name() + " is reconciling";
    if (server.state() != pb::SERVER_STATE_DOWN) return std::string();
    return fmt::format("{} is down (for {})", server.name(), format_seconds(server.down_seconds()));
  });
}

Lines describe_incomplete_replicas(const SiteStatus& status) {
  std::map<int, std::uint64_t> shard_counts;  // By the number of complete replicas.
  for (const pb::CompleteReplicas& replicas : status.complete_replicas()) {
    if (replicas.missing_count() > 0) ++shard_counts[replicas.server_ids_size()];
  }
  Lines lines = describe_each(shard_counts, [](const auto& entry) {
    return fmt::format("Shards with only {} of their replicas complete: {}", entry.first, entry.second);
  });
  if (std::cmp_less(status.complete_replicas_size(), status.shards_available())) {
    lines.push_back(fmt::format("Shards whose replicas an earlier version does not report: {}",
                                status.shards_available() - status.complete_replicas_size()));
  }
  return lines;
}

Lines describe_held_back_datasets(const SiteStatus& status) {
  Lines lines = describe_count("Datasets whose replication is held back", status.held_back_datasets_size());
  for (const pb::HeldBackDataset& dataset : status.held_back_datasets()) {
    if (!dataset.path().empty()) lines.push_back("replication is held back in " + format_held_back_dataset(dataset));
  }
  return lines;
}

// Covers the servers whose certificate_remaining_days is in [min_days, end_days).
Lines describe_certificates(const SiteStatus& status, std::int64_t min_days, std::int64_t end_days) {
  std::map<std::int64_t, std::uint64_t> server_counts;  // By the remaining days.
  for (const pb::ServerStatus& server : status.servers()) {
    const std::int64_t days = server.load().certificate_remaining_days();
    if (server.state() == pb::SERVER_STATE_DOWN || !server.load().has_certificate_remaining_days()) continue;
    if (days >= min_days && days < end_days) ++server_counts[std::max<std::int64_t>(days, -1)];
  }
  return describe_each(server_counts, [](const auto& entry) {
    return fmt::format("Servers with a certificate that {}: {}; see `paldera admin rotate certificates`",
                       entry.first < 0 ? "has expired" : fmt::format("expires within {} d", entry.first + 1),
                       entry.second);
  });
}

Lines describe_unreachable_primary_servers(const SiteStatus& status) {
  return describe_each(status.peer().unreachable_primary_server_ids(), [&](std::uint32_t server_id) {
    const auto server = std::ranges::find(status.servers(), server_id, &pb::ServerStatus::server_id);
    const bool has_name = status.role() != pb::SITE_ROLE_REPLICA && server != status.servers().end();
    return "The replica cannot reach the WAN addresses of " +
           (has_name ? server->name() : fmt::format("the primary's server with id={}", server_id));
  });
}

constexpr HealthCondition kConditions[] = {
    {"writes_refused", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_if(status.admission() == pb::ADMISSION_STATE_REFUSING,
                          "New files are refused: " + status.admission_message());
     }},
    {"writes_stalled", Severity::kCritical, describe_ongoing_stalls},
    {"shards_unavailable", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_count("Unavailable shards", status.shards_total() - status.shards_available());
     }},
    {"segments_unreadable", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_count("Unreadable segments", status.repair().lost_segment_count());
     }},
    {"low_margin", Severity::kCritical, describe_low_margins},
    {"repair_blocked", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_count("Segments that no server can take a rebuilt chunk of",
                             status.repair().blocked_segment_count());
     }},
    {"too_few_hosts", Severity::kCritical, describe_unsafe_host_loss},
    {"state_directory_full", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_each(collect_space_alerts(status).full_server_names,
                            [](const std::string& name) { return "the state directory of " + name + " is full"; });
     }},
    {"etcd_quorum_lost", Severity::kCritical,
     [](const SiteStatus& status) {
       const auto server_count = std::ranges::count_if(status.servers(), [](const pb::ServerStatus& server) {
         return server.state() != pb::SERVER_STATE_DOWN && server.load().lacks_etcd_quorum();
       });
       return describe_count("Servers that reach no etcd quorum", server_count, "; shards stop at their next failure");
     }},
    {"etcd_full", Severity::kCritical,
     [](const SiteStatus& status) {
       const bool has_alarm = std::ranges::any_of(status.servers(), [](const pb::ServerStatus& server) {
         return server.state() != pb::SERVER_STATE_DOWN && server.load().has_etcd_space_alarm();
       });
       return describe_if(has_alarm,
                          "etcd has reached its quota and refuses writes; shards stop at their next failure");
     }},
    {"datasets_diverged", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_count("Datasets that have diverged between the sites", status.diverged_dataset_count(),
                             "; see `paldera admin diverged`");
     }},
    {"history_unknown", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_if(status.history_wait_seconds() >= kHistoryWaitAlertSeconds,
                          "Users wait for a comparison with the peer site; see `paldera admin confirm-history`");
     }},
    {"peer_mismatch", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_if(
           !status.peer().mismatch().empty(),
           "The site at the peer's addresses cannot replicate with this one: " + status.peer().mismatch());
     }},
    {"certificates_expired", Severity::kCritical,
     [](const SiteStatus& status) {
       return describe_certificates(status, std::numeric_limits<std::int64_t>::min(), 0);
     }},
    {"certificates_expiring", Severity::kWarning,
     [](const SiteStatus& status) { return describe_certificates(status, 0, kCertificateWarningDays); }},
    {"no_second_site", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(status.role() == pb::SITE_ROLE_PROMOTED,
                          "This site was promoted and has no replica, so no file has a second copy");
     }},
    {"peer_unreachable", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(status.peer().is_unreachable(), describe_peer_outage(status));
     }},
    {"wan_address_unreachable", Severity::kWarning, describe_unreachable_primary_servers},
    {"ingest_throttled", Severity::kWarning, describe_throttling},
    {"throttling_soon", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(status.admission() == pb::ADMISSION_STATE_OPEN && status.has_seconds_until_throttling() &&
                              status.seconds_until_throttling() < kThrottlingWarningSeconds,
                          fmt::format("Throttling in {}; cause: {}", format_seconds(status.seconds_until_throttling()),
                                      status.throttling_forecast_cause()));
     }},
    {"quota_exceeded", Severity::kWarning, describe_exceeded_quotas},
    {"recent_stall", Severity::kWarning, describe_past_stalls},
    {"servers_down", Severity::kWarning, describe_down_servers},
    {"servers_slow", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_each(status.servers(), [](const pb::ServerStatus& server) {
         return server.is_slow() ? server.name() + " is slow, so writes avoid it" : "";
       });
     }},
    {"devices_failed", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_devices(status, "failed", status.failed_device_count(), &pb::DeviceInfo::is_failed);
     }},
    {"state_directory_failed", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_each(status.servers(), [](const pb::ServerStatus& server) {
         const bool is_failed = server.state() != pb::SERVER_STATE_DOWN && server.load().is_state_directory_failed();
         return is_failed ? "the state directory of " + server.name() + " has failed or hangs" : "";
       });
     }},
    {"clocks_differ", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_each(status.servers(), [&](const pb::ServerStatus& server) {
         const double offset_seconds = std::abs(server.clock_offset_seconds());
         if (offset_seconds < kClockOffsetWarningSeconds) return std::string();
         return fmt::format("the clocks of {} and {} differ by {}", server.name(), status.manager_name(),
                            format_seconds(offset_seconds));
       });
     }},
    {"devices_slow", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_devices(status, "slow", status.slow_device_count(), &pb::DeviceInfo::is_slow);
     }},
    {"segments_degraded", Severity::kWarning,
     [](const SiteStatus& status) { return describe_count("Degraded segments", status.degraded_segment_count()); }},
    {"replicas_incomplete", Severity::kWarning, describe_incomplete_replicas},
    {"not_spread", Severity::kWarning, describe_crowding},
    {"metadata_store_damaged", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_each(status.servers(), [](const pb::ServerStatus& server) {
         return server.load().set_aside_store_count() > 0 ? server.name() + " is replacing its damaged metadata store"
                                                          : "";
       });
     }},
    {"chunks_quarantined", Severity::kWarning,
     [](const SiteStatus& status) {
       const SpaceAlerts alerts = collect_space_alerts(status);
       return describe_if(alerts.quarantined_chunk_count > 0,
                          fmt::format("{} chunks ({}) are quarantined; see `paldera admin quarantine list`",
                                      alerts.quarantined_chunk_count, format_size(alerts.quarantined_bytes)));
     }},
    {"evacuation_blocked", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_count("Evacuating chunks that no disk can take", status.moves().blocked_chunk_count());
     }},
    {"capacity_filling", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(status.capacity_committed_fraction() > kCapacityWarningFraction,
                          fmt::format("The capacity tier is {:.0f}% full with the data that has yet to drain",
                                      100 * status.capacity_committed_fraction()));
     }},
    {"backlog_filling", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(
           status.has_seconds_until_backlog_full() && status.seconds_until_backlog_full() < kBacklogWarningSeconds,
           "The replication backlog reaches its limit in " + format_seconds(status.seconds_until_backlog_full()));
     }},
    {"replication_stalled", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(
           status.replication_idle_seconds() >= kReplicationIdleWarningSeconds,
           "None of the backlog was replicated for " + format_seconds(status.replication_idle_seconds()));
     }},
    {"backlog_growing", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(status.backlog_growth_minutes() >= kBacklogGrowthWarningMinutes,
                          fmt::format("The replication backlog has grown for {} minutes, to {} events",
                                      status.backlog_growth_minutes(), status.backlog_event_count()));
     }},
    {"replication_held_back", Severity::kWarning, describe_held_back_datasets},
    {"staged_data_old", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(
           status.oldest_staged_age_seconds() > kStagedAgeWarningSeconds,
           fmt::format("Staged files have no second site until `paldera finish`: {}", describe_staged_files(status)));
     }},
    {"purges_suspended", Severity::kWarning,
     [](const SiteStatus& status) {
       return describe_if(status.are_purges_suspended(), "purges are suspended until 'admin resume-purges'");
     }},
};

}  // namespace

std::span<const HealthCondition> list_health_conditions() { return kConditions; }

Health assess_health(const SiteStatus& status) {
  Health health;
  for (const HealthCondition& condition : kConditions) {
    for (std::string& text : condition.describe(status)) {
      health.severity = std::max(health.severity, condition.severity);
      health.findings.push_back({&condition, std::move(text)});
    }
  }
  return health;
}

std::string_view get_severity_name(Severity severity) {
  if (severity == Severity::kOk) return "ok";
  return severity == Severity::kWarning ? "warning" : "critical";
}

}  // namespace paldera
