#include "base/path.h"
#include "cli/commands.h"
#include "cli/transfer_pool.h"

namespace paldera {
namespace {

struct MutationOptions {
  std::vector<std::string> paths;
  std::string target;
  bool is_recursive = false;
  bool creates_parents = false;
  bool is_aborted = false;
};

using PathAction = Task<Status> (*)(Session&, const MutationOptions&, std::string path);

Task<Status> finish_dataset(Session& session, const MutationOptions& options, std::string path) {
  return session.get_client().finish_dataset(std::move(path), options.is_aborted);
}

Task<Status> stage_dataset(Session& session, const MutationOptions& /*options*/, std::string path) {
  return session.get_client().stage_dataset(std::move(path));
}

Task<Status> make_directory(Session& session, const MutationOptions& options, std::string path) {
  if (options.creates_parents) co_return to_status(co_await session.get_client().make_directory(path, true));
  co_return to_status(co_await session.get_client().declare_new_directory(path));
}

Task<Status> move_entry(Session& session, const MutationOptions& options, std::string path) {
  Client& client = session.get_client();
  CO_ASSIGN_OR_RETURN(std::string target, normalize_path(options.target));
  const Result<pb::Entry> existing = co_await client.look_up_local_entry(target);
  if (options.target.ends_with('/') || (existing.is_ok() && existing->type() == pb::ENTRY_TYPE_DIRECTORY)) {
    target = join_path(target, get_base_name(path));
  }
  co_return to_status(co_await client.rename_entry(path, target));
}

Task<Status> remove_tree(Session& session, std::string root) {
  Client& client = session.get_client();
  std::vector<std::string> directories = {root};
  TransferPool pool(session);
  const auto delete_file = [&](std::string path) -> Task<Status> {
    CO_RETURN_IF_ERROR(add_path_context(co_await client.delete_file(path), path));
    pool.count_file();
    co_return Status{};
  };
  const Status status = co_await client.walk_tree(root, [&](pb::Entry entry) -> Task<Status> {
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
      directories.push_back(entry.path());
    } else {
      co_await pool.start_transfer(0, delete_file(entry.path()));
    }
    co_return Status{};
  });
  co_await pool.join_transfers();
  CO_RETURN_IF_ERROR(status);
  for (; !directories.empty(); directories.pop_back()) {
    const Status removal = co_await client.remove_directory(directories.back());
    // The failed deletion that leaves a directory non-empty has been reported.
    if (pool.get_error_count() == 0 || !removal.has_error(ErrorCode::kNotEmpty)) session.report_status(removal);
  }
  co_return Status{};
}

Task<Status> remove_entry(Session& session, const MutationOptions& options, std::string path) {
  if (path == "/") co_return Error{ErrorCode::kInvalidArgument, "/ cannot be removed"};
  const Status status = co_await session.get_client().delete_file(path);
  if (!status.has_error(ErrorCode::kIsDirectory)) co_return status;
  if (options.is_recursive) co_return co_await remove_tree(session, path);
  co_return make_error(ErrorCode::kIsDirectory, "{} is a directory: pass -r to remove it", path);
}

}  // namespace

void add_mutation_commands(Command parent) {
  auto& options = parent.create_options<MutationOptions>();
  const auto append_path = [&options](const std::string& text) -> Status {
    ASSIGN_OR_RETURN(options.paths.emplace_back(), normalize_path(text));
    return {};
  };
  const auto add_command = [&](const std::string& name, const std::string& description, PathAction action) {
    Command command = parent.add_command(name, description);
    command.set_client_action([&options, action](Session& session) -> Task<Status> {
      for (const std::string& path : options.paths) {
        session.report_status(add_path_context(co_await action(session, options, path), path));
      }
      co_return Status{};
    });
    return command;
  };

  Command finish =
      add_command("finish", "End a dataset: it accepts no more files, and its followers exit", finish_dataset);
  finish.add_argument("DATASET", "Store path of the dataset", append_path);
  finish.add_flag("--aborted", "Tell the followers that the acquisition was aborted", options.is_aborted);

  Command stage =
      add_command("stage", "Create a dataset whose files can change, at this site only, until 'finish'", stage_dataset);
  stage.add_argument("DATASET", "Store path of a new or empty dataset", append_path);

  Command mv = add_command("mv", "Rename an entry within its dataset; only in a staging dataset it replaces another",
                           move_entry);
  mv.add_argument("PATH", "Store path", append_path);
  mv.add_argument("TARGET", "New store path, or a directory to move into", store_text(options.target));

  Command mkdir = add_command("mkdir", "Create directories", make_directory);
  mkdir.add_repeated_argument("PATH", "Store paths", 1, append_path);
  mkdir.add_flag("-p,--parents", "Create missing parents, and accept an existing directory", options.creates_parents);

  Command rm =
      add_command("rm", "Delete files; unless staged, they can be restored until they are purged", remove_entry);
  rm.add_repeated_argument("PATH", "Store paths", 1, append_path);
  rm.add_flag("-r,--recursive", "Remove directories with everything below them", options.is_recursive);
}

}  // namespace paldera
