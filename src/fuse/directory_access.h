#pragma once

#include "fuse/node_table.h"
#include "fuse/worker.h"

// The directories of an open file may be all that keeps other users from it. Another client can remove them, and they
// can return with other permissions.
namespace paldera::mount {

// True if its group or others cannot pass through the directory.
bool restricts_access(const NodeState& directory);

// The conditions under which a published file lies below the restricting ones of `ancestors`, or below directories with
// their owners and modes. Unset if it would not, or if a lookup fails. The publication makes missing directories with
// their last attributes if `restores_directories` is set, and otherwise without any.
Task<std::optional<AccessConditions>> find_access_conditions(Worker& worker, const NodeTable& nodes,
                                                             std::vector<NodeState> ancestors,
                                                             bool restores_directories);

}  // namespace paldera::mount
