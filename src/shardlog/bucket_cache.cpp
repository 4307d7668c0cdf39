#include "shardlog/bucket_cache.h"

#include <utility>

namespace paldera::shardlog {

namespace {

constexpr std::size_t kMaxRecentKeyBytes = 256;
constexpr std::size_t kMaxRecentValueBytes = 768;
// A string's capacity may be twice its largest size.
constexpr std::size_t kRecentValueSlotBytes = sizeof(RecentValue) + 2 * (kMaxRecentKeyBytes + kMaxRecentValueBytes);
constexpr std::uint64_t kValueMemoryDivisor = 8;
// The element of the queue and the control block.
constexpr std::size_t kBucketOverheadBytes = 48;

}  // namespace

BucketCache::BucketCache(std::uint64_t limit_bytes)
    : limit_bytes_(limit_bytes - limit_bytes / kValueMemoryDivisor),
      values_(1 + limit_bytes / kValueMemoryDivisor / kRecentValueSlotBytes) {}

void BucketCache::update_size(const std::shared_ptr<Bucket>& bucket) {
  if (std::exchange(bucket->is_cached, true)) {
    size_bytes_ -= bucket->cached_bytes;
  } else {
    buckets_.push_back(bucket);
  }
  bucket->cached_bytes = kBucketOverheadBytes + sizeof(Bucket) + bucket->keys.get_allocated_bytes() +
                         bucket->hashes.capacity() * sizeof(std::uint64_t) +
                         bucket->links.capacity() * sizeof(BucketLink);
  size_bytes_ += bucket->cached_bytes;
}

void BucketCache::drop_keys(const std::shared_ptr<Bucket>& leaf) {
  std::exchange(leaf->keys, {});  // An assignment would keep the capacity of a string.
  leaf->hashes.shrink_to_fit();
  update_size(leaf);
}

void BucketCache::evict_buckets() {
  while (size_bytes_ > limit_bytes_) {
    std::shared_ptr<Bucket> bucket = std::move(buckets_.front());
    buckets_.pop_front();
    if (std::exchange(bucket->is_referenced, false)) {
      buckets_.push_back(std::move(bucket));
      continue;
    }
    size_bytes_ -= bucket->cached_bytes;
    bucket->is_cached = false;
    // A leaf first loses only its keys, unless a scan is using them.
    if (!bucket->hashes.empty() && bucket->has_keys() && bucket.use_count() == 1) drop_keys(bucket);
  }
}

std::size_t BucketCache::get_value_index(std::string_view key) const {
  return std::hash<std::string_view>()(key) % values_.size();
}

const RecentValue* BucketCache::find_value(std::string_view key) const {
  const std::optional<RecentValue>& slot = values_[get_value_index(key)];
  return slot && slot->key == key ? &*slot : nullptr;
}

void BucketCache::store_value(std::string_view key, std::string_view value, std::uint64_t hash) {
  if (key.size() > kMaxRecentKeyBytes || value.size() > kMaxRecentValueBytes) return;
  std::optional<RecentValue>& slot = values_[get_value_index(key)];
  if (!slot) slot.emplace();
  slot->key = key;
  slot->value = value;
  slot->hash = hash;
}

}  // namespace paldera::shardlog
