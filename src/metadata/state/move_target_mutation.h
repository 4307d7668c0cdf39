#pragma once

#include "metadata/state/mutation_context.h"

namespace paldera::metadata {

Status record_move_target(const MutationContext& context, const pb::Mutation::RecordMoveTarget& request);

}  // namespace paldera::metadata
