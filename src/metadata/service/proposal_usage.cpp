#include "metadata/service/proposal_usage.h"

#include "metadata/state/keys.h"
#include "proto/metadata.pb.h"
#include "topology/proposal_refusals.h"

namespace paldera::metadata {

void ProposalUsageCache::Usage::set_dataset_size(const std::string& dataset_path, std::uint64_t dataset_size_bytes) {
  size_bytes += dataset_size_bytes - std::exchange(dataset_sizes[dataset_path], dataset_size_bytes);
}

void ProposalUsageCache::record_dataset_change(const std::string& dataset_path) {
  if (proposals_.empty()) return;
  const auto found = proposals_.find(get_proposal_path(dataset_path));
  if (found != proposals_.end()) found->second.changed_datasets.insert(dataset_path);
}

void ProposalUsageCache::update_proposals(const KeyValueReader& state, const ProposalTable::Quotas& quotas) {
  std::erase_if(proposals_, [&](const auto& proposal) { return !quotas.contains(proposal.first); });
  for (const auto& [path, quota_bytes] : quotas) {
    const auto [proposal, is_new] = proposals_.try_emplace(path);
    if (!is_new) continue;
    proposal->second.changed_datasets.insert(path);
    scan_prefix(state, make_key(Table::kDataset, path + "/"), {}, [&](std::string_view, std::string_view value) {
      const auto record = parse_record<pb::DatasetRecord>(value);
      proposal->second.set_dataset_size(record.dataset().path(), record.dataset().size_bytes());
      return true;
    });
  }
}

void ProposalUsageCache::fill_summary(const KeyValueReader& state, const ProposalTable& table,
                                      pb::ShardSummary& summary) {
  if (std::exchange(table_serial_, table.get_serial()) != table.get_serial()) {
    update_proposals(state, table.get_quotas());
  }
  summary.set_proposal_serial(table_serial_);
  for (auto& [path, usage] : proposals_) {
    for (const std::string& dataset_path : std::exchange(usage.changed_datasets, {})) {
      const auto record = read_record<pb::DatasetRecord>(state, make_key(Table::kDataset, dataset_path));
      usage.set_dataset_size(dataset_path, record ? record->dataset().size_bytes() : 0);
    }
    if (usage.size_bytes == 0) continue;
    pb::ProposalUsage& reported = *summary.add_proposals();
    reported.set_path(path);
    reported.set_size_bytes(usage.size_bytes);
  }
}

}  // namespace paldera::metadata
