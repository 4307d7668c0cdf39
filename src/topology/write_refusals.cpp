#include "topology/write_refusals.h"

#include "base/units.h"
#include "topology/datasets.h"

namespace paldera {

bool exceeds_hard_limit(std::uint64_t size_bytes, std::uint64_t limit_bytes) {
  return size_bytes > limit_bytes && size_bytes - limit_bytes > limit_bytes / 4 + kGiB;
}

std::uint64_t count_quota_bytes(std::uint64_t size_bytes, std::uint64_t draft_bytes, std::uint64_t quota_bytes) {
  return exceeds_hard_limit(size_bytes + draft_bytes, quota_bytes) ? size_bytes + draft_bytes : size_bytes;
}

Status check_refusals(std::span<const pb::WriteRefusal> refusals, std::string_view path, bool is_staged) {
  for (const pb::WriteRefusal& refusal : refusals) {
    if (is_staged && refusal.is_for_backlog()) continue;
    if (refusal.beamline_name().empty() || refusal.beamline_name() == get_beamline_name(path)) {
      return make_error(ErrorCode::kFull, "cannot create {}: {}", path, refusal.message());
    }
  }
  return {};
}

Status check_beamline_quota(std::span<const pb::WriteRefusal> refusals, std::string_view path) {
  for (const pb::WriteRefusal& refusal : refusals) {
    if (!refusal.beamline_name().empty()) RETURN_IF_ERROR(check_refusals({&refusal, 1}, path, /*is_staged=*/true));
  }
  return {};
}

}  // namespace paldera
