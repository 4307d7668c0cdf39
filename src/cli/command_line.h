#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace CLI {
class App;
}

// Declares commands and their options. Only the implementation includes CLI11, which is slow to compile.
namespace paldera {

class Session;
struct ParserState;

// Accepted before and after the name of any command.
struct GlobalOptions {
  std::string config_path;
  std::string endpoint;  // The URL of a gateway, instead of a configuration file.
  std::string ca_file;
  bool prints_json = false;
  bool accepts_configured_map = false;  // As in ClientOptions. The command decides it.
};

// Receives the text of an option or argument. An error is a usage error.
using ValueSetter = std::function<Status(const std::string&)>;

// Returns a setter that assigns the result of `parse` to `target`.
template <typename Target, typename Parser>
ValueSetter store_parsed(Target& target, Parser parse) {
  return [&target, parse](const std::string& text) -> Status {
    ASSIGN_OR_RETURN(target, parse(text));
    return {};
  };
}
ValueSetter store_text(std::string& target);
ValueSetter append_text(std::vector<std::string>& target);
// For time limits of a command, where a number without a unit is seconds.
Result<Duration> parse_seconds_or_duration(const std::string& text);
inline Result<std::string> copy_text(const std::string& text) { return text; }
Result<std::uint32_t> parse_positive_count(std::string_view text);
Result<std::uint64_t> parse_unsigned_integer(std::string_view text);
Result<double> parse_non_negative_number(std::string_view text);
// A number from 0 to 1.
Result<double> parse_fraction(std::string_view text);

// A handle to a command of a CommandLine.
class Command {
 public:
  Command(CLI::App& app, ParserState& state) : app_(&app), state_(&state) {}

  Command add_command(const std::string& name, const std::string& description);
  // Returns storage for the values of options, which lives as long as the command line.
  template <typename Options>
  Options& create_options() {
    auto options = std::make_shared<Options>();
    retain_object(options);
    return *options;
  }

  // Arguments are required.
  void add_argument(const std::string& name, const std::string& description, ValueSetter setter);
  // The last argument, at least `min_count` times.
  void add_repeated_argument(const std::string& name, const std::string& description, int min_count,
                             ValueSetter setter);
  // `names` is a list such as "-r,--recursive".
  void add_flag(const std::string& names, const std::string& description, bool& target);
  void add_flag(const std::string& names, const std::string& description, std::optional<bool>& target);
  // `setter` is called for each occurrence.
  void add_option(const std::string& names, const std::string& value_name, const std::string& description,
                  ValueSetter setter);
  void require_option(const std::string& name);
  // Text after the options in --help.
  void set_footer(const std::string& text);
  void hide_from_help();

  // For a command that manages its own threads and signals.
  void set_action(std::function<Status(const GlobalOptions&)> action);
  // For a command that runs as a task. See run_session().
  void set_session_action(std::function<Task<Status>(Session&)> action);
  // As set_session_action(), with the session connected to the configured site.
  void set_client_action(std::function<Task<Status>(Session&)> action);
  // As set_client_action(), for a command that only reads and therefore also works with --endpoint.
  void set_reader_action(std::function<Task<Status>(Session&)> action, bool waits_for_site = false);
  // Lets this command and its subcommands connect to servers that cannot read the cluster map from etcd.
  void accept_configured_map();
  // Adds --endpoint and --ca-file, for a session action that calls Session::connect_reader().
  void add_endpoint_options();
  // Adds --ca-file.
  void add_ca_file_option();

 private:
  void retain_object(std::shared_ptr<void> object);

  CLI::App* app_;
  ParserState* state_;
};

class CommandLine {
 public:
  CommandLine(const std::string& program_name, const std::string& description, const std::string& version);
  ~CommandLine();

  Command get_root_command();
  // Parses `arguments`, runs the action of the command that they name, and returns the exit status.
  int run_command(const std::vector<std::string>& arguments);

 private:
  std::unique_ptr<ParserState> state_;
};

}  // namespace paldera
