#include <gmock/gmock.h>

#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::uint64_t kLinkRate = 2'000'000;

class BacklogTest : public ReplicationFixture {
 protected:
  BacklogTest() : ReplicationFixture({.flash_size_bytes = 256 * kMiB, .wan_bytes_per_second = kLinkRate}) {}

  void write_backlog(const std::string& dataset_path, std::uint64_t total_bytes, std::uint64_t file_size) {
    for (std::uint64_t index = 0; index < total_bytes / file_size; ++index) {
      put_file(fmt::format("{}/{}", dataset_path, index), file_size);
    }
  }

  std::uint64_t get_north_bytes(const std::string& dataset_path) {
    return require_value(run_task(read_dataset(*north_, dataset_path))).size_bytes();
  }

  // The bytes that each dataset gains at North within `duration`, after the shares have settled.
  std::vector<double> measure_gains(const std::vector<std::string>& dataset_paths, Duration duration) {
    world_.run_for(10s);
    std::vector<double> gains;
    for (const std::string& path : dataset_paths) gains.push_back(-static_cast<double>(get_north_bytes(path)));
    world_.run_for(duration);
    for (std::size_t index = 0; index < gains.size(); ++index) gains[index] += get_north_bytes(dataset_paths[index]);
    return gains;
  }
};

TEST_F(BacklogTest, DatasetsShareFullLinksEquallyWhateverTheirFileSizes) {
  cluster_.set_wan_cut(true);
  write_backlog("/a/p/small", 48 * kMiB, 256 * kKiB);
  write_backlog("/a/p/medium", 48 * kMiB, kMiB);
  write_backlog("/b/p/large", 48 * kMiB, 4 * kMiB);
  cluster_.set_wan_cut(false);
  const std::vector<double> gains = measure_gains({"/a/p/small", "/a/p/medium", "/b/p/large"}, 20s);
  const double link_bytes = 2 * 20.0 * kLinkRate;
  EXPECT_GT(gains[0] + gains[1] + gains[2], 0.9 * link_bytes);
  for (const double gain : gains) EXPECT_NEAR(gain / link_bytes, 1.0 / 3, 0.1);
}

TEST_F(BacklogTest, OneLinkStaysFullWhenTheOtherIsCut) {
  cluster_.set_wan_cut(true);
  write_backlog("/a/p/d", 80 * kMiB, kMiB);
  cluster_.set_wan_cut(false);
  world_.run_for(5s);
  cluster_.set_link_cut(0, true);
  EXPECT_GT(measure_gains({"/a/p/d"}, 20s)[0], 0.9 * 20 * kLinkRate);
}

TEST_F(BacklogTest, DatasetThatIsReadOrNamedGoesFirst) {
  // A new replica site starts only once the primary has identified it, which must not fall into the measurement.
  put_file("/first/p/d/file", 1);
  wait_until_remote_safe("/first");
  cluster_.set_wan_cut(true);
  for (const char* path : {"/a/p/other", "/a/p/read", "/b/p/named"}) write_backlog(path, 100 * kMiB, kMiB);
  cluster_.set_wan_cut(false);
  EXPECT_FALSE(run_task(north_->look_up_entry("/a/p/read/99")).is_ok());
  // Measuring uses the server key, so it does not count as reading.
  north_ = connect_as_server(cluster_.get_north());
  std::vector<double> gains = measure_gains({"/a/p/other", "/a/p/read", "/b/p/named"}, 10s);
  EXPECT_GT(gains[1], 3 * (gains[0] + gains[2]));

  pb::SetReplicationPriority::Request request;
  request.set_path("/b");
  request.set_is_prioritized(true);
  ASSERT_TRUE(is_ok(run_task(north_->get_router().call_leader<pb::SetReplicationPriority>(request, get_deadline()))));
  gains = measure_gains({"/a/p/other", "/a/p/read", "/b/p/named"}, 10s);
  EXPECT_GT(gains[2], 3 * (gains[0] + gains[1]));
}

// Only North's leader of the shard can still reach the primary site.
void disconnect_workers_from_primary(SimulatedWorld& world, SimulatedCluster& cluster, ShardId shard_id) {
  SimulatedSite& north = cluster.get_north();
  SimulatedSite& primary = cluster.get_primary();
  const ServerId leader_id{north.get_shard_record(shard_id).leader_id()};
  for (std::size_t index = 0; index < north.get_server_count(); ++index) {
    if (north.get_server(index).get_id() == leader_id) continue;
    for (std::size_t peer_index = 0; peer_index < primary.get_server_count(); ++peer_index) {
      world.get_network().set_blocked(north.get_server(index).get_host().get_name(),
                                      primary.get_server(peer_index).get_host().get_name(), true);
    }
  }
}

class DelegationTest : public ReplicationFixture {
 protected:
  static constexpr int kFileCount = 3000;

  DelegationTest() : ReplicationFixture({.server_count = 8}) {
    // The parent datasets replicate first, because other servers lead them.
    put_file("/a/p/d/first", 1);
    wait_until_remote_safe("/a/p/d");
    cluster_.set_wan_cut(true);
    std::vector<Task<Result<pb::Entry>>> writes;
    writes.reserve(kFileCount);
    for (int index = 0; index < kFileCount; ++index) {
      writes.push_back(primary_->put_file(get_path(index), Buffer::copy_from(get_path(index))));
    }
    for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(writes)))) EXPECT_TRUE(is_ok(entry));
  }

  static std::string get_path(int index) { return fmt::format("/a/p/d/{}", index); }

  // Verifies every file at North, and returns the number of segments that hold them.
  std::size_t verify_and_count_segments() {
    std::set<std::uint64_t> segment_ids;
    for (int index = 0; index < kFileCount; ++index) {
      pb::LookUp::Request request;
      request.set_shard_id(to_integer(get_dataset_shard(north_->get_settings(), "/a/p/d")));
      request.set_path(get_path(index));
      request.set_includes_layout(true);
      const auto file = require_value(run_task(north_->get_router().call_leader<pb::LookUp>(request, get_deadline())));
      segment_ids.insert(file.layout().extents(0).segment_id());
      const auto reader = north_->open_file_with_layout("/a/p/d", file.entry(), file.layout());
      EXPECT_EQ(concatenate_buffers(require_value(run_task(reader->read_range(0, kKiB)))).as_string_view(),
                get_path(index));
    }
    return segment_ids.size();
  }
};

TEST_F(DelegationTest, SeveralServersCopyOneBusyDataset) {
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/a/p/d");
  EXPECT_GE(verify_and_count_segments(), 3);
}

TEST_F(DelegationTest, LeaderCopiesTheFilesOfServersThatCannotReachThePrimary) {
  disconnect_workers_from_primary(world_, cluster_, get_dataset_shard(north_->get_settings(), "/a/p/d"));
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/a/p/d");
  verify_and_count_segments();
}

// Every host sends and receives kHostBytesPerSecond in sum.
class LargeFileTest : public ReplicationFixture {
 protected:
  static constexpr auto kPath = "/a/p/d/large";
  static constexpr std::uint64_t kFileBytes = 300 * kMiB + 12345;
  static constexpr double kHostBytesPerSecond = 1e9;

  LargeFileTest() : ReplicationFixture({.server_count = 12, .flash_size_bytes = 512 * kMiB}) {
    put_file("/a/p/d/first", 1);
    wait_until_remote_safe("/a/p/d");
    cluster_.set_wan_cut(true);
    put_file(kPath, kFileBytes);
    world_.get_network().set_host_costs({.bytes_per_second = kHostBytesPerSecond});
    cluster_.set_wan_cut(false);
  }

  // With chunks of 1 MiB, North gains a segment for each 3 MiB.
  void wait_for_north_segments(std::uint64_t segment_count) {
    pb::GetShardSummary::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(north_->get_settings(), "/a/p/d")));
    const Deadline deadline = get_deadline();
    while (require_value(run_task(north_->get_router().call_leader<pb::GetShardSummary>(request, deadline)))
               .summary()
               .segment_count() < segment_count) {
      world_.run_for(1ms);
    }
  }
};

TEST_F(LargeFileTest, IsCopiedFasterThanOneServerCould) {
  wait_for_north_segments(2);
  const TimePoint start_time = world_.get_clock().get_time();
  wait_until_remote_safe(kPath);
  // One server would receive the remaining bytes once and send them twice, at 3+3.
  EXPECT_LT(to_seconds(world_.get_clock().get_time() - start_time), 3 * (kFileBytes - 6 * kMiB) / kHostBytesPerSecond);
  EXPECT_TRUE(is_ok(check_file(*north_, kPath)));
}

TEST_F(LargeFileTest, LeaderCopiesThePartsOfServersThatFail) {
  wait_for_north_segments(30);
  disconnect_workers_from_primary(world_, cluster_, get_dataset_shard(north_->get_settings(), "/a/p/d"));
  wait_until_remote_safe(kPath);
  EXPECT_TRUE(is_ok(check_file(*north_, kPath)));
}

class RedirectTest : public ReplicationFixture {
 protected:
  static constexpr std::uint64_t kRedirectRate = kLinkRate / 2;

  RedirectTest()
      : ReplicationFixture({.flash_size_bytes = 256 * kMiB,
                            .wan_bytes_per_second = kLinkRate,
                            .redirect_bytes_per_second = kRedirectRate}) {}
};

TEST_F(RedirectTest, RedirectedReadsGetTheirShareAndReplicationTheRest) {
  cluster_.set_wan_cut(true);
  // Each dataset has its own segment, so that the reads use every server.
  for (int index = 0; index < 16; ++index) {
    put_file(fmt::format("/a/p/d{}/blocking", index), 12 * kMiB);
    put_file(fmt::format("/a/p/d{}/redirected", index), 500'000);
  }
  // The WAN window of one client is too small for the redirect rate at this latency.
  std::vector<std::unique_ptr<Client>> clients(16);
  for (auto& client : clients) client = cluster_.connect_client(cluster_.get_north());
  cluster_.set_wan_cut(false);
  double redirected_bytes = 0;
  TaskGroup readers;
  for (int index = 0; index < 16; ++index) {
    readers.spawn_task([&, index]() -> Task<void> {
      const auto reader = require_value(
          co_await clients[index]->open_file(fmt::format("/a/p/d{}/redirected", index), RedirectPolicy::kFollow));
      EXPECT_TRUE(reader->is_redirected());
      while (true) redirected_bytes += get_total_size(require_value(co_await reader->read_range(0, 500'000)));
    });
  }
  world_.run_for(10s);
  redirected_bytes = 0;
  world_.run_for(30s);
  EXPECT_LT(redirected_bytes, 1.05 * 30 * kRedirectRate);
  EXPECT_GT(redirected_bytes, 0.5 * 30 * kRedirectRate);
  // The links carry the 209 MB of backlog in 70 s beside the redirected reads.
  world_.run_for(35s);
  EXPECT_EQ(require_value(cluster_.get_status(cluster_.get_primary())).backlog_bytes(), 0);
}

// The backlog keeps the links' queues at several seconds, which is longer than the default timeout of a ping.
TEST_F(RedirectTest, FirstRedirectOfAClientSucceedsOverFullLinks) {
  put_file("/a/p/d/first", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  for (int index = 0; index < 16; ++index) put_file(fmt::format("/a/p/d/blocking{}", index), 16 * kMiB);
  put_file("/a/p/d/redirected", 1000);
  cluster_.set_wan_cut(false);
  world_.run_for(15s);
  for (int index = 0; index < 2; ++index) {
    const std::unique_ptr<Client> client = cluster_.connect_client(cluster_.get_north());
    const auto reader = run_task(client->open_file("/a/p/d/redirected", RedirectPolicy::kFollow));
    ASSERT_TRUE(is_ok(reader));
    EXPECT_TRUE((*reader)->is_redirected());
    EXPECT_TRUE(is_ok(run_task((*reader)->read_range(0, 1000))));
  }
}

class ReplicationTest : public ReplicationFixture {
 protected:
  std::vector<std::string> list_held_back_paths(SimulatedSite& site) {
    std::vector<std::string> paths;
    const auto status = cluster_.get_status(site);
    for (const pb::HeldBackDataset& dataset : status->held_back_datasets()) paths.push_back(dataset.path());
    return paths;
  }
};

TEST_F(ReplicationTest, NorthRedirectsOrRefusesAndSaysNotFoundOnlyWhenItKnows) {
  put_file("/a/p/d/old", 1000);
  wait_until_remote_safe("/a");
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/absent")), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(run_task(north_->put_file("/a/p/d/x", {})), ErrorCode::kReadOnlySite));

  cluster_.set_wan_cut(true);
  EXPECT_FALSE(put_file("/a/p/d/new", 1000).is_remote_safe());
  EXPECT_TRUE(is_ok(check_file(*north_, "/a/p/d/old")));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/new")), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/absent")), ErrorCode::kPrimaryUnreachable));
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/a/p/d/new");
  EXPECT_TRUE(is_ok(check_file(*north_, "/a/p/d/new")));
}

TEST_F(ReplicationTest, UnreadableFileHoldsBackOnlyItsDatasetUntilItIsRecordedAsLost) {
  cluster_.set_wan_cut(true);
  const pb::Entry lost = put_file("/a/p/d/lost", 100'000);
  destroy_stored_data(cluster_.get_primary());
  put_file("/a/p/d/later", 1000);
  put_file("/a/p/other/file", 1000);
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/a/p/other");
  world_.run_for(30s);
  for (const auto& site : cluster_.get_sites())
    EXPECT_THAT(list_held_back_paths(*site), testing::ElementsAre("/a/p/d"));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/later")), ErrorCode::kNotReplicated));

  pb::Mutation mutation;
  mutation.set_dataset_path("/a/p/d");
  mutation.mutable_record_lost_file()->set_file_id(lost.sequence());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(mutation))));
  wait_until_remote_safe("/a/p/d/later");
  world_.run_for(10s);
  EXPECT_TRUE(is_ok(check_file(*north_, "/a/p/d/later")));
  EXPECT_TRUE(has_error(check_file(*north_, "/a/p/d/lost"), ErrorCode::kDataLoss));
  EXPECT_FALSE(run_task(primary_->look_up_entry("/a/p/d/lost"))->is_remote_safe());
  for (const auto& site : cluster_.get_sites()) EXPECT_THAT(list_held_back_paths(*site), testing::IsEmpty());
}

TEST_F(ReplicationTest, FilesBeyondRepairAreRestoredFromTheOtherSite) {
  const pb::Entry entry = put_file("/a/p/d/large", 3 * kMiB);
  put_file("/a/p/d/small", 10);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/a/p/d", false))));
  wait_until_remote_safe("/a");
  for (const auto& [site, client] :
       {std::pair(&cluster_.get_primary(), primary_.get()), {&cluster_.get_north(), north_.get()}}) {
    cluster_.set_wan_cut(true);
    destroy_stored_data(*site);
    // A replica site that has restarted during a cut answers only servers.
    EXPECT_TRUE(has_error(check_file(*connect_as_server(*site), "/a/p/d/large"), ErrorCode::kDataLoss));
    cluster_.set_wan_cut(false);
    EXPECT_TRUE(
        cluster_.wait_for_status(*site, [](const auto& status) { return status.degraded_segment_count() == 0; }));
    EXPECT_TRUE(is_ok(check_file(*client, "/a/p/d/large")));
    EXPECT_TRUE(is_ok(check_file(*client, "/a/p/d/small")));
    EXPECT_EQ(run_task(client->look_up_entry("/a/p/d/large"))->sequence(), entry.sequence());
  }
}

}  // namespace
}  // namespace paldera
