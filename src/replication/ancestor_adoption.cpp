#include "replication/ancestor_adoption.h"

#include "base/first_error.h"
#include "base/path.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/private_mode.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;
// A mount checks permissions with attributes that it has cached for up to 1 s.
constexpr Duration kMountCacheExpiry = 1500ms;

std::uint32_t get_entry_shard(const Client& client, std::string_view path) {
  return to_integer(get_dataset_shard(client.get_settings(), get_parent_path(path)));
}

Task<Result<pb::DirectoryAccess>> fetch_access(Client& client, std::string path, std::uint64_t directory_id) {
  pb::GetDirectoryAccess::Request request;
  request.set_shard_id(get_entry_shard(client, path));
  request.set_path(std::move(path));
  request.set_directory_id(directory_id);
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::GetDirectoryAccess>(
                                               request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
  co_return response.access();
}

// An equal mode is adopted too if events precede it, because they may set another one for a while.
bool needs_adoption(const pb::DirectoryAccess& local, const pb::DirectoryAccess& peer) {
  if (local.creation_unix_ns() != peer.creation_unix_ns()) return false;
  if (!is_same_access(local.attributes(), peer.attributes())) return true;
  return peer.attributes().ByteSizeLong() > 0 &&
         (peer.version_sequence() > local.version_sequence() || peer.change_unix_ns() > local.change_unix_ns());
}

// The peer is read after this site, so its answer is not older than the access that it replaces.
Task<Status> try_adopt_access(Client& local_client, Client& primary_client, std::string path) {
  CO_ASSIGN_OR_RETURN(pb::DirectoryAccess local, co_await fetch_access(local_client, path, 0));
  CO_ASSIGN_OR_RETURN(pb::DirectoryAccess peer, co_await fetch_access(primary_client, path, local.directory_id()));
  if (!needs_adoption(local, peer)) co_return Status{};
  pb::Mutate::Request request;
  request.set_shard_id(get_entry_shard(local_client, path));
  pb::Mutation& mutation = *request.add_mutations();
  mutation.set_dataset_path(std::string(get_parent_path(path)));
  mutation.mutable_adopt_access()->set_path(path);
  *mutation.mutable_adopt_access()->mutable_local() = std::move(local);
  *mutation.mutable_adopt_access()->mutable_peer() = std::move(peer);
  Clock& clock = local_client.get_runtime().clock;
  CO_ASSIGN_OR_RETURN(const auto response, co_await local_client.get_router().call_leader<pb::Mutate>(
                                               request, clock.get_deadline(kRequestTimeout)));
  for (const pb::MutationResult& result : response.results()) {
    CO_RETURN_IF_ERROR(from_proto(result.status()));
    if (result.affected_count() > 0) co_await clock.sleep_for(kMountCacheExpiry);
  }
  co_return Status{};
}

// A site lacks the directory only during a reconciliation, or after a promotion has interrupted one.
Task<Status> adopt_access(Client& local_client, Client& primary_client, std::string path) {
  while (true) {
    const Status status = co_await try_adopt_access(local_client, primary_client, path);
    if (!status.has_error(ErrorCode::kConflict)) co_return status.has_error(ErrorCode::kNotFound) ? Status{} : status;
  }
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

Task<Status> adopt_ancestor_access(Client& local_client, Client& primary_client, std::string dataset_path) {
  std::vector<Task<Status>> adoptions;
  for (std::string_view path = dataset_path; path != "/"; path = get_parent_path(path)) {
    adoptions.push_back(adopt_access(local_client, primary_client, std::string(path)));
  }
  co_return co_await collect_first_error(std::move(adoptions));
}

}  // namespace paldera
