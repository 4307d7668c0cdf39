#include "fuse/file_handle.h"

namespace paldera::mount {

std::shared_ptr<WritableFile> FileHandle::get_file() const {
  if (!deferred_open) return file;
  const std::lock_guard lock(deferred_open->mutex);
  return file;
}

bool FileHandle::complete_deferred_open(const std::shared_ptr<WritableFile>& leased_file, pid_t thread_id) {
  if (!deferred_open) return true;
  const std::lock_guard lock(deferred_open->mutex);
  if (file) return true;
  const std::optional<WriteHandle> added_handle = leased_file->add_handle(thread_id, deferred_open->open_flags);
  if (!added_handle) return false;
  write_handle = *added_handle;
  file = leased_file;
  return true;
}

}  // namespace paldera::mount
