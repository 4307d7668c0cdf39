#include "s3/implicit_directories.h"

#include <map>

#include "base/path.h"
#include "s3/errors.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr Duration kCallTimeout = 45s;

// Of any key and kind. `server_client` has the key of the servers.
Task<Result<bool>> has_drafts(Client& server_client, std::string dataset_path) {
  pb::ListDrafts::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(server_client.get_settings(), dataset_path)));
  request.set_path(dataset_path + "/");
  request.set_is_path_prefix(true);
  request.set_last_draft_id(UINT64_MAX);
  for (request.set_first_draft_id(1); request.first_draft_id() != 0;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await server_client.get_router().call_leader<pb::ListDrafts>(
                                             request, server_client.get_runtime().clock.get_deadline(kCallTimeout)));
    if (!page.drafts().empty()) co_return true;
    request.set_first_draft_id(page.next_draft_id());
  }
  co_return false;
}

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

Task<Status> remove_unused_dataset(Call& call) {
  const std::string dataset_path(get_entry_dataset(call.get_client().get_settings(), call.get_path()));
  if (get_path_depth(dataset_path) <= 1) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  CO_ASSIGN_OR_RETURN(const auto page, co_await session->client->read_events(std::move(request)));
  const pb::Dataset& dataset = page.dataset();
  if (dataset.state() != pb::DATASET_STATE_OPEN || dataset.last_sequence() > dataset.removal_sequence()) {
    co_return Status{};
  }
  // Another writer would create the dataset again, but the removal would have ended its followers.
  CO_ASSIGN_OR_RETURN(const bool has_writer, co_await has_drafts(*session->client, dataset_path));
  if (has_writer) co_return Status{};
  CO_RETURN_IF_ERROR(co_await remove_implicit_directory(*session->client, dataset_path, ""));
  co_return co_await remove_implicit_directories(call.get_client(), {dataset_path});
}

}  // namespace paldera::s3
