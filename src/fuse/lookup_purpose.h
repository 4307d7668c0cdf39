#pragma once

#include "fuse/worker.h"

namespace paldera::mount {

// A LOOKUP request does not tell its purpose, but the system call of its thread does.

// Whether the thread is known to be in mkdir(), mknod(), symlink() or link(), and `name` to be the one that it creates.
Task<bool> is_creating_name(Worker& worker, pid_t thread_id, std::string name);
// Whether the thread is known to be in rename().
Task<bool> is_renaming(Worker& worker, pid_t thread_id);

}  // namespace paldera::mount
