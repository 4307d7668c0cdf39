#include "manager/proposal_evaluation.h"

#include <algorithm>

#include "topology/proposal_refusals.h"
#include "topology/write_refusals.h"

namespace paldera {
namespace {

// In failure timeouts: how long the map tells the clients of a closed proposal, so that they register their open files.
constexpr int kCloseAnnouncementFactor = 2 * kRefusalNoticeFactor;

bool have_all_shards_reported(const pb::ClusterMap& map, const ShardSummaries& summaries) {
  return summaries.size() == map.settings().shard_count() && std::ranges::all_of(summaries, [&](const auto& entry) {
           return entry.second.proposal_serial() == map.proposals().serial();
         });
}

// The size in a refusal is renewed only when it matters, because each renewal is a new version of the map.
std::optional<pb::ProposalRefusal> decide_quota_refusal(const pb::ProposalStatus& proposal,
                                                        const pb::ProposalRefusal* previous, bool is_size_complete,
                                                        std::int64_t now_unix_ns) {
  const std::uint64_t quota_bytes = proposal.quota_bytes();
  if (previous != nullptr && previous->quota_bytes() == quota_bytes) {
    const bool is_unchanged = proposal.is_over_quota() && exceeds_hard_limit(previous->size_bytes(), quota_bytes) ==
                                                              exceeds_hard_limit(proposal.size_bytes(), quota_bytes);
    if (is_unchanged || (!is_size_complete && proposal.size_bytes() < previous->size_bytes())) return *previous;
  }
  if (!proposal.is_over_quota()) return std::nullopt;
  pb::ProposalRefusal refusal;
  refusal.set_path(proposal.path());
  refusal.set_start_unix_ns(previous != nullptr ? previous->start_unix_ns() : now_unix_ns);
  refusal.set_size_bytes(proposal.size_bytes());
  refusal.set_quota_bytes(quota_bytes);
  return refusal;
}

}  // namespace

std::vector<pb::ProposalStatus> list_proposal_statuses(const ProposalTable& table, const ShardSummaries& summaries) {
  std::map<std::string_view, std::uint64_t> sizes;
  std::map<std::string_view, std::uint64_t> draft_sizes;
  for (const auto& [shard_id, summary] : summaries) {
    for (const pb::ProposalUsage& usage : summary.proposals()) {
      sizes[usage.path()] += usage.size_bytes();
      draft_sizes[usage.path()] += usage.draft_bytes();
    }
  }
  std::vector<pb::ProposalStatus> statuses;
  for (const auto& [path, quota_bytes] : table.get_quotas()) {
    pb::ProposalStatus& status = statuses.emplace_back();
    status.set_path(path);
    status.set_size_bytes(count_quota_bytes(sizes[path], draft_sizes[path], quota_bytes));
    status.set_quota_bytes(quota_bytes);
    status.set_is_over_quota(status.size_bytes() >= quota_bytes);
  }
  return statuses;
}

pb::ProposalState evaluate_proposals(const pb::ClusterMap& map, const ProposalTable& table,
                                     const ShardSummaries& summaries, WallTime now) {
  const std::int64_t now_unix_ns = to_unix_nanoseconds(now);
  const bool is_complete = have_all_shards_reported(map, summaries);
  pb::ProposalState state = map.proposals();
  state.clear_refusals();
  if (is_complete) state.set_evaluated_serial(state.serial());
  for (const pb::ProposalStatus& proposal : list_proposal_statuses(table, summaries)) {
    const pb::ProposalRefusal* previous = find_proposal_refusal(map, proposal.path());
    if (auto refusal = decide_quota_refusal(proposal, previous, is_complete, now_unix_ns)) {
      *state.add_refusals() = *std::move(refusal);
    }
  }
  const Duration announcement_duration = kCloseAnnouncementFactor * Duration(map.settings().failure_timeout_ns());
  for (const auto& [path, close_unix_ns] : table.get_close_times()) {
    if (Duration(now_unix_ns - close_unix_ns) >= announcement_duration) continue;
    pb::ProposalRefusal& refusal = *state.add_refusals();
    refusal.set_path(path);
    refusal.set_start_unix_ns(close_unix_ns);
  }
  std::sort(state.mutable_refusals()->pointer_begin(), state.mutable_refusals()->pointer_end(),
            [](const auto* left, const auto* right) { return left->path() < right->path(); });
  return state;
}

}  // namespace paldera
