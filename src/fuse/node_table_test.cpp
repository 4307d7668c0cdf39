#include "fuse/node_table.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

constexpr TimePoint kEarlier{1s};
constexpr TimePoint kLater{2s};

NodeAttributes make_attributes(std::uint64_t entry_key, mode_t mode = S_IFREG | 0644) {
  return {.mode = mode, .entry_key = entry_key};
}

NodeAttributes make_staged_attributes(std::uint64_t version, bool is_live = false) {
  return {.mode = S_IFREG | 0644, .entry_key = 7, .staged_id = 3, .staged_version = version, .is_live = is_live};
}

class NodeTableTest : public testing::Test {
 protected:
  NodeTable table_{make_attributes(1, S_IFDIR), 8};
};

TEST_F(NodeTableTest, DirectoryOutlivesItsLookupsWhileItHasChildren) {
  const NodeId directory = table_.bind_child(kRootNodeId, "a", make_attributes(2, S_IFDIR), kEarlier).id;
  const NodeId file = table_.bind_child(directory, "f", make_attributes(3), kEarlier).id;
  table_.move_child(kRootNodeId, "a", kRootNodeId, "b");
  table_.forget_node(directory, 1);
  EXPECT_EQ(table_.get_node(file).path, "/b/f");
  table_.forget_node(file, 1);
  EXPECT_EQ(table_.get_node_count(), 1);
}

TEST_F(NodeTableTest, AnotherEntryOfTheSameNameGetsAnotherNode) {
  const NodeId first = table_.bind_child(kRootNodeId, "f", make_attributes(2), kEarlier).id;
  EXPECT_EQ(table_.bind_child(kRootNodeId, "f", make_attributes(2), kEarlier).id, first);
  EXPECT_NE(table_.bind_child(kRootNodeId, "f", make_attributes(3), kLater).id, first);
  EXPECT_TRUE(table_.get_node(first).is_detached);
}

TEST_F(NodeTableTest, DeclinesAPrefetchedEntryThatMayBeOutdated) {
  const NodeId id = table_.bind_child(kRootNodeId, "f", make_attributes(2), kLater).id;
  EXPECT_FALSE(table_.bind_prefetched_child(kRootNodeId, "f", make_attributes(2), kEarlier, 0));
  EXPECT_FALSE(table_.bind_prefetched_child(kRootNodeId, "f", make_attributes(3), kLater, 0));
  EXPECT_EQ(table_.bind_prefetched_child(kRootNodeId, "f", make_attributes(2), kLater, 0).value_or(NodeState{}).id, id);
  table_.remove_child(kRootNodeId, "f");
  EXPECT_FALSE(table_.bind_prefetched_child(kRootNodeId, "f", make_attributes(2), kLater, 0));
}

TEST_F(NodeTableTest, EachThreadRepeatsAnOpenWhosePrefetchedPermissionsHaveChanged) {
  const NodeState node =
      table_.bind_prefetched_child(kRootNodeId, "f", make_attributes(2), kEarlier, 0).value_or(NodeState{});
  EXPECT_EQ(node.fetch_time, TimePoint{});
  const NodeAttributes restricted = make_attributes(2, S_IFREG | 0600);
  for (const pid_t thread_id : {10, 11}) {
    EXPECT_FALSE(table_.confirm_open(node.id, restricted, kLater, thread_id));
    EXPECT_TRUE(table_.confirm_open(node.id, restricted, kLater, thread_id));
  }
  table_.record_site_lookup(node.id, 12);
  EXPECT_TRUE(table_.confirm_open(node.id, restricted, kLater, 12));
  EXPECT_EQ(table_.get_node(node.id).fetch_time, kLater);
}

TEST_F(NodeTableTest, OpenRenewsInheritedAttributesOnlyWhileTheirSourcesAreCurrent) {
  const NodeId directory = table_.bind_child(kRootNodeId, "a", make_attributes(2, S_IFDIR), kEarlier).id;
  NodeAttributes attributes = make_attributes(3);
  attributes.inherits_mode = true;
  const NodeId id = table_.bind_child(directory, "f", attributes, kEarlier).id;
  for (const TimePoint time : {kEarlier + kAttributeLifetime / 2, kEarlier + 2 * kAttributeLifetime}) {
    EXPECT_TRUE(table_.confirm_open(id, attributes, time, 10));
    EXPECT_EQ(table_.get_node(id).fetch_time, kEarlier + kAttributeLifetime / 2);
  }
}

TEST_F(NodeTableTest, ClosedVersionsOfAStagedFileShareNoNode) {
  const NodeId first = table_.bind_child(kRootNodeId, "f", make_staged_attributes(1), kEarlier).id;
  const NodeId second = table_.bind_child(kRootNodeId, "f", make_staged_attributes(2), kLater).id;
  EXPECT_NE(second, first);
  EXPECT_EQ(table_.refresh_node(first, make_staged_attributes(2), kLater).attributes.staged_version, 1);
  EXPECT_EQ(table_.bind_child(kRootNodeId, "f", make_staged_attributes(1), kEarlier).id, second);
}

TEST_F(NodeTableTest, LiveNodeFollowsEveryVersionButServesNoReaderOfAClosedOne) {
  const NodeId live = table_.bind_child(kRootNodeId, "f", make_staged_attributes(1, true), kEarlier).id;
  EXPECT_EQ(table_.bind_child(kRootNodeId, "f", make_staged_attributes(2, true), kEarlier).id, live);
  EXPECT_NE(table_.bind_child(kRootNodeId, "f", make_staged_attributes(3), kLater).id, live);
  const NodeAttributes attributes = table_.refresh_node(live, make_staged_attributes(3), kLater).attributes;
  EXPECT_TRUE(attributes.is_live);
  EXPECT_EQ(attributes.staged_version, 3);
}

TEST_F(NodeTableTest, OpenAppendLeavesTheNodeItsClosedVersion) {
  NodeAttributes closed = make_staged_attributes(1);
  closed.size = 10;
  NodeAttributes appended = make_staged_attributes(2, true);
  appended.size = 15;
  const NodeId id = table_.bind_child(kRootNodeId, "f", closed, kEarlier).id;
  table_.advance_version(id, closed, appended, kLater);
  const NodeState node = table_.refresh_node(id, make_staged_attributes(3, true), kLater);
  EXPECT_TRUE(node.is_advanced);
  EXPECT_FALSE(node.attributes.is_live);
  EXPECT_EQ(node.attributes.staged_version, 1);
  EXPECT_EQ(node.attributes.get_visible_size(), 15);
}

TEST_F(NodeTableTest, AppendedSizeIsWithheldUntilTheLastPageIsInvalidated) {
  NodeAttributes closed = make_staged_attributes(1);
  closed.size = 10;
  NodeAttributes appended = make_staged_attributes(2);
  appended.size = 15;
  const NodeId id = table_.bind_child(kRootNodeId, "f", closed, kEarlier).id;
  table_.advance_version(id, closed, appended, kLater);
  EXPECT_EQ(to_file_status(table_.refresh_node(id, appended, kLater).attributes).st_size, 10);
  const NodeState found = table_.bind_child(kRootNodeId, "f", appended, kLater);
  EXPECT_NE(found.id, id);
  EXPECT_EQ(to_file_status(found.attributes).st_size, 15);
  const auto record_invalidation = [](NodeAttributes& attributes) { attributes.max_reported_size = 15; };
  EXPECT_EQ(to_file_status(table_.change_attributes(id, record_invalidation)).st_size, 15);
}

TEST_F(NodeTableTest, StagedFilesWithOneInodeNumberShareNoNode) {
  pb::Entry entry;
  entry.set_inode_number(42);
  entry.mutable_staged()->set_staged_id(5);
  const NodeId first = table_.bind_child(kRootNodeId, "f", make_node_attributes(entry, "/b21/p/d"), kEarlier).id;
  EXPECT_NE(table_.bind_child(kRootNodeId, "g", make_node_attributes(entry, "/i21/p/d"), kEarlier).id, first);
  entry.mutable_staged()->set_staged_id(6);
  EXPECT_NE(table_.bind_child(kRootNodeId, "h", make_node_attributes(entry, "/b21/p/d"), kEarlier).id, first);
}

TEST_F(NodeTableTest, HardLinksShareANodeThatReleasesItsFormerDirectory) {
  const NodeId directory = table_.bind_child(kRootNodeId, "a", make_attributes(2, S_IFDIR), kEarlier).id;
  const NodeId id = table_.bind_child(directory, "f", make_staged_attributes(1), kEarlier).id;
  table_.forget_node(directory, 1);
  EXPECT_EQ(table_.bind_child(kRootNodeId, "g", make_staged_attributes(1), kLater).id, id);
  EXPECT_EQ(table_.get_node(id).path, "/g");
  table_.forget_node(id, 2);
  EXPECT_EQ(table_.get_node_count(), 1);
  EXPECT_EQ(table_.find_staged_file(7), nullptr);
}

TEST_F(NodeTableTest, OutdatedAnswersChangeNothing) {
  const NodeId id = table_.bind_child(kRootNodeId, "f", make_attributes(2, S_IFREG | 0600), kLater).id;
  EXPECT_EQ(table_.bind_child(kRootNodeId, "f", make_attributes(2), kEarlier).attributes.mode, S_IFREG | 0600);
  EXPECT_TRUE(table_.bind_child(kRootNodeId, "f", make_attributes(3), kEarlier).is_detached);
  table_.record_missing_child(kRootNodeId, "f", kEarlier);
  EXPECT_EQ(table_.find_child(kRootNodeId, "f")->id, id);
}

TEST_F(NodeTableTest, ListingDoesNotRestoreARemovedName) {
  const std::uint64_t removal_count = table_.get_node(kRootNodeId).removal_count;
  table_.remove_child(kRootNodeId, "f");
  EXPECT_FALSE(table_.bind_listed_child(kRootNodeId, "f", make_attributes(2), removal_count));
}

TEST_F(NodeTableTest, ListingStopsAtTheLimitAndEvictionStartsWithTheOldest) {
  EXPECT_TRUE(table_.list_eviction_candidates().empty());
  for (int index = 0; index < 100; ++index) {
    table_.bind_listed_child(kRootNodeId, std::to_string(index), make_attributes(index + 2), 0);
  }
  EXPECT_EQ(table_.get_node_count(), 8);
  const std::vector<NodeName> candidates = table_.list_eviction_candidates();
  ASSERT_EQ(candidates.size(), 2);
  EXPECT_EQ(candidates.front().name, "0");
}

}  // namespace
}  // namespace paldera::mount
