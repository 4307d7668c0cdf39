#include "fuse/path_locks.h"

#include <gtest/gtest.h>

#include "support/simulated_world.h"

namespace paldera::mount {
namespace {

class PathLocksTest : public testing::Test {
 protected:
  NodeId add_directory(NodeId parent_id, std::string_view name) {
    return nodes_.bind_child(parent_id, name, {.mode = S_IFDIR, .entry_key = ++last_entry_key_}, {}).id;
  }
  // `lock` is set once it is granted.
  void start_locking(PathLocks::Lock& lock, Task<PathLocks::Lock> locking) {
    tasks_.spawn_task([](PathLocks::Lock& output, Task<PathLocks::Lock> task) -> Task<void> { output = co_await task; }(
                                                                                  lock, std::move(locking)));
    world_.run_for(1s);
  }
  void release_lock(PathLocks::Lock& lock) {
    lock.reset();
    world_.run_for(1s);
  }

  SimulatedWorld world_;
  Loop& loop_ = world_.get_host("mount").get_loops().front();
  NodeTable nodes_{{.mode = S_IFDIR}, 100};
  PathLocks locks_{nodes_};
  std::uint64_t last_entry_key_ = 0;
  const NodeId directory_id_ = add_directory(kRootNodeId, "a");
  const NodeId child_id_ = add_directory(directory_id_, "child");
  PathLocks::Lock earlier_;
  PathLocks::Lock rename_;
  PathLocks::Lock later_;
  PathLocks::Lock unrelated_;
  TaskGroup tasks_;
};

TEST_F(PathLocksTest, RenameWaitsForEarlierCallsBelowItAndDelaysOnlyLaterOnesThere) {
  start_locking(earlier_, locks_.lock_shared(loop_, {child_id_, "file"}));
  start_locking(rename_, locks_.lock_exclusive(loop_, {kRootNodeId, "a"}, {kRootNodeId, "b"}));
  start_locking(later_, locks_.lock_shared(loop_, {child_id_}));
  start_locking(unrelated_, locks_.lock_shared(loop_, {kRootNodeId, "ab"}));
  EXPECT_TRUE(earlier_ && unrelated_);
  EXPECT_FALSE(rename_ || later_);
  release_lock(earlier_);
  EXPECT_TRUE(rename_);
  nodes_.move_child(kRootNodeId, "a", kRootNodeId, "b");
  release_lock(unrelated_);
  EXPECT_FALSE(later_);
  release_lock(rename_);
  EXPECT_TRUE(later_);
}

TEST_F(PathLocksTest, CancelledRenameDelaysNothing) {
  start_locking(earlier_, locks_.lock_shared(loop_, {child_id_}));
  start_locking(rename_, locks_.lock_exclusive(loop_, {kRootNodeId, "a"}, {kRootNodeId, "b"}));
  tasks_.cancel_tasks();
  start_locking(later_, locks_.lock_shared(loop_, {child_id_}));
  EXPECT_TRUE(later_);
}

}  // namespace
}  // namespace paldera::mount
