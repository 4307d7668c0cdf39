#pragma once

#include <map>

#include "proto/admin.pb.h"
#include "proto/segments.pb.h"
#include "topology/proposal_table.h"

// The manager's decisions about proposals. No I/O.
namespace paldera {

using ShardSummaries = std::map<ShardId, pb::ShardSummary>;

// The open proposals that have a quota, sorted by path.
std::vector<pb::ProposalStatus> list_proposal_statuses(const ProposalTable& table, const ShardSummaries& summaries);

// Returns map.proposals() with the refusals that hold at `now`. `table` must have the map's serial. The refusal of a
// quota ends only when every shard has reported, so it outlasts a change of manager.
pb::ProposalState evaluate_proposals(const pb::ClusterMap& map, const ProposalTable& table,
                                     const ShardSummaries& summaries, WallTime now);

}  // namespace paldera
