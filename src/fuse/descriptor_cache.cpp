#include "fuse/descriptor_cache.h"

#include <algorithm>

namespace paldera::mount {
namespace {

constexpr std::size_t kMaxTableCount = 16;
constexpr std::size_t kMaxClosedInodeCount = 16384;

void remove_inodes(DescriptorInodes& inodes, std::vector<std::uint64_t> closed_inodes) {
  std::ranges::sort(closed_inodes);
  std::ranges::replace_if(
      inodes, [&](std::uint64_t number) { return std::ranges::binary_search(closed_inodes, number); }, 0);
}

}  // namespace

Reference DescriptorCache::find_writable_descriptor(DescriptorTableId table_id, pid_t thread_id,
                                                    const FileIdentity& file, std::vector<std::uint64_t>* socket_inodes,
                                                    std::vector<std::size_t>* ring_numbers) {
  const auto is_previous = [&](const Table& table) { return table.id == table_id && table.is_complete; };
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find_if(tables_, is_previous);
  Table previous = found == tables_.end() || found->is_outdated || is_disabled_ ? Table{} : *found;
  Table& current = tables_.emplace_front(table_id);
  lock.unlock();

  remove_inodes(previous.inodes, std::move(previous.closed_inodes));
  const Reference reference =
      mount::find_writable_descriptor(thread_id, file, &previous.inodes, socket_inodes, ring_numbers);

  lock.lock();
  std::size_t table_count = 0;
  tables_.remove_if(
      [&](const Table& table) { return is_previous(table) || (table.is_complete && ++table_count >= kMaxTableCount); });
  current.inodes = std::move(previous.inodes);
  current.is_complete = true;
  return reference;
}

void DescriptorCache::record_close(DescriptorTableId table_id, std::uint64_t inode_number) {
  const std::lock_guard lock(mutex_);
  for (Table& table : tables_) {
    if (table.id != table_id) continue;
    table.is_outdated = table.closed_inodes.size() == kMaxClosedInodeCount;
    if (!table.is_outdated) table.closed_inodes.push_back(inode_number);
  }
}

void DescriptorCache::disable_caching() {
  const std::lock_guard lock(mutex_);
  is_disabled_ = true;
}

}  // namespace paldera::mount
