#pragma once

#include <vector>

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// The segments to seal early because open chunks, which cannot drain, take a large part of the site's flash. Segments
// stay as large as the number of active datasets allows (journal/admission-control.md).
std::vector<std::uint64_t> list_segments_to_seal_early(const ShardSession& session);

}  // namespace paldera::metadata
