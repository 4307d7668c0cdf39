#include "fuse/direct_io_switch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>

#include <algorithm>
#include <future>
#include <thread>

namespace paldera::mount {
namespace {

// A change of the flag takes about as long as a write of 1 MiB.
constexpr std::uint64_t kMinStreamBytes = 16 * kMiB;
// The time of a smaller request is its round trip.
constexpr std::size_t kMinStreamRequestBytes = 32 * kKiB;

// The first argument of these calls is the descriptor.
bool is_transfer_call(std::int64_t number) {
  constexpr std::array kNumbers{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_sendfile,
                                SYS_read,  SYS_pread64,  SYS_readv,  SYS_preadv,  SYS_preadv2};
  return std::ranges::count(kNumbers, number) > 0;
}

bool is_same_file(const std::optional<FileIdentity>& identity, const FileIdentity& file) {
  return identity && identity->device == file.device && identity->inode_number == file.inode_number;
}

// Gives the calling thread a descriptor table of its own first. The close of the duplicate waits for this mount, so a
// thread that shared /dev/fuse would keep a killed mount from ending.
FileDescriptor duplicate_descriptor(pid_t process_id, int descriptor) {
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return {};
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
}

// Returns whether the flag has changed.
bool change_direct_flag(const FileDescriptor& duplicate, const FileIdentity& file, bool is_set) {
  const std::string path = fmt::format("/proc/thread-self/fd/{}", duplicate.get());
  if (!is_same_file(read_file_identity(AT_FDCWD, path.c_str()), file)) return false;
  const int flags = fcntl(duplicate.get(), F_GETFL);
  return flags >= 0 && ((flags & O_DIRECT) != 0) != is_set && fcntl(duplicate.get(), F_SETFL, flags ^ O_DIRECT) == 0;
}

}  // namespace

void DirectIoSwitch::record_write(HandleState& handle, pid_t thread_id, std::size_t size) {
  if (size < kMinStreamRequestBytes) return;
  const std::lock_guard lock(handle_mutex_);
  handle.stream_bytes += size;
  if (handle.is_final || handle.has_flag || handle.stream_bytes < kMinStreamBytes) return;
  const std::optional<bool> has_changed = change_flag(thread_id, true);
  if (!has_changed) return;
  handle.has_flag = *has_changed;
  handle.is_final = !*has_changed;
}

void DirectIoSwitch::restore_flags(HandleState& handle, pid_t thread_id) {
  const std::lock_guard lock(handle_mutex_);
  handle.is_final = true;
  if (handle.has_flag && change_flag(thread_id, false).has_value()) handle.has_flag = false;
}

std::optional<bool> DirectIoSwitch::change_flag(pid_t thread_id, bool is_set) const {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call) return std::nullopt;
  const std::optional<ThreadStatus> status = read_thread_status(thread_id);
  if (!status || !is_transfer_call(call->number)) return false;
  const auto descriptor = static_cast<int>(call->arguments[0]);
  const std::string path = fmt::format("/proc/{}/fd/{}", status->process_id, descriptor);
  if (!is_same_file(read_file_identity(AT_FDCWD, path.c_str()), file_)) return false;

  std::promise<bool> completion;
  std::future<bool> has_changed = completion.get_future();
  // Before Linux 6.16 the close needs the inode's lock, which the caller holds until its reply.
  auto run_change = [=, shared = shared_, file = file_, result = std::move(completion)]() mutable {
    std::unique_lock lock(shared->mutex);
    shared->thread_ids.insert(gettid());
    lock.unlock();
    {
      const FileDescriptor duplicate = duplicate_descriptor(status->process_id, descriptor);
      result.set_value(change_direct_flag(duplicate, file, is_set));
    }
    lock.lock();
    shared->thread_ids.erase(gettid());
  };
  try {
    std::thread(std::move(run_change)).detach();
  } catch (const std::system_error&) {
    return false;
  }
  return has_changed.get();
}

bool DirectIoSwitch::is_own_thread(pid_t thread_id) const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->thread_ids.contains(thread_id);
}

bool DirectIoSwitch::has_duplicate() const {
  const std::lock_guard lock(shared_->mutex);
  return !shared_->thread_ids.empty();
}

}  // namespace paldera::mount
