#include "client/site_locks.h"
#include "simulation/client_fixture.h"
#include "topology/lock_limits.h"

namespace paldera {
namespace {

constexpr const char* kDataset = "/b/p/d";

pb::FileLock make_lock(std::uint64_t inode_number, bool is_exclusive, std::uint64_t first_offset = 0,
                       std::uint64_t last_offset = INT64_MAX) {
  pb::FileLock lock;
  lock.set_inode_number(inode_number);
  lock.set_is_exclusive(is_exclusive);
  lock.set_first_offset(first_offset);
  lock.set_last_offset(last_offset);
  return lock;
}

// A client on its own host, with the locks that it has been granted.
struct LockingHost final : LocalLocks {
  LockingHost(std::string host_name, std::unique_ptr<Client> connected_client)
      : name(std::move(host_name)), client(std::move(connected_client)) {}

  std::vector<pb::FileLock> list_site_locks(const std::string& /*dataset_path*/) override { return locks; }
  void revoke_site_locks(const std::string& /*dataset_path*/, std::optional<std::uint64_t> inode_number) override {
    lost_count += std::erase_if(locks, [&](const pb::FileLock& lock) {
      return lock.inode_number() == inode_number.value_or(lock.inode_number());
    });
  }

  std::string name;
  std::unique_ptr<Client> client;
  std::vector<pb::FileLock> locks;
  std::size_t lost_count = 0;
  SiteLocks site_locks{*client, *this};
};

class SiteLockTest : public ClientFixture {
 protected:
  SiteLockTest() { EXPECT_TRUE(is_ok(run_task(client_->stage_dataset(kDataset)))); }

  std::unique_ptr<LockingHost> connect_host(const std::string& name, std::string_view access_key = kAdminAccessKey) {
    const ClientOptions options = cluster_.get_primary().make_client_options(access_key);
    return std::make_unique<LockingHost>(
        name, require_value(run_task(Client::connect(world_.get_host(name).get_runtime(), options))));
  }
  std::unique_ptr<LockingHost> connect_reader(const std::string& path_prefix = "/b") {
    pb::CreateKey::Request request;
    pb::Grant& grant = *request.mutable_key()->add_grants();
    grant.set_permission(pb::PERMISSION_READ);
    grant.set_path_prefix(path_prefix);
    const auto created = require_value(run_task(client_->call_site<pb::CreateKey>(request)));
    world_.run_for(5s);
    return connect_host("reader", created.key().access_key());
  }

  // Returns whether the lock is granted, once the site has decided that.
  Result<bool> try_lock(LockingHost& host, const pb::FileLock& lock) {
    for (const Deadline deadline = get_time() + 2 * kLockLease; get_time() < deadline; world_.run_for(100ms)) {
      const auto response = run_task(host.site_locks.request_lock(kDataset, lock, [&] { host.locks.push_back(lock); }));
      if (!response.is_ok() && !response.has_error(ErrorCode::kExpired)) return response.get_error();
      if (response.is_ok() && !response->is_undecided()) return !response->has_conflicting_lock();
    }
    return Error{ErrorCode::kTimeout, "the request is undecided"};
  }
  bool is_granted(LockingHost& host, const pb::FileLock& lock) { return require_value(try_lock(host, lock)); }
  Status release_locks(LockingHost& host, std::uint64_t inode_number) {
    return run_task(host.site_locks.report_change(kDataset, inode_number, [&] { host.locks.clear(); }));
  }

  SimulatedServer& get_leader() {
    const ShardId shard_id = get_dataset_shard(client_->get_settings(), kDataset);
    return get_server(cluster_.get_primary().get_shard_record(shard_id).leader_id());
  }
  void set_paused(const LockingHost& host, bool is_paused) {
    world_.get_host(host.name).get_clock().set_paused(is_paused);
  }

  std::unique_ptr<LockingHost> first_ = connect_host("first");
  std::unique_ptr<LockingHost> second_ = connect_host("second");
};

TEST_F(SiteLockTest, OnlyOverlappingLocksOfOneFileAndKindConflict) {
  EXPECT_TRUE(is_granted(*first_, make_lock(1, true, 10, 19)));
  EXPECT_TRUE(is_granted(*first_, make_lock(2, false)));
  EXPECT_FALSE(is_granted(*second_, make_lock(1, false, 19, 29)));
  EXPECT_TRUE(is_granted(*second_, make_lock(1, true, 20, 29)));
  EXPECT_FALSE(is_granted(*second_, make_lock(2, true)));
  EXPECT_TRUE(is_granted(*second_, make_lock(2, false)));
  pb::FileLock flock = make_lock(1, true);
  flock.set_is_flock(true);
  EXPECT_TRUE(is_granted(*second_, flock));
  EXPECT_TRUE(is_ok(release_locks(*first_, 1)));
  EXPECT_TRUE(is_granted(*second_, make_lock(1, true)));
}

TEST_F(SiteLockTest, LockSurvivesChangesOfLeaderWhileItsHolderIsSilent) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  for (int change_count = 0; change_count < 2; ++change_count) {
    SimulatedServer& leader = get_leader();
    set_paused(*first_, true);
    leader.kill_process();
    const auto response = run_task(second_->site_locks.request_lock(kDataset, make_lock(1, true), [] {}));
    EXPECT_TRUE(require_value(response).is_undecided());
    set_paused(*first_, false);
    EXPECT_FALSE(is_granted(*second_, make_lock(1, true)));
    leader.start_process();
    world_.run_for(2 * kLockLease);
  }
  EXPECT_FALSE(is_granted(*second_, make_lock(1, true)));
  EXPECT_EQ(first_->lost_count, 0U);
}

TEST_F(SiteLockTest, LockEndsWithTheLeaseOfASilentHolderWhichLearnsThat) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  set_paused(*first_, true);
  world_.run_for(kLockLease - 1s);
  EXPECT_FALSE(is_granted(*second_, make_lock(1, true)));
  world_.run_for(10s);
  EXPECT_TRUE(is_granted(*second_, make_lock(1, true)));
  set_paused(*first_, false);
  world_.run_for(1s);
  EXPECT_EQ(first_->lost_count, 1U);
  EXPECT_FALSE(is_granted(*first_, make_lock(1, true)));
}

TEST_F(SiteLockTest, NewLeaderWaitsForADeadHolderUntilItsLeaseEnds) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  const TimePoint start_time = get_time();
  first_.reset();
  get_leader().kill_process();
  EXPECT_TRUE(is_granted(*second_, make_lock(1, true)));
  EXPECT_GE(get_time() - start_time, kLockLease);
}

TEST_F(SiteLockTest, NewLeaderDoesNotWaitForAnIdleOrStoppedHolder) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  ASSERT_TRUE(is_granted(*second_, make_lock(2, true)));
  ASSERT_TRUE(is_ok(release_locks(*first_, 1)));
  world_.run_for(15s);
  run_task(second_->site_locks.end_leases(get_time() + 10s));
  first_.reset();
  second_.reset();
  const std::unique_ptr<LockingHost> third = connect_host("third");
  get_leader().kill_process();
  const auto response = require_value(run_task(third->site_locks.request_lock(kDataset, make_lock(2, true), [] {})));
  EXPECT_FALSE(response.is_undecided() || response.has_conflicting_lock());
}

TEST_F(SiteLockTest, LockSurvivesARestartAndAPauseOfTheSiteThatOutlastItsLease) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  SimulatedSite& site = cluster_.get_primary();
  site.kill_processes();
  world_.run_for(3 * kLockLease);
  for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).start_process();
  ASSERT_TRUE(cluster_.wait_until_ready(site));
  EXPECT_FALSE(is_granted(*second_, make_lock(1, true)));
  for (const bool is_paused : {true, false}) {
    for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).set_paused(is_paused);
    world_.run_for(2 * kLockLease);
  }
  EXPECT_FALSE(is_granted(*second_, make_lock(1, true)));
  EXPECT_EQ(first_->lost_count, 0U);
  EXPECT_TRUE(is_ok(release_locks(*first_, 1)));
}

TEST_F(SiteLockTest, ReleaseFailsIfTheSiteCannotConfirmAnOverdueLease) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  cluster_.get_primary().kill_processes();
  world_.run_for(kLockLease - 1s);
  EXPECT_TRUE(has_error(release_locks(*first_, 1), ErrorCode::kExpired));
  EXPECT_TRUE(first_->locks.empty());
}

TEST_F(SiteLockTest, LockOfAReadKeyYieldsToAWriterAndIsReportedAsLost) {
  const std::unique_ptr<LockingHost> reader = connect_reader();
  EXPECT_TRUE(has_error(try_lock(*reader, make_lock(1, true)), ErrorCode::kPermissionDenied));
  ASSERT_TRUE(is_granted(*reader, make_lock(1, false)));
  ASSERT_TRUE(is_granted(*reader, make_lock(2, false)));
  SimulatedServer& leader = get_leader();
  leader.kill_process();
  world_.run_for(30s);
  EXPECT_EQ(reader->lost_count, 0U);
  EXPECT_TRUE(is_granted(*first_, make_lock(1, true)));
  world_.run_for(2s);
  EXPECT_EQ(reader->lost_count, 1U);
  EXPECT_FALSE(is_granted(*reader, make_lock(1, false)));
  EXPECT_TRUE(is_granted(*first_, make_lock(2, true)));
  EXPECT_TRUE(has_error(release_locks(*reader, 2), ErrorCode::kExpired));
}

TEST_F(SiteLockTest, KeyWithoutAGrantInTheDatasetIsRefused) {
  EXPECT_TRUE(has_error(try_lock(*connect_reader("/b/other"), make_lock(1, false)), ErrorCode::kPermissionDenied));
}

TEST_F(SiteLockTest, FinishEndsOnlyExclusiveLocks) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  ASSERT_TRUE(is_granted(*first_, make_lock(2, false)));
  ASSERT_TRUE(is_ok(run_task(client_->finish_dataset(kDataset, false))));
  world_.run_for(5s);
  EXPECT_EQ(first_->lost_count, 1U);
  EXPECT_TRUE(has_error(try_lock(*second_, make_lock(1, true)), ErrorCode::kPermissionDenied));
}

TEST_F(SiteLockTest, LocksBeyondTheLimitAreRefusedAndTheOthersHold) {
  ASSERT_TRUE(is_granted(*first_, make_lock(1, true)));
  first_->locks.assign(kMaxHeldLockCount + 1, make_lock(1, true, 5, 5));
  EXPECT_TRUE(has_error(try_lock(*first_, make_lock(2, true)), ErrorCode::kLimitExceeded));
  world_.run_for(2 * kLockLease);
  EXPECT_EQ(first_->lost_count, 0U);
  EXPECT_FALSE(is_granted(*second_, make_lock(1, false, 5, 5)));
}

}  // namespace
}  // namespace paldera
