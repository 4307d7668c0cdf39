#include "shardlog/bucket_cache.h"

namespace paldera::shardlog {

void BucketCache::mark_used(const std::shared_ptr<Bucket>& bucket) {
  if (bucket->cache_position) return buckets_.splice(buckets_.end(), buckets_, *bucket->cache_position);
  bucket->cache_position = buckets_.insert(buckets_.end(), bucket);
  size_bytes_ += bucket->cached_bytes;
}

void BucketCache::update_size(const std::shared_ptr<Bucket>& bucket) {
  mark_used(bucket);
  size_bytes_ -= bucket->cached_bytes;
  bucket->cached_bytes = 2 * sizeof(Bucket) + bucket->entries.capacity() * sizeof(BucketEntry);
  for (const BucketEntry& entry : bucket->entries) bucket->cached_bytes += entry.key.size();
  size_bytes_ += bucket->cached_bytes;
}

void BucketCache::evict_buckets() {
  for (; size_bytes_ > limit_bytes_; buckets_.pop_front()) {
    size_bytes_ -= buckets_.front()->cached_bytes;
    buckets_.front()->cache_position.reset();
  }
}

}  // namespace paldera::shardlog
