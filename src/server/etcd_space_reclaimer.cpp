#include "server/etcd_space_reclaimer.h"

#include <algorithm>

#include "base/log.h"

namespace paldera {
namespace {

using nlohmann::json;

constexpr std::int64_t kQuotaBytes = 2 * kGiB;  // etcd's default.
constexpr std::int64_t kReclaimThresholdBytes = kQuotaBytes / 2;
constexpr std::int64_t kMaxDisarmedBytes = kQuotaBytes / 10 * 9;
// Reads that a second member confirms are at a recent revision.
constexpr std::int64_t kRetainedRevisionCount = 1000;
// A defragmentation blocks the member, so it must free at least this part of the file.
constexpr std::int64_t kMinFreeDivisor = 4;
constexpr std::int64_t kDefragmentationMarginBytes = 128 * kMiB;
constexpr Duration kCallTimeout = 60s;
constexpr const char* kStatusTarget = "/v3/maintenance/status";
constexpr const char* kAlarmTarget = "/v3/maintenance/alarm";
constexpr const char* kAlarmName = "NOSPACE";

bool has_space_alarm(const json& status) {
  const json& errors = get_json_field(status, "errors");
  return std::any_of(errors.begin(), errors.end(), [](const json& error) {
    return error.is_string() && error.get<std::string>().find(kAlarmName) != std::string::npos;
  });
}

}  // namespace

EtcdSpaceReclaimer::EtcdSpaceReclaimer(Clock& clock, EtcdClient& client, std::string address, Duration period,
                                       std::function<bool()> is_member_healthy, FreeSpaceReader read_free_bytes)
    : clock_(clock), client_(client), address_(std::move(address)), read_free_bytes_(std::move(read_free_bytes)) {
  tasks_.spawn_task(run_checks(period, std::move(is_member_healthy)));
}

Task<Result<json>> EtcdSpaceReclaimer::call_member(std::string target, json request) {
  return client_.call_member(address_, std::move(target), std::move(request), clock_.get_deadline(kCallTimeout));
}

Task<void> EtcdSpaceReclaimer::run_checks(Duration period, std::function<bool()> is_member_healthy) {
  while (true) {
    co_await clock_.sleep_for(period);
    if (!is_member_healthy()) {
      has_alarm_ = false;
      continue;
    }
    const Status status = co_await reclaim_space();
    if (!status.is_ok()) log_debug("cannot reclaim space in etcd: {}", status.get_error().message);
  }
}

Task<Status> EtcdSpaceReclaimer::reclaim_space() {
  CO_ASSIGN_OR_RETURN(json status, co_await call_member(kStatusTarget));
  const bool is_new_alarm = !std::exchange(has_alarm_, has_space_alarm(status)) && has_alarm_;
  if (is_new_alarm) {
    log_error("etcd refuses writes, because a database has reached its quota; this member has size_bytes={}",
              get_json_integer(status, "dbSize"));
  }
  if (!has_alarm_ && get_json_integer(status, "dbSize") < kReclaimThresholdBytes) co_return Status{};

  // The retained revisions alone may fill the quota. A change in progress may then end with an unknown outcome.
  const std::int64_t revision =
      get_json_integer(get_json_field(status, "header"), "revision") - (has_alarm_ ? 0 : kRetainedRevisionCount);
  if (revision > 0) {
    json request{{"revision", revision}, {"physical", true}};
    const Result<json> compaction = co_await call_member("/v3/kv/compaction", std::move(request));
    // kExpired: another member's server was first.
    if (!compaction.has_error(ErrorCode::kExpired)) CO_RETURN_IF_ERROR(compaction);
  }
  CO_ASSIGN_OR_RETURN(status, co_await call_member(kStatusTarget));
  const std::int64_t size_bytes = get_json_integer(status, "dbSize");
  // dbSizeInUse falls only with a later commit than the compaction's, which the alarm may prevent.
  if (is_new_alarm || size_bytes - get_json_integer(status, "dbSizeInUse") >= size_bytes / kMinFreeDivisor) {
    // etcd writes a copy of the data in use, and panics if that runs out of space.
    const std::int64_t required_bytes = get_json_integer(status, "dbSizeInUse") + kDefragmentationMarginBytes;
    CO_ASSIGN_OR_RETURN(const std::uint64_t free_bytes, co_await read_free_bytes_());
    if (std::cmp_less(free_bytes, required_bytes)) {
      co_return make_error(ErrorCode::kFull, "a defragmentation needs {} bytes, but free_bytes={}", required_bytes,
                           free_bytes);
    }
    CO_RETURN_IF_ERROR(co_await call_member("/v3/maintenance/defragment"));
    CO_ASSIGN_OR_RETURN(status, co_await call_member(kStatusTarget));
    log_info("defragmented the etcd member from {} to {} bytes", size_bytes, get_json_integer(status, "dbSize"));
  }
  if (!has_alarm_ || get_json_integer(status, "dbSize") > kMaxDisarmedBytes) co_return Status{};
  co_return co_await disarm_alarms();
}

// Also those of other members, which may have been removed. One that is still full raises its alarm again.
Task<Status> EtcdSpaceReclaimer::disarm_alarms() {
  CO_ASSIGN_OR_RETURN(const json reply, co_await call_member(kAlarmTarget));
  for (json request : get_json_field(reply, "alarms")) {
    if (get_json_string(request, "alarm") != kAlarmName) continue;
    request["action"] = "DEACTIVATE";
    CO_RETURN_IF_ERROR(co_await call_member(kAlarmTarget, std::move(request)));
  }
  has_alarm_ = false;
  log_info("disarmed the space alarm of etcd");
  co_return Status{};
}

}  // namespace paldera
