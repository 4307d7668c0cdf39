#pragma once

#include "metadata/state/mutation_context.h"
#include "metadata/state/staged_writer.h"

// The mutations of names and attributes in a staging dataset, which follow POSIX.
namespace paldera::metadata {

Status change_staged_entry(const MutationContext& context, pb::DatasetRecord& dataset, const pb::Mutation& mutation);
Status record_staged_md5(const MutationContext& context, const pb::Mutation::RecordMd5& request);

// Checks that a new node can be bound to the free name `path`.
Status check_staged_creation(const MutationContext& context, const StagedWriter& writer, std::string_view path,
                             const PathLocation& location, bool creates_parents);
// The same for a whole file, which may replace another.
Status check_staged_replacement(const MutationContext& context, const StagedWriter& writer, const pb::WriteFile& write,
                                const PathLocation& location);

}  // namespace paldera::metadata
