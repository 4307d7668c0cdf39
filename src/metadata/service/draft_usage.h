#pragma once

#include <map>
#include <set>
#include <string>

#include "io/key_value_store.h"
#include "proto/segments.pb.h"
#include "security/key_ring.h"
#include "topology/proposal_table.h"

namespace paldera::metadata {

// The bytes in the drafts of one shard, for the quotas. A changed draft is read again when the next summary is built.
class DraftUsageCache {
 public:
  void record_draft_change(std::uint64_t draft_id) { changed_ids_.insert(draft_id); }
  // For the beamlines and proposals that have a quota: adds the parts of multipart uploads to size_bytes, and the rows
  // of open files to draft_bytes. The drafts of revoked and expired keys do not count: they cannot grow or be aborted.
  void add_to_summary(const KeyValueReader& state, const pb::SiteSettings& settings, const ProposalTable& table,
                      const KeyRing& key_ring, pb::ShardSummary& summary);

 private:
  struct Usage {
    std::uint64_t part_bytes = 0;
    std::uint64_t open_bytes = 0;
  };
  struct Account {
    std::string prefix;  // The path of a proposal, or of a beamline for the drafts that lie in no proposal.
    std::uint64_t key_id = 0;

    auto operator<=>(const Account&) const = default;
  };
  struct Draft {
    Account account;
    Usage usage;
  };

  void reload_draft(const KeyValueReader& state, std::uint64_t draft_id);

  std::set<std::uint64_t> changed_ids_;
  std::map<std::uint64_t, Draft> drafts_;  // Without the empty ones.
  std::map<Account, Usage> usages_;
};

}  // namespace paldera::metadata
