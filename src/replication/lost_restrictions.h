#pragma once

#include <map>
#include <set>
#include <string>

#include "client/client.h"

namespace paldera {

// The changes of common entries that only this site's history of a dataset has, and that keep users from them. A merge
// removes the same permissions of group and others at the peer, whatever the peer has changed. It adds none, and
// changes no owner, because the peer's later files may depend on its own modes and owners.
class LostRestrictions {
 public:
  LostRestrictions(Client& local_client, Client& peer_client, std::string dataset_path)
      : local_(local_client), peer_(peer_client), dataset_path_(std::move(dataset_path)) {}

  // `event` follows the last common event, and changes an entry that both sites have.
  void add_event(const pb::Event& event);
  // `root_access` is the effective mode and owner of the dataset's root directory at the peer. Reads the peer's whole
  // dataset if an event was added. A repetition changes nothing.
  Task<Status> restrict_peer_entries(pb::Attributes root_access);
  // Whether `event` sets only a mode and an owner, and the peer's entry now has this site's.
  bool is_repeated(const pb::Event& event) const;
  // The paths at the peer of the entries whose permissions were removed because this site has moved them.
  const std::vector<std::string>& get_moved_paths() const { return moved_paths_; }

 private:
  using AccessChain =
      std::vector<pb::Attributes>;  // The effective access of directories, from the dataset's root down.

  Task<Status> collect_private_ancestors(std::string directory_path, pb::Attributes access, AccessChain private_chain);
  Task<Status> restrict_directory(std::string directory_path, AccessChain chain);
  // Returns the effective access of `entry` after the pending changes.
  pb::Attributes plan_restriction(const pb::Entry& entry, const AccessChain& chain);
  Task<Status> apply_pending_changes();

  Client& local_;
  Client& peer_;
  std::string dataset_path_;
  std::map<std::uint64_t, pb::Attributes> access_changes_;  // By entry id. The sum of the events.
  // By the id of a renamed entry: its private ancestors at this site.
  std::map<std::uint64_t, AccessChain> private_ancestors_;
  std::set<std::uint64_t> repeated_ids_;
  std::vector<std::string> moved_paths_;
  std::vector<pb::Mutation> pending_changes_;
};

}  // namespace paldera
