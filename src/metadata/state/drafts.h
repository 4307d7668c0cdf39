#pragma once

#include "base/result.h"
#include "metadata/state/shard_update.h"

namespace paldera::metadata {

// kExpired if the draft does not exist or belongs to another dataset or, unless `is_admin`, to another access key.
Result<pb::DraftRecord> find_draft(const KeyValueReader& store, std::uint64_t draft_id, std::string_view dataset_path,
                                   std::uint64_t key_id, bool is_admin);
// Removes the record and leaves the extents to the caller.
void consume_draft(ShardUpdate& update, std::uint64_t draft_id, const pb::DraftRecord& draft);
void discard_draft(ShardUpdate& update, std::uint64_t draft_id, const pb::DraftRecord& draft);
// Publishes an acknowledged draft as a recovered file, under its own name if it is sealed, and discards any other.
void expire_draft(ShardUpdate& update, const pb::Operation::ExpireDraft& operation);
// Call it in the command of each acknowledgement, so that the dataset is not remote-safe in between.
void resume_deferred_recoveries(ShardUpdate& update, pb::DatasetRecord& record);

}  // namespace paldera::metadata
