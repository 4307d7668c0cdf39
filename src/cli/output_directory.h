#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/local_file.h"
#include "proto/namespace.pb.h"

// Blocking operations that write below a local directory, for worker threads.
namespace paldera {

// Identifies a stored file at both sites. The time tells apart the files of two histories that have the same id.
struct FileSource {
  std::string dataset_path;
  std::uint64_t file_id = 0;
  std::int64_t creation_unix_ns = 0;

  bool operator==(const FileSource&) const = default;
};

// True if a component of `path` is a name under which downloads keep their state. A stored entry must not replace it.
bool has_download_state_name(std::string_view path);
// True if `path` is or lies in the directory to which OutputDirectory::set_aside() moves entries.
bool is_superseded_path(std::string_view path);

// A local file that gets its name only when it is complete. Until then it has no name where the file system supports
// O_TMPFILE, and otherwise a temporary one that the destructor removes.
class PendingFile {
 public:
  // `mode` limits the permissions until publish_file().
  static Result<std::shared_ptr<PendingFile>> create(FileDescriptor directory, std::string name,
                                                     std::string display_path, mode_t mode);
  // Its data stays in a hidden file if it is not published. A later call with the same name and `identity` continues
  // after that data, which it does not verify. As create() while another process has the hidden file, and in a
  // write-once directory.
  static Result<std::shared_ptr<PendingFile>> create_resumable(FileDescriptor directory, std::string name,
                                                               std::string display_path, mode_t mode,
                                                               const std::string& identity);
  ~PendingFile();
  // For the end of the process. Afterwards create() makes no temporary name, and the files that have one from it cannot
  // be written or published. Returns how many of those have not been destroyed yet.
  static std::size_t cancel_temporary_files();

  // Of a file that create_resumable() has found, and of what was appended to it. Otherwise empty.
  ContentSummary get_resumed_content() const { return content_; }
  Status discard_data();
  Status append_data(const BufferList& buffers);
  // In an extended attribute. Has no effect on a file system without them.
  void record_source(const FileSource& source);
  // True if the name is that of a regular file with the same bytes.
  bool equals_existing_file() const;
  // Fails if the file system takes the name for another one, as it does if it ignores case, and that has other bytes.
  Status check_name_collision() const;
  // Applies `attributes` and atomically replaces whatever has the name, unless that is a directory. Data that cannot
  // be synced is discarded. In a write-once directory, an existing file with the same bytes is kept.
  Status publish_file(const pb::Attributes& attributes);

 private:
  Status check_cancellation() const;

  FileDescriptor directory_;
  FileDescriptor file_;
  std::string name_;
  std::string temporary_name_;
  std::string identity_name_;  // Set if it is resumable.
  std::string display_path_;
  ContentSummary content_;
  bool is_cancellable_ = false;  // cancel_temporary_files() counts it.
};

// Confines writes to one directory tree: relative paths cannot contain "..", and no symbolic link below the root is
// followed. Missing parents are created. Copies share the root, and all methods are thread-safe.
class OutputDirectory {
 public:
  static Result<OutputDirectory> open_root(const std::string& path, bool creates_root);

  // The empty path is the root.
  Result<OutputDirectory> open_subdirectory(const std::string& path) const;
  // Excludes other followers from the root while the result is open.
  Result<FileDescriptor> lock_root() const;
  // True if open_root() has created the root.
  bool is_new() const { return is_new_; }
  // The directory, new or existing, has no permission for group and others that the mode of `attributes` lacks.
  Status make_directory(const std::string& path, const pb::Attributes& attributes = {}) const;
  // Applies a directory's permissions for group and others, if they are set, but adds none that the umask excludes.
  Status set_writable_mode(const std::string& path, const pb::Attributes& attributes) const;
  // Makes the names in the directory `path` durable, if it exists.
  Status sync_directory(const std::string& path) const;
  Status make_symlink(const std::string& path, const std::string& target, const pb::Attributes& attributes) const;
  // The pending file has no permission for group and others that the mode of `attributes` lacks.
  Result<std::shared_ptr<PendingFile>> create_file(const std::string& path,
                                                   const pb::Attributes& attributes = {}) const;
  Result<std::shared_ptr<PendingFile>> create_resumable_file(const std::string& path, const std::string& identity,
                                                             const pb::Attributes& attributes) const;
  // True if `path` is a regular file with this size and checksum.
  bool has_content(const std::string& path, ContentSummary expected) const;
  // What PendingFile::record_source() recorded for the regular file `path`.
  std::optional<FileSource> find_source(const std::string& path) const;
  // S_IFREG, S_IFDIR and so on; nothing if `path` is known not to exist.
  Result<std::optional<mode_t>> find_file_type(const std::string& path) const;
  // Applies the permission bits and the modification time, where they are set.
  Status set_attributes(const std::string& path, const pb::Attributes& attributes) const;
  Status rename_entry(const std::string& old_path, const std::string& new_path) const;
  // Nothing unless `path` is a symbolic link.
  std::optional<std::string> find_link_target(const std::string& path) const;
  // The names in the directory `path`, without those that this class keeps in the root.
  Result<std::vector<std::string>> list_names(const std::string& path) const;
  // Returns false unless `path` was an empty directory.
  bool remove_empty_directory(const std::string& path) const;
  // Moves `path`, if it exists, to .paldera-superseded/N/`path`, with a number N for which that name is free.
  Status set_aside(const std::string& path) const;

  std::string get_display_path(const std::string& path) const;

  // A short text that belongs to the root: an extended attribute, or a hidden file where those are not supported.
  Status store_checkpoint(const std::string& text) const;
  // Empty if there is none.
  Result<std::string> load_checkpoint() const;

 private:
  struct Location {
    FileDescriptor directory;
    std::string name;
  };

  // Sets `is_absent`, if given, when it fails because a parent does not exist or is not a directory.
  Result<Location> resolve_path(const std::string& path, bool creates_parents, bool* is_absent = nullptr) const;
  Result<mode_t> read_mode(const std::string& path) const;
  // Only if that changes the mode, because chmod() clears the set-group-ID bit for a user outside the group.
  Status change_mode(const std::string& path, mode_t removed_bits, mode_t added_bits) const;
  Result<bool> is_name_free(const std::string& path) const;

  std::shared_ptr<const FileDescriptor> root_;
  std::string root_path_;
  bool is_new_ = false;
};

}  // namespace paldera
