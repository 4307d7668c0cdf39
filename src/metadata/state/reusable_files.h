#pragma once

#include "metadata/state/shard_update.h"

// A dataset whose history was discarded replicates again from its first event. The files of the events that both sites
// had stay in the discarded history until then, and each passes its content to the file that is published in its place.
namespace paldera::metadata {

// Of the history whose files are reused: the discarded one, or the one that is being replaced.
std::uint64_t get_reusable_dataset_id(const pb::DatasetRecord& record);
// The discarded event `sequence`, if it has content that can be reused.
std::optional<pb::EventRecord> find_reusable_file(const KeyValueReader& store, const pb::DatasetRecord& record,
                                                  std::uint64_t sequence);
// Returns the content of the discarded event that equals `event`, for a file that the same command creates. A history
// that is being replaced keeps the content too.
Result<pb::FileContent> take_reusable_content(ShardUpdate& update, const pb::DatasetRecord& record,
                                              const pb::Event& event);
// Releases what remains of the discarded history, if there is one.
void retire_reusable_files(ShardUpdate& update, pb::DatasetRecord& record);

}  // namespace paldera::metadata
