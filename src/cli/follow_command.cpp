#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/dataset_mirror.h"
#include "cli/formatting.h"

namespace paldera {
namespace {

struct FollowOptions {
  std::string dataset_path;
  std::uint64_t from_sequence = 1;
  std::optional<std::string> output_directory;
};

Task<Status> print_event(Session& session, pb::Event event, const std::string& dataset_path) {
  const std::string type_name = format_enum_name(pb::EventType_Name(event.type()), "EVENT_TYPE_");
  const std::string& path = event.path().empty() ? dataset_path : event.path();
  JsonObject json;
  json.add_number("sequence", event.sequence()).add_string("type", type_name).add_string("path", path);
  if (!event.old_path().empty()) json.add_string("old_path", event.old_path());
  if (!event.symlink_target().empty()) json.add_string("target", event.symlink_target());
  if (is_file_event(event))
    json.add_number("size", event.size()).add_string("checksum", format_checksum(event.checksum()));
  json.add_number("file_id", event.file_id()).add_number("time_unix_ns", event.time_unix_ns());
  const std::string subject =
      escape_control_characters(event.old_path().empty() ? path : event.old_path() + " -> " + path);
  co_await session.print_result(json, fmt::format("{} {} {}", event.sequence(), type_name, subject));
  co_return Status{};
}

Task<Status> run_follow(Session& session, const FollowOptions& options) {
  const auto visitor = [&](pb::Event event) { return print_event(session, std::move(event), options.dataset_path); };
  pb::DatasetState state{};
  if (options.output_directory) {
    CO_ASSIGN_OR_RETURN(OutputDirectory directory, OutputDirectory::open_root(*options.output_directory, true));
    DatasetMirror mirror(session, std::move(directory), options.dataset_path);
    CO_ASSIGN_OR_RETURN(state, co_await mirror.mirror_events(options.from_sequence, visitor));
  } else {
    CO_ASSIGN_OR_RETURN(
        state, co_await session.get_reader().follow_dataset(options.dataset_path, options.from_sequence, visitor));
  }
  if (state != pb::DATASET_STATE_ABORTED) co_return Status{};
  co_return make_error(ErrorCode::kDatasetFinished, "dataset {} was aborted", options.dataset_path);
}

}  // namespace

void add_follow_command(Command parent) {
  Command command = parent.add_command("follow", "Print the events of a dataset, live, until it is finished");
  auto& options = command.create_options<FollowOptions>();
  command.add_argument("DATASET", "Store path of the dataset, which need not exist yet",
                       store_parsed(options.dataset_path, normalize_path));
  command.add_option("--from", "N", "First sequence number (default: 1)",
                     store_parsed(options.from_sequence, parse_unsigned_integer));
  command.add_option("--output-directory", "DIR",
                     "Download each file before its event is printed, and apply renames and deletions",
                     store_parsed(options.output_directory, copy_text));
  command.set_footer(
      "Local files that are deleted or replaced move to DIR/.paldera-superseded.\n"
      "Exit status 1 means that the dataset was aborted or that an event could not be applied.");
  command.set_reader_action([&options](Session& session) { return run_follow(session, options); },
                            /*waits_for_site=*/true);
}

}  // namespace paldera
