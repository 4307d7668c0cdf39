#pragma once

#include "metadata/state/file_content.h"
#include "metadata/state/mutation_context.h"

namespace paldera::metadata {

// In format 4, unless the caller has the admin grant: kInvalidArgument if the extents of a segment would exceed its
// length, so that some of them share rows. A shared row would be replicated once for each extent, and admitted once.
Status check_rows_are_distinct(const MutationContext& context, const pb::WriteFile& write,
                               const ExtentRemovals& removals);

}  // namespace paldera::metadata
