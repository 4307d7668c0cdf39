#include "fuse/kernel_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/log.h"
#include "base/scope_exit.h"
#include "fuse/kernel_reply.h"
#include "fuse/operation_table.h"
#include "io/core_count.h"

namespace paldera::mount {
namespace {

// Ends the wait of a receiver.
constexpr int kWakeSignal = SIGUSR1;
// How long a stopping mount goes on receiving, unless the kernel's queue is empty earlier.
constexpr Duration kDrainTimeout = 1s;
// An unmount ends the connection shortly before the superblock.
constexpr Duration kSuperblockTimeout = 1s;
constexpr std::uint64_t kKernelReadAheadBytes = 2 * kMiB;
constexpr Duration kEvictionInterval = 50ms;
// With fewer cores, a receiver that polls would take one from the program or a worker.
constexpr std::size_t kMinPollingCoreCount = 4;

// FUSE_NOTIFY_PRUNE of Linux 6.18, which libfuse 3.14 does not know. The node ids follow.
struct PruneNotification {
  std::uint32_t message_size = 0;
  std::int32_t code = 9;
  std::uint64_t request_id = 0;
  std::uint32_t node_count = 0;
  std::array<std::uint32_t, 3> padding{};
};

// FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6, which libfuse 3.14 does not know either. Older kernels ignore it.
constexpr std::uint32_t kDirectIoMappingFlag = 1U << (36 - 32);
// FUSE_NO_EXPORT_SUPPORT of Linux 6.9. Likewise.
constexpr std::uint32_t kNoExportFlag = 1U << (38 - 32);

// Whether this thread is processing FUSE_INIT.
thread_local bool is_negotiating = false;

ssize_t write_library_message(int descriptor, iovec* pieces, int count, void* user_data) {
  if (is_negotiating && count == 2 && pieces[1].iov_len == sizeof(fuse_init_out)) {
    auto& reply = *static_cast<fuse_init_out*>(pieces[1].iov_base);
    reply.flags |= FUSE_INIT_EXT;
    reply.flags2 |= kDirectIoMappingFlag;
    if (!static_cast<FileSystem*>(user_data)->is_exportable()) reply.flags2 |= kNoExportFlag;
  }
  return write_kernel_message(descriptor, {pieces, static_cast<std::size_t>(count)});
}

void install_wake_handler() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {};
  sigaction(kWakeSignal, &action, nullptr);
}

// FUSE can only lower the kernel's 128 KiB, which is then the size of each read. Only root may raise it.
void raise_kernel_read_ahead(const std::string& backing_device_path) {
  std::ofstream(backing_device_path + "/read_ahead_kb") << kKernelReadAheadBytes / kKiB;
}

fuse_session* create_session(FileSystem& file_system, const std::vector<std::string>& kernel_options) {
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  fuse_opt_add_arg(&arguments, "paldera");
  fuse_opt_add_arg(&arguments, "-osubtype=paldera,default_permissions,noatime");
  for (const std::string& option : kernel_options) fuse_opt_add_arg(&arguments, ("-o" + option).c_str());
  const fuse_lowlevel_ops operations = make_operation_table();
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &file_system);
  fuse_opt_free_args(&arguments);
  return session;
}

// Every reply of libfuse then passes through write_kernel_message().
Status install_message_writer(fuse_session* session) {
  const fuse_custom_io functions{.writev = write_library_message,
                                 .read = [](int descriptor, void* data, std::size_t size, void* /*user_data*/) {
                                   return read(descriptor, data, size);
                                 }};
  const int result = fuse_session_custom_io(session, &functions, fuse_session_fd(session));
  if (result == 0) return {};
  return make_error(ErrorCode::kIoError, "fuse_session_custom_io failed: {}", std::strerror(-result));
}

}  // namespace

Result<std::unique_ptr<KernelSession>> KernelSession::start(std::unique_ptr<FileSystem> file_system,
                                                            const std::filesystem::path& mount_point,
                                                            const std::vector<std::string>& kernel_options,
                                                            std::size_t receiver_count,
                                                            std::function<void()> on_disconnect) {
  std::unique_ptr<KernelSession> self(new KernelSession(std::move(file_system)));
  self->session_ = create_session(*self->file_system_, kernel_options);
  if (self->session_ == nullptr) return Error{ErrorCode::kInvalidArgument, "invalid mount options"};
  if (fuse_session_mount(self->session_, mount_point.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot mount on {}", mount_point.string());
  }
  RETURN_IF_ERROR(install_message_writer(self->session_));
  const int descriptor = fuse_session_fd(self->session_);
  if (fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) {
    return make_error(ErrorCode::kIoError, "cannot set O_NONBLOCK on /dev/fuse: {}", std::strerror(errno));
  }
  self->file_system_->get_barrier().set_device_descriptor(descriptor);
  self->file_system_->get_page_invalidator().set_device_descriptor(descriptor);
  const std::optional<FileIdentity> root = read_file_identity(AT_FDCWD, mount_point.c_str());
  if (!root) return make_error(ErrorCode::kIoError, "cannot stat {}: {}", mount_point.string(), std::strerror(errno));
  self->device_ = root->device;
  self->file_system_->set_device(root->device);
  self->backing_device_path_ = fmt::format("/sys/class/bdi/{}:{}", major(root->device), minor(root->device));
  self->backing_device_ = read_file_identity(AT_FDCWD, self->backing_device_path_.c_str());

  self->poller_permit_ = count_usable_cores() >= kMinPollingCoreCount;
  install_wake_handler();
  for (std::size_t index = 0; index < receiver_count; ++index) {
    Receiver& receiver = self->receivers_.emplace_back();
    receiver.thread = std::thread([session = self.get(), &receiver, on_disconnect] {
      session->receive_requests();
      receiver.has_stopped = true;
      on_disconnect();
    });
  }
  self->evictor_ = std::jthread([session = self.get()](const std::stop_token& token) { session->run_eviction(token); });
  // This request is answered only after the kernel has applied the negotiated limits.
  struct statx status{};
  statx(AT_FDCWD, mount_point.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status);
  raise_kernel_read_ahead(self->backing_device_path_);
  return self;
}

KernelSession::~KernelSession() {
  // An invalidation can wait for a request, so these stop first.
  evictor_ = {};
  file_system_->get_page_invalidator().stop_notifications();
  is_stopping_ = true;
  for (Receiver& receiver : receivers_) {
    while (!receiver.has_stopped) {
      pthread_kill(receiver.thread.native_handle(), kWakeSignal);
      std::this_thread::sleep_for(1ms);
    }
    receiver.thread.join();
  }
  if (file_system_->get_barrier().is_disconnected() && !is_disconnection_forced_ && wait_for_superblock_end()) {
    file_system_->record_unmount();
  }
  file_system_.reset();
  if (session_ == nullptr) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

bool KernelSession::has_backing_device() const {
  const std::optional<FileIdentity> identity = read_file_identity(AT_FDCWD, backing_device_path_.c_str());
  return identity ? backing_device_ && identity->inode_number == backing_device_->inode_number : errno != ENOENT;
}

// An ordinary unmount disconnects while it destroys the superblock, for which ustat() waits, and then fails with
// EINVAL.
void KernelSession::check_forced_disconnection() {
#ifdef SYS_ustat
  std::array<std::uint64_t, 8> usage{};
  if (!has_backing_device() || syscall(SYS_ustat, device_, usage.data()) == 0 || errno != ENOTCONN) return;
  if (!is_disconnection_forced_.exchange(true)) log_warning("the connection was aborted, so no open file is complete");
#endif
}

bool KernelSession::wait_for_superblock_end() const {
  const Deadline deadline = get_monotonic_time() + kSuperblockTimeout;
  while (backing_device_ && get_monotonic_time() < deadline) {
    if (!has_backing_device()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

void KernelSession::receive_requests() {
  RequestReceiver receiver(fuse_session_fd(session_), poller_permit_);
  while (!is_stopping_) {
    receiver.wait_for_request();
    const int error_number = dispatch_request(receiver);
    if (error_number == 0 || error_number == EINTR || error_number == EAGAIN || error_number == ENOENT) continue;
    if (error_number == ENODEV) return check_forced_disconnection();
    return log_error("cannot read from /dev/fuse: {}", std::strerror(error_number));
  }
  // The queue may have the RELEASE of a file whose close has returned.
  const Deadline deadline = get_monotonic_time() + kDrainTimeout;
  while (dispatch_request(receiver) == 0 && get_monotonic_time() < deadline) {
  }
}

int KernelSession::dispatch_request(RequestReceiver& receiver) {
  RequestBarrier& barrier = file_system_->get_barrier();
  const ScopeExit end_receive([&barrier, serial = barrier.begin_receive()] { barrier.end_receive(serial); });
  const std::span<std::uint8_t> bytes = receiver.receive_request();
  if (bytes.empty()) {
    if (errno == ENODEV) barrier.record_disconnection();
    return errno;
  }
  const fuse_buf request{.size = bytes.size(), .mem = bytes.data()};
  const auto* header = static_cast<const fuse_in_header*>(request.mem);
  is_negotiating = header->opcode == FUSE_INIT;
  if (header->opcode == FUSE_NOTIFY_REPLY) {
    barrier.dispatch_marker(header->unique);
  } else {
    fuse_session_process_buf(session_, &request);
  }
  return 0;
}

bool KernelSession::prune_nodes(const std::vector<NodeName>& nodes) const {
  std::vector<NodeId> ids;
  for (const NodeName& node : nodes) ids.push_back(node.id);
  PruneNotification notification{
      .message_size = static_cast<std::uint32_t>(sizeof notification + ids.size() * sizeof(NodeId)),
      .node_count = static_cast<std::uint32_t>(ids.size())};
  const std::array pieces{iovec{&notification, sizeof notification}, iovec{ids.data(), ids.size() * sizeof(NodeId)}};
  return writev(fuse_session_fd(session_), pieces.data(), pieces.size()) >= 0;
}

// The kernel keeps unused inodes until it needs their memory, so the node table is bounded by asking it to drop them.
// The batches are large and rare, because the kernel distrusts the attributes of a reply that overlaps an eviction.
void KernelSession::run_eviction(const std::stop_token& stop_token) {
  NodeTable& table = file_system_->get_nodes();
  while (!stop_token.stop_requested()) {
    const std::vector<NodeName> nodes = table.list_eviction_candidates();
    if (!nodes.empty() && !prune_nodes(nodes)) {
      // Unlike pruning, invalidation would also take its name from a directory that is in use.
      for (const NodeName& node : nodes) {
        if (node.is_directory) continue;
        fuse_lowlevel_notify_inval_entry(session_, node.parent_id, node.name.c_str(), node.name.size());
      }
    }
    std::this_thread::sleep_for(kEvictionInterval);
  }
}

}  // namespace paldera::mount
