// Faults on single paths between hosts, which calls avoid by passing through another server.
#include "simulation/client_fixture.h"

namespace paldera {
namespace {

class RelayTest : public ClientFixture {
 protected:
  static constexpr const char* kDatasetPath = "/b/p/d";

  explicit RelayTest(const SimulatedClusterOptions& options = {}) : ClientFixture(options) {}

  pb::ShardLogRecord get_shard_record() {
    return cluster_.get_primary().get_shard_record(get_dataset_shard(client_->get_settings(), kDatasetPath));
  }
  std::string get_host_name(std::uint32_t server_id) { return get_server(server_id).get_host().get_name(); }

  void set_path_blocked(const std::string& first_host, const std::string& second_host, bool is_blocked) {
    world_.get_network().set_blocked(first_host, second_host, is_blocked);
    world_.get_network().set_blocked(second_host, first_host, is_blocked);
  }

  // Writes a file every 50 ms, and returns the longest time that one took.
  Duration write_files(Duration duration) {
    Duration longest_duration{};
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; world_.run_for(50ms)) {
      const TimePoint start_time = get_time();
      last_path_ = fmt::format("{}/{}", kDatasetPath, file_count_++);
      last_data_ = put_random_file(last_path_, 3000);
      longest_duration = std::max(longest_duration, get_time() - start_time);
    }
    return longest_duration;
  }

  int file_count_ = 0;
  std::string last_path_;
  Buffer last_data_;
};

TEST_F(RelayTest, ClientThatAloneCannotReachTheLeaderStallsForUnderASecond) {
  write_files(1s);
  const std::uint32_t leader_id = get_shard_record().leader_id();
  set_path_blocked("client", get_host_name(leader_id), true);
  EXPECT_LT(to_seconds(write_files(20s)), 1);
  EXPECT_TRUE(has_contents(last_path_, last_data_));
  EXPECT_EQ(get_shard_record().leader_id(), leader_id);

  // The direct path returns, so the relay is no longer needed.
  set_path_blocked("client", get_host_name(leader_id), false);
  EXPECT_LT(to_seconds(write_files(3s)), 0.1);
}

TEST_F(RelayTest, ClientChangesARelayThatFails) {
  write_files(1s);
  const pb::ShardLogRecord record = get_shard_record();
  set_path_blocked("client", get_host_name(record.leader_id()), true);
  write_files(2s);
  for (const std::uint32_t server_id : record.replica_ids()) {
    if (server_id == record.leader_id()) continue;
    set_path_blocked("client", get_host_name(server_id), true);
    EXPECT_LT(to_seconds(write_files(3s)), 1.5) << server_id;
    set_path_blocked("client", get_host_name(server_id), false);
    write_files(2s);
  }
}

TEST_F(RelayTest, RelayedCallsHaveOnlyTheGrantsOfTheirKey) {
  write_files(1s);
  pb::CreateKey::Request request;
  pb::Grant& grant = *request.mutable_key()->add_grants();
  grant.set_path_prefix(kDatasetPath);
  grant.set_permission(pb::PERMISSION_READ);
  const auto created = require_value(run_task(client_->call_site<pb::CreateKey>(request)));
  const auto reader =
      require_value(connect_client(cluster_.get_primary().make_client_options(created.key().access_key()), "reader"));
  set_path_blocked("reader", get_host_name(get_shard_record().leader_id()), true);
  EXPECT_TRUE(has_contents(*require_value(run_task(reader->open_file(last_path_, RedirectPolicy::kRefuse))),
                           last_data_.as_string_view()));
  EXPECT_TRUE(has_error(run_task(reader->delete_file(last_path_)), ErrorCode::kPermissionDenied));
}

// One cut path does not make the manager mark a server down.
class RelayWithoutSpareServerTest : public RelayTest {
 protected:
  RelayWithoutSpareServerTest() : RelayTest({.server_count = 6}) {}
};

TEST_F(RelayWithoutSpareServerTest, LeaderThatReachesTooFewServersOpensSegments) {
  write_files(1s);
  const pb::ShardLogRecord record = get_shard_record();
  const pb::SiteStatus status = require_value(cluster_.get_status(cluster_.get_primary()));
  const std::uint32_t manager_id = to_integer(cluster_.get_primary().get_manager(status).get_id());
  std::uint32_t other_id = 1;
  while (other_id == manager_id || std::ranges::count(record.replica_ids(), other_id) > 0) ++other_id;
  set_path_blocked(get_host_name(record.leader_id()), get_host_name(other_id), true);
  for (int round = 0; round < 3; ++round) {
    // The segment is sealed meanwhile.
    world_.run_for(8s);
    EXPECT_LT(to_seconds(write_files(1s)), round == 0 ? 1.5 : 0.1);
  }
  EXPECT_TRUE(has_contents(last_path_, last_data_));
}

}  // namespace
}  // namespace paldera
