#include "cli/site_operator.h"

#include <unistd.h>

#include <algorithm>

#include "base/text_format.h"
#include "hardware/change_policy.h"

namespace paldera {
namespace {

constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kMaxPollInterval = 5s;
// The interval is this fraction of the time waited so far.
constexpr int kPollIntervalDivisor = 20;
constexpr int kHandoverTimeoutFactor = 120;  // In failure timeouts.

}  // namespace

Task<Result<pb::SiteStatus>> SiteOperator::fetch_status() {
  pb::GetStatus::Request request;
  request.set_includes_devices(true);
  CO_ASSIGN_OR_RETURN(auto response, co_await session_.get_client().call_site<pb::GetStatus>(request));
  co_return std::move(*response.mutable_status());
}

Task<Result<pb::ServerStatus>> SiteOperator::fetch_server(std::string server_name) {
  CO_ASSIGN_OR_RETURN(const pb::SiteStatus status, co_await fetch_status());
  const auto server = std::ranges::find(status.servers(), server_name, &pb::ServerStatus::name);
  if (server != status.servers().end()) co_return *server;
  co_return make_error(ErrorCode::kNotFound, "the site has no server named '{}'", server_name);
}

Task<Status> SiteOperator::wait_until(std::string description, Probe probe) {
  Clock& clock = session_.get_clock();
  const TimePoint start_time = clock.get_time();
  while (true) {
    const Result<std::string> outcome = co_await probe();
    const bool is_over = outcome.is_ok() ? outcome->empty() : !is_transient(outcome.get_error().code);
    const Duration elapsed = clock.get_time() - start_time;
    const std::string cause = outcome.is_ok() ? *outcome : outcome.get_error().message;
    if (is_over || (timeout_ && elapsed > *timeout_)) {
      session_.show_progress("");
      if (is_over) co_return to_status(outcome);
      co_return make_error(ErrorCode::kTimeout, "timed out after {:.0f} s waiting until {}: {}", to_seconds(elapsed),
                           description, cause);
    }
    if (::isatty(STDERR_FILENO) == 1) session_.show_progress(fmt::format("Waiting until {}: {}", description, cause));
    co_await clock.sleep_for(std::clamp(elapsed / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval));
  }
}

Task<Status> SiteOperator::start_maintenance(pb::ServerStatus server, Duration duration) {
  pb::SetServerMode::Request request;
  request.set_mode(pb::SERVER_MODE_MAINTENANCE);
  request.set_maintenance_duration_ns(duration.count());
  CO_RETURN_IF_ERROR(co_await call_for_server<pb::SetServerMode>(server, request));
  SiteOperator handover(session_, kHandoverTimeoutFactor * session_.get_client().get_view().get_failure_timeout());
  const Status status = co_await handover.wait_until(
      fmt::format("{} has handed over its roles", server.name()), [&]() -> Task<Result<std::string>> {
        CO_ASSIGN_OR_RETURN(const auto response, co_await call_for_server<pb::GetServerAssignments>(server));
        co_return describe_active_roles(response.assignments());
      });
  if (!status.is_ok()) session_.report_status(co_await activate_server(server, pb::SERVER_MODE_MAINTENANCE));
  co_return status;
}

Task<Status> SiteOperator::activate_server(pb::ServerStatus server, pb::ServerMode expected_mode) {
  pb::SetServerMode::Request request;
  request.set_mode(pb::SERVER_MODE_ACTIVE);
  request.set_expected_mode(expected_mode);
  co_return to_status(co_await call_for_server<pb::SetServerMode>(server, request));
}

Task<Result<std::map<std::string, pb::ServerProcess>>> SiteOperator::reload_servers() {
  CO_ASSIGN_OR_RETURN(const pb::SiteStatus status, co_await fetch_status());
  std::map<std::string, pb::ServerProcess> processes;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN) continue;
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_for_server<pb::ReloadConfiguration>(server));
    processes[server.name()] = response.process();
  }
  co_return processes;
}

std::string get_mode_name(pb::ServerMode mode) { return format_enum_name(pb::ServerMode_Name(mode), "SERVER_MODE_"); }

void add_timeout_option(Command command, std::optional<Duration>& timeout) {
  command.add_option("--timeout", "DURATION", "Stop waiting after this time; the change continues",
                     store_parsed(timeout, parse_seconds_or_duration));
}

}  // namespace paldera
