#include "server/etcd_recovery_policy.h"

#include <gtest/gtest.h>

#include "support/matchers.h"

namespace paldera {
namespace {

// Eight servers with m = 3 and one shard, whose takeover in epoch 5 has not published yet.
class EtcdRecoveryPolicy : public testing::Test {
 protected:
  EtcdRecoveryPolicy() {
    contents_.map.set_version(9);
    contents_.map.mutable_settings()->set_parity_chunk_count(3);
    contents_.key_revision = 20;
    pb::ShardLogRecord& record = contents_.records.emplace_back();
    record.set_revision(30);
    record.set_epoch(5);
    record.add_chain()->add_chunks()->mutable_chunk_id()->set_segment_id(
        to_integer(make_log_segment_id(ShardId{0}, 4)));
    for (std::uint32_t id = 1; id <= 8; ++id) {
      pb::ServerInfo& server = *contents_.map.add_servers();
      server.set_server_id(id);
      server.add_devices()->set_device_id(id);
      pb::EtcdEvidence& evidence = evidence_[ServerId{id}];
      evidence.mutable_state()->set_has_directory(id <= 2);
      evidence.add_working_flash_ids(id);
      evidence.set_map_version(9);
      evidence.set_key_revision(20);
      pb::EtcdEvidence::Shard& shard = *evidence.add_shards();
      shard.set_revision(30);
      shard.set_newest_chunk_epoch(5);
      shard.set_newest_written_epoch(4);
    }
  }

  EtcdContents contents_;
  SiteEvidence evidence_;
};

TEST_F(EtcdRecoveryPolicy, AcceptsACurrentMinority) {
  evidence_[ServerId{1}].set_is_recovering(true);
  EXPECT_TRUE(is_ok(check_quorum_is_lost(evidence_, ServerId{1}, 5)));
  EXPECT_TRUE(is_ok(check_contents_are_current(evidence_, contents_)));
}

TEST_F(EtcdRecoveryPolicy, UpdateTakesTheNewestSavedRecordsOfRestartedServers) {
  EXPECT_TRUE(has_error(plan_etcd_update(evidence_, contents_), ErrorCode::kConflict));
  for (auto& [server_id, server] : evidence_) {
    server.clear_map_version();
    server.clear_key_revision();
  }
  EXPECT_TRUE(has_error(plan_etcd_update(evidence_, contents_), ErrorCode::kDataLoss));

  for (const std::uint32_t id : {3, 4}) {
    pb::EtcdEvidence& server = evidence_[ServerId{id}];
    server.set_saved_map_version(20 - id);
    server.mutable_saved_map()->set_version(20 - id);
    server.mutable_shards(0)->mutable_record()->set_revision(40 - id);
    server.mutable_shards(0)->mutable_record()->set_epoch(10 - id);
  }
  EXPECT_TRUE(has_error(check_contents_are_current(evidence_, contents_), ErrorCode::kDataLoss));
  const EtcdUpdate update = require_value(plan_etcd_update(evidence_, contents_));
  EXPECT_EQ(update.map.value_or(pb::ClusterMap()).version(), 17);
  EXPECT_EQ(update.records.at(ShardId{0}).epoch(), 7);
  EXPECT_EQ(update.seen_revision, 37);

  evidence_[ServerId{3}].mutable_saved_map()->mutable_proposals()->set_serial(1);
  EXPECT_TRUE(has_error(plan_etcd_update(evidence_, contents_), ErrorCode::kDataLoss));
}

TEST_F(EtcdRecoveryPolicy, RefusesWhileASecondClusterCouldForm) {
  for (const auto& change : std::vector<std::function<void(pb::EtcdEvidence&)>>{
           [](auto& server) { server.mutable_state()->set_has_directory(true); },
           [](auto& server) { server.mutable_state()->set_is_running(true); },
           [](auto& server) { server.mutable_state()->set_is_healthy_voter(true); },
           [](auto& server) { server.set_is_recovering(true); }}) {
    SiteEvidence evidence = evidence_;
    change(evidence[ServerId{8}]);
    EXPECT_TRUE(check_quorum_is_lost(evidence, ServerId{1}, 5).has_error(ErrorCode::kConflict));
  }
}

TEST_F(EtcdRecoveryPolicy, OmitsOnlyASilentServerThatCannotFormASecondCluster) {
  evidence_.erase(ServerId{8});
  const auto can_recover = [&] { return can_recover_without_server(evidence_, ServerId{1}, ServerId{8}, 5); };
  evidence_[ServerId{1}].mutable_state()->add_voter_ids(1);
  EXPECT_FALSE(can_recover());
  evidence_[ServerId{3}].mutable_state()->add_voter_ids(1);
  EXPECT_TRUE(can_recover());
  evidence_[ServerId{4}].mutable_state()->set_has_directory(true);
  EXPECT_FALSE(can_recover());
  evidence_[ServerId{4}].mutable_state()->set_is_stale(true);
  EXPECT_TRUE(can_recover());
  evidence_[ServerId{4}].mutable_state()->add_voter_ids(8);
  EXPECT_FALSE(can_recover());
}

TEST_F(EtcdRecoveryPolicy, OneServerProvesThatTheDirectoryIsOutOfDate) {
  for (const auto& change : std::vector<std::function<void(pb::EtcdEvidence&)>>{
           [](auto& server) { server.set_map_version(10); }, [](auto& server) { server.set_key_revision(21); },
           [](auto& server) { server.mutable_shards(0)->set_revision(31); },
           [](auto& server) { server.mutable_shards(0)->set_newest_chunk_epoch(6); },
           [](auto& server) { server.mutable_shards(0)->set_newest_written_epoch(5); }}) {
    SiteEvidence evidence = evidence_;
    change(evidence[ServerId{8}]);
    EXPECT_TRUE(check_contents_are_current(evidence, contents_).has_error(ErrorCode::kDataLoss));
  }
}

TEST_F(EtcdRecoveryPolicy, NeedsOneWitnessOfEveryPossibleLogSegment) {
  for (std::uint32_t id = 6; id <= 8; ++id) evidence_[ServerId{id}].set_working_flash_ids(0, 100 + id);
  EXPECT_TRUE(is_ok(check_contents_are_current(evidence_, contents_)));
  evidence_.erase(ServerId{5});
  EXPECT_TRUE(check_contents_are_current(evidence_, contents_).has_error(ErrorCode::kConflict));
}

TEST_F(EtcdRecoveryPolicy, ChunksOfFailedTakeoversAreNoProofButASealIs) {
  pb::EtcdEvidence::Shard& shard = *evidence_[ServerId{8}].mutable_shards(0);
  shard.set_newest_chunk_epoch(6);
  shard.set_newest_written_epoch(6);
  shard.set_newest_sealed_epoch(3);
  EXPECT_TRUE(is_ok(check_no_update_is_lost(evidence_, contents_)));
  shard.set_newest_sealed_epoch(4);
  EXPECT_TRUE(has_error(check_no_update_is_lost(evidence_, contents_), ErrorCode::kDataLoss));
}

}  // namespace
}  // namespace paldera
