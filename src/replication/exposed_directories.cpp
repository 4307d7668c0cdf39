#include "replication/exposed_directories.h"

#include <algorithm>

#include "base/path.h"
#include "replication/dataset_positions.h"
#include "topology/private_mode.h"

namespace paldera {
namespace {

bool is_absent(const Result<pb::Entry>& entry) {
  return entry.has_error(ErrorCode::kNotFound) || entry.has_error(ErrorCode::kNotDirectory);
}

}  // namespace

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

Task<Status> mark_exposed_datasets(Client& local_client, std::set<std::string> directory_paths) {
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
    co_return co_await mark_history(local_client, dataset.path(), std::move(mark));
  });
}

}  // namespace paldera
