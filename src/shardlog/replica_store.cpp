#include "shardlog/replica_store.h"

#include "base/scheduler.h"

namespace paldera::shardlog {

namespace {

constexpr std::size_t kBatchKeyCount = 1024;
constexpr std::size_t kMaxBufferedKeyCount = 2048;
// Every replica records its digest after each entry that crosses a multiple of this many bytes of the log.
constexpr LogPosition kCheckpointIntervalBytes = 256 * kKiB;
constexpr std::size_t kMaxCheckpointCount = 16;
constexpr std::uint64_t kScrubCacheBytes = 256 * kKiB;

}  // namespace

ReplicaStore::ReplicaStore(KeyValueStore& store, BucketCache& cache, StateMachine& state_machine, ShardId shard_id)
    : store_(store),
      state_machine_(state_machine),
      shard_id_(shard_id),
      tree_(store, shard_id, cache, std::bind_front(&KeyValueStore::report_damage, &store)) {}

void ReplicaStore::reset_state(const pb::ReplicaPosition& position) {
  tree_.load_root(position);
  transaction_.take_changes();
  checkpoints_.clear();
  applied_position_ = written_position_ = position.applied_position();
  flushing_position_ = flushed_position_ = 0;
}

Result<std::optional<pb::ShardLogRecord>> ReplicaStore::load_replica() {
  const Result<pb::ReplicaPosition> position = load_stored_position(store_, shard_id_);
  reset_state(position.is_ok() ? *position : pb::ReplicaPosition());
  if (position.has_error(ErrorCode::kDataLoss)) {
    store_.report_damage(add_context(position.get_error(), fmt::format("in shard {}", shard_id_)));
  }
  RETURN_IF_ERROR(position);
  has_stored_position_ = position->ByteSizeLong() > 0;
  if (position->is_incomplete()) discard_state();
  return load_stored_record(store_, shard_id_);
}

void ReplicaStore::save_record(const pb::ShardLogRecord& record) {
  store_.apply_changes({{make_store_key(KeyType::kRecord, shard_id_), serialize_with_checksum(record)}});
}

Result<std::vector<std::string>> ReplicaStore::apply_commands(std::span<const std::string_view> commands,
                                                              LogPosition end_position) {
  RETURN_IF_ERROR(store_.get_status());
  std::vector<std::string> outcomes;
  outcomes.reserve(commands.size());
  for (const std::string_view command : commands) {
    outcomes.push_back(state_machine_.apply_command(shard_id_, command, transaction_));
    // After a failed read the outcome is wrong.
    RETURN_IF_ERROR(store_.get_status());
  }
  const bool is_checkpoint = applied_position_ / kCheckpointIntervalBytes != end_position / kCheckpointIntervalBytes;
  applied_position_ = end_position;
  if (is_checkpoint || transaction_.get_changed_key_count() >= kMaxBufferedKeyCount) write_buffered_changes();
  RETURN_IF_ERROR(store_.get_status());
  if (const std::optional<Digest> digest = tree_.get_digest(); is_checkpoint && digest) {
    checkpoints_[end_position] = *digest;
    if (checkpoints_.size() > kMaxCheckpointCount) checkpoints_.erase(checkpoints_.begin());
  }
  return outcomes;
}

Result<std::size_t> ReplicaStore::apply_batch(std::string_view bytes, std::size_t key_count) {
  std::size_t size = 0;
  for (const std::size_t end_count = transaction_.get_write_count() + key_count;
       transaction_.get_write_count() < end_count;) {
    ASSIGN_OR_RETURN(const DecodedLog entry, decode_log_entries(shard_id_, applied_position_, bytes.substr(size), 1));
    if (entry.size_bytes == 0) break;
    RETURN_IF_ERROR(apply_commands(entry.commands, applied_position_ + entry.size_bytes));
    size += entry.size_bytes;
  }
  return size;
}

Task<Status> ReplicaStore::apply_entries(Buffer bytes) {
  return apply_in_batches(std::move(bytes), kBatchKeyCount, []() -> Task<void> { co_await yield_execution(); });
}

Task<Status> ReplicaStore::apply_in_batches(Buffer bytes, std::size_t batch_key_count,
                                            std::function<Task<void>()> wait_before_batch) {
  for (std::string_view rest = bytes.as_string_view(); !rest.empty();) {
    co_await wait_before_batch();
    CO_ASSIGN_OR_RETURN(const std::size_t size, apply_batch(rest, batch_key_count));
    if (size == 0 && rest.size() < bytes.size()) break;
    if (size == 0) {
      co_return make_error(ErrorCode::kDataLoss, "no complete log entry in the {} bytes at position {}", bytes.size(),
                           applied_position_);
    }
    rest.remove_prefix(size);
  }
  co_return Status{};
}

void ReplicaStore::write_buffered_changes() {
  if (std::exchange(written_position_, applied_position_) == applied_position_) return;
  KeyValueChanges changes = tree_.prepare_changes(transaction_.take_changes());
  write_position(get_written_position(), std::move(changes));
}

void ReplicaStore::write_changes_if_idle() {
  if (std::exchange(idle_check_position_, applied_position_) == applied_position_) write_buffered_changes();
}

pb::ReplicaPosition ReplicaStore::get_written_position() const {
  pb::ReplicaPosition position;
  position.set_format_version(kStoreFormatVersion);
  position.set_applied_position(written_position_);
  tree_.save_root(position);
  return position;
}

// A store that has failed, also during the preparation of `changes`, ignores them.
void ReplicaStore::write_position(const pb::ReplicaPosition& position, KeyValueChanges changes) {
  changes.emplace(make_store_key(KeyType::kPosition, shard_id_), serialize_with_checksum(position));
  store_.apply_changes(std::move(changes));
  has_stored_position_ = true;
}

std::map<LogPosition, Digest> ReplicaStore::get_checkpoints() const {
  std::map<LogPosition, Digest> checkpoints = checkpoints_;
  if (const auto digest = tree_.get_digest(); digest && written_position_ > 0) checkpoints[written_position_] = *digest;
  return checkpoints;
}

void ReplicaStore::migrate_keys(std::size_t key_count) {
  KeyValueChanges changes = tree_.prepare_migration(key_count);
  write_position(get_written_position(), std::move(changes));
}

std::optional<std::string> ReplicaStore::scrub_keys(std::string_view first_key, std::size_t key_count) {
  if (written_position_ == 0) return std::nullopt;
  const pb::ReplicaPosition position = get_written_position();
  if (first_key.empty() && !needs_migration() &&
      store_.get_value(make_store_key(KeyType::kPosition, shard_id_)) != serialize_with_checksum(position)) {
    store_.report_damage(make_error(ErrorCode::kDataLoss, "the stored position of shard {} has changed", shard_id_));
  }
  BucketCache cache(kScrubCacheBytes);
  DigestTree tree(store_, shard_id_, cache, std::bind_front(&KeyValueStore::report_damage, &store_));
  tree.load_root(position);
  std::optional<std::string> next_key;
  tree.scan_from(first_key, [&](std::string_view key, std::string_view /*value*/) {
    if (key_count-- == 0) next_key = key;
    return !next_key;
  });
  return next_key;
}

void ReplicaStore::begin_import() {
  const bool has_keys = has_stored_position_;
  pb::ReplicaPosition position;
  position.set_format_version(kStoreFormatVersion);
  position.set_is_incomplete(true);
  write_position(position);
  reset_state(position);
  if (!has_keys) return;
  for (const KeyType type : {KeyType::kBucket, KeyType::kState}) {
    store_.erase_range(make_store_key(type, shard_id_), make_store_end_key(type, shard_id_));
  }
}

void ReplicaStore::discard_state() {
  begin_import();
  store_.apply_changes({{make_store_key(KeyType::kPosition, shard_id_), std::nullopt}});
  has_stored_position_ = false;
}

void ReplicaStore::import_page(const pb::ReadShardSnapshot::Response& page) {
  KeyValueChanges changes;
  for (int index = 0; index < page.keys_size(); ++index) {
    changes.emplace_hint(changes.end(), page.keys(index), page.values(index));
  }
  store_.apply_changes(tree_.prepare_changes(std::move(changes)));
}

Status ReplicaStore::complete_import(LogPosition applied_position, std::optional<Digest> expected_digest) {
  RETURN_IF_ERROR(store_.get_status());
  const Digest digest = tree_.get_digest().value_or(Digest{});
  if (expected_digest && digest != *expected_digest) {
    return make_error(ErrorCode::kChecksumMismatch,
                      "the snapshot has key_count={} and hash_sum={:016x}, expected {} and {:016x}", digest.key_count,
                      digest.hash_sum, expected_digest->key_count, expected_digest->hash_sum);
  }
  applied_position_ = applied_position;
  write_buffered_changes();
  return store_.get_status();
}

void ReplicaStore::begin_flush() {
  write_buffered_changes();
  flushing_position_ = applied_position_;
}

}  // namespace paldera::shardlog
