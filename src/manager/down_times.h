#pragma once

#include <map>

#include "io/clock.h"
#include "topology/cluster_view.h"

namespace paldera {

// Since when this process's map has had each server as down. A new manager continues repair_grace from there. It is
// not stored, because the time for which a whole site was off must not count.
using DownTimes = std::map<ServerId, TimePoint>;

// Keeps `down_times` current until it is cancelled.
inline Task<void> track_down_times(Clock& clock, ClusterView& view, DownTimes& down_times) {
  for (;; co_await view.get_map_change_condition().wait()) {
    std::erase_if(down_times, [&](const auto& entry) { return !view.is_server_down(entry.first); });
    for (const pb::ServerInfo& server : view.get_map().servers()) {
      if (server.state() == pb::SERVER_STATE_DOWN)
        down_times.try_emplace(ServerId{server.server_id()}, clock.get_time());
    }
  }
}

}  // namespace paldera
