#pragma once

#include "s3/call.h"

// A key that symbolic links lead from is an alias of their target: an object with equal size, time and MD5. rclone
// moves a file onto such an object by only deleting the file, which ends both. No index leads from a file to its
// links, so the gateway records the alias when it is compared. These functions do nothing before format 4.
namespace paldera::s3 {

// Call it before the MD5 of the file `target_path` is returned for the call's path.
Task<Status> record_alias(Call& call, std::string target_path);
// For a client that has asked to delete `alias_path`, and so does not rely on it as a copy.
Task<Status> remove_alias(const Call& call, std::string alias_path, std::string target_path);
// kObjectHasAlias if a recorded alias still leads to the call's path.
Task<Status> check_object_has_no_alias(Call& call);

}  // namespace paldera::s3
