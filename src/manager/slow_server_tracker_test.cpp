#include "manager/slow_server_tracker.h"

#include <gmock/gmock.h>

namespace paldera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowServerTrackerTest : public testing::Test {
 protected:
  SlowServerTrackerTest() {
    for (std::uint32_t index = 0; index < 16; ++index) reports_.push_back({ServerId{index}});
  }

  std::vector<std::uint32_t> list_slow_servers_after(Duration duration) {
    tracker_.update_servers(reports_, now_ += duration, 500ms);
    std::vector<std::uint32_t> server_ids;
    for (const SlownessReport& report : reports_) {
      if (tracker_.is_slow(report.server_id)) server_ids.push_back(to_integer(report.server_id));
    }
    return server_ids;
  }

  TimePoint now_{};
  std::vector<SlownessReport> reports_;
  SlowServerTracker tracker_;
};

TEST_F(SlowServerTrackerTest, TwoReportsMarkAServerAndOneKeepsIt) {
  reports_[1].slow_peers = {ServerId{5}};
  EXPECT_THAT(list_slow_servers_after(1s), IsEmpty());
  reports_[2].slow_peers = {ServerId{5}};
  EXPECT_THAT(list_slow_servers_after(1s), ElementsAre(5));
  reports_[2].slow_peers.clear();
  EXPECT_THAT(list_slow_servers_after(1min), ElementsAre(5));
  reports_[1].slow_peers.clear();
  EXPECT_THAT(list_slow_servers_after(5s), ElementsAre(5));
  EXPECT_THAT(list_slow_servers_after(1s), IsEmpty());
}

TEST_F(SlowServerTrackerTest, ReportsOfSlowServersDoNotCount) {
  reports_[1].has_slow_flash = reports_[2].has_slow_flash = true;
  EXPECT_THAT(list_slow_servers_after(1s), ElementsAre(1, 2));
  reports_[1].slow_peers = reports_[2].slow_peers = {ServerId{5}};
  EXPECT_THAT(list_slow_servers_after(1s), ElementsAre(1, 2));
}

TEST_F(SlowServerTrackerTest, ASelfReportMarksAServerOnlyIfNoOtherServerHasOne) {
  reports_[1].slow_peers = {ServerId{1}};
  EXPECT_THAT(list_slow_servers_after(1s), IsEmpty());
  reports_[2].slow_peers = {ServerId{2}};
  EXPECT_THAT(list_slow_servers_after(250ms), IsEmpty());
  reports_[2].slow_peers.clear();
  EXPECT_THAT(list_slow_servers_after(5s), IsEmpty());
  EXPECT_THAT(list_slow_servers_after(1s), ElementsAre(1));
}

TEST_F(SlowServerTrackerTest, AtMostAFifthIsSlowAndNoneInAnOverload) {
  for (std::size_t index = 0; index < 7; ++index) reports_[index].has_slow_flash = true;
  EXPECT_THAT(list_slow_servers_after(1s), IsEmpty());
  reports_[0].has_slow_flash = false;
  EXPECT_EQ(list_slow_servers_after(1s).size(), 3);
}

}  // namespace
}  // namespace paldera
