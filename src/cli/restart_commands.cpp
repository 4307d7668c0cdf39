// The admin commands that make running servers use changed files: reload and the rolling restart.
#include <fmt/format.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/site_operator.h"
#include "hardware/maintenance.h"
#include "proto/etcd_supervisor.pb.h"

namespace paldera {
namespace {

// In failure timeouts: how long a refusal of maintenance is retried, in case it has a passing cause.
constexpr int kRefusalTimeoutFactor = 20;
// Without --timeout: how long one server may take.
constexpr Duration kDefaultServerTimeout = 15min;
constexpr Duration kReloadTimeout = 2min;

struct RestartOptions {
  std::vector<std::string> server_names;
  bool only_if_changed = false;
  std::optional<Duration> timeout;
};

Task<void> print_process(Session& session, std::string server_name, pb::ServerProcess process, std::string state) {
  std::vector<JsonObject> changed_inputs;
  for (const std::string& name : process.changed_inputs())
    changed_inputs.push_back(JsonObject().add_string("input", name));
  std::string text = fmt::format("{}  {}  version {}, started {}", server_name, state, process.version(),
                                 format_unix_time(process.start_unix_ns()));
  if (!changed_inputs.empty()) {
    text += fmt::format(", needs a restart for its changed {}", fmt::join(process.changed_inputs(), " and "));
  }
  co_await session.print_result(JsonObject()
                                    .add_string("server", server_name)
                                    .add_string("state", state)
                                    .add_string("version", process.version())
                                    .add_string("started", format_unix_time(process.start_unix_ns()))
                                    .add_array("changed_inputs", changed_inputs),
                                text);
}

// The manager applies a configuration once a majority of the site's servers reports it.
Task<Result<std::string>> describe_pending_configuration(SiteOperator& site,
                                                         std::map<std::uint64_t, int> server_counts) {
  CO_ASSIGN_OR_RETURN(const pb::SiteStatus status, co_await site.fetch_status());
  const auto majority =
      std::ranges::find_if(server_counts, [&](const auto& entry) { return 2 * entry.second > status.servers_size(); });
  if (majority == server_counts.end()) {
    co_return Error{ErrorCode::kConflict,
                    "the site keeps its settings, because no majority of its servers has the same ones in site.toml"};
  }
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN) continue;
    CO_ASSIGN_OR_RETURN(const auto response, co_await site.call_for_server<pb::GetServerProcess>(server));
    if (response.process().map_configuration_digest() != majority->first) {
      co_return fmt::format("{} has the earlier settings", server.name());
    }
  }
  co_return std::string();
}

Task<Status> reload_site(Session& session) {
  SiteOperator site(session);
  CO_ASSIGN_OR_RETURN(const auto processes, co_await site.reload_servers());
  for (const auto& [name, process] : processes) co_await print_process(session, name, process, "reloaded");
  std::map<std::uint64_t, int> server_counts;  // By configuration_digest.
  bool is_applied = true;
  for (const auto& [name, process] : processes) {
    if (process.configuration_digest() == 0) co_return Status{};  // Version 0.6.0 reports none.
    ++server_counts[process.configuration_digest()];
    is_applied &= process.configuration_digest() == process.map_configuration_digest();
  }
  if (is_applied) co_return Status{};
  co_return co_await site.wait_until(
      "every server applies the settings", [&] { return describe_pending_configuration(site, server_counts); },
      kReloadTimeout);
}

Task<Status> list_processes(Session& session) {
  SiteOperator site(session);
  CO_ASSIGN_OR_RETURN(const pb::SiteStatus status, co_await site.fetch_status());
  for (const pb::ServerStatus& server : status.servers()) {
    const auto response = co_await site.call_for_server<pb::GetServerProcess>(server);
    session.report_status(to_status(response));
    if (response.is_ok()) co_await print_process(session, server.name(), response->process(), "running");
  }
  co_return Status{};
}

// `before` and `after` describe one server.
Status check_devices_returned(const pb::ServerStatus& before, const pb::ServerStatus& after) {
  for (const pb::DeviceStatus& device : before.devices()) {
    const auto has_returned = [&](const pb::DeviceStatus& other) {
      return other.info().device_id() == device.info().device_id() && !other.info().is_failed();
    };
    if (device.info().is_failed() || device.is_evacuating() || std::ranges::any_of(after.devices(), has_returned)) {
      continue;
    }
    return make_error(ErrorCode::kConflict, "server {} has restarted without its device {}; see its log", before.name(),
                      device.info().path());
  }
  return {};
}

class RollingRestart {
 public:
  RollingRestart(SiteOperator& site, const RestartOptions& options)
      : session_(site.get_session()), site_(site), options_(options) {}

  Task<Status> restart_servers() {
    std::vector<std::string> names = options_.server_names;
    for (const std::string& name : names) CO_RETURN_IF_ERROR(co_await site_.fetch_server(name));
    if (names.empty()) {
      CO_ASSIGN_OR_RETURN(const pb::SiteStatus status, co_await site_.fetch_status());
      for (const pb::ServerStatus& server : status.servers()) names.push_back(server.name());
    }
    for (const std::string& name : names) CO_RETURN_IF_ERROR(co_await restart_server(name));
    co_return Status{};
  }

 private:
  Task<Result<std::size_t>> count_healthy_voters() {
    CO_ASSIGN_OR_RETURN(const auto list, co_await site_.call_site<pb::ListEtcdMembers>({}));
    co_return static_cast<std::size_t>(
        std::ranges::count_if(list.members(), &pb::ListEtcdMembers::Member::is_healthy_voter));
  }

  std::optional<Duration> get_server_timeout() const {
    return options_.timeout ? std::nullopt : std::optional(kDefaultServerTimeout);
  }

  // The maintenance expires when the command times out, so that no server restarts afterwards.
  Task<Status> enter_maintenance(const pb::ServerStatus& server) {
    Clock& clock = session_.get_clock();
    const Duration failure_timeout = session_.get_client().get_view().get_failure_timeout();
    const Deadline deadline = clock.get_deadline(kRefusalTimeoutFactor * failure_timeout);
    while (true) {
      const Duration duration = site_.get_remaining_time().value_or(kDefaultServerTimeout);
      const Status status =
          co_await site_.start_maintenance(server, std::clamp<Duration>(duration, 1ms, kMaxMaintenanceDuration));
      if (!status.has_error(ErrorCode::kConflict) || clock.get_time() > deadline) co_return status;
      co_await clock.sleep_for(failure_timeout);
    }
  }

  // After a lost response, only the new process can answer the repeated request.
  Task<Status> request_restart(const pb::ServerStatus& server, std::uint64_t incarnation) {
    pb::RestartServer::Request request;
    request.set_incarnation(incarnation);
    const auto send_request = [&]() -> Task<Result<std::string>> {
      CO_RETURN_IF_ERROR(co_await site_.call_for_server<pb::RestartServer>(server, request));
      co_return std::string();
    };
    co_return co_await site_.wait_until(server.name() + " accepts the restart", send_request, get_server_timeout());
  }

  // Sets `process` to the new process.
  Task<Result<std::string>> describe_recovery(std::string name, std::uint64_t old_incarnation, std::size_t voter_count,
                                              pb::ServerProcess& process) {
    CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site_.fetch_server(name));
    const pb::ServerInfo* info = session_.get_client().get_view().find_server(ServerId{server.server_id()});
    if (info == nullptr || info->incarnation() == old_incarnation) co_return std::string("it has not reported yet");
    if (server.state() != pb::SERVER_STATE_UP) co_return std::string("it is down or reconciling");
    pb::GetServerProcess::Request request;
    request.set_counts_incomplete_replicas(true);
    const auto response = co_await site_.call_for_server<pb::GetServerProcess>(server, request);
    if (!response.is_ok()) co_return response.get_error().message;
    process = response->process();
    if (response->incomplete_replica_count() > 0) {
      co_return fmt::format("{} of its shard replicas are incomplete", response->incomplete_replica_count());
    }
    CO_ASSIGN_OR_RETURN(const std::size_t healthy_count, co_await count_healthy_voters());
    co_return std::string(healthy_count < voter_count ? "its etcd member is rejoining" : "");
  }

  // Ends the maintenance in which an earlier command restarted the server. An operator's own maintenance continues.
  Task<Status> complete_interrupted_restart(const pb::ServerStatus& server, pb::ServerProcess& process) {
    const pb::ServerInfo* info = session_.get_client().get_view().find_server(ServerId{server.server_id()});
    if (server.mode() != pb::SERVER_MODE_MAINTENANCE || info == nullptr) co_return Status{};
    const std::uint64_t old_incarnation = info->restarting_incarnation();
    if (old_incarnation == 0 || old_incarnation == process.incarnation()) co_return Status{};
    CO_ASSIGN_OR_RETURN(const std::size_t voter_count, co_await count_healthy_voters());
    CO_RETURN_IF_ERROR(co_await site_.wait_until(
        server.name() + " is back",
        [&] { return describe_recovery(server.name(), old_incarnation, voter_count, process); }, get_server_timeout()));
    CO_RETURN_IF_ERROR(co_await site_.activate_server(server, pb::SERVER_MODE_MAINTENANCE));
    // Only the interrupted command knew which devices had failed before.
    CO_ASSIGN_OR_RETURN(const pb::ServerStatus restarted_server, co_await site_.fetch_server(server.name()));
    pb::ServerStatus intact_server = restarted_server;
    for (pb::DeviceStatus& device : *intact_server.mutable_devices()) device.mutable_info()->clear_is_failed();
    co_return check_devices_returned(intact_server, restarted_server);
  }

  Task<Status> restart_server(std::string name) {
    CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site_.fetch_server(name));
    if (server.state() == pb::SERVER_STATE_DOWN) {
      session_.report_status(make_error(ErrorCode::kConflict, "server {} is down, and was skipped", name));
      co_return Status{};
    }
    CO_ASSIGN_OR_RETURN(const auto before, co_await site_.call_for_server<pb::GetServerProcess>(server));
    pb::ServerProcess process = before.process();
    if (options_.only_if_changed && process.changed_inputs().empty()) {
      CO_RETURN_IF_ERROR(co_await complete_interrupted_restart(server, process));
      co_await print_process(session_, name, process, "unchanged");
      co_return Status{};
    }
    CO_RETURN_IF_ERROR(co_await enter_maintenance(server));
    CO_ASSIGN_OR_RETURN(const std::size_t voter_count, co_await count_healthy_voters());
    const std::uint64_t old_incarnation = process.incarnation();
    const Status status = co_await request_restart(server, old_incarnation);
    if (status.has_error(ErrorCode::kTimeout)) co_return status;  // The maintenance has expired too.
    if (status.is_ok()) {
      // If it does not return, its maintenance expires and its chunks are rebuilt.
      CO_RETURN_IF_ERROR(co_await site_.wait_until(
          name + " is back", [&] { return describe_recovery(name, old_incarnation, voter_count, process); },
          get_server_timeout()));
    }
    CO_RETURN_IF_ERROR(co_await site_.activate_server(server, pb::SERVER_MODE_MAINTENANCE));
    CO_RETURN_IF_ERROR(status);
    CO_ASSIGN_OR_RETURN(const pb::ServerStatus restarted_server, co_await site_.fetch_server(name));
    CO_RETURN_IF_ERROR(check_devices_returned(server, restarted_server));
    co_await print_process(session_, name, process, "restarted");
    co_return Status{};
  }

  Session& session_;
  SiteOperator& site_;
  const RestartOptions& options_;
};

}  // namespace

void add_restart_commands(Command admin) {
  Command processes =
      admin.add_command("processes", "List the version of every server, and the changed files that need a restart");
  processes.accept_configured_map();
  processes.set_client_action(list_processes);
  Command reload = admin.add_command("reload", "Make every server read its configuration file again");
  reload.accept_configured_map();
  reload.set_client_action(reload_site);

  Command restart =
      admin.add_command("restart", "Restart servers one at a time, from the program and files on their hosts");
  auto& options = restart.create_options<RestartOptions>();
  restart.add_repeated_argument("SERVER", "Default: all", 0, append_text(options.server_names));
  restart.add_flag("--if-changed", "Skip servers that already use the files on their hosts", options.only_if_changed);
  restart.add_option("--timeout", "DURATION", "End the command after this time (default: 15m for each server)",
                     store_parsed(options.timeout, parse_seconds_or_duration));
  set_operator_action(restart, options.timeout, [&options](SiteOperator& site) -> Task<Status> {
    RollingRestart rolling_restart(site, options);
    co_return co_await rolling_restart.restart_servers();
  });
}

}  // namespace paldera
