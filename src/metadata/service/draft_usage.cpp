#include "metadata/service/draft_usage.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/keys.h"
#include "metadata/state/staged_reader.h"
#include "topology/datasets.h"
#include "topology/proposal_refusals.h"

namespace paldera::metadata {
namespace {

// Bounds the time of one summary after a takeover, when every draft is new to the leader.
constexpr std::size_t kMaxReloadCount = 4096;

// The size of a staged file's draft includes the current version, which the dataset's size counts.
std::uint64_t count_draft_bytes(const KeyValueReader& state, const pb::DraftRecord& draft) {
  const std::uint64_t excluded_bytes =
      draft.staged_id() != 0 ? read_staged_node(state, draft.staged_id()).entry().size() : draft.hole_bytes();
  return draft.size() - std::min(draft.size(), excluded_bytes);
}

}  // namespace

void DraftUsageCache::reload_draft(const KeyValueReader& state, std::uint64_t draft_id) {
  if (const auto previous = drafts_.extract(draft_id)) {
    Usage& total = usages_[previous.mapped().account];
    total.part_bytes -= previous.mapped().usage.part_bytes;
    total.open_bytes -= previous.mapped().usage.open_bytes;
    if (total.part_bytes == 0 && total.open_bytes == 0) usages_.erase(previous.mapped().account);
  }
  const auto record = read_record<pb::DraftRecord>(state, make_key(Table::kDraft, draft_id));
  const std::uint64_t size_bytes = record ? count_draft_bytes(state, *record) : 0;
  if (size_bytes == 0) return;
  Draft& draft = drafts_[draft_id];
  draft.account = {std::string(get_path_prefix(record->dataset_path(), kProposalDepth)), record->key_id()};
  (record->kind() == pb::DRAFT_KIND_MULTIPART ? draft.usage.part_bytes : draft.usage.open_bytes) = size_bytes;
  usages_[draft.account].part_bytes += draft.usage.part_bytes;
  usages_[draft.account].open_bytes += draft.usage.open_bytes;
}

void DraftUsageCache::add_to_summary(const KeyValueReader& state, const pb::SiteSettings& settings,
                                     const ProposalTable& table, const KeyRing& key_ring, pb::ShardSummary& summary) {
  for (std::size_t count = 0; count < kMaxReloadCount && !changed_ids_.empty(); ++count) {
    reload_draft(state, changed_ids_.extract(changed_ids_.begin()).value());
  }
  const auto add_usage = [](const Usage& usage, auto& reported) {
    reported.set_size_bytes(reported.size_bytes() + usage.part_bytes);
    reported.set_draft_bytes(reported.draft_bytes() + usage.open_bytes);
  };
  for (const auto& [account, usage] : usages_) {
    if (key_ring.is_key_inactive(account.key_id)) continue;
    const std::string& prefix = account.prefix;
    if (table.get_quotas().contains(prefix)) {
      const auto found = std::ranges::find(*summary.mutable_proposals(), prefix, &pb::ProposalUsage::path);
      pb::ProposalUsage& proposal = found != summary.mutable_proposals()->end() ? *found : *summary.add_proposals();
      proposal.set_path(prefix);
      add_usage(usage, proposal);
    }
    const pb::BeamlineSettings* const configured = find_beamline_settings(settings, get_beamline_name(prefix));
    if (configured == nullptr || configured->quota_bytes() == 0) continue;
    const auto found = std::ranges::find(*summary.mutable_beamlines(), configured->name(), &pb::BeamlineUsage::name);
    pb::BeamlineUsage& beamline = found != summary.mutable_beamlines()->end() ? *found : *summary.add_beamlines();
    beamline.set_name(configured->name());
    add_usage(usage, beamline);
  }
}

}  // namespace paldera::metadata
