#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cli/session.h"
#include "proto/admin.pb.h"
#include "proto/hardware.pb.h"

namespace paldera {

// The steps that the commands for hardware changes share.
class SiteOperator {
 public:
  // Returns an empty text when the wait is over, and otherwise what it still depends on.
  using Probe = std::function<Task<Result<std::string>>()>;

  using Action = std::function<Task<Status>(SiteOperator&)>;

  explicit SiteOperator(Session& session) : session_(session) {}

  // Connects to the site and runs `action`. After `timeout` it cancels both, with an error that names the current wait.
  Task<Status> run_command(const Action& action, std::optional<Duration> timeout);
  // Unset without a timeout.
  std::optional<Duration> get_remaining_time() const;
  // Ends the message of a later timeout.
  void set_timeout_advice(std::string advice) { timeout_advice_ = std::move(advice); }

  Session& get_session() { return session_; }
  template <typename Method>
  Task<Result<typename Method::Response>> call_for_server(const pb::ServerStatus& server,
                                                          typename Method::Request request = {}) {
    request.set_server_id(server.server_id());
    return call_site<Method>(request);
  }
  template <typename Method>
  Task<Result<typename Method::Response>> call_site(const typename Method::Request& request) {
    last_method_name_ = Method::descriptor()->name();
    return session_.get_client().call_site<Method>(request);
  }

  Task<Result<pb::SiteStatus>> fetch_status();
  // With its devices. kNotFound if the site has no such server.
  Task<Result<pb::ServerStatus>> fetch_server(std::string server_name);
  // Shows the probe's text as progress. Transient errors are retried. `max_duration` bounds only this wait.
  Task<Status> wait_until(std::string description, Probe probe, std::optional<Duration> max_duration = {});

  // Succeeds once the server can stop without a failover. After a failure it is active again.
  Task<Status> start_maintenance(pb::ServerStatus server, Duration duration);
  // Ends a maintenance or an evacuation, as `expected_mode` says.
  Task<Status> activate_server(pb::ServerStatus server, pb::ServerMode expected_mode);
  // Every server that is not down reads its configuration again. Returns their processes by name.
  Task<Result<std::map<std::string, pb::ServerProcess>>> reload_servers();

 private:
  Task<Status> poll_probe(const Probe& probe);
  Task<Status> run_until_timeout(Task<Status> task, std::optional<Duration> timeout);

  Session& session_;
  std::optional<Deadline> deadline_;
  std::string awaited_condition_;  // Empty outside wait_until().
  std::string wait_cause_;
  std::string last_method_name_;
  std::string timeout_advice_;
};

std::string get_mode_name(pb::ServerMode mode);
// `timeout` must outlive the command. See SiteOperator::run_command().
void set_operator_action(Command command, const std::optional<Duration>& timeout, SiteOperator::Action action);
// Adds --timeout.
void add_timeout_option(Command command, std::optional<Duration>& timeout);

}  // namespace paldera
