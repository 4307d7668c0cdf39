#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace paldera::shardlog {

// The count and the sum of the hashes of a set of keys with their values.
struct Digest {
  std::uint64_t key_count = 0;
  std::uint64_t hash_sum = 0;

  Digest& operator+=(const Digest& other) {
    key_count += other.key_count;
    hash_sum += other.hash_sum;
    return *this;
  }
  bool operator==(const Digest&) const = default;
};

struct Bucket;

// In a bucket of level 0, one key of the state. Above, a bucket of the next lower level and the key at which it begins.
struct BucketEntry {
  std::string key;
  Digest digest;
  std::weak_ptr<Bucket> child;  // Expired unless it is cached or in use.
};

// The verified entries of a range of keys, in order.
struct Bucket {
  std::vector<BucketEntry> entries;
  std::uint64_t cached_bytes = 0;
  std::optional<std::list<std::shared_ptr<Bucket>>::iterator> cache_position;
};

// Owns the most recently used buckets of any number of trees.
class BucketCache {
 public:
  explicit BucketCache(std::uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void mark_used(const std::shared_ptr<Bucket>& bucket);
  // Call it for a new bucket, and after a change of its entries.
  void update_size(const std::shared_ptr<Bucket>& bucket);
  // Returns to the limit. Every change of a bucket must be in the store by then.
  void evict_buckets();
  std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  std::uint64_t limit_bytes_;
  std::uint64_t size_bytes_ = 0;
  std::list<std::shared_ptr<Bucket>> buckets_;  // The most recently used one is last.
};

}  // namespace paldera::shardlog
