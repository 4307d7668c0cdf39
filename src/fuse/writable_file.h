#pragma once

#include <mutex>

#include "base/semaphore.h"
#include "fuse/direct_write_guard.h"
#include "fuse/inherited_mappings.h"
#include "fuse/node_table.h"
#include "fuse/process_inspection.h"
#include "fuse/request.h"
#include "fuse/request_barrier.h"
#include "fuse/worker.h"
#include "fuse/writer_history.h"

namespace paldera::mount {

// One open() of a WritableFile, which guards the fields.
struct WriteHandle {
  pid_t opener_id = 0;
  bool can_map = false;
  bool is_written_by_opener = false;
  bool is_closed_by_opener = false;
};

// A file from its first open for writing until the RELEASE of its last handle. It lives on one worker, where its
// operations run one at a time in the order of their arrival. The subclasses store it: DraftFile and LeasedFile.
class WritableFile : public std::enable_shared_from_this<WritableFile> {
 public:
  struct Dependencies {
    NodeTable& nodes;
    RequestBarrier& barrier;
    OperationTracker& publications;  // Of sealed files. Its scopes are dataset paths.
    std::uint64_t mount_id = 0;
    Worker& worker;
    std::function<void(NodeId)> on_completion;  // Called when the node no longer has this file.
  };

  WritableFile(const Dependencies& dependencies, NodeId node_id, FileIdentity identity);
  virtual ~WritableFile() = default;

  // These may be called from any thread. Those with a request reply to it.
  Worker& get_worker() const { return worker_; }
  DirectWriteGuard& get_direct_write_guard() { return direct_write_guard_; }
  bool is_closing();
  // From now on, the reply to each write waits for the writer's status.
  void disable_write_queue();
  // Declines if the file no longer accepts writes.
  std::optional<WriteHandle> add_handle(pid_t thread_id, int open_flags);
  // The file counts as open until the result is destroyed, on any thread. Null if it no longer accepts writes.
  std::shared_ptr<void> keep_open();
  // For a rename or an unlink, before it waits for the lock. It holds that while it waits for paths and lookups, which
  // can wait for the publication. So the site is told that the file is open until the result is destroyed.
  std::shared_ptr<void> begin_name_operation();
  void release_handle(Request request);
  // `thread_id` is 0 for the kernel's write-back of mapped pages.
  void write_data(Request request, WriteHandle& handle, pid_t thread_id, std::uint64_t offset, Buffer data);
  // Calls `before_reply` after the save, also if that has failed.
  void flush_file(Request request, WriteHandle& handle, bool ends_record_lock,
                  const std::function<void()>& before_reply);
  void synchronize_file(Request request);
  // Whether adopt_site_attributes() is due.
  virtual bool has_expired_attributes() const { return false; }
  // `change` has no extended attributes. Returns false, and changes nothing, if that needs change_attributes().
  virtual bool change_basic_attributes(const pb::Attributes& /*change*/) { return false; }

  // The others run on the worker.
  // With `is_released`, the kernel has no handle any more, and may have dropped the RELEASE of a recent close.
  Task<void> abandon_file(std::string reason, bool is_released);
  // Destroys everything that must not outlive the worker's client.
  void stop_file();

  // The methods below require this lock, and those after is_open() that it is true.
  Task<Semaphore::Permit> lock_file() { return operation_mutex_.acquire_permit(); }
  virtual bool is_open() const = 0;
  Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size);
  Task<Status> truncate_file(std::uint64_t size, pid_t thread_id);
  // Makes every change durable.
  virtual Task<Status> save_changes() = 0;
  // Reports what would fail the publication, and keeps other clients from causing that later.
  virtual Task<Status> reserve_name() { return save_changes(); }
  Status change_attributes(const pb::Attributes& change);
  // After `change`. A sealed draft gets its name with its stored attributes if the mount fails, so it must not keep
  // permissions that a call has removed.
  Task<Status> save_sealed_attributes(const pb::Attributes& change);
  const pb::Attributes& get_extended_attributes() const { return extended_attributes_; }
  // After a rename or an unlink of an unpublished file on this mount. The path must be locked.
  virtual Task<Status> update_name_reservation() { co_return Status{}; }
  // Ends the writing if the site's `version` of this staged file shows that another writer has taken it over.
  virtual Task<void> check_lease(std::uint64_t /*version*/) { co_return; }
  // Takes the permissions and extended attributes of the site's `entry`, unless the file has newer ones.
  virtual Task<void> adopt_site_attributes(pb::Entry /*entry*/) { co_return; }
  // No effect while the file has a handle, or is_awaiting_first_open().
  Task<Status> close_unused_file();
  // For a file of mknod(), which has no handle. Closes it after a timeout unless it has been opened for writing.
  // Requires that `creator_thread_id` is still in that call.
  void start_first_open_timeout(pid_t creator_thread_id);

 protected:
  virtual void destroy_writer() = 0;
  virtual Task<Result<Buffer>> load_data(std::uint64_t offset, std::size_t size) = 0;
  virtual Task<Status> store_data(std::uint64_t offset, Buffer data) = 0;
  virtual Task<Status> store_size(std::uint64_t size) = 0;
  virtual Status store_attributes(const pb::Attributes& change) = 0;
  // When the oldest write was stored that a background save has yet to make durable, or kNoDeadline. A file whose
  // store_data() waits for such saves need not report them.
  virtual TimePoint find_oldest_unsaved_time() { return kNoDeadline; }
  // Whether a close that cannot be the last must save the file.
  virtual bool has_content() const { return true; }
  // For a close that may be the last: as reserve_name(), and seals the draft. `is_interrupted` fails the publication.
  virtual Task<Status> seal_file(DraftSeal seal, bool is_interrupted) = 0;
  // Prepares the publication of a file that may be incomplete. Returns false if it must be recovered instead.
  virtual bool prepare_doubtful_publication(WriterOutcome /*outcome*/) { return false; }
  // Both end with complete_file(), except that a failed publication is followed by a recovery.
  virtual Task<Status> publish_file() = 0;
  // `keeps_name`: a close has succeeded, and the bytes have not changed since.
  virtual Task<void> recover_file(std::string reason, bool keeps_name) = 0;

  NodeState get_node() const { return nodes_.get_node(node_id_); }
  std::pair<NodeState, std::vector<NodeState>> get_node_and_ancestors() const {
    return nodes_.get_node_and_ancestors(node_id_);
  }
  const NodeTable& get_node_table() const { return nodes_; }
  void adopt_permissions(const pb::Entry& entry);
  // By 1 ns, so that a stat() before the publication, which has a later time, need not wait for it.
  void advance_directory_times();
  // See NodeTable::replace_removed_parent().
  void replace_removed_parent(NodeId parent_id, const pb::Entry& directory);
  // Returns false, and changes nothing, if the file no longer accepts writes.
  bool change_node_attributes(const pb::Attributes& change);
  // The same, and also if the change needs save_sealed_attributes().
  bool change_unsealed_attributes(const pb::Attributes& change);
  bool take_unsaved_attributes_flag();
  void complete_file(const std::optional<pb::Entry>& published);

  pb::Attributes extended_attributes_;
  Status final_status_;  // The first failure of a write or of the close, which every later call returns.

 private:
  // A process that can end without another FLUSH, or whose exit code could not be read during its FLUSH.
  struct WatchedProcess {
    std::shared_ptr<const ProcessWatch> watch;
    std::optional<FileHolder> exited_holder;  // Set in the second case.
    std::uint64_t mapping_serial = 0;         // Of the last FLUSH that found its mapping, or 0.
  };
  // The sender of a FLUSH.
  struct Closer {
    pid_t thread_id = 0;
    std::optional<ThreadStatus> status;
    FileHolder holder;
    bool is_writer = false;    // It has opened or changed the file, or is unknown.
    bool may_be_last = false;  // No later FLUSH of the handle is certain.
  };
  // Shared with the threads that receive requests.
  struct SharedState {
    std::map<pid_t, bool> writers;                          // By process id: whether it has sent a FLUSH.
    bool may_be_mapped = false;                             // It was opened for reading and writing.
    pid_t last_id_before_mapping = 0;                       // See read_last_process_id().
    std::shared_ptr<InheritedMappings> inherited_mappings;  // Set once a mapping has outlasted a descriptor.
    WriterHistory history;
    std::map<pid_t, WatchedProcess> watched_processes;
    std::uint64_t last_mapping_serial = 0;
    pid_t last_writing_thread_id = 0;
    pid_t last_writing_process_id = 0;
    bool is_last_writer_ring_worker = false;
    std::size_t handle_count = 0;
    std::size_t name_operation_count = 0;  // Of those that began before the last RELEASE.
    std::size_t pending_write_count = 0;
    TimePoint oldest_unsaved_time = kNoDeadline;  // Every write that arrived before it is durable.
    std::uint64_t last_write_end_offset = 0;
    // The last one of `publications_` that began before the last FLUSH. Unset unless that FLUSH has sealed all changes.
    std::optional<std::uint64_t> preceding_publication;
    std::uint64_t change_count = 0;     // Of writes and truncations.
    Deadline unlocking_close_deadline;  // Until then a close that has ended locks may be about to queue a RELEASE.
    bool has_unsaved_attributes = false;
    bool has_begun_seal = false;
    bool is_unused_node = false;  // A file of mknod() without a write or a FLUSH, until close_unopened_file().
    bool is_closing = false;
    bool has_failed = false;
    bool queues_writes = true;

    void record_content_change() {
      ++change_count;
      preceding_publication.reset();
    }
  };

  // Requires mutex_. Returns the process of the thread, or 0.
  pid_t add_writer(pid_t thread_id);
  // Requires mutex_.
  WatchedProcess& watch_process(pid_t process_id);
  Task<Status> apply_write(std::uint64_t offset, Buffer data, TimePoint arrival_time);
  // Waits for the site if earlier writes have been unsaved for too long.
  Task<Status> limit_unsaved_time(TimePoint arrival_time);
  void refuse_write(const Request& request, pid_t thread_id, const Status& status);
  // Requires mutex_.
  void record_attribute_change(const pb::Attributes& change);
  Task<Status> handle_flush(Closer closer, std::uint64_t preceding_publication);
  // Records whether a signal has caused the FLUSH, or the closer keeps a mapping.
  Task<void> inspect_closer(Closer closer);
  // Ends the watches of running processes that no longer have the file mapped.
  Task<void> end_unneeded_watches();
  // Requires mutex_. The process has the file mapped after a close.
  void watch_descendants(pid_t process_id);
  Task<void> check_inherited_mappings();
  // See DraftSeal::is_file_open.
  Task<bool> has_handle_after_barrier();
  Task<void> wait_for_publications(std::uint64_t last_serial);
  void restart_release_timer();
  WriterVerdict get_verdict();
  bool is_sealed();
  // Whether only the site can delay the publication.
  bool is_released();
  Task<Status> close_file();
  // Ends the wait of start_first_open_timeout(). The file is complete only if its creator has exited normally.
  Task<void> close_unopened_file();
  // Whether this is a file of mknod() that still has a name and has not been opened for writing.
  bool is_awaiting_first_open();
  // An error after WriterHistory::record_failed_inspection().
  Status check_inspections();
  Task<void> check_watched_processes();

  NodeTable& nodes_;
  RequestBarrier& barrier_;
  OperationTracker& publications_;
  const std::uint64_t mount_id_;
  Worker& worker_;
  const std::function<void(NodeId)> on_completion_;
  const NodeId node_id_;
  const FileIdentity identity_;

  std::mutex mutex_;
  SharedState shared_;
  DirectWriteGuard direct_write_guard_;

  Semaphore operation_mutex_{1};
  bool is_truncated_ = false;
  int release_tick_count_ = 0;  // Positive while the RELEASE of the last close may be on its way.
  std::string dataset_path_;    // Set by the first FLUSH, under mutex_.
  std::shared_ptr<const ProcessWatch> creator_watch_;  // Set by start_first_open_timeout().
  TaskGroup polling_tasks_;
};

}  // namespace paldera::mount
