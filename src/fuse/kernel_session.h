#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <thread>

#include "fuse/file_system.h"
#include "fuse/request_receiver.h"

namespace paldera::mount {

// The mounted connection to the kernel, and the threads that receive its requests.
class KernelSession {
 public:
  // `kernel_options` are mount options such as "ro". `on_disconnect` is called, on any thread, after an unmount.
  static Result<std::unique_ptr<KernelSession>> start(std::unique_ptr<FileSystem> file_system,
                                                      const std::filesystem::path& mount_point,
                                                      const std::vector<std::string>& kernel_options,
                                                      std::size_t receiver_count, std::function<void()> on_disconnect);
  // Stops receiving, lets the file system finish its work, and unmounts if it is still mounted.
  ~KernelSession();

 private:
  struct Receiver {
    std::thread thread;
    std::atomic<bool> has_stopped = false;
  };

  explicit KernelSession(std::unique_ptr<FileSystem> file_system) : file_system_(std::move(file_system)) {}

  void receive_requests();
  // Returns 0, or the error number of the read.
  int dispatch_request(RequestReceiver& receiver);
  bool has_backing_device() const;
  // At the disconnection. Records whether it precedes the end of the superblock, so that files may be open.
  void check_forced_disconnection();
  // After a disconnection. False if that was an abort, which leaves files open.
  bool wait_for_superblock_end() const;
  void run_eviction(const std::stop_token& stop_token);
  bool prune_nodes(const std::vector<NodeName>& nodes) const;

  std::unique_ptr<FileSystem> file_system_;
  fuse_session* session_ = nullptr;
  std::atomic<bool> is_stopping_ = false;
  dev_t device_ = 0;
  std::atomic<bool> is_disconnection_forced_ = false;
  // The mount's directory in sysfs, which exists for as long as its superblock.
  std::string backing_device_path_;
  std::optional<FileIdentity> backing_device_;
  std::atomic<bool> poller_permit_ = false;
  std::list<Receiver> receivers_;
  std::jthread evictor_;
};

}  // namespace paldera::mount
