#include "fuse/process_inspection.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <cstddef>
#include <ctime>
#include <memory>
#include <string>
#include <thread>

#include "fuse/exhaustion_check.h"
#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

// Fields of /proc/PID/stat, numbered as in proc(5).
constexpr int kFlagsField = 9;
constexpr int kStartTimeField = 22;
constexpr int kExitCodeField = 52;
constexpr std::int64_t kExitingFlag = 0x4;
constexpr std::int64_t kForkedWithoutExecFlag = 0x40;

// Process ids are reused, so their range identifies the new processes only over a short time.
constexpr Duration kMaxIdRangeDuration = 2s;
constexpr pid_t kMaxIdRangeSize = 8192;

// The position of descriptor N in /proc/PID/fd is N plus this, for "." and "..".
constexpr off_t kFirstDescriptorPosition = 2;
// The size of a dirent64 whose name has up to 12 digits.
constexpr std::size_t kMaxDescriptorEntryBytes = 32;
constexpr std::size_t kMaxListedDescriptorCount = 256;
// Bounds the memory of one DescriptorInodes.
constexpr std::size_t kMaxKnownDescriptorCount = 1 << 17;

// The first version of struct pidfd_info, which the headers of Debian 12 lack.
struct ProcessInformation {
  std::uint64_t mask = 0;
  std::uint64_t cgroup_id = 0;
  std::array<std::uint32_t, 11> ids{};
  std::int32_t exit_code = 0;
};
constexpr std::uint64_t kExitInformationMask = 1 << 3;
constexpr unsigned long kGetInformationCommand = _IOWR(0xFF, 11, ProcessInformation);

using DirectoryStream = std::unique_ptr<DIR, int (*)(DIR*)>;

DirectoryStream open_directory(const std::string& path) {
  DirectoryStream directory(opendir(path.c_str()), &closedir);
  if (!directory) ExhaustionCheck::record_error();
  return directory;
}

FileDescriptor open_descriptor(const std::string& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) ExhaustionCheck::record_error();
  return descriptor;
}

// Unset on failure, with errno set.
std::optional<std::string> read_text(const std::string& path) {
  const FileDescriptor file = open_descriptor(path);
  if (file.get() < 0) return std::nullopt;
  std::string text;
  std::array<char, 4096> block;
  while (true) {
    const ssize_t size = read(file.get(), block.data(), block.size());
    if (size < 0) return std::nullopt;
    if (size == 0) return text;
    text.append(block.data(), size);
  }
}

std::int64_t parse_leading_integer(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  std::int64_t value = -1;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

// -1 if the line is missing.
std::int64_t get_status_value(std::string_view status, std::string_view label) {
  const std::size_t position = status.find(label);
  return position == std::string_view::npos ? -1 : parse_leading_integer(status.substr(position + label.size()));
}

// The second field, the command name, may contain spaces and parentheses.
std::int64_t get_stat_field(std::string_view stat, int field_number) {
  std::size_t position = stat.rfind(')');
  for (int field = 2; field < field_number && position != std::string_view::npos; ++field) {
    position = stat.find(' ', position + 1);
  }
  return position == std::string_view::npos ? -1 : parse_leading_integer(stat.substr(position));
}

std::vector<pid_t> list_numeric_names(const std::string& path) {
  std::vector<pid_t> numbers;
  const DirectoryStream directory = open_directory(path);
  while (const dirent* entry = directory ? readdir(directory.get()) : nullptr) {
    if (const std::int64_t number = parse_leading_integer(entry->d_name); number > 0) numbers.push_back(number);
  }
  return numbers;
}

ExitState classify_exit_code(int exit_code) { return WIFSIGNALED(exit_code) ? ExitState::kKilled : ExitState::kExited; }

// Any error but the end of the process leaves the reference unknown.
Reference classify_inspection_error() {
  return errno == ENOENT || errno == ESRCH ? Reference::kAbsent : Reference::kInaccessible;
}

// The lowest open descriptors from `first_number` on, about `count` of them. Unset on failure, with errno set.
std::optional<std::vector<std::size_t>> list_descriptors(int directory, std::size_t first_number, std::size_t count) {
  alignas(dirent64) std::array<char, kMaxListedDescriptorCount * kMaxDescriptorEntryBytes> block;
  if (lseek(directory, kFirstDescriptorPosition + static_cast<off_t>(first_number), SEEK_SET) < 0) return std::nullopt;
  const ssize_t size = getdents64(directory, block.data(), count * kMaxDescriptorEntryBytes);
  if (size < 0) return std::nullopt;
  std::vector<std::size_t> numbers;
  for (ssize_t offset = 0; offset < size; offset += reinterpret_cast<const dirent64*>(&block[offset])->d_reclen) {
    numbers.push_back(parse_leading_integer(&block[offset + offsetof(dirent64, d_name)]));
  }
  return numbers;
}

// The permission bits of the link are the access mode of the descriptor, and 0 for O_PATH.
mode_t read_access_mode(int directory, const std::string& name) {
  struct stat link{};
  return fstatat(directory, name.c_str(), &link, AT_SYMLINK_NOFOLLOW) == 0 ? link.st_mode & (S_IRUSR | S_IWUSR) : 0;
}

bool is_unix_socket(pid_t thread_id, std::size_t number) {
  std::array<char, 32> protocol{};
  const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, number);
  return getxattr(path.c_str(), "system.sockprotoname", protocol.data(), protocol.size() - 1) > 0 &&
         std::string_view(protocol.data()).starts_with("UNIX");
}

bool is_ring(int directory, const std::string& name) {
  std::array<char, 32> target{};
  return readlinkat(directory, name.c_str(), target.data(), target.size() - 1) > 0 &&
         std::string_view(target.data()) == "anon_inode:[io_uring]";
}

// The offsets of the permissions of the file's shared mappings. A line is "BEGIN-END rwxs OFFSET DEVICE INODE PATH".
std::vector<std::size_t> list_shared_mappings(const std::string& mappings, const FileIdentity& file) {
  const std::string pattern =
      fmt::format(" {:02x}:{:02x} {} ", major(file.device), minor(file.device), file.inode_number);
  std::vector<std::size_t> offsets;
  for (std::size_t position = mappings.find(pattern); position != std::string::npos;
       position = mappings.find(pattern, position + 1)) {
    const std::size_t end_offset = mappings.rfind(' ', position - 1);
    if (mappings[end_offset - 1] == 's') offsets.push_back(end_offset - 4);
  }
  return offsets;
}

std::string decode_octal_escapes(std::string text) {
  for (std::size_t offset = 0; offset + 3 < text.size(); ++offset) {
    if (text[offset] != '\\') continue;
    const auto character = static_cast<char>(std::strtol(text.substr(offset + 1, 3).c_str(), nullptr, 8));
    text.replace(offset, 4, 1, character);
  }
  return text;
}

// The device of `path` below the thread's root. Unset unless the kernel's cache resolves it, because a lookup could
// wait for this mount.
std::optional<dev_t> find_cached_device(pid_t thread_id, const std::string& path) {
  constexpr int kMaxAttemptCount = 3;  // Any concurrent mount() or umount() fails an attempt.
  const FileDescriptor root(open(fmt::format("/proc/{}/root", thread_id).c_str(), O_PATH | O_CLOEXEC));
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_CACHED | RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const FileDescriptor file(
        static_cast<int>(syscall(SYS_openat2, root.get(), path.c_str(), &options, sizeof(options))));
    if (!file.is_open()) continue;
    const auto identity = read_file_identity(AT_FDCWD, fmt::format("/proc/self/fd/{}", file.get()).c_str());
    if (identity) return identity->device;
  }
  return std::nullopt;
}

}  // namespace

std::optional<ThreadStatus> read_thread_status(pid_t thread_id) {
  const std::optional<std::string> status = read_text(fmt::format("/proc/{}/status", thread_id));
  if (!status) return std::nullopt;
  const std::int64_t program_size = get_status_value(*status, "\nVmExe:");
  return ThreadStatus{.process_id = static_cast<pid_t>(get_status_value(*status, "\nTgid:")),
                      .parent_id = static_cast<pid_t>(get_status_value(*status, "\nPPid:")),
                      .thread_count = static_cast<int>(get_status_value(*status, "\nThreads:")),
                      .descriptor_capacity = static_cast<int>(get_status_value(*status, "\nFDSize:")),
                      .sleep_count = get_status_value(*status, "\nvoluntary_ctxt_switches:"),
                      .is_zombie = status->find("\nState:\tZ") != std::string::npos,
                      .has_memory = program_size >= 0,
                      .is_in_exec = program_size == 0,
                      .is_ring_worker = status->starts_with("Name:\tiou-")};
}

ExitState read_exit_state(pid_t thread_id) {
  const std::optional<std::string> stat = read_text(fmt::format("/proc/{}/stat", thread_id));
  if (!stat) return ExitState::kUnknown;
  if ((get_stat_field(*stat, kFlagsField) & kExitingFlag) == 0) return ExitState::kRunning;
  // Without ptrace access, which this link requires too, the exit code reads as 0.
  std::array<char, 64> target;
  const std::string link_path = fmt::format("/proc/{}/ns/user", thread_id);
  if (readlink(link_path.c_str(), target.data(), target.size()) < 0 && errno == EACCES) return ExitState::kUnknown;
  return classify_exit_code(static_cast<int>(get_stat_field(*stat, kExitCodeField)));
}

bool is_killed_before_exec(pid_t process_id) {
  const std::optional<std::string> stat = read_text(fmt::format("/proc/{}/stat", process_id));
  return stat && (get_stat_field(*stat, kFlagsField) & kForkedWithoutExecFlag) != 0 &&
         read_exit_state(process_id) == ExitState::kKilled;
}

// The file has "running", or "NUMBER 0xARGUMENT 0xARGUMENT ...".
std::optional<SystemCall> read_system_call(pid_t thread_id) {
  constexpr std::string_view kPrefix = " 0x";
  const std::string text = read_text(fmt::format("/proc/{}/syscall", thread_id)).value_or("");
  if (text.starts_with("running")) return std::nullopt;
  SystemCall call;
  const char* const end = text.data() + text.size();
  const char* position = std::from_chars(text.data(), end, call.number).ptr;
  for (std::uint64_t& argument : call.arguments) {
    if (!std::string_view(position, end).starts_with(kPrefix)) break;
    position = std::from_chars(position + kPrefix.size(), end, argument, 16).ptr;
  }
  return call;
}

std::optional<std::uint64_t> read_second_call_argument(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return call ? std::optional(call->arguments[1]) : std::nullopt;
}

std::optional<std::string> read_path_argument(pid_t thread_id, std::uint64_t address) {
  const FileDescriptor memory = open_descriptor(fmt::format("/proc/{}/mem", thread_id));
  const auto page_size = static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
  // A page after the path could map a file of this mount, so each read ends with its page.
  for (std::string path; path.size() < PATH_MAX;) {
    const std::uint64_t offset = address + path.size();
    std::string block(page_size - offset % page_size, '\0');
    if (pread(memory.get(), block.data(), block.size(), static_cast<off_t>(offset)) != std::ssize(block)) break;
    const std::size_t length = block.find('\0');
    path.append(block, 0, length);
    if (length != std::string::npos) return path;
  }
  return std::nullopt;
}

ProcessWatch::ProcessWatch(pid_t process_id)
    : process_id_(process_id), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))) {
  if (!descriptor_.is_open()) ExhaustionCheck::record_error();
}

std::optional<ExitState> ProcessWatch::read_reaped_state() const {
  ProcessInformation information{.mask = kExitInformationMask};
  if (ioctl(descriptor_.get(), kGetInformationCommand, &information) != 0) return std::nullopt;
  if ((information.mask & kExitInformationMask) == 0) return std::nullopt;
  return classify_exit_code(information.exit_code);
}

bool ProcessWatch::is_running() const {
  const std::optional<ThreadStatus> status = read_thread_status(process_id_);
  // The descriptor is readable after the exit, when the id may belong to another process.
  pollfd exit_event{.fd = descriptor_.get(), .events = POLLIN};
  return status && status->has_memory && poll(&exit_event, 1, 0) == 0;
}

ExitState ProcessWatch::wait_for_exit_state(Duration timeout) const {
  const Deadline deadline = get_monotonic_time() + timeout;
  while (true) {
    const ExitState visible_state = read_exit_state(process_id_);
    // After the process has been reaped, its id may belong to another one.
    const ExitState state = read_reaped_state().value_or(visible_state);
    if (state != ExitState::kUnknown || get_monotonic_time() >= deadline) return state;
    std::this_thread::sleep_for(10ms);
  }
}

ProcessEpoch ProcessEpoch::get_current() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const std::string last_id = read_text("/proc/sys/kernel/ns_last_pid").value_or("");
  return {std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec),
          static_cast<pid_t>(parse_leading_integer(last_id))};
}

std::optional<std::vector<pid_t>> probe_new_processes(const ProcessEpoch& begin, const ProcessEpoch& end) {
  const pid_t range_size = end.last_process_id - begin.last_process_id;
  if (begin.last_process_id < 0 || range_size < 0 || range_size > kMaxIdRangeSize ||
      end.boot_time - begin.boot_time >= kMaxIdRangeDuration) {
    return std::nullopt;
  }
  std::vector<pid_t> ids;
  for (pid_t id = begin.last_process_id + 1; id <= end.last_process_id; ++id) {
    // Signal 0 is not sent. The call fails with ESRCH for an unused id and for any thread but the first of a process.
    if (syscall(SYS_tgkill, id, id, 0) == 0 || errno != ESRCH) ids.push_back(id);
  }
  return ids;
}

std::vector<pid_t> list_new_processes(const ProcessEpoch& begin, const ProcessEpoch& end) {
  if (std::optional<std::vector<pid_t>> probed_ids = probe_new_processes(begin, end)) return *std::move(probed_ids);
  std::vector<pid_t> ids;
  const std::int64_t begin_tick = begin.boot_time / (Duration(1s) / sysconf(_SC_CLK_TCK));
  for (const pid_t id : list_numeric_names("/proc")) {
    const std::optional<std::string> stat = read_text(fmt::format("/proc/{}/stat", id));
    if (stat && get_stat_field(*stat, kStartTimeField) + 1 >= begin_tick) ids.push_back(id);
  }
  return ids;
}

std::optional<FileIdentity> read_file_identity(int directory_descriptor, const char* path) {
  struct statx status{};
  if (statx(directory_descriptor, path, AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE, &status) != 0) return std::nullopt;
  return FileIdentity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
                      static_cast<mode_t>(status.stx_mode & S_IFMT)};
}

Reference find_writable_descriptor(pid_t thread_id, const FileIdentity& file, DescriptorInodes* known_inodes,
                                   std::vector<std::uint64_t>* socket_inodes, std::vector<std::size_t>* ring_numbers) {
  const FileDescriptor directory = open_descriptor(fmt::format("/proc/{}/fd", thread_id));
  if (directory.get() < 0) return classify_inspection_error();
  const auto is_skipped = [&](std::size_t number) {
    if (known_inodes == nullptr || number >= known_inodes->size()) return false;
    return (*known_inodes)[number] != 0 && (*known_inodes)[number] != file.inode_number;
  };
  // The links need ptrace access, which the directory does not. A link can also fail because of its target.
  bool has_refused_link = false;
  bool has_followed_link = false;
  for (std::size_t first_number = 0;;) {
    while (is_skipped(first_number)) ++first_number;
    std::size_t count = 1;
    while (count < kMaxListedDescriptorCount && !is_skipped(first_number + count)) ++count;
    const std::optional<std::vector<std::size_t>> numbers = list_descriptors(directory.get(), first_number, count);
    if (!numbers) return classify_inspection_error();
    if (numbers->empty()) break;
    first_number = numbers->back() + 1;
    for (const std::size_t number : *numbers) {
      if (is_skipped(number)) continue;
      const std::string name = std::to_string(number);
      const std::optional<FileIdentity> identity = read_file_identity(directory.get(), name.c_str());
      has_followed_link |= identity.has_value();
      has_refused_link |= !identity && errno == EACCES;
      if (socket_inodes != nullptr && identity && identity->type == S_IFSOCK && is_unix_socket(thread_id, number)) {
        socket_inodes->push_back(identity->inode_number);
      }
      // An anonymous inode has no type.
      if (ring_numbers != nullptr && identity && identity->type == 0 && is_ring(directory.get(), name)) {
        ring_numbers->push_back(number);
      }
      if (!identity || identity->device != file.device || identity->type != S_IFREG) continue;
      if (identity == file) {
        if ((read_access_mode(directory.get(), name) & S_IWUSR) != 0) return Reference::kPresent;
      } else if (known_inodes != nullptr && number < kMaxKnownDescriptorCount &&
                 read_access_mode(directory.get(), name) != 0 &&
                 read_file_identity(directory.get(), name.c_str()) == identity) {
        known_inodes->resize(std::max(known_inodes->size(), number + 1));
        (*known_inodes)[number] = identity->inode_number;
      }
    }
  }
  return has_refused_link && !has_followed_link ? Reference::kInaccessible : Reference::kAbsent;
}

// A line is "INDEX: PATH" with octal escapes, and in older kernels "INDEX: NAME".
bool has_registered_file(pid_t thread_id, std::size_t ring_number, const FileIdentity& file, std::string_view name) {
  const std::string text = read_text(fmt::format("/proc/{}/fdinfo/{}", thread_id, ring_number)).value_or("");
  const std::size_t begin_offset = text.find("\nUserFiles:");
  if (begin_offset == std::string::npos) return false;
  const std::string files = text.substr(begin_offset, text.find("\nUserBufs:") - begin_offset) + "\n";
  const std::string suffix = fmt::format("/{}", name);
  for (std::size_t offset = files.find(": /"); offset != std::string::npos; offset = files.find(": /", offset)) {
    offset += 2;
    const std::string path = decode_octal_escapes(files.substr(offset, files.find('\n', offset) - offset));
    if (path.ends_with(suffix) && find_cached_device(thread_id, path).value_or(file.device) == file.device) return true;
  }
  return files.find(fmt::format(": {}\n", name)) != std::string::npos;
}

Reference find_shared_mapping(pid_t thread_id, const FileIdentity& file) {
  const std::optional<std::string> mappings = read_text(fmt::format("/proc/{}/maps", thread_id));
  if (!mappings) return classify_inspection_error();
  const std::vector<std::size_t> offsets = list_shared_mappings(*mappings, file);
  if (offsets.empty()) return Reference::kAbsent;
  if (std::ranges::any_of(offsets, [&](std::size_t offset) { return (*mappings)[offset + 1] == 'w'; })) {
    return Reference::kPresent;
  }
  // Only this slower file tells whether mprotect() may make a mapping writable.
  const std::optional<std::string> details = read_text(fmt::format("/proc/{}/smaps", thread_id));
  if (!details) return Reference::kPresent;
  for (const std::size_t offset : list_shared_mappings(*details, file)) {
    const std::size_t flags_offset = details->find("\nVmFlags:", offset);
    if (flags_offset == std::string::npos ||
        details->find(" mw ", flags_offset) < details->find('\n', flags_offset + 1)) {
      return Reference::kPresent;
    }
  }
  return Reference::kAbsent;
}

std::vector<pid_t> list_threads(pid_t process_id) {
  return list_numeric_names(fmt::format("/proc/{}/task", process_id));
}

std::vector<SocketDescriptor> list_sockets(pid_t process_id) {
  constexpr std::string_view kLinkPrefix = "socket:[";
  std::vector<SocketDescriptor> sockets;
  const DirectoryStream directory = open_directory(fmt::format("/proc/{}/fd", process_id));
  while (const dirent* entry = directory ? readdir(directory.get()) : nullptr) {
    std::array<char, 32> buffer{};
    const ssize_t size = readlinkat(dirfd(directory.get()), entry->d_name, buffer.data(), buffer.size());
    const std::string_view target(buffer.data(), std::max<ssize_t>(size, 0));
    if (!target.starts_with(kLinkPrefix)) continue;
    sockets.push_back({static_cast<int>(parse_leading_integer(entry->d_name)),
                       static_cast<std::uint64_t>(parse_leading_integer(target.substr(kLinkPrefix.size())))});
  }
  return sockets;
}

std::vector<std::uint64_t> list_unix_socket_inodes(pid_t thread_id) {
  std::vector<std::uint64_t> inodes;
  for (const SocketDescriptor& socket : list_sockets(thread_id)) {
    if (is_unix_socket(thread_id, socket.number)) inodes.push_back(socket.inode_number);
  }
  return inodes;
}

bool has_queued_descriptors(pid_t process_id, int socket_number) {
  const std::optional<std::string> text = read_text(fmt::format("/proc/{}/fdinfo/{}", process_id, socket_number));
  return text && get_status_value(*text, "\nscm_fds:") > 0;
}

}  // namespace paldera::mount
