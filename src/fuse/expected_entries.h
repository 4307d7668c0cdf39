#pragma once

#include "client/client.h"
#include "fuse/node_table.h"

// The kernel checks permissions on nodes, but requests to the site carry paths, which another host can bind to other
// entries. Each request therefore names the entries that it expects, and fails with kExpired if a path has another.
namespace paldera::mount {

using ExpectedEntries = std::vector<pb::ExpectedEntry>;

// `path` names the entry that has `attributes`.
pb::ExpectedEntry expect_entry(std::string path, const NodeAttributes& attributes);
pb::ExpectedEntry expect_free_name(std::string path);
// Unset for the root, which cannot be replaced.
std::optional<pb::ExpectedEntry> expect_directory(const NodeState& directory);

// Whether `status` says that a path no longer leads to its entry.
bool is_stale_path(const Status& status);

// Before format 3 a site may ignore them.
bool checks_expected_entries(const Client& client);
// Looks the directory up. kExpired if its path no longer names it.
Task<Status> check_directory(Client& client, NodeState directory);

// Applies a mutation whose first path is `path`. It skips the expected entries of other datasets.
Task<Result<pb::Entry>> apply_expecting(Client& client, pb::Mutation mutation, std::string path,
                                        ExpectedEntries expected_entries);

}  // namespace paldera::mount
