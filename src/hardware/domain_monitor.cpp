#include "hardware/domain_monitor.h"

#include <algorithm>

#include "shardlog/shard_record.h"

namespace paldera {
namespace {

constexpr int kPollPeriod = 4;  // In failure timeouts.

// The further losses that every set survives after that of its worst host, and of its worst rack.
struct DomainMargins {
  int host_margin = 0;
  int rack_margin = 0;

  void lower_margins(int margin, int host_member_count, int rack_member_count) {
    host_margin = std::min(host_margin, margin - host_member_count);
    rack_margin = std::min(rack_margin, margin - rack_member_count);
  }
};

// One available copy must remain.
void add_copies(const ClusterView& view, const std::vector<ServerId>& server_ids, DomainMargins& margins) {
  std::vector<DomainLocation> locations;
  for (const ServerId server_id : server_ids) {
    if (!view.is_server_down(server_id)) locations.push_back(view.get_domains().get_location(server_id));
  }
  margins.lower_margins(static_cast<int>(locations.size()) - 1,
                        count_largest_domain(locations, &DomainLocation::host_index),
                        count_largest_domain(locations, &DomainLocation::rack_index));
}

bool has_failed_state_directory(const ClusterView& view, ServerId server_id) {
  const pb::ServerLoad* load = view.find_load(server_id);
  return load != nullptr && load->is_state_directory_failed();
}

// A majority of the voters must remain.
DomainMargins compute_quorum_margins(const ClusterView& view, const std::vector<pb::ListEtcdMembers::Member>& members) {
  std::size_t voter_count = 0;
  std::vector<DomainLocation> locations;
  for (const pb::ListEtcdMembers::Member& member : members) {
    const ServerId server_id{member.server_id()};
    voter_count += member.is_learner() ? 0 : 1;
    if (member.is_healthy_voter() && !view.is_server_down(server_id) && !has_failed_state_directory(view, server_id)) {
      locations.push_back(view.get_domains().get_location(server_id));
    }
  }
  const int margin = static_cast<int>(locations.size()) - static_cast<int>(get_majority(voter_count));
  return {margin - count_largest_domain(locations, &DomainLocation::host_index),
          margin - count_largest_domain(locations, &DomainLocation::rack_index)};
}

bool needs_shard_records(const ClusterView& view) { return view.get_domains().has_shared_domains(); }

void add_replicas(const ClusterView& view, const pb::CompleteReplicas& replicas, DomainMargins& margins) {
  std::vector<ServerId> server_ids;
  for (const std::uint32_t server_id : replicas.server_ids()) {
    if (!has_failed_state_directory(view, ServerId{server_id})) server_ids.push_back(ServerId{server_id});
  }
  add_copies(view, server_ids, margins);
}

// Adds the log segments. Returns true if the shard is crowded.
bool add_shard(const ClusterView& view, const pb::ShardLogRecord& record, DomainMargins& margins) {
  const FailureDomains& domains = view.get_domains();
  const std::vector<ServerId> replicas = shardlog::get_replicas(record);
  std::vector<ServerId> server_ids;
  for (const pb::LogSegment& segment : record.chain()) {
    server_ids.clear();
    for (const pb::LogChunk& chunk : segment.chunks()) server_ids.push_back(ServerId{chunk.server_id()});
    add_copies(view, server_ids, margins);
  }
  return Spread(domains, domains.get_copy_limits(), replicas).is_crowded() ||
         Spread(domains, domains.get_copy_limits(), server_ids).is_crowded();
}

}  // namespace

Task<void> DomainMonitor::run_as_manager(Clock& clock, ClusterView& view, SiteInspector& inspector,
                                         ActiveManager& manager) {
  const auto monitor = std::make_shared<DomainMonitor>(clock, view, inspector, manager);
  manager.add_weak_status_source(monitor, &DomainMonitor::fill_status);
  co_await monitor->poll_etcd();
}

Task<void> DomainMonitor::poll_etcd() {
  while (true) {
    while (!needs_shard_records(view_)) {
      shard_records_.reset();
      const Deadline deadline = clock_.get_deadline(kPollPeriod * view_.get_failure_timeout());
      co_await update_etcd_members(deadline);
      while (!needs_shard_records(view_) &&
             co_await clock_.wait_for_notification(view_.get_map_change_condition(), deadline)) {
      }
    }
    const Deadline deadline = clock_.get_deadline(kPollPeriod * view_.get_failure_timeout());
    // After a failure the last answers stand.
    if (auto records = co_await inspector_.list_shard_records(deadline); records.is_ok()) {
      shard_records_ = *std::move(records);
    }
    co_await update_etcd_members(deadline);
    co_await clock_.sleep_until(deadline);
  }
}

Task<void> DomainMonitor::update_etcd_members(Deadline deadline) {
  if (auto members = co_await inspector_.list_etcd_members(deadline); members.is_ok()) {
    etcd_members_ = *std::move(members);
  }
}

void DomainMonitor::fill_status(pb::SiteStatus& status) const {
  const FailureDomains& domains = view_.get_domains();
  const pb::SiteSettings& settings = view_.get_settings();
  pb::DomainStatus& result = *status.mutable_domains();
  result.set_host_count(domains.get_host_count());
  result.set_rack_count(settings.racks_size());
  result.set_has_too_few_hosts(!domains.has_enough_hosts());
  for (const pb::ServerGroup& rack : settings.racks()) {
    for (pb::ServerStatus& server : *status.mutable_servers()) {
      if (std::ranges::count(rack.server_ids(), server.server_id()) > 0) server.set_rack(rack.name());
    }
  }

  const auto parity_count = static_cast<int>(settings.parity_chunk_count());
  DomainMargins margins{result.has_disks_after_host_loss() ? result.disks_after_host_loss() : parity_count,
                        result.has_disks_after_rack_loss() ? result.disks_after_rack_loss() : parity_count};
  result.clear_disks_after_host_loss();
  result.clear_disks_after_rack_loss();
  margins.lower_margins(parity_count, domains.get_chunk_limits().preferred_per_host,
                        domains.get_max_rack_chunk_count());
  bool is_known = status.repair().unexamined_shard_count() == 0 && (shard_records_ || !needs_shard_records(view_));
  for (const auto& [shard_id, summary] : manager_.get_shard_summaries()) {
    const pb::CrowdingSummary& crowding = summary.crowding();
    is_known &= crowding.domain_digest() == domains.get_digest();
    if (crowding.domain_digest() != domains.get_digest()) continue;
    result.set_crowded_segment_count(result.crowded_segment_count() + crowding.segment_count());
    margins.lower_margins(parity_count, static_cast<int>(crowding.max_host_chunk_count()),
                          static_cast<int>(crowding.max_rack_chunk_count()));
  }
  is_known &= std::cmp_equal(status.complete_replicas_size(), settings.shard_count());
  for (const pb::CompleteReplicas& replicas : status.complete_replicas()) add_replicas(view_, replicas, margins);
  if (shard_records_) {
    for (const pb::ShardLogRecord& record : *shard_records_) {
      if (add_shard(view_, record, margins)) result.set_crowded_shard_count(result.crowded_shard_count() + 1);
    }
  }
  const SpreadLimits etcd_limits = domains.compute_even_limits(static_cast<int>(etcd_members_.size()));
  result.set_is_etcd_crowded(make_member_spread(domains, etcd_limits, etcd_members_).is_crowded());
  if (!etcd_members_.empty()) {
    const DomainMargins quorum_margins = compute_quorum_margins(view_, etcd_members_);
    result.set_etcd_members_after_host_loss(quorum_margins.host_margin);
    if (!settings.racks().empty()) result.set_etcd_members_after_rack_loss(quorum_margins.rack_margin);
  }
  if (!is_known) return;
  result.set_disks_after_host_loss(margins.host_margin);
  if (!settings.racks().empty()) result.set_disks_after_rack_loss(margins.rack_margin);
}

}  // namespace paldera
