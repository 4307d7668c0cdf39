#pragma once

#include "metadata/state/mutation_context.h"

namespace paldera::metadata {

// A file keeps this many of the paths that were recorded last.
inline constexpr int kMaxAliasCount = 4;

Status record_alias(const MutationContext& context, const pb::Mutation::RecordAlias& request);

}  // namespace paldera::metadata
