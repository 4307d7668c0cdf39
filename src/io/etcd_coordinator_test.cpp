// The duration and the requests of a compare-and-swap while members of a modelled etcd fail.
#include "io/etcd_coordinator.h"

#include "support/matchers.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

using nlohmann::json;

constexpr Duration kSuspicionDelay = 100ms;

// Members that share one store without a history. A silent member never answers, and nor does any during an election.
struct EtcdModel {
  Duration latency = 20ms;
  std::set<std::string> silent_addresses;
  TimePoint election_end_time{};
  std::int64_t term = 1;
  std::int64_t revision = 1;
  std::map<std::string, json> entries;
  int write_request_count = 0;
  std::string write_address;  // Of the last reply to a write.
};

class ModelMemberPool final : public EtcdConnectionPool {
 public:
  ModelMemberPool(Clock& clock, EtcdModel& model) : clock_(clock), model_(model) {}

  Task<Result<HttpReply>> post_request(std::string address, std::string, std::string body, bool& was_sent) override {
    was_sent = true;
    const bool is_write = body.find("request_put") != std::string::npos;
    model_.write_request_count += static_cast<int>(is_write);
    if (model_.silent_addresses.contains(address)) co_await clock_.sleep_for(1h);
    if (clock_.get_time() < model_.election_end_time) {
      // A member fails its waiting reads when it learns of a new leader, but not the writes that it has forwarded.
      co_await clock_.sleep_until(model_.election_end_time + (is_write ? 1h : 0h));
      co_return HttpReply{.status_code = 503, .body = "{}"};
    }
    co_await clock_.sleep_for(model_.latency);
    const json request = json::parse(body);
    json reply;
    for (const json& operation : get_json_field(request, "success")) {
      reply["responses"].push_back(is_write ? execute_swap(operation["request_txn"])
                                            : read_key(operation["request_range"]["key"]));
    }
    model_.revision += static_cast<int>(is_write);
    reply["header"] = {{"revision", model_.revision}, {"raft_term", model_.term}};
    if (is_write) model_.write_address = address;
    co_return HttpReply{.status_code = 200, .body = reply.dump()};
  }

 private:
  json read_key(const std::string& key) const {
    json response;
    if (model_.entries.contains(key)) response["response_range"]["kvs"].push_back(model_.entries.at(key));
    return response;
  }
  json execute_swap(const json& transaction) {
    const std::string key = transaction["compare"][0]["key"];
    const std::int64_t revision =
        model_.entries.contains(key) ? get_json_integer(model_.entries[key], "mod_revision") : 0;
    json response;
    if (transaction["compare"][0]["mod_revision"] == revision) {
      model_.entries[key] = transaction["success"][0]["request_put"];
      model_.entries[key]["mod_revision"] = model_.revision + 1;
      response["response_txn"]["succeeded"] = true;
    } else {
      response["response_txn"]["responses"].push_back(read_key(key));
    }
    return response;
  }

  Clock& clock_;
  EtcdModel& model_;
};

// The parameter is the latency of a request.
class EtcdSwapTest : public testing::TestWithParam<Duration> {
 protected:
  EtcdSwapTest() {
    model_.latency = GetParam();
    client_.set_member_addresses(addresses_);
    for (int count = 0; count < 3; ++count) measure_swap();
    world_.run_for(1s);
  }

  Duration measure_swap() {
    const TimePoint start_time = runtime_.clock.get_time();
    const std::string key = std::to_string(model_.entries.size());
    EXPECT_TRUE(is_ok(world_.run_task(coordinator_.compare_and_swap(key, 0, "value", start_time + 10s))));
    const Duration duration = runtime_.clock.get_time() - start_time;
    RecordProperty("swap_ms", static_cast<int>(duration / 1ms));
    return duration;
  }
  void start_election(Duration duration) {
    model_.election_end_time = runtime_.clock.get_deadline(duration);
    ++model_.term;
  }

  const std::vector<std::string> addresses_{"a", "b", "c", "d", "e", "f", "g"};
  SimulatedWorld world_;
  Runtime runtime_ = world_.get_host("client").get_runtime();
  EtcdModel model_;
  EtcdClient client_{runtime_,
                     {.addresses = addresses_, .suspicion_delay = kSuspicionDelay},
                     std::make_unique<ModelMemberPool>(runtime_.clock, model_)};
  EtcdCoordinator coordinator_{client_, runtime_};
};

TEST_P(EtcdSwapTest, SilentMemberDoesNotDelayTheReadBack) {
  for (const std::string& address : addresses_) {
    if (address == model_.write_address) continue;
    model_.silent_addresses = {address};
    EXPECT_EQ(measure_swap(), 2 * GetParam()) << address;
    world_.run_for(4s);
  }
}

TEST_P(EtcdSwapTest, LeavesSilentMember) {
  model_.silent_addresses = {model_.write_address};
  EXPECT_LE(measure_swap(), std::max(kSuspicionDelay, 3 * GetParam()) + 3 * GetParam());
}

TEST_P(EtcdSwapTest, CompletesSoonAfterAnElection) {
  model_.silent_addresses = {model_.write_address};
  start_election(400ms);
  EXPECT_LE(measure_swap(), 400ms + kSuspicionDelay / 4 + 3 * GetParam());
}

TEST_P(EtcdSwapTest, SwapsThatWaitForAnElectionShareOneRequest) {
  constexpr int kSwapCount = 20;
  start_election(2s);
  std::vector<Task<Result<std::int64_t>>> swaps;
  const auto swap_after = [&](Duration delay, std::string key) -> Task<Result<std::int64_t>> {
    co_await runtime_.clock.sleep_for(delay);
    co_return co_await coordinator_.compare_and_swap(key, 0, "value", runtime_.clock.get_deadline(10s));
  };
  swaps.push_back(swap_after(0s, "first"));
  // Each key is sent twice.
  for (int index = 0; index < kSwapCount; ++index) {
    swaps.push_back(swap_after(500ms + index * 60ms, fmt::format("key {}", index / 2)));
  }
  model_.write_request_count = 0;
  const auto outcomes = world_.run_task(wait_for_all(std::move(swaps)));
  EXPECT_EQ(model_.write_request_count, 3);
  for (int index = 0; index < kSwapCount; index += 2) {
    EXPECT_TRUE(is_ok(outcomes[index + 1]));
    EXPECT_TRUE(has_error(outcomes[index + 2], ErrorCode::kConflict));
  }
}

INSTANTIATE_TEST_SUITE_P(Latencies, EtcdSwapTest, testing::Values(2ms, 60ms, 120ms),
                         [](const testing::TestParamInfo<Duration>& parameter) {
                           return fmt::format("{}ms", parameter.param / 1ms);
                         });

}  // namespace
}  // namespace paldera
