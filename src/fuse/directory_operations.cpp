#include <algorithm>

#include "base/path.h"
#include "client/dataset_copy.h"
#include "fuse/directory_stream.h"
#include "fuse/file_system.h"

namespace paldera::mount {
namespace {

// Offsets 0 and 1 are "." and "..". The unpublished files follow, and then the entries of the site.
constexpr std::uint64_t kDotEntryCount = 2;
// The bits above this many are the id of the listing. See RecentListings.
constexpr int kIndexBitCount = 32;
constexpr Duration kOpenCheckTimeout = 5s;

struct DirectoryHandle {
  DirectoryStream stream;
  std::uint32_t listing_id = 0;     // 0 unless the mount is exportable.
  std::uint64_t removal_count = 0;  // Of the directory when the listing began.
  TimePoint begin_time;
  // Sorted by name. They are collected first, so that a file which is published meanwhile cannot be missed.
  std::vector<std::pair<std::string, struct stat>> unpublished_files;
  std::shared_ptr<MoveSource> move_source;  // Set if the listing precedes a mover's copy.

  bool has_unpublished_file(const std::string& name) const {
    return std::ranges::binary_search(unpublished_files, name, {},
                                      [](const auto& file) -> auto& { return file.first; });
  }
};

DirectoryHandle begin_listing(const NodeTable& nodes, const NodeState& directory, std::shared_ptr<MoveSource> source) {
  DirectoryHandle handle{.removal_count = directory.removal_count, .begin_time = get_monotonic_time()};
  if (source && source->begin_listing(directory.path, directory.attributes)) handle.move_source = std::move(source);
  for (const NodeState& child : nodes.list_unpublished_children(directory.id)) {
    if (handle.move_source) handle.move_source->record_entry(child.path, child.attributes);
    handle.unpublished_files.emplace_back(get_base_name(child.path), to_file_status(child.attributes));
  }
  std::ranges::sort(handle.unpublished_files, {}, [](const auto& file) -> auto& { return file.first; });
  return handle;
}

// Returns whether `handle` has the listing of `offset` afterwards. A read-only mount has no unpublished files.
bool resume_listing(RecentListings& listings, std::uint64_t inode_number, std::uint64_t offset,
                    DirectoryHandle& handle) {
  const auto listing_id = static_cast<std::uint32_t>(offset >> kIndexBitCount);
  if (listing_id != 0 && listing_id == handle.listing_id) return true;
  std::optional<DirectoryStream> stream = listings.find_listing(listing_id, inode_number);
  if (!stream) return false;
  handle = {.stream = *std::move(stream), .listing_id = listing_id};
  return true;
}

DirectoryHandle& get_handle(const fuse_file_info& info) { return *reinterpret_cast<DirectoryHandle*>(info.fh); }

class DirectoryReply {
 public:
  DirectoryReply(Request request, std::size_t capacity, bool includes_attributes, std::uint64_t base_offset)
      : request_(request), buffer_(capacity), includes_attributes_(includes_attributes), base_offset_(base_offset) {}

  bool has_room(const std::string& name) const {
    return size_ + encode_entry(nullptr, 0, name, {}, 0) <= buffer_.size();
  }
  // With `entry.ino` 0, the kernel takes only the name, the type and the inode number.
  void add_entry(const std::string& name, const fuse_entry_param& entry, std::uint64_t next_offset) {
    size_ += encode_entry(buffer_.data() + size_, buffer_.size() - size_, name, entry, next_offset);
  }
  bool is_empty() const { return size_ == 0; }
  void send_reply() const { fuse_reply_buf(request_.get_handle(), buffer_.data(), size_); }

 private:
  std::size_t encode_entry(char* target, std::size_t capacity, const std::string& name, const fuse_entry_param& entry,
                           std::uint64_t next_offset) const {
    const auto offset = static_cast<off_t>(base_offset_ + next_offset);
    return includes_attributes_
               ? fuse_add_direntry_plus(request_.get_handle(), target, capacity, name.c_str(), &entry, offset)
               : fuse_add_direntry(request_.get_handle(), target, capacity, name.c_str(), &entry.attr, offset);
  }

  Request request_;
  std::vector<char> buffer_;
  std::size_t size_ = 0;
  bool includes_attributes_;
  std::uint64_t base_offset_;
};

}  // namespace

// After ESTALE the kernel repeats an open with fresh lookups, but not a read. Any other error is left to the read.
void FileSystem::open_directory(Request request, NodeId id, fuse_file_info info) {
  post_node_operation(id, [=, this](Worker& worker, NodeState /*node*/) mutable -> Task<void> {
    const PathLocks::Lock lock = co_await lock_path(worker, id);
    const NodeState node = nodes_.get_node(id);
    Clock& clock = worker.get_clock();
    const Status status = co_await run_with_deadline(clock, clock.get_deadline(kOpenCheckTimeout),
                                                     check_directory(worker.get_client(), node));
    if (status.has_error(ErrorCode::kExpired) && !node.is_removed_directory()) {
      co_return request.reply_status(status, node.path);
    }
    const Status move_status = co_await check_mover_open(worker, request.get_caller().pid, node);
    if (!move_status.is_ok()) co_return request.reply_status(move_status, node.path);
    info.fh = reinterpret_cast<std::uint64_t>(new DirectoryHandle);
    fuse_reply_open(request.get_handle(), &info);
  });
}

// The kernel serializes the reads of one handle.
void FileSystem::read_directory(Request request, NodeId id, const fuse_file_info& info, std::uint64_t offset,
                                std::size_t size, bool includes_attributes) {
  post_node_operation(id, [=, this, &handle = get_handle(info)](Worker& worker, NodeState node) mutable -> Task<void> {
    const PathLocks::Lock lock = co_await lock_path(worker, id);
    node = nodes_.get_node(id);
    if (offset == 0) {
      const Result<std::shared_ptr<MoveSource>> source = movers_.find_source(request.get_caller().pid, node.path);
      if (!source.is_ok()) co_return request.reply_status(source.get_error(), node.path);
      handle = begin_listing(nodes_, node, *source);
      if (is_exportable_) handle.listing_id = recent_listings_.allocate_listing_id();
    } else if (is_exportable_ && !resume_listing(recent_listings_, node.attributes.inode_number, offset, handle)) {
      co_return request.refuse_operation(ESTALE, node.path, fmt::format("offset {} is in no recent listing", offset));
    }
    const std::uint64_t base_offset = std::uint64_t{handle.listing_id} << kIndexBitCount;
    if (offset != 0) offset -= base_offset;
    const std::uint64_t site_offset = kDotEntryCount + handle.unpublished_files.size();
    const std::uint64_t first_index = std::max(offset, site_offset) - site_offset;
    Status status = co_await handle.stream.seek_entry(worker.get_client(), node, first_index, is_exportable_);
    if (status.is_ok() && offset == 0 && handle.stream.find_entry(0) == nullptr) {
      status = co_await check_not_staged_at_primary(worker.get_client(), node.path);
    }
    if (status.is_ok() && includes_attributes && get_monotonic_time() < handle.begin_time + kAttributeLifetime) {
      status = co_await refresh_inherited_attributes(worker, id);
    }
    // readdir(3) takes ENOENT for the end of the directory.
    if (is_stale_path(status)) co_return request.refuse_operation(ESTALE, node.path, status.get_error().message);
    if (!status.is_ok()) co_return request.reply_status(status, node.path);

    if (offset == 0) begin_scan(worker, id, handle.stream.get_page(), handle.removal_count, handle.begin_time);
    if (is_exportable_) recent_listings_.store_listing(handle.listing_id, node.attributes.inode_number, handle.stream);

    // The attributes are as old as the listing.
    const Duration lifetime = handle.begin_time + kAttributeLifetime - get_monotonic_time();
    DirectoryReply reply(request, size, includes_attributes, base_offset);
    for (; offset < kDotEntryCount; ++offset) {
      reply.add_entry(offset == 0 ? "." : "..", {.attr = to_file_status(node.attributes)}, offset + 1);
    }
    for (; offset < site_offset; ++offset) {
      const auto& [name, attributes] = handle.unpublished_files[offset - kDotEntryCount];
      if (!reply.has_room(name)) co_return reply.send_reply();
      reply.add_entry(name, {.attr = attributes}, offset + 1);
    }
    while (const pb::Entry* entry = handle.stream.find_entry(offset - site_offset)) {
      const std::string name(get_base_name(entry->path()));
      if (handle.has_unpublished_file(name)) {
        ++offset;
        continue;
      }
      if (!reply.has_room(name)) break;
      const NodeAttributes attributes = convert_entry(worker, *entry);
      if (handle.move_source) handle.move_source->record_entry(join_path(node.path, name), attributes);
      // A listing lacks the times of a dataset's root, so the kernel must look it up, as it does a staged leaf.
      const std::optional<NodeState> child = includes_attributes && lifetime > Duration{} &&
                                                     !attributes.is_staged_leaf() && !is_dataset_root(worker, *entry)
                                                 ? nodes_.bind_listed_child(id, name, attributes, handle.removal_count)
                                                 : std::nullopt;
      fuse_entry_param listed = child ? make_entry_reply(*child) : fuse_entry_param{.attr = to_file_status(attributes)};
      if (child) listed.attr_timeout = listed.entry_timeout = to_seconds(lifetime);
      reply.add_entry(name, listed, ++offset);
    }
    // An empty reply would end the listing.
    if (reply.is_empty() && offset > site_offset + first_index)
      co_return read_directory(request, id, info, base_offset + offset, size, includes_attributes);
    reply.send_reply();
  });
}

void FileSystem::release_directory(Request request, const fuse_file_info& info) {
  delete &get_handle(info);
  request.reply_error_number(0);
}

}  // namespace paldera::mount
