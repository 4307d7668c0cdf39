#pragma once

#include <mutex>

#include "base/semaphore.h"
#include "fuse/close_detection.h"
#include "fuse/node_table.h"
#include "fuse/request.h"
#include "fuse/worker.h"
#include "fuse/writer_history.h"

namespace paldera::mount {

// A file from its creation until it is published, recovered or discarded. It lives on one worker, where its operations
// run one at a time in the order of their arrival.
class WritableFile : public std::enable_shared_from_this<WritableFile> {
 public:
  WritableFile(NodeTable& nodes, DescriptorCache& descriptors, Worker& worker, NodeId node_id, FileIdentity identity,
               std::unique_ptr<FileWriter> writer);

  // These may be called from any thread. Those with a request reply to it.
  Worker& get_worker() const { return worker_; }
  // Returns false if the file no longer accepts writes.
  bool add_handle(pid_t thread_id, int open_flags);
  void release_handle(Request request);
  // `thread_id` is 0 for the kernel's write-back of mapped pages.
  void write_data(Request request, pid_t thread_id, std::uint64_t offset, Buffer data);
  void flush_file(Request request, DescriptorTableId table_id);
  // `change` has no extended attributes. Returns false, and changes nothing, if the file no longer accepts writes.
  bool change_basic_attributes(const pb::Attributes& change);

  // The others run on the worker.
  // Whether the thread may see the name of the file. Waits for a publication that has begun.
  Task<bool> is_visible_to(pid_t thread_id);
  Task<void> abandon_file(std::string reason);
  void destroy_writer() { writer_.reset(); }

  // The methods below require this lock, and those after is_open() that it is true.
  Task<Semaphore::Permit> lock_file() { return operation_mutex_.acquire_permit(); }
  bool is_open() const { return writer_ != nullptr; }
  Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size) { return writer_->read_data(offset, size); }
  Task<Status> truncate_file(std::uint64_t size);
  Task<Status> save_draft();
  Status change_attributes(const pb::Attributes& change);
  const pb::Attributes& get_extended_attributes() const { return extended_attributes_; }

 private:
  // Shared with the threads that receive requests.
  struct SharedState {
    FileUsers users;
    WriterHistory history;
    pid_t last_writing_thread_id = 0;
    pid_t last_writing_process_id = 0;
    std::size_t handle_count = 0;
    std::size_t pending_write_count = 0;
    std::uint64_t last_write_end_offset = 0;
    std::uint64_t change_count = 0;  // Of opens and closes, each of which outdates a running inspection.
    bool has_unsaved_attributes = false;
    bool is_closing = false;
    bool has_failed = false;
  };

  // Requires mutex_. Returns the process of the thread, or 0.
  pid_t add_writer(pid_t thread_id);
  FileUsers get_users();
  Task<Status> apply_write(std::uint64_t offset, Buffer data);
  void refuse_write(const Request& request, pid_t thread_id, const Status& status);
  // Requires mutex_.
  void record_attribute_change(const pb::Attributes& change);
  Task<Status> handle_flush(std::optional<Closer> closer, bool is_evidently_last, std::uint64_t change_count);
  void record_verdict(const CloseVerdict& verdict, pid_t closer_process_id);
  void record_kill(pid_t process_id);
  bool begin_closing(std::uint64_t change_count);
  Task<Status> close_file();
  Task<void> check_watched_processes();
  Status prepare_commit();
  Task<Status> publish_file();
  Task<void> recover_file(std::string reason);
  void complete_file(const std::optional<NodeAttributes>& published);

  NodeTable& nodes_;
  DescriptorCache& descriptors_;
  Worker& worker_;
  const NodeId node_id_;

  std::mutex mutex_;
  SharedState shared_;

  Semaphore operation_mutex_{1};
  std::unique_ptr<FileWriter> writer_;
  pb::Attributes extended_attributes_;
  bool is_written_ = false;
  bool is_saved_ = false;  // The draft has every change of the bytes.
  bool has_draft_ = false;
  std::vector<std::shared_ptr<const ProcessWatch>> watches_;
  Status final_status_;  // What FLUSH returns once the file is no longer open.
};

}  // namespace paldera::mount
