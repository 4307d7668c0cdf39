#include "metadata/state/row_claims.h"

#include <algorithm>
#include <map>

namespace paldera::metadata {

Status check_rows_are_distinct(const MutationContext& context, const pb::WriteFile& write,
                               const ExtentRemovals& removals) {
  ShardUpdate& update = context.get_update();
  if (update.get_format_version() < 4 || context.get_operation().is_admin()) return {};
  struct Claim {
    std::uint64_t added_length = 0;
    std::uint64_t removed_length = 0;
    std::uint64_t end_offset = 0;
  };
  std::map<std::uint64_t, Claim> claims;  // By segment id.
  for (const pb::Extent& extent : write.extents()) {
    if (extent.length() == 0) continue;
    Claim& claim = claims[extent.segment_id()];
    claim.added_length += extent.cell_size();
    claim.end_offset = std::max(claim.end_offset, extent.chunk_offset() + extent.cell_size());
  }
  for (const auto& [file_offset, extent] : removals.replaced) {
    if (claims.contains(extent.segment_id())) claims[extent.segment_id()].removed_length += extent.cell_size();
  }
  for (const auto& [segment_id, claim] : claims) {
    const pb::SegmentRecord* const record = update.find_segment(segment_id);
    if (record == nullptr) continue;
    const std::uint64_t length = std::max(record->segment().length(), claim.end_offset);
    if (record->live_length() + claim.added_length <= length + claim.removed_length) continue;
    return make_error(ErrorCode::kInvalidArgument, "the extents of '{}' share rows of segment {} with other extents",
                      write.path(), SegmentId{segment_id});
  }
  return {};
}

}  // namespace paldera::metadata
