#pragma once

#include "metadata/state/shard_update.h"

// A replica site publishes a file without its bytes if the primary cannot read it and other datasets wait for it. Every
// acknowledgement lists these files, so no state of the primary has the acknowledgement without the exception.
namespace paldera::metadata {

inline constexpr std::uint32_t kMissingFileFormatVersion = 4;
// From this format on, the list also has files that are lost or purged at the primary, until the replica publishes that
// event, because a rollback of the primary may undo it.
inline constexpr std::uint32_t kSkippedFileFormatVersion = 5;
// For unreadable files, and again for lost or purged ones. The list is a part of the dataset's record and of every
// acknowledgement.
inline constexpr int kMaxMissingFileCount = 4096;

bool is_file_missing(const pb::Dataset& dataset, std::uint64_t file_id);
bool is_file_missing_at_peer(const pb::Dataset& dataset, std::uint64_t file_id);
// False if no file of `dataset` lacks its bytes at the replica site for another reason than the backlog.
inline bool may_have_unreplicated_loss(const pb::Dataset& dataset) {
  return dataset.has_unreplicated_loss() || !dataset.missing_file_ids().empty();
}
// kLimitExceeded if `dataset` has no capacity for another element of missing_file_ids.
Status check_missing_file_limit(const pb::Dataset& dataset, std::uint32_t format_version);
// For a file whose bytes have arrived, or never will.
void remove_missing_file(pb::Dataset& dataset, std::uint64_t file_id);
// Updates peer_missing_file_ids, and the files' lacks_remote_copy, for the events up to request.sequence.
void record_peer_missing_files(ShardUpdate& update, pb::DatasetRecord& record,
                               const pb::Mutation::AcknowledgeEvents& request);

}  // namespace paldera::metadata
