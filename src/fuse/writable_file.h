#pragma once

#include <mutex>

#include "base/semaphore.h"
#include "fuse/close_detection.h"
#include "fuse/inherited_mappings.h"
#include "fuse/path_locks.h"
#include "fuse/request.h"
#include "fuse/worker.h"
#include "fuse/writer_history.h"

namespace paldera::mount {

// One open() of a WritableFile, which guards the fields.
struct WriteHandle {
  pid_t opener_id = 0;
  bool can_map = false;
  bool is_written_by_opener = false;
  bool is_flushed = false;
  // Of the opener, if it has used an io_uring. The file may then have no descriptor, and gets no FLUSH.
  std::shared_ptr<const ProcessWatch> ring_watch;
};

// A file from its first open for writing until its last close. It lives on one worker, where its operations run one at
// a time in the order of their arrival. The subclasses store it: DraftFile and LeasedFile.
class WritableFile : public std::enable_shared_from_this<WritableFile> {
 public:
  struct Dependencies {
    NodeTable& nodes;
    PathLocks& path_locks;
    DescriptorCache& descriptors;
    SocketPeers& socket_peers;
    Worker& worker;
    std::function<void(NodeId)> on_completion;  // Called when the node no longer has this file.
  };

  WritableFile(const Dependencies& dependencies, NodeId node_id, FileIdentity identity);
  virtual ~WritableFile() = default;

  // These may be called from any thread. Those with a request reply to it.
  Worker& get_worker() const { return worker_; }
  bool is_closing();
  // From now on, the reply to each write waits for the writer's status.
  void disable_write_queue();
  void set_creator_peers(std::shared_ptr<PeerSnapshot> peers);
  // Declines if the file no longer accepts writes.
  std::optional<WriteHandle> add_handle(pid_t thread_id, int open_flags);
  // The file counts as open until the result is destroyed, on any thread. Null if it no longer accepts writes.
  std::shared_ptr<void> keep_open();
  void release_handle(Request request, const WriteHandle& handle);
  // `thread_id` is 0 for the kernel's write-back of mapped pages.
  void write_data(Request request, WriteHandle& handle, pid_t thread_id, std::uint64_t offset, Buffer data);
  // Calls `before_reply` after the save or the publication, also if that has failed.
  void flush_file(Request request, WriteHandle& handle, DescriptorTableId table_id,
                  const std::function<void()>& before_reply);
  void synchronize_file(Request request);
  // Whether adopt_site_attributes() is due.
  virtual bool has_expired_attributes() const { return false; }
  // `change` has no extended attributes. Returns false, and changes nothing, if that needs change_attributes().
  virtual bool change_basic_attributes(const pb::Attributes& /*change*/) { return false; }

  // The others run on the worker.
  Task<void> abandon_file(std::string reason);
  // Destroys everything that must not outlive the worker's client.
  void stop_file();

  // The methods below require this lock, and those after is_open() that it is true.
  Task<Semaphore::Permit> lock_file() { return operation_mutex_.acquire_permit(); }
  virtual bool is_open() const = 0;
  virtual Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size) = 0;
  Task<Status> truncate_file(std::uint64_t size, pid_t thread_id);
  // Makes every change durable.
  virtual Task<Status> save_changes() = 0;
  // As save_changes(), for a writer's close that is not the last. No later call may report a failed publication.
  virtual Task<Status> save_for_later_publication() { return save_changes(); }
  Status change_attributes(const pb::Attributes& change);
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
  virtual Task<Status> store_data(std::uint64_t offset, Buffer data) = 0;
  virtual Task<Status> store_size(std::uint64_t size) = 0;
  virtual Status store_attributes(const pb::Attributes& change) = 0;
  // When the oldest write was stored that a background save has yet to make durable, or kNoDeadline. A file whose
  // store_data() waits for such saves need not report them.
  virtual TimePoint find_oldest_unsaved_time() { return kNoDeadline; }
  // Whether every close that is not the last must save the file.
  virtual bool has_content() const { return true; }
  // Prepares the publication of a file that may be incomplete. Returns false if it must be recovered instead.
  virtual bool prepare_doubtful_publication(WriterOutcome /*outcome*/) { return false; }
  // Both end with complete_file(), except that a failed publication is followed by a recovery.
  virtual Task<Status> publish_file() = 0;
  virtual Task<void> recover_file(std::string reason) = 0;

  NodeState get_node() const { return nodes_.get_node(node_id_); }
  std::pair<NodeState, std::vector<NodeState>> get_node_and_ancestors() const {
    return nodes_.get_node_and_ancestors(node_id_);
  }
  const NodeTable& get_node_table() const { return nodes_; }
  Task<PathLocks::Lock> lock_path() { return path_locks_.lock_shared(worker_.get_loop(), {node_id_}); }
  void adopt_permissions(const pb::Entry& entry);
  // See NodeTable::replace_removed_parent().
  void replace_removed_parent(NodeId parent_id, const pb::Entry& directory);
  // Returns false, and changes nothing, if the file no longer accepts writes.
  bool change_node_attributes(const pb::Attributes& change);
  bool take_unsaved_attributes_flag();
  void complete_file(const std::optional<pb::Entry>& published);

  pb::Attributes extended_attributes_;
  Status final_status_;  // What FLUSH returns once the file is no longer open.

 private:
  // A process that can end without another FLUSH, or whose exit code could not be read during its FLUSH.
  struct WatchedProcess {
    std::shared_ptr<const ProcessWatch> watch;
    std::optional<FileHolder> exited_holder;  // Set in the second case.
    std::uint64_t serial_number = 0;          // Of the last FLUSH that found its mapping.
  };
  // Shared with the threads that receive requests.
  struct SharedState {
    FileUsers users;
    WriterHistory history;
    std::map<pid_t, WatchedProcess> watched_processes;
    std::uint64_t last_watch_serial_number = 0;
    pid_t last_writing_thread_id = 0;
    pid_t last_writing_process_id = 0;
    bool is_last_writer_ring_worker = false;
    std::size_t handle_count = 0;
    // Such a handle is open, also while its descriptor is not yet in /proc.
    std::size_t unflushed_handle_count = 0;
    std::size_t pending_write_count = 0;
    TimePoint oldest_unsaved_time = kNoDeadline;  // Every write that arrived before it is durable.
    std::uint64_t last_write_end_offset = 0;
    std::uint64_t change_count = 0;  // Of opens and closes, each of which outdates a running inspection.
    bool has_unsaved_attributes = false;
    bool is_closing = false;
    bool has_failed = false;
    bool queues_writes = true;
  };

  // Requires mutex_. Returns the process of the thread, or 0.
  pid_t add_writer(pid_t thread_id);
  FileUsers get_users();
  Task<Status> apply_write(std::uint64_t offset, Buffer data, TimePoint arrival_time);
  // Waits for the site if earlier writes have been unsaved for too long.
  Task<Status> limit_unsaved_time(TimePoint arrival_time);
  void refuse_write(const Request& request, pid_t thread_id, const Status& status);
  // Requires mutex_.
  void record_attribute_change(const pb::Attributes& change);
  Task<Status> handle_flush(std::optional<Closer> closer, bool is_evidently_last, FileHolder holder,
                            std::uint64_t change_count);
  void record_verdict(const CloseVerdict& verdict, const FileHolder& holder);
  // Ends the watches of running processes that no longer have the file mapped, or registered with an io_uring.
  Task<void> end_unneeded_watches();
  bool begin_closing(std::uint64_t change_count);
  Task<Status> close_file();
  // Ends the wait of start_first_open_timeout(). The file is complete only if its creator has exited normally.
  Task<void> close_unopened_file();
  // Whether this is a file of mknod() that still has a name and has not been opened for writing.
  bool is_awaiting_first_open();
  // An error after WriterHistory::record_failed_inspection().
  Status check_inspections();
  Task<void> check_watched_processes();
  Task<void> poll_inherited_mappings();
  Task<void> check_inherited_mappings(bool finds_new_mappers);

  NodeTable& nodes_;
  PathLocks& path_locks_;
  DescriptorCache& descriptors_;
  SocketPeers& socket_peers_;
  Worker& worker_;
  const std::function<void(NodeId)> on_completion_;
  const NodeId node_id_;

  std::mutex mutex_;
  SharedState shared_;

  Semaphore operation_mutex_{1};
  bool is_truncated_ = false;
  // Set once a mapping has outlasted a descriptor, under mutex_.
  std::shared_ptr<InheritedMappings> inherited_mappings_;
  std::shared_ptr<const ProcessWatch> creator_watch_;  // Set by start_first_open_timeout().
  TaskGroup polling_tasks_;
};

// For a thread that is about to create a file, before any lock is taken. Null if it has no connected socket or a large
// descriptor table.
Task<std::shared_ptr<PeerSnapshot>> inspect_creator_peers(Worker& worker, SocketPeers& peers, pid_t thread_id);

}  // namespace paldera::mount
