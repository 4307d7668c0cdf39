#pragma once

#include <map>
#include <string>

#include "proto/proposals.pb.h"

// Joins the two sites' rules of proposals, of which either site may have lost some in a rollback or a promotion.
namespace paldera {

// By path. A removed rule is open and has no quota.
using ProposalRules = std::map<std::string, pb::ProposalRule>;

ProposalRules read_bucket_rules(const pb::ProposalBucket& bucket);
// Drops the oldest removed rules, and those without a change_unix_ns.
void write_bucket_rules(ProposalRules rules, pb::ProposalBucket& bucket);
// Takes the version of each rule with the later change_unix_ns, and that of the primary if they are equal.
pb::ProposalBucket merge_buckets(pb::ProposalBucket local, const pb::ProposalBucket& peer, bool is_replica);

}  // namespace paldera
