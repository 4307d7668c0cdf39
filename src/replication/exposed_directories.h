#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/client.h"

// A directory is exposed if it is private at this site, and the peer lacks it or has it with another owner, another
// group or a wider mode. The root of a dataset is also exposed if files would inherit another owner or more readers
// from it at the peer. A merge restricts the files below it to their owners.
namespace paldera {

// The effective mode and owner of a directory at both sites, which files without their own inherit.
struct InheritedAccess {
  pb::Attributes local;
  pb::Attributes peer;
};

// Reads each directory once, for the merge of one dataset.
class InheritedAccessReader {
 public:
  InheritedAccessReader(Client& local_client, Client& peer_client, std::string dataset_path)
      : local_(local_client), peer_(peer_client), dataset_path_(std::move(dataset_path)) {}

  // See Dataset.exposed_access.
  void set_exposed_access(pb::Attributes access) { exposed_access_ = std::move(access); }

  // The merge of a higher dataset discards the entries of its directories. If `is_marked_exposed`, one that this
  // site no longer has counts as unknown, unless the mark has its access. Otherwise that merge has found its access
  // equal to the peer's.
  Task<Result<InheritedAccess>> read_access(std::string path, bool is_marked_exposed);

 private:
  Task<Result<std::optional<pb::Attributes>>> read_local_access(std::string path, bool is_marked_exposed);

  Client& local_;
  Client& peer_;
  std::string dataset_path_;
  std::optional<pb::Attributes> exposed_access_;
  std::map<std::pair<std::string, bool>, InheritedAccess> access_by_request_;
};

Task<Result<bool>> is_directory_exposed(Client& peer_client, pb::Entry directory);
// Checks the directory `path` and its ancestors, except those whose entries were in a history that is discarded.
Task<Result<bool>> has_exposed_ancestor(Client& local_client, Client& peer_client, std::string path);
// In format 6, sets exposed_sequence and exposed_access of this site's datasets at and below `directory_paths`. It must
// precede the discard of the history that has the entries of those directories.
Task<Status> mark_exposed_datasets(Client& local_client, InheritedAccessReader& access_reader,
                                   std::set<std::string> directory_paths);

}  // namespace paldera
