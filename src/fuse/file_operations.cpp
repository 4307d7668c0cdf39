#include <fcntl.h>

#include "fuse/file_system.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera::mount {
namespace {

// In failure timeouts: how long a create waits for the replica site to release the name (I10).
constexpr int kNameWaitFactor = 3;
constexpr Duration kNamePollInterval = 10ms;
constexpr Duration kFreeNameLifetime = 100ms;
// A smaller read is cheaper through the page cache, so it counts as this many bytes.
constexpr std::uint64_t kMinDirectReadBytes = 128 * kKiB;

// One open() of a file.
struct FileHandle {
  std::uint64_t inode_number = 0;
  std::shared_ptr<WritableFile> file;  // Set if it was opened for writing.
  ReadStream stream;
  bool reads_directly = false;
};

FileHandle& get_handle(const fuse_file_info& info) { return *reinterpret_cast<FileHandle*>(info.fh); }

bool is_writing_open(int flags) { return (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0; }

// Bypassing the page cache saves a writer the allocation of pages and a copy.
FileHandle& create_handle(fuse_file_info& info, const NodeState& node, std::shared_ptr<WritableFile> file = nullptr,
                          bool may_bypass_cache = false) {
  info.direct_io = may_bypass_cache && (info.flags & O_ACCMODE) != O_RDONLY;
  info.fh = reinterpret_cast<std::uint64_t>(new FileHandle{node.attributes.inode_number, std::move(file)});
  return get_handle(info);
}

void refuse_change(Worker& worker, const Request& request, const NodeState& node) {
  const pb::SiteRole role = worker.get_client().get_view().get_map().role();
  if (is_read_only_site(role)) {
    return request.refuse_operation(EROFS, node.path, "this site is read-only");
  }
  request.refuse_operation(EPERM, node.path, "a closed file cannot be overwritten, appended to or truncated");
}

std::shared_ptr<const StoredFile> make_stored_file(const Worker& worker, const NodeState& node) {
  StoredFile file{std::string(worker.get_dataset_path(node.path))};
  file.entry.set_path(node.path);
  file.entry.set_sequence(node.attributes.sequence);
  file.entry.set_creation_unix_ns(node.attributes.creation_unix_ns);
  file.entry.set_size(node.attributes.size);
  file.entry.set_checksum(node.attributes.checksum);
  return std::make_shared<const StoredFile>(std::move(file));
}

}  // namespace

void FileSystem::record_free_name(const std::string& path, TimePoint time) {
  const std::lock_guard lock(mutex_);
  free_names_[std::hash<std::string>()(path) % free_names_.size()] = {path, time};
}

Task<Status> FileSystem::check_creation(Worker& worker, std::string path) {
  const auto take_free_name = [&] {
    const std::lock_guard lock(mutex_);
    FreeName& name = free_names_[std::hash<std::string>()(path) % free_names_.size()];
    return name.path == path && get_monotonic_time() - std::exchange(name.time, {}) < kFreeNameLifetime;
  };
  if (take_free_name()) co_return Status{};
  Client& client = worker.get_client();
  const Deadline deadline = worker.get_clock().get_deadline(kNameWaitFactor * client.get_view().get_failure_timeout());
  while (true) {
    CO_ASSIGN_OR_RETURN(const NameState state, co_await client.look_up_name(path));
    if (state.entry) co_return Error{ErrorCode::kAlreadyExists, "the name exists"};
    const bool is_final = !state.creation_status.has_error(ErrorCode::kNameNotReleased);
    if (is_final || get_monotonic_time() >= deadline) co_return state.creation_status;
    co_await worker.get_clock().sleep_for(kNamePollInterval);
  }
}

// A directory stays with one worker, and so in one open segment, until its files overlap in time.
Worker& FileSystem::choose_writing_worker(NodeId parent_id) const {
  Worker* chosen = workers_[parent_id % workers_.size()].get();
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (worker->get_open_file_count() * 2 < chosen->get_open_file_count()) chosen = worker.get();
  }
  return *chosen;
}

void FileSystem::create_file(Request request, NodeId parent_id, std::string name, mode_t mode, fuse_file_info info) {
  const std::string path = get_child_path(parent_id, name);
  if (request.get_caller().pid == 0) {
    return request.refuse_operation(EPERM, path, "the writer is outside the mount's PID namespace");
  }
  Worker& worker = choose_writing_worker(parent_id);
  worker.post_task([=, this, &worker]() mutable -> Task<void> {
    const bool is_exclusive = (info.flags & O_EXCL) != 0;
    const Status status = co_await check_creation(worker, path);
    // After ESTALE the kernel looks the name up again, and opens what it finds.
    if (status.has_error(ErrorCode::kAlreadyExists))
      co_return request.reply_error_number(is_exclusive ? EEXIST : ESTALE);
    if (!status.is_ok()) co_return request.reply_status(status, path);
    const std::uint64_t inode_number = next_inode_number_++;
    // WritableFile recovers the bytes after every failed close.
    auto writer = co_await worker.get_client().create_file(
        path, {.accepts_identical = false, .recovers_after_finish = false, .inode_number = inode_number});
    if (!writer.is_ok()) co_return request.reply_status(writer.get_error(), path);

    NodeAttributes attributes = make_new_attributes(request, parent_id, mode);
    attributes.inode_number = inode_number;
    const std::optional<NodeState> node = nodes_.add_open_file(parent_id, name, attributes, [&](NodeId id) {
      return std::make_shared<WritableFile>(nodes_, descriptors_, worker, id,
                                            FileIdentity{device_, attributes.inode_number}, *std::move(writer));
    });
    if (!node) co_return request.refuse_operation(is_exclusive ? EEXIST : EBUSY, path, "another process is writing it");
    worker.add_open_file(node->file);
    node->file->add_handle(request.get_caller().pid, info.flags);
    create_handle(info, *node, node->file, has_coherent_direct_io_);
    const fuse_entry_param entry = make_entry_reply(*node);
    fuse_reply_create(request.get_handle(), &entry, &info);
  });
}

void FileSystem::open_file(Request request, NodeId id, fuse_file_info info) {
  const NodeState state = nodes_.get_node(id);
  if (!state.file && !is_writing_open(info.flags)) {
    Worker& worker = read_path_.get_block_worker(state.attributes.entry_key, 0);
    return worker.post_task([=, this, &worker] { return open_closed_file(worker, request, state, info); });
  }
  post_node_operation(id, [=, this](Worker& worker, NodeState node) mutable -> Task<void> {
    if (!is_writing_open(info.flags)) {
      create_handle(info, node);
      fuse_reply_open(request.get_handle(), &info);
    } else if (node.file && node.file->add_handle(request.get_caller().pid, info.flags)) {
      co_await open_writable_file(request, node, info);
    } else if (node.attributes.entry_key == 0 || !(co_await fetch_entry(worker, node)).is_ok()) {
      request.reply_error_number(ESTALE);
    } else {
      refuse_change(worker, request, node);
    }
  });
}

Task<void> FileSystem::open_writable_file(Request request, NodeState node, fuse_file_info info) {
  // The writer repeats the error of a truncation in every later call.
  if ((info.flags & O_TRUNC) != 0) static_cast<void>(co_await node.file->truncate_file(0));
  create_handle(info, node, node.file, has_coherent_direct_io_);
  fuse_reply_open(request.get_handle(), &info);
}

// Asks the site even if the kernel has the name and the pages, so that an open never shows a replaced file.
Task<void> FileSystem::open_closed_file(Worker& worker, Request request, NodeState node, fuse_file_info info) {
  auto reader = co_await worker.get_client().open_file(node.path, RedirectPolicy::kRefuse);
  const bool is_replaced = reader.is_ok()
                               ? !convert_entry(worker, (*reader)->get_entry()).is_same_entry(node.attributes)
                               : reader.has_error(ErrorCode::kNotFound);
  if (is_replaced) co_return request.reply_error_number(ESTALE);
  if (!reader.is_ok()) co_return request.reply_status(reader.get_error(), node.path);
  FileHandle& handle = create_handle(info, node);
  handle.stream.file = make_stored_file(worker, node);
  worker.get_cache().add_reader(*handle.stream.file, *std::move(reader));
  // Filling the page cache takes a reader longer than its reads, and gains only if the file is read again.
  handle.reads_directly = has_coherent_direct_io_ && node.attributes.size >= min_direct_file_bytes_ &&
                          nodes_.add_direct_read_bytes(node.id, 0) < node.attributes.size;
  info.direct_io = handle.reads_directly;
  info.keep_cache = !nodes_.take_written_flag(node.id);
  fuse_reply_open(request.get_handle(), &info);
}

void FileSystem::read_data(Request request, NodeId id, const fuse_file_info& info, std::uint64_t offset,
                           std::size_t size) {
  if (get_handle(info).reads_directly) nodes_.add_direct_read_bytes(id, std::max(size, kMinDirectReadBytes));
  ReadStream& stream = get_handle(info).stream;
  if (std::unique_lock lock(stream.mutex); stream.file) {
    lock.unlock();
    return read_path_.read_data(request, stream, offset, size);
  }
  post_node_operation(id, [=, this, &stream](Worker& worker, NodeState node) -> Task<void> {
    if (node.file) {
      const Result<Buffer> data = co_await node.file->read_data(offset, size);
      if (!data.is_ok()) co_return request.reply_status(data.get_error(), node.path);
      fuse_reply_buf(request.get_handle(), data->as_string_view().data(), data->size());
      co_return;
    }
    if (node.attributes.entry_key == 0) co_return request.refuse_operation(ESTALE, node.path, "it was not published");
    if (const std::lock_guard lock(stream.mutex); !stream.file) stream.file = make_stored_file(worker, node);
    read_path_.read_data(request, stream, offset, size);
  });
}

void FileSystem::write_data(Request request, const fuse_file_info& info, std::uint64_t offset, Buffer data) {
  const std::shared_ptr<WritableFile> file = get_handle(info).file;
  if (!file) return request.reply_error_number(EBADF);
  file->write_data(request, info.writepage ? 0 : request.get_caller().pid, offset, std::move(data));
}

// Space cannot be reserved, so allocation only extends the file.
void FileSystem::allocate_range(Request request, NodeId id, int mode, std::uint64_t end_offset) {
  if (mode != 0) return request.reply_error_number(mode == FALLOC_FL_KEEP_SIZE ? 0 : EOPNOTSUPP);
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    if (co_await resize_file(worker, request, node, std::max(end_offset, node.attributes.size))) {
      request.reply_error_number(0);
    }
  });
}

Task<bool> FileSystem::resize_file(Worker& worker, Request request, const NodeState& node, std::uint64_t size) {
  if (!node.file) {
    refuse_change(worker, request, node);
  } else if (size > kMaxFileBytes) {
    request.refuse_operation(EFBIG, node.path, "a file has at most 1 TiB");
  } else if (const Status status = co_await node.file->truncate_file(size); !status.is_ok()) {
    request.reply_status(status, node.path);
  } else {
    co_return true;
  }
  co_return false;
}

void FileSystem::flush_file(Request request, const fuse_file_info& info) {
  const DescriptorTableId table_id{info.lock_owner};
  descriptors_.record_close(table_id, get_handle(info).inode_number);
  const std::shared_ptr<WritableFile> file = get_handle(info).file;
  file ? file->flush_file(request, table_id) : request.reply_error_number(0);
}

void FileSystem::synchronize_file(Request request, NodeId id) {
  post_node_operation(id, [request](Worker& /*worker*/, NodeState node) -> Task<void> {
    request.reply_status(node.file ? co_await node.file->save_draft() : Status{}, node.path);
  });
}

void FileSystem::release_file(Request request, const fuse_file_info& info) {
  const std::unique_ptr<FileHandle> handle(&get_handle(info));
  handle->file ? handle->file->release_handle(request) : request.reply_error_number(0);
}

}  // namespace paldera::mount
