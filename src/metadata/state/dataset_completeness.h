#pragma once

#include "metadata/state/mutation_context.h"

// Whether a site has every event of a dataset that any site has acknowledged.
//
// After a promotion, a replicated dataset is complete only if the lost primary could not add a name to it, or if an
// admin has finished it since. A dataset that the promoted site has created is as complete as its parent, unless an
// admin has declared it new or finished it. The next handover makes all datasets complete.
namespace paldera::metadata {

bool may_lack_events(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                     std::uint32_t format_version);
// True if the site may have a name that the primary has bound to other bytes since.
bool may_have_outdated_names(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                             std::uint32_t format_version);

// Call it before a purge. The lost primary may have restored the file, which nothing else would show afterwards.
void record_local_purge(const ShardUpdate& update, pb::DatasetRecord& record);

// Calls `apply`, which applies `mutation`, and maintains is_known_complete and has_outdated_names of its dataset,
// and is_declared_new and has_incomplete_parent of a child dataset's entry.
Status track_completeness(const MutationContext& context, const pb::Mutation& mutation,
                          const std::function<Status()>& apply);

}  // namespace paldera::metadata
