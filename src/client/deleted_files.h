#pragma once

#include "client/client.h"
#include "proto/site_loss.pb.h"

namespace paldera {

using DeletedFileVisitor = std::function<Task<Status>(pb::DeletedFile)>;

// Visits the restorable files at or below the normalized `path`, shard by shard, in the order of ListDeletedFiles.
Task<Status> visit_deleted_files(Client& client, std::string path, DeletedFileVisitor visitor);

enum class RestoreAction { kSkip, kRestore, kRestoreAndWait };
using RestoreVisitor = std::function<Task<Status>(pb::Entry, RestoreAction)>;

// Visits the most recently deleted file of each path at or below `root`, if it was deleted within `max_age`.
// A removed dataset returns with the owner that it had for its first restored file. The last deletion of each dataset
// therefore comes first, newest to oldest, with kRestoreAndWait.
Task<Status> visit_in_restore_order(Client& client, std::string root, std::optional<Duration> max_age,
                                    RestoreVisitor visit_file);

}  // namespace paldera
