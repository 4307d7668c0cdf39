#include "cli/session.h"

#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <iostream>

#include "base/log.h"
#include "cli/exit_status.h"
#include "cli/local_file.h"
#include "cli/output_directory.h"
#include "client/client_config.h"
#include "client/dataset_copy.h"
#include "server/host_files.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxQueuedOutputBytes = 256 * kKiB;
// Releasing segments is an optimization, so an unreachable site must not delay the exit for long.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReconnectDelay = 1s;
constexpr Duration kCleanupTimeout = 10s;
constexpr Duration kCleanupPollInterval = 5ms;

// Calls of run_blocking() outlive their cancelled tasks, and release their files on the loop's thread.
Task<void> remove_temporary_files(Clock& clock) {
  const Deadline deadline = clock.get_deadline(kCleanupTimeout);
  while (PendingFile::cancel_temporary_files() > 0 && clock.get_time() < deadline) {
    co_await clock.sleep_for(kCleanupPollInterval);
  }
}

Task<Status> release_client_segments(Client& client) {
  co_await client.release_segments();
  co_return Status{};
}

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

Result<ClientOptions> load_client_options(const std::string& config_path) {
  if (config_path.empty()) {
    return Error{ErrorCode::kInvalidArgument, "no client configuration: pass --config FILE or set PALDERA_CONFIG"};
  }
  Result<ClientOptions> client_options = load_client_config(config_path);
  // Exit status 3 is reserved for store paths.
  if (client_options.has_error(ErrorCode::kNotFound)) {
    return Error{ErrorCode::kInvalidArgument, client_options.get_error().message};
  }
  return client_options;
}

Task<Status> Session::connect_client() {
  CO_ASSIGN_OR_RETURN(ClientOptions client_options, load_client_options(options_.config_path));
  client_options.accepts_configured_map = options_.accepts_configured_map;
  CO_ASSIGN_OR_RETURN(client_, co_await Client::connect(loop_.get_runtime(), std::move(client_options)));
  co_return Status{};
}

Result<std::string> load_ca_certificate(const GlobalOptions& options) {
  Result<std::string> certificate = options.ca_file.empty() ? std::string() : read_host_file(options.ca_file);
  if (certificate.is_ok()) return certificate;
  return Error{ErrorCode::kInvalidArgument, certificate.get_error().message};
}

Task<Status> Session::connect_reader(Deadline gateway_deadline) {
  const bool uses_default = options_.endpoint.empty() && options_.config_path.empty();
  const std::string endpoint = uses_default ? read_variable("PALDERA_ENDPOINT") : options_.endpoint;
  if (endpoint.empty()) co_return co_await connect_client();
  s3::GatewayClientOptions options{{endpoint},
                                   {read_variable("PALDERA_ACCESS_KEY"), read_variable("PALDERA_SECRET_KEY")}};
  if (options.credentials.access_key.empty() || options.credentials.secret_key.empty()) {
    co_return Error{ErrorCode::kInvalidArgument, "an endpoint needs PALDERA_ACCESS_KEY and PALDERA_SECRET_KEY"};
  }
  CO_ASSIGN_OR_RETURN(options.connect_options.ca_certificate, load_ca_certificate(options_));
  auto connection = s3::GatewayClient::connect(loop_, std::move(options));
  if (gateway_deadline != kNoDeadline)
    connection = run_with_deadline(get_clock(), gateway_deadline, std::move(connection));
  CO_ASSIGN_OR_RETURN(gateway_client_, co_await std::move(connection));
  co_return Status{};
}

Task<Status> Session::wait_for_reader() {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const Status status = co_await connect_reader();
    if (status.is_ok() || !is_transient(status.get_error().code)) co_return status;
    if (is_first_attempt) print_error(add_context(status.get_error(), "waiting until the site is reachable"));
    co_await get_clock().sleep_for(kReconnectDelay);
  }
}

Task<Result<pb::CheckDatasetCopy::Response>> Session::check_dataset_copy(pb::CheckDatasetCopy::Request request) {
  if (gateway_client_) return gateway_client_->check_dataset_copy(std::move(request));
  return paldera::check_dataset_copy(*client_, std::move(request));
}

Task<void> Session::print_line(std::string line) {
  queued_output_.append(line).push_back('\n');
  output_changed_.notify_all();
  while (queued_output_.size() > kMaxQueuedOutputBytes) co_await output_changed_.wait();
}

Task<void> Session::print_result(const JsonObject& json, std::string text) {
  if (options_.prints_json) text = json.get_text();
  if (!text.empty()) co_await print_line(std::move(text));
}

Task<Status> Session::write_stream(int descriptor, BufferList buffers) {
  const int error_number =
      co_await loop_.run_blocking([descriptor, buffers] { return write_buffers(descriptor, buffers); });
  if (error_number == EPIPE) stop_session(SIGPIPE);
  if (error_number != 0) co_return make_system_error(error_number, "cannot write the output");
  co_return Status{};
}

void Session::report_status(const Status& status) {
  if (status.is_ok() || stop_signal_.is_set()) return;
  show_progress("");
  print_error(status.get_error());
  const int exit_status = get_exit_status(status.get_error().code);
  exit_status_ = exit_status_ == kExitSuccess || exit_status_ == exit_status ? exit_status : kExitFailure;
}

Task<Status> Session::confirm_action(std::string question, bool is_confirmed) {
  if (is_confirmed) co_return Status{};
  if (isatty(STDIN_FILENO) == 0) {
    co_return Error{ErrorCode::kInvalidArgument, "standard input is not a terminal: pass --yes to confirm"};
  }
  std::cerr << escape_control_characters(question) << " [y/N] ";
  const std::string answer = co_await loop_.run_blocking([] {
    std::string line;
    std::getline(std::cin, line);
    return line;
  });
  if (answer == "y" || answer == "yes") co_return Status{};
  co_return Error{ErrorCode::kConflict, "not confirmed; nothing was changed"};
}

void Session::show_progress(std::string_view text) {
  if (text.empty() && !is_progress_visible_) return;
  is_progress_visible_ = !text.empty();
  std::fputs(fmt::format("\r{}\033[K", text).c_str(), stderr);
}

Task<void> Session::write_queued_output() {
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  while (true) {
    while (queued_output_.empty()) co_await output_changed_.wait();
    if (is_terminal) show_progress("");
    is_writing_output_ = true;
    const Status status = co_await write_stream(STDOUT_FILENO, {Buffer::copy_from(std::exchange(queued_output_, {}))});
    is_writing_output_ = false;
    output_changed_.notify_all();
    report_status(status);
    if (!status.is_ok()) stop_session(0);
  }
}

void Session::stop_session(int signal_number) { stop_signal_.set_value(signal_number); }

Task<void> Session::run_action(const Action& action) {
  TaskGroup tasks;
  tasks.spawn_task(write_queued_output());
  tasks.spawn_task([&]() -> Task<void> {
    const Status status = co_await action(*this);
    while (!queued_output_.empty() || is_writing_output_) co_await output_changed_.wait();
    report_status(status);
    stop_session(0);
  });
  co_await stop_signal_.take_value();
  tasks.cancel_tasks();
  show_progress("");
  if (client_ == nullptr) co_return;
  const Deadline deadline = get_clock().get_deadline(kReleaseTimeout);
  static_cast<void>(co_await run_with_deadline(get_clock(), deadline, release_client_segments(*client_)));
}

int run_session(const GlobalOptions& options, const Session::Action& action) {
  set_log_level(LogLevel::kError);
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  Session session(*loop, options);
  boost::asio::signal_set signals(loop->get_io_context(), SIGINT, SIGTERM);
  signals.async_wait([&session](const boost::system::error_code& error, int signal_number) {
    if (!error) session.stop_session(signal_number);
  });
  loop->run_task(session.run_action(action));
  if (const int signal_number = loop->run_task(session.stop_signal_.take_value())) {
    std::signal(signal_number, SIG_DFL);
    loop->run_task(remove_temporary_files(session.get_clock()));
    std::raise(signal_number);
    std::_Exit(128 + signal_number);  // The signal is blocked, or this is process 1.
  }
  return session.exit_status_;
}

}  // namespace paldera
