#include "shardlog/store_layout.h"

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "shardlog/shard_record.h"

namespace paldera::shardlog {

namespace {

// The checksum is encoded as the fixed64 field 15, so that a program of format 1 can read the format version.
constexpr char kChecksumTag = 15 << 3 | 1;
constexpr std::size_t kChecksumFieldBytes = 1 + sizeof(Checksum);

std::string make_checksum_field(std::string_view message_bytes) {
  std::array<unsigned char, kChecksumFieldBytes> field{kChecksumTag};
  boost::endian::store_little_u64(&field[1], compute_checksum(as_byte_span(message_bytes)));
  return {field.begin(), field.end()};
}

// Returns whether `bytes` has a valid checksum. Without one it must be a message of format 1.
template <typename Message>
Result<bool> parse_stored_message(std::string_view bytes, Message& message) {
  const std::string_view body = bytes.substr(0, bytes.size() - std::min(bytes.size(), kChecksumFieldBytes));
  const bool has_checksum = bytes.substr(body.size()) == make_checksum_field(body);
  const std::string_view message_bytes = has_checksum ? body : bytes;
  if (message.ParseFromArray(message_bytes.data(), static_cast<int>(message_bytes.size())) &&
      (has_checksum ||
       (message.format_version() == 1 && Message::GetReflection()->GetUnknownFields(message).empty()))) {
    return has_checksum;
  }
  return make_error(ErrorCode::kDataLoss, "the stored {} does not match its checksum", message.GetTypeName());
}

Result<std::optional<pb::ShardLogRecord>> read_stored_record(const KeyValueReader& store, ShardId shard_id) {
  const auto bytes = store.get_value(make_store_key(KeyType::kRecord, shard_id));
  if (!bytes) return std::nullopt;
  pb::ShardLogRecord record;
  RETURN_IF_ERROR(parse_stored_message(*bytes, record));
  RETURN_IF_ERROR(validate_record(record));
  return record;
}

}  // namespace

std::string make_store_key(KeyType type, ShardId shard_id) {
  return {static_cast<char>(type), static_cast<char>(to_integer(shard_id) >> 8), static_cast<char>(shard_id)};
}

std::string make_store_end_key(KeyType type, ShardId shard_id) {
  return make_store_key(type, ShardId{to_integer(shard_id) + 1});
}

std::string ShardKeyReader::make_stored_key(std::string_view key) const {
  std::string stored_key;
  stored_key.reserve(prefix_.size() + key.size());
  stored_key.append(prefix_).append(key);
  return stored_key;
}

std::optional<std::string> ShardKeyReader::get_value(std::string_view key) const {
  return store_.get_value(make_stored_key(key));
}

void ShardKeyReader::scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const {
  scan_stored_range(begin, make_stored_key(end), visitor);
}

void ShardKeyReader::scan_from(std::string_view begin, const KeyValueVisitor& visitor) const {
  scan_stored_range(begin, prefix_end_, visitor);
}

bool ShardKeyReader::has_keys() const {
  bool has_key = false;
  scan_from("", [&](std::string_view /*key*/, std::string_view /*value*/) { return !(has_key = true); });
  return has_key;
}

void ShardKeyReader::scan_stored_range(std::string_view begin, std::string_view stored_end,
                                       const KeyValueVisitor& visitor) const {
  store_.scan_range(make_stored_key(begin), stored_end, [&](std::string_view key, std::string_view value) {
    return visitor(key.substr(prefix_.size()), value);
  });
}

std::string serialize_with_checksum(const google::protobuf::Message& message) {
  const std::string bytes = message.SerializeAsString();
  return bytes + make_checksum_field(bytes);
}

Result<pb::ReplicaPosition> load_stored_position(const KeyValueReader& store, ShardId shard_id) {
  pb::ReplicaPosition position;
  const auto bytes = store.get_value(make_store_key(KeyType::kPosition, shard_id));
  if (bytes) {
    ASSIGN_OR_RETURN(const bool has_checksum, parse_stored_message(*bytes, position));
    if (has_checksum && position.format_version() == kStoreFormatVersion) return position;
    if (has_checksum) {
      return make_error(ErrorCode::kUnsupportedVersion, "the stored replica has format version {}, expected {}",
                        position.format_version(), kStoreFormatVersion);
    }
  }
  if (ShardKeyReader(store, KeyType::kBucket, shard_id).has_keys()) {
    return Error{ErrorCode::kDataLoss, "the stored position is missing or older than the stored buckets"};
  }
  if (bytes) {
    position.set_first_unverified_key("");
  } else {
    // Format 1 stores no position during an import.
    position.set_is_incomplete(ShardKeyReader(store, KeyType::kState, shard_id).has_keys());
  }
  return position;
}

pb::ReplicaPosition load_set_aside_position(SetAsideStore& store, ShardId shard_id) {
  const Result<pb::ReplicaPosition> position = load_stored_position(store, shard_id);
  return store.take_read_status().is_ok() && position.is_ok() ? *position : pb::ReplicaPosition();
}

Result<std::optional<pb::ShardLogRecord>> load_stored_record(KeyValueStore& store, ShardId shard_id) {
  Result<std::optional<pb::ShardLogRecord>> newest = read_stored_record(store, shard_id);
  if (newest.has_error(ErrorCode::kDataLoss)) store.report_damage(newest.get_error());
  RETURN_IF_ERROR(newest);
  for (const std::shared_ptr<SetAsideStore>& set_aside_store : store.list_set_aside_stores()) {
    const auto record = read_stored_record(*set_aside_store, shard_id);
    if (!set_aside_store->take_read_status().is_ok() || !record.is_ok() || !*record) continue;
    if (!*newest || (*record)->revision() > (*newest)->revision()) newest = record;
  }
  return newest;
}

}  // namespace paldera::shardlog
