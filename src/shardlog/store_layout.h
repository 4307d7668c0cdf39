#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "io/key_value_store.h"
#include "proto/shardlog.pb.h"

// The keys of the shards in a server's store.
namespace paldera::shardlog {

inline constexpr std::uint32_t kStoreFormatVersion = 2;

enum class KeyType : char { kBucket = 'b', kState = 'd', kPosition = 'p', kRecord = 'r' };

// The shard's only key of that type, or the prefix of its keys.
std::string make_store_key(KeyType type, ShardId shard_id);
// The first key after the shard's keys of that type.
std::string make_store_end_key(KeyType type, ShardId shard_id);

// The keys of one type and one shard, without their prefix and without verification.
class ShardKeyReader final : public KeyValueReader {
 public:
  ShardKeyReader(const KeyValueReader& store, KeyType type, ShardId shard_id)
      : store_(store), prefix_(make_store_key(type, shard_id)), prefix_end_(make_store_end_key(type, shard_id)) {}

  std::optional<std::string> get_value(std::string_view key) const override;
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override;
  // Visits every key from `begin` on.
  void scan_from(std::string_view begin, const KeyValueVisitor& visitor) const;
  bool has_keys() const;
  std::string make_stored_key(std::string_view key) const;

 private:
  void scan_stored_range(std::string_view begin, std::string_view stored_end, const KeyValueVisitor& visitor) const;

  const KeyValueReader& store_;
  std::string prefix_;
  std::string prefix_end_;
};

// The stored form of a position or a record.
std::string serialize_with_checksum(const google::protobuf::Message& message);

// Position 0 with an empty digest if the store has nothing of the shard. A position of format 1 is returned as one
// whose keys are all unverified. kDataLoss if it is damaged, and kUnsupportedVersion if it has a later format.
Result<pb::ReplicaPosition> load_stored_position(const KeyValueReader& store, ShardId shard_id);
// Position 0 unless the store has a readable position of the shard.
pb::ReplicaPosition load_set_aside_position(SetAsideStore& store, ShardId shard_id);
// The newest record of the shard that the server has stored, if any, including those in set-aside stores. A damaged one
// fails the store.
Result<std::optional<pb::ShardLogRecord>> load_stored_record(KeyValueStore& store, ShardId shard_id);

}  // namespace paldera::shardlog
