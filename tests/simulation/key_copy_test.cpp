#include "client/key_listing.h"
#include "proto/compared_shards.pb.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class KeyCopyTest : public ReplicationFixture {
 protected:
  static constexpr char kPath[] = "/b/p/d/f";

  KeyCopyTest() : ReplicationFixture({.wan_bytes_per_second = 200'000}) {}

  std::string create_key(std::size_t description_bytes = 0, pb::Permission permission = pb::PERMISSION_READ) {
    pb::CreateKey::Request request;
    pb::Grant& grant = *request.mutable_key()->add_grants();
    grant.set_permission(permission);
    grant.set_path_prefix(permission == pb::PERMISSION_ADMIN ? "/" : "/b");
    request.mutable_key()->set_description(std::string(description_bytes, 'x'));
    return require_value(run_task(primary_->call_site<pb::CreateKey>(request))).key().access_key();
  }

  // The transfer of these keys takes 20 s.
  void create_large_key_list() {
    for (int count = 0; count < 200; ++count) create_key(20'000);
  }

  // Returns whether both sites have confirmed.
  bool revoke_key(const std::string& access_key) {
    pb::RevokeKey::Request request;
    request.set_access_key(access_key);
    return require_value(run_task(primary_->call_site<pb::RevokeKey>(request))).peer_status().code() == 0;
  }

  Task<Status> look_up_file(SimulatedSite& site, std::string access_key) {
    CO_ASSIGN_OR_RETURN(const auto client, co_await Client::connect(world_.get_host("client").get_runtime(),
                                                                    site.make_client_options(access_key)));
    co_return to_status(co_await client->look_up_entry(kPath));
  }

  template <typename Method>
  Task<Status> call_primary(std::string access_key, typename Method::Request request = {}) {
    CO_ASSIGN_OR_RETURN(const auto client,
                        co_await Client::connect(world_.get_host("client").get_runtime(),
                                                 cluster_.get_primary().make_client_options(access_key)));
    co_return to_status(co_await client->template call_site<Method>(request));
  }

  void expect_revocation_to_survive_rollback(SimulatedSite& site) {
    put_file(kPath, 10);
    wait_until_remote_safe("/");
    const std::string revoked_key = create_key();
    const std::string valid_key = create_key();
    world_.run_for(5s);
    const auto roll_back_site = snapshot_site(world_, site);
    ASSERT_TRUE(cluster_.wait_until_ready(site));
    cluster_.establish_history(site);
    create_large_key_list();
    world_.run_for(1min);
    ASSERT_TRUE(revoke_key(revoked_key));

    roll_back_site();
    int success_count = 0;
    const auto count_success = [&]() -> Task<void> {
      if ((co_await look_up_file(site, revoked_key)).is_ok()) ++success_count;
    };
    TaskGroup lookups;
    for (int count = 0; count < 150; ++count, world_.run_for(100ms)) lookups.spawn_task(count_success());
    EXPECT_EQ(success_count, 0);
    EXPECT_TRUE(is_ok(run_task(look_up_file(site, valid_key))));
  }
};

TEST_F(KeyCopyTest, RolledBackPrimaryNeverServesARevokedKey) {
  expect_revocation_to_survive_rollback(cluster_.get_primary());
}

TEST_F(KeyCopyTest, RolledBackNorthNeverServesARevokedKey) {
  expect_revocation_to_survive_rollback(cluster_.get_north());
}

TEST_F(KeyCopyTest, RolledBackSiteNeverObeysARevokedAdminKey) {
  SimulatedSite& site = cluster_.get_primary();
  const std::string revoked_key = create_key(0, pb::PERMISSION_ADMIN);
  const std::string valid_key = create_key(0, pb::PERMISSION_ADMIN);
  world_.run_for(5s);
  const auto roll_back_site = snapshot_site(world_, site);
  ASSERT_TRUE(cluster_.wait_until_ready(site));
  cluster_.establish_history(site);
  ASSERT_TRUE(revoke_key(revoked_key));
  cluster_.set_wan_cut(true);
  roll_back_site();
  world_.run_for(10s);

  pb::CreateKey::Request request;
  pb::Grant& grant = *request.mutable_key()->add_grants();
  grant.set_permission(pb::PERMISSION_ADMIN);
  grant.set_path_prefix("/");
  EXPECT_TRUE(has_error(run_task(call_primary<pb::CreateKey>(revoked_key, request)), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(run_task(call_primary<pb::ConfirmHistory>(revoked_key)), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(is_ok(run_task(call_primary<pb::ListKeys>(std::string(kAdminAccessKey)))));

  cluster_.set_wan_cut(false);
  world_.run_for(1min);
  EXPECT_TRUE(is_ok(run_task(call_primary<pb::CreateKey>(valid_key, request))));
  EXPECT_TRUE(has_error(run_task(call_primary<pb::CreateKey>(revoked_key, request)), ErrorCode::kUnauthenticated));
}

TEST_F(KeyCopyTest, LargeKeyListCrossesASlowLinkAfterTheRevocations) {
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  SimulatedSite& north = cluster_.get_north();
  const std::string revoked_key = create_key();
  world_.run_for(5s);
  ASSERT_TRUE(is_ok(run_task(look_up_file(north, revoked_key))));
  cluster_.set_wan_cut(true);
  create_large_key_list();
  ASSERT_FALSE(revoke_key(revoked_key));
  cluster_.set_wan_cut(false);
  world_.run_for(15s);
  EXPECT_TRUE(has_error(run_task(look_up_file(north, revoked_key)), ErrorCode::kUnauthenticated));
  world_.run_for(45s);
  EXPECT_EQ(require_value(run_task(list_all_keys(*north_))).size(), 201U);

  const std::string new_key = create_key();
  world_.run_for(5s);
  EXPECT_TRUE(is_ok(run_task(look_up_file(north, new_key))));
}

}  // namespace
}  // namespace paldera
