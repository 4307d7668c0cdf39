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
// Precedes a change of `rule`.
void start_rule_version(pb::ProposalRule& rule, std::int64_t now_unix_ns);
// Takes the version of each rule that has replaced the other. If both sites have changed it, the result is closed if
// either is, and has the lower quota. Without a version_history, the later change_unix_ns or else the primary decides.
pb::ProposalBucket merge_buckets(pb::ProposalBucket local, const pb::ProposalBucket& peer, bool is_replica);

}  // namespace paldera
