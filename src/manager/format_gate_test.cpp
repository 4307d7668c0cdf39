#include <gmock/gmock.h>

#include "manager/map_configuration.h"
#include "manager/site_record.h"
#include "manager/site_state.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

constexpr std::uint32_t kServerCount = 8;

pb::ClusterMap make_map_of_format(std::uint32_t format_version) {
  pb::ClusterMap map = make_test_cluster_map(kServerCount);
  for (pb::ServerInfo& server : *map.mutable_servers()) {
    server.set_format_version(format_version);
    server.set_incarnation(1);
  }
  return map;
}

Status record_heartbeat(SiteState& state, std::uint32_t server_id, std::uint64_t incarnation,
                        std::uint32_t program_format_version) {
  pb::SendHeartbeat::Request request;
  request.set_server_id(server_id);
  request.set_incarnation(incarnation);
  request.set_program_format_version(program_format_version);
  request.mutable_configuration();
  return state.record_heartbeat(request, TimePoint{});
}

TEST(FormatGate, RisesOnlyWhileEveryServerRunsTheProgram) {
  const ClusterView view(make_map_of_format(1));
  SiteState state(view, ServerId{}, TimePoint{});
  for (std::uint32_t server_id = 1; server_id <= kServerCount; ++server_id) {
    EXPECT_FALSE(state.can_raise_format(view.get_map(), TimePoint{}));
    ASSERT_TRUE(record_heartbeat(state, server_id, 1, kProgramFormatVersion).is_ok());
  }
  EXPECT_TRUE(state.can_raise_format(view.get_map(), TimePoint{}));
  EXPECT_FALSE(state.can_raise_format(view.get_map(), TimePoint{} + 1h));

  ASSERT_TRUE(record_heartbeat(state, 3, 2, kProgramFormatVersion - 1).is_ok());
  pb::ClusterMap map = view.get_map();
  map.mutable_servers(2)->set_incarnation(2);
  EXPECT_FALSE(state.can_raise_format(map, TimePoint{}));
}

TEST(FormatGate, RefusesHeartbeatOfOlderProgram) {
  const ClusterView view(make_map_of_format(kProgramFormatVersion));
  SiteState state(view, ServerId{}, TimePoint{});
  EXPECT_TRUE(record_heartbeat(state, 1, 1, kProgramFormatVersion - 1).has_error(ErrorCode::kUnsupportedVersion));
}

TEST(FormatGate, StartOfServerKeepsTheFormat) {
  for (const std::uint32_t format_version : {1, 2, 3}) {
    pb::ClusterMap map = make_map_of_format(format_version);
    const pb::ClusterMap configured_map = make_test_cluster_map(kServerCount + 1);
    for (std::uint32_t server_id = 1; server_id <= kServerCount + 1; ++server_id) {
      ASSERT_TRUE(apply_server_configuration(map, configured_map, ServerId{server_id}).is_ok());
      EXPECT_EQ(map.servers(static_cast<int>(server_id) - 1).format_version(), format_version);
    }
  }
}

TEST(FormatGate, RecordOfFormat3ExcludesOlderPrograms) {
  for (const auto& [format_version, record_version] : {std::pair(1U, 1U), {2U, 1U}, {3U, 2U}}) {
    pb::SiteRecord record;
    *record.mutable_map() = make_map_of_format(format_version);
    const Result<pb::SiteRecord> decoded = decode_site_record({"site/map", encode_site_record(record), 1});
    ASSERT_TRUE(decoded.is_ok());
    EXPECT_EQ(decoded->format_version(), record_version);
  }
}

}  // namespace
}  // namespace paldera
