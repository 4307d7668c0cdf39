#pragma once

#include <string_view>

#include "base/result.h"
#include "proto/topology.pb.h"

namespace paldera {

// A change of a proposal's rule is in force after this many failure timeouts. A server receives the map within one, and
// a running client asks for it every two.
inline constexpr int kMapPropagationFactor = 3;
// In failure timeouts from a closing. A client of format 1 or 2 does not say when it opened a file, and has only this
// long to create the file's draft. The command that closes a proposal waits as long.
inline constexpr int kOldClientCloseNoticeFactor = 5;

inline constexpr std::size_t kProposalDepth = 2;

// "/beamline/proposal" for a path at or below it, and otherwise empty. The view points into `path`.
std::string_view get_proposal_path(std::string_view path);
// Null unless the map has a refusal for the proposal that holds `path`.
const pb::ProposalRefusal* find_proposal_refusal(const pb::ClusterMap& map, std::string_view path);
// kFull for a quota, and kPermissionDenied for a closed proposal.
Error make_proposal_error(const pb::ProposalRefusal& refusal, std::string_view path);

}  // namespace paldera
