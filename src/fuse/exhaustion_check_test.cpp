#include "fuse/exhaustion_check.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <functional>

#include "fuse/process_inspection.h"

namespace paldera::mount {
namespace {

bool reports_exhaustion(const std::function<void()>& inspect) {
  {
    // This control also fills UBSan's cache of dynamic types. Its check of a new type needs a pipe.
    const ExhaustionCheck control;
    inspect();
    EXPECT_FALSE(control.has_failure());
  }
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

TEST(ExhaustionCheckTest, ReportsMappingSearchWithoutDescriptor) {
  EXPECT_TRUE(reports_exhaustion([] { find_shared_mapping(getpid(), {}); }));
}

}  // namespace
}  // namespace paldera::mount
