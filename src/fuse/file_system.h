#pragma once

#include <sys/statvfs.h>

#include <array>

#include "fuse/expected_entries.h"
#include "fuse/failed_renames.h"
#include "fuse/file_handle.h"
#include "fuse/leaf_lookups.h"
#include "fuse/mover_table.h"
#include "fuse/page_invalidator.h"
#include "fuse/path_locks.h"
#include "fuse/recent_listings.h"
#include "fuse/repeated_opens.h"
#include "fuse/scan_table.h"
#include "io/monotonic_time.h"

namespace paldera::mount {

// Ends the message of each refusal that a staging dataset would not make.
inline constexpr std::string_view kStagingHint = "a dataset that is created with `paldera stage` allows that";

struct FileSystemOptions {
  Ownership root_owner;
  InheritanceOptions inheritance;
  std::size_t node_limit = 0;
  std::uint64_t max_read_ahead_bytes = 0;
  std::uint64_t min_direct_file_bytes = 0;  // The first pass over a file of this size bypasses the page cache.
  // Permits the file handles that an NFS server needs. Only for a read-only mount: such a server opens and closes a
  // file independently of its client, so no close says that the file is complete.
  bool is_exportable = false;
};

// The FUSE operations. They are called on any thread and never block it: each replies at once or from a worker.
// The definitions are in name_operations.cpp, file_operations.cpp, staged_operations.cpp, staged_appends.cpp,
// hard_links.cpp, move_operations.cpp, staged_reopening.cpp, truncation_barrier.cpp, lock_operations.cpp,
// directory_operations.cpp, scan_operations.cpp and attribute_operations.cpp.
class FileSystem {
 public:
  // `owner` is the loop of the thread that destroys this object.
  FileSystem(EventLoop& owner, std::vector<std::unique_ptr<Worker>> workers, const FileSystemOptions& options);
  // No operation may be called any more.
  ~FileSystem();

  bool is_exportable() const { return is_exportable_; }
  NodeTable& get_nodes() { return nodes_; }
  RequestBarrier& get_barrier() { return barrier_; }
  PageInvalidator& get_page_invalidator() { return *page_invalidator_; }
  // The st_dev of the mount. It must be set before the first operation.
  void set_device(dev_t device) { device_ = device; }
  // After an unmount has ended every handle. The kernel drops the RELEASE requests that are still queued then.
  void record_unmount() { are_files_released_ = true; }
  void set_coherent_direct_io(bool is_coherent) { has_coherent_direct_io_ = is_coherent; }
  // Whether the kernel permits is_reading_call().
  void set_lookup_inspection(bool is_permitted) { can_inspect_lookups_ = is_permitted; }

  void look_up_name(Request request, NodeId parent_id, std::string name);
  void make_directory(Request request, NodeId parent_id, std::string name, mode_t mode);
  void make_symlink(Request request, NodeId parent_id, std::string name, std::string target);
  void make_hard_link(Request request, NodeId id, NodeId parent_id, std::string name);
  void read_symlink(Request request, NodeId id);
  void remove_file(Request request, NodeId parent_id, std::string name);
  void remove_directory(Request request, NodeId parent_id, std::string name);
  void rename_entry(Request request, NodeId parent_id, std::string name, NodeId new_parent_id, std::string new_name,
                    unsigned flags);
  void refuse_name(Request request, NodeId parent_id, std::string_view name, std::string_view reason);

  void create_file(Request request, NodeId parent_id, std::string name, mode_t mode, fuse_file_info info);
  void make_empty_file(Request request, NodeId parent_id, std::string name, mode_t mode);
  void open_file(Request request, NodeId id, fuse_file_info info);
  void read_data(Request request, NodeId id, const fuse_file_info& info, std::uint64_t offset, std::size_t size);
  void write_data(Request request, const fuse_file_info& info, std::uint64_t offset, Buffer data);
  void allocate_range(Request request, NodeId id, int mode, std::uint64_t end_offset);
  void flush_file(Request request, const fuse_file_info& info);
  void synchronize_file(Request request, NodeId id, const fuse_file_info& info);
  void release_file(Request request, const fuse_file_info& info);

  void test_lock(Request request, const fuse_file_info& info, struct flock range);
  void change_lock(Request request, const fuse_file_info& info, const struct flock& range, bool is_flock,
                   bool may_block);

  void open_directory(Request request, NodeId id, fuse_file_info info);
  void read_directory(Request request, NodeId id, const fuse_file_info& info, std::uint64_t offset, std::size_t size,
                      bool includes_attributes);
  void release_directory(Request request, const fuse_file_info& info);

  void get_attributes(Request request, NodeId id);
  // `handle` is that of an ftruncate(), or null.
  void set_attributes(Request request, NodeId id, const struct stat& values, int field_mask, FileHandle* handle);
  void get_extended_attribute(Request request, NodeId id, std::string name, std::size_t size);
  void list_extended_attributes(Request request, NodeId id, std::size_t size);
  // Without a value, removes the attribute.
  void set_extended_attribute(Request request, NodeId id, std::string name, std::optional<std::string> value,
                              int flags);
  void get_usage(Request request, NodeId id);

 private:
  // Runs on a worker. `node.file` is set only if the file is still open, and is then locked.
  using NodeOperation = std::function<Task<void>(Worker& worker, NodeState node)>;

  // kExpired: the node is outdated. `successor_id` is then 0, or the node that has got the lease of its name instead.
  using LeaseFailureHandler = std::function<void(Status status, NodeId successor_id)>;

  // What a call does if the site refuses the lease of a staged file because the key has no read grant.
  enum class ReadGrantFallback {
    kNone,
    kTruncate,         // Takes a lease that empties the file.
    kAwaitTruncation,  // In format 5, takes a lease that permits only that.
    kSkipLease,        // Runs the operation without `node.file`.
  };

  // A name that a lookup has just found free and creatable. The kernel looks a name up before it creates it.
  struct FreeName {
    NodeId parent_id = 0;
    std::string path;
    TimePoint time;
    bool is_staging = false;
  };

  Worker& get_next_worker() { return *workers_[next_worker_index_++ % workers_.size()]; }
  void post_node_operation(NodeId id, NodeOperation operation, bool changes_name = false);
  // The operation gets the node of the name, whose `path` may be that of another hard link. If there is none, this
  // replies ESTALE, after which the kernel looks the name up again.
  void post_child_operation(Request request, NodeId parent_id, std::string_view name, NodeOperation operation);
  void post_retained_operation(NodeId id, NodeOperation operation);
  Task<PathLocks::Lock> lock_path(Worker& worker, NodeId id, std::string name = {});
  WritableFile::Dependencies make_file_dependencies(Worker& worker);
  std::string get_child_path(NodeId parent_id, std::string_view name) const;
  bool has_unpublished_file(NodeId parent_id, std::string_view name) const;
  NodeAttributes make_new_attributes(const Request& request, NodeId parent_id, mode_t mode) const;
  // The present entry of a node that is not an open file. kExpired if its name now belongs to another entry. A staged
  // file is found by its id, and the result can be a newer version than the node's.
  Task<Result<pb::Entry>> fetch_entry(Worker& worker, const NodeState& node);
  // The same for any node but a staged file. The path must be locked.
  Task<Result<pb::Entry>> fetch_named_entry(Worker& worker, const NodeState& node);
  // Renews what the entries of a directory inherit. The kernel does not look up the ancestors of a working directory or
  // a descriptor. The path must be locked.
  Task<Status> refresh_inherited_attributes(Worker& worker, NodeId directory_id);
  // The same for the directory of a node, whose path must not be locked.
  Task<Status> refresh_parent_attributes(Worker& worker, NodeId id);
  Task<void> refresh_root(Worker& worker);
  // Lets a locked, open file take the permissions and extended attributes that other hosts have set.
  Task<void> refresh_open_file(Worker& worker, const NodeState& node);
  // Calls `change` with the node's path, which must be locked. If that of a staged file is stale, calls it again with
  // another name of the file. If it has none, the call fails, and `unlinked_entry` gets the site's entry.
  Task<Result<pb::Entry>> change_entry(Worker& worker, const NodeState& node,
                                       std::function<Task<Result<pb::Entry>>(std::string path)> change,
                                       std::optional<pb::Entry>* unlinked_entry = nullptr);
  Task<Status> change_attributes(Worker& worker, const NodeState& node, pb::Attributes change);
  Task<Result<pb::Attributes>> fetch_extended_attributes(Worker& worker, const NodeState& node);
  Task<Result<std::optional<std::string>>> fetch_extended_value(Worker& worker, const NodeState& node,
                                                                std::string_view name);

  // The RELEASE of every close that has returned before the request must be dispatched.
  void look_up_after_releases(Request request, NodeId parent_id, std::string name);
  Task<void> look_up_at_site(Worker& worker, Request request, NodeId parent_id, std::string name);
  // The path must be locked.
  Task<Result<NameState>> look_up_child(Worker& worker, NodeId parent_id, std::string name);
  // For each lookup at the site, whose result is `entry`. Whether the thread is in a rename whose source has been
  // renamed to `entry` since its lookup.
  Task<Result<bool>> is_overtaken_rename(Worker& worker, pid_t thread_id, const std::optional<pb::Entry>& entry);
  // Counts one lookup of the node that `on_binding` gets.
  void bind_found_entry(NodeId parent_id, std::string name, pb::Entry entry, NodeAttributes attributes, TimePoint time,
                        std::function<void(const NodeState&)> on_binding);
  void make_entry(Request request, NodeId parent_id, std::string name,
                  std::function<pb::Mutation(std::string path)> make_mutation);
  // These two require the locks of the paths.
  Task<Result<pb::Entry>> link_entry(Worker& worker, std::string old_path, NodeAttributes attributes,
                                     NodeId old_parent_id, PathReference target);
  // Links the file that has replaced `node` at its path. kExpired unless the kernel's checks of `node` hold for it too.
  Task<Result<pb::Entry>> link_replacement(Worker& worker, const NodeState& node, uid_t user_id, PathReference target);
  // Removes or renames the entry that `node` has at `source`. The paths must be locked.
  Task<Result<pb::Entry>> vacate_name(Worker& worker, uid_t user_id, pb::Mutation mutation, const NodeState& node,
                                      PathReference source, std::optional<PathReference> target);
  // Looks the locked name up, and adds its state to `entries`. kExpired unless it is free or a staged leaf of
  // `owner_id`.
  Task<Status> expect_entry_of_owner(Worker& worker, PathReference reference, std::optional<uid_t> owner_id,
                                     ExpectedEntries& entries);
  Task<Status> rename_stored_entry(Worker& worker, uid_t user_id, const NodeState& node, PathReference source,
                                   PathReference target, bool keeps_target);
  Task<Status> rename_open_file(Worker& worker, const NodeState& node, PathReference source, PathReference target);
  // For remove_file() and remove_directory(). The path must be locked.
  Task<Status> remove_entry(Worker& worker, const fuse_ctx& caller, const NodeState& node, PathReference reference,
                            pb::Mutation mutation);

  // For a lookup that has found no entry at `path`. The kernel may fail a rename after it, without another request.
  Task<void> record_missing_target(Worker& worker, pid_t thread_id, std::string path);
  // Returns the reply to the rename of `node` from `path` to `new_path`, whose result is `status`.
  Task<Status> record_rename_result(Worker& worker, pid_t thread_id, const NodeState& node, std::string path,
                                    std::string new_path, Status status);
  // Also ends a move for which the thread has listed the source, but made no target.
  void end_failed_rename(pid_t thread_id);
  // No effect unless `path` is a source of the thread's process.
  void end_move(pid_t thread_id, std::string_view path);
  // Fails if a copy of the file or directory would pass for a complete one.
  Task<Status> check_movable(Worker& worker, const NodeState& node);
  // Makes the thread's process a mover of `node` at `path`, unless check_movable() fails.
  Task<Status> begin_move(Worker& worker, pid_t thread_id, const NodeState& node, std::string path);
  // Fails if the thread's process is moving the file or directory, and its copy would pass for a complete one.
  Task<Status> check_mover_open(Worker& worker, pid_t thread_id, const NodeState& node);
  // As remove_entry(), but only a closed version that the mover has copied.
  Task<Status> remove_moved_entry(Worker& worker, MoveSource& source, const NodeState& node, PathReference reference,
                                  pb::Mutation mutation);

  void record_free_name(FreeName name);
  // Returns whether the name lies in a staging dataset. kAlreadyExists if it is taken. The path must be locked.
  Task<Result<bool>> check_creation(Worker& worker, NodeId parent_id, std::string name);
  Worker& choose_writing_worker(NodeId parent_id) const;
  // These four count one lookup of the node.
  Task<Result<NodeState>> create_new_file(Worker& worker, NodeId parent_id, std::string name,
                                          NodeAttributes attributes);
  Task<Result<NodeState>> create_draft_file(Worker& worker, NodeId parent_id, std::string name,
                                            NodeAttributes attributes);
  Task<Result<NodeState>> create_staged_file(Worker& worker, NodeId parent_id, std::string name,
                                             NodeAttributes attributes);
  // For a create that has found its name taken. Unset if it should be tried again. kAlreadyExists unless it has a
  // staged file for which the caller's permissions are evident.
  Task<Result<std::optional<NodeState>>> open_existing_file(Worker& worker, Request request, NodeId parent_id,
                                                            std::string name, int open_flags);
  // Replies only if it fails, and returns whether it succeeded.
  Task<bool> resize_file(Worker& worker, Request request, const NodeState& node, std::uint64_t size);
  // Calls `reply`, and ends the node's truncation once the kernel has applied that.
  void reply_to_truncation(Worker& worker, NodeId id, pid_t thread_id, const std::function<void()>& reply);
  // For a node that `is_truncating`.
  void defer_read(std::function<void()> read);
  void open_for_writing(Request request, NodeId id, fuse_file_info info);
  // Fills in `info` for the reply.
  FileHandle& create_handle(Worker& worker, fuse_file_info& info, const NodeState& node);
  void create_write_handle(fuse_file_info& info, const NodeState& node, const WriteHandle& write_handle);
  // For a truncation, which completes `handle` or else the thread's last deferred open of the node. Returns as
  // FileHandle::complete_deferred_open().
  bool complete_truncating_open(const NodeState& node, FileHandle* handle, pid_t thread_id);
  void unregister_deferred_open(FileHandle& handle);
  void write_without_lease(Request request, FileHandle& handle, pid_t thread_id, std::uint64_t offset, Buffer data);
  void open_for_reading(Worker& worker, Request request, const NodeState& node, fuse_file_info info);
  Task<void> open_closed_file(Worker& worker, Request request, NodeState node, fuse_file_info info);
  void read_open_file(Request request, NodeId id, FileHandle& handle, std::uint64_t offset, std::size_t size);

  // `listing` is the first page, requested at `time`, when the directory had `removal_count`.
  void begin_scan(Worker& worker, NodeId directory_id, const pb::ListDirectory::Response& listing,
                  std::uint64_t removal_count, TimePoint time);
  // For every open that only reads.
  void advance_scan(const NodeState& node);
  Task<Result<ScanPage>> fetch_scan_page(Worker& worker, NodeId directory_id, std::string start_after);
  // For every lookup. Returns false, and sends no reply, if the site must answer it.
  bool reply_prefetched_entry(const Request& request, NodeId parent_id, const std::string& name);
  // For a read at offset 0 of the node, whose closed file is `file`.
  void prefetch_scanned_files(NodeId id, const StoredFile& file);

  // Polls `is_complete` for as long as the RELEASE of a closed handle can take to arrive. Calls `on_timeout` otherwise.
  void start_release_wait(std::function<bool()> is_complete, std::function<void()> on_timeout);
  Worker& get_claiming_worker(const LockedFileId& file) { return *workers_[file.inode_number % workers_.size()]; }
  // Replies to a request that has got an exclusive flock() on this mount, once that excludes other mounts too.
  // `is_leased`: the handle has the write lease of a staged file.
  void claim_lock(Request request, LockedFileId file, FileLock lock, bool may_block, bool is_leased);
  // Calls `on_completion` when the claim has ended, unless another process has the lock by then.
  void release_lock_claim(LockedFileId file, std::function<void()> on_completion);
  void interrupt_lock_request(LockTable::WaiterId id);
  // For a blocking request of a record lock that has begun to wait.
  void start_deadlock_detection(LockTable::WaiterId id, pid_t thread_id);
  void end_locks_at_close(pid_t thread_id, const fuse_file_info& info);
  void end_locks_at_release(const fuse_file_info& info);
  // Cancels the read-ahead that may delay a RELEASE which ends locks of `file`.
  void start_read_ahead_cancellation(const LockedFileId& file, bool requires_waiter = true);

  // As post_node_operation(), but first opens a closed staged file for writing, and replies if that fails. The
  // operation must add a handle or call close_unused_file().
  void post_writing_operation(Request request, NodeId id, ReadGrantFallback fallback, NodeOperation operation);
  void post_leased_operation(NodeId id, ReadGrantFallback fallback, NodeOperation operation,
                             LeaseFailureHandler on_failure);
  Task<void> reopen_staged_file(Worker& worker, NodeState node, ReadGrantFallback fallback, NodeOperation operation,
                                LeaseFailureHandler on_failure);
  // Replies ESTALE to an open for writing, and prepares for the kernel's repetition of it.
  void request_repeated_open(Request request);
  // Replies to a lookup of that repetition. The caller has counted one lookup of the node.
  void reply_leased_entry(Request request, NodeId parent_id, std::string name, NodeId id);
  void expire_repeated_opens();
  NodeState add_leased_file(Worker& worker, NodeId parent_id, std::string_view name,
                            std::unique_ptr<StagedFileWriter> writer);
  void hold_staged_file(Worker& worker, FileHandle& handle, const NodeState& node);
  void add_staged_reader(FileHandle& handle);
  // Sets `handle.stream` to the node's closed version.
  void select_staged_version(FileHandle& handle, const NodeState& node);
  // The same for every reader of the node.
  void lease_closed_version(NodeId id);
  void read_staged_file(Request request, NodeId id, FileHandle& handle, std::uint64_t offset, std::size_t size);
  void release_staged_file(FileHandle& handle);
  Task<Result<pb::Entry>> fetch_staged_entry(Worker& worker, const NodeState& node);
  // Returns whether the version of `reader` only appends to the node's, which then follows it.
  Task<Result<bool>> follow_append(Worker& worker, const NodeState& node, LiveFileReader& reader, TimePoint time);
  // Lets the kernel have the size of the appends that the node has followed.
  Task<void> report_appended_size(Worker& worker, NodeId id);
  // `offset` lies before the end of the node's open append.
  Task<void> read_open_append(Worker& worker, Request request, NodeState node, std::uint64_t offset, std::size_t size);

  EventLoop& owner_;
  const std::uint64_t min_direct_file_bytes_;
  const bool is_exportable_;
  std::atomic<std::uint64_t> next_inode_number_;  // Of a file that is created here.
  std::atomic<std::uint64_t> next_staged_readers_key_ = 0;
  dev_t device_ = 0;
  bool are_files_released_ = false;
  std::atomic<bool> has_coherent_direct_io_ = false;
  std::atomic<bool> can_inspect_lookups_ = false;
  std::atomic<bool> is_stopping_ = false;
  const std::uint64_t mount_id_;
  RequestBarrier barrier_;
  const std::shared_ptr<PageInvalidator> page_invalidator_ = std::make_shared<PageInvalidator>();
  OperationTracker publications_;
  NodeTable nodes_;
  PathLocks path_locks_{nodes_};
  LockTable locks_;
  std::mutex staged_readers_mutex_;
  std::set<std::pair<NodeId, FileHandle*>> staged_readers_;  // The handles of staged files that only read.
  std::mutex deferred_opens_mutex_;
  // By node and opening thread, until the first FLUSH. The SETATTR of O_TRUNC names no handle.
  std::map<std::pair<NodeId, pid_t>, FileHandle*> deferred_opens_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::atomic<std::size_t> next_worker_index_ = 0;
  ReadPath read_path_;
  RepeatedOpens repeated_opens_;
  LeafLookups leaf_lookups_;
  FailedRenames failed_renames_;
  MoverTable movers_;
  RecentListings recent_listings_;
  ScanTable scans_;

  std::mutex mutex_;
  std::array<FreeName, 1024> free_names_;  // By the hash of the path.
  struct statvfs site_usage_{};
  std::map<std::string, struct statvfs, std::less<>> proposal_usages_;  // Of those that have a quota.
  Deadline usage_expiry_time_;
};

// How long the node's attributes are used without asking the site.
Duration get_attribute_lifetime(const NodeAttributes& attributes);
fuse_entry_param make_entry_reply(const NodeState& node);
void reply_entry(const Request& request, const NodeState& node);
NodeAttributes convert_entry(const Worker& worker, const pb::Entry& entry);
std::shared_ptr<const StoredFile> make_stored_file(const Worker& worker, const NodeState& node);
std::unique_ptr<LiveFileReader> open_live_reader(Worker& worker, const NodeState& node);
// kReadOnlySite if the format of the site has no sealed drafts, without which a mount cannot close a file.
Task<Status> check_writable_format(Client& client);
// Whether the site has refused a lease that it would grant with a truncation.
bool lacks_read_grant(const Status& status);
Task<Result<pb::DatasetState>> fetch_dataset_state(Client& client, std::string directory_path);
bool is_dataset_root(Worker& worker, const pb::Entry& entry);
// The entry of a dataset's root lies in the parent dataset, which does not know when the root's names have changed.
Task<Status> fetch_content_change_time(Worker& worker, pb::Entry& entry);

}  // namespace paldera::mount
