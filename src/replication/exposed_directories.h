#pragma once

#include <set>
#include <string>

#include "client/client.h"

// A directory is exposed if it is private at this site, and the peer lacks it or has it with another owner, another
// group or a wider mode. A merge restricts the files below it to their owners.
namespace paldera {

Task<Result<bool>> is_directory_exposed(Client& peer_client, pb::Entry directory);
// Checks the directory `path` and its ancestors, except those whose entries were in a history that is discarded.
Task<Result<bool>> has_exposed_ancestor(Client& local_client, Client& peer_client, std::string path);
// In format 6, sets Dataset.exposed_sequence of this site's datasets at and below `directory_paths`. It must precede
// the discard of the history that has the entries of those directories.
Task<Status> mark_exposed_datasets(Client& local_client, std::set<std::string> directory_paths);

}  // namespace paldera
