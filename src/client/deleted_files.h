#pragma once

#include "client/client.h"
#include "proto/site_loss.pb.h"

namespace paldera {

using DeletedFileVisitor = std::function<Task<Status>(pb::DeletedFile)>;

// Visits the restorable files at or below the normalized `path`, shard by shard, in the order of ListDeletedFiles.
Task<Status> visit_deleted_files(Client& client, std::string path, DeletedFileVisitor visitor);

}  // namespace paldera
