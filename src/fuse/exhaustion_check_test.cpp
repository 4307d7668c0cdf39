#include "fuse/exhaustion_check.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <functional>

#include "fuse/socket_peers.h"

namespace paldera::mount {
namespace {

bool reports_exhaustion(const std::function<void()>& inspect) {
  rlimit limit{};
  EXPECT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit zero_limit{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  const ExhaustionCheck exhaustion;
  EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  inspect();
  EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  return exhaustion.has_failure();
}

TEST(ExhaustionCheckTest, ReportsProcessWatchWithoutDescriptor) {
  EXPECT_TRUE(reports_exhaustion([] { const ProcessWatch watch(getpid()); }));
}

TEST(ExhaustionCheckTest, ReportsPeerSearchWithoutDescriptor) {
  SocketPeers peers;
  EXPECT_TRUE(reports_exhaustion([&] { peers.find_receivers({1}, nullptr); }));
}

}  // namespace
}  // namespace paldera::mount
