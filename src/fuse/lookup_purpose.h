#pragma once

#include "fuse/worker.h"

namespace paldera::mount {

// A LOOKUP request does not tell its purpose, but the system call of its thread does.

// Whether the thread is known to be in mkdir(), mknod(), symlink() or link(), and `name` to be the one that it creates.
Task<bool> is_creating_name(Worker& worker, pid_t thread_id, std::string name);
// Whether the thread is known to be in stat(), or in an open() that only reads. The mount must not have answered its
// lookup yet. Unlike the others, it does not wait for a thread that is still running.
bool is_reading_call(pid_t thread_id);
// Whether the thread is known to be in rename().
Task<bool> is_renaming(Worker& worker, pid_t thread_id);
// Set if the thread is known to be in a rename() whose new path has the component `name`: the last component of the old
// path, or an empty string if that is "." or "..".
Task<std::optional<std::string>> read_rename_source_name(Worker& worker, pid_t thread_id, std::string name);

}  // namespace paldera::mount
