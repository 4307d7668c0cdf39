#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/task_group.h"
#include "cli/command_line.h"
#include "cli/json_object.h"
#include "client/client.h"
#include "io/event_loop.h"
#include "s3/gateway_client.h"

namespace paldera {

// The environment of a running command: its event loop, client, standard output and exit status.
class Session {
 public:
  using Action = std::function<Task<Status>(Session&)>;

  Session(EventLoop& loop, GlobalOptions options) : loop_(loop), options_(std::move(options)) {}

  EventLoop& get_loop() { return loop_; }
  Clock& get_clock() { return loop_.get_runtime().clock; }
  const GlobalOptions& get_options() const { return options_; }

  Task<Status> connect_client();
  // Requires connect_client().
  Client& get_client() { return *client_; }
  // Connects to the gateway if there is an endpoint, and is otherwise connect_client().
  // kTimeout if a gateway has not answered at `gateway_deadline`.
  Task<Status> connect_reader(Deadline gateway_deadline = kNoDeadline);
  // Repeats connect_reader() while the site is unreachable, and says so once on standard error.
  Task<Status> wait_for_reader();
  // Requires connect_reader() or connect_client().
  StoreReader& get_reader() { return gateway_client_ ? static_cast<StoreReader&>(*gateway_client_) : *client_; }
  // The same.
  Task<Result<pb::CheckDatasetCopy::Response>> check_dataset_copy(pb::CheckDatasetCopy::Request request);
  // False for a gateway.
  bool has_client() const { return client_ != nullptr; }

  // Queues a line for standard output, and waits only while the queue is full.
  Task<void> print_line(std::string line);
  // Prints `json` with --json, and otherwise `text` unless it is empty.
  Task<void> print_result(const JsonObject& json, std::string text);
  // Writes to an open descriptor on a worker thread. A closed pipe ends the command.
  Task<Status> write_stream(int descriptor, BufferList buffers);
  // Prints the error, if any, and makes the exit status nonzero. The command continues.
  void report_status(const Status& status);
  // Unless `is_confirmed`, asks `question` on the terminal. Fails without a terminal, or unless the answer is yes.
  Task<Status> confirm_action(std::string question, bool is_confirmed);
  // Replaces the progress line on standard error. Empty text removes it.
  void show_progress(std::string_view text);

 private:
  friend int run_session(const GlobalOptions& options, const Action& action);

  Task<void> run_action(const Action& action);
  Task<void> write_queued_output();
  void stop_session(int signal_number);

  EventLoop& loop_;
  GlobalOptions options_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<s3::GatewayClient> gateway_client_;
  std::string queued_output_;
  bool is_writing_output_ = false;
  Condition output_changed_;
  bool is_progress_visible_ = false;
  int exit_status_ = 0;
  Promise<int> stop_signal_;  // 0 if the action completed.
};

Result<ClientOptions> load_client_options(const std::string& config_path);
// Empty without --ca-file.
Result<std::string> load_ca_certificate(const GlobalOptions& options);

// Runs `action` on a new event loop and returns the exit status: that of the reported errors, or 1 if theirs differ.
// SIGINT, SIGTERM and a closed standard output cancel the action, so that its destructors run, and then end the
// process by that signal.
int run_session(const GlobalOptions& options, const Session::Action& action);

}  // namespace paldera
