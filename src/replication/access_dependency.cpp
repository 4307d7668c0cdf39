#include "replication/access_dependency.h"

#include "base/path.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"
#include "topology/private_mode.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;

// It compares the directory that this site has, by id. A later directory of that path follows a removal, which waits
// for the dataset. The primary is asked through the dataset's own leader, so no other server need be reachable.
Task<Result<std::optional<Dependency>>> find_directory_dependency(Client& local_client, Client& primary_client,
                                                                  std::string_view dataset_path,
                                                                  std::string_view path) {
  pb::GetDirectoryAccess::Request request;
  request.set_path(std::string(path));
  CO_ASSIGN_OR_RETURN(const auto local, co_await fetch_directory_access(local_client, get_parent_path(path), request));
  request.set_directory_id(local.access().directory_id());
  request.set_known_sequence(local.access().version_sequence());
  CO_ASSIGN_OR_RETURN(const auto primary, co_await fetch_directory_access(primary_client, dataset_path, request));
  const bool is_wider_here = loses_restrictions(primary.access().attributes(), local.access().attributes());
  if (primary.access().creation_unix_ns() != local.access().creation_unix_ns() ||
      (primary.change_sequence() == 0 && !is_wider_here)) {
    co_return std::nullopt;
  }
  const std::string parent_path(get_parent_path(path));
  CO_ASSIGN_OR_RETURN(const pb::Dataset parent, co_await read_dataset(local_client, parent_path));
  if (!parent.is_diverged() && parent.last_sequence() < primary.change_sequence()) {
    co_return Dependency{&local_client, parent_path, primary.change_sequence()};
  }
  // Either the change has just arrived, or the parent has another history here, which may not be marked yet.
  CO_ASSIGN_OR_RETURN(const auto current, co_await fetch_directory_access(local_client, parent_path, request));
  if (!loses_restrictions(primary.access().attributes(), current.access().attributes())) co_return std::nullopt;
  co_return make_error(ErrorCode::kUnavailable,
                       "'{}' is less restricted at this site until `paldera admin reconcile {}`", path, parent_path);
}

Task<Result<std::vector<Dependency>>> list_access_dependencies(Client& local_client, Client& primary_client,
                                                               std::string_view dataset_path) {
  std::vector<Task<Result<std::optional<Dependency>>>> searches;
  for (std::string_view path = dataset_path; path != "/"; path = get_parent_path(path)) {
    searches.push_back(find_directory_dependency(local_client, primary_client, dataset_path, path));
  }
  std::vector<Dependency> dependencies;
  for (const Result<std::optional<Dependency>>& result : co_await wait_for_all(std::move(searches))) {
    // A site lacks the directory only during a reconciliation, or after a promotion has interrupted one.
    if (result.has_error(ErrorCode::kNotFound)) continue;
    CO_ASSIGN_OR_RETURN(const std::optional<Dependency> dependency, result);
    if (dependency) dependencies.push_back(*dependency);
  }
  co_return dependencies;
}

}  // namespace

Task<Result<pb::GetDirectoryAccess::Response>> fetch_directory_access(Client& client,
                                                                      std::string_view leader_dataset_path,
                                                                      pb::GetDirectoryAccess::Request request) {
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), leader_dataset_path)));
  co_return co_await client.get_router().call_leader<pb::GetDirectoryAccess>(
      request, client.get_runtime().clock.get_deadline(kRequestTimeout));
}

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

Task<Result<AccessVerdict>> check_ancestor_access(Client& local_client, Client& primary_client,
                                                  std::string dataset_path, pb::Event last_event,
                                                  std::optional<AccessWait>& wait) {
  CO_ASSIGN_OR_RETURN(std::vector<Dependency> dependencies,
                      co_await list_access_dependencies(local_client, primary_client, dataset_path));
  if (dependencies.empty()) {
    wait.reset();
    co_return AccessVerdict{last_event.sequence()};
  }
  AccessVerdict verdict{.dependency = dependencies.front()};
  if (wait) {
    for (const Dependency& dependency : wait->dependencies) {
      CO_ASSIGN_OR_RETURN(const bool is_satisfied, co_await check_dependency(dependency));
      if (!is_satisfied) co_return AccessVerdict{.dependency = dependency};
    }
    // The primary may have been rolled back meanwhile.
    const Status status = co_await check_peer_has_event(primary_client, dataset_path, wait->last_event);
    if (status.is_ok()) verdict.permitted_sequence = wait->last_event.sequence();
  }
  wait = AccessWait{std::move(last_event), std::move(dependencies)};
  co_return verdict;
}

}  // namespace paldera
