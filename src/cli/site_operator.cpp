#include "cli/site_operator.h"

#include <unistd.h>

#include <algorithm>

#include "base/log.h"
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
  CO_ASSIGN_OR_RETURN(auto response, co_await call_site<pb::GetStatus>(request));
  co_return std::move(*response.mutable_status());
}

Task<Result<pb::ServerStatus>> SiteOperator::fetch_server(std::string server_name) {
  CO_ASSIGN_OR_RETURN(const pb::SiteStatus status, co_await fetch_status());
  const auto server = std::ranges::find(status.servers(), server_name, &pb::ServerStatus::name);
  if (server != status.servers().end()) co_return *server;
  co_return make_error(ErrorCode::kNotFound, "the site has no server named '{}'", server_name);
}

Task<Status> SiteOperator::run_until_timeout(Task<Status> task, std::optional<Duration> timeout) {
  if (!timeout) co_return co_await task;
  bool has_ended = false;
  const auto run_task = [&]() -> Task<Status> {
    const Status task_status = co_await task;
    has_ended = true;
    co_return task_status;
  };
  Clock& clock = session_.get_clock();
  const Status status = co_await run_with_deadline(clock, clock.get_deadline(*timeout), run_task());
  if (has_ended) co_return status;
  session_.show_progress("");
  std::string wait = fmt::format("until {}: {}", awaited_condition_, wait_cause_);
  if (awaited_condition_.empty()) {
    wait = last_method_name_.empty() ? "for a connection to the site" : "for the response to " + last_method_name_;
  }
  co_return make_error(ErrorCode::kTimeout, "timed out after {:.0f} s waiting {}{}{}", to_seconds(*timeout), wait,
                       timeout_advice_.empty() ? "" : "; ", timeout_advice_);
}

Task<Status> SiteOperator::run_command(const Action& action, std::optional<Duration> timeout) {
  if (timeout) deadline_ = session_.get_clock().get_deadline(*timeout);
  const auto connect_and_run = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await session_.connect_client());
    co_return co_await action(*this);
  };
  co_return co_await run_until_timeout(connect_and_run(), timeout);
}

std::optional<Duration> SiteOperator::get_remaining_time() const {
  if (!deadline_) return std::nullopt;
  return *deadline_ - session_.get_clock().get_time();
}

Task<Status> SiteOperator::poll_probe(const Probe& probe) {
  Clock& clock = session_.get_clock();
  const TimePoint start_time = clock.get_time();
  while (true) {
    const Result<std::string> outcome = co_await probe();
    if (outcome.is_ok() ? outcome->empty() : !is_transient(outcome.get_error().code)) co_return to_status(outcome);
    wait_cause_ = outcome.is_ok() ? *outcome : outcome.get_error().message;
    if (::isatty(STDERR_FILENO) == 1) {
      session_.show_progress(
          escape_control_characters(fmt::format("Waiting until {}: {}", awaited_condition_, wait_cause_)));
    }
    const Duration elapsed = clock.get_time() - start_time;
    co_await clock.sleep_for(std::clamp(elapsed / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval));
  }
}

Task<Status> SiteOperator::wait_until(std::string description, Probe probe, std::optional<Duration> max_duration) {
  awaited_condition_ = std::move(description);
  wait_cause_ = "the site has not answered";
  const Status status = co_await run_until_timeout(poll_probe(probe), max_duration);
  awaited_condition_.clear();
  session_.show_progress("");
  co_return status;
}

Task<Status> SiteOperator::start_maintenance(pb::ServerStatus server, Duration duration) {
  pb::SetServerMode::Request request;
  request.set_mode(pb::SERVER_MODE_MAINTENANCE);
  request.set_maintenance_duration_ns(duration.count());
  CO_RETURN_IF_ERROR(co_await call_for_server<pb::SetServerMode>(server, request));
  const Status status = co_await wait_until(
      fmt::format("{} has handed over its roles", server.name()),
      [&]() -> Task<Result<std::string>> {
        CO_ASSIGN_OR_RETURN(const auto response, co_await call_for_server<pb::GetServerAssignments>(server));
        co_return describe_active_roles(response.assignments());
      },
      kHandoverTimeoutFactor* session_.get_client().get_view().get_failure_timeout());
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

void set_operator_action(Command command, const std::optional<Duration>& timeout, SiteOperator::Action action) {
  command.set_session_action([&timeout, action = std::move(action)](Session& session) -> Task<Status> {
    SiteOperator site(session);
    co_return co_await site.run_command(action, timeout);
  });
}

void add_timeout_option(Command command, std::optional<Duration>& timeout) {
  command.add_option("--timeout", "DURATION", "End the command after this time; the change is not undone",
                     store_parsed(timeout, parse_seconds_or_duration));
}

}  // namespace paldera
