#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "shardlog/key_list.h"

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

// What a bucket knows of one of the next lower level.
struct BucketLink {
  Digest digest;
  std::weak_ptr<Bucket> bucket;  // Expired unless it is cached or in use.
};

// The verified contents of a range of keys, in order. A leaf has one hash for each key of the state. A bucket of a
// higher level has one link for each child, whose range begins at its key.
struct Bucket {
  KeyList keys;  // The cache may clear those of a leaf: its hashes alone prove a value, though not an absence.
  std::vector<std::uint64_t> hashes;
  std::vector<BucketLink> links;
  std::uint64_t cached_bytes = 0;
  bool is_cached = false;
  bool is_referenced = false;  // Since the cache last considered its eviction.

  bool has_keys() const { return keys.get_count() >= hashes.size(); }
};

// A value that was read recently. It may be outdated or of another tree, so it needs the proof that a stored one needs.
struct RecentValue {
  std::string key;
  std::string value;
  std::uint64_t hash = 0;
};

// Owns recently used buckets and values of any number of trees. Buckets are evicted by the CLOCK algorithm.
class BucketCache {
 public:
  explicit BucketCache(std::uint64_t limit_bytes);

  // Call it for a new bucket, and after a change of its contents.
  void update_size(const std::shared_ptr<Bucket>& bucket);
  void drop_keys(const std::shared_ptr<Bucket>& leaf);
  // Returns to the limit. Every change of a bucket must be in the store by then.
  void evict_buckets();
  std::uint64_t get_size_bytes() const { return size_bytes_; }

  // Null if there is none.
  const RecentValue* find_value(std::string_view key) const;
  void store_value(std::string_view key, std::string_view value, std::uint64_t hash);

 private:
  std::size_t get_value_index(std::string_view key) const;

  std::uint64_t limit_bytes_;
  std::uint64_t size_bytes_ = 0;
  std::deque<std::shared_ptr<Bucket>> buckets_;     // The first is the next candidate for eviction.
  std::vector<std::optional<RecentValue>> values_;  // Direct-mapped.
};

}  // namespace paldera::shardlog
