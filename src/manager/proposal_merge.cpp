#include "manager/proposal_merge.h"

#include <algorithm>
#include <functional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

namespace paldera {
namespace {

constexpr std::size_t kMaxRemovedRuleCount = 128;
constexpr int kMaxVersionHistorySize = 8;

// Requires that `earlier` has no later change_unix_ns. A version older than the whole history counts as replaced.
bool are_versions_concurrent(const pb::ProposalRule& later, const pb::ProposalRule& earlier) {
  const auto& history = later.version_history();
  return !history.empty() && *history.rbegin() == later.change_unix_ns() && earlier.change_unix_ns() > history[0] &&
         !std::ranges::binary_search(history, earlier.change_unix_ns());
}

// 0 stands for no limit.
template <typename Integer>
Integer get_lower_limit(Integer left, Integer right) {
  return left == 0 || right == 0 ? std::max(left, right) : std::min(left, right);
}

// Both sites compute the same result, which replaces both versions.
pb::ProposalRule combine_versions(pb::ProposalRule later, const pb::ProposalRule& earlier) {
  later.set_quota_bytes(get_lower_limit(later.quota_bytes(), earlier.quota_bytes()));
  later.set_close_unix_ns(get_lower_limit(later.close_unix_ns(), earlier.close_unix_ns()));
  std::set<std::int64_t> history(later.version_history().begin(), later.version_history().end());
  history.insert(earlier.version_history().begin(), earlier.version_history().end());
  history.insert(earlier.change_unix_ns());
  later.mutable_version_history()->Assign(history.begin(), history.end());
  start_rule_version(later, 0);
  return later;
}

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

void start_rule_version(pb::ProposalRule& rule, std::int64_t now_unix_ns) {
  auto& history = *rule.mutable_version_history();
  if (history.empty() || *history.rbegin() != rule.change_unix_ns()) history.Add(rule.change_unix_ns());
  rule.set_change_unix_ns(std::max(now_unix_ns, rule.change_unix_ns() + 1));
  history.Add(rule.change_unix_ns());
  history.erase(history.begin(), history.end() - std::min(history.size(), kMaxVersionHistorySize));
}

pb::ProposalBucket merge_buckets(pb::ProposalBucket local, const pb::ProposalBucket& peer, bool is_replica) {
  ProposalRules rules = read_bucket_rules(is_replica ? peer : local);
  for (auto& [path, rule] : read_bucket_rules(is_replica ? local : peer)) {
    pb::ProposalRule& merged = rules[path];
    if (rule.change_unix_ns() > merged.change_unix_ns()) std::swap(merged, rule);
    if (are_versions_concurrent(merged, rule)) merged = combine_versions(merged, rule);
  }
  write_bucket_rules(std::move(rules), local);
  return local;
}

}  // namespace paldera
