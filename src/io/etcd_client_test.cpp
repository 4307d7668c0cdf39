#include "io/etcd_client.h"

#include "support/matchers.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

// Each member answers every request after its latency.
class SimulatedMemberPool final : public EtcdConnectionPool {
 public:
  SimulatedMemberPool(Clock& clock, const std::map<std::string, Duration>& latencies)
      : clock_(clock), latencies_(latencies) {}

  Task<Result<HttpReply>> post_request(std::string address, std::string, std::string, bool& was_sent) override {
    was_sent = true;
    co_await clock_.sleep_for(latencies_.at(address));
    co_return HttpReply{.status_code = 200, .body = "{}"};
  }

 private:
  Clock& clock_;
  const std::map<std::string, Duration>& latencies_;
};

class EtcdClientFailoverTest : public testing::TestWithParam<Duration> {};

TEST_P(EtcdClientFailoverTest, LeavesHungMemberAfterReplyWithAnyLatency) {
  constexpr Duration kCallTimeout = 2s;
  SimulatedWorld world;
  const Runtime runtime = world.get_host("client").get_runtime();
  std::map<std::string, Duration> latencies{{"first", GetParam()}, {"second", 1ms}};
  EtcdClient client(runtime, {.addresses = {"first", "second"}},
                    std::make_unique<SimulatedMemberPool>(runtime.clock, latencies));
  const auto call_cluster = [&] {
    return world.run_task(
        client.call_cluster(kEtcdRangeTarget, make_etcd_probe_request(), runtime.clock.get_deadline(kCallTimeout)));
  };
  ASSERT_TRUE(is_ok(world.run_task(
      client.call_member("first", kEtcdRangeTarget, make_etcd_probe_request(), runtime.clock.get_deadline(1min)))));

  latencies["first"] = 1h;
  Result<EtcdReply> reply = call_cluster();
  for (int retry_count = 0; !reply.is_ok() && retry_count < 2; ++retry_count) reply = call_cluster();
  ASSERT_TRUE(is_ok(reply));
  EXPECT_EQ(reply->address, "second");
}

INSTANTIATE_TEST_SUITE_P(Latencies, EtcdClientFailoverTest, testing::Values(1ms, 300ms, 700ms, 1s, 10s),
                         [](const testing::TestParamInfo<Duration>& parameter) {
                           return fmt::format("{}ms", parameter.param / 1ms);
                         });

}  // namespace
}  // namespace paldera
