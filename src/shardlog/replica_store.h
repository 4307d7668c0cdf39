#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "shardlog/buffered_transaction.h"
#include "shardlog/digest_tree.h"
#include "shardlog/log_entry.h"

namespace paldera::shardlog {

// One shard's part of a server's store: the state, its log position, and the newest record that the server has seen.
// Every read of the state is verified, and a mismatch fails the store as damaged. Changes are buffered, so that
// consecutive commands share the updates of the digests; a crash loses them like any unflushed change.
class ReplicaStore {
 public:
  ReplicaStore(KeyValueStore& store, BucketCache& cache, StateMachine& state_machine, ShardId shard_id);

  ShardId get_shard_id() const { return shard_id_; }
  const KeyValueReader& get_state() const { return transaction_; }
  LogPosition get_applied_position() const { return applied_position_; }
  LogPosition get_flushed_position() const { return flushed_position_; }

  // Reads the position, and returns the stored record if there is one. Erases an incomplete state.
  Result<std::optional<pb::ShardLogRecord>> load_replica();
  void save_record(const pb::ShardLogRecord& record);

  // Applies the commands of the entry from the applied position to `end_position`, and returns their outcomes.
  Result<std::vector<std::string>> apply_commands(std::span<const std::string_view> commands, LogPosition end_position);
  // Applies the complete entries of `bytes`, which begin at the applied position, and yields between batches.
  Task<Status> apply_entries(Buffer bytes);
  // As apply_entries(), and awaits `wait_before_batch` before each batch. A batch ends with the entry at which it has
  // changed `batch_key_count` keys. Its size in bytes would not bound its time: a short command can erase many keys.
  Task<Status> apply_in_batches(Buffer bytes, std::size_t batch_key_count,
                                std::function<Task<void>()> wait_before_batch);
  void write_buffered_changes();
  // Writes them if no command was applied since the previous call. A busy replica writes when its buffer is full.
  void write_changes_if_idle();

  // Describes the state in the store, which excludes buffered changes.
  pb::ReplicaPosition get_written_position() const;
  // The digests at the last written position, and at some earlier ones that are the same on all replicas.
  std::map<LogPosition, Digest> get_checkpoints() const;
  bool needs_migration() const { return !tree_.get_digest(); }
  // Computes the digests of up to `key_count` further keys of format 1.
  void migrate_keys(std::size_t key_count);
  // Reads up to `key_count` keys and their buckets from the store. Returns the next key, if there may be one.
  std::optional<std::string> scrub_keys(std::string_view first_key, std::size_t key_count);

  // Returns to the empty state at position 0.
  void discard_state();
  // Re-seeding. The state is incomplete from begin_import() until complete_import() succeeds.
  void begin_import();
  void import_page(const pb::ReadShardSnapshot::Response& page);
  // kChecksumMismatch if the imported keys do not have `expected_digest`.
  Status complete_import(LogPosition applied_position, std::optional<Digest> expected_digest);

  // Bracket a successful flush of the store.
  void begin_flush();
  void complete_flush() { flushed_position_ = flushing_position_; }

 private:
  // Returns the size of the entries that it applied; 0 if `bytes` holds no complete one.
  Result<std::size_t> apply_batch(std::string_view bytes, std::size_t key_count);
  void reset_state(const pb::ReplicaPosition& position);
  void write_position(const pb::ReplicaPosition& position, KeyValueChanges changes = {});

  KeyValueStore& store_;
  StateMachine& state_machine_;
  ShardId shard_id_;
  DigestTree tree_;
  BufferedTransaction transaction_{tree_};
  std::map<LogPosition, Digest> checkpoints_;
  bool has_stored_position_ = false;
  LogPosition applied_position_ = 0;
  LogPosition written_position_ = 0;
  LogPosition idle_check_position_ = 0;
  LogPosition flushing_position_ = 0;
  LogPosition flushed_position_ = 0;
};

}  // namespace paldera::shardlog
