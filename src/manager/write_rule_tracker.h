#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "proto/manager.pb.h"

namespace paldera {

// Tracks which servers apply the manager's write rules: the site's settings, its role and its admission refusals.
// The end of a refusal is not tracked, because a gate asks the manager before it refuses. No I/O.
class WriteRuleTracker {
 public:
  void record_map(const pb::ClusterMap& map);
  void record_refusals(const google::protobuf::RepeatedPtrField<pb::AdmissionRefusal>& refusals);

  // Call it for each accepted heartbeat, and then record_sent_shares() if the response has shares.
  void record_heartbeat(const pb::SendHeartbeat::Request& request);
  void record_sent_shares(ServerId server_id) { servers_[server_id].sent_refusal_serial = refusal_serial_; }

  // The servers that have reported, and have not confirmed the present rules.
  std::vector<ServerId> list_outdated_servers() const;

 private:
  // beamline_name, is_for_backlog and includes_files_in_progress.
  using RefusalScope = std::tuple<std::string, bool, bool>;

  struct Server {
    std::uint64_t map_version = 0;
    std::uint64_t sent_refusal_serial = 0;
    std::uint64_t confirmed_refusal_serial = 0;
  };

  std::string serialized_map_rules_;
  std::uint64_t min_map_version_ = 0;  // The first recorded map that had serialized_map_rules_.
  std::set<RefusalScope> refusal_scopes_;
  std::uint64_t refusal_serial_ = 0;  // Incremented whenever refusal_scopes_ gains an element.
  std::map<ServerId, Server> servers_;
};

}  // namespace paldera
