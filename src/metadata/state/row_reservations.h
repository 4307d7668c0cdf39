#pragma once

#include "metadata/state/mutation_context.h"

// A reservation commits a range of a segment without naming its rows. Until its draft ends, the segment is neither
// sealed below the range, nor removed, nor taken for sparse because of it.
namespace paldera::metadata {

Status reserve_rows(const MutationContext& context, const pb::Mutation::ReserveRows& request);
void release_reservations(ShardUpdate& update, const pb::DraftRecord& draft);

}  // namespace paldera::metadata
