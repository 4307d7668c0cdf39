#pragma once

#include "metadata/state/mutation_context.h"

// The directories above a file may be all that keeps other users from it. They can be removed or renamed while the file
// is deleted, or open on a mount. So in format 7 a deletion and a mount's commit name them by id, from the dataset's
// root down. A missing one returns with the last mode and owner of its id. If another directory has its path and admits
// more users, the file keeps only its owner's permissions.
namespace paldera::metadata {

using AncestorIds = google::protobuf::RepeatedField<std::uint64_t>;

// The ids of the existing directories from the root of `dataset` to the parent of `path`.
std::vector<std::uint64_t> list_ancestor_ids(const KeyValueReader& store, const pb::DatasetRecord& dataset,
                                             std::string_view path);

// Stands for the directory that was last removed at a path; see removed_directories.h.
inline constexpr std::uint64_t kRemovedDirectoryId = UINT64_MAX;

// For a deletion from before format 7, which has no ids. A directory that had its path before `deletion_sequence` is
// the file's own, and the others are kRemovedDirectoryId.
AncestorIds infer_ancestor_ids(const KeyValueReader& store, const pb::DatasetRecord& dataset, std::string_view path,
                               std::uint64_t deletion_sequence);

struct AncestorPlan {
  std::vector<pb::Attributes> missing_directories;  // From the top down.
  std::optional<pb::Attributes> restriction;        // A change of the file's attributes.
};

// Changes nothing. `former_ids` has one id for each directory from the dataset's root to the parent of `path`. If the
// result depends on the directories above the dataset, it fails with BLOCKER_ANCESTORS until the operation has them.
Result<AncestorPlan> plan_ancestors(const MutationContext& context, const pb::DatasetRecord& dataset,
                                    std::string_view path, const AncestorIds& former_ids,
                                    const pb::Attributes& file_attributes);
// Makes the missing ancestors of `path`, and updates its `location`.
void restore_ancestors(DatasetWriter& writer, const AncestorPlan& plan, std::string_view path, PathLocation& location);

}  // namespace paldera::metadata
