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

Digest sum_digests(const Bucket& bucket) {
  Digest sum;
  for (const std::uint64_t hash : bucket.hashes) sum += {1, hash};
  for (const BucketLink& link : bucket.links) sum += link.digest;
  return sum;
}

std::size_t find_child_index(const Bucket& bucket, std::string_view key) {
  const std::size_t index = bucket.keys.find_index(key);
  return bucket.keys.has_key_at(index, key) ? index : index - 1;
}

template <typename Element>
auto get_iterator(std::vector<Element>& elements, std::size_t index) {
  return elements.begin() + static_cast<std::ptrdiff_t>(index);
}

template <typename Element>
std::vector<Element> take_tail(std::vector<Element>& elements, std::size_t index) {
  if (elements.empty()) return {};
  std::vector<Element> tail(std::move_iterator(get_iterator(elements, index)), std::move_iterator(elements.end()));
  elements.resize(index);
  return tail;
}

void update_leaf(Bucket& leaf, const std::string& key, const std::optional<std::string>& value) {
  const std::size_t index = leaf.keys.find_index(key);
  const bool exists = leaf.keys.has_key_at(index, key);
  if (value) {
    if (!exists) {
      leaf.keys.insert_key(index, key);
      leaf.hashes.emplace(get_iterator(leaf.hashes, index));
    }
    leaf.hashes[index] = compute_key_digest(key, *value).hash_sum;
  } else if (exists) {
    leaf.keys.erase_key(index);
    leaf.hashes.erase(get_iterator(leaf.hashes, index));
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

Bucket DigestTree::read_children(std::string_view first_key, std::uint64_t key_count, std::uint32_t level) const {
  Bucket bucket;
  const auto add_child = [&](std::string_view key, Digest digest) {
    bucket.keys.append_key(key);
    bucket.links.push_back({digest});
  };
  if (key_count == 0) {
    add_child(first_key, {});
    return bucket;
  }
  std::uint64_t found_count = 0;
  const auto add_record = [&](std::string_view record_key, std::string_view value) {
    const std::string_view key = record_key.substr(1);
    const std::optional<Digest> digest = decode_record(key, value);
    // A restored record of a removed bucket must not take over part of its neighbor's range.
    if (!digest || (bucket.links.empty() ? key != first_key : digest->key_count == 0)) return false;
    add_child(key, *digest);
    return (found_count += digest->key_count) < key_count;
  };
  records_.scan_range(std::string(1, static_cast<char>(level - 1)).append(first_key),
                      std::string(1, static_cast<char>(level)), add_record);
  return bucket;
}

Bucket DigestTree::read_leaf(std::string_view first_key, std::uint64_t key_count, const ValueObserver& observer) const {
  Bucket leaf;
  if (key_count == 0) return leaf;
  leaf.hashes.reserve(key_count);
  state_.scan_from(first_key, [&](std::string_view key, std::string_view value) {
    leaf.keys.append_key(key);
    leaf.hashes.push_back(compute_key_digest(key, value).hash_sum);
    if (observer) observer(key, value);
    return leaf.hashes.size() < key_count;
  });
  return leaf;
}

// The scans end at the expected count, so they need no end key and do not step over the tombstones that follow.
std::shared_ptr<Bucket> DigestTree::get_bucket(BucketLink& link, std::string_view first_key, std::uint32_t level,
                                               const ValueObserver& observer) const {
  std::shared_ptr<Bucket> bucket = link.bucket.lock();
  if (bucket && bucket->has_keys()) {
    bucket->is_referenced = true;
    return bucket;
  }
  const std::uint64_t key_count = link.digest.key_count;
  Bucket stored = level > 0 ? read_children(first_key, key_count, level) : read_leaf(first_key, key_count, observer);
  if (sum_digests(stored) != link.digest) {
    report_damage(first_key, fmt::format("the bucket of level {}", level));
    return nullptr;
  }
  if (bucket) {
    bucket->keys = std::move(stored.keys);
  } else {
    link.bucket = bucket = std::make_shared<Bucket>(std::move(stored));
  }
  cache_.update_size(bucket);
  return bucket;
}

DigestTree::LeafPosition DigestTree::find_leaf(std::string_view key, bool is_for_scan) const {
  cache_.evict_buckets();
  LeafPosition position{.parent = get_bucket(root_, {}, root_level_)};
  for (std::uint32_t level = root_level_; position.parent; --level) {
    const KeyList& keys = position.parent->keys;
    position.index = find_child_index(*position.parent, key);
    if (is_for_scan && position.index + 1 < keys.get_count()) position.end_key = keys[position.index + 1];
    if (level == 1) break;
    position.parent = get_bucket(position.get_link(), position.get_first_key(), level - 1);
  }
  return position;
}

// Returns a value only if its hash, which also covers the key, is one of `hashes`.
std::optional<std::string> DigestTree::read_proven_value(std::string_view key,
                                                         std::span<const std::uint64_t> hashes) const {
  const auto is_current = [&](std::uint64_t hash) { return std::ranges::find(hashes, hash) != hashes.end(); };
  if (const RecentValue* recent = cache_.find_value(key); recent && is_current(recent->hash)) return recent->value;
  std::optional<std::string> value = state_.get_value(key);
  if (!value) return std::nullopt;
  const std::uint64_t hash = compute_key_digest(key, *value).hash_sum;
  if (!is_current(hash)) return std::nullopt;
  cache_.store_value(key, *value, hash);
  return value;
}

std::optional<std::string> DigestTree::get_value(std::string_view key) const {
  if (!is_verified(key)) return state_.get_value(key);
  const LeafPosition position = find_leaf(key, false);
  if (!position.parent) return std::nullopt;
  std::optional<std::string> value;
  if (const std::shared_ptr<Bucket> leaf = position.get_link().bucket.lock(); leaf && !leaf->has_keys()) {
    leaf->is_referenced = true;
    value = read_proven_value(key, leaf->hashes);
    if (value) return value;
  }
  const std::shared_ptr<Bucket> leaf = get_bucket(position.get_link(), position.get_first_key(), 0,
                                                  [&](std::string_view stored_key, std::string_view stored_value) {
                                                    if (stored_key == key) value = stored_value;
                                                  });
  if (!leaf) return std::nullopt;
  const std::size_t index = leaf->keys.find_index(key);
  if (!leaf->keys.has_key_at(index, key)) return std::nullopt;
  if (value) {
    // The leaf was read only for this key. Its hashes suffice for further such reads, in a third of the memory.
    cache_.drop_keys(leaf);
    return value;
  }
  value = read_proven_value(key, {&leaf->hashes[index], 1});
  if (!value) report_damage(key, "the value");
  return value;
}

// Returns whether the scan continues.
bool DigestTree::scan_leaf(const LeafPosition& position, std::string_view begin, KeyBound end,
                           const KeyValueVisitor& visitor) const {
  std::vector<std::string> values;
  const std::shared_ptr<Bucket> leaf =
      get_bucket(position.get_link(), position.get_first_key(), 0,
                 [&](std::string_view /*key*/, std::string_view value) { values.emplace_back(value); });
  if (!leaf) return false;
  const KeyList& keys = leaf->keys;
  std::size_t index = keys.find_index(begin);
  const std::size_t end_index = end ? keys.find_index(*end) : keys.get_count();
  bool continues = true;
  if (!values.empty()) {
    for (; continues && index < end_index; ++index) continues = visitor(keys[index], values[index]);
  } else if (index < end_index) {
    state_.scan_from(keys[index], [&](std::string_view key, std::string_view value) {
      if (compute_key_digest(key, value).hash_sum != leaf->hashes[index]) return false;
      continues = visitor(key, value);
      return ++index < end_index && continues;
    });
  }
  if (!continues || index >= end_index) return continues;
  report_damage(keys[index], "the scan");
  return false;
}

void DigestTree::scan_keys(std::string_view begin, KeyBound end, const KeyValueVisitor& visitor) const {
  const auto is_before_end = [&](std::string_view key) { return !end || key < *end; };
  for (std::optional<std::string> key(begin); key && is_before_end(*key) && is_verified(*key);) {
    LeafPosition position = find_leaf(*key, true);
    if (!position.parent || !scan_leaf(position, *key, end, visitor)) return;
    key = std::move(position.end_key);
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
  if (index > 0 && parent.links[index].digest.key_count == 0) {
    // Its descendants are one first child on each level.
    for (std::uint32_t level = 0; level <= child_level; ++level) {
      records.insert_or_assign(make_record_key(level, parent.keys[index]), std::nullopt);
    }
    parent.keys.erase_key(index);
    parent.links.erase(get_iterator(parent.links, index));
    return;
  }
  const auto write_record = [&](std::size_t child_index) {
    const std::string_view key = parent.keys[child_index];
    records.insert_or_assign(make_record_key(child_level, key), encode_record(key, parent.links[child_index].digest));
  };
  const std::shared_ptr<Bucket> child = parent.links[index].bucket.lock();
  if (child && child->keys.get_count() > kMaxBucketEntryCount) {
    while (child->keys.get_count() > kMaxBucketEntryCount) {
      const std::size_t kept_count = child->keys.get_count() - kMaxBucketEntryCount / 2;
      const auto sibling = std::make_shared<Bucket>(
          child->keys.take_tail(kept_count), take_tail(child->hashes, kept_count), take_tail(child->links, kept_count));
      cache_.update_size(sibling);
      parent.keys.insert_key(index + 1, sibling->keys[0]);
      parent.links.insert(get_iterator(parent.links, index + 1), {sum_digests(*sibling), sibling});
      write_record(index + 1);
    }
    child->keys.release_unused_memory();
    child->hashes.shrink_to_fit();
    child->links.shrink_to_fit();
    cache_.update_size(child);
    parent.links[index].digest = sum_digests(*child);
  }
  write_record(index);
}

void DigestTree::update_bucket(BucketLink& link, std::string_view first_key, std::uint32_t level, ChangeIterator begin,
                               ChangeIterator end, KeyValueChanges& records) {
  const std::shared_ptr<Bucket> bucket = get_bucket(link, first_key, level);
  if (!bucket) return;
  const KeyList& keys = bucket->keys;
  while (begin != end) {
    if (level == 0) {
      update_leaf(*bucket, begin->first, begin->second);
      ++begin;
      continue;
    }
    const std::size_t index = find_child_index(*bucket, begin->first);
    auto child_end = index + 1 < keys.get_count() ? begin : end;
    while (child_end != end && child_end->first < keys[index + 1]) ++child_end;
    update_bucket(bucket->links[index], keys[index], level - 1, std::exchange(begin, child_end), child_end, records);
    store_child(*bucket, index, level - 1, records);
  }
  link.digest = sum_digests(*bucket);
  cache_.update_size(bucket);
}

// Returns the changes of the buckets' records.
KeyValueChanges DigestTree::update_tree(ChangeIterator begin, ChangeIterator end) {
  KeyValueChanges records;
  if (begin == end) return records;
  cache_.evict_buckets();
  update_bucket(root_, {}, root_level_, begin, end, records);
  for (auto root = root_.bucket.lock(); root && root->links.size() > kMaxBucketEntryCount; ++root_level_) {
    root = std::make_shared<Bucket>();
    root->keys.append_key({});
    root->links.push_back(root_);
    root_.bucket = root;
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
