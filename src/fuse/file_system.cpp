#include "fuse/file_system.h"

#include <random>

#include "base/format_version.h"
#include "base/path.h"
#include "base/scope_exit.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera::mount {
namespace {

// The delay with which fstat() shows that another host has begun to append to a closed staged file.
constexpr Duration kStagedAttributeLifetime = 100ms;

NodeAttributes make_root_attributes(Ownership owner) {
  const std::uint64_t key = compute_entry_key("/", 0);
  return {.mode = S_IFDIR | 0755, .owner = owner, .inode_number = key, .entry_key = key};
}

// Entry keys start below 2^62. The numbers of one mount are consecutive, so that only whole ranges could collide.
std::uint64_t choose_first_inode_number() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(9ULL << 59, 15ULL << 59)(random);
}

std::uint64_t choose_mount_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

}  // namespace

Duration get_attribute_lifetime(const NodeAttributes& attributes) {
  if (attributes.is_live || attributes.has_unreported_append()) return {};
  return attributes.is_staged_file() ? kStagedAttributeLifetime : kAttributeLifetime;
}

fuse_entry_param make_entry_reply(const NodeState& node) {
  // Every mount process uses the same node ids, and a file handle of an earlier one must not name another file.
  static const std::uint32_t generation = std::random_device()();
  const double timeout_seconds = node.is_detached ? 0 : to_seconds(get_attribute_lifetime(node.attributes));
  // The name of an open file ends with a killed writer, and any host can give a staged name other bytes.
  return {.ino = node.id,
          .generation = generation,
          .attr = to_file_status(node.attributes),
          .attr_timeout = timeout_seconds,
          .entry_timeout = node.file || node.attributes.is_staged_leaf() ? 0 : timeout_seconds};
}

FileSystem::FileSystem(EventLoop& owner, std::vector<std::unique_ptr<Worker>> workers, const FileSystemOptions& options)
    : owner_(owner),
      min_direct_file_bytes_(options.min_direct_file_bytes),
      is_exportable_(options.is_exportable),
      next_inode_number_(choose_first_inode_number()),
      mount_id_(choose_mount_id()),
      nodes_(make_root_attributes(options.root_owner), options.node_limit, options.inheritance),
      workers_(std::move(workers)),
      read_path_(workers_, options.max_read_ahead_bytes) {}

FileSystem::~FileSystem() {
  is_stopping_ = true;
  std::vector<Task<Status>> stops;
  for (const std::unique_ptr<Worker>& worker : workers_)
    stops.push_back(worker->stop_tasks(owner_, are_files_released_));
  // Workers post tasks to each other, so none is destroyed before all have stopped.
  owner_.run_task(wait_for_all(std::move(stops)));
}

void FileSystem::post_node_operation(NodeId id, NodeOperation operation, bool changes_name) {
  std::shared_ptr<WritableFile> file = nodes_.find_file(id);
  Worker& worker = file ? file->get_worker() : get_next_worker();
  std::shared_ptr<void> name_operation = file && changes_name ? file->begin_name_operation() : nullptr;
  worker.post_task([=, this, &worker, owned = std::move(operation),
                    owned_name_operation = std::move(name_operation)]() mutable -> Task<void> {
    const std::shared_ptr<void> running_name_operation = std::move(owned_name_operation);
    const Semaphore::Permit lock = file ? co_await file->lock_file() : Semaphore::Permit();
    NodeState node = nodes_.get_node(id);
    if (node.file && node.file != file)
      co_return post_node_operation(id, owned, changes_name);  // A staged file was opened meanwhile.
    co_await owned(worker, std::move(node));
  });
}

void FileSystem::post_retained_operation(NodeId id, NodeOperation operation) {
  auto run_operation = [this, owned = std::move(operation)](Worker& worker, NodeState node) -> Task<void> {
    co_await owned(worker, node);
    nodes_.forget_node(node.id, 1);
  };
  post_node_operation(id, std::move(run_operation), /*changes_name=*/true);
}

void FileSystem::post_child_operation(Request request, NodeId parent_id, std::string_view name,
                                      NodeOperation operation) {
  // The kernel may hold an older node of this name, and forget this one meanwhile.
  if (const std::optional<NodeState> child = nodes_.retain_child(parent_id, name)) {
    return post_retained_operation(child->id, std::move(operation));
  }
  if (!nodes_.get_node(parent_id).has_staged_children) return request.reply_error_number(ESTALE);
  // The node has moved to another of its hard links.
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker, owned_name = std::string(name)]() -> Task<void> {
    const PathLocks::Lock lock = co_await lock_path(worker, parent_id, owned_name);
    const TimePoint time = get_monotonic_time();
    const Result<NameState> state = co_await look_up_child(worker, parent_id, owned_name);
    if (!state.is_ok()) co_return request.reply_status(state.get_error(), get_child_path(parent_id, owned_name));
    if (!state->entry) co_return request.reply_error_number(ENOENT);
    if (!state->entry->has_staged()) co_return request.reply_error_number(ESTALE);
    post_retained_operation(nodes_.bind_child(parent_id, owned_name, convert_entry(worker, *state->entry), time).id,
                            operation);
  });
}

Task<PathLocks::Lock> FileSystem::lock_path(Worker& worker, NodeId id, std::string name) {
  return path_locks_.lock_shared(worker.get_loop(), {id, std::move(name)});
}

WritableFile::Dependencies FileSystem::make_file_dependencies(Worker& worker) {
  return {nodes_, barrier_, publications_, mount_id_, worker, [this](NodeId id) { lease_closed_version(id); }};
}

std::string FileSystem::get_child_path(NodeId parent_id, std::string_view name) const {
  return join_path(nodes_.get_node(parent_id).path, name);
}

bool FileSystem::has_unpublished_file(NodeId parent_id, std::string_view name) const {
  const std::optional<NodeState> child = nodes_.find_child(parent_id, name);
  return child && child->is_unpublished();
}

NodeAttributes convert_entry(const Worker& worker, const pb::Entry& entry) {
  return make_node_attributes(entry, worker.get_dataset_path(entry.path()));
}

std::shared_ptr<const StoredFile> make_stored_file(const Worker& worker, const NodeState& node) {
  return std::make_shared<const StoredFile>(std::string(worker.get_dataset_path(node.path)),
                                            make_file_entry(node.attributes, node.path));
}

// The client's map can be two failure timeouts old.
Task<Status> check_writable_format(Client& client) {
  if (has_sealed_drafts(client.get_view().get_format_version())) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::GetClusterMap>({}));
  const std::uint32_t format_version = get_site_format_version(response.map());
  if (has_sealed_drafts(format_version)) co_return Status{};
  co_return make_error(
      ErrorCode::kReadOnlySite,
      "this mount writes files only from format 7, and the site has format {}; upgrade all its servers",
      format_version);
}

bool is_dataset_root(Worker& worker, const pb::Entry& entry) {
  return entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
         get_directory_dataset(worker.get_client().get_settings(), entry.path()) == entry.path();
}

Task<Status> fetch_content_change_time(Worker& worker, pb::Entry& entry) {
  if (!is_dataset_root(worker, entry)) co_return Status{};
  pb::ReadEvents::Request request;
  request.set_dataset_path(entry.path());
  const Result<pb::ReadEvents::Response> response = co_await worker.get_client().read_local_events(std::move(request));
  // A key sees the directories that lead to its grants, but not their changes.
  if (response.has_error(ErrorCode::kPermissionDenied)) co_return Status{};
  CO_RETURN_IF_ERROR(response);
  entry.set_content_change_unix_ns(response->dataset().content_change_unix_ns());
  co_return Status{};
}

// The mount point must stay accessible during an outage, for example to unmount it.
Task<void> FileSystem::refresh_root(Worker& worker) {
  pb::Entry entry;
  entry.set_path("/");
  entry.set_type(pb::ENTRY_TYPE_DIRECTORY);
  const Deadline deadline = worker.get_clock().get_deadline(kAttributeLifetime);
  static_cast<void>(co_await run_with_deadline(worker.get_clock(), deadline, fetch_content_change_time(worker, entry)));
  NodeAttributes attributes = nodes_.get_node(kRootNodeId).attributes;
  attributes.content_change_unix_ns = entry.content_change_unix_ns();
  nodes_.refresh_node(kRootNodeId, attributes, get_monotonic_time());
}

// During an outage the file keeps its attributes.
Task<void> FileSystem::refresh_open_file(Worker& worker, const NodeState& node) {
  if (!node.file->has_expired_attributes()) co_return;
  const std::unique_ptr<LiveFileReader> reader = open_live_reader(worker, node);
  Clock& clock = worker.get_clock();
  const Status status =
      co_await run_with_deadline(clock, clock.get_deadline(kAttributeLifetime), reader->refresh_entry());
  if (!status.is_ok()) co_return;
  co_await node.file->adopt_site_attributes(reader->get_entry());
  static_cast<void>(co_await refresh_parent_attributes(worker, node.id));
}

Task<Result<pb::Entry>> FileSystem::change_entry(Worker& worker, const NodeState& node,
                                                 std::function<Task<Result<pb::Entry>>(std::string path)> change,
                                                 std::optional<pb::Entry>* unlinked_entry) {
  Result<pb::Entry> entry = Error{ErrorCode::kExpired, "the entry no longer has this name"};
  if (!node.is_detached) entry = co_await change(node.path);
  if (!is_stale_path(to_status(entry)) || !node.attributes.is_staged_file()) co_return entry;
  const std::unique_ptr<LiveFileReader> reader = open_live_reader(worker, node);
  CO_RETURN_IF_ERROR(co_await reader->refresh_entry());
  if (reader->get_entry().staged().link_count() > 0) co_return co_await change(reader->get_entry().path());
  if (unlinked_entry != nullptr) *unlinked_entry = reader->get_entry();
  co_return entry;
}

NodeAttributes FileSystem::make_new_attributes(const Request& request, NodeId parent_id, mode_t mode) const {
  const std::int64_t now = get_current_unix_ns();
  NodeAttributes attributes{.mode = mode,
                            .owner = {request.get_caller().uid, request.get_caller().gid},
                            .access_unix_ns = now,
                            .modification_unix_ns = now,
                            .change_unix_ns = now};
  if (const NodeAttributes parent = nodes_.get_node(parent_id).attributes; (parent.mode & S_ISGID) != 0) {
    attributes.owner.group_id = parent.owner.group_id;
    if (S_ISDIR(mode)) attributes.mode |= S_ISGID;
  }
  return attributes;
}

Task<Result<pb::Entry>> FileSystem::fetch_entry(Worker& worker, const NodeState& node) {
  if (node.attributes.is_staged_file()) co_return co_await fetch_staged_entry(worker, node);
  const PathLocks::Lock lock = co_await lock_path(worker, node.id);
  co_return co_await fetch_named_entry(worker, node);
}

Task<Status> FileSystem::refresh_inherited_attributes(Worker& worker, NodeId directory_id) {
  const TimePoint time = get_monotonic_time() - kAttributeLifetime;
  for (const NodeState& directory : nodes_.list_outdated_attribute_sources(directory_id, time)) {
    const Status status = to_status(co_await fetch_named_entry(worker, directory));
    // A file that has lost its directory keeps its attributes.
    if (!is_stale_path(status)) CO_RETURN_IF_ERROR(status);
  }
  co_return Status{};
}

// A lookup of another hard link can move the node, and so release its directory.
Task<Status> FileSystem::refresh_parent_attributes(Worker& worker, NodeId id) {
  if (!nodes_.get_node(id).attributes.inherits_any()) co_return Status{};
  const NodeId parent_id = nodes_.retain_parent(id).parent_id;
  const ScopeExit release_parent([&] { nodes_.forget_node(parent_id, 1); });
  const PathLocks::Lock lock = co_await lock_path(worker, parent_id);
  co_return co_await refresh_inherited_attributes(worker, parent_id);
}

Task<Result<pb::Entry>> FileSystem::fetch_named_entry(Worker& worker, const NodeState& node) {
  const TimePoint time = get_monotonic_time();
  CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await worker.get_client().look_up_local_entry(nodes_.get_node(node.id).path));
  if (node.id == kRootNodeId) co_return entry;
  CO_RETURN_IF_ERROR(co_await fetch_content_change_time(worker, entry));
  const NodeAttributes attributes = convert_entry(worker, entry);
  if (!attributes.is_same_entry(node.attributes)) {
    co_return Error{ErrorCode::kExpired, "the name now belongs to another entry"};
  }
  nodes_.refresh_node(node.id, attributes, time);
  co_return entry;
}

}  // namespace paldera::mount
