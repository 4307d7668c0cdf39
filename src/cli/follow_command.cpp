#include <fcntl.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/proposal_follower.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"
#include "topology/proposal_refusals.h"

namespace paldera {
namespace {

struct FollowOptions {
  std::string dataset_path;
  std::optional<std::uint64_t> from_sequence;
  std::optional<pb::EventIdentity> after_event;
  bool accepts_any_history = false;
  std::optional<std::string> output_directory;
  std::optional<std::string> resume_path;
  bool skips_datasets = false;

  // The last event that is omitted. Its time is 0 for a bare sequence number.
  pb::EventIdentity get_start_position() const {
    return after_event.value_or(make_event_identity(std::max<std::uint64_t>(from_sequence.value_or(1), 1) - 1, 0));
  }
};

Status check_start_options(const FollowOptions& options) {
  if (options.from_sequence && options.after_event) {
    return Error{ErrorCode::kInvalidArgument, "--from and --after exclude each other"};
  }
  const std::uint64_t from_sequence = options.from_sequence.value_or(1);
  if (from_sequence <= 1 || options.accepts_any_history) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a rollback can give sequence number {} to another event; use --after with the last event's id, "
                    "or --resume, or add --any-history to --from",
                    from_sequence);
}

// The last printed event, by get_dataset_key().
using Positions = std::map<std::string, pb::EventIdentity>;

// Empty if the line names no dataset.
std::string get_dataset_key(const nlohmann::json& line) {
  const auto field = line.find(line.contains("dataset_hex") ? "dataset_hex" : "dataset");
  return field != line.end() && field->is_string() ? field->get<std::string>() : "";
}

// A trimmed event has another time at each site.
pb::EventIdentity parse_logged_event(const nlohmann::json& line) {
  const auto time = line.find("time_unix_ns");
  const auto type = line.find("type");
  const bool has_time = time != line.end() && time->is_number_integer() && type != line.end() && *type != "trimmed";
  return make_event_identity(line["sequence"].get<std::uint64_t>(), has_time ? time->get<std::int64_t>() : 0);
}

// The next event would otherwise be appended to the last line. A log that cannot be opened gets no further output.
Status end_last_line(const std::string& path) {
  const FileDescriptor log(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  const int error_number = log.is_open() ? write_fully(log.get(), as_byte_span(std::string_view("\n"))) : 0;
  return error_number == 0 ? Status{} : make_system_error(error_number, path);
}

// Skips the lines that an interruption has cut short, and ends the last one.
Result<Positions> load_positions(const std::string& path) {
  std::ifstream input(path);
  if (!input && errno != ENOENT) return make_system_error(errno, path);
  Positions positions;
  bool lacks_newline = false;
  for (std::string text; std::getline(input, text);) {
    lacks_newline = input.eof();
    const nlohmann::json line = nlohmann::json::parse(text, nullptr, false);
    if (line.is_discarded() && text.starts_with('{')) continue;
    if (!line.contains("sequence") || !line["sequence"].is_number_unsigned() || get_dataset_key(line).empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not the output of 'follow --json --resume'", path);
    }
    pb::EventIdentity& position = positions[get_dataset_key(line)];
    if (line["sequence"].get<std::uint64_t>() >= position.sequence()) position = parse_logged_event(line);
  }
  if (input.bad()) return make_system_error(errno, path);
  if (lacks_newline && std::filesystem::is_regular_file(path)) RETURN_IF_ERROR(end_last_line(path));
  return positions;
}

Task<Status> print_event(Session& session, bool names_dataset, std::string dataset_path, pb::Event event) {
  const std::string type_name = format_enum_name(pb::EventType_Name(event.type()), "EVENT_TYPE_");
  // A rename has no path on a side that lies outside the key's grants.
  const bool is_rename = event.type() == pb::EVENT_TYPE_RENAME;
  const std::string& path = event.path().empty() && !is_rename ? dataset_path : event.path();
  JsonObject json;
  json.add_number("sequence", event.sequence()).add_string("type", type_name).add_string("path", path);
  if (!event.old_path().empty()) json.add_string("old_path", event.old_path());
  if (!event.symlink_target().empty()) json.add_string("target", event.symlink_target());
  if (is_file_event(event))
    json.add_number("size", event.size()).add_string("checksum", format_checksum(event.checksum()));
  json.add_number("file_id", event.file_id()).add_number("time_unix_ns", event.time_unix_ns());
  json.add_string("id", format_event_id(get_event_identity(event)));
  if (names_dataset) json.add_string("dataset", dataset_path);
  const std::string subject =
      escape_control_characters(event.old_path().empty() ? path : event.old_path() + " -> " + path);
  co_await session.print_result(json, fmt::format("{} {} {}", event.sequence(), type_name, subject));
  co_return Status{};
}

Task<Result<pb::DatasetState>> follow_proposal(Session& session, const FollowOptions& options,
                                               std::optional<OutputDirectory> directory) {
  Positions positions;
  if (options.resume_path) {
    CO_ASSIGN_OR_RETURN(positions, load_positions(*options.resume_path));
  }
  const auto get_resumed_event = [&](const std::string& path) {
    const std::string key = get_dataset_key(nlohmann::json::parse(JsonObject().add_string("dataset", path).get_text()));
    const pb::EventIdentity start = options.get_start_position();
    return path == options.dataset_path && start.sequence() > positions[key].sequence() ? start : positions[key];
  };
  ProposalFollower follower(session, options.dataset_path, std::move(directory), get_resumed_event,
                            std::bind_front(print_event, std::ref(session), true));
  const Result<pb::DatasetState> state = co_await follower.follow_proposal();
  if (!options.resume_path || !state.has_error(ErrorCode::kConflict)) co_return state;
  co_return add_context(state.get_error(), fmt::format("{} cannot be resumed; use a new file", *options.resume_path));
}

Task<Result<pb::DatasetState>> follow_dataset(Session& session, const FollowOptions& options,
                                              std::optional<OutputDirectory> directory) {
  const auto visitor = std::bind_front(print_event, std::ref(session), false, options.dataset_path);
  const std::uint64_t from_sequence = options.get_start_position().sequence() + 1;
  const auto source = std::bind_front(&StoreReader::resume_dataset, &session.get_reader(), options.dataset_path,
                                      options.after_event.value_or(pb::EventIdentity()));
  if (!directory) co_return co_await source(from_sequence, visitor);
  TransferPool pool(session);
  RootModeFollower root_mode(session, *directory, options.dataset_path);
  DatasetMirror mirror(session, pool, *std::move(directory), options.dataset_path, &root_mode);
  co_return co_await mirror.mirror_events(source, from_sequence, visitor);
}

Task<Status> run_follow(Session& session, const FollowOptions& options) {
  CO_RETURN_IF_ERROR(check_start_options(options));
  const std::size_t depth = get_path_depth(options.dataset_path);
  const bool has_datasets = depth < get_dataset_depth(session.get_reader().get_settings(), options.dataset_path);
  const bool follows_datasets = has_datasets && !options.skips_datasets && depth >= kProposalDepth;
  if (options.resume_path && has_datasets && !follows_datasets) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--resume is for a dataset, or a proposal with its datasets; use --after for {}",
                         options.dataset_path);
  }
  std::optional<OutputDirectory> directory;
  FileDescriptor lock;
  if (options.output_directory) {
    CO_ASSIGN_OR_RETURN(directory, OutputDirectory::open_root(*options.output_directory, true));
    CO_ASSIGN_OR_RETURN(lock, directory->lock_root());
  }
  const auto follow_path = follows_datasets || options.resume_path ? follow_proposal : follow_dataset;
  CO_ASSIGN_OR_RETURN(const pb::DatasetState state, co_await follow_path(session, options, std::move(directory)));
  if (state != pb::DATASET_STATE_ABORTED) co_return Status{};
  co_return make_error(ErrorCode::kDatasetFinished, "dataset {} was aborted", options.dataset_path);
}

}  // namespace

void add_follow_command(Command parent) {
  Command command =
      parent.add_command("follow", "Print the events of a dataset, or of a proposal's datasets, until it is finished");
  auto& options = command.create_options<FollowOptions>();
  command.add_argument("DATASET", "Store path of the dataset or proposal, which need not exist yet",
                       store_parsed(options.dataset_path, normalize_path));
  command.add_option("--after", "ID", "Continue after the event with this id, from an earlier --json output",
                     store_parsed(options.after_event, parse_event_id));
  command.add_option("--from", "N", "First sequence number (default: 1); a later one needs --any-history",
                     store_parsed(options.from_sequence, parse_unsigned_integer));
  command.add_flag("--any-history", "Accept --from although a rollback may have renumbered the events",
                   options.accepts_any_history);
  command.add_option("--output-directory", "DIR",
                     "Download each file before its event is printed, and apply renames and deletions",
                     store_parsed(options.output_directory, copy_text));
  command.add_option("--resume", "FILE", "Continue after the events in this earlier --json output",
                     store_parsed(options.resume_path, copy_text));
  command.add_flag("--no-datasets", "For a proposal: follow only its direct entries", options.skips_datasets);
  command.set_footer(
      "Local files that are deleted or replaced move to DIR/.paldera-superseded.\n"
      "Exit status 1 means that the dataset was aborted or that an event could not be applied.");
  command.set_reader_action([&options](Session& session) { return run_follow(session, options); },
                            /*waits_for_site=*/true);
}

}  // namespace paldera
