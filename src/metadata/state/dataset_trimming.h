#pragma once

#include "metadata/state/shard_update.h"

// Replaces the history of a removed dataset with one event. The dataset gets a new id, and the keys of the old id are
// erased in steps. Its record stays, because its sequence numbers must continue (I8).
namespace paldera::metadata {

struct TrimTime {
  std::uint32_t format_version = 0;
  std::int64_t time_unix_ns = 0;
  std::uint64_t clock_ns = 0;  // Of the shard.
};

// True if the dataset is removed, has no restorable file, has nothing that its replica still needs, and has had no
// event for `history_retention`.
bool is_dataset_trimmable(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                          const TrimTime& now, Duration history_retention);
// Has no effect unless the dataset is trimmable.
void trim_dataset(ShardUpdate& update, std::string_view path);
// Releases everything that the dataset holds, and makes `event`, of type EVENT_TYPE_TRIMMED, its only event.
void replace_history(ShardUpdate& update, pb::DatasetRecord& record, const pb::Event& event);
// Erases one step's keys of a dataset id that replace_history() has retired.
void collect_retired_dataset(ShardUpdate& update, std::uint64_t dataset_id);

}  // namespace paldera::metadata
