#include "status/status_text.h"

#include <fmt/format.h>

#include <climits>

#include "base/text_format.h"
#include "base/units.h"

namespace paldera {
namespace {

std::string describe_loss(std::string_view domain_kind, int disk_count) {
  if (disk_count < 0) return fmt::format("not the loss of every {}", domain_kind);
  return fmt::format("any {} and {} disk{}", domain_kind, disk_count, disk_count == 1 ? "" : "s");
}

// The state directory of an etcd member is a disk too.
std::string describe_loss_with_quorum(std::string_view domain_kind, int disk_count, int etcd_member_count) {
  if (disk_count < 0 || etcd_member_count >= disk_count) return describe_loss(domain_kind, disk_count);
  return fmt::format("{} (limited by the etcd quorum; no data is lost with {})",
                     describe_loss(domain_kind, etcd_member_count), describe_loss(domain_kind, disk_count));
}

double get_age_seconds(const pb::SiteStatus& status, std::int64_t unix_ns) {
  return std::max(0.0, to_seconds(Duration(status.measured_unix_ns() - unix_ns)));
}

std::string format_future_time(const pb::SiteStatus& status, double seconds) {
  // The bound keeps the sum within 64 bits.
  constexpr double kMaxSeconds = 1e9;
  const auto delay_ns = static_cast<std::int64_t>(std::min(seconds, kMaxSeconds) * 1e9);
  return fmt::format("{} (in {})", format_unix_time(status.measured_unix_ns() + delay_ns), format_seconds(seconds));
}

std::optional<std::string> describe_rebuild_wait(const pb::SiteStatus& status, const pb::ServerStatus& server,
                                                 const pb::SiteSettings& settings) {
  if (server.state() == pb::SERVER_STATE_RECONCILING) {
    return fmt::format("Waits for {} to compare its chunks with the shards", server.name());
  }
  if (server.state() != pb::SERVER_STATE_DOWN || server.mode() == pb::SERVER_MODE_EVACUATING) return std::nullopt;
  if (server.mode() == pb::SERVER_MODE_MAINTENANCE) {
    return fmt::format("Waits for the maintenance of {} to end, at the latest at {}", server.name(),
                       format_unix_time(server.maintenance_end_unix_ns()));
  }
  const double grace_seconds = to_seconds(Duration(settings.repair_grace_ns())) - server.down_seconds();
  if (grace_seconds <= 0) return std::nullopt;
  return fmt::format("Waits for {} to return until {}; segments that lack further chunks start earlier", server.name(),
                     format_future_time(status, grace_seconds));
}

}  // namespace

std::string format_seconds(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 2 * 3600) return fmt::format("{:.0f} min", seconds / 60);
  if (seconds < 48 * 3600) return fmt::format("{:.1f} h", seconds / 3600);
  return fmt::format("{:.0f} days", seconds / (24 * 3600));
}

std::string format_latency(double seconds) {
  if (seconds < 0.01) return fmt::format("{:.1f} ms", 1000 * seconds);
  return seconds < 1 ? fmt::format("{:.0f} ms", 1000 * seconds) : fmt::format("{:.1f} s", seconds);
}

std::optional<std::uint64_t> get_shard_total(const pb::SiteStatus& status, std::uint64_t total) {
  if (total == 0 && status.shards_available() != status.shards_total()) return std::nullopt;
  return total;
}

std::string format_shard_total(const pb::SiteStatus& status, std::uint64_t byte_count) {
  return get_shard_total(status, byte_count) ? format_size(byte_count) : "unknown";
}

std::string get_device_label(const pb::ServerStatus& server, const pb::DeviceStatus& device) {
  if (!device.info().path().empty()) return device.info().path();
  int index = 0;
  for (const pb::DeviceStatus& other : server.devices()) {
    if (&other == &device) break;
    index += other.info().tier() == device.info().tier() ? 1 : 0;
  }
  return fmt::format("{} device {}", format_enum_name(pb::Tier_Name(device.info().tier()), "TIER_"), index);
}

std::string format_held_back_dataset(const pb::HeldBackDataset& dataset) {
  return fmt::format("{} at sequence {} for {:.0f} s: {}", dataset.path(), dataset.next_sequence(), dataset.seconds(),
                     dataset.cause());
}

std::string describe_survival(const pb::DomainStatus& domains) {
  if (!domains.has_disks_after_host_loss()) return "unknown until every shard is examined";
  std::string text = describe_loss_with_quorum(
      "host", domains.disks_after_host_loss(),
      domains.has_etcd_members_after_host_loss() ? domains.etcd_members_after_host_loss() : INT_MAX);
  if (!domains.has_disks_after_rack_loss()) return text;
  return text + "; " +
         describe_loss_with_quorum(
             "rack", domains.disks_after_rack_loss(),
             domains.has_etcd_members_after_rack_loss() ? domains.etcd_members_after_rack_loss() : INT_MAX);
}

std::string describe_stalls(const pb::StallSummary& stalls) {
  return fmt::format("the longest {}, the last at {}", format_latency(stalls.longest_seconds()),
                     format_unix_time(stalls.last_unix_ns()));
}

std::string describe_staged_files(const pb::SiteStatus& status) {
  return fmt::format("{} in {} files, the oldest for {}", format_size(status.staged_bytes()),
                     status.staged_file_count(), format_seconds(status.oldest_staged_age_seconds()));
}

std::string describe_peer_outage(const pb::SiteStatus& status) {
  const pb::PeerStatus& peer = status.peer();
  if (!peer.has_last_contact()) {
    return fmt::format("{} unreachable for at least {}", peer.name(), format_seconds(peer.unreachable_seconds()));
  }
  const std::int64_t contact_ns = peer.last_contact().unix_ns();
  return fmt::format("{} unreachable for {}; last contact at {}", peer.name(),
                     format_seconds(get_age_seconds(status, contact_ns)), format_unix_time(contact_ns));
}

std::string describe_peer_backlog(const pb::SiteStatus& status) {
  const pb::PeerContact& contact = status.peer().last_contact();
  if (!contact.has_backlog()) return "unknown: the primary site has not reported it";
  return fmt::format(
      "{}last known lag {} in {} events, at {} ({} ago)", status.peer().is_unreachable() ? "unknown now; " : "",
      format_size(contact.backlog().backlog_bytes()), contact.backlog().backlog_event_count(),
      format_unix_time(contact.backlog_unix_ns()), format_seconds(get_age_seconds(status, contact.backlog_unix_ns())));
}

std::vector<std::string> describe_rebuild(const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  const pb::RepairProgress& repair = status.repair();
  if (repair.remaining_bytes() == 0) {
    if (repair.unexamined_shard_count() > 0) return {"Counting lost chunks"};
    if (status.last_rebuild_end_unix_ns() == 0) return {"Nothing to rebuild"};
    return {"Nothing to rebuild; the last rebuild ended at " + format_unix_time(status.last_rebuild_end_unix_ns())};
  }
  std::vector<std::string> lines{fmt::format("Rebuilt {} of {}", format_size(repair.repaired_bytes()),
                                             format_size(repair.repaired_bytes() + repair.remaining_bytes()))};
  for (const pb::ServerStatus& server : status.servers()) {
    if (auto wait = describe_rebuild_wait(status, server, settings)) lines.push_back(std::move(*wait));
  }
  if (repair.blocked_segment_count() > 0) {
    lines.push_back(fmt::format("Waits for a server with space for {} segments", repair.blocked_segment_count()));
  }
  if (repair.remaining_seconds() == 0) return lines;
  const std::string rate = format_rate(repair.bytes_per_second());
  lines.push_back(lines.size() == 1
                      ? fmt::format("At {} it ends at {}", rate, format_future_time(status, repair.remaining_seconds()))
                      : fmt::format("At {} the rest takes {}", rate, format_seconds(repair.remaining_seconds())));
  return lines;
}

}  // namespace paldera
