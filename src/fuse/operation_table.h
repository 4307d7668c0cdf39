#pragma once

#include <fuse_lowlevel.h>

namespace paldera::mount {

// The user data of the session must be a FileSystem.
fuse_lowlevel_ops make_operation_table();

}  // namespace paldera::mount
