#include "server/state_space_monitor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/log.h"
#include "server/host_files.h"

namespace paldera {
namespace {

constexpr std::uint64_t kReserveBytes = 4 * kMiB;
constexpr std::uint64_t kReserveStepBytes = kMiB;
constexpr std::uint64_t kWatermarkMarginBytes = 8 * kMiB;
// In failure timeouts.
constexpr int kWriteProbePeriod = 10;
constexpr int kHangTimeout = 40;

// A full file system is no failure.
Status probe_writes(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "write-probe";
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (file.is_open() && ::write(file.get(), "\n", 1) == 1 && ::fdatasync(file.get()) == 0) return {};
  // The store creates a directory that has been emptied again. A lack of descriptors proves nothing.
  constexpr std::array kUnrelatedErrors{ENOSPC, EDQUOT, ENOENT, EMFILE, ENFILE};
  if (std::ranges::count(kUnrelatedErrors, errno) > 0) return {};
  return make_errno_error("write", path);
}

// etcd preallocates its next write-ahead log as one of these files, and does not need the space for a long time. Its
// database needs some at every takeover.
void release_spare_etcd_space(const std::filesystem::path& state_directory) {
  std::error_code error;
  if (std::filesystem::space(state_directory, error).available >= kReserveStepBytes / 2 || error) return;
  for (const char* name : {"0.tmp", "1.tmp"}) {
    const Result<FileDescriptor> file = open_host_file(state_directory / "etcd/member/wal" / name, O_WRONLY);
    struct stat attributes{};
    if (!file.is_ok() || ::fstat(file->get(), &attributes) != 0) continue;
    // etcd may begin to use the file at any time, from its start.
    const off_t offset = attributes.st_blocks * S_BLKSIZE - static_cast<off_t>(kReserveStepBytes);
    if (offset <= attributes.st_size / 4 * 3) continue;
    ::fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, attributes.st_size - offset);
  }
}

}  // namespace

Result<bool> adjust_state_reserve(const std::filesystem::path& state_directory, std::uint64_t metadata_memory_bytes) {
  struct statvfs file_system{};
  if (::statvfs(state_directory.c_str(), &file_system) != 0) return make_errno_error("examine", state_directory);
  const std::uint64_t available_bytes = file_system.f_bavail * file_system.f_frsize;
  // The memtables take up to half of the store's memory, so no flush lacks space above this.
  const std::uint64_t watermark_bytes = metadata_memory_bytes / 2 + kWatermarkMarginBytes;
  const bool has_inodes = file_system.f_files == 0 || file_system.f_favail > 0;
  const bool is_full = available_bytes < watermark_bytes || !has_inodes;

  const std::filesystem::path path = state_directory / "reserve";
  struct stat attributes{};
  const std::uint64_t reserved_bytes = ::stat(path.c_str(), &attributes) == 0 ? attributes.st_size : 0;
  if (available_bytes < kReserveStepBytes / 2 && reserved_bytes > 0) {
    const auto size = static_cast<off_t>(reserved_bytes - std::min(reserved_bytes, kReserveStepBytes));
    if (::truncate(path.c_str(), size) != 0) return make_errno_error("truncate", path);
  } else if (reserved_bytes < kReserveBytes && !is_full && available_bytes >= watermark_bytes + kReserveBytes) {
    ASSIGN_OR_RETURN(const FileDescriptor file, open_host_file(path, O_WRONLY | O_CREAT));
    errno = ::posix_fallocate(file.get(), 0, kReserveBytes);
    if (errno != 0) return make_errno_error("allocate", path);
  }
  return is_full;
}

Task<void> monitor_state_space(EventLoop& loop, Node& node, std::filesystem::path state_directory,
                               std::uint64_t metadata_memory_bytes) {
  Clock& clock = loop.get_runtime().clock;
  bool was_failed = false;
  const auto report_probe = [&](const Status& status) {
    if (!std::exchange(was_failed, !status.is_ok()) && was_failed) {
      log_error("the state directory has failed: {}", status.get_error().message);
    }
    node.set_state_directory_failed(was_failed);
  };
  TimePoint probe_time = clock.get_time();
  for (bool was_full = false;;) {
    const Duration failure_timeout = node.get_view().get_failure_timeout();
    // One task makes all calls, so that a hung directory blocks only one worker thread.
    TaskGroup watchdog;
    watchdog.spawn_task([&]() -> Task<void> {
      co_await clock.sleep_for(kHangTimeout * failure_timeout);
      report_probe(make_error(ErrorCode::kTimeout, "{} does not answer", state_directory.string()));
    });
    if (was_failed || clock.get_time() >= probe_time) {
      report_probe(co_await loop.run_blocking([=] { return probe_writes(state_directory); }));
      probe_time = clock.get_deadline(kWriteProbePeriod * failure_timeout);
    }
    const Result<bool> is_full = co_await loop.run_blocking([=] {
      Result<bool> outcome = adjust_state_reserve(state_directory, metadata_memory_bytes);
      if (outcome.is_ok() && *outcome) release_spare_etcd_space(state_directory);
      return outcome;
    });
    watchdog.cancel_tasks();
    if (!is_full.is_ok()) {
      log_debug("{}", is_full.get_error().message);  // The probe reports an unusable directory.
    } else if (std::exchange(was_full, *is_full) != *is_full) {
      log_warning("the state directory {} {}", state_directory.string(), was_full ? "is full" : "has space again");
      node.set_state_directory_full(was_full);
    }
    co_await clock.sleep_for(failure_timeout / 2);
  }
}

}  // namespace paldera
