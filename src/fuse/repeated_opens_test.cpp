#include "fuse/repeated_opens.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

constexpr pid_t kThreadId = 100;
constexpr NodeId kFirstNodeId = 5;
constexpr NodeId kSecondNodeId = 6;

class RepeatedLinkTest : public testing::Test {
 protected:
  RepeatedLinkTest() { opens_.record_stale_link(kThreadId, kFirstNodeId, target_); }

  void look_up_target() { opens_.record_link_lookup(kThreadId, target_, false); }

  LinkAttempt link_second_node_by_name() {
    opens_.record_link_lookup(kThreadId, source_, true);
    opens_.record_name(kThreadId, source_.node_id, source_.name);
    look_up_target();
    return opens_.take_link_attempt(kThreadId, kSecondNodeId, source_, target_);
  }

  const PathReference source_{2, "state"};
  const PathReference target_{2, "snapshot"};
  RepeatedOpens opens_;
};

TEST_F(RepeatedLinkTest, OnlyTheNextLinkIsARepetition) {
  EXPECT_EQ(link_second_node_by_name(), LinkAttempt::kRepeatedByName);
  EXPECT_EQ(link_second_node_by_name(), LinkAttempt::kFirst);
}

TEST_F(RepeatedLinkTest, RepetitionCanEndAfterTheLookupOfItsTarget) {
  look_up_target();
  EXPECT_EQ(link_second_node_by_name(), LinkAttempt::kFirst);
}

TEST_F(RepeatedLinkTest, RepetitionCanEndAtAMissingSource) {
  opens_.record_link_lookup(kThreadId, source_, false);
  EXPECT_EQ(link_second_node_by_name(), LinkAttempt::kFirst);
}

}  // namespace
}  // namespace paldera::mount
