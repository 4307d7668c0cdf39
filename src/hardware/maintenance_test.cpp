#include "hardware/maintenance.h"

#include <gtest/gtest.h>

#include "support/matchers.h"

namespace paldera {
namespace {

TEST(Maintenance, EitherTheRestartOrTheEndOfItsMaintenanceSucceeds) {
  pb::ClusterMap map;
  pb::ServerInfo& server = *map.add_servers();
  server.set_server_id(1);
  server.set_incarnation(5);
  EXPECT_TRUE(has_error(claim_restart(map, ServerId{1}, 5, 0), ErrorCode::kConflict));
  server.set_mode(pb::SERVER_MODE_MAINTENANCE);
  server.set_maintenance_end_unix_ns(100);
  EXPECT_TRUE(has_error(claim_restart(map, ServerId{1}, 5, 100), ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(check_not_restarting(server)));
  ASSERT_TRUE(is_ok(claim_restart(map, ServerId{1}, 5, 99)));
  EXPECT_TRUE(has_error(check_not_restarting(server), ErrorCode::kConflict));
  server.set_incarnation(6);
  EXPECT_TRUE(is_ok(check_not_restarting(server)));
}

}  // namespace
}  // namespace paldera
