#include "manager/write_rule_tracker.h"

#include <algorithm>

namespace paldera {

void WriteRuleTracker::record_map(const pb::ClusterMap& map) {
  for (const pb::RemovedServer& server : map.removed_servers()) servers_.erase(ServerId{server.server_id()});
  pb::ClusterMap rules;
  rules.set_role(map.role());
  rules.set_configuration_digest(map.configuration_digest());
  *rules.mutable_settings() = map.settings();
  std::string serialized_rules = rules.SerializeAsString();
  if (serialized_rules == serialized_map_rules_) return;
  serialized_map_rules_ = std::move(serialized_rules);
  min_map_version_ = map.version();
}

void WriteRuleTracker::record_refusals(const google::protobuf::RepeatedPtrField<pb::AdmissionRefusal>& refusals) {
  std::set<RefusalScope> scopes;
  for (const pb::AdmissionRefusal& refusal : refusals) {
    scopes.emplace(refusal.refusal().beamline_name(), refusal.refusal().is_for_backlog(),
                   refusal.includes_files_in_progress());
  }
  if (!std::ranges::includes(refusal_scopes_, scopes)) ++refusal_serial_;
  refusal_scopes_ = std::move(scopes);
}

void WriteRuleTracker::record_heartbeat(const pb::SendHeartbeat::Request& request) {
  Server& server = servers_[ServerId{request.server_id()}];
  server.map_version = request.map_version();
  // A server sends its configuration again after a restart or a failed heartbeat. Otherwise, it has applied the
  // previous response.
  if (request.has_configuration()) server.sent_refusal_serial = 0;
  server.confirmed_refusal_serial = server.sent_refusal_serial;
}

std::vector<ServerId> WriteRuleTracker::list_outdated_servers() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : servers_) {
    const bool lacks_refusal = !refusal_scopes_.empty() && server.confirmed_refusal_serial < refusal_serial_;
    if (lacks_refusal || server.map_version < min_map_version_) server_ids.push_back(server_id);
  }
  return server_ids;
}

}  // namespace paldera
