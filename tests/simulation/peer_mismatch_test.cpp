#include <gmock/gmock.h>

#include "proto/handover.pb.h"
#include "proto/site_loss.pb.h"
#include "simulation/replication_fixture.h"
#include "status/health.h"

namespace paldera {
namespace {

using testing::HasSubstr;
using MapChange = std::function<void(pb::ClusterMap&)>;

// The sites are in contact, but their configurations differ.
class PeerMismatchTest : public ReplicationFixture {
 protected:
  static constexpr char kPath[] = "/b/p/d/f";

  void restart_north(const MapChange& change, bool erases_everything) {
    SimulatedSite& north = cluster_.get_north();
    for (std::size_t index = 0; index < north.get_server_count(); ++index) {
      change(north.get_server(index).get_options().configured_map);
    }
    restart_site(north, north.get_server(0).get_options().configured_map.role(), erases_everything);
  }

  std::string find_mismatch(SimulatedSite& site) {
    for (const auto& finding : assess_health(require_value(cluster_.get_status(site))).findings) {
      if (finding.condition->name != "peer_mismatch") continue;
      EXPECT_EQ(finding.condition->severity, Severity::kCritical);
      return finding.text;
    }
    return {};
  }

  void expect_mismatch_of_new_north(const MapChange& change, std::string_view cause) {
    put_file(kPath, 1000);
    wait_until_remote_safe(kPath);
    world_.run_for(30s);
    EXPECT_EQ(find_mismatch(cluster_.get_primary()), "");
    EXPECT_EQ(find_mismatch(cluster_.get_north()), "");
    restart_north(change, true);
    world_.run_for(1min);
    EXPECT_THAT(find_mismatch(cluster_.get_primary()), HasSubstr(cause));
    EXPECT_NE(find_mismatch(cluster_.get_north()), "");
    EXPECT_FALSE(require_value(run_task(primary_->look_up_entry(kPath))).is_remote_safe());
  }

  void expect_refused_switch(const MapChange& change, std::string_view cause) {
    restart_north(change, false);
    const auto response = run_task(primary_->call_site<pb::StartHandover>({}));
    ASSERT_TRUE(has_error(response, ErrorCode::kConflict));
    EXPECT_THAT(response.get_error().message, HasSubstr(cause));
    put_file(kPath, 1000);
  }
};

TEST_F(PeerMismatchTest, OtherShardCountIsCritical) {
  expect_mismatch_of_new_north([](auto& map) { map.mutable_settings()->set_shard_count(3); }, "shard_count=3");
}

TEST_F(PeerMismatchTest, OtherNameIsCritical) {
  expect_mismatch_of_new_north([](auto& map) { map.mutable_settings()->set_site_name("west"); }, "its name is 'west'");
}

TEST_F(PeerMismatchTest, SecondPrimaryIsCritical) {
  expect_mismatch_of_new_north([](auto& map) { map.set_role(pb::SITE_ROLE_PRIMARY); }, "role SITE_ROLE_PRIMARY");
}

TEST_F(PeerMismatchTest, ShorterRetentionRefusesASwitch) {
  expect_refused_switch([](auto& map) { map.mutable_settings()->set_retention_ns(Duration(1s).count()); },
                        "site north has retention=1s");
}

TEST_F(PeerMismatchTest, ShorterHistoryRetentionRefusesASwitch) {
  expect_refused_switch([](auto& map) { map.mutable_settings()->set_history_retention_ns(Duration(1min).count()); },
                        "site north has history_retention=60s");
}

TEST_F(PeerMismatchTest, LongerRetentionPermitsASwitch) {
  restart_north([](auto& map) { map.mutable_settings()->set_retention_ns(2 * map.settings().retention_ns()); }, false);
  EXPECT_TRUE(is_ok(run_task(primary_->call_site<pb::StartHandover>({}))));
}

class ShorterRetentionTest : public PeerMismatchTest {
 protected:
  void SetUp() override {
    put_file(kPath, 1000);
    wait_until_remote_safe(kPath);
    restart_north([](auto& map) { map.mutable_settings()->set_retention_ns(Duration(1s).count()); }, false);
    world_.run_for(5s);
    cluster_.set_wan_cut(true);
    ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  }

  Status resume_purges(bool accepts_shorter_retention) {
    pb::ResumePurges::Request request;
    request.set_accepts_shorter_retention(accepts_shorter_retention);
    return to_status(run_task(north_->call_site<pb::ResumePurges>(request)));
  }
};

TEST_F(ShorterRetentionTest, PurgesResumeOnlyWithTheRetentionOfTheLostPrimary) {
  const Status status = resume_purges(false);
  ASSERT_TRUE(has_error(status, ErrorCode::kConflict));
  EXPECT_THAT(status.get_error().message, HasSubstr("site north has retention=1s"));
  const std::uint64_t retention_ns = primary_->get_settings().retention_ns();
  restart_north([&](auto& map) { map.mutable_settings()->set_retention_ns(retention_ns); }, false);
  world_.run_for(5s);
  EXPECT_TRUE(is_ok(resume_purges(false)));
}

TEST_F(ShorterRetentionTest, OperatorCanAcceptIt) { EXPECT_TRUE(is_ok(resume_purges(true))); }

}  // namespace
}  // namespace paldera
