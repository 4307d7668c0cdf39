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

// Reads the state of other processes from /proc. Only read_thread_status(), ProcessEpoch::get_current() and
// probe_new_processes() never block: the other functions wait while the inspected process is in execve().
namespace paldera::mount {

struct ThreadStatus {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  int thread_count = 0;
  int descriptor_capacity = 0;   // Above its highest descriptor.
  std::int64_t sleep_count = 0;  // Its voluntary context switches.
  bool is_zombie = false;
  bool has_memory = false;      // False once it is exiting.
  bool is_in_exec = false;      // It has a new address space without a program yet.
  bool is_ring_worker = false;  // It runs the requests of an io_uring.
};

// Unset if the thread does not exist.
std::optional<ThreadStatus> read_thread_status(pid_t thread_id);

enum class ExitState { kRunning, kExited, kKilled, kUnknown };

// kUnknown if the thread no longer exists, or is exiting and may not be inspected.
ExitState read_exit_state(pid_t thread_id);

// Whether a signal is ending a process that has started no program since its fork(). Does not block if it is exiting.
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

// A point in the sequence of process creations.
struct ProcessEpoch {
  Duration boot_time{};
  pid_t last_process_id = -1;  // -1: unknown.

  static ProcessEpoch get_current();
};

// Includes every process that was created between the epochs, and possibly threads, unused ids and older processes.
std::vector<pid_t> list_new_processes(const ProcessEpoch& begin, const ProcessEpoch& end);
// The same, or unset if the epochs are too far apart to tell from the ids alone.
std::optional<std::vector<pid_t>> probe_new_processes(const ProcessEpoch& begin, const ProcessEpoch& end);

struct FileIdentity {
  dev_t device = 0;
  std::uint64_t inode_number = 0;
  mode_t type = S_IFREG;

  bool operator==(const FileIdentity&) const = default;
};

// Follows symbolic links, and sends no request to a FUSE or network file system. Unset on failure, with errno set.
std::optional<FileIdentity> read_file_identity(int directory_descriptor, const char* path);

enum class Reference { kAbsent, kPresent, kInaccessible };

// By descriptor: the inode number of the open regular file that it refers to, or 0 if that is unknown.
using DescriptorInodes = std::vector<std::uint64_t>;

// Whether the thread has a descriptor of the file that is open for writing. Skips the descriptors that `known_inodes`
// assigns to other files, and adds to it those that it finds on the file's device.
// Adds the inode numbers of the UNIX domain sockets that it passes to `socket_inodes`, and the descriptors of
// io_uring instances to `ring_numbers`.
Reference find_writable_descriptor(pid_t thread_id, const FileIdentity& file, DescriptorInodes* known_inodes = nullptr,
                                   std::vector<std::uint64_t>* socket_inodes = nullptr,
                                   std::vector<std::size_t>* ring_numbers = nullptr);
// Whether a file of this base name is registered with the io_uring. The kernel shows no inode numbers there, so only a
// path that is known to be on another device than `file` is excluded.
bool has_registered_file(pid_t thread_id, std::size_t ring_number, const FileIdentity& file, std::string_view name);
// Only a mapping that is writable, or can be made so, counts.
Reference find_shared_mapping(pid_t thread_id, const FileIdentity& file);
std::vector<pid_t> list_threads(pid_t process_id);

struct SocketDescriptor {
  int number = 0;
  std::uint64_t inode_number = 0;
};
// Of any address family. Empty if the process may not be inspected.
std::vector<SocketDescriptor> list_sockets(pid_t process_id);
std::vector<std::uint64_t> list_unix_socket_inodes(pid_t thread_id);
// Whether descriptors of any files wait in the receive queue of a UNIX domain socket. Always false before Linux 5.6.
bool has_queued_descriptors(pid_t process_id, int socket_number);

}  // namespace paldera::mount
