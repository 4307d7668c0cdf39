#include "hardware/change_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"
#include "io/coordinator.h"
#include "topology/etcd_member_count.h"
#include "topology/failure_domains.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

// Of the space that ingest may use. Fuller, the site would soon throttle its writers.
constexpr double kMaxRemainingFill = 0.9;

template <typename... Arguments>
Error make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kConflict, format, std::forward<Arguments>(arguments)...);
}

std::size_t get_stripe_width(const pb::ClusterMap& map) {
  return map.settings().data_chunk_count() + map.settings().parity_chunk_count();
}

bool is_device_usable(const pb::ServerInfo& server, const pb::DeviceInfo& device) {
  return !device.is_failed() && !is_device_marked_for_evacuation(server, device.device_id());
}

// As in placement, a server that has not reported its devices yet is assumed to have them.
bool has_usable_device(const pb::ServerInfo& server, pb::Tier tier) {
  return server.devices().empty() || std::ranges::any_of(server.devices(), [&](const pb::DeviceInfo& device) {
           return device.tier() == tier && is_device_usable(server, device);
         });
}

bool accepts_writes(const pb::ServerInfo& server) {
  return server.mode() == pb::SERVER_MODE_ACTIVE && server.state() != pb::SERVER_STATE_DOWN &&
         has_usable_device(server, pb::TIER_FLASH) && has_usable_device(server, pb::TIER_CAPACITY);
}

std::vector<ServerId> list_remaining_servers(const pb::ClusterMap& map, const pb::ServerInfo& server) {
  std::vector<ServerId> server_ids;
  for (const pb::ServerInfo& other : map.servers()) {
    if (other.server_id() != server.server_id() && accepts_writes(other))
      server_ids.push_back(ServerId{other.server_id()});
  }
  return server_ids;
}

Status check_remaining_servers(const pb::ClusterMap& map, const pb::ServerInfo& server, std::size_t required_count,
                               std::string_view purpose) {
  const std::size_t remaining_count = list_remaining_servers(map, server).size();
  if (remaining_count >= required_count) return {};
  return make_refusal("only {} servers would remain that accept writes, but {} needs {}", remaining_count, purpose,
                      required_count);
}

Status check_remaining_chunk_slots(const pb::ClusterMap& map, const pb::ServerInfo& server) {
  RETURN_IF_ERROR(check_remaining_servers(map, server, get_stripe_width(map), "the erasure code"));
  const FailureDomains domains(map);
  const std::size_t slot_count = domains.count_chunk_slots(list_remaining_servers(map, server));
  if (slot_count >= get_stripe_width(map)) return {};
  return make_refusal("the remaining hosts could take only {} of the {} chunks of a segment, at most {} each",
                      slot_count, get_stripe_width(map), domains.get_chunk_limits().max_per_host);
}

Status check_etcd_quorum(const SiteFacts& facts, const pb::ServerInfo& server) {
  std::size_t voter_count = 0;
  std::size_t healthy_count = 0;
  bool is_needed = false;
  for (const pb::ListEtcdMembers::Member& member : facts.etcd_members) {
    const bool is_own = member.server_id() == server.server_id();
    voter_count += member.is_learner() ? 0 : 1;
    healthy_count += member.is_healthy_voter() && !is_own ? 1 : 0;
    is_needed |= is_own && server.state() != pb::SERVER_STATE_DOWN;
  }
  const std::size_t required_count = get_majority(voter_count) + 1;
  if (!is_needed || healthy_count >= required_count) return {};
  return make_refusal("only {} of {} etcd voters would remain healthy, but {} are needed to survive a failure",
                      healthy_count, voter_count, required_count);
}

Status check_protection(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server) {
  const pb::SiteStatus& status = facts.status;
  if (status.shards_available() < status.shards_total()) {
    return make_refusal("only {} of {} shards are available", status.shards_available(), status.shards_total());
  }
  for (const pb::ServerStatus& other : status.servers()) {
    if (other.server_id() == server.server_id() || other.state() == pb::SERVER_STATE_DOWN) continue;
    if (other.load().is_state_directory_failed())
      return make_refusal("the state directory of {} has failed", other.name());
  }
  // A stopped server cannot endanger a segment whose files are all recorded as lost.
  std::uint64_t exempt_count = status.repair().unexamined_shard_count() == 0 ? facts.recorded_lost_segment_count : 0;
  if (server.state() == pb::SERVER_STATE_UP) {
    if (status.degraded_segment_count() <= exempt_count) return {};
    return make_refusal("{} segments are degraded", status.degraded_segment_count() - exempt_count);
  }
  // The server's own chunks are already missing from the margins.
  if (status.repair().unexamined_shard_count() > 0) return make_refusal("the manager is still counting lost chunks");
  for (const auto& [margin, count] :
       std::map<int, std::uint64_t>(status.segments_by_margin().begin(), status.segments_by_margin().end())) {
    if (count == 0 || margin + 1 >= static_cast<int>(map.settings().parity_chunk_count())) continue;
    if (margin < 0 && count <= exempt_count) {
      exempt_count -= count;
      continue;
    }
    return make_refusal("{} segments have margin {}", count, margin);
  }
  return {};
}

// A server whose own replica is incomplete holds no copy of that shard, and may need the maintenance to get one.
Status check_shard_replicas(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server) {
  for (const IncompleteShard& shard : facts.incomplete_shards) {
    if (std::ranges::count(shard.incomplete_replicas, ServerId{server.server_id()}) > 0) continue;
    return make_refusal("shard {} has only {} of {} complete replicas", shard.shard_id, shard.complete_replica_count,
                        map.settings().parity_chunk_count() + 1);
  }
  return {};
}

// The space of a server's usable disks that ingest may use.
double compute_usable_bytes(const pb::ServerInfo& server, const pb::ServerStatus& status) {
  double reported_bytes = 0;
  double usable_bytes = 0;
  for (const pb::DeviceStatus& device : status.devices()) {
    if (device.info().tier() != pb::TIER_CAPACITY || device.info().is_failed()) continue;
    if (!device.is_evacuating()) reported_bytes += static_cast<double>(device.info().size_bytes());
    if (is_device_usable(server, device.info())) usable_bytes += static_cast<double>(device.info().size_bytes());
  }
  if (reported_bytes == 0) return 0;
  return static_cast<double>(status.load().capacity_total_bytes()) * std::min(1.0, usable_bytes / reported_bytes);
}

// `map` has the change applied. A server holds at most one chunk of each segment (I4), so it counts with at most a
// (k+m)th of the data.
Status check_remaining_space(const pb::ClusterMap& map, const pb::SiteStatus& status) {
  double used_bytes = 0;
  for (const pb::ServerStatus& server : status.servers()) {
    used_bytes += static_cast<double>(server.load().undrained_bytes());
    for (const pb::DeviceStatus& device : server.devices()) {
      if (device.info().tier() == pb::TIER_CAPACITY) used_bytes += static_cast<double>(device.counters().used_bytes());
    }
  }
  const double max_server_bytes = std::ceil(used_bytes / static_cast<double>(get_stripe_width(map)));
  double room_bytes = 0;
  for (const pb::ServerStatus& server : status.servers()) {
    const auto info = std::ranges::find(map.servers(), server.server_id(), &pb::ServerInfo::server_id);
    if (info == map.servers().end() || info->mode() == pb::SERVER_MODE_EVACUATING) continue;
    room_bytes += std::min(max_server_bytes, kMaxRemainingFill * compute_usable_bytes(*info, server));
  }
  if (room_bytes >= used_bytes) return {};
  return make_refusal("the remaining disks could take {} of the {} that are stored, at {:.0f}% of their usable space",
                      format_size(static_cast<std::uint64_t>(room_bytes)),
                      format_size(static_cast<std::uint64_t>(used_bytes)), 100 * kMaxRemainingFill);
}

pb::ServerInfo& get_mutable_entry(pb::ClusterMap& map, const pb::ServerInfo& server) {
  return *std::ranges::find(*map.mutable_servers(), server.server_id(), &pb::ServerInfo::server_id);
}

std::string join_counts(std::initializer_list<std::pair<std::uint64_t, std::string_view>> counts) {
  std::vector<std::string> parts;
  for (const auto& [count, label] : counts) {
    if (count > 0) parts.push_back(fmt::format(fmt::runtime(label), count));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

// The status shows a device from its first heartbeat on, before the manager has stored it in the map.
Status check_reported_devices_in_map(const pb::SiteStatus& status, const pb::ServerInfo& server) {
  const auto report = std::ranges::find(status.servers(), server.server_id(), &pb::ServerStatus::server_id);
  if (report == status.servers().end()) return {};
  for (const pb::DeviceStatus& device : report->devices()) {
    const pb::DeviceInfo& info = device.info();
    if (!info.is_failed() && std::ranges::count(server.devices(), info.device_id(), &pb::DeviceInfo::device_id) == 0) {
      return make_error(ErrorCode::kUnavailable, "the cluster map does not have device {} of server {} yet",
                        DeviceId{info.device_id()}, server.name());
    }
  }
  return {};
}

}  // namespace

Status check_maintenance(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server) {
  if (server.mode() == pb::SERVER_MODE_EVACUATING) return make_refusal("it is being evacuated");
  for (const pb::ServerInfo& other : map.servers()) {
    if (other.mode() != pb::SERVER_MODE_MAINTENANCE || other.server_id() == server.server_id()) continue;
    return make_refusal("server {} is already in maintenance", other.name());
  }
  RETURN_IF_ERROR(check_remaining_chunk_slots(map, server));
  RETURN_IF_ERROR(check_protection(map, facts, server));
  RETURN_IF_ERROR(check_etcd_quorum(facts, server));
  return check_shard_replicas(map, facts, server);
}

Status check_server_evacuation(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server) {
  RETURN_IF_ERROR(check_remaining_chunk_slots(map, server));
  const std::size_t member_count =
      std::min(facts.etcd_members.size(), get_min_etcd_member_count(map.settings().parity_chunk_count()));
  RETURN_IF_ERROR(check_remaining_servers(map, server, member_count, "etcd"));
  pb::ClusterMap changed_map = map;
  get_mutable_entry(changed_map, server).set_mode(pb::SERVER_MODE_EVACUATING);
  return check_remaining_space(changed_map, facts.status);
}

Status check_device_evacuation(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server,
                               DeviceId device_id) {
  RETURN_IF_ERROR(check_reported_devices_in_map(facts.status, server));
  const auto device = std::ranges::find(server.devices(), to_integer(device_id), &pb::DeviceInfo::device_id);
  if (device == server.devices().end()) {
    return make_error(ErrorCode::kNotFound, "server {} has no device {}", server.name(), device_id);
  }
  if (device->is_failed()) return {};
  pb::ClusterMap changed_map = map;
  pb::ServerInfo& changed_server = get_mutable_entry(changed_map, server);
  changed_server.add_evacuating_device_ids(device->device_id());
  if (!has_usable_device(changed_server, device->tier())) {
    return make_refusal("it is the last usable {} of server {}; add another first, or evacuate the server",
                        device->tier() == pb::TIER_FLASH ? "flash device" : "disk", server.name());
  }
  return device->tier() == pb::TIER_FLASH ? Status{} : check_remaining_space(changed_map, facts.status);
}

std::string describe_active_roles(const pb::ServerAssignments& assignments) {
  return join_counts({{assignments.led_shard_count(), "{} shard leaderships"},
                      {assignments.open_log_chunk_count(), "{} open log chunks"},
                      {assignments.open_chunk_count(), "{} open chunks"},
                      {assignments.is_manager(), "the manager"},
                      {assignments.is_etcd_leader(), "the etcd leader"}});
}

std::string describe_assignments(const pb::ServerAssignments& assignments) {
  return join_counts({{assignments.segment_count(), "at least {} chunks"},
                      {assignments.quarantined_chunk_count(), "{} quarantined chunks (see `paldera admin quarantine`)"},
                      {assignments.is_reconciling(), "chunks that it has not reconciled"},
                      {assignments.replica_count(), "{} shard replicas"},
                      {assignments.log_chunk_count(), "{} log chunks"},
                      {assignments.is_manager(), "the manager"},
                      {assignments.is_etcd_member(), "an etcd member"}});
}

}  // namespace paldera
