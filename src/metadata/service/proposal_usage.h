#pragma once

#include <map>
#include <set>
#include <string>

#include "io/key_value_store.h"
#include "proto/segments.pb.h"
#include "topology/proposal_table.h"

namespace paldera::metadata {

// The sizes, in one shard, of the open proposals that have a quota. It reads a proposal's dataset records once, and
// afterwards only those that have changed, so nothing is stored and a close does no additional I/O.
class ProposalUsageCache {
 public:
  void record_dataset_change(const std::string& dataset_path);
  void fill_summary(const KeyValueReader& state, const ProposalTable& table, pb::ShardSummary& summary);

 private:
  struct Usage {
    void set_dataset_size(const std::string& dataset_path, std::uint64_t dataset_size_bytes);

    std::uint64_t size_bytes = 0;
    std::map<std::string, std::uint64_t> dataset_sizes;
    std::set<std::string> changed_datasets;
  };

  void update_proposals(const KeyValueReader& state, const ProposalTable::Quotas& quotas);

  std::uint64_t table_serial_ = 0;
  std::map<std::string, Usage, std::less<>> proposals_;
};

}  // namespace paldera::metadata
