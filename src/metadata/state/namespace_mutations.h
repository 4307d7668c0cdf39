#pragma once

#include "metadata/state/mutation_context.h"

// The local mutations of names, attributes and dataset states. Each checks its preconditions and appends its events.
namespace paldera::metadata {

// Applies a mkdir, link, rename, attribute change, rmdir, deletion or finish, or a mutation of a staging dataset.
Status change_live_dataset(const MutationContext& context, const pb::Mutation& mutation);

// These also apply to a dataset that was removed.
Status remove_dataset_entry(const MutationContext& context, const pb::Mutation::RemoveDatasetEntry& request);
Status restore_file(const MutationContext& context, const std::string& path);
Status purge_files(const MutationContext& context, const pb::Mutation::PurgeFiles& request);
Status record_md5(const MutationContext& context, const pb::Mutation::RecordMd5& request);
Status record_lost_file(const MutationContext& context, std::uint64_t file_id);

// These checks also apply in a staging dataset.
Status check_directory_move(const pb::Mutation::Rename& request, std::size_t subtree_path_bytes,
                            std::size_t subtree_depth);
Status check_directory_removal(const DatasetReader& names, std::uint64_t directory_id, const pb::Entry& entry,
                               std::string_view path, bool requires_implicit);
Status check_attribute_change(const ShardUpdate& update, const pb::Entry& entry, const pb::Attributes& change,
                              std::string_view path);

}  // namespace paldera::metadata
