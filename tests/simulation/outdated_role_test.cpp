#include "proto/handover.pb.h"
#include "replication/handover_client.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class OutdatedRoleTest : public ReplicationFixture {
 protected:
  // Clients still reach the server.
  void isolate_last_server(SimulatedSite& site) {
    std::vector<std::string> host_names{site.get_etcd_host_name()};
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      host_names.push_back(site.get_server(index).get_host().get_name());
    }
    for (std::size_t index = 0; index + 1 < host_names.size(); ++index) {
      world_.get_network().set_blocked(host_names[index], host_names.back(), true);
      world_.get_network().set_blocked(host_names.back(), host_names[index], true);
    }
    world_.run_for(10s);
  }

  bool try_switch_roles() {
    HandoverClient handover(*primary_, false);
    for (const Deadline deadline = get_deadline(); world_.get_clock().get_time() < deadline; world_.run_for(100ms)) {
      const Result<std::string> wait_reason = run_task(handover.advance_handover());
      if (wait_reason.is_ok() && wait_reason->empty()) return true;
    }
    return false;
  }
};

TEST_F(OutdatedRoleTest, AbsentNameIsNotFoundIfMapServerHasMissedSwitch) {
  put_file("/b/p/d/first", 1000);
  // Each client refreshes its map from a random server.
  std::vector<std::unique_ptr<Client>> clients(12 * cluster_.get_primary().get_server_count());
  for (auto& client : clients) client = cluster_.connect_client(cluster_.get_primary());
  isolate_last_server(cluster_.get_primary());
  ASSERT_TRUE(try_switch_roles());
  world_.run_for(5s);
  std::erase_if(clients,
                [](const auto& client) { return client->get_view().get_map().role() != pb::SITE_ROLE_PRIMARY; });
  ASSERT_FALSE(clients.empty());
  for (const auto& client : clients) {
    EXPECT_TRUE(has_error(run_task(client->look_up_entry("/b/p/d/absent")), ErrorCode::kNotFound));
  }
}

TEST_F(OutdatedRoleTest, DirectoryWaitsSucceedThroughoutASwitch) {
  put_file("/b/p/d/first", 1000);
  wait_until_remote_safe("/");
  std::vector<std::unique_ptr<Client>> clients;
  for (int count = 0; count < 4; ++count) {
    for (const auto& site : cluster_.get_sites()) clients.push_back(cluster_.connect_client(*site));
  }
  std::set<std::string> error_messages;
  const auto repeat_wait = [&](Client& client) -> Task<void> {
    for (;; co_await world_.get_clock().sleep_for(5ms)) {
      const Status status = co_await client.wait_until_remote_safe("/b/p/d", get_deadline());
      if (!status.is_ok()) error_messages.insert(status.get_error().message);
    }
  };
  TaskGroup waits;
  for (const auto& client : clients) waits.spawn_task(repeat_wait(*client));
  ASSERT_TRUE(try_switch_roles());
  world_.run_for(5s);
  EXPECT_EQ(error_messages, std::set<std::string>{});
}

// The handover's calls of the peer end before the client's own attempt does.
TEST_F(OutdatedRoleTest, PeerClientLeavesAnIsolatedServerAfterACancelledCall) {
  ClientOptions options = cluster_.get_north().make_client_options(kServerAccessKey);
  options.remote_site = primary_->get_view().get_map().peer();
  std::vector<std::unique_ptr<Client>> clients(6 * cluster_.get_north().get_server_count());
  for (auto& client : clients) {
    client = require_value(run_task(Client::connect(world_.get_host("client").get_runtime(), options)));
  }
  isolate_last_server(cluster_.get_north());
  const auto times_out = [&](Client& client) {
    Clock& clock = world_.get_clock();
    const Deadline deadline = clock.get_deadline(6 * client.get_view().get_failure_timeout());
    const pb::AcceptHandover::Request request;
    return run_task(run_with_deadline(clock, deadline, client.call_site<pb::AcceptHandover>(request)))
        .has_error(ErrorCode::kTimeout);
  };
  std::erase_if(clients, [&](const auto& client) { return !times_out(*client); });
  ASSERT_FALSE(clients.empty());
  for (const auto& client : clients) EXPECT_FALSE(times_out(*client));
}

}  // namespace
}  // namespace paldera
