#include "s3/implicit_directories.h"

#include <map>

#include "base/path.h"
#include "s3/errors.h"

namespace paldera::s3 {
namespace {

// Saves a commit and an audit record for most deletions. Clients delete in the order of the keys, so the search starts
// after `deleted_name`, where the shard has no erased keys to skip.
Task<bool> has_visible_entries(Client& client, std::string directory, std::string deleted_name) {
  ListRequest request{.path = std::move(directory), .start_after = std::move(deleted_name), .limit = 1};
  do {
    const auto page = co_await client.list_directory(request);
    if (page.is_ok() && !page->entries().empty()) co_return true;
  } while (!std::exchange(request.start_after, {}).empty());
  co_return false;
}

Task<Status> remove_implicit_directory(Client& client, std::string directory, std::string deleted_name) {
  if (co_await has_visible_entries(client, directory, std::move(deleted_name))) {
    co_return Error{ErrorCode::kNotEmpty, directory};
  }
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await client.look_up_local_entry(directory));
  if (!is_implicit_directory(entry)) co_return Error{ErrorCode::kConflict, directory};
  pb::Mutation mutation;
  mutation.mutable_remove_directory()->set_path(std::move(directory));
  mutation.mutable_remove_directory()->set_requires_implicit(true);
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

}  // namespace

bool is_implicit_directory(const pb::Entry& directory) {
  return directory.is_implicit() && directory.attributes().ByteSizeLong() == 0;
}

Task<Status> remove_implicit_directories(Client& client, std::vector<std::string> deleted_paths) {
  // The last deleted name of each directory. Beamlines stay.
  std::map<std::size_t, std::map<std::string, std::string>, std::greater<>> directories_by_depth;
  const auto add_parent = [&](std::string_view path) {
    const std::size_t depth = get_path_depth(path);
    if (depth <= 2) return;
    std::string& name = directories_by_depth[depth][std::string(get_parent_path(path))];
    name = std::max(name, std::string(get_base_name(path)));
  };
  for (const std::string& path : deleted_paths) add_parent(path);
  for (const auto& [depth, directories] : directories_by_depth) {
    std::vector<Task<Status>> removals;
    for (const auto& [path, name] : directories) removals.push_back(remove_implicit_directory(client, path, name));
    auto directory = directories.begin();
    for (const Status& status : co_await wait_for_all(std::move(removals))) {
      // An interrupted attempt may have removed the directory and not its parent.
      if (status.is_ok() || status.has_error(ErrorCode::kNotFound)) {
        add_parent(directory->first);
      } else if (get_error_kind(status.get_error().code).status >= 500) {
        co_return status;
      }
      ++directory;
    }
  }
  co_return Status{};
}

}  // namespace paldera::s3
