#include "fuse/lookup_purpose.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "fuse/process_inspection.h"

namespace paldera::mount {
namespace {

// An inspection blocks while the process is in execve(), and has no result until the thread sleeps.
constexpr Duration kPurposeInspectionTimeout = 10s;
constexpr Duration kPurposePollInterval = 1ms;
// A thread sleeps within microseconds after it has queued its request, unless the receiver has taken its core.
constexpr int kMaxYieldCount = 3;

SystemCall poll_system_call(pid_t thread_id) {
  std::optional<SystemCall> call = read_system_call(thread_id);
  for (int yield_count = 0; !call && yield_count < kMaxYieldCount; ++yield_count) {
    std::this_thread::yield();
    call = read_system_call(thread_id);
  }
  return call.value_or(SystemCall{});
}

// The default value if the thread cannot be inspected.
Task<SystemCall> wait_for_system_call(Worker& worker, pid_t thread_id) {
  Clock& clock = worker.get_clock();
  const Deadline deadline = clock.get_deadline(kPurposeInspectionTimeout);
  const auto inspect_thread = [thread_id]() -> Result<std::optional<SystemCall>> {
    return read_system_call(thread_id);
  };
  while (clock.get_time() < deadline) {
    const auto call = co_await run_with_deadline(clock, deadline, worker.get_loop().run_blocking(inspect_thread));
    if (call.is_ok() && *call) co_return **call;
    co_await clock.sleep_for(kPurposePollInterval);
  }
  co_return SystemCall{};
}

struct PathAddresses {
  std::uint64_t new_path = 0;
  std::uint64_t source_path = 0;  // Of link() and rename().
};

// Unset unless the call creates a name.
std::optional<PathAddresses> find_path_addresses(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_mkdir
    case SYS_mkdir:
    case SYS_mknod:
      return PathAddresses{call.arguments[0]};
    case SYS_link:
      return PathAddresses{call.arguments[1], call.arguments[0]};
    case SYS_symlink:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
      return PathAddresses{call.arguments[1]};
    case SYS_symlinkat:
      return PathAddresses{call.arguments[2]};
    case SYS_linkat:
      return PathAddresses{call.arguments[3], call.arguments[1]};
    default:
      return std::nullopt;
  }
}

// Unset unless the call is a rename.
std::optional<PathAddresses> find_rename_addresses(const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return PathAddresses{call.arguments[1], call.arguments[0]};
#endif
  if (call.number != SYS_renameat && call.number != SYS_renameat2) return std::nullopt;
  return PathAddresses{call.arguments[3], call.arguments[1]};
}

struct PathArguments {
  std::filesystem::path new_path;
  std::filesystem::path source_path;
};

Task<Result<PathArguments>> read_path_arguments(Worker& worker, pid_t thread_id, PathAddresses addresses) {
  const auto inspect_paths = [=]() -> Result<PathArguments> {
    const std::optional<std::string> new_path = read_path_argument(thread_id, addresses.new_path);
    const std::optional<std::string> source_path = addresses.source_path == 0
                                                       ? std::optional<std::string>("")
                                                       : read_path_argument(thread_id, addresses.source_path);
    if (new_path && source_path) return PathArguments{*new_path, *source_path};
    return make_error(ErrorCode::kIoError, "cannot read the memory of thread_id={}", thread_id);
  };
  Clock& clock = worker.get_clock();
  co_return co_await run_with_deadline(clock, clock.get_deadline(kPurposeInspectionTimeout),
                                       worker.get_loop().run_blocking(inspect_paths));
}

// A relative path can begin in a renamed directory, whose entries still exist, so `name` must be none of its others.
bool is_new_name(const std::filesystem::path& name, std::filesystem::path new_path,
                 const std::filesystem::path& source_path) {
  const auto may_name_entry = [&](const std::filesystem::path& path) {
    return path.is_relative() && std::ranges::find(path, name) != path.end();
  };
  if (!new_path.has_filename()) new_path = new_path.parent_path();
  return new_path.filename() == name && !may_name_entry(new_path.parent_path()) && !may_name_entry(source_path);
}

}  // namespace

Task<bool> is_creating_name(Worker& worker, pid_t thread_id, std::string name) {
  const std::optional<PathAddresses> addresses = find_path_addresses(co_await wait_for_system_call(worker, thread_id));
  if (!addresses) co_return false;
  const Result<PathArguments> paths = co_await read_path_arguments(worker, thread_id, *addresses);
  co_return paths.is_ok() && is_new_name(name, paths->new_path, paths->source_path);
}

bool is_reading_call(pid_t thread_id) {
  const SystemCall call = poll_system_call(thread_id);
  const auto only_reads = [](std::uint64_t flags) { return (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY; };
  switch (call.number) {
#ifdef SYS_open
    case SYS_open:
      return only_reads(call.arguments[1]);
    case SYS_stat:
    case SYS_lstat:
#endif
    case SYS_newfstatat:
    case SYS_statx:
      return true;
    case SYS_openat:
      return only_reads(call.arguments[2]);
    default:
      return false;
  }
}

Task<bool> is_renaming(Worker& worker, pid_t thread_id) {
  co_return find_rename_addresses(co_await wait_for_system_call(worker, thread_id)).has_value();
}

Task<std::optional<std::string>> read_rename_source_name(Worker& worker, pid_t thread_id, std::string name) {
  const std::optional<PathAddresses> addresses =
      find_rename_addresses(co_await wait_for_system_call(worker, thread_id));
  if (!addresses) co_return std::nullopt;
  const Result<PathArguments> paths = co_await read_path_arguments(worker, thread_id, *addresses);
  if (!paths.is_ok() || std::ranges::count(paths->new_path, std::filesystem::path(name)) == 0) co_return std::nullopt;
  const std::filesystem::path& path = paths->source_path;
  const std::string source_name = (path.has_filename() ? path : path.parent_path()).filename();
  co_return source_name == "." || source_name == ".." ? std::string() : source_name;
}

}  // namespace paldera::mount
