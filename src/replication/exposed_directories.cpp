#include "replication/exposed_directories.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/path.h"
#include "replication/dataset_positions.h"
#include "shardlog/shard_router.h"
#include "topology/datasets.h"
#include "topology/inherited_access.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;

bool is_absent(const Result<pb::Entry>& entry) {
  return entry.has_error(ErrorCode::kNotFound) || entry.has_error(ErrorCode::kNotDirectory);
}

}  // namespace

Task<Result<std::optional<pb::Attributes>>> InheritedAccessReader::read_local_access(std::string path,
                                                                                     bool is_marked_exposed) {
  if (!is_marked_exposed || !is_path_within(dataset_path_, path)) {
    const Result<pb::Entry> entry = co_await local_.look_up_local_entry(path);
    if (is_absent(entry)) co_return std::nullopt;
    CO_RETURN_IF_ERROR(entry);
    co_return get_access_attributes(entry->attributes());
  }
  if (exposed_access_ && path == dataset_path_) co_return exposed_access_;
  // A fenced site retains a discarded history, whereas a replica replaces it with the primary's.
  if (local_.get_view().get_map().role() != pb::SITE_ROLE_FENCED ||
      !has_ancestor_ids(local_.get_view().get_format_version())) {
    co_return std::nullopt;
  }
  pb::GetDirectoryAccess::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(local_.get_settings(), get_parent_path(path))));
  request.set_path(std::move(path));
  const auto response = co_await local_.get_router().call_leader<pb::GetDirectoryAccess>(
      request, local_.get_runtime().clock.get_deadline(kRequestTimeout));
  if (response.has_error(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(response);
  co_return response->access().attributes();
}

Task<Result<InheritedAccess>> InheritedAccessReader::read_access(std::string path, bool is_marked_exposed) {
  if (path == "/") co_return InheritedAccess{make_default_access(), make_default_access()};
  const std::pair key(path, is_marked_exposed);
  if (access_by_request_.contains(key)) co_return access_by_request_.at(key);
  CO_ASSIGN_OR_RETURN(InheritedAccess access,
                      co_await read_access(std::string(get_parent_path(path)), is_marked_exposed));
  const Result<pb::Entry> peer_entry = co_await peer_.look_up_local_entry(path);
  if (!is_absent(peer_entry)) {
    CO_RETURN_IF_ERROR(peer_entry);
    access.peer.MergeFrom(get_access_attributes(peer_entry->attributes()));
  }
  CO_ASSIGN_OR_RETURN(const auto local_access, co_await read_local_access(path, is_marked_exposed));
  if (local_access) {
    access.local.MergeFrom(*local_access);
  } else {
    access.local = is_marked_exposed ? make_unknown_access() : access.peer;
  }
  access_by_request_.emplace(key, access);
  co_return access;
}

Task<Result<bool>> is_directory_exposed(Client& peer_client, pb::Entry directory) {
  if (!has_private_mode(directory.attributes())) co_return false;
  const Result<pb::Entry> peer_entry = co_await peer_client.look_up_local_entry(directory.path());
  if (is_absent(peer_entry)) co_return true;
  CO_RETURN_IF_ERROR(peer_entry);
  co_return loses_restrictions(directory.attributes(), peer_entry->attributes());
}

Task<Result<bool>> has_exposed_ancestor(Client& local_client, Client& peer_client, std::string path) {
  for (; path != "/"; path = std::string(get_parent_path(path))) {
    const Result<pb::Entry> directory = co_await local_client.look_up_local_entry(path);
    if (is_absent(directory)) continue;
    CO_RETURN_IF_ERROR(directory);
    CO_ASSIGN_OR_RETURN(const bool is_exposed, co_await is_directory_exposed(peer_client, *directory));
    if (is_exposed) co_return true;
  }
  co_return false;
}

Task<Status> mark_exposed_datasets(Client& local_client, InheritedAccessReader& access_reader,
                                   std::set<std::string> directory_paths) {
  if (directory_paths.empty() || local_client.get_view().get_format_version() < 6) co_return Status{};
  co_return co_await visit_site_datasets(local_client, {}, [&](const pb::Dataset& dataset) -> Task<Status> {
    const auto contains_dataset = [&](const std::string& path) { return is_path_within(dataset.path(), path); };
    if (dataset.exposed_sequence() >= dataset.last_sequence() ||
        !is_dataset_path(local_client.get_settings(), dataset.path()) ||
        std::ranges::none_of(directory_paths, contains_dataset)) {
      co_return Status{};
    }
    pb::Mutation::MarkHistory mark;
    mark.set_marks_exposed(true);
    CO_ASSIGN_OR_RETURN(const InheritedAccess access, co_await access_reader.read_access(dataset.path(), false));
    *mark.mutable_exposed_access() = access.local;
    co_return co_await mark_history(local_client, dataset.path(), std::move(mark));
  });
}

}  // namespace paldera
