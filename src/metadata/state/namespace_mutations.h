#pragma once

#include "metadata/state/mutation_context.h"

// The local mutations of names, attributes and dataset states. Each checks its preconditions and appends its events.
namespace paldera::metadata {

// Applies a mkdir, symlink, rename, attribute change, rmdir, deletion or finish.
Status change_live_dataset(const MutationContext& context, const pb::Mutation& mutation);

// These also apply to a dataset that was removed.
Status remove_dataset_entry(const MutationContext& context, const pb::Mutation::RemoveDatasetEntry& request);
Status restore_file(const MutationContext& context, const std::string& path);
Status purge_files(const MutationContext& context, const std::string& path);
Status record_md5(const MutationContext& context, const pb::Mutation::RecordMd5& request);
Status record_lost_file(const MutationContext& context, std::uint64_t file_id);

}  // namespace paldera::metadata
