#pragma once

#include <functional>
#include <span>

#include "shardlog/bucket_cache.h"
#include "shardlog/store_layout.h"

namespace paldera::shardlog {

// Adds a key and its value to a digest.
Digest compute_key_digest(std::string_view key, std::string_view value);
inline Digest parse_digest(const pb::StateDigest& digest) { return {digest.key_count(), digest.hash_sum()}; }
pb::StateDigest make_digest_message(Digest digest);

// The state of one shard in a store that may drop, alter or restore keys. Adjacent keys form buckets, adjacent buckets
// form buckets of the next level, and so on up to one root, whose digest is stored with the log position. A bucket is
// verified against the digest in its parent before it is used, so a read returns what was last written, or it calls
// the damage handler. Its result is then meaningless, as is the tree after a change that met damage.
class DigestTree final : public KeyValueReader {
 public:
  using DamageHandler = std::function<void(const Error&)>;

  DigestTree(const KeyValueReader& store, ShardId shard_id, BucketCache& cache, DamageHandler damage_handler);

  // Forgets all cached buckets. A default `position` is that of the empty state.
  void load_root(const pb::ReplicaPosition& position);
  void save_root(pb::ReplicaPosition& position) const;
  // Of the whole state. None until the migration from format 1 is complete.
  std::optional<Digest> get_digest() const;

  std::optional<std::string> get_value(std::string_view key) const override;
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override;
  // Visits every key from `begin` on.
  void scan_from(std::string_view begin, const KeyValueVisitor& visitor) const { scan_keys(begin, {}, visitor); }

  // These two update the tree, and return the changes that the store must apply with the root before the next call.
  KeyValueChanges prepare_changes(KeyValueChanges changes);
  // Extends the tree over up to `key_count` further keys of format 1.
  KeyValueChanges prepare_migration(std::size_t key_count);

 private:
  using ChangeIterator = KeyValueChanges::const_iterator;
  using ValueObserver = std::function<void(std::string_view key, std::string_view value)>;
  using KeyBound = std::optional<std::string_view>;  // None: after all keys.

  // The leaf that covers a key.
  struct LeafPosition {
    std::shared_ptr<Bucket> parent;  // Null if a bucket on the way is damaged.
    std::size_t index = 0;
    std::optional<std::string> end_key;  // Only for a scan.

    BucketLink& get_link() const { return parent->links[index]; }
    std::string_view get_first_key() const { return parent->keys[index]; }
  };

  bool is_verified(std::string_view key) const { return !first_unverified_key_ || key < *first_unverified_key_; }
  void report_damage(std::string_view key, std::string_view description) const;
  // With its keys, or null if it is damaged. A leaf that has to be read passes its unverified values to `observer`.
  std::shared_ptr<Bucket> get_bucket(BucketLink& link, std::string_view first_key, std::uint32_t level,
                                     const ValueObserver& observer = {}) const;
  Bucket read_children(std::string_view first_key, std::uint64_t key_count, std::uint32_t level) const;
  Bucket read_leaf(std::string_view first_key, std::uint64_t key_count, const ValueObserver& observer) const;
  LeafPosition find_leaf(std::string_view key, bool is_for_scan) const;
  std::optional<std::string> read_proven_value(std::string_view key, std::span<const std::uint64_t> hashes) const;
  bool scan_leaf(const LeafPosition& position, std::string_view begin, KeyBound end,
                 const KeyValueVisitor& visitor) const;
  void scan_keys(std::string_view begin, KeyBound end, const KeyValueVisitor& visitor) const;

  KeyValueChanges update_tree(ChangeIterator begin, ChangeIterator end);
  void update_bucket(BucketLink& link, std::string_view first_key, std::uint32_t level, ChangeIterator begin,
                     ChangeIterator end, KeyValueChanges& records);
  void store_child(Bucket& parent, std::size_t index, std::uint32_t child_level, KeyValueChanges& records);
  std::string make_record_key(std::uint32_t level, std::string_view key) const;

  ShardId shard_id_;
  ShardKeyReader state_;
  ShardKeyReader records_;
  BucketCache& cache_;
  DamageHandler damage_handler_;
  mutable BucketLink root_;
  std::uint32_t root_level_ = 1;
  std::optional<std::string> first_unverified_key_;
};

}  // namespace paldera::shardlog
