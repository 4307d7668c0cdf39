#pragma once

#include <string>
#include <vector>

#include "proto/admin.pb.h"

namespace paldera {

// Totals over the servers that are up.
struct SpaceAlerts {
  std::uint64_t quarantined_chunk_count = 0;
  std::uint64_t quarantined_bytes = 0;
  std::vector<std::string> full_server_names;  // Their state directories are full.
};

inline SpaceAlerts collect_space_alerts(const pb::SiteStatus& status) {
  SpaceAlerts alerts;
  for (const pb::ServerStatus& server : status.servers()) {
    alerts.quarantined_chunk_count += server.load().quarantined_chunk_count();
    alerts.quarantined_bytes += server.load().quarantined_bytes();
    if (server.load().is_state_directory_full()) alerts.full_server_names.push_back(server.name());
  }
  return alerts;
}

}  // namespace paldera
