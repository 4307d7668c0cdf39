#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

// Reads the state of the senders of requests from /proc. The functions up to list_new_processes() never block: the
// others wait while the inspected process is in execve().
namespace paldera::mount {

struct ThreadStatus {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  std::int64_t thread_count = 0;
  std::int64_t sleep_count = 0;  // Its voluntary context switches.
  bool has_memory = false;       // False once it is exiting.
  bool is_zombie = false;
  bool is_in_exec = false;      // It has a new address space without a program yet.
  bool is_ring_worker = false;  // It runs the requests of an io_uring.
};

// Unset if the thread does not exist.
std::optional<ThreadStatus> read_thread_status(pid_t thread_id);

// The time for which the thread has run. Unset if it does not exist, or the kernel does not account it.
std::optional<Duration> read_cpu_time(pid_t thread_id);

// The id that the kernel has allocated last in this PID namespace, or -1.
pid_t read_last_process_id();
// The processes that were created between two results of that function, by ascending id. Further ones if the ids have
// wrapped around.
std::vector<pid_t> list_new_processes(pid_t previous_last_id, pid_t last_id);

enum class ExitState { kRunning, kExited, kKilled, kUnknown };

// kUnknown if the thread no longer exists, or is exiting and may not be inspected.
ExitState read_exit_state(pid_t thread_id);

// The same for a thread that is closing the descriptors of its process. If it may not be inspected, this is kUnknown
// only after a signal that was sent to one thread or that dumps core, or if another thread has called exit().
ExitState read_closer_exit_state(pid_t thread_id);
// Whether a signal is ending a process that has started no program since its fork.
bool is_killed_before_exec(pid_t process_id);

struct SystemCall {
  std::int64_t number = -1;
  std::array<std::uint64_t, 4> arguments{};
};

// The system call in which the thread sleeps. Unset while it runs, and the default value if it may not be inspected.
std::optional<SystemCall> read_system_call(pid_t thread_id);
std::optional<std::uint64_t> read_second_call_argument(pid_t thread_id);
// The path at `address` in the thread's memory. Unset if it cannot be read.
std::optional<std::string> read_path_argument(pid_t thread_id, std::uint64_t address);

// Reports how a process ended, on Linux 6.15 and later also after it has been reaped.
class ProcessWatch {
 public:
  explicit ProcessWatch(pid_t process_id);

  pid_t get_process_id() const { return process_id_; }
  // Does not block. False once the process has begun to exit.
  bool is_running() const;
  // Waits up to `timeout` while the state is kUnknown.
  ExitState wait_for_exit_state(Duration timeout) const;

 private:
  std::optional<ExitState> read_reaped_state() const;

  pid_t process_id_;
  FileDescriptor descriptor_;
};

struct FileIdentity {
  dev_t device = 0;
  std::uint64_t inode_number = 0;
};

// Follows symbolic links, and sends no request to a FUSE or network file system. Unset on failure, with errno set.
std::optional<FileIdentity> read_file_identity(int directory_descriptor, const char* path);

enum class Reference { kAbsent, kPresent, kInaccessible };

// Only a mapping that is writable, or can be made so, counts.
Reference find_shared_mapping(pid_t thread_id, const FileIdentity& file);

}  // namespace paldera::mount
