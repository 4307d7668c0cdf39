// The part of PendingFile that keeps an interrupted download.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "cli/output_directory.h"

namespace paldera {
namespace {

// O_NONBLOCK, because opening a named pipe must not wait.
constexpr int kOpenFlags = O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;

// Creates or opens the file, and locks it. Not open if another process uses it, or if another user could have made it.
FileDescriptor open_exclusively(int directory, const std::string& name, mode_t mode) {
  FileDescriptor file(openat(directory, name.c_str(), kOpenFlags | O_CREAT | O_EXCL, mode));
  const bool is_new = file.is_open();
  if (!is_new) file = FileDescriptor(openat(directory, name.c_str(), kOpenFlags));
  if (!file.is_open()) return {};
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (is_new && errno != EWOULDBLOCK) unlinkat(directory, name.c_str(), 0);
    return {};
  }
  // The previous holder of the lock may have published the file since it was opened.
  struct stat status{};
  struct stat named_status{};
  const bool is_usable = fstat(file.get(), &status) == 0 &&
                         fstatat(directory, name.c_str(), &named_status, AT_SYMLINK_NOFOLLOW) == 0 &&
                         status.st_ino == named_status.st_ino && S_ISREG(status.st_mode) && status.st_nlink == 1 &&
                         (is_new || status.st_uid == geteuid());
  // The stored mode may have changed since an earlier run. Some file systems refuse fchmod().
  if (is_usable && (status.st_mode & DEFFILEMODE & ~mode) != 0) fchmod(file.get(), status.st_mode & mode);
  return is_usable ? std::move(file) : FileDescriptor();
}

bool has_text(int directory, const std::string& name, const std::string& expected) {
  const FileDescriptor file(openat(directory, name.c_str(), kOpenFlags));
  std::string text(expected.size() + 1, '\0');
  text.resize(std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0));
  return text == expected;
}

// Returns 0 or the error number.
int replace_text(int directory, const std::string& name, const std::string& text) {
  unlinkat(directory, name.c_str(), 0);
  const FileDescriptor file(openat(directory, name.c_str(), kOpenFlags | O_CREAT | O_EXCL, DEFFILEMODE));
  return file.is_open() ? write_fully(file.get(), as_byte_span(text)) : errno;
}

}  // namespace

Result<std::shared_ptr<PendingFile>> PendingFile::create_resumable(FileDescriptor directory, std::string name,
                                                                   std::string display_path, mode_t mode,
                                                                   const std::string& identity) {
  const std::string stem = ".paldera-" + format_checksum(compute_checksum(as_byte_span(name)));
  FileDescriptor file;
  // The mount would publish the hidden files, and refuse to reopen them for writing.
  if (!is_write_once_directory(directory.get())) file = open_exclusively(directory.get(), stem + ".partial", mode);
  if (!file.is_open()) return create(std::move(directory), std::move(name), std::move(display_path), mode);
  auto pending = std::make_shared<PendingFile>();
  pending->directory_ = std::move(directory);
  pending->file_ = std::move(file);
  pending->name_ = std::move(name);
  pending->temporary_name_ = stem + ".partial";
  pending->identity_name_ = stem + ".source";
  pending->display_path_ = std::move(display_path);
  if (has_text(pending->directory_.get(), pending->identity_name_, identity)) {
    ASSIGN_OR_RETURN(const auto source,
                     LocalSourceFile::create(FileDescriptor(fcntl(pending->file_.get(), F_DUPFD_CLOEXEC, 0)),
                                             pending->display_path_));
    // The descriptors share their offset, which is then at the end.
    ASSIGN_OR_RETURN(pending->content_, source->summarize_content());
    return pending;
  }
  RETURN_IF_ERROR(pending->discard_data());
  if (const int error_number = replace_text(pending->directory_.get(), pending->identity_name_, identity)) {
    return make_system_error(error_number, pending->display_path_);
  }
  return pending;
}

Status PendingFile::discard_data() {
  content_ = {};
  if (ftruncate(file_.get(), 0) == 0 && lseek(file_.get(), 0, SEEK_SET) == 0) return {};
  return make_system_error(errno, display_path_);
}

}  // namespace paldera
