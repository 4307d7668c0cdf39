#include "fuse/writable_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/log.h"
#include "base/path.h"
#include "fuse/exhaustion_check.h"
#include "io/monotonic_time.h"
#include "topology/datasets.h"

namespace paldera::mount {
namespace {

// An inspection blocks while a process that it reads is in execve(), which may itself be waiting for this mount.
constexpr Duration kInspectionTimeout = 10s;
constexpr Duration kExitCodeTimeout = 1s;
constexpr Duration kMappingPollInterval = 50ms;
// How long a file of mknod() waits for its first open for writing.
constexpr Duration kFirstOpenTimeout = 10s;
// A write waits for the site once an earlier one has been unsaved for this long. A healthy site needs under half of it.
constexpr Duration kMaxUnsavedTime = 2s;
constexpr std::uint64_t kQueuedWriteOverheadBytes = kKiB;
// A write after a seek may read stored bytes back. Few are queued, because a throttled write waits for all of them.
constexpr std::uint64_t kSeekOverheadBytes = 256 * kKiB;
constexpr std::uint64_t kMinStreamBytes = 128 * kMiB;
constexpr std::size_t kMinStreamWriteBytes = 64 * kKiB;
constexpr std::size_t kMaxWriterCount = 4096;

Error make_closed_error() { return {ErrorCode::kAlreadyExists, "the last close of the file has been reported"}; }

bool has_process_ended(pid_t process_id) {
  const std::optional<ThreadStatus> status = read_thread_status(process_id);
  return !status || !status->has_memory;
}

// Blocks. Whether the process may have a reference that ends without a FLUSH.
bool has_mapping_or_registration(pid_t process_id, const FileIdentity& file, std::string_view name) {
  if (find_shared_mapping(process_id, file) != Reference::kAbsent) return true;
  std::vector<std::size_t> ring_numbers;
  // If a descriptor ends this search early, its FLUSH starts another watch.
  find_writable_descriptor(process_id, file, nullptr, nullptr, &ring_numbers);
  return std::ranges::any_of(ring_numbers,
                             [&](std::size_t number) { return has_registered_file(process_id, number, file, name); });
}

}  // namespace

WritableFile::WritableFile(const Dependencies& dependencies, NodeId node_id, FileIdentity identity)
    : nodes_(dependencies.nodes),
      path_locks_(dependencies.path_locks),
      descriptors_(dependencies.descriptors),
      socket_peers_(dependencies.socket_peers),
      worker_(dependencies.worker),
      on_completion_(dependencies.on_completion),
      node_id_(node_id),
      shared_{.users = {.file = identity, .creation_epoch = ProcessEpoch::get_current()}} {}

pid_t WritableFile::add_writer(pid_t thread_id) {
  if (thread_id == 0) return 0;
  if (std::exchange(shared_.last_writing_thread_id, thread_id) == thread_id) return shared_.last_writing_process_id;
  FileUsers& users = shared_.users;
  const ExhaustionCheck exhaustion;
  if (users.writer_ids.size() >= kMaxWriterCount) {
    const auto is_gone = [](pid_t id) { return !read_thread_status(id); };
    std::erase_if(users.writer_ids, is_gone);
    users.has_unknown_ancestors |= std::erase_if(users.writer_parent_ids, is_gone) > 0;
    shared_.history.forget_writers(is_gone);
  }
  const std::optional<ThreadStatus> status = read_thread_status(thread_id);
  if (status) {
    users.writer_ids.insert(status->process_id);
    users.writer_parent_ids.insert(status->parent_id);
  }
  if (exhaustion.has_failure()) shared_.history.record_failed_inspection();
  shared_.is_last_writer_ring_worker = status && status->is_ring_worker;
  shared_.last_writing_process_id = status ? status->process_id : 0;
  return shared_.last_writing_process_id;
}

FileUsers WritableFile::get_users() {
  const std::lock_guard lock(mutex_);
  return shared_.users;
}

Task<std::shared_ptr<PeerSnapshot>> inspect_creator_peers(Worker& worker, SocketPeers& peers, pid_t thread_id) {
  const std::optional<ThreadStatus> status = read_thread_status(thread_id);
  if (!status || status->descriptor_capacity > kMaxSmallTableCapacity) co_return nullptr;
  const auto inspect = [&peers, thread_id]() -> Result<std::shared_ptr<PeerSnapshot>> {
    return peers.take_snapshot(thread_id);
  };
  Clock& clock = worker.get_clock();
  const auto snapshot = co_await run_with_deadline(clock, clock.get_deadline(kInspectionTimeout),
                                                   worker.get_loop().run_blocking(inspect));
  co_return snapshot.is_ok() ? *snapshot : nullptr;
}

void WritableFile::set_creator_peers(std::shared_ptr<PeerSnapshot> peers) {
  const std::lock_guard lock(mutex_);
  shared_.users.creator_peers = std::move(peers);
}

bool WritableFile::is_closing() {
  const std::lock_guard lock(mutex_);
  return shared_.is_closing;
}

std::optional<WriteHandle> WritableFile::add_handle(pid_t thread_id, int open_flags) {
  const std::lock_guard lock(mutex_);
  if (shared_.is_closing) return std::nullopt;
  ++shared_.handle_count;
  ++shared_.unflushed_handle_count;
  ++shared_.change_count;
  const bool can_map = (open_flags & O_ACCMODE) == O_RDWR;
  shared_.users.may_be_mapped |= can_map;
  const pid_t process_id = add_writer(thread_id);
  shared_.history.record_open(process_id);
  WriteHandle handle{.opener_id = process_id, .can_map = can_map};
  if (shared_.is_last_writer_ring_worker) handle.ring_watch = std::make_shared<ProcessWatch>(process_id);
  return handle;
}

std::shared_ptr<void> WritableFile::keep_open() {
  const std::lock_guard lock(mutex_);
  if (shared_.is_closing) return nullptr;
  ++shared_.handle_count;
  ++shared_.unflushed_handle_count;
  const auto release_file = [self = shared_from_this()](void* /*file*/) {
    const std::lock_guard release_lock(self->mutex_);
    --self->shared_.handle_count;
    --self->shared_.unflushed_handle_count;
    self->worker_.post_task([self]() -> Task<void> {
      const Semaphore::Permit operation_lock = co_await self->lock_file();
      if (self->is_open()) static_cast<void>(co_await self->close_unused_file());
    });
  };
  return {this, release_file};
}

void WritableFile::release_handle(Request request, const WriteHandle& handle) {
  {
    const std::lock_guard lock(mutex_);
    if (!handle.is_flushed) --shared_.unflushed_handle_count;
    if (!handle.is_flushed && handle.ring_watch && !handle.ring_watch->is_running()) {
      shared_.watched_processes[handle.opener_id] = {
          .watch = handle.ring_watch,
          .exited_holder = FileHolder{handle.opener_id, handle.is_written_by_opener, handle.can_map}};
    }
    if (--shared_.handle_count > 0 && !shared_.watched_processes.empty()) {
      worker_.post_task([self = shared_from_this()] { return self->end_unneeded_watches(); });
    }
    if (shared_.handle_count > 0 || std::exchange(shared_.is_closing, true)) return request.reply_error_number(0);
    // No mapping remains, so a signal that arrives from now on does not concern the file.
    std::erase_if(shared_.watched_processes,
                  [](const auto& entry) { return !entry.second.exited_holder && entry.second.watch->is_running(); });
  }
  worker_.post_task([self = shared_from_this(), request]() -> Task<void> {
    const Semaphore::Permit lock = co_await self->lock_file();
    const std::string path = self->get_node().path;
    request.reply_status(self->is_open() ? co_await self->close_file() : Status{}, path);
  });
}

Task<Status> WritableFile::close_unused_file() {
  if (is_awaiting_first_open()) co_return Status{};
  if (const std::lock_guard lock(mutex_); shared_.handle_count > 0 || std::exchange(shared_.is_closing, true)) {
    co_return Status{};
  }
  co_return co_await close_file();
}

bool WritableFile::is_awaiting_first_open() {
  if (const std::lock_guard lock(mutex_); !creator_watch_ || shared_.history.get_creator_id()) return false;
  const NodeState node = get_node();
  return node.attributes.is_staged() ? node.attributes.link_count > 0 : !node.is_detached;
}

void WritableFile::start_first_open_timeout(pid_t creator_thread_id) {
  const std::optional<ThreadStatus> status = read_thread_status(creator_thread_id);
  creator_watch_ = std::make_shared<ProcessWatch>(status ? status->process_id : 0);
  polling_tasks_.spawn_task([this]() -> Task<void> {
    co_await worker_.get_clock().sleep_for(kFirstOpenTimeout);
    // The close cancels polling_tasks_, so it must not be one of them.
    worker_.post_task([self = shared_from_this()]() -> Task<void> {
      const Semaphore::Permit lock = co_await self->lock_file();
      co_await self->close_unopened_file();
    });
  });
}

Task<void> WritableFile::close_unopened_file() {
  const std::shared_ptr<const ProcessWatch> watch = std::exchange(creator_watch_, nullptr);
  if (!watch) co_return;
  const auto wait_for_exit = [watch] { return watch->wait_for_exit_state(kExitCodeTimeout); };
  const ExitState state = co_await worker_.get_loop().run_blocking(wait_for_exit);
  {
    const std::lock_guard lock(mutex_);
    if (shared_.history.get_creator_id() || std::exchange(shared_.is_closing, true)) co_return;
    if (state != ExitState::kExited) {
      shared_.history.record_missing_open(watch->get_process_id(), state == ExitState::kKilled);
    }
  }
  static_cast<void>(co_await close_file());
}

void WritableFile::write_data(Request request, WriteHandle& handle, pid_t thread_id, std::uint64_t offset,
                              Buffer data) {
  if (offset + data.size() > kMaxFileBytes) {
    return request.refuse_operation(EFBIG, nodes_.get_node(node_id_).path, "a file has at most 1 TiB");
  }
  std::unique_lock lock(mutex_);
  if (shared_.is_closing) {
    lock.unlock();
    return refuse_write(request, thread_id, make_closed_error());
  }
  const pid_t process_id = add_writer(thread_id);
  if (thread_id != 0) {
    shared_.history.record_write(process_id);
  } else {
    const pid_t creator_id = shared_.history.get_creator_id().value_or(0);
    shared_.history.record_write_back(shared_.watched_processes.contains(creator_id) && has_process_ended(creator_id));
    const auto has_mapping = [this](pid_t id) { return shared_.watched_processes.contains(id); };
    const std::optional<pid_t> child_id =
        inherited_mappings_ ? inherited_mappings_->find_exiting_killed_child(has_mapping) : std::nullopt;
    if (child_id) shared_.history.record_kill({.process_id = *child_id, .can_map = true});
  }
  handle.is_written_by_opener |= process_id == handle.opener_id;
  ++shared_.pending_write_count;
  const bool is_sequential = std::exchange(shared_.last_write_end_offset, offset + data.size()) == offset;
  const std::uint64_t charged_bytes = data.size() + (is_sequential ? kQueuedWriteOverheadBytes : kSeekOverheadBytes);
  // Like the page cache, the queue lets write() return at once. When it is full, the reply is what throttles.
  const TimePoint arrival_time = get_monotonic_time();
  shared_.oldest_unsaved_time = std::min(shared_.oldest_unsaved_time, arrival_time);
  const bool may_be_overdue = arrival_time - shared_.oldest_unsaved_time >= kMaxUnsavedTime;
  const bool is_queued =
      shared_.queues_writes && !shared_.has_failed && !may_be_overdue && worker_.reserve_write_queue(charged_bytes);
  lock.unlock();
  const std::size_t size = data.size();
  nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) {
    attributes.size = std::max(attributes.size, offset + size);
    attributes.modification_unix_ns = attributes.change_unix_ns = get_current_unix_ns();
  });
  worker_.post_task([=, self = shared_from_this(), owned_data = std::move(data)]() mutable -> Task<void> {
    const Status status = co_await self->apply_write(offset, std::move(owned_data), arrival_time);
    if (is_queued) {
      self->worker_.release_write_queue(charged_bytes);
    } else if (status.is_ok()) {
      fuse_reply_write(request.get_handle(), size);
    } else {
      self->refuse_write(request, thread_id, status);
    }
  });
  if (is_queued) fuse_reply_write(request.get_handle(), size);
}

void WritableFile::disable_write_queue() {
  const std::lock_guard lock(mutex_);
  shared_.queues_writes = false;
}

void WritableFile::refuse_write(const Request& request, pid_t thread_id, const Status& status) {
  if (thread_id == 0) {
    descriptors_.disable_caching();
    nodes_.record_failed_write_back(node_id_);
  }
  request.reply_status(status, nodes_.get_node(node_id_).path);
}

// The writer repeats its first error in every later call, so the failure of a queued write reaches FLUSH.
Task<Status> WritableFile::apply_write(std::uint64_t offset, Buffer data, TimePoint arrival_time) {
  const Semaphore::Permit operation_lock = co_await lock_file();
  if (offset >= kMinStreamBytes && data.size() >= kMinStreamWriteBytes) worker_.offload_saturating_stream();
  // A truncation may have overtaken the size that this write has recorded on its arrival.
  if (is_truncated_ && is_open()) {
    nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) {
      attributes.size = std::max(attributes.size, offset + data.size());
    });
  }
  Status status = is_open() ? co_await store_data(offset, std::move(data)) : make_closed_error();
  if (status.is_ok()) status = co_await limit_unsaved_time(arrival_time);
  if (!status.is_ok() && final_status_.is_ok()) final_status_ = status;
  const std::lock_guard lock(mutex_);
  --shared_.pending_write_count;
  shared_.has_failed |= !status.is_ok();
  co_return status;
}

// The bound is renewed at half of its limit, so that the writes to a healthy site stay queued.
Task<Status> WritableFile::limit_unsaved_time(TimePoint arrival_time) {
  if (const std::lock_guard lock(mutex_); arrival_time - shared_.oldest_unsaved_time < kMaxUnsavedTime / 2) {
    co_return Status{};
  }
  const TimePoint unsaved_time = std::min(arrival_time, find_oldest_unsaved_time());
  const bool is_overdue = arrival_time - unsaved_time >= kMaxUnsavedTime;
  if (is_overdue) CO_RETURN_IF_ERROR(co_await save_changes());
  const std::lock_guard lock(mutex_);
  shared_.oldest_unsaved_time = is_overdue ? arrival_time : unsaved_time;
  co_return Status{};
}

void WritableFile::flush_file(Request request, WriteHandle& handle, DescriptorTableId table_id,
                              const std::function<void()>& before_reply) {
  const pid_t thread_id = request.get_caller().pid;
  const ExhaustionCheck exhaustion;
  std::optional<Closer> closer;
  if (const std::optional<ThreadStatus> status = read_thread_status(thread_id)) closer = {thread_id, *status, table_id};
  std::unique_lock lock(mutex_);
  if (closer) shared_.history.record_close(closer->status.process_id);
  if (!std::exchange(handle.is_flushed, true)) --shared_.unflushed_handle_count;
  const pid_t process_id = closer ? closer->status.process_id : 0;
  const FileHolder holder{.process_id = process_id,
                          .is_writing_opener = process_id == handle.opener_id && handle.is_written_by_opener,
                          .can_map = handle.can_map};
  const std::uint64_t change_count = ++shared_.change_count;
  lock.unlock();
  // Deciding here saves the close two thread switches.
  const bool is_evidently_last = closer && is_evident_last_close(get_users(), *closer) && !exhaustion.has_failure();
  if (exhaustion.has_failure()) record_verdict({.is_unreliable = true}, holder);
  worker_.post_task([=, self = shared_from_this()]() -> Task<void> {
    Status status = co_await self->handle_flush(closer, is_evidently_last, holder, change_count);
    if (status.is_ok()) status = self->check_inspections();
    before_reply();
    request.reply_status(status, status.is_ok() ? "" : self->nodes_.get_node(self->node_id_).path);
  });
}

void WritableFile::synchronize_file(Request request) {
  worker_.post_task([self = shared_from_this(), request]() -> Task<void> {
    const Semaphore::Permit lock = co_await self->lock_file();
    const Status status = self->is_open() ? co_await self->save_changes() : self->final_status_;
    request.reply_status(status, self->get_node().path);
  });
}

Task<Status> WritableFile::handle_flush(std::optional<Closer> closer, bool is_evidently_last, FileHolder holder,
                                        std::uint64_t change_count) {
  Result<CloseVerdict> verdict = CloseVerdict{.is_last = is_evidently_last};
  // Inspecting a process whose execve() is closing this descriptor would deadlock.
  const bool can_inspect = closer && !closer->status.is_in_exec;
  if (can_inspect && !is_evidently_last) {
    Clock& clock = worker_.get_clock();
    FileUsers users = get_users();
    users.name = get_base_name(get_node().path);
    const auto inspect = [users, closer, &cache = descriptors_, &peers = socket_peers_]() -> Result<CloseVerdict> {
      const ExhaustionCheck exhaustion;
      CloseVerdict result = inspect_close(users, *closer, cache, peers);
      result.is_unreliable = exhaustion.has_failure();
      result.is_last &= !result.is_unreliable;
      return result;
    };
    verdict = co_await run_with_deadline(clock, clock.get_deadline(kInspectionTimeout),
                                         worker_.get_loop().run_blocking(inspect));
    if (!verdict.is_ok()) verdict = CloseVerdict{.watched_ids = {closer->status.process_id}};
  }
  const Semaphore::Permit lock = co_await lock_file();
  if (!is_open()) co_return final_status_;
  if (closer) record_verdict(*verdict, holder);
  if (verdict->has_mapping && !inherited_mappings_) {
    {
      const std::lock_guard state_lock(mutex_);
      inherited_mappings_ = std::make_shared<InheritedMappings>(shared_.users.creation_epoch);
    }
    polling_tasks_.spawn_task(poll_inherited_mappings());
  }
  if (verdict->is_last && begin_closing(change_count)) co_return co_await close_file();
  if (!can_inspect) co_return co_await save_changes();
  // A child that only drops an inherited descriptor takes nothing for acknowledged.
  const bool is_writer = get_users().writer_ids.contains(holder.process_id);
  // A shell closes a duplicate before the first write, when there is nothing to save, and has another close to come.
  if (!has_content() && (verdict->is_held_by_closer || !is_writer)) co_return Status{};
  co_return co_await (is_writer ? save_for_later_publication() : save_changes());
}

void WritableFile::record_verdict(const CloseVerdict& verdict, const FileHolder& holder) {
  const std::lock_guard lock(mutex_);
  for (const pid_t id : verdict.watched_ids) {
    WatchedProcess& process = shared_.watched_processes[id];
    if (!process.watch) process.watch = std::make_shared<ProcessWatch>(id);
    process.serial_number = ++shared_.last_watch_serial_number;
    if (id == holder.process_id && verdict.closer_state == ExitState::kUnknown) process.exited_holder = holder;
  }
  if (verdict.closer_state == ExitState::kKilled) shared_.history.record_kill(holder);
  if (verdict.is_unreliable) shared_.history.record_failed_inspection();
}

Status WritableFile::check_inspections() {
  const std::lock_guard lock(mutex_);
  if (!shared_.history.has_failed_inspection()) return {};
  return Error{ErrorCode::kIoError,
               "the file counts as incomplete: the mount had no descriptor to inspect its writers"};
}

// A process needs a descriptor to map the file again, and the FLUSH of that starts another watch.
Task<void> WritableFile::end_unneeded_watches() {
  if (!is_open()) co_return;
  const std::string name(get_base_name(get_node().path));
  std::unique_lock lock(mutex_);
  const std::map<pid_t, WatchedProcess> processes = shared_.watched_processes;
  const FileIdentity file = shared_.users.file;
  lock.unlock();
  for (const auto& [id, process] : processes) {
    const auto is_unmapped = [file, name, watch = process.watch]() -> Result<bool> {
      return !has_mapping_or_registration(watch->get_process_id(), file, name) && watch->is_running();
    };
    Clock& clock = worker_.get_clock();
    const Result<bool> is_unneeded = co_await run_with_deadline(clock, clock.get_deadline(kInspectionTimeout),
                                                                worker_.get_loop().run_blocking(is_unmapped));
    if (!is_unneeded.is_ok() || !*is_unneeded) continue;
    const std::lock_guard erase_lock(mutex_);
    const auto current = shared_.watched_processes.find(id);
    if (current != shared_.watched_processes.end() && current->second.serial_number == process.serial_number) {
      shared_.watched_processes.erase(current);
    }
  }
}

bool WritableFile::begin_closing(std::uint64_t change_count) {
  const std::lock_guard lock(mutex_);
  if (shared_.change_count != change_count || shared_.pending_write_count > 0 || shared_.unflushed_handle_count > 0) {
    return false;
  }
  shared_.is_closing = true;
  return true;
}

Task<void> WritableFile::check_watched_processes() {
  std::unique_lock lock(mutex_);
  const std::map<pid_t, WatchedProcess> processes = std::exchange(shared_.watched_processes, {});
  lock.unlock();
  for (const auto& [id, process] : processes) {
    const auto wait_for_exit = [watch = process.watch] { return watch->wait_for_exit_state(kExitCodeTimeout); };
    const ExitState state = co_await worker_.get_loop().run_blocking(wait_for_exit);
    if (state != ExitState::kKilled && state != ExitState::kUnknown) continue;
    const std::lock_guard history_lock(mutex_);
    if (state == ExitState::kKilled && process.exited_holder) {
      shared_.history.record_kill(*process.exited_holder);
    } else {
      shared_.history.record_mapper_end(id, state == ExitState::kKilled);
    }
  }
}

Task<void> WritableFile::poll_inherited_mappings() {
  while (true) {
    co_await check_inherited_mappings(true);
    co_await worker_.get_clock().sleep_for(kMappingPollInterval);
  }
}

Task<void> WritableFile::check_inherited_mappings(bool finds_new_mappers) {
  const auto inspect = [=, mappings = inherited_mappings_, users = get_users()]() -> Result<std::optional<pid_t>> {
    const ExhaustionCheck exhaustion;
    if (finds_new_mappers) mappings->find_new_mappers(users);
    const std::optional<pid_t> mapper_id = mappings->find_killed_mapper(users.file);
    if (exhaustion.has_failure()) return Error{ErrorCode::kLimitExceeded, "the mount has no free descriptor"};
    return mapper_id;
  };
  Clock& clock = worker_.get_clock();
  const Result<std::optional<pid_t>> killed_id = co_await run_with_deadline(
      clock, clock.get_deadline(kInspectionTimeout), worker_.get_loop().run_blocking(inspect));
  const std::lock_guard lock(mutex_);
  if (killed_id.has_error(ErrorCode::kLimitExceeded)) shared_.history.record_failed_inspection();
  if (killed_id.is_ok() && *killed_id) shared_.history.record_kill({.process_id = **killed_id, .can_map = true});
}

Task<Status> WritableFile::close_file() {
  co_await check_watched_processes();
  if (inherited_mappings_) co_await check_inherited_mappings(false);
  const WriterVerdict verdict = [this] {
    const std::lock_guard lock(mutex_);
    return shared_.history.get_verdict();
  }();
  if (verdict.outcome != WriterOutcome::kComplete) {
    const NodeState node = get_node();
    const std::string reason = fmt::format("its writer, process {}, did not exit normally", verdict.process_id);
    if (!prepare_doubtful_publication(verdict.outcome)) {
      co_await recover_file(reason);
      if (final_status_.is_ok() && node.is_unpublished() && !node.is_detached) {
        final_status_ = make_error(ErrorCode::kIoError, "the file is not published: {}", reason);
      }
      co_return final_status_;
    }
    log_warning("{} may be incomplete: {}", node.path, reason);
  }
  const Status status = co_await publish_file();
  if (status.is_ok()) co_return final_status_;
  co_await recover_file(status.get_error().message);
  final_status_ = status;
  co_return status;
}

Task<void> WritableFile::abandon_file(std::string reason) {
  const Semaphore::Permit lock = co_await lock_file();
  co_await close_unopened_file();
  if (is_open()) co_await recover_file(std::move(reason));
}

void WritableFile::stop_file() {
  polling_tasks_.cancel_tasks();
  creator_watch_.reset();
  destroy_writer();
}

void WritableFile::complete_file(const std::optional<pb::Entry>& published) {
  stop_file();
  std::optional<NodeAttributes> attributes;
  if (published) attributes = make_node_attributes(*published, worker_.get_dataset_path(published->path()));
  nodes_.complete_file(node_id_, attributes, worker_.get_clock().get_time());
  on_completion_(node_id_);
  worker_.remove_open_file(shared_from_this());
  const std::lock_guard lock(mutex_);
  shared_.is_closing = true;
}

void WritableFile::adopt_permissions(const pb::Entry& entry) {
  const NodeAttributes source = make_node_attributes(entry, worker_.get_dataset_path(entry.path()));
  nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) { copy_permissions(attributes, source); });
}

void WritableFile::replace_removed_parent(NodeId parent_id, const pb::Entry& directory) {
  nodes_.replace_removed_parent(node_id_, parent_id,
                                make_node_attributes(directory, worker_.get_dataset_path(directory.path())));
}

Task<Status> WritableFile::truncate_file(std::uint64_t size, pid_t thread_id) {
  {
    const std::lock_guard lock(mutex_);
    shared_.history.record_resize(add_writer(thread_id));
  }
  is_truncated_ = true;
  CO_RETURN_IF_ERROR(co_await store_size(size));
  nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) {
    attributes.size = size;
    attributes.modification_unix_ns = attributes.change_unix_ns = get_current_unix_ns();
  });
  co_return Status{};
}

Status WritableFile::change_attributes(const pb::Attributes& change) {
  ASSIGN_OR_RETURN(pb::Attributes merged, merge_extended_attributes(extended_attributes_, change));
  RETURN_IF_ERROR(store_attributes(change));
  extended_attributes_ = std::move(merged);
  const std::lock_guard lock(mutex_);
  record_attribute_change(change);
  return {};
}

bool WritableFile::take_unsaved_attributes_flag() {
  const std::lock_guard lock(mutex_);
  return std::exchange(shared_.has_unsaved_attributes, false);
}

bool WritableFile::change_node_attributes(const pb::Attributes& change) {
  const std::lock_guard lock(mutex_);
  if (!shared_.is_closing) record_attribute_change(change);
  return !shared_.is_closing;
}

void WritableFile::record_attribute_change(const pb::Attributes& change) {
  nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) {
    apply_attribute_change(attributes, change);
    attributes.change_unix_ns = get_current_unix_ns();
  });
  shared_.has_unsaved_attributes = true;
}

}  // namespace paldera::mount
