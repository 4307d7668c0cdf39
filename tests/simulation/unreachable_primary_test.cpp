#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class UnreachablePrimaryTest : public ReplicationFixture {
 protected:
  // Looks up absent names at North concurrently. Returns the number of lookups that took over 100 ms.
  int count_slow_misses(ErrorCode expected_code) {
    int slow_count = 0;
    const auto look_up = [&](std::string path) -> Task<Status> {
      const TimePoint start_time = world_.get_clock().get_time();
      const Result<pb::Entry> entry = co_await north_->look_up_entry(std::move(path));
      EXPECT_TRUE(has_error(entry, expected_code));
      if (world_.get_clock().get_time() - start_time > 100ms) ++slow_count;
      co_return Status{};
    };
    std::vector<Task<Status>> lookups;
    for (int index = 0; index < 30; ++index) lookups.push_back(look_up(fmt::format("/b/p/d/absent{}", index)));
    run_task(wait_for_all(std::move(lookups)));
    return slow_count;
  }
};

TEST_F(UnreachablePrimaryTest, OneMissAtATimeWaitsDuringACut) {
  put_file("/b/p/d/f", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  count_slow_misses(ErrorCode::kPrimaryUnreachable);
  world_.run_for(10s);
  EXPECT_EQ(count_slow_misses(ErrorCode::kPrimaryUnreachable), 1);
  cluster_.set_wan_cut(false);
  world_.run_for(5s);
  count_slow_misses(ErrorCode::kNotFound);
}

}  // namespace
}  // namespace paldera
