#include "fuse/writable_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/log.h"
#include "base/scope_exit.h"
#include "fuse/exhaustion_check.h"
#include "io/monotonic_time.h"
#include "topology/datasets.h"

namespace paldera::mount {
namespace {

// An inspection blocks while a process that it reads is in execve(), which may itself be waiting for this mount.
constexpr Duration kInspectionTimeout = 10s;
constexpr Duration kExitCodeTimeout = 1s;
// A process that gets a lock from a FLUSH can run before the closer has queued its RELEASE. This bounds that time.
constexpr Duration kUnlockingCloseTimeout = 500ms;
constexpr Duration kReleasePollInterval = 1ms;
constexpr Duration kMappingPollInterval = 50ms;
// A close that has no RELEASE after this many ticks was not the last. Unlike a deadline, they stop with the process.
constexpr int kReleaseTickCount = 10;
constexpr Duration kReleaseTickInterval = 100ms;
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

std::string describe_verdict(const WriterVerdict& verdict) {
  return fmt::format("its writer, process {}, did not exit normally", verdict.process_id);
}

bool changes_more_than_times(const pb::Attributes& change) {
  return change.has_mode() || change.has_user_id() || change.has_group_id() || change.extended_size() > 0;
}

bool has_process_ended(pid_t process_id) {
  const std::optional<ThreadStatus> status = read_thread_status(process_id);
  return !status || !status->has_memory;
}

}  // namespace

WritableFile::WritableFile(const Dependencies& dependencies, NodeId node_id, FileIdentity identity)
    : nodes_(dependencies.nodes),
      barrier_(dependencies.barrier),
      publications_(dependencies.publications),
      mount_id_(dependencies.mount_id),
      worker_(dependencies.worker),
      on_completion_(dependencies.on_completion),
      node_id_(node_id),
      identity_(identity) {}

pid_t WritableFile::add_writer(pid_t thread_id) {
  if (thread_id == 0) return 0;
  const ExhaustionCheck exhaustion;
  if (std::exchange(shared_.last_writing_thread_id, thread_id) != thread_id) {
    if (shared_.writers.size() >= kMaxWriterCount) {
      const auto is_gone = [](pid_t id) { return !read_thread_status(id); };
      std::erase_if(shared_.writers, [&](const auto& writer) { return is_gone(writer.first); });
      shared_.history.forget_writers(is_gone);
    }
    const std::optional<ThreadStatus> status = read_thread_status(thread_id);
    shared_.is_last_writer_ring_worker = status && status->is_ring_worker;
    shared_.last_writing_process_id = status ? status->process_id : 0;
  }
  const pid_t process_id = shared_.last_writing_process_id;
  // Either may hold the file without a descriptor, and then sends no FLUSH when it is killed.
  if (process_id != 0 && (shared_.writers[process_id] || shared_.is_last_writer_ring_worker)) watch_process(process_id);
  if (exhaustion.has_failure()) shared_.history.record_failed_inspection();
  return process_id;
}

WritableFile::WatchedProcess& WritableFile::watch_process(pid_t process_id) {
  WatchedProcess& process = shared_.watched_processes[process_id];
  if (!process.watch) process.watch = std::make_shared<ProcessWatch>(process_id);
  return process;
}

bool WritableFile::is_closing() {
  const std::lock_guard lock(mutex_);
  return shared_.is_closing;
}

std::optional<WriteHandle> WritableFile::add_handle(pid_t thread_id, int open_flags) {
  const std::lock_guard lock(mutex_);
  if (shared_.is_closing) return std::nullopt;
  ++shared_.handle_count;
  const bool can_map = (open_flags & O_ACCMODE) == O_RDWR;
  if (can_map && !std::exchange(shared_.may_be_mapped, true)) shared_.last_id_before_mapping = read_last_process_id();
  const pid_t process_id = add_writer(thread_id);
  shared_.history.record_open(process_id);
  return WriteHandle{.opener_id = process_id, .can_map = can_map};
}

std::shared_ptr<void> WritableFile::keep_open() {
  const std::lock_guard lock(mutex_);
  if (shared_.is_closing) return nullptr;
  ++shared_.handle_count;
  const auto release_file = [self = shared_from_this()](void* /*file*/) {
    const std::lock_guard release_lock(self->mutex_);
    --self->shared_.handle_count;
    self->worker_.post_task([self]() -> Task<void> {
      const Semaphore::Permit operation_lock = co_await self->lock_file();
      if (self->is_open()) static_cast<void>(co_await self->close_unused_file());
    });
  };
  return {this, release_file};
}

std::shared_ptr<void> WritableFile::begin_name_operation() {
  const std::lock_guard lock(mutex_);
  if (shared_.is_closing) return nullptr;
  ++shared_.name_operation_count;
  return {this, [self = shared_from_this()](void* /*file*/) {
            const std::lock_guard end_lock(self->mutex_);
            --self->shared_.name_operation_count;
          }};
}

bool WritableFile::is_released() {
  const std::lock_guard lock(mutex_);
  return shared_.is_closing && shared_.name_operation_count == 0;
}

void WritableFile::release_handle(Request request) {
  const std::lock_guard lock(mutex_);
  if (--shared_.handle_count > 0 && shared_.last_mapping_serial != 0) {
    worker_.post_task([self = shared_from_this()] { return self->end_unneeded_watches(); });
  }
  // The kernel has failed the open after its reply, as when a signal ends the caller before the SETATTR of O_TRUNC.
  if (shared_.handle_count == 0 && shared_.is_unused_node) {
    shared_.history.forget_failed_open();
    return request.reply_error_number(0);
  }
  if (shared_.handle_count > 0 || std::exchange(shared_.is_closing, true)) return request.reply_error_number(0);
  // No reference remains, so a signal that arrives from now on does not concern the file.
  std::erase_if(shared_.watched_processes,
                [](const auto& entry) { return !entry.second.exited_holder && entry.second.watch->is_running(); });
  // Later closes on this mount are published after a sealed file. Any other may need long to save its bytes.
  const std::uint64_t last_serial = shared_.preceding_publication.value_or(publications_.get_last_serial());
  const bool is_ordered = shared_.preceding_publication && shared_.name_operation_count == 0;
  const std::uint64_t serial = is_ordered ? publications_.begin_operation(dataset_path_) : 0;
  worker_.post_task([=, self = shared_from_this()]() -> Task<void> {
    const ScopeExit end_publication([&] { self->publications_.end_operation(self->dataset_path_, serial); });
    const Semaphore::Permit operation_lock = co_await self->lock_file();
    const NodeState node = self->get_node();
    if (!node.attributes.is_staged()) co_await self->wait_for_publications(last_serial);
    request.reply_status(self->is_open() ? co_await self->close_file() : Status{}, node.path);
  });
}

Task<void> WritableFile::wait_for_publications(std::uint64_t last_serial) {
  const Promise<bool> completion;
  publications_.run_after_operations(dataset_path_, last_serial, [&loop = worker_.get_loop(), completion] {
    loop.post_function([completion] { completion.set_value(true); });
  });
  co_await completion.take_value();
}

Task<bool> WritableFile::has_handle_after_barrier() {
  Clock& clock = worker_.get_clock();
  const Deadline deadline = [this] {
    const std::lock_guard lock(mutex_);
    return shared_.unlocking_close_deadline;
  }();
  while (!is_released() && clock.get_time() < deadline) co_await clock.sleep_for(kReleasePollInterval);
  if (is_released()) co_return false;
  const Promise<bool> completion;
  barrier_.run_after_queued(node_id_, [&loop = worker_.get_loop(), completion](bool is_certain) {
    loop.post_function([completion, is_certain] { completion.set_value(is_certain); });
  });
  const bool is_certain = co_await completion.take_value();
  co_return is_certain && !is_released();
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
  if (const std::lock_guard lock(mutex_); !shared_.history.get_creator_id()) shared_.is_unused_node = true;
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
    shared_.is_unused_node = false;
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
    const auto child_id =
        shared_.inherited_mappings ? shared_.inherited_mappings->find_exiting_descendant() : std::nullopt;
    if (child_id) shared_.history.record_kill({.process_id = *child_id, .can_map = true});
  }
  handle.is_written_by_opener |= process_id == handle.opener_id;
  shared_.is_unused_node = false;
  ++shared_.pending_write_count;
  shared_.record_content_change();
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
  if (thread_id == 0) nodes_.record_failed_write_back(node_id_);
  request.reply_status(status, nodes_.get_node(node_id_).path);
}

// A queued write has been acknowledged, so its failure is that of every later call. Otherwise the file would have a
// gap.
Task<Status> WritableFile::apply_write(std::uint64_t offset, Buffer data, TimePoint arrival_time) {
  const Semaphore::Permit operation_lock = co_await lock_file();
  if (offset >= kMinStreamBytes && data.size() >= kMinStreamWriteBytes) worker_.offload_saturating_stream();
  // A truncation may have overtaken the size that this write has recorded on its arrival.
  if (is_truncated_ && is_open()) {
    nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) {
      attributes.size = std::max(attributes.size, offset + data.size());
    });
  }
  Status status = is_open() ? final_status_ : make_closed_error();
  if (status.is_ok()) status = co_await store_data(offset, std::move(data));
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

void WritableFile::flush_file(Request request, WriteHandle& handle, bool ends_record_lock,
                              const std::function<void()>& before_reply) {
  const ExhaustionCheck exhaustion;
  Closer closer{.thread_id = request.get_caller().pid, .status = read_thread_status(request.get_caller().pid)};
  const pid_t process_id = closer.status ? closer.status->process_id : 0;
  {
    const std::lock_guard lock(mutex_);
    if (exhaustion.has_failure()) shared_.history.record_failed_inspection();
    shared_.is_unused_node = false;
    const auto writer = shared_.writers.find(process_id);
    if (writer != shared_.writers.end()) writer->second = true;
    handle.is_closed_by_opener |= process_id == handle.opener_id;
    closer.holder = {process_id, process_id == handle.opener_id && handle.is_written_by_opener, handle.can_map};
    closer.is_writer = process_id == 0 || writer != shared_.writers.end();
    closer.may_be_last = closer.is_writer || handle.is_closed_by_opener;
  }
  // Afterwards earlier closes have begun their publications. The read-ahead and the write-backs of this handle, which
  // would delay its RELEASE, are answered before this request.
  barrier_.run_after_received([=, self = shared_from_this()] {
    self->worker_.post_task([=, last_serial = self->publications_.get_last_serial()]() -> Task<void> {
      Status status = co_await self->handle_flush(closer, last_serial);
      if (status.is_ok()) status = self->check_inspections();
      if (const std::lock_guard lock(self->mutex_); self->shared_.inherited_mappings) {
        self->shared_.inherited_mappings->record_close(process_id);
      }
      if (ends_record_lock) {
        const std::lock_guard lock(self->mutex_);
        self->shared_.unlocking_close_deadline = self->worker_.get_clock().get_deadline(kUnlockingCloseTimeout);
      }
      before_reply();
      request.reply_status(status, status.is_ok() ? "" : self->get_node().path);
    });
  });
}

void WritableFile::synchronize_file(Request request) {
  worker_.post_task([self = shared_from_this(), request]() -> Task<void> {
    const Semaphore::Permit lock = co_await self->lock_file();
    const Status status = self->is_open() ? co_await self->save_changes() : self->final_status_;
    request.reply_status(status, self->get_node().path);
  });
}

Task<Status> WritableFile::handle_flush(Closer closer, std::uint64_t preceding_publication) {
  if (closer.status) co_await inspect_closer(closer);
  const Semaphore::Permit operation_lock = co_await lock_file();
  if (!is_open()) co_return final_status_;
  const WriterVerdict verdict = get_verdict();
  const bool is_interrupted = verdict.outcome == WriterOutcome::kInterrupted;
  // A child that only drops an inherited descriptor causes no commit unless the file has changed.
  if (!closer.may_be_last && !has_content()) co_return Status{};
  if (!closer.may_be_last) co_return co_await save_changes();
  if (!closer.is_writer && is_sealed()) {
    CO_RETURN_IF_ERROR(co_await save_changes());
    restart_release_timer();
    co_return Status{};
  }
  const auto is_file_open = [file = weak_from_this()]() -> Task<bool> {
    const std::shared_ptr<WritableFile> self = file.lock();
    if (!self) co_return false;
    co_return co_await self->has_handle_after_barrier();
  };
  const NodeState node = get_node();
  std::unique_lock lock(mutex_);
  if (dataset_path_.empty()) dataset_path_ = worker_.get_dataset_path(node.path);
  // A write that is still queued ends the seal.
  const std::optional<std::uint64_t> change_count =
      shared_.pending_write_count == 0 ? std::optional(shared_.change_count) : std::nullopt;
  shared_.preceding_publication.reset();
  shared_.has_begun_seal = true;
  lock.unlock();
  DraftSeal seal{mount_id_, is_file_open};
  CO_RETURN_IF_ERROR(co_await seal_file(std::move(seal), is_interrupted));
  if (is_interrupted && node.is_unpublished() && !node.is_detached) {
    co_return make_error(ErrorCode::kIoError, "the file will not be published: {}", describe_verdict(verdict));
  }
  lock.lock();
  if (change_count == shared_.change_count && !is_interrupted) shared_.preceding_publication = preceding_publication;
  lock.unlock();
  restart_release_timer();
  co_return Status{};
}

Task<void> WritableFile::inspect_closer(Closer closer) {
  struct Inspection {
    ExitState state = ExitState::kRunning;
    bool has_mapping = false;
    bool has_failed = false;
  };
  const bool is_exiting = !closer.status->has_memory;
  std::unique_lock lock(mutex_);
  // Inspecting a process whose execve() is closing this descriptor would deadlock. It has no mapping any more.
  const bool may_have_mapping = closer.is_writer && shared_.may_be_mapped && !is_exiting && !closer.status->is_in_exec;
  lock.unlock();
  Inspection inspection;
  if (is_exiting || may_have_mapping) {
    const auto inspect = [is_exiting, thread_id = closer.thread_id, file = identity_]() -> Result<Inspection> {
      const ExhaustionCheck exhaustion;
      return Inspection{.state = is_exiting ? read_closer_exit_state(thread_id) : ExitState::kRunning,
                        .has_mapping = !is_exiting && find_shared_mapping(thread_id, file) != Reference::kAbsent,
                        .has_failed = exhaustion.has_failure()};
    };
    Clock& clock = worker_.get_clock();
    const Result<Inspection> result = co_await run_with_deadline(clock, clock.get_deadline(kInspectionTimeout),
                                                                 worker_.get_loop().run_blocking(inspect));
    inspection = result.is_ok() ? *result : Inspection{.has_mapping = true};
  }
  const pid_t process_id = closer.holder.process_id;
  const ExhaustionCheck exhaustion;
  lock.lock();
  if (inspection.has_mapping) {
    watch_process(process_id).mapping_serial = ++shared_.last_mapping_serial;
    watch_descendants(process_id);
  } else if (inspection.state == ExitState::kUnknown && closer.is_writer) {
    watch_process(process_id).exited_holder = closer.holder;
  } else {
    shared_.watched_processes.erase(process_id);
  }
  if (inspection.state == ExitState::kKilled) shared_.history.record_kill(closer.holder);
  if (inspection.has_failed || exhaustion.has_failure()) shared_.history.record_failed_inspection();
}

void WritableFile::watch_descendants(pid_t process_id) {
  if (!is_open()) return;
  if (!shared_.inherited_mappings) {
    shared_.inherited_mappings = std::make_shared<InheritedMappings>(identity_, shared_.last_id_before_mapping);
    polling_tasks_.spawn_task([this]() -> Task<void> {
      while (true) {
        co_await check_inherited_mappings();
        co_await worker_.get_clock().sleep_for(kMappingPollInterval);
      }
    });
  }
  shared_.inherited_mappings->add_mapper(process_id);
}

Task<void> WritableFile::check_inherited_mappings() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<InheritedMappings> mappings = shared_.inherited_mappings;
  lock.unlock();
  if (!mappings) co_return;
  const auto poll_descendants = [mappings]() -> Result<std::optional<pid_t>> {
    const ExhaustionCheck exhaustion;
    const std::optional<pid_t> killed_id = mappings->poll_descendants();
    if (exhaustion.has_failure()) return Error{ErrorCode::kLimitExceeded, "the mount has no free descriptor"};
    return killed_id;
  };
  Clock& clock = worker_.get_clock();
  const Result<std::optional<pid_t>> killed_id = co_await run_with_deadline(
      clock, clock.get_deadline(kInspectionTimeout), worker_.get_loop().run_blocking(poll_descendants));
  lock.lock();
  if (killed_id.has_error(ErrorCode::kLimitExceeded)) shared_.history.record_failed_inspection();
  if (killed_id.is_ok() && *killed_id) shared_.history.record_kill({.process_id = **killed_id, .can_map = true});
}

void WritableFile::restart_release_timer() {
  if (std::exchange(release_tick_count_, kReleaseTickCount) > 0) return;
  polling_tasks_.spawn_task([this]() -> Task<void> {
    for (; release_tick_count_ > 0 && !barrier_.is_disconnected(); --release_tick_count_)
      co_await worker_.get_clock().sleep_for(kReleaseTickInterval);
  });
}

WriterVerdict WritableFile::get_verdict() {
  const std::lock_guard lock(mutex_);
  return shared_.history.get_verdict();
}

bool WritableFile::is_sealed() {
  const std::lock_guard lock(mutex_);
  return shared_.preceding_publication.has_value();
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
  std::unique_lock lock(mutex_);
  const std::map<pid_t, WatchedProcess> processes = shared_.watched_processes;
  lock.unlock();
  for (const auto& [id, process] : processes) {
    if (process.mapping_serial == 0) continue;
    const auto is_unmapped = [file = identity_, watch = process.watch]() -> Result<bool> {
      return find_shared_mapping(watch->get_process_id(), file) == Reference::kAbsent && watch->is_running();
    };
    Clock& clock = worker_.get_clock();
    const Result<bool> is_unneeded = co_await run_with_deadline(clock, clock.get_deadline(kInspectionTimeout),
                                                                worker_.get_loop().run_blocking(is_unmapped));
    if (!is_unneeded.is_ok() || !*is_unneeded) continue;
    const std::lock_guard erase_lock(mutex_);
    const auto current = shared_.watched_processes.find(id);
    if (current != shared_.watched_processes.end() && current->second.mapping_serial == process.mapping_serial) {
      shared_.watched_processes.erase(current);
    }
  }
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
      shared_.history.record_watched_end(id, state == ExitState::kKilled);
    }
  }
}

Task<Status> WritableFile::close_file() {
  co_await check_inherited_mappings();
  co_await check_watched_processes();
  const WriterVerdict verdict = get_verdict();
  if (verdict.outcome != WriterOutcome::kComplete) {
    const NodeState node = get_node();
    const std::string reason = describe_verdict(verdict);
    if (!prepare_doubtful_publication(verdict.outcome)) {
      co_await recover_file(reason, false);
      if (final_status_.is_ok() && node.is_unpublished() && !node.is_detached) {
        final_status_ = make_error(ErrorCode::kIoError, "the file is not published: {}", reason);
      }
      co_return final_status_;
    }
    log_warning("{} may be incomplete: {}", node.path, reason);
  }
  const Status status = co_await publish_file();
  if (status.is_ok()) co_return final_status_;
  co_await recover_file(status.get_error().message, is_sealed());
  final_status_ = status;
  co_return status;
}

Task<void> WritableFile::abandon_file(std::string reason, bool is_released) {
  const Semaphore::Permit lock = co_await lock_file();
  co_await close_unopened_file();
  // A forced unmount also ends every handle, by failing the calls of its writer.
  if (is_open() && is_released && is_sealed() && release_tick_count_ > 0) {
    co_await wait_for_publications(publications_.get_last_serial());
    static_cast<void>(co_await close_file());
  }
  if (is_open()) co_await recover_file(std::move(reason), is_sealed());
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

void WritableFile::advance_directory_times() {
  const NodeState directory = get_node_and_ancestors().second.front();
  const NodeAttributes& attributes = directory.attributes;
  nodes_.record_content_change(directory.id,
                               std::max(attributes.change_unix_ns, attributes.content_change_unix_ns) + 1);
}

void WritableFile::replace_removed_parent(NodeId parent_id, const pb::Entry& directory) {
  nodes_.replace_removed_parent(node_id_, parent_id,
                                make_node_attributes(directory, worker_.get_dataset_path(directory.path())));
}

Task<Result<Buffer>> WritableFile::read_data(std::uint64_t offset, std::size_t size) {
  CO_RETURN_IF_ERROR(final_status_);
  co_return co_await load_data(offset, size);
}

Task<Status> WritableFile::truncate_file(std::uint64_t size, pid_t thread_id) {
  CO_RETURN_IF_ERROR(final_status_);
  {
    const std::lock_guard lock(mutex_);
    shared_.history.record_resize(add_writer(thread_id));
    shared_.record_content_change();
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

bool WritableFile::change_unsealed_attributes(const pb::Attributes& change) {
  const std::lock_guard lock(mutex_);
  if (shared_.is_closing || (shared_.has_begun_seal && changes_more_than_times(change))) return false;
  record_attribute_change(change);
  return true;
}

Task<Status> WritableFile::save_sealed_attributes(const pb::Attributes& change) {
  if (const std::lock_guard lock(mutex_); !shared_.has_begun_seal || !changes_more_than_times(change))
    co_return Status{};
  co_return co_await save_changes();
}

void WritableFile::record_attribute_change(const pb::Attributes& change) {
  nodes_.change_attributes(node_id_, [&](NodeAttributes& attributes) {
    apply_attribute_change(attributes, change);
    attributes.change_unix_ns = get_current_unix_ns();
  });
  shared_.has_unsaved_attributes = true;
}

}  // namespace paldera::mount
