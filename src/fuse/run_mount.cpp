#include "fuse/run_mount.h"

#include <algorithm>
#include <csignal>

#include "base/allocator.h"
#include "base/buffer_pool.h"
#include "base/log.h"
#include "base/number_parsing.h"
#include "fuse/kernel_session.h"
#include "io/core_count.h"
#include "io/descriptor_limit.h"
#include "io/memory_release.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMinWorkerBytes = 16 * kMiB;
// Enough for the rows that one worker has in flight at full speed.
constexpr std::uint64_t kDefaultWorkerBytes = 128 * kMiB;
constexpr std::size_t kMaxDefaultThreadCount = 16;
constexpr std::uint64_t kMaxReadAheadBytes = 32 * kMiB;

// mount(8) and systemd interpret these themselves.
bool is_fstab_option(std::string_view option) {
  constexpr std::array kNames{"",         "defaults",    "auto",        "noauto",    "user",    "nouser",
                              "users",    "owner",       "group",       "nofail",    "_netdev", "atime",
                              "relatime", "strictatime", "allow_other", "nodiratime"};
  return std::ranges::count(kNames, option) > 0 || option.starts_with("x-") || option.starts_with("user=");
}

Result<std::uint32_t> parse_option_number(std::string_view name, std::string_view text, std::uint32_t minimum) {
  const auto value = parse_exact_number<std::uint32_t>(text);
  if (value && *value >= minimum) return *value;
  return make_error(ErrorCode::kInvalidArgument, "{}={}: expected an integer of at least {}", name, text, minimum);
}

Result<std::uint32_t> parse_umask(std::string_view text) {
  const auto value = parse_exact_number<std::uint32_t>(text, 8);
  if (value && *value <= ACCESSPERMS) return *value;
  return make_error(ErrorCode::kInvalidArgument, "umask={}: expected an octal number of at most 777", text);
}

Status parse_mount_option(std::string_view option, MountOptions& options) {
  const std::string_view name = option.substr(0, option.find('='));
  const std::string_view value = option.substr(std::min(name.size() + 1, option.size()));
  if (name == "memory_budget") {
    ASSIGN_OR_RETURN(options.memory_bytes, parse_size(value));
  } else if (name == "direct_read_size") {
    ASSIGN_OR_RETURN(options.min_direct_file_bytes, parse_size(value));
  } else if (name == "threads") {
    ASSIGN_OR_RETURN(options.thread_count, parse_option_number(name, value, 1));
  } else if (name == "uid") {
    ASSIGN_OR_RETURN(options.user_id, parse_option_number(name, value, 0));
  } else if (name == "gid") {
    ASSIGN_OR_RETURN(options.group_id, parse_option_number(name, value, 0));
  } else if (name == "umask") {
    ASSIGN_OR_RETURN(options.umask, parse_umask(value));
  } else if (option == "private") {
    options.is_private = true;
  } else if (option == "allow_other" && geteuid() != 0) {
    return Error{ErrorCode::kInvalidArgument, "allow_other needs root: the mount must inspect its writers in /proc"};
  } else if (option == "suid" || option == "dev") {
    // mount.fuse adds both by default. Anyone with a write key chooses owners and modes, so they are never honored.
  } else if (!is_fstab_option(option)) {
    options.kernel_options.emplace_back(option);
  }
  return {};
}

std::size_t choose_thread_count(std::uint64_t memory_bytes) {
  return std::clamp<std::size_t>(std::min(count_usable_cores() / 2, memory_bytes / kDefaultWorkerBytes), 1,
                                 kMaxDefaultThreadCount);
}

mount::InheritanceOptions make_inheritance_options(const MountOptions& options) {
  if (geteuid() == 0) return {options.user_id, options.group_id, options.umask};
  // Nobody else can use this mount, and its user must be able to read what the key grants.
  return {options.user_id.value_or(geteuid()), options.group_id.value_or(getegid()), options.umask};
}

Result<std::unique_ptr<mount::FileSystem>> create_file_system(EventLoop& loop, const ClientOptions& client_options,
                                                              const MountOptions& options, std::uint64_t memory_bytes,
                                                              std::size_t thread_count) {
  const std::uint64_t worker_bytes = memory_bytes / thread_count;
  if (worker_bytes < kMinWorkerBytes) {
    return make_error(ErrorCode::kInvalidArgument, "memory_budget={} is less than 16MiB for each of {} threads",
                      memory_bytes, thread_count);
  }
  // In sixteenths of the memory. The last one is the node table's.
  const std::uint64_t share_bytes = worker_bytes / 16;
  const mount::WorkerBudget budget{11 * share_bytes, share_bytes, 3 * share_bytes};
  std::vector<std::unique_ptr<mount::Worker>> workers(thread_count);
  for (std::unique_ptr<mount::Worker>& worker : workers) {
    worker = std::make_unique<mount::Worker>(budget);
    RETURN_IF_ERROR(loop.run_task(worker->connect_client(loop, client_options)));
  }
  return std::make_unique<mount::FileSystem>(
      loop, std::move(workers),
      mount::FileSystemOptions{
          .root_owner = {options.user_id.value_or(geteuid()), options.group_id.value_or(getegid())},
          .inheritance = make_inheritance_options(options),
          .node_limit = share_bytes * thread_count / mount::NodeTable::kNodeBytes,
          .max_read_ahead_bytes = std::min(kMaxReadAheadBytes, budget.cache_bytes * thread_count / 2),
          .min_direct_file_bytes = options.min_direct_file_bytes,
          .is_exportable = std::ranges::count(options.kernel_options, "ro") > 0});
}

std::vector<std::string> list_kernel_options(const MountOptions& options) {
  std::vector<std::string> kernel_options = options.kernel_options;
  std::string& source = kernel_options.emplace_back("fsname=");
  for (const char character : options.source_name) {
    if (character == ',' || character == '\\') source.push_back('\\');
    source.push_back(character);
  }
  if (geteuid() == 0 && !options.is_private) kernel_options.emplace_back("allow_other");
  return kernel_options;
}

Result<std::filesystem::path> resolve_mount_point(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid())) {
    return Error{ErrorCode::kIoError,
                 "/proc is not mounted for this PID namespace; the mount needs it to detect killed writers"};
  }
  std::filesystem::path mount_point = std::filesystem::canonical(path, error);
  if (!error && std::filesystem::is_directory(mount_point, error)) return mount_point;
  if (error == std::errc::not_connected) {
    return make_error(ErrorCode::kIoError, "the process that served {0} has ended; run `fusermount3 -u {0}` first",
                      path.string());
  }
  return make_error(ErrorCode::kIoError, "cannot mount on {}: {}", path.string(),
                    error ? error.message() : "not a directory");
}

}  // namespace

Status parse_mount_options(std::string_view list, MountOptions& options) {
  while (!list.empty()) {
    const std::string_view option = list.substr(0, list.find(','));
    RETURN_IF_ERROR(parse_mount_option(option, options));
    list.remove_prefix(std::min(option.size() + 1, list.size()));
  }
  return {};
}

Status run_mount(const ClientOptions& client_options, const MountOptions& options,
                 const std::function<void()>& on_ready) {
  ASSIGN_OR_RETURN(const std::filesystem::path mount_point, resolve_mount_point(options.mount_point));
  // Every thread inherits the mask, so only sigwait() receives these.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&stop_signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  raise_descriptor_limit();
  disable_huge_heap_pages();
  const std::uint64_t memory_bytes = options.memory_bytes.value_or(client_options.memory_budget_bytes);
  // The kernel pins each page that it copies. Partly used huge pages would exceed a small budget.
  if (memory_bytes >= kDefaultWorkerBytes) enable_buffer_pool();
  const std::size_t thread_count = options.thread_count.value_or(choose_thread_count(memory_bytes));
  const std::unique_ptr<EventLoop> loop = EventLoop::create(1);
  ASSIGN_OR_RETURN(auto file_system, create_file_system(*loop, client_options, options, memory_bytes, thread_count));
  ASSIGN_OR_RETURN(const auto session,
                   mount::KernelSession::start(std::move(file_system), mount_point, list_kernel_options(options),
                                               thread_count + 1, [] { kill(getpid(), SIGHUP); }));
  on_ready();
  log_info("mounted on {} with {} threads and {} of memory", mount_point.string(), thread_count,
           format_size(memory_bytes));
  loop->get_detached_tasks().spawn_task(run_memory_release(loop->get_runtime().clock));
  loop->run_task(loop->run_blocking([stop_signals] {
    int signal_number = 0;
    return sigwait(&stop_signals, &signal_number);
  }));
  return {};
}

}  // namespace paldera
