#include "replication/access_dependency.h"

#include "base/path.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;

// Asks the leader of the dataset `leader_dataset_path`.
Task<Result<pb::GetDirectoryAccess::Response>> fetch_access(Client& client, std::string_view leader_dataset_path,
                                                            pb::GetDirectoryAccess::Request request) {
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), leader_dataset_path)));
  co_return co_await client.get_router().call_leader<pb::GetDirectoryAccess>(
      request, client.get_runtime().clock.get_deadline(kRequestTimeout));
}

// It compares the directory that this site has, by id. A later directory of that path follows a removal, which waits
// for the dataset. The primary is asked through the dataset's own leader, so no other server need be reachable.
Task<Result<std::optional<Dependency>>> find_directory_dependency(Client& local_client, Client& primary_client,
                                                                  std::string_view dataset_path,
                                                                  std::string_view path) {
  pb::GetDirectoryAccess::Request request;
  request.set_path(std::string(path));
  CO_ASSIGN_OR_RETURN(const auto local, co_await fetch_access(local_client, get_parent_path(path), request));
  request.set_directory_id(local.access().directory_id());
  request.set_known_sequence(local.access().version_sequence());
  CO_ASSIGN_OR_RETURN(const auto primary, co_await fetch_access(primary_client, dataset_path, request));
  if (primary.change_sequence() == 0 || primary.access().creation_unix_ns() != local.access().creation_unix_ns()) {
    co_return std::nullopt;
  }
  co_return Dependency{&local_client, std::string(get_parent_path(path)), primary.change_sequence()};
}

}  // namespace

bool may_expose_entry(const pb::Event& event) {
  switch (event.type()) {
    case pb::EVENT_TYPE_REMOVE_DIRECTORY:
    case pb::EVENT_TYPE_DELETE:
    case pb::EVENT_TYPE_FINISHED:
    case pb::EVENT_TYPE_ABORTED:
    case pb::EVENT_TYPE_PURGE:
    case pb::EVENT_TYPE_LOST:
    case pb::EVENT_TYPE_TRIMMED:
      return false;
    default:
      return true;
  }
}

Task<Result<std::optional<Dependency>>> find_access_dependency(Client& local_client, Client& primary_client,
                                                               std::string dataset_path) {
  std::vector<Task<Result<std::optional<Dependency>>>> searches;
  for (std::string_view path = dataset_path; path != "/"; path = get_parent_path(path)) {
    searches.push_back(find_directory_dependency(local_client, primary_client, dataset_path, path));
  }
  for (Result<std::optional<Dependency>>& result : co_await wait_for_all(std::move(searches))) {
    // A site lacks the directory only during a reconciliation, or after a promotion has interrupted one.
    if (result.is_ok() ? result->has_value() : !result.has_error(ErrorCode::kNotFound)) co_return std::move(result);
  }
  co_return std::nullopt;
}

}  // namespace paldera
