#pragma once

#include "metadata/state/mutation_context.h"
#include "metadata/state/staged_writer.h"

// The write lease and the versions of a staged file. The lease is a draft, whose id fences a former writer. Rows wait
// in that draft until the writer advances the version, which moves them into the file in one command.
namespace paldera::metadata {

// kConflict, with the writer's name, if the file is open for writing.
Status check_no_writer(const pb::StagedNode& node, std::string_view path);
// kConflict between the steps of a truncating open. The file then still has rows that the writer may have no read grant
// for, and a version that kept them would reveal their checksum.
Status check_open_is_complete(const MutationContext& context, const pb::DraftRecord& draft);
Status open_staged_file(const MutationContext& context, StagedWriter& writer,
                        const pb::Mutation::OpenStagedFile& request);
// `removals` are the extents that `write` removes from `draft`. A long truncation proceeds in steps, each a version.
Status advance_staged_version(const MutationContext& context, const pb::WriteFile& write, pb::DraftRecord draft,
                              const ExtentRemovals& removals);
// Closes the file at its newest version, after its draft was discarded. A file that the writer has changed is marked
// as incomplete.
void revoke_write_lease(ShardUpdate& update, std::uint64_t staged_id);
// The file that `write`, with `size` bytes, may give another content.
Result<pb::StagedNode> find_relocated_staged_file(const MutationContext& context, const pb::WriteFile& write,
                                                  std::uint64_t size);

}  // namespace paldera::metadata
