#include "fuse/kernel_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/log.h"
#include "fuse/kernel_reply.h"
#include "fuse/operation_table.h"
#include "fuse/request_receiver.h"
#include "io/core_count.h"

namespace paldera::mount {
namespace {

// Ends the blocking read of a receiver.
constexpr int kWakeSignal = SIGUSR1;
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

// Whether this thread is processing FUSE_INIT.
thread_local bool is_negotiating = false;

ssize_t write_library_message(int descriptor, iovec* pieces, int count, void* user_data) {
  static_cast<FileSystem*>(user_data)->get_background_requests().record_reply(
      static_cast<const fuse_out_header*>(pieces[0].iov_base)->unique);
  if (is_negotiating && count == 2 && pieces[1].iov_len == sizeof(fuse_init_out)) {
    auto& reply = *static_cast<fuse_init_out*>(pieces[1].iov_base);
    reply.flags |= FUSE_INIT_EXT;
    reply.flags2 |= kDirectIoMappingFlag;
  }
  return write_kernel_message(descriptor, {pieces, static_cast<std::size_t>(count)});
}

void install_wake_handler() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {};
  sigaction(kWakeSignal, &action, nullptr);
}

// FUSE can only lower the kernel's 128 KiB, which is then the size of each read. Only root may raise it.
void raise_kernel_read_ahead(dev_t device) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device), minor(device)))
      << kKernelReadAheadBytes / kKiB;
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
  const std::optional<FileIdentity> root = read_file_identity(AT_FDCWD, mount_point.c_str());
  if (!root) return make_error(ErrorCode::kIoError, "cannot stat {}: {}", mount_point.string(), std::strerror(errno));
  self->file_system_->set_device(root->device);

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
  raise_kernel_read_ahead(root->device);
  return self;
}

KernelSession::~KernelSession() {
  // An invalidation can wait for a request, so the evictor stops first.
  evictor_ = {};
  is_stopping_ = true;
  for (Receiver& receiver : receivers_) {
    while (!receiver.has_stopped) {
      pthread_kill(receiver.thread.native_handle(), kWakeSignal);
      std::this_thread::sleep_for(1ms);
    }
    receiver.thread.join();
  }
  file_system_.reset();
  if (session_ == nullptr) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

void KernelSession::receive_requests() {
  RequestReceiver receiver(fuse_session_fd(session_), poller_permit_);
  while (!is_stopping_) {
    if (const std::span<std::uint8_t> bytes = receiver.receive_request(); !bytes.empty()) {
      const fuse_buf request{.size = bytes.size(), .mem = bytes.data()};
      is_negotiating = static_cast<const fuse_in_header*>(request.mem)->opcode == FUSE_INIT;
      file_system_->get_background_requests().record_request(bytes);
      fuse_session_process_buf(session_, &request);
    } else if (errno != EINTR && errno != EAGAIN && errno != ENOENT) {
      if (errno != ENODEV) log_error("cannot read from /dev/fuse: {}", std::strerror(errno));
      return;
    }
  }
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
