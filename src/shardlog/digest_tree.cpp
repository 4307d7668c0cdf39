#include "shardlog/digest_tree.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "io/random.h"

namespace paldera::shardlog {

namespace {

// A larger bucket is split into buckets of half this size. An empty one is removed, unless it is its parent's first.
constexpr std::size_t kMaxBucketEntryCount = 32;
constexpr std::size_t kLoggedKeyBytes = 64;

// The value of a bucket's record: its digest, and a checksum that also covers the record's key.
std::string encode_record(std::string_view key, Digest digest) {
  std::array<unsigned char, 24> bytes{};
  boost::endian::store_little_u64(bytes.data(), digest.key_count);
  boost::endian::store_little_u64(&bytes[8], digest.hash_sum);
  boost::endian::store_little_u64(&bytes[16], compute_checksum(as_byte_span(key), digest.key_count ^ digest.hash_sum));
  return {bytes.begin(), bytes.end()};
}

std::optional<Digest> decode_record(std::string_view key, std::string_view value) {
  if (value.size() < 16) return std::nullopt;
  const ByteSpan bytes = as_byte_span(value);
  const Digest digest{boost::endian::load_little_u64(bytes.data()), boost::endian::load_little_u64(&bytes[8])};
  return value == encode_record(key, digest) ? std::optional(digest) : std::nullopt;
}

Digest sum_digests(const std::vector<BucketEntry>& entries) {
  Digest sum;
  for (const BucketEntry& entry : entries) sum += entry.digest;
  return sum;
}

std::string_view get_key(const BucketEntry& entry) { return entry.key; }

// The index of the first entry whose key is not less than `key`.
std::size_t find_entry_index(const Bucket& bucket, std::string_view key) {
  return std::ranges::lower_bound(bucket.entries, key, {}, get_key) - bucket.entries.begin();
}

std::size_t find_child_index(const Bucket& bucket, std::string_view key) {
  return std::ranges::upper_bound(bucket.entries, key, {}, get_key) - bucket.entries.begin() - 1;
}

void update_leaf(Bucket& leaf, const std::string& key, const std::optional<std::string>& value) {
  auto entry = leaf.entries.begin() + static_cast<std::ptrdiff_t>(find_entry_index(leaf, key));
  const bool exists = entry != leaf.entries.end() && entry->key == key;
  if (value) {
    if (!exists) entry = leaf.entries.insert(entry, {.key = key});
    entry->digest = compute_key_digest(key, *value);
  } else if (exists) {
    leaf.entries.erase(entry);
  }
}

}  // namespace

// A CRC is linear, so equal changes of two values could cancel out in a sum without the final mixing.
Digest compute_key_digest(std::string_view key, std::string_view value) {
  const Checksum checksum = compute_checksum(as_byte_span(value), compute_checksum(as_byte_span(key), key.size()));
  return {1, SeededRandom(checksum).generate_uint64()};
}

pb::StateDigest make_digest_message(Digest digest) {
  pb::StateDigest message;
  message.set_key_count(digest.key_count);
  message.set_hash_sum(digest.hash_sum);
  return message;
}

DigestTree::DigestTree(const KeyValueReader& store, ShardId shard_id, BucketCache& cache, DamageHandler damage_handler)
    : shard_id_(shard_id),
      state_(store, KeyType::kState, shard_id),
      records_(store, KeyType::kBucket, shard_id),
      cache_(cache),
      damage_handler_(std::move(damage_handler)) {}

void DigestTree::load_root(const pb::ReplicaPosition& position) {
  root_ = {.digest = parse_digest(position.digest())};
  root_level_ = std::max(position.tree_height(), 1U);
  first_unverified_key_.reset();
  if (position.has_first_unverified_key()) first_unverified_key_ = position.first_unverified_key();
}

void DigestTree::save_root(pb::ReplicaPosition& position) const {
  *position.mutable_digest() = make_digest_message(root_.digest);
  position.set_tree_height(root_level_);
  if (first_unverified_key_) position.set_first_unverified_key(*first_unverified_key_);
}

std::optional<Digest> DigestTree::get_digest() const {
  return first_unverified_key_ ? std::nullopt : std::optional(root_.digest);
}

void DigestTree::report_damage(std::string_view key, std::string_view description) const {
  damage_handler_(make_error(ErrorCode::kDataLoss, "in shard {}, {} at key 0x{:02x} does not match its digest",
                             shard_id_, description, fmt::join(as_byte_span(key.substr(0, kLoggedKeyBytes)), "")));
}

std::string DigestTree::make_record_key(std::uint32_t level, std::string_view key) const {
  return records_.make_stored_key(std::string(1, static_cast<char>(level)).append(key));
}

std::vector<BucketEntry> DigestTree::read_child_entries(const BucketEntry& parent_entry, std::uint32_t level) const {
  if (parent_entry.digest.key_count == 0) return {{.key = parent_entry.key}};
  std::vector<BucketEntry> entries;
  std::uint64_t key_count = 0;
  records_.scan_range(static_cast<char>(level - 1) + parent_entry.key, std::string(1, static_cast<char>(level)),
                      [&](std::string_view record_key, std::string_view value) {
                        const std::string_view key = record_key.substr(1);
                        const std::optional<Digest> digest = decode_record(key, value);
                        // A restored record of a removed bucket must not take over part of its neighbor's range.
                        if (!digest || (entries.empty() ? key != parent_entry.key : digest->key_count == 0))
                          return false;
                        entries.push_back({std::string(key), *digest});
                        return (key_count += digest->key_count) < parent_entry.digest.key_count;
                      });
  return entries;
}

// The scans end at the expected count, so they need no end key and do not step over the tombstones that follow.
std::shared_ptr<Bucket> DigestTree::get_bucket(BucketEntry& parent_entry, std::uint32_t level,
                                               std::vector<std::string>* values) const {
  if (std::shared_ptr<Bucket> cached = parent_entry.child.lock()) {
    cache_.mark_used(cached);
    return cached;
  }
  auto bucket = std::make_shared<Bucket>();
  if (level > 0) {
    bucket->entries = read_child_entries(parent_entry, level);
  } else if (parent_entry.digest.key_count > 0) {
    bucket->entries.reserve(parent_entry.digest.key_count);
    state_.scan_from(parent_entry.key, [&](std::string_view key, std::string_view value) {
      bucket->entries.push_back({std::string(key), compute_key_digest(key, value)});
      if (values != nullptr) values->emplace_back(value);
      return bucket->entries.size() < parent_entry.digest.key_count;
    });
  }
  if (sum_digests(bucket->entries) != parent_entry.digest) {
    report_damage(parent_entry.key, fmt::format("the bucket of level {}", level));
    return nullptr;
  }
  parent_entry.child = bucket;
  cache_.update_size(bucket);
  return bucket;
}

DigestTree::Leaf DigestTree::find_leaf(std::string_view key, bool is_for_scan) const {
  cache_.evict_buckets();
  Leaf leaf{.bucket = get_bucket(root_, root_level_)};
  for (std::uint32_t level = root_level_; leaf.bucket && level > 0; --level) {
    std::vector<BucketEntry>& entries = leaf.bucket->entries;
    const std::size_t index = find_child_index(*leaf.bucket, key);
    if (is_for_scan && index + 1 < entries.size()) leaf.end_key = entries[index + 1].key;
    leaf.bucket = get_bucket(entries[index], level - 1, is_for_scan ? &leaf.values : nullptr);
  }
  return leaf;
}

std::optional<std::string> DigestTree::get_value(std::string_view key) const {
  if (!is_verified(key)) return state_.get_value(key);
  const std::shared_ptr<Bucket> leaf = find_leaf(key, false).bucket;
  if (!leaf) return std::nullopt;
  const std::size_t index = find_entry_index(*leaf, key);
  if (index == leaf->entries.size() || leaf->entries[index].key != key) return std::nullopt;
  std::optional<std::string> value = state_.get_value(key);
  if (value && compute_key_digest(key, *value) == leaf->entries[index].digest) return value;
  report_damage(key, "the value");
  return std::nullopt;
}

// Returns whether the scan continues.
bool DigestTree::scan_leaf(const Leaf& leaf, std::string_view begin, KeyBound end,
                           const KeyValueVisitor& visitor) const {
  const std::vector<BucketEntry>& entries = leaf.bucket->entries;
  std::size_t index = find_entry_index(*leaf.bucket, begin);
  const std::size_t end_index = end ? find_entry_index(*leaf.bucket, *end) : entries.size();
  bool continues = true;
  if (!leaf.values.empty()) {
    for (; continues && index < end_index; ++index) continues = visitor(entries[index].key, leaf.values[index]);
  } else if (index < end_index) {
    state_.scan_from(entries[index].key, [&](std::string_view key, std::string_view value) {
      if (compute_key_digest(key, value) != entries[index].digest) return false;
      continues = visitor(key, value);
      return ++index < end_index && continues;
    });
  }
  if (!continues || index >= end_index) return continues;
  report_damage(entries[index].key, "the scan");
  return false;
}

void DigestTree::scan_keys(std::string_view begin, KeyBound end, const KeyValueVisitor& visitor) const {
  const auto is_before_end = [&](std::string_view key) { return !end || key < *end; };
  for (std::optional<std::string> key(begin); key && is_before_end(*key) && is_verified(*key);) {
    Leaf leaf = find_leaf(*key, true);
    if (!leaf.bucket || !scan_leaf(leaf, *key, end, visitor)) return;
    key = std::move(leaf.end_key);
  }
  if (!first_unverified_key_) return;
  const std::string_view first_key = std::max<std::string_view>(begin, *first_unverified_key_);
  if (!end) return state_.scan_from(first_key, visitor);
  if (first_key < *end) state_.scan_range(first_key, *end, visitor);
}

void DigestTree::scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const {
  scan_keys(begin, end, visitor);
}

// Splits or removes the child at `index` if its size requires it, and writes the records.
void DigestTree::store_child(Bucket& parent, std::size_t index, std::uint32_t child_level, KeyValueChanges& records) {
  const auto position = static_cast<std::ptrdiff_t>(index);
  if (index > 0 && parent.entries[index].digest.key_count == 0) {
    // Its descendants are one first child on each level.
    for (std::uint32_t level = 0; level <= child_level; ++level) {
      records.insert_or_assign(make_record_key(level, parent.entries[index].key), std::nullopt);
    }
    parent.entries.erase(parent.entries.begin() + position);
    return;
  }
  const auto write_record = [&](const BucketEntry& entry) {
    records.insert_or_assign(make_record_key(child_level, entry.key), encode_record(entry.key, entry.digest));
  };
  const std::shared_ptr<Bucket> child = parent.entries[index].child.lock();
  if (child && child->entries.size() > kMaxBucketEntryCount) {
    while (child->entries.size() > kMaxBucketEntryCount) {
      const auto sibling = std::make_shared<Bucket>();
      const auto first_moved = child->entries.end() - kMaxBucketEntryCount / 2;
      sibling->entries.assign(std::move_iterator(first_moved), std::move_iterator(child->entries.end()));
      child->entries.erase(first_moved, child->entries.end());
      cache_.update_size(sibling);
      write_record(*parent.entries.insert(parent.entries.begin() + position + 1,
                                          {sibling->entries.front().key, sum_digests(sibling->entries), sibling}));
    }
    child->entries.shrink_to_fit();
    cache_.update_size(child);
    parent.entries[index].digest = sum_digests(child->entries);
  }
  write_record(parent.entries[index]);
}

void DigestTree::update_bucket(BucketEntry& parent_entry, std::uint32_t level, ChangeIterator begin, ChangeIterator end,
                               KeyValueChanges& records) {
  const std::shared_ptr<Bucket> bucket = get_bucket(parent_entry, level);
  if (!bucket) return;
  std::vector<BucketEntry>& entries = bucket->entries;
  while (begin != end) {
    if (level == 0) {
      update_leaf(*bucket, begin->first, begin->second);
      ++begin;
      continue;
    }
    const std::size_t index = find_child_index(*bucket, begin->first);
    auto child_end = index + 1 < entries.size() ? begin : end;
    while (child_end != end && child_end->first < entries[index + 1].key) ++child_end;
    update_bucket(entries[index], level - 1, std::exchange(begin, child_end), child_end, records);
    store_child(*bucket, index, level - 1, records);
  }
  parent_entry.digest = sum_digests(entries);
  cache_.update_size(bucket);
}

// Returns the changes of the buckets' records.
KeyValueChanges DigestTree::update_tree(ChangeIterator begin, ChangeIterator end) {
  KeyValueChanges records;
  if (begin == end) return records;
  cache_.evict_buckets();
  update_bucket(root_, root_level_, begin, end, records);
  for (auto root = root_.child.lock(); root && root->entries.size() > kMaxBucketEntryCount; ++root_level_) {
    root = std::make_shared<Bucket>(std::vector{root_});
    root_.child = root;
    store_child(*root, 0, root_level_, records);
    cache_.update_size(root);
  }
  return records;
}

KeyValueChanges DigestTree::prepare_changes(KeyValueChanges changes) {
  KeyValueChanges stored_changes =
      update_tree(changes.begin(), first_unverified_key_ ? changes.lower_bound(*first_unverified_key_) : changes.end());
  while (!changes.empty()) {
    auto node = changes.extract(changes.begin());
    node.key() = state_.make_stored_key(node.key());
    stored_changes.insert(stored_changes.end(), std::move(node));
  }
  return stored_changes;
}

KeyValueChanges DigestTree::prepare_migration(std::size_t key_count) {
  if (!first_unverified_key_) return {};
  KeyValueChanges keys;
  state_.scan_from(*first_unverified_key_, [&](std::string_view key, std::string_view value) {
    keys.emplace_hint(keys.end(), key, value);
    return keys.size() < key_count;
  });
  first_unverified_key_.reset();
  if (keys.size() == key_count) first_unverified_key_ = keys.rbegin()->first + '\0';
  return update_tree(keys.begin(), keys.end());
}

}  // namespace paldera::shardlog
