#pragma once

#include <optional>

#include "hardware/site_inspector.h"
#include "io/clock.h"
#include "manager/manager_service.h"
#include "topology/cluster_view.h"

namespace paldera {

// Adds to the manager's status what the site survives now, and what is still to be spread over hosts and racks.
class DomainMonitor {
 public:
  // Start it after repair's manager task, whose part of the status it completes.
  static Task<void> run_as_manager(Clock& clock, ClusterView& view, SiteInspector& inspector, ActiveManager& manager);

  DomainMonitor(Clock& clock, ClusterView& view, SiteInspector& inspector, ActiveManager& manager)
      : clock_(clock), view_(view), inspector_(inspector), manager_(manager) {}

 private:
  Task<void> poll_etcd();
  Task<void> update_etcd_members(Deadline deadline);
  void fill_status(pb::SiteStatus& status) const;

  Clock& clock_;
  ClusterView& view_;
  SiteInspector& inspector_;
  ActiveManager& manager_;
  std::vector<pb::ListEtcdMembers::Member> etcd_members_;
  // Read only at a site with shared domains.
  std::optional<std::vector<pb::ShardLogRecord>> shard_records_;
};

}  // namespace paldera
