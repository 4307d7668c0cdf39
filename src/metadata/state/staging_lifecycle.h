#pragma once

#include "metadata/state/mutation_context.h"

// The beginning and the end of a staging dataset.
namespace paldera::metadata {

// Succeeds without effect for a staging dataset.
Status stage_dataset(ShardUpdate& update, pb::DatasetRecord& record);
// Freezes the entries, and gives them their events in steps. kNotEmpty if a file is open, unless `state` is aborted.
Status finish_staging_dataset(const MutationContext& context, pb::DatasetRecord& record, pb::DatasetState state);
// One such step, if the dataset is frozen. The last one ends the staging.
void continue_finish(ShardUpdate& update, pb::DatasetRecord& record);
// Makes the dataset an ordinary one, and retires its staged entries in the background. None may be open.
void end_staging(ShardUpdate& update, pb::DatasetRecord& record);

}  // namespace paldera::metadata
