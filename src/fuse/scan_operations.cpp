// Fetches names and bytes ahead of a program that opens a directory's files in the order of its listing. The open
// itself still asks the site. journal/small-files-in-the-mount.md has the reasoning.

#include "base/path.h"
#include "base/scope_exit.h"
#include "fuse/file_system.h"
#include "fuse/lookup_purpose.h"

namespace paldera::mount {
namespace {

// The listing was requested at `time`, when the directory had `removal_count`.
ScanPage make_scan_page(const Worker& worker, const pb::ListDirectory::Response& listing, std::uint64_t removal_count,
                        TimePoint time, std::size_t max_file_count) {
  ScanPage page{.has_more = listing.has_more()};
  const pb::Entry* last_entry = nullptr;
  for (const pb::Entry& entry : listing.entries()) {
    if (entry.has_staged()) return {};
    if (page.files.size() == max_file_count) {
      page.has_more = true;
      break;
    }
    last_entry = &entry;
    if (entry.type() != pb::ENTRY_TYPE_FILE) continue;
    page.files.emplace_back(std::string(get_base_name(entry.path())), convert_entry(worker, entry), time,
                            removal_count);
  }
  if (last_entry != nullptr) page.last_key = get_sort_key(*last_entry);
  return page;
}

}  // namespace

void FileSystem::begin_scan(Worker& worker, NodeId directory_id, const pb::ListDirectory::Response& listing,
                            std::uint64_t removal_count, TimePoint time) {
  scans_.begin_scan(directory_id, make_scan_page(worker, listing, removal_count, time, ScanTable::kFirstPageFileCount));
}

void FileSystem::advance_scan(const NodeState& node) {
  const std::optional<ScanTable::PageRequest> request = scans_.record_open(node.parent_id, get_base_name(node.path));
  if (!request) return;
  // A rename may have moved the node since, and released its former directory.
  const NodeId directory_id = nodes_.retain_parent(node.id).parent_id;
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker, scanned_id = node.parent_id]() -> Task<void> {
    const ScopeExit release_directory([&] { nodes_.forget_node(directory_id, 1); });
    std::optional<ScanPage> page;
    if (directory_id == scanned_id) {
      Result<ScanPage> result = co_await fetch_scan_page(worker, directory_id, request->start_after);
      if (result.is_ok()) page = *std::move(result);
    }
    scans_.complete_page(scanned_id, request->scan_id, std::move(page));
  });
}

Task<Result<ScanPage>> FileSystem::fetch_scan_page(Worker& worker, NodeId directory_id, std::string start_after) {
  const PathLocks::Lock lock = co_await lock_path(worker, directory_id);
  const NodeState directory = nodes_.get_node(directory_id);
  const TimePoint time = get_monotonic_time();
  CO_ASSIGN_OR_RETURN(
      const pb::ListDirectory::Response listing,
      co_await worker.get_client().list_directory(
          {.path = directory.path, .start_after = std::move(start_after), .limit = ScanTable::kPageEntryCount}));
  // The kernel checks the permissions of this directory, so the files of another at its path must not appear in it.
  CO_RETURN_IF_ERROR(co_await check_directory(worker.get_client(), directory));
  co_return make_scan_page(worker, listing, directory.removal_count, time, ScanTable::kPageEntryCount);
}

bool FileSystem::reply_prefetched_entry(const Request& request, NodeId parent_id, const std::string& name) {
  const std::optional<ListedFile> file = scans_.take_file(parent_id, name);
  const pid_t thread_id = request.get_caller().pid;
  if (!file || !can_inspect_lookups_ || !is_reading_call(thread_id)) return false;
  const TimePoint oldest_time = get_monotonic_time() - kAttributeLifetime;
  if (file->fetch_time <= oldest_time) return false;
  if (file->attributes.inherits_any() && !nodes_.list_outdated_attribute_sources(parent_id, oldest_time).empty()) {
    return false;
  }
  const std::optional<NodeState> node =
      nodes_.bind_prefetched_child(parent_id, name, file->attributes, file->fetch_time, file->removal_count);
  if (!node) return false;
  leaf_lookups_.remove_thread(thread_id);
  repeated_opens_.record_link_lookup(thread_id, {parent_id, name}, true);
  fuse_entry_param entry = make_entry_reply(*node);
  entry.attr_timeout = entry.entry_timeout = to_seconds(file->fetch_time - oldest_time);
  fuse_reply_entry(request.get_handle(), &entry);
  return true;
}

void FileSystem::prefetch_scanned_files(NodeId id, const StoredFile& file) {
  if (read_path_.is_read_in_close_order(file.dataset_path)) return;
  const NodeState node = nodes_.get_node(id);
  for (const ListedFile& next :
       scans_.record_read(node.parent_id, get_base_name(node.path), read_path_.get_block_bytes(),
                          read_path_.get_max_read_ahead_bytes())) {
    pb::Entry entry = make_file_entry(next.attributes, join_path(get_parent_path(node.path), next.name));
    read_path_.prefetch_block(std::make_shared<const StoredFile>(file.dataset_path, std::move(entry)), 0);
  }
}

}  // namespace paldera::mount
