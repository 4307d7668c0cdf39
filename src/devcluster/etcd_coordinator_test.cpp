// The contract of Coordinator, for etcd and for the simulated adapter.
// It is in this module, which generates the certificates and ports that etcd needs.
#include <gmock/gmock.h>

#include <csignal>

#include "support/etcd_site.h"
#include "support/simulated_coordinator.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

Task<void> check_coordinator_contract(Coordinator& coordinator, Clock& clock) {
  const Deadline deadline = clock.get_deadline(kRealTimeTestTimeout);
  const std::string binary_value("\0\xff\n\"=", 5);
  EXPECT_EQ(require_value(co_await coordinator.get_entry("a/1", deadline)).revision, 0);
  EXPECT_TRUE(has_error(co_await coordinator.compare_and_swap("a/1", 1, "x", deadline), ErrorCode::kConflict));

  const std::int64_t first = require_value(co_await coordinator.compare_and_swap("a/1", 0, "", deadline));
  EXPECT_TRUE(has_error(co_await coordinator.compare_and_swap("a/1", 0, "", deadline), ErrorCode::kConflict));
  const std::int64_t second =
      require_value(co_await coordinator.compare_and_swap("a/1", first, binary_value, deadline));
  EXPECT_GT(second, first);
  EXPECT_TRUE(has_error(co_await coordinator.compare_and_swap("a/1", first, "x", deadline), ErrorCode::kConflict));
  EXPECT_THAT(require_value(co_await coordinator.get_entry("a/1", deadline)),
              testing::FieldsAre("a/1", binary_value, second));

  const std::string large_value(2 * kMiB, 'v');
  for (const char* key : {"a/\xff", "a/0", "a0", "a"}) {
    EXPECT_TRUE(is_ok(co_await coordinator.compare_and_swap(key, 0, key[1] == '0' ? large_value : key, deadline)));
  }
  std::vector<std::string> keys;
  for (const CoordinatorEntry& entry : require_value(co_await coordinator.list_entries("a/", deadline))) {
    keys.push_back(entry.key);
  }
  EXPECT_THAT(keys, testing::ElementsAre("a/0", "a/1", "a/\xff"));
  EXPECT_EQ(require_value(co_await coordinator.list_entries("a/\xff", deadline)).size(), 1);
  EXPECT_TRUE(require_value(co_await coordinator.list_entries("b", deadline)).empty());
  EXPECT_EQ(require_value(co_await coordinator.list_changed_entries("a/", second - 1, deadline)).size(), 3);
  EXPECT_EQ(require_value(co_await coordinator.list_changed_entries("a/", second, deadline)).size(), 2);
  EXPECT_TRUE(require_value(co_await coordinator.get_entry("a0", deadline)).value == large_value);

  std::vector<Task<Result<CoordinatorEntry>>> reads;
  for (int index = 0; index < 400; ++index) {
    reads.push_back(coordinator.get_entry(index % 7 == 0 ? "a/1" : std::to_string(index), deadline));
  }
  const auto entries = co_await wait_for_all(std::move(reads));
  for (int index = 0; index < 400; ++index)
    EXPECT_EQ(require_value(entries[index]).revision, index % 7 == 0 ? second : 0);
}

// Concurrent swaps have independent outcomes, also if they name one key or exceed one request.
Task<void> check_concurrent_swaps(Coordinator& coordinator, Clock& clock) {
  constexpr int kKeyCount = 100;
  const Deadline deadline = clock.get_deadline(kRealTimeTestTimeout);
  std::vector<Task<Result<std::int64_t>>> swaps;
  for (int index = 0; index < 2 * kKeyCount; ++index) {
    const int key_index = index < 20 ? index / 2 : 10 + (index - 20) % (kKeyCount - 10);
    const std::int64_t expected_revision = key_index % 3 == 0 ? 1 : 0;
    swaps.push_back(coordinator.compare_and_swap(fmt::format("b/{}", key_index), expected_revision,
                                                 std::to_string(index), deadline));
  }
  const auto outcomes = co_await wait_for_all(std::move(swaps));
  const auto entries = require_value(co_await coordinator.list_entries("b/", deadline));
  EXPECT_EQ(entries.size(), kKeyCount * 2 / 3);
  for (const CoordinatorEntry& entry : entries) {
    EXPECT_EQ(require_value(outcomes[std::stoi(entry.value)]), entry.revision);
  }
  EXPECT_EQ(std::ranges::count_if(outcomes, [](auto& outcome) { return outcome.has_error(ErrorCode::kConflict); }),
            outcomes.size() - entries.size());
}

// Concurrent callers write equal bytes over equal revisions. Returns how many calls reported success.
Task<int> race_increments(Coordinator& coordinator, Clock& clock, int attempt_count) {
  int success_count = 0;
  const auto increment = [&]() -> Task<void> {
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      const Deadline deadline = clock.get_deadline(kRealTimeTestTimeout);
      const CoordinatorEntry entry = require_value(co_await coordinator.get_entry("counter", deadline));
      const auto result = co_await coordinator.compare_and_swap("counter", entry.revision, entry.value + "+", deadline);
      EXPECT_TRUE(result.is_ok() || has_error(result, ErrorCode::kConflict));
      success_count += static_cast<int>(result.is_ok());
    }
  };
  TaskGroup callers;
  for (int index = 0; index < 4; ++index) callers.spawn_task(increment);
  co_await callers.join_tasks();
  co_return success_count;
}

TEST(CoordinatorContract, HoldsForSimulatedCoordinator) {
  SimulatedWorld world;
  SimulatedEtcd etcd;
  SimulatedCoordinator coordinator(etcd, world.get_time(), world.get_clock(), world.get_random());
  world.run_task(check_coordinator_contract(coordinator, world.get_clock()));
  world.run_task(check_concurrent_swaps(coordinator, world.get_clock()));
}

TEST(CoordinatorContract, HoldsForEtcd) {
  EtcdSite site;
  site.get_loop().run_task(check_coordinator_contract(site.get_coordinator(), site.get_clock()));
  site.get_loop().run_task(check_concurrent_swaps(site.get_coordinator(), site.get_clock()));
}

TEST(EtcdCoordinator, ReportsExactOutcomeWhenRequestsAreSentToSeveralMembers) {
  EtcdSite site;
  const auto client =
      require_value(EtcdClient::create(site.get_loop(), make_etcd_client_options(site.get_config(), 1ms)));
  EtcdCoordinator coordinator(*client, site.get_loop().get_runtime());
  const int success_count = site.get_loop().run_task(race_increments(coordinator, site.get_clock(), 10));
  EXPECT_GE(success_count, 10);
  EXPECT_EQ(site.read_value("counter").size(), success_count);
}

TEST(EtcdCoordinator, FailsOverFromPausedOrKilledLeader) {
  EtcdSite site;
  const std::size_t paused_index = site.find_leader_index();
  site.get_member(paused_index).send_signal(SIGSTOP);
  site.write_value("during pause", "1");
  site.get_member(paused_index).send_signal(SIGCONT);
  site.crash_host(site.find_leader_index());
  site.write_value("after crash", "2");
  EXPECT_EQ(site.read_value("during pause"), "1");
}

TEST(EtcdCoordinator, IsRefusedWithoutClientCertificate) {
  EtcdSite site;
  EtcdClientOptions options = make_etcd_client_options(site.get_config(), 100ms);
  options.tls = {.ca_certificate = options.tls.ca_certificate};
  const auto client = require_value(EtcdClient::create(site.get_loop(), options));
  EXPECT_TRUE(has_error(site.get_loop().run_task(client->call_member(options.addresses[0], "/v3/cluster/member/list",
                                                                     nlohmann::json::object(), site.get_deadline())),
                        ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace paldera
