#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "base/condition.h"
#include "base/ids.h"
#include "base/units.h"
#include "proto/topology.pb.h"
#include "topology/failure_domains.h"

namespace paldera {

// One process's cached copy of the cluster map and of the servers' loads.
class ClusterView {
 public:
  explicit ClusterView(pb::ClusterMap map);

  // References into the map are valid until the caller suspends.
  const pb::ClusterMap& get_map() const { return map_; }
  const pb::SiteSettings& get_settings() const { return map_.settings(); }
  Duration get_failure_timeout() const { return Duration(get_settings().failure_timeout_ns()); }
  // The newest format that every server of the site supports. It lags behind this program's during an upgrade.
  std::uint32_t get_format_version() const { return format_version_; }
  const FailureDomains& get_domains() const { return domains_; }
  const pb::ServerInfo* find_server(ServerId server_id) const;
  bool is_server_down(ServerId server_id) const;
  // False in maintenance, during an evacuation and for a server that is not in the map.
  bool is_server_active(ServerId server_id) const;
  bool is_server_slow(ServerId server_id) const;
  // Whether it should get new chunks and lead shards.
  bool is_server_preferred(ServerId server_id) const {
    return is_server_active(server_id) && !is_server_slow(server_id);
  }
  bool is_server_evacuating(ServerId server_id) const;
  // True if the device or its whole server is.
  bool is_device_evacuating(ServerId server_id, DeviceId device_id) const;
  // Null before the first report.
  const pb::ServerLoad* find_load(ServerId server_id) const;

  // Of get_map().proposals().refusals(), which can change without the map's version.
  std::uint64_t get_refusal_digest() const { return refusal_digest_; }

  // Ignores a map that is not newer.
  void update_map(pb::ClusterMap map);
  // Accepts any version. For the clients of a site that was rolled back.
  void replace_map(pb::ClusterMap map);
  // Takes only the refusals of `state`, which the manager may have been unable to store. Returns whether they differ.
  bool replace_refusals(const pb::ProposalState& state);
  void update_load(const pb::ServerLoad& load) { loads_[ServerId{load.server_id()}] = load; }
  Condition& get_map_change_condition() { return map_changed_; }

 private:
  void index_servers();

  pb::ClusterMap map_;
  std::map<ServerId, int> server_indexes_;
  std::uint32_t format_version_ = 0;
  std::uint64_t refusal_digest_ = 0;
  FailureDomains domains_;
  std::map<ServerId, pb::ServerLoad> loads_;
  Condition map_changed_;
};

}  // namespace paldera
