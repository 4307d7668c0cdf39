#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class PeerWithoutQuorumTest : public ReplicationFixture {
 protected:
  static constexpr char kPath[] = "/b/p/d/f";

  std::string create_key() {
    pb::CreateKey::Request request;
    pb::Grant& grant = *request.mutable_key()->add_grants();
    grant.set_permission(pb::PERMISSION_READ);
    grant.set_path_prefix("/b");
    return require_value(run_task(primary_->call_site<pb::CreateKey>(request))).key().access_key();
  }

  Task<Status> look_up_file(SimulatedSite& site, std::string access_key) {
    CO_ASSIGN_OR_RETURN(const auto client, co_await Client::connect(world_.get_host("client").get_runtime(),
                                                                    site.make_client_options(access_key)));
    co_return to_status(co_await client->look_up_entry(kPath));
  }

  void expect_comparison_with_revocations(SimulatedSite& site, SimulatedSite& peer) {
    put_file(kPath, 10);
    wait_until_remote_safe("/");
    const std::string revoked_key = create_key();
    const std::string valid_key = create_key();
    world_.run_for(5s);
    const auto roll_back_site = snapshot_site(world_, site);
    ASSERT_TRUE(cluster_.wait_until_ready(site));
    cluster_.establish_history(site);
    pb::RevokeKey::Request request;
    request.set_access_key(revoked_key);
    ASSERT_EQ(require_value(run_task(primary_->call_site<pb::RevokeKey>(request))).peer_status().code(), 0);
    for (std::size_t index = 0; index < peer.get_server_count(); ++index) {
      world_.get_network().set_blocked(peer.get_server(index).get_host().get_name(), peer.get_etcd_host_name(), true);
    }
    roll_back_site();
    ASSERT_TRUE(cluster_.wait_until_ready(site));
    world_.run_for(10s);
    EXPECT_TRUE(is_ok(run_task(look_up_file(site, valid_key))));
    EXPECT_TRUE(has_error(run_task(look_up_file(site, revoked_key)), ErrorCode::kUnauthenticated));
  }
};

TEST_F(PeerWithoutQuorumTest, RolledBackPrimaryOpensWithTheRevocations) {
  expect_comparison_with_revocations(cluster_.get_primary(), cluster_.get_north());
}

TEST_F(PeerWithoutQuorumTest, RolledBackNorthOpensWithTheRevocations) {
  expect_comparison_with_revocations(cluster_.get_north(), cluster_.get_primary());
}

}  // namespace
}  // namespace paldera
