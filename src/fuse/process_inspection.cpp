#include "fuse/process_inspection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <csignal>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "fuse/exhaustion_check.h"
#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

// Fields of /proc/PID/stat, numbered as in proc(5).
constexpr int kFlagsField = 9;
constexpr int kExitCodeField = 52;
constexpr std::int64_t kExitingFlag = 0x4;
constexpr std::int64_t kForkedWithoutExecFlag = 0x40;
constexpr std::int64_t kSignaledFlag = 0x400;
// Above this number of new ids, reading /proc is faster than probing each.
constexpr pid_t kMaxProbedIdCount = 8192;

// The first version of struct pidfd_info, which the headers of Debian 12 lack.
struct ProcessInformation {
  std::uint64_t mask = 0;
  std::uint64_t cgroup_id = 0;
  std::array<std::uint32_t, 11> ids{};
  std::int32_t exit_code = 0;
};
constexpr std::uint64_t kExitInformationMask = 1 << 3;
constexpr unsigned long kGetInformationCommand = _IOWR(0xFF, 11, ProcessInformation);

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

// Bit 0 is signal 1.
std::uint64_t get_signal_mask(std::string_view status, std::string_view label) {
  const std::size_t position = status.find(label);
  std::uint64_t mask = 0;
  if (position != std::string_view::npos)
    std::from_chars(status.begin() + position + label.size(), status.end(), mask, 16);
  return mask;
}

// The second field, the command name, may contain spaces and parentheses.
std::int64_t get_stat_field(std::string_view stat, int field_number) {
  std::size_t position = stat.rfind(')');
  for (int field = 2; field < field_number && position != std::string_view::npos; ++field) {
    position = stat.find(' ', position + 1);
  }
  return position == std::string_view::npos ? -1 : parse_leading_integer(stat.substr(position));
}

ExitState classify_exit_code(int exit_code) { return WIFSIGNALED(exit_code) ? ExitState::kKilled : ExitState::kExited; }

// Any error but the end of the process leaves the reference unknown.
Reference classify_inspection_error() {
  return errno == ENOENT || errno == ESRCH ? Reference::kAbsent : Reference::kInaccessible;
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

}  // namespace

std::optional<ThreadStatus> read_thread_status(pid_t thread_id) {
  const std::optional<std::string> status = read_text(fmt::format("/proc/{}/status", thread_id));
  if (!status) return std::nullopt;
  const std::int64_t program_size = get_status_value(*status, "\nVmExe:");
  return ThreadStatus{.process_id = static_cast<pid_t>(get_status_value(*status, "\nTgid:")),
                      .parent_id = static_cast<pid_t>(get_status_value(*status, "\nPPid:")),
                      .thread_count = get_status_value(*status, "\nThreads:"),
                      .sleep_count = get_status_value(*status, "\nvoluntary_ctxt_switches:"),
                      .has_memory = program_size >= 0,
                      .is_zombie = status->find("\nState:\tZ") != std::string::npos,
                      .is_in_exec = program_size == 0,
                      .is_ring_worker = status->starts_with("Name:\tiou-")};
}

std::optional<Duration> read_cpu_time(pid_t thread_id) {
  const std::int64_t time_ns =
      parse_leading_integer(read_text(fmt::format("/proc/{}/schedstat", thread_id)).value_or(""));
  return time_ns > 0 ? std::optional(Duration(time_ns)) : std::nullopt;
}

// The last field of this file needs no kernel option, unlike ns_last_pid.
pid_t read_last_process_id() {
  const std::string text = read_text("/proc/loadavg").value_or("");
  return static_cast<pid_t>(parse_leading_integer(std::string_view(text).substr(text.rfind(' ') + 1)));
}

std::vector<pid_t> list_new_processes(pid_t previous_last_id, pid_t last_id) {
  std::vector<pid_t> ids;
  if (previous_last_id > 0 && last_id >= previous_last_id && last_id - previous_last_id <= kMaxProbedIdCount) {
    for (pid_t id = previous_last_id + 1; id <= last_id; ++id) {
      // Signal 0 is not sent. The call fails with ESRCH for an unused id and for any thread but a process's first.
      if (syscall(SYS_tgkill, id, id, 0) == 0 || errno != ESRCH) ids.push_back(id);
    }
    return ids;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::int64_t id = parse_leading_integer(entry->path().filename().native());
    if (id > 0) ids.push_back(static_cast<pid_t>(id));
  }
  return ids;
}

bool is_killed_before_exec(pid_t process_id) {
  const std::optional<std::string> stat = read_text(fmt::format("/proc/{}/stat", process_id));
  return stat && (get_stat_field(*stat, kFlagsField) & kForkedWithoutExecFlag) != 0 &&
         read_exit_state(process_id) == ExitState::kKilled;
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

// Anybody may read these fields. The kernel flags a thread that a signal ends, but also those that exit() ends in their
// process. It leaves a fatal signal for the whole process pending, and queues none once the exit has begun.
ExitState read_closer_exit_state(pid_t thread_id) {
  const ExitState state = read_exit_state(thread_id);
  if (state != ExitState::kUnknown) return state;
  const std::optional<std::string> stat = read_text(fmt::format("/proc/{}/stat", thread_id));
  const std::optional<std::string> status = read_text(fmt::format("/proc/{}/status", thread_id));
  if (!stat || !status) return ExitState::kUnknown;
  if ((get_stat_field(*stat, kFlagsField) & kSignaledFlag) == 0) return ExitState::kExited;
  std::uint64_t fatal_mask = 0;
  for (const int number : {SIGHUP, SIGINT, SIGKILL, SIGTERM}) fatal_mask |= std::uint64_t{1} << (number - 1);
  for (const char* label : {"\nSigBlk:\t", "\nSigIgn:\t", "\nSigCgt:\t"})
    fatal_mask &= ~get_signal_mask(*status, label);
  return (get_signal_mask(*status, "\nShdPnd:\t") & fatal_mask) != 0 ? ExitState::kKilled : ExitState::kUnknown;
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

std::optional<FileIdentity> read_file_identity(int directory_descriptor, const char* path) {
  struct statx status{};
  if (statx(directory_descriptor, path, AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return std::nullopt;
  return FileIdentity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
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

}  // namespace paldera::mount
