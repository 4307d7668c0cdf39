#include "topology/proposal_refusals.h"

#include <algorithm>

#include "base/path.h"
#include "base/text_format.h"
#include "base/units.h"

namespace paldera {

std::string_view get_proposal_path(std::string_view path) {
  const std::string_view prefix = get_path_prefix(path, kProposalDepth);
  return get_path_depth(prefix) == kProposalDepth ? prefix : std::string_view();
}

const pb::ProposalRefusal* find_proposal_refusal(const pb::ClusterMap& map, std::string_view path) {
  const auto& refusals = map.proposals().refusals();
  if (refusals.empty()) return nullptr;
  const std::string_view proposal_path = get_proposal_path(path);
  const auto found = std::partition_point(refusals.begin(), refusals.end(),
                                          [&](const auto& refusal) { return refusal.path() < proposal_path; });
  return found != refusals.end() && found->path() == proposal_path ? &*found : nullptr;
}

Error make_proposal_error(const pb::ProposalRefusal& refusal, std::string_view path) {
  if (refusal.quota_bytes() == 0) {
    return make_error(ErrorCode::kPermissionDenied, "cannot write {}: proposal {} was closed to writes at {}", path,
                      refusal.path(), format_unix_time(refusal.start_unix_ns()));
  }
  return make_error(ErrorCode::kFull, "cannot write {}: the quota of proposal {} is full ({} of {})", path,
                    refusal.path(), format_size(refusal.size_bytes()), format_size(refusal.quota_bytes()));
}

}  // namespace paldera
