#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/limits.h"
#include "proto/metadata.pb.h"
#include "shardlog/state_machine.h"
#include "topology/map_entries.h"

namespace paldera::metadata {

// A segment that was created, assigned, released or committed to, and is still open.
struct OpenSegmentChange {
  std::uint64_t segment_id;
  std::string dataset_path;
  std::uint64_t length;
  bool has_writer;
};

// Lengths are in bytes of one chunk.
struct SealedSegmentUsage {
  std::uint64_t segment_id;
  std::string dataset_path;
  std::uint64_t chunk_size_bytes;
  std::uint64_t length;
  std::uint64_t live_length;
  std::uint64_t extent_count;
};

inline SealedSegmentUsage describe_sealed_segment(const pb::SegmentRecord& record) {
  return {record.segment().segment_id(), record.dataset_path(), record.chunk_size_bytes(),
          record.segment().length(),     record.live_length(),  record.extent_count()};
}

// What a leader reacts to after a command is applied.
struct CommandEffects {
  std::vector<std::string> changed_datasets;
  bool has_new_backlog = false;  // A dataset got its first unacknowledged event.
  std::vector<OpenSegmentChange> open_segment_changes;
  std::map<std::uint64_t, bool> changed_drafts;            // Whether each still exists.
  std::map<std::uint64_t, pb::DraftRecord> sealed_drafts;  // Those of changed_drafts that have a seal.
  std::vector<pb::Segment> sealed_segments;
  // The sealed segments that were open before, or have gained or lost extents.
  std::vector<SealedSegmentUsage> sealed_segment_usages;
  // The changed segments that have or had a damaged chunk. A removed one has no chunks.
  std::vector<pb::SegmentRecord> damaged_segments;
  // The dataset path and file id of each stored entry for which may_lack_remote_copy() holds.
  std::vector<std::pair<std::string, std::uint64_t>> lost_files;
  std::vector<std::pair<ServerId, ChunkId>> unreferenced_chunks;
};

inline ChunkId get_chunk_id(const pb::Segment& segment, int index) {
  return {SegmentId{segment.segment_id()}, static_cast<std::uint32_t>(index), segment.chunks(index).generation()};
}

// The changes of one command. Dataset, segment and request records are read once and written once, by finish_update(),
// which also derives their indexes and the shard's counters. Nothing is rolled back: operations check before they
// change.
class ShardUpdate {
 public:
  ShardUpdate(ShardId shard_id, const pb::SiteSettings& settings, const pb::MetadataCommand& command,
              ShardTransaction& transaction);

  ShardId get_shard_id() const { return shard_id_; }
  // Only the erasure code and the dataset depths may be used.
  const pb::SiteSettings& get_settings() const { return settings_; }
  // The newest format of any command so far. Until it is 2, a replica may run a program of format 1, so a command must
  // have exactly the changes and outcomes that it has there.
  std::uint32_t get_format_version() const { return shard_.format_version(); }
  pb::SiteRole get_role() const { return shard_.role(); }
  const pb::DatasetOrigin& get_dataset_origin() const { return shard_.dataset_origin(); }
  std::int64_t get_time_unix_ns() const { return command_.time_unix_ns(); }
  std::uint64_t get_clock_ns() const { return shard_.clock_ns(); }
  Duration get_history_retention() const { return decode_history_retention(command_.history_retention_ns()); }
  std::uint64_t get_leadership_id() const { return command_.leadership_id(); }
  std::uint64_t get_key_id() const { return command_.key_id(); }
  const KeyValueReader& get_store() const { return transaction_; }

  DirectoryCache& get_directory_cache() { return directory_cache_; }

  void put_record(std::string_view key, const google::protobuf::MessageLite& record);
  void put_value(std::string_view key, std::string value) { transaction_.put_value(key, std::move(value)); }
  void put_marker(std::string_view key) { put_value(key, {}); }
  void erase_key(std::string_view key) { transaction_.erase_value(key); }
  std::uint64_t allocate_serial();
  void add_relocated_bytes(std::uint64_t size_bytes);

  // The records stay valid, and may be changed, until finish_update().
  pb::DatasetRecord* find_dataset(std::string_view path);
  // A new record with its own id, which exists only once it is passed to put_dataset().
  pb::DatasetRecord make_dataset(std::string_view path);
  // Requires an earlier find_dataset() of the same path.
  pb::DatasetRecord& put_dataset(pb::DatasetRecord record);
  pb::SegmentRecord* find_segment(std::uint64_t segment_id);
  // Its serial number is at least `minimum_serial` if the shard has all segment removals.
  pb::SegmentRecord& add_segment(std::uint64_t minimum_serial);
  void mark_segment_removals_complete() { shard_.set_has_all_segment_removals(true); }
  void remove_segment(std::uint64_t segment_id);

  void mark_backfilled_loss() { shard_.set_has_backfilled_loss(true); }
  void mark_loss_backfill_complete() { shard_.clear_needs_loss_backfill(); }

  // Must accompany each stored version of an entry.
  void record_stored_entry(std::string_view dataset_path, const pb::EntryRecord& record);

  void put_draft(std::uint64_t draft_id, const pb::DraftRecord& draft);
  void erase_draft(std::uint64_t draft_id);

  // The first outcome of the caller's request id (I9).
  std::optional<pb::MutationResult> find_outcome(const pb::Mutation& mutation);
  // Requires an earlier find_outcome() of the same request id.
  void store_outcome(const pb::Mutation& mutation, const pb::MutationResult& result);
  void expire_request_group(std::string_view key);
  // Erasing the old entry `key` ends the snapshots of the dataset before `sequence`.
  void schedule_version_expiry(std::string key, const std::string& dataset_path, std::uint64_t sequence);

  CommandEffects finish_update();

 private:
  template <typename Record>
  struct CachedRecord {
    std::optional<std::string> stored_value;
    std::optional<Record> record;
  };

  template <typename Record>
  Record* load_record(std::map<std::string, CachedRecord<Record>>& cache, std::string key);
  template <typename Record>
  void store_records(std::map<std::string, CachedRecord<Record>>& cache);
  // An absent record is passed as an empty one.
  void update_indexes(const pb::DatasetRecord& before, const pb::DatasetRecord& after);
  void update_indexes(const pb::SegmentRecord& before, const pb::SegmentRecord& after);
  void update_staging_indexes(std::string_view path, const pb::Dataset::Staging& before,
                              const pb::Dataset::Staging& after);
  void update_space_indexes(const pb::SegmentRecord& before, const pb::SegmentRecord& after);
  void update_chunk_indexes(const pb::Segment& before, const pb::Segment& after);
  // Returns the change in the number of markers.
  std::int64_t update_marker(std::string_view key, bool was_present, bool is_present);
  std::string make_request_key(const pb::Mutation& mutation) const;
  void store_request_groups();
  void store_expiry_record(const pb::ExpiryRecord& record, Duration lifetime);

  ShardId shard_id_;
  const pb::SiteSettings& settings_;
  const pb::MetadataCommand& command_;
  ShardTransaction& transaction_;
  pb::ShardRecord shard_;
  std::map<std::string, CachedRecord<pb::DatasetRecord>> datasets_;
  std::map<std::string, CachedRecord<pb::SegmentRecord>> segments_;
  std::map<std::string, CachedRecord<pb::RequestGroup>> request_groups_;
  pb::ExpiryRecord expiring_versions_;
  DirectoryCache directory_cache_;
  CommandEffects effects_;
};

}  // namespace paldera::metadata
