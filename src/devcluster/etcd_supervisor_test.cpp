// The etcd supervisor with real etcd processes.
// It is in this module, which generates the certificates and ports that etcd needs.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <csignal>

#include "support/etcd_site.h"

namespace paldera {
namespace {

namespace fs = std::filesystem;

TEST(EtcdSupervisor, RestartedMembersRejoinUnderNewIds) {
  EtcdSite site;
  site.write_value("key", "value");
  EtcdSite::MemberIds before = site.wait_for_full_membership();
  site.crash_host(0);
  site.start_host(0);
  site.get_member(1).send_signal(SIGKILL);
  EtcdSite::MemberIds after = site.wait_for_full_membership(
      [&](EtcdSite::MemberIds& ids) { return ids[0] != before[0] && ids[1] != before[1]; });
  EXPECT_EQ(after[2], before[2]);
  EXPECT_EQ(site.read_value("key"), "value");
}

TEST(EtcdSupervisor, ReplacesDirectoriesThatChangeWhileRunning) {
  EtcdSite site;
  site.write_value("key", "value");
  EtcdSite::MemberIds before = site.wait_for_full_membership();
  const fs::path backup = site.get_state_directory(1).string() + ".backup";
  fs::copy(site.get_state_directory(1), backup, fs::copy_options::recursive);
  for (const std::size_t index : {0, 1}) {
    fs::rename(site.get_state_directory(index), site.get_state_directory(index).string() + ".removed");
  }
  fs::rename(backup, site.get_state_directory(1));
  site.wait_for_full_membership([&](EtcdSite::MemberIds& ids) { return ids[0] != before[0] && ids[1] != before[1]; });
  EXPECT_EQ(site.read_value("key"), "value");
}

TEST(EtcdSupervisor, KeepsAMemberWhoseStampCannotBeRead) {
  EtcdSite site;
  const EtcdSite::MemberIds before = site.wait_for_full_membership();
  // Reading a directory fails with an error other than ENOENT, also for root.
  const fs::path stamp_path = site.get_state_directory(0) / "etcd/supervisor-stamp";
  const fs::path other_path = site.get_state_directory(0) / "unreadable";
  fs::create_directory(other_path);
  const auto exchange_paths = [&] {
    return ::renameat2(AT_FDCWD, stamp_path.c_str(), AT_FDCWD, other_path.c_str(), RENAME_EXCHANGE);
  };
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(exchange_paths(), 0);
    site.run_for(3 * Duration(site.get_config().settings.failure_timeout_ns()));
  }
  EXPECT_EQ(site.wait_for_full_membership(), before);
}

TEST(EtcdSupervisor, RecoversAfterCrashOfAllServersDuringRejoin) {
  EtcdSite site;
  site.write_value("key", "value");
  for (const Duration delay : {10ms, 40ms, 120ms, 300ms}) {
    site.crash_host(0);
    site.start_host(0);
    site.run_for(delay);
    site.crash_all_hosts();
    site.start_all_hosts();
    site.wait_for_full_membership();
    EXPECT_EQ(site.read_value("key"), "value");
  }
}

TEST(EtcdSupervisor, EmptyMajorityDoesNotBootstrapSecondCluster) {
  EtcdSite site;
  site.crash_all_hosts();
  for (std::size_t index = 0; index < kEtcdMemberCount; ++index) fs::remove_all(site.get_state_directory(index));
  site.start_all_hosts();
  site.run_for(2s);
  for (std::size_t index = 0; index < kEtcdMemberCount; ++index) EXPECT_FALSE(site.get_member(index).is_running());
}

TEST(EtcdSupervisor, ReplacesMemberOfAbsentServerWhichThenStaysOut) {
  EtcdSite site(/*replacement_delay=*/1s);
  site.write_value("key", "value");
  site.crash_host(2);
  const auto member_ids = site.wait_for_full_membership([](EtcdSite::MemberIds& ids) { return !ids.contains(2); });
  site.start_host(2);
  for (int attempt = 0; attempt < 1000 && site.get_member(2).get_state().has_directory(); ++attempt) site.run_for(50ms);
  EXPECT_FALSE(site.get_member(2).get_state().has_directory());
  EXPECT_EQ(site.wait_for_full_membership(), member_ids);
  EXPECT_EQ(site.read_value("key"), "value");
}

TEST(EtcdSupervisor, MembersWhosePeerAddressChangesRejoin) {
  EtcdSite site;
  site.write_value("key", "value");
  // The fixture starts no gateways, so their ports are free.
  std::vector<ServerConfig>& servers = site.get_mutable_config().servers;
  for (const std::size_t index : {0, 1}) {
    EtcdSite::MemberIds before = site.wait_for_full_membership();
    site.crash_host(index);
    servers[index].etcd_peer_address = servers[4 + index].s3_address;
    site.start_host(index);
    site.wait_for_full_membership([&](EtcdSite::MemberIds& ids) { return ids[index] != before[index]; });
  }
  EXPECT_EQ(site.read_value("key"), "value");
}

TEST(EtcdSupervisor, ServerWithOtherClientAddressesFindsTheQuorum) {
  EtcdSite site;
  site.crash_host(kEtcdMemberCount);
  SiteConfig config = site.get_config();
  for (ServerConfig& server : config.servers) server.etcd_client_address = server.s3_address;
  EtcdHost host(site.get_loop(), config, config.servers[kEtcdMemberCount]);
  const Deadline deadline = site.get_clock().get_deadline(60s);
  EXPECT_TRUE(is_ok(site.get_loop().run_task(host.coordinator.compare_and_swap("key", 0, "value", deadline))));
}

TEST(EtcdSupervisor, DefragmentsAndDisarmsTheSpaceAlarm) {
  EtcdSite site;
  const auto call_member = [&](const std::string& target, const nlohmann::json& request) {
    const std::string& address = site.get_config().servers[0].etcd_client_address;
    return require_value(
        site.get_loop().run_task(site.get_client().call_member(address, target, request, site.get_deadline())));
  };
  const auto get_size_bytes = [&] {
    return get_json_integer(call_member("/v3/maintenance/status", nlohmann::json::object()), "dbSize");
  };
  const nlohmann::json write{{"key", "a2V5"}, {"value", std::string(256 * kKiB, 'A')}};
  // Only the size matters, so a write may time out, as during an election.
  for (const Deadline deadline = site.get_clock().get_deadline(60s); get_size_bytes() < std::int64_t{4 * kMiB};) {
    ASSERT_LT(site.get_clock().get_time(), deadline);
    static_cast<void>(site.get_loop().run_task(site.get_client().call_member(
        site.get_config().servers[0].etcd_client_address, "/v3/kv/put", write, site.get_deadline())));
  }
  call_member("/v3/maintenance/alarm", {{"action", "ACTIVATE"}, {"memberID", "1"}, {"alarm", "NOSPACE"}});

  const Deadline deadline = site.get_clock().get_deadline(60s);
  while (call_member("/v3/maintenance/alarm", nlohmann::json::object()).contains("alarms")) {
    ASSERT_LT(site.get_clock().get_time(), deadline);
    site.run_for(100ms);
  }
  site.write_value("other", "value");
  const auto is_defragmented = [&](std::size_t index) {
    return fs::file_size(site.get_state_directory(index) / "etcd/member/snap/db") < 2 * kMiB;
  };
  // Another server may have disarmed the alarm while the one that compacted is still defragmenting.
  while (std::ranges::none_of(std::array<std::size_t, kEtcdMemberCount>{0, 1, 2, 3, 4}, is_defragmented)) {
    ASSERT_LT(site.get_clock().get_time(), deadline);
    site.run_for(100ms);
  }
}

}  // namespace
}  // namespace paldera
