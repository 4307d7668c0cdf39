#include "fuse/block_cache.h"

#include <algorithm>

#include "client/row_size.h"
#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

constexpr std::uint64_t kMinBlockBytes = 2 * kMiB;
// Bounds the number of blocks of small files.
constexpr std::uint64_t kMinChargedBytes = 64 * kKiB;
constexpr std::size_t kMaxReaderCount = 64;
// A block that has not been used for this long may be replaced.
constexpr Duration kBlockLifetime = 1s;

std::uint64_t compute_block_bytes(const pb::SiteSettings& settings) {
  return round_up(kMinBlockBytes, get_full_row_size(settings));
}

}  // namespace

BlockCache::BlockCache(Client& client, std::uint64_t capacity_bytes)
    : client_(client),
      block_bytes_(compute_block_bytes(client.get_view().get_settings())),
      capacity_bytes_(std::max(capacity_bytes, block_bytes_)) {}

void BlockCache::remove_reader(const StoredFile& file) {
  readers_.remove_if([key = get_file_key(file)](const auto& cached) { return cached.first == key; });
}

void BlockCache::add_reader(const StoredFile& file, std::unique_ptr<FileReader> reader) {
  remove_reader(file);
  readers_.emplace_front(get_file_key(file), std::move(reader));
  if (readers_.size() > kMaxReaderCount) readers_.pop_back();
}

std::shared_ptr<FileReader> BlockCache::get_reader(const StoredFile& file) {
  const FileKey key = get_file_key(file);
  const auto found = std::ranges::find_if(readers_, [&](const auto& cached) { return cached.first == key; });
  if (found == readers_.end()) {
    add_reader(file, client_.open_file_with_layout(file.dataset_path, file.entry, {}));
  } else {
    readers_.splice(readers_.begin(), readers_, found);
  }
  return readers_.front().second;
}

BlockCache::BlockMap::iterator BlockCache::erase_block(BlockMap::iterator block) {
  used_bytes_ -= std::max(block->second->size, kMinChargedBytes);
  return blocks_.erase(block);
}

bool BlockCache::reserve_memory(std::uint64_t size) {
  size = std::max(size, kMinChargedBytes);
  const TimePoint expiry_time = get_monotonic_time() - kBlockLifetime;
  for (auto block = blocks_.begin(); block != blocks_.end() && used_bytes_ + size > capacity_bytes_;) {
    block = block->second->data && block->second->use_time < expiry_time ? erase_block(block) : std::next(block);
  }
  if (used_bytes_ + size > capacity_bytes_) return false;
  used_bytes_ += size;
  return true;
}

void BlockCache::prefetch_block(const StoredFile& file, std::uint64_t block_index) {
  const std::uint64_t offset = block_index * block_bytes_;
  BlockKey key{get_file_key(file), block_index};
  std::unique_lock lock(mutex_);
  if (offset >= file.entry.size() || blocks_.contains(key)) return;
  const std::uint64_t size = std::min(block_bytes_, file.entry.size() - offset);
  if (!reserve_memory(size)) return;
  const auto block = blocks_[std::move(key)] = std::make_shared<Block>(size);
  lock.unlock();
  fetches_.spawn_task([this, reader = get_reader(file), offset, block]() -> Task<void> {
    Result<BufferList> data = co_await reader->read_range(offset, block->size);
    const std::lock_guard block_lock(mutex_);
    block->data = std::move(data);
    block->use_time = get_monotonic_time();
    block->fetched.notify_all();
  });
}

std::optional<BufferList> BlockCache::deliver_range(const BlockKey& key, Block& block, std::uint64_t offset,
                                                    std::uint64_t size) {
  std::optional<BufferList> range;
  if (block.data->is_ok()) range = slice_buffers(**block.data, offset % block_bytes_, size);
  block.use_time = get_monotonic_time();
  block.delivered_bytes += size;
  const auto found = blocks_.find(key);
  const bool is_consumed = !range || block.delivered_bytes >= block.size;
  if (is_consumed && found != blocks_.end() && found->second.get() == &block) erase_block(found);
  return range;
}

std::optional<BufferList> BlockCache::find_range(const StoredFile& file, std::uint64_t offset, std::uint64_t size) {
  const BlockKey key{get_file_key(file), offset / block_bytes_};
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(key);
  if (found == blocks_.end() || !found->second->data) return std::nullopt;
  return deliver_range(key, *found->second, offset, size);
}

Task<Result<BufferList>> BlockCache::read_range(const StoredFile& file, std::uint64_t offset, std::uint64_t size) {
  const BlockKey key{get_file_key(file), offset / block_bytes_};
  std::shared_ptr<Block> block;
  if (const std::lock_guard lock(mutex_); blocks_.contains(key)) block = blocks_.at(key);
  if (block) {
    // Only this thread sets `data`.
    while (!block->data) co_await block->fetched.wait();
    const std::lock_guard lock(mutex_);
    if (std::optional<BufferList> range = deliver_range(key, *block, offset, size)) co_return *std::move(range);
  }
  const std::shared_ptr<FileReader> reader = get_reader(file);
  co_return co_await reader->read_range(offset, size);
}

}  // namespace paldera::mount
