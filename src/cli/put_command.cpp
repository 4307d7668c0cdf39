#include <unistd.h>

#include <algorithm>

#include "base/path.h"
#include "cli/commands.h"
#include "cli/uploader.h"

namespace paldera {
namespace {

// Ordered closes take one commit after another, which would dominate the time of a longer argument list.
constexpr std::size_t kMaxOrderedFileCount = 1000;

struct PutOptions {
  std::vector<std::string> arguments;
  bool is_recursive = false;
};

// Returns the store path of `local_path` inside `directory`. As for cp, "dir/." names the contents of dir.
Result<std::string> get_path_inside(const std::string& directory, std::string_view local_path) {
  if (local_path == "-") {
    return make_error(ErrorCode::kInvalidArgument, "standard input needs a file name, but {} is a directory",
                      directory);
  }
  while (local_path.ends_with('/')) local_path.remove_suffix(1);
  const std::string_view name = local_path.substr(local_path.rfind('/') + 1);
  if (name.empty() || name == "." || name == "..") return directory;
  return normalize_path(join_path(directory, name));
}

Task<Result<UploadItem>> resolve_argument(Client& client, const PutOptions& options, std::string local_path) {
  UploadItem item{.local_path = local_path, .may_exist = true};
  CO_ASSIGN_OR_RETURN(item.store_path, normalize_path(options.arguments.back()));
  if ((local_path == "-" ? fstat(STDIN_FILENO, &item.status) : stat(local_path.c_str(), &item.status)) != 0) {
    co_return make_system_error(errno, local_path);
  }
  const bool is_directory = S_ISDIR(item.status.st_mode);
  if (is_directory && (!options.is_recursive || local_path == "-")) {
    co_return make_error(ErrorCode::kIsDirectory, "{} is a directory: pass -r to store it", local_path);
  }
  // Where a directory goes does not depend on the state of the store, so that repeating the command resumes it.
  bool stores_inside = options.arguments.size() > 2 || options.arguments.back().ends_with('/');
  if (!stores_inside && !is_directory) {
    const Result<pb::Entry> entry = co_await client.look_up_local_entry(item.store_path);
    item.may_exist = entry.is_ok();
    stores_inside = entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY;
  }
  if (stores_inside) {
    CO_ASSIGN_OR_RETURN(item.store_path, get_path_inside(item.store_path, local_path));
  }
  co_return item;
}

Task<Status> run_put(Session& session, const PutOptions& options) {
  CO_RETURN_IF_ERROR(normalize_path(options.arguments.back()));
  CO_RETURN_IF_ERROR(co_await session.connect_client());
  const std::size_t source_count = options.arguments.size() - 1;
  Uploader uploader(session, source_count > 1);
  for (const std::string& local_path : std::span(options.arguments).first(source_count)) {
    Result<UploadItem> item = co_await resolve_argument(session.get_client(), options, local_path);
    session.report_status(to_status(item));
    if (item.is_ok()) co_await uploader.start_upload(*std::move(item), source_count <= kMaxOrderedFileCount);
  }
  co_await session.print_result(co_await uploader.join_uploads(), "");
  co_return Status{};
}

}  // namespace

void add_put_command(Command parent) {
  Command command = parent.add_command("put", "Store files, and return when they are saved");
  auto& options = command.create_options<PutOptions>();
  command.add_repeated_argument("LOCAL_AND_PATH", "Local files ('-' is standard input), then the store path", 2,
                                append_text(options.arguments));
  command.add_flag("-r,--recursive", "Store directories with everything below them", options.is_recursive);
  command.set_footer(
      "A store path that ends in '/' is a directory to store into. Parents are created.\n"
      "Repeating the command skips the files that are already stored; other bytes for a stored file fail.\n\n"
      "  paldera put frame-*.h5 /mx1/p2041/scan7/\n"
      "  paldera put -r scan7 /mx1/p2041/scan7");
  command.set_session_action([&options](Session& session) { return run_put(session, options); });
}

}  // namespace paldera
