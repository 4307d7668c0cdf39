#include "hardware/maintenance.h"

#include "manager/map_configuration.h"

namespace paldera {

bool has_maintenance_expired(const pb::ServerInfo& server, std::int64_t unix_time_ns) {
  return server.mode() == pb::SERVER_MODE_MAINTENANCE && server.maintenance_end_unix_ns() <= unix_time_ns;
}

Status check_in_maintenance(const pb::ServerInfo* server, std::int64_t unix_time_ns) {
  if (server == nullptr || server->mode() != pb::SERVER_MODE_MAINTENANCE ||
      has_maintenance_expired(*server, unix_time_ns)) {
    return Error{ErrorCode::kConflict, "its maintenance has ended, which cancels the restart"};
  }
  return {};
}

Status claim_restart(pb::ClusterMap& map, ServerId server_id, std::uint64_t incarnation, std::int64_t unix_time_ns) {
  pb::ServerInfo* server = find_mutable_server(map, server_id);
  RETURN_IF_ERROR(check_in_maintenance(server, unix_time_ns));
  server->set_restarting_incarnation(incarnation);
  return {};
}

Status check_not_restarting(const pb::ServerInfo& server) {
  if (server.restarting_incarnation() == 0 || server.restarting_incarnation() != server.incarnation()) return {};
  return make_error(ErrorCode::kConflict,
                    "server {} has begun to restart, which cannot be cancelled; repeat this when it is back, or let "
                    "the maintenance expire",
                    server.name());
}

}  // namespace paldera
