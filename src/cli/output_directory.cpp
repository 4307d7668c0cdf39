#include "cli/output_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <filesystem>
#include <mutex>
#include <numeric>
#include <random>
#include <sstream>

#include "base/path.h"
#include "base/timespec.h"
#include "base/units.h"
#include "cli/name_collision.h"

namespace paldera {
namespace {

constexpr int kDirectoryFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
constexpr const char* kCheckpointAttribute = "user.paldera.checkpoint";
constexpr const char* kCheckpointFileName = ".paldera-checkpoint";
constexpr const char* kSourceAttribute = "user.paldera.source";
constexpr const char* kSupersededDirectoryName = ".paldera-superseded";
constexpr std::size_t kMaxCheckpointBytes = 256;
constexpr mode_t kSharingBits = S_IRWXG | S_IRWXO;

// Reading the umask changes it, so this precedes all threads.
const mode_t kUmask = []() noexcept {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}();

std::atomic<std::size_t> cancellable_file_count = 0;
std::atomic<bool> are_files_cancelled = false;

std::string generate_temporary_name() {
  std::random_device random;
  return fmt::format(".paldera-{:08x}{:08x}.partial", random(), random());
}

// The access time, which is left unchanged, and the modification time.
std::array<timespec, 2> make_file_times(const pb::Attributes& attributes) {
  const timespec unchanged{.tv_nsec = UTIME_OMIT};
  if (!attributes.has_modification_unix_ns()) return {unchanged, unchanged};
  return {unchanged, to_timespec(attributes.modification_unix_ns())};
}

// Set-user-ID and set-group-ID bits are dropped, because the local owner differs from the writer.
mode_t get_local_mode(const pb::Attributes& attributes) { return attributes.mode() & (ACCESSPERMS | S_ISVTX); }

// The permissions for group and others that the mode of `attributes` lacks.
mode_t get_denied_bits(const pb::Attributes& attributes) {
  return attributes.has_mode() ? ~attributes.mode() & kSharingBits : 0;
}

// Some file systems, such as FAT and CIFS, refuse attributes. The data is still right.
bool is_attribute_error(int result) { return result != 0 && errno != EPERM && errno != EOPNOTSUPP; }

// Sets errno if it returns false.
bool apply_attributes(const FileDescriptor& file, const pb::Attributes& attributes) {
  return !(attributes.has_mode() && is_attribute_error(fchmod(file.get(), get_local_mode(attributes)))) &&
         !is_attribute_error(futimens(file.get(), make_file_times(attributes).data()));
}

// Not open unless `name` is a regular file, because opening a device or a named pipe has effects.
FileDescriptor open_regular_file(const FileDescriptor& directory, const std::string& name, struct stat& status) {
  if (fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 || !S_ISREG(status.st_mode)) return {};
  return FileDescriptor(openat(directory.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
}

bool is_absence_error(int error_number) { return error_number == ENOENT || error_number == ENOTDIR; }

bool is_attribute_absent(int error_number) { return error_number == ENODATA || error_number == EOPNOTSUPP; }

Error make_collision_error(std::string_view display_path) {
  return make_error(ErrorCode::kIoError,
                    "{}: the local file system does not distinguish this name from that of another entry",
                    display_path);
}

}  // namespace

bool has_download_state_name(std::string_view path) {
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    const std::string& name = component.native();
    if (name == kCheckpointFileName ||
        (name.starts_with(".paldera-") && (name.ends_with(".partial") || name.ends_with(".source")))) {
      return true;
    }
  }
  return false;
}

bool is_superseded_path(std::string_view path) { return path.substr(0, path.find('/')) == kSupersededDirectoryName; }

Result<std::shared_ptr<PendingFile>> PendingFile::create(FileDescriptor directory, std::string name,
                                                         std::string display_path, mode_t mode) {
  // linkat() needs /proc to name a file that was opened with O_TMPFILE.
  static const bool has_proc = access("/proc/self/fd", X_OK) == 0;
  auto pending = std::make_shared<PendingFile>();
  if (has_proc) {
    pending->file_ = FileDescriptor(openat(directory.get(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, mode));
  }
  if (!pending->file_.is_open()) {
    pending->is_cancellable_ = true;
    ++cancellable_file_count;
    RETURN_IF_ERROR(pending->check_cancellation());
    const std::string temporary_name = generate_temporary_name();
    pending->file_ =
        FileDescriptor(openat(directory.get(), temporary_name.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, mode));
    if (!pending->file_.is_open()) return make_system_error(errno, display_path);
    pending->temporary_name_ = temporary_name;
  }
  pending->directory_ = std::move(directory);
  pending->name_ = std::move(name);
  pending->display_path_ = std::move(display_path);
  return pending;
}

PendingFile::~PendingFile() {
  if (!identity_name_.empty()) {
    if (!temporary_name_.empty() && lseek(file_.get(), 0, SEEK_END) > 0) return;
    unlinkat(directory_.get(), identity_name_.c_str(), 0);
  }
  if (!temporary_name_.empty()) unlinkat(directory_.get(), temporary_name_.c_str(), 0);
  file_ = {};
  if (is_cancellable_) --cancellable_file_count;
}

std::size_t PendingFile::cancel_temporary_files() {
  are_files_cancelled = true;
  return cancellable_file_count;
}

Status PendingFile::check_cancellation() const {
  return is_cancellable_ && are_files_cancelled ? make_system_error(ECANCELED, display_path_) : Status{};
}

Status PendingFile::append_data(const BufferList& buffers) {
  RETURN_IF_ERROR(check_cancellation());
  if (const int error_number = write_buffers(file_.get(), buffers))
    return make_system_error(error_number, display_path_);
  if (content_.size != 0)
    content_ = {content_.size + get_total_size(buffers), compute_checksum(buffers, content_.checksum)};
  return {};
}

void PendingFile::record_source(const FileSource& source) {
  const std::string text = fmt::format("{} {} {}", source.file_id, source.creation_unix_ns, source.dataset_path);
  fsetxattr(file_.get(), kSourceAttribute, text.data(), text.size(), 0);
}

bool PendingFile::equals_existing_file() const {
  struct stat status{};
  const FileDescriptor existing_file = open_regular_file(directory_, name_, status);
  std::string block(256 * kKiB, '\0');
  std::string existing_block = block;
  for (off_t offset = 0;;) {
    const ssize_t size = pread(file_.get(), block.data(), block.size(), offset);
    if (size < 0 || pread(existing_file.get(), existing_block.data(), block.size(), offset) != size) return false;
    if (size == 0) return true;
    if (block != existing_block) return false;
    offset += size;
  }
}

Status PendingFile::check_name_collision() const {
  if (!has_other_spelling(directory_, name_) || equals_existing_file()) return {};
  return make_collision_error(display_path_);
}

Status PendingFile::publish_file(const pb::Attributes& attributes) {
  const int file = file_.get();
  const int directory = directory_.get();
  // The sync keeps the name from surviving a power loss without its data, and surfaces delayed write errors.
  if (fdatasync(file) != 0) {
    const Error error = make_system_error(errno, display_path_);
    // The kernel has marked the unwritten pages clean, so a resumed download would verify them and never write them.
    if (!identity_name_.empty()) unlinkat(directory, std::exchange(identity_name_, {}).c_str(), 0);
    return error;
  }
  RETURN_IF_ERROR(check_cancellation());
  if (!apply_attributes(file_, attributes)) return make_system_error(errno, display_path_);
  if (temporary_name_.empty()) {
    const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file);
    const auto link_file = [&](const std::string& name) {
      return linkat(AT_FDCWD, descriptor_path.c_str(), directory, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
    };
    if (link_file(name_)) return close_output(std::move(file_), display_path_);
    // Only a rename can replace an existing name.
    if (errno == EEXIST) temporary_name_ = generate_temporary_name();
    if (temporary_name_.empty() || !link_file(temporary_name_)) return make_system_error(errno, display_path_);
  }
  // Two workers must not both find their spelling of one name free.
  static std::mutex replacement_mutex;
  std::unique_lock lock(replacement_mutex);
  RETURN_IF_ERROR(check_name_collision());
  const int error_number = renameat(directory, temporary_name_.c_str(), directory, name_.c_str()) == 0 ? 0 : errno;
  lock.unlock();
  if (error_number == 0) {
    temporary_name_.clear();
    // The mount publishes a file at its close, under the name that it then has.
    return close_output(std::move(file_), display_path_);
  }
  if (error_number != EPERM || !is_write_once_directory(directory) || !equals_existing_file()) {
    return make_system_error(error_number, display_path_);
  }
  struct stat status{};
  const FileDescriptor existing_file = open_regular_file(directory_, name_, status);
  return apply_attributes(existing_file, attributes) ? Status{} : make_system_error(errno, display_path_);
}

Result<OutputDirectory> OutputDirectory::open_root(const std::string& path, bool creates_root) {
  std::error_code error;
  const bool is_new = creates_root && !std::filesystem::exists(path, error);
  if (creates_root) std::filesystem::create_directories(path, error);
  if (error) return make_system_error(error.value(), path);
  FileDescriptor root(open(path.c_str(), kDirectoryFlags));
  if (!root.is_open()) return make_system_error(errno, path);
  OutputDirectory directory;
  directory.root_ = std::make_shared<FileDescriptor>(std::move(root));
  directory.root_path_ = path;
  directory.is_new_ = is_new;
  return directory;
}

Result<OutputDirectory> OutputDirectory::open_subdirectory(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, resolve_path(path, false));
  FileDescriptor root(openat(location.directory.get(), location.name.c_str(), kDirectoryFlags | O_NOFOLLOW));
  if (!root.is_open()) return make_system_error(errno, get_display_path(path));
  OutputDirectory directory;
  directory.root_ = std::make_shared<FileDescriptor>(std::move(root));
  directory.root_path_ = get_display_path(path);
  directory.is_new_ = is_new_ && path.empty();
  return directory;
}

Result<FileDescriptor> OutputDirectory::lock_root() const {
  // flock() refuses root_, which is opened with O_PATH.
  FileDescriptor lock(openat(root_->get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) return make_system_error(errno, root_path_);
  // Some network file systems have no locks.
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return lock;
  return make_error(ErrorCode::kIoError, "{}: another follower is using this directory", root_path_);
}

std::string OutputDirectory::get_display_path(const std::string& path) const {
  return std::filesystem::path(root_path_) / path;
}

Result<OutputDirectory::Location> OutputDirectory::resolve_path(const std::string& path, bool creates_parents,
                                                                bool* is_absent) const {
  const std::string absolute_path = "/" + path;
  if (const Status status = validate_path(absolute_path); !status.is_ok()) {
    return make_error(ErrorCode::kIoError, "{}: {}", get_display_path(path), status.get_error().message);
  }
  Location location{FileDescriptor(fcntl(root_->get(), F_DUPFD_CLOEXEC, 0)),
                    path.empty() ? "." : std::string(get_base_name(absolute_path))};
  if (!location.directory.is_open()) return make_system_error(errno, root_path_);
  for (const std::string_view component : split_path(get_parent_path(absolute_path))) {
    const std::string name(component);
    const int parent = location.directory.get();
    int child = openat(parent, name.c_str(), kDirectoryFlags | O_NOFOLLOW);
    if (child < 0 && errno == ENOENT && creates_parents &&
        (mkdirat(parent, name.c_str(), ACCESSPERMS) == 0 || errno == EEXIST)) {
      child = openat(parent, name.c_str(), kDirectoryFlags | O_NOFOLLOW);
    }
    if (child < 0) {
      const int error_number = errno;
      if (is_absent != nullptr) *is_absent = is_absence_error(error_number);
      return make_system_error(error_number, fmt::format("{}: parent \"{}\"", get_display_path(path), name));
    }
    location.directory = FileDescriptor(child);
  }
  return location;
}

Status OutputDirectory::make_directory(const std::string& path, const pb::Attributes& attributes) const {
  ASSIGN_OR_RETURN(const Location location, resolve_path(path, true));
  const int directory = location.directory.get();
  const mode_t removed_bits = get_denied_bits(attributes);
  if (mkdirat(directory, location.name.c_str(), ACCESSPERMS & ~removed_bits) == 0) return {};
  struct stat status{};
  if (errno != EEXIST || fstatat(directory, location.name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return make_system_error(errno, get_display_path(path));
  }
  if (!S_ISDIR(status.st_mode)) return make_system_error(ENOTDIR, get_display_path(path));
  if (has_other_spelling(location.directory, location.name)) return make_collision_error(get_display_path(path));
  // An earlier run may have given it a stored mode that forbids writing. If this fails, so do the writes.
  const mode_t mode = (status.st_mode & ALLPERMS & ~removed_bits) | S_IRWXU;
  if (!path.empty() && mode != (status.st_mode & ALLPERMS)) {
    fchmodat(directory, location.name.c_str(), mode, AT_SYMLINK_NOFOLLOW);
  }
  return {};
}

Status OutputDirectory::set_writable_mode(const std::string& path, const pb::Attributes& attributes) const {
  if (!attributes.has_mode()) return {};
  return change_mode(path, ~attributes.mode() & kSharingBits, attributes.mode() & kSharingBits & ~kUmask);
}

Result<mode_t> OutputDirectory::read_mode(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, resolve_path(path, false));
  struct stat status{};
  if (fstatat(location.directory.get(), location.name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return make_system_error(errno, get_display_path(path));
  }
  return status.st_mode & ALLPERMS;
}

Status OutputDirectory::change_mode(const std::string& path, mode_t removed_bits, mode_t added_bits) const {
  ASSIGN_OR_RETURN(const mode_t mode, read_mode(path));
  pb::Attributes change;
  change.set_mode((mode & ~removed_bits) | added_bits);
  return change.mode() == mode ? Status{} : set_attributes(path, change);
}

Status OutputDirectory::sync_directory(const std::string& path) const {
  bool is_absent = false;
  const Result<Location> location = resolve_path(path, false, &is_absent);
  if (!location.is_ok()) return is_absent ? Status{} : to_status(location);
  const FileDescriptor directory(
      openat(location->directory.get(), location->name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  // EINVAL: the file system cannot sync a directory.
  if (directory.is_open() ? fsync(directory.get()) == 0 || errno == EINVAL : is_absence_error(errno)) return {};
  return make_system_error(errno, get_display_path(path));
}

Status OutputDirectory::make_symlink(const std::string& path, const std::string& target,
                                     const pb::Attributes& attributes) const {
  ASSIGN_OR_RETURN(const Location location, resolve_path(path, true));
  const int directory = location.directory.get();
  if (has_other_spelling(location.directory, location.name)) return make_collision_error(get_display_path(path));
  if (find_link_target(path) == target || symlinkat(target.c_str(), directory, location.name.c_str()) == 0) {
    return set_attributes(path, attributes);
  }
  if (errno != EEXIST) return make_system_error(errno, get_display_path(path));
  // The mount replaces no link, and would publish a temporary name.
  if (is_write_once_directory(directory)) return make_system_error(EPERM, get_display_path(path));
  const std::string temporary_name = generate_temporary_name();
  if (symlinkat(target.c_str(), directory, temporary_name.c_str()) != 0 ||
      renameat(directory, temporary_name.c_str(), directory, location.name.c_str()) != 0) {
    const int error_number = errno;
    unlinkat(directory, temporary_name.c_str(), 0);
    return make_system_error(error_number, get_display_path(path));
  }
  return set_attributes(path, attributes);
}

Result<std::shared_ptr<PendingFile>> OutputDirectory::create_file(const std::string& path,
                                                                  const pb::Attributes& attributes) const {
  ASSIGN_OR_RETURN(Location location, resolve_path(path, true));
  return PendingFile::create(std::move(location.directory), std::move(location.name), get_display_path(path),
                             DEFFILEMODE & ~get_denied_bits(attributes));
}

Result<std::shared_ptr<PendingFile>> OutputDirectory::create_resumable_file(const std::string& path,
                                                                            const std::string& identity,
                                                                            const pb::Attributes& attributes) const {
  ASSIGN_OR_RETURN(Location location, resolve_path(path, true));
  return PendingFile::create_resumable(std::move(location.directory), std::move(location.name), get_display_path(path),
                                       DEFFILEMODE & ~get_denied_bits(attributes), identity);
}

bool OutputDirectory::has_content(const std::string& path, ContentSummary expected) const {
  const Result<Location> location = resolve_path(path, false);
  if (!location.is_ok()) return false;
  struct stat status{};
  FileDescriptor descriptor = open_regular_file(location->directory, location->name, status);
  if (!descriptor.is_open() || static_cast<std::uint64_t>(status.st_size) != expected.size) return false;
  Result<std::shared_ptr<LocalSourceFile>> file = LocalSourceFile::create(std::move(descriptor), path);
  if (!file.is_ok()) return false;
  const Result<ContentSummary> summary = (*file)->summarize_content();
  return summary.is_ok() && *summary == expected;
}

std::optional<FileSource> OutputDirectory::find_source(const std::string& path) const {
  const Result<Location> location = resolve_path(path, false);
  if (!location.is_ok()) return std::nullopt;
  struct stat status{};
  const FileDescriptor file = open_regular_file(location->directory, location->name, status);
  std::string text(2 * kMaxPathBytes, '\0');
  text.resize(std::max<ssize_t>(fgetxattr(file.get(), kSourceAttribute, text.data(), text.size()), 0));
  FileSource source;
  std::istringstream fields(text);
  if (!std::getline(fields >> source.file_id >> source.creation_unix_ns >> std::ws, source.dataset_path, '\0')) {
    return std::nullopt;
  }
  return source;
}

Result<std::optional<mode_t>> OutputDirectory::find_file_type(const std::string& path) const {
  bool is_absent = false;
  const Result<Location> location = resolve_path(path, false, &is_absent);
  if (is_absent) return std::nullopt;
  RETURN_IF_ERROR(location);
  struct stat status{};
  if (fstatat(location->directory.get(), location->name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) {
    return std::optional<mode_t>(status.st_mode & S_IFMT);
  }
  if (is_absence_error(errno)) return std::nullopt;
  return make_system_error(errno, get_display_path(path));
}

Status OutputDirectory::set_attributes(const std::string& path, const pb::Attributes& attributes) const {
  ASSIGN_OR_RETURN(const Location location, resolve_path(path, false));
  const int directory = location.directory.get();
  const char* name = location.name.c_str();
  struct stat status{};
  if (fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW) != 0)
    return make_system_error(errno, get_display_path(path));
  // A local directory's set-group-ID bit decides the group of the files to come.
  const mode_t mode = get_local_mode(attributes) | (S_ISDIR(status.st_mode) ? status.st_mode & S_ISGID : 0);
  // On the mount each change is an event, so a repeated download must make none.
  if (S_ISREG(status.st_mode) && (!attributes.has_mode() || mode == (status.st_mode & ALLPERMS)) &&
      (!attributes.has_modification_unix_ns() ||
       attributes.modification_unix_ns() == get_modification_unix_ns(status))) {
    return {};
  }
  if (is_attribute_error(utimensat(directory, name, make_file_times(attributes).data(), AT_SYMLINK_NOFOLLOW)) ||
      (attributes.has_mode() && is_attribute_error(fchmodat(directory, name, mode, AT_SYMLINK_NOFOLLOW)))) {
    return make_system_error(errno, get_display_path(path));
  }
  return {};
}

Status OutputDirectory::rename_entry(const std::string& old_path, const std::string& new_path) const {
  ASSIGN_OR_RETURN(const Location source, resolve_path(old_path, false));
  ASSIGN_OR_RETURN(const Location target, resolve_path(new_path, true));
  if (renameat(source.directory.get(), source.name.c_str(), target.directory.get(), target.name.c_str()) != 0) {
    return make_system_error(errno, fmt::format("cannot rename {} to {}", get_display_path(old_path), new_path));
  }
  return {};
}

std::optional<std::string> OutputDirectory::find_link_target(const std::string& path) const {
  const Result<Location> location = resolve_path(path, false);
  if (!location.is_ok()) return std::nullopt;
  std::string target(PATH_MAX, '\0');
  const ssize_t size = readlinkat(location->directory.get(), location->name.c_str(), target.data(), target.size());
  return size < 0 ? std::nullopt : std::optional(target.substr(0, size));
}

Result<std::vector<std::string>> OutputDirectory::list_names(const std::string& path) const {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_display_path(path), error), end; !error && entry != end;
       entry.increment(error)) {
    std::string name = entry->path().filename();
    if (!path.empty() || (name != kSupersededDirectoryName && name != kCheckpointFileName)) {
      names.push_back(std::move(name));
    }
  }
  if (error) return make_system_error(error.value(), get_display_path(path));
  return names;
}

bool OutputDirectory::remove_empty_directory(const std::string& path) const {
  const Result<Location> location = resolve_path(path, false);
  return location.is_ok() && unlinkat(location->directory.get(), location->name.c_str(), AT_REMOVEDIR) == 0;
}

// Neither `path` exists, nor anything but a directory in the place of an ancestor.
Result<bool> OutputDirectory::is_name_free(const std::string& path) const {
  for (std::filesystem::path prefix = path; !prefix.empty(); prefix = prefix.parent_path()) {
    ASSIGN_OR_RETURN(const std::optional<mode_t> type, find_file_type(prefix));
    if (type) return prefix != path && type == S_IFDIR;
  }
  return true;
}

Status OutputDirectory::set_aside(const std::string& path) const {
  ASSIGN_OR_RETURN(const std::optional<mode_t> type, find_file_type(path));
  if (!type) return {};
  ASSIGN_OR_RETURN(const std::optional<mode_t> superseded_type, find_file_type(kSupersededDirectoryName));
  if (superseded_type.value_or(S_IFDIR) != S_IFDIR) {
    return make_system_error(ENOTDIR, get_display_path(kSupersededDirectoryName));
  }
  const auto get_target = [&](std::uint64_t number) {
    return fmt::format("{}/{}/{}", kSupersededDirectoryName, number, path);
  };
  // A bisection, because a name such as a lock file's can be superseded very often.
  std::uint64_t free_number = 1;
  for (;; free_number *= 2) {
    ASSIGN_OR_RETURN(const bool is_free, is_name_free(get_target(free_number)));
    if (is_free) break;
  }
  for (std::uint64_t used_number = free_number / 2; used_number + 1 < free_number;) {
    const std::uint64_t number = std::midpoint(used_number, free_number);
    ASSIGN_OR_RETURN(const bool is_free, is_name_free(get_target(number)));
    (is_free ? free_number : used_number) = number;
  }
  // The entry's parents may be all that keeps other users from it.
  RETURN_IF_ERROR(resolve_path(get_target(free_number), true));
  std::filesystem::path target_parent = std::filesystem::path(get_target(free_number)).parent_path();
  for (std::filesystem::path parent = std::filesystem::path(path).parent_path(); !parent.empty();
       parent = parent.parent_path(), target_parent = target_parent.parent_path()) {
    ASSIGN_OR_RETURN(const mode_t mode, read_mode(parent));
    RETURN_IF_ERROR(change_mode(target_parent, ~mode & kSharingBits, 0));
  }
  return rename_entry(path, get_target(free_number));
}

Status OutputDirectory::store_checkpoint(const std::string& text) const {
  // By descriptor, because the directory may have been moved.
  const FileDescriptor root(openat(root_->get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!root.is_open()) return make_system_error(errno, root_path_);
  if (fsetxattr(root.get(), kCheckpointAttribute, text.data(), text.size(), 0) == 0) return {};
  ASSIGN_OR_RETURN(const std::shared_ptr<PendingFile> file, create_file(kCheckpointFileName));
  RETURN_IF_ERROR(file->append_data({Buffer::copy_from(text)}));
  RETURN_IF_ERROR(file->publish_file({}));
  // An earlier attribute would override the file.
  if (fgetxattr(root.get(), kCheckpointAttribute, nullptr, 0) < 0 && is_attribute_absent(errno)) return {};
  if (fremovexattr(root.get(), kCheckpointAttribute) == 0) return {};
  return make_system_error(errno, fmt::format("cannot store the checkpoint of {}", root_path_));
}

Result<std::string> OutputDirectory::load_checkpoint() const {
  std::string text(kMaxCheckpointBytes, '\0');
  ssize_t size = getxattr(root_path_.c_str(), kCheckpointAttribute, text.data(), text.size());
  if (size < 0 && is_attribute_absent(errno)) {
    const FileDescriptor file(openat(root_->get(), kCheckpointFileName, O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!file.is_open() && errno == ENOENT) return std::string();
    if (file.is_open()) size = read(file.get(), text.data(), text.size());
  }
  if (size < 0) return make_system_error(errno, fmt::format("cannot read the checkpoint of {}", root_path_));
  return text.substr(0, size);
}

}  // namespace paldera
