#include "manager/proposal_merge.h"

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

namespace paldera {
namespace {

constexpr std::size_t kMaxRemovedRuleCount = 128;

}  // namespace

ProposalRules read_bucket_rules(const pb::ProposalBucket& bucket) {
  ProposalRules rules;
  for (const pb::ProposalRule& rule : bucket.removed_rules()) rules[rule.path()] = rule;
  for (const pb::ProposalRule& rule : bucket.rules()) rules[rule.path()] = rule;
  return rules;
}

void write_bucket_rules(ProposalRules rules, pb::ProposalBucket& bucket) {
  bucket.clear_rules();
  std::vector<pb::ProposalRule> removed_rules;
  for (auto& [path, rule] : rules) {
    if (rule.quota_bytes() != 0 || rule.close_unix_ns() != 0) {
      *bucket.add_rules() = std::move(rule);
    } else if (rule.change_unix_ns() != 0) {
      removed_rules.push_back(std::move(rule));
    }
  }
  std::ranges::sort(removed_rules, std::greater{}, [](const pb::ProposalRule& rule) {
    return std::pair(rule.change_unix_ns(), std::string_view(rule.path()));
  });
  removed_rules.resize(std::min(removed_rules.size(), kMaxRemovedRuleCount));
  bucket.mutable_removed_rules()->Assign(removed_rules.begin(), removed_rules.end());
}

pb::ProposalBucket merge_buckets(pb::ProposalBucket local, const pb::ProposalBucket& peer, bool is_replica) {
  ProposalRules rules = read_bucket_rules(is_replica ? peer : local);
  for (auto& [path, rule] : read_bucket_rules(is_replica ? local : peer)) {
    if (rule.change_unix_ns() > rules[path].change_unix_ns()) rules[path] = std::move(rule);
  }
  write_bucket_rules(std::move(rules), local);
  return local;
}

}  // namespace paldera
