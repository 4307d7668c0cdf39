#include <map>
#include <set>

#include "base/path.h"
#include "cli/commands.h"
#include "cli/transfer_pool.h"
#include "client/deleted_files.h"

namespace paldera {
namespace {

struct RestoreOptions {
  std::vector<std::string> paths;
  bool is_recursive = false;
  std::optional<Duration> max_age;
};

Task<Status> restore_file(Client& client, std::string path) {
  pb::Mutation mutation;
  mutation.mutable_restore_file()->set_path(path);
  co_return add_path_context(to_status(co_await client.apply_mutation(std::move(mutation))), path);
}

Task<Status> restore_and_count(Client& client, TransferPool& pool, pb::Entry entry) {
  const Status status = co_await restore_file(client, entry.path());
  if (status.has_error(ErrorCode::kAlreadyExists) || status.has_error(ErrorCode::kNotDirectory)) {
    pool.count_skipped_file();
    co_return Status{};
  }
  CO_RETURN_IF_ERROR(status);
  pool.count_file();
  pool.count_bytes(entry.size());
  co_return Status{};
}

using DeletionTimes = std::map<std::string, std::int64_t>;

// For each directory, the last deletion of a restorable file below it.
Task<Result<DeletionTimes>> find_directory_deletion_times(Client& client, std::string root) {
  DeletionTimes times;
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, std::move(root), [&](pb::DeletedFile file) -> Task<Status> {
    for (std::string_view parent = get_parent_path(file.entry().path()); parent != "/";
         parent = get_parent_path(parent)) {
      std::int64_t& time_unix_ns = times[std::string(parent)];
      time_unix_ns = std::max(time_unix_ns, file.deletion_unix_ns());
    }
    co_return Status{};
  }));
  co_return times;
}

Task<Status> restore_tree(Session& session, TransferPool& pool, std::string root, std::optional<Duration> max_age) {
  Client& client = session.get_client();
  const std::int64_t now_ns = to_unix_nanoseconds(session.get_clock().get_wall_time());
  CO_ASSIGN_OR_RETURN(const DeletionTimes directory_times, co_await find_directory_deletion_times(client, root));
  std::set<std::string, std::less<>> replaced_directories;
  std::string previous_path;
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, root, [&](pb::DeletedFile file) -> Task<Status> {
    const std::string& path = file.entry().path();
    if (max_age && Duration(now_ns - file.deletion_unix_ns()) > *max_age) co_return Status{};
    if (std::exchange(previous_path, path) == path) co_return Status{};
    // Of a file and a directory that had the same name, the one that was deleted last returns.
    const auto directory = directory_times.find(path);
    bool is_superseded = directory != directory_times.end() && directory->second > file.deletion_unix_ns();
    if (directory != directory_times.end() && !is_superseded) replaced_directories.insert(path);
    for (std::string_view parent = get_parent_path(path); parent != "/"; parent = get_parent_path(parent)) {
      is_superseded |= replaced_directories.contains(parent);
    }
    if (is_superseded) {
      pool.count_skipped_file();
    } else {
      co_await pool.start_transfer(0, restore_and_count(client, pool, file.entry()));
    }
    co_return Status{};
  }));
  // An existing path without deleted files is what an earlier run leaves.
  if (!previous_path.empty() || (co_await client.look_up_local_entry(root)).is_ok()) co_return Status{};
  co_return make_error(ErrorCode::kNotFound, "no deleted file at or below {} can be restored", root);
}

Task<Status> run_restore(Session& session, const RestoreOptions& options) {
  if (!options.is_recursive) {
    if (options.max_age) co_return Error{ErrorCode::kInvalidArgument, "--deleted-within needs -r"};
    for (const std::string& path : options.paths)
      session.report_status(co_await restore_file(session.get_client(), path));
    co_return Status{};
  }
  TransferPool pool(session);
  for (const std::string& path : options.paths) {
    session.report_status(co_await restore_tree(session, pool, path, options.max_age));
    co_await pool.join_transfers();
  }
  co_await session.print_result(pool.get_summary(), fmt::format("Restored {} files; skipped {} whose names are in use",
                                                                pool.get_file_count(), pool.get_skipped_file_count()));
  co_return Status{};
}

}  // namespace

void add_restore_command(Command parent) {
  Command command = parent.add_command("restore", "Restore the most recently deleted file of each path");
  auto& options = command.create_options<RestoreOptions>();
  command.add_repeated_argument("PATH", "Store paths", 1, [&options](const std::string& text) -> Status {
    ASSIGN_OR_RETURN(options.paths.emplace_back(), normalize_path(text));
    return {};
  });
  command.add_flag("-r,--recursive", "Restore every free name at or below PATH, across datasets", options.is_recursive);
  command.add_option("--deleted-within", "DURATION", "With -r, only the files deleted within this time, such as 2h",
                     store_parsed(options.max_age, parse_duration));
  command.set_footer("'ls -r --deleted PATH' lists the files that can be restored.");
  command.set_client_action([&options](Session& session) { return run_restore(session, options); });
}

}  // namespace paldera
