#include "client/deleted_files.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

using RestoreOrderTest = ReplicationFixture;

TEST_F(RestoreOrderTest, DatasetReturnsWithItsLastOwner) {
  const auto apply_mutation = [&](pb::Mutation mutation) -> Task<Status> {
    co_return to_status(co_await primary_->apply_mutation(std::move(mutation)));
  };
  for (const std::uint32_t user_id : {7U, 8U}) {
    ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
    pb::Attributes access;
    access.set_mode(0750);
    access.set_user_id(user_id);
    ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/d", access))));
    const std::string path = "/b/p/d/" + std::to_string(user_id);
    put_file(path, 1000);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
    ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  }
  const auto restore_file = [&](pb::Entry entry, RestoreAction) {
    pb::Mutation mutation;
    mutation.mutable_restore_file()->set_path(entry.path());
    return apply_mutation(std::move(mutation));
  };
  ASSERT_TRUE(is_ok(run_task(visit_in_restore_order(*primary_, "/b/p/d", std::nullopt, restore_file))));
  EXPECT_EQ(require_value(run_task(primary_->look_up_local_entry("/b/p/d"))).attributes().user_id(), 8U);
  const pb::Attributes earlier = require_value(run_task(primary_->look_up_local_entry("/b/p/d/7"))).attributes();
  EXPECT_EQ(earlier.mode(), 0600U);
  EXPECT_EQ(earlier.user_id(), 7U);
}

}  // namespace
}  // namespace paldera
