#pragma once

#include "metadata/state/shard_update.h"

// A replica keeps a diverged history until it has the primary's, so that a promotion finds all of its files. The
// primary's events are published into DatasetRecord.replacement, which has its own dataset id and no readers. The files
// of the common events share their content. One command then exchanges the two histories.
namespace paldera::metadata {

// Releases the replacement, if there is one.
inline void retire_replacement(ShardUpdate& update, pb::DatasetRecord& record) {
  if (!record.has_replacement()) return;
  update.put_marker(make_key(Table::kRetiredDataset, record.replacement().dataset_id()));
  record.clear_replacement();
}

// The history that gets the peer's events.
inline pb::DatasetRecord* get_replicated_history(pb::DatasetRecord* record) {
  return record != nullptr && record->has_replacement() ? record->mutable_replacement() : record;
}

}  // namespace paldera::metadata
