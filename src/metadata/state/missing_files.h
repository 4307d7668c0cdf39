#pragma once

#include "metadata/state/shard_update.h"

// A replica site publishes a file without its bytes if the primary cannot read it and other datasets wait for it. Every
// acknowledgement lists these files, so no state of the primary has the acknowledgement without the exception.
// Files that do not fit into the list are unlisted: they enter it in order, and no acknowledgement reaches them before.
namespace paldera::metadata {

inline constexpr std::uint32_t kMissingFileFormatVersion = 4;
// From this format on, the list also has files that are lost or purged at the primary, until the replica publishes that
// event, because a rollback of the primary may undo it.
inline constexpr std::uint32_t kSkippedFileFormatVersion = 5;
// From this format on, a site lists the files that it has recorded as lost. The peer may have their bytes, and would
// take them for remote-safe after a change of roles.
inline constexpr std::uint32_t kListedLossFormatVersion = 6;
// The list is a part of the dataset's record and of every acknowledgement.
inline constexpr int kMaxMissingFileCount = 4096;

bool is_file_missing(const KeyValueReader& store, const pb::DatasetRecord& record, std::uint64_t file_id);
bool is_file_missing_at_peer(const pb::Dataset& dataset, std::uint64_t file_id);
// False if no file of `dataset` lacks its bytes at the replica site for another reason than the backlog.
inline bool may_have_unreplicated_loss(const pb::Dataset& dataset) {
  return dataset.has_unreplicated_loss() || !dataset.missing_file_ids().empty();
}
// For the file of the next event. In format 4, kLimitExceeded if missing_file_ids is full.
Status add_missing_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id);
// For any existing file. Needs kSkippedFileFormatVersion.
void insert_missing_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id);
// True if `shard` may have files that were recorded as lost before kListedLossFormatVersion, and are not listed yet.
inline bool needs_loss_backfill(const pb::ShardRecord& shard) {
  return shard.format_version() < kListedLossFormatVersion ? shard.last_serial() != 0 : shard.needs_loss_backfill();
}
// Has no effect unless this site has recorded the file as lost.
void backfill_lost_file(ShardUpdate& update, const pb::FileReference& reference);
// For a file whose bytes have arrived, or never will.
void remove_missing_file(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t file_id);
// Updates peer_missing_file_ids, and the files' lacks_remote_copy, for the events up to request.sequence.
// It may withdraw the dataset's acknowledgement, so the caller applies request.sequence afterwards.
void record_peer_missing_files(ShardUpdate& update, pb::DatasetRecord& record,
                               const pb::Mutation::AcknowledgeEvents& request);

}  // namespace paldera::metadata
