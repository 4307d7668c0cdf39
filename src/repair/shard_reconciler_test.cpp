#include "repair/shard_reconciler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/chunk_store_harness.h"

namespace paldera {
namespace {

class ShardReconcilerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(harness_.start_server())); }

  // Returns whether the first reconciliation ends. The reconciler keeps running.
  bool reconcile_shard(std::shared_ptr<ShardRouter> router, ShardId shard_id) {
    router_ = std::move(router);
    const ReconcilerContext context{harness_.server->get_runtime(),
                                    harness_.server->get_server_id(),
                                    harness_.server->get_incarnation(),
                                    harness_.server->get_view(),
                                    *harness_.store,
                                    *router_,
                                    [](SegmentId) { return false; },
                                    quarantine_};
    reconciler_.emplace(context_.emplace(context), shard_id, comparison_permits_);
    tasks_.spawn_task(reconciler_->run_loop());
    return harness_.world.run_until([&] { return reconciler_->is_reconciled(); }, 5s);
  }

  ChunkStoreHarness harness_;
  Quarantine quarantine_;
  Semaphore comparison_permits_{1};
  std::shared_ptr<ShardRouter> router_;
  std::optional<ReconcilerContext> context_;
  std::optional<ShardReconciler> reconciler_;
  TaskGroup tasks_;
};

// An empty shard whose stored report serial is ahead of the wall clock. After the first refused report, it applies a
// delayed report of the server's previous process.
class ShardWithDelayedReport final : public ShardRouter {
 public:
  Task<Result<Reply<Buffer>>> call_serialized(ShardId, MethodId method_id, std::string request_bytes,
                                              Deadline) override {
    if (method_id != get_method_id<pb::ReportChunks>()) co_return Reply<Buffer>{};
    CO_ASSIGN_OR_RETURN(const auto request, parse_message<pb::ReportChunks::Request>(as_byte_span(request_bytes)));
    if (request.report_serial() > highest_serial_) ++applied_count;
    highest_serial_ = std::max(highest_serial_, request.report_serial());
    pb::ReportChunks::Response response;
    response.set_highest_report_serial(highest_serial_);
    if (std::exchange(has_delayed_report_, false)) ++highest_serial_;
    co_return Reply<Buffer>{Buffer::copy_from(response.SerializeAsString()), {}};
  }

  int applied_count = 0;

 private:
  std::uint64_t highest_serial_ = std::uint64_t{1} << 62;
  bool has_delayed_report_ = true;
};

TEST_F(ShardReconcilerTest, DoesNotReuseReportSerialOfPreviousProcess) {
  const auto shard = std::make_shared<ShardWithDelayedReport>();
  ASSERT_TRUE(reconcile_shard(shard, ShardId{0}));
  EXPECT_EQ(shard->applied_count, 1);
}

// A shard without segments, which answers every lookup with `response`.
class UpgradedShard final : public ShardRouter {
 public:
  Task<Result<Reply<Buffer>>> call_serialized(ShardId, MethodId method_id, std::string, Deadline) override {
    if (method_id != get_method_id<pb::GetSegments>()) co_return Reply<Buffer>{};
    co_return Reply<Buffer>{Buffer::copy_from(response.SerializeAsString()), {}};
  }

  pb::GetSegments::Response response;
};

TEST_F(ShardReconcilerTest, WaitsForTheRemovalRecordsOfFormat1InsteadOfQuarantining) {
  const ChunkId removed_id = make_data_chunk_id(1);
  for (const std::uint64_t serial : {1, 2, 5}) ASSERT_TRUE(is_ok(harness_.create_chunk(make_data_chunk_id(serial))));
  const auto shard = std::make_shared<UpgradedShard>();
  shard->response.set_next_serial(5);
  ASSERT_TRUE(reconcile_shard(shard, ShardId{1}));
  EXPECT_THAT(quarantine_.get_chunk_lengths(), testing::ElementsAre(testing::Key(make_data_chunk_id(5))));
  EXPECT_TRUE(harness_.store->find_chunk(removed_id));

  shard->response.add_removed_segment_ids(to_integer(removed_id.segment_id));
  shard->response.set_has_all_removals(true);
  // The next full comparison is at least 30 s away.
  harness_.world.run_for(10s);
  EXPECT_FALSE(harness_.store->find_chunk(removed_id));
  EXPECT_THAT(quarantine_.get_chunk_lengths(),
              testing::ElementsAre(testing::Key(make_data_chunk_id(2)), testing::Key(make_data_chunk_id(5))));
}

}  // namespace
}  // namespace paldera
