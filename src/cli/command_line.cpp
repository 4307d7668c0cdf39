#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdlib>

#include "base/number_parsing.h"
#include "cli/exit_status.h"
#include "cli/session.h"

namespace paldera {

struct ParserState {
  CLI::App root;
  GlobalOptions global_options;
  std::vector<std::shared_ptr<void>> retained_objects;
  std::function<int()> selected_action;
};

namespace {

// CLI11 interprets "[a,b]", "{}", "%%", "++" and "", which are file names or errors here. Such arguments pass through
// it behind a NUL byte, which no real argument contains.
constexpr char kLiteralPrefix = '\0';

std::vector<std::string> protect_arguments(const std::vector<std::string>& arguments) {
  std::vector<std::string> protected_arguments;
  bool is_after_separator = false;
  for (const std::string& argument : arguments) {
    if (argument == "--" && !std::exchange(is_after_separator, true)) continue;
    const bool is_literal = is_after_separator || argument.empty() || argument.find_first_of("[{%+") == 0;
    protected_arguments.push_back(is_literal ? kLiteralPrefix + argument : argument);
  }
  return protected_arguments;
}

CLI::Option* add_value_option(CLI::App& app, const std::string& names, const std::string& description,
                              ValueSetter setter) {
  auto callback = [names, owned_setter = std::move(setter)](const CLI::results_t& values) {
    for (const std::string& value : values) {
      const Status status = owned_setter(value.starts_with(kLiteralPrefix) ? value.substr(1) : value);
      if (!status.is_ok()) throw CLI::ValidationError(names, status.get_error().message);
    }
    return true;
  };
  return app.add_option(names, CLI::callback_t(callback), description);
}

void add_global_options(Command command, GlobalOptions& options) {
  command.add_option("--config", "FILE", "Configuration file (default: $PALDERA_CONFIG)",
                     store_text(options.config_path));
  command.add_flag("--json", "Print results as JSON", options.prints_json);
}

template <typename Number>
Result<Number> parse_number(std::string_view text, Number minimum, Number maximum, std::string_view expectation) {
  const std::optional<Number> value = parse_exact_number<Number>(text);
  if (value && *value >= minimum && *value <= maximum) return *value;
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not {}", text, expectation);
}

// Returns the innermost command that was named, and appends the names that lead to it to `command_path`.
const CLI::App& find_named_command(const CLI::App& app, std::string& command_path) {
  command_path += app.get_name() + " ";
  return app.get_subcommands().empty() ? app : find_named_command(*app.get_subcommands().front(), command_path);
}

int report_usage_error(const CLI::App& root, std::string message) {
  std::string command_path;
  find_named_command(root, command_path);
  std::erase(message, kLiteralPrefix);
  print_error(make_error(ErrorCode::kInvalidArgument, "{} (see '{}--help')", message, command_path));
  return kExitUsage;
}

}  // namespace

Result<Duration> parse_seconds_or_duration(const std::string& text) {
  const bool has_unit = text.find_first_not_of("0123456789.") != std::string::npos;
  return parse_duration(has_unit ? text : text + "s");
}

ValueSetter store_text(std::string& target) {
  return [&target](const std::string& text) {
    target = text;
    return Status{};
  };
}

ValueSetter append_text(std::vector<std::string>& target) {
  return [&target](const std::string& text) {
    target.push_back(text);
    return Status{};
  };
}

Result<std::uint32_t> parse_positive_count(std::string_view text) {
  return parse_number<std::uint32_t>(text, 1, 1'000'000, "an integer from 1 to 1000000");
}

Result<std::uint64_t> parse_unsigned_integer(std::string_view text) {
  return parse_number<std::uint64_t>(text, 0, UINT64_MAX, "a non-negative integer");
}

Result<double> parse_non_negative_number(std::string_view text) {
  return parse_number(text, 0.0, std::numeric_limits<double>::max(), "a non-negative number");
}

Result<double> parse_fraction(std::string_view text) { return parse_number(text, 0.0, 1.0, "a number from 0 to 1"); }

Command Command::add_command(const std::string& name, const std::string& description) {
  app_->require_subcommand(0, 1);
  Command command(*app_->add_subcommand(name, description), *state_);
  command.set_footer("");
  add_global_options(command, state_->global_options);
  return command;
}

void Command::add_argument(const std::string& name, const std::string& description, ValueSetter setter) {
  add_value_option(*app_, name, description, std::move(setter))->required();
}

void Command::add_repeated_argument(const std::string& name, const std::string& description, int min_count,
                                    ValueSetter setter) {
  add_value_option(*app_, name, description, std::move(setter))
      ->required(min_count > 0)
      ->expected(std::max(min_count, 1), -1)
      ->allow_extra_args();
}

void Command::add_flag(const std::string& names, const std::string& description, bool& target) {
  app_->add_flag_callback(names, [&target] { target = true; }, description);
}

void Command::add_flag(const std::string& names, const std::string& description, std::optional<bool>& target) {
  app_->add_flag_callback(names, [&target] { target = true; }, description);
}

void Command::add_option(const std::string& names, const std::string& value_name, const std::string& description,
                         ValueSetter setter) {
  add_value_option(*app_, names, description, std::move(setter))->type_name(value_name)->take_all();
}

void Command::require_option(const std::string& name) { app_->get_option(name)->required(); }

void Command::set_footer(const std::string& text) { app_->footer(text); }

void Command::hide_from_help() { app_->group(""); }

void Command::set_action(std::function<Status(const GlobalOptions&)> action) {
  app_->callback([state = state_, action] {
    state->selected_action = [state, action] {
      const Status status = action(state->global_options);
      if (status.is_ok()) return kExitSuccess;
      print_error(status.get_error());
      return get_exit_status(status.get_error().code);
    };
  });
}

void Command::set_session_action(std::function<Task<Status>(Session&)> action) {
  app_->callback([state = state_, action] {
    state->selected_action = [state, action] { return run_session(state->global_options, action); };
  });
}

void Command::set_client_action(std::function<Task<Status>(Session&)> action) {
  set_session_action([action](Session& session) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await session.connect_client());
    co_return co_await action(session);
  });
}

void Command::accept_configured_map() {
  app_->preparse_callback([state = state_](std::size_t) { state->global_options.accepts_configured_map = true; });
}

void Command::add_endpoint_options() {
  add_option("--endpoint", "URL",
             "Use this gateway and the key in $PALDERA_ACCESS_KEY and $PALDERA_SECRET_KEY (default without a "
             "configuration file: $PALDERA_ENDPOINT)",
             store_text(state_->global_options.endpoint));
  add_ca_file_option();
}

void Command::set_reader_action(std::function<Task<Status>(Session&)> action, bool waits_for_site) {
  add_endpoint_options();
  set_session_action([action, waits_for_site](Session& session) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await (waits_for_site ? session.wait_for_reader() : session.connect_reader()));
    co_return co_await action(session);
  });
}

void Command::add_ca_file_option() {
  add_option("--ca-file", "FILE", "Certificate authority of the gateway (default: $PALDERA_CA_FILE, or the system's)",
             store_text(state_->global_options.ca_file));
}

void Command::retain_object(std::shared_ptr<void> object) { state_->retained_objects.push_back(std::move(object)); }

CommandLine::CommandLine(const std::string& program_name, const std::string& description, const std::string& version)
    : state_(std::make_unique<ParserState>()) {
  if (const char* config_path = std::getenv("PALDERA_CONFIG")) state_->global_options.config_path = config_path;
  if (const char* ca_file = std::getenv("PALDERA_CA_FILE")) state_->global_options.ca_file = ca_file;
  state_->root.name(program_name)->description(description);
  state_->root.get_formatter()->label("SUBCOMMAND", "COMMAND");
  state_->root.set_version_flag("--version", program_name + " " + version);
  state_->root.footer(
      "Exit status: 0 success, 1 failure, 2 usage, 3 not found, 4 not yet replicated or cannot know,\n"
      "5 refused because a tier or the replication backlog is full.");
  add_global_options(get_root_command(), state_->global_options);
}

CommandLine::~CommandLine() = default;

Command CommandLine::get_root_command() { return {state_->root, *state_}; }

int CommandLine::run_command(const std::vector<std::string>& arguments) {
  std::vector<std::string> reversed_arguments = protect_arguments(arguments);
  std::reverse(reversed_arguments.begin(), reversed_arguments.end());
  try {
    state_->root.parse(std::move(reversed_arguments));
  } catch (const CLI::Success& request) {
    return state_->root.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(state_->root, error.what());
  }
  if (!state_->selected_action) return report_usage_error(state_->root, "a command is required");
  return state_->selected_action();
}

}  // namespace paldera
