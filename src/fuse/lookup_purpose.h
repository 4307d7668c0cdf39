#pragma once

#include "fuse/worker.h"

namespace paldera::mount {

// A LOOKUP request does not tell its purpose, but the system call of its thread does. kExistenceCheck for every call
// that a writer may use to test a name, and if the thread may not be inspected.
Task<LookupPurpose> read_lookup_purpose(Worker& worker, pid_t thread_id);
// Whether the thread is known to be in mkdir(), mknod(), symlink() or link(), and `name` to be the one that it creates.
Task<bool> is_creating_name(Worker& worker, pid_t thread_id, std::string name);

}  // namespace paldera::mount
