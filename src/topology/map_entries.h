#pragma once

#include <algorithm>
#include <cstdint>

#include "base/format_version.h"
#include "base/ids.h"
#include "base/result.h"
#include "proto/topology.pb.h"

// What the fields of the cluster map mean.
namespace paldera {

// The format that the site's servers write. It only rises, when all of them support the next one.
inline std::uint32_t get_site_format_version(const pb::ClusterMap& map) {
  std::uint32_t format_version = kProgramFormatVersion;
  for (const pb::ServerInfo& server : map.servers()) {
    format_version = std::min(format_version, std::max(1U, server.format_version()));
  }
  return format_version;
}

// True if the peer pulls this site's events.
inline bool is_primary_site(pb::SiteRole role) {
  return role == pb::SITE_ROLE_PRIMARY || role == pb::SITE_ROLE_SWITCHING;
}
// True if events wait for a peer's acknowledgement (I5, I10).
inline bool has_replica_site(pb::SiteRole role) { return is_primary_site(role) || role == pb::SITE_ROLE_FENCED; }
inline bool is_read_only_site(pb::SiteRole role) {
  return role == pb::SITE_ROLE_REPLICA || role == pb::SITE_ROLE_FENCED || role == pb::SITE_ROLE_SWITCHING;
}
// Why a site for which is_read_only_site() holds refuses writes.
inline const char* get_read_only_cause(pb::SiteRole role) {
  if (role == pb::SITE_ROLE_SWITCHING) return "it is handing the primary role to its peer site";
  return role == pb::SITE_ROLE_REPLICA ? "it is a replica" : "it was declared lost";
}

// Ignores the mode of `server`, unlike ClusterView::is_device_evacuating().
inline bool is_device_marked_for_evacuation(const pb::ServerInfo& server, std::uint64_t device_id) {
  return std::ranges::count(server.evacuating_device_ids(), device_id) > 0;
}

inline Error make_unknown_server_error(ServerId server_id) {
  return make_error(ErrorCode::kNotFound, "the site has no server_id={}", server_id);
}

}  // namespace paldera
