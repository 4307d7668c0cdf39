#include "base/path.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "client/remote_safety.h"

namespace paldera {
namespace {

constexpr Duration kMapPollInterval = 50ms;

struct WaitOptions {
  std::string path;
  bool waits_for_remote_safe = false;
  std::optional<Duration> timeout;
};

// Client::connect() would wait for operation_timeout, whatever `deadline` is.
Task<Status> wait_for_site_start(Session& session, Deadline deadline) {
  Clock& clock = session.get_clock();
  deadline = std::max(deadline, clock.get_deadline(kMinQueryTimeout));
  while (session.has_client() && session.get_client().get_view().get_map().version() == 0) {
    if (clock.get_time() >= deadline) {
      co_return Error{ErrorCode::kNotReplicated, "the servers are waiting for the cluster map from etcd"};
    }
    co_await clock.sleep_for(kMapPollInterval);
  }
  co_return Status{};
}

Task<Status> run_wait(Session& session, const WaitOptions& options) {
  Clock& clock = session.get_clock();
  const bool has_deadline = options.timeout && *options.timeout < kNoDeadline - clock.get_time();
  const Deadline deadline = has_deadline ? clock.get_deadline(*options.timeout) : kNoDeadline;
  const Deadline connect_deadline = std::max(deadline, clock.get_deadline(kMinQueryTimeout));
  const Status connection = co_await session.connect_reader(connect_deadline);
  if (connection.has_error(ErrorCode::kTimeout) && clock.get_time() >= connect_deadline) {
    co_return Error{ErrorCode::kNotReplicated, "the site has not answered within --timeout"};
  }
  CO_RETURN_IF_ERROR(connection);
  CO_RETURN_IF_ERROR(co_await wait_for_site_start(session, deadline));
  const Status status = co_await session.get_reader().wait_until_remote_safe(options.path, deadline);
  if (status.has_error(ErrorCode::kTimeout)) co_return Error{ErrorCode::kNotReplicated, status.get_error().message};
  CO_RETURN_IF_ERROR(status);
  co_await session.print_result(JsonObject().add_string("path", options.path).add_boolean("remote_safe", true), "");
  co_return Status{};
}

}  // namespace

void add_wait_command(Command parent) {
  Command command =
      parent.add_command("wait", "Wait until a file, or everything now below a directory, is at both sites");
  auto& options = command.create_options<WaitOptions>();
  command.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  command.add_flag("--remote-safe", "The condition to wait for", options.waits_for_remote_safe);
  command.require_option("--remote-safe");
  command.add_option("--timeout", "SECONDS", "Exit with 4 after this time",
                     store_parsed(options.timeout, parse_seconds_or_duration));
  command.accept_configured_map();
  command.add_endpoint_options();
  command.set_session_action([&options](Session& session) { return run_wait(session, options); });
}

}  // namespace paldera
