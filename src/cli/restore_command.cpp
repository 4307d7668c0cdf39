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

Task<Status> restore_tree(Session& session, TransferPool& pool, std::string root, std::optional<Duration> max_age) {
  Client& client = session.get_client();
  bool has_files = false;
  const auto visit_file = [&](pb::Entry entry, RestoreAction action) -> Task<Status> {
    has_files = true;
    if (action == RestoreAction::kSkip) {
      pool.count_skipped_file();
      co_return Status{};
    }
    co_await pool.start_transfer(0, restore_and_count(client, pool, std::move(entry)));
    if (action == RestoreAction::kRestoreAndWait) co_await pool.join_transfers();
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await visit_in_restore_order(client, root, max_age, visit_file));
  // An existing path without deleted files is what an earlier run leaves.
  if (has_files || (co_await client.look_up_local_entry(root)).is_ok()) co_return Status{};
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
