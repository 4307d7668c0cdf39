#include "status/domain_summary.h"

#include <fmt/format.h>

#include "topology/failure_domains.h"

namespace paldera {
namespace {

std::string describe_loss(std::string_view domain_kind, int disk_count) {
  if (disk_count < 0) return fmt::format("not the loss of every {}", domain_kind);
  return fmt::format("any {} and {} disk{}", domain_kind, disk_count, disk_count == 1 ? "" : "s");
}

}  // namespace

std::string describe_survival(const pb::DomainStatus& domains) {
  if (!domains.has_disks_after_host_loss()) return "unknown until every shard is examined";
  std::string text = describe_loss("host", domains.disks_after_host_loss());
  if (domains.has_disks_after_rack_loss()) text += "; " + describe_loss("rack", domains.disks_after_rack_loss());
  return text;
}

std::vector<DomainAlert> list_domain_alerts(const pb::DomainStatus& domains) {
  std::vector<DomainAlert> alerts;
  if (domains.has_too_few_hosts()) {
    alerts.push_back({true, fmt::format("Too few hosts ({}): the loss of one host and two disks can lose files",
                                        domains.host_count())});
  }
  if (domains.crowded_segment_count() > 0) {
    const bool breaks_promise =
        domains.has_disks_after_host_loss() && domains.disks_after_host_loss() < kPromisedDiskFailureCount;
    alerts.push_back({breaks_promise,
                      fmt::format("Segments to be spread over hosts and racks: {}", domains.crowded_segment_count())});
  }
  if (domains.crowded_shard_count() > 0) {
    alerts.push_back(
        {false, fmt::format("Shards to be spread over hosts and racks: {}", domains.crowded_shard_count())});
  }
  if (domains.is_etcd_crowded()) alerts.push_back({false, "etcd's members are to be spread over hosts and racks"});
  return alerts;
}

}  // namespace paldera
