#pragma once

#include "metadata/state/mutation_context.h"

// In format 7 the mode and owner of a directory can be found by its id, also after its removal.
namespace paldera::metadata {

// `root_id` is the parent_sequence of the dataset that has the entry.
pb::DirectoryAccess make_directory_access(const pb::EntryRecord& record, std::uint64_t root_id);
// Unset if the id is not that of a directory, or if that was removed before format 7 or trimmed.
std::optional<pb::DirectoryAccess> find_directory_access(const KeyValueReader& store, const pb::DatasetRecord& dataset,
                                                         std::uint64_t directory_id);

// affected_count is 1 if the mode or owner has changed.
Status adopt_access(const MutationContext& context, const pb::Mutation::AdoptAccess& request);
// The attributes of `event`, without a mode and owner that adopt_access() has already superseded in `record`.
pb::Attributes remove_superseded_access(const pb::Event& event, const pb::EntryRecord& record);

}  // namespace paldera::metadata
