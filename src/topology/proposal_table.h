#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>

#include "base/semaphore.h"
#include "io/clock.h"
#include "io/coordinator.h"
#include "proto/proposals.pb.h"
#include "topology/cluster_view.h"

namespace paldera {

// Part of the stored format.
inline constexpr std::uint32_t kProposalBucketCount = 64;

std::uint32_t get_proposal_bucket_index(std::string_view proposal_path);
std::string make_proposal_bucket_key(std::uint32_t bucket_index);
// An absent key is an empty bucket.
Result<pb::ProposalBucket> decode_proposal_bucket(const CoordinatorEntry& entry, std::uint32_t bucket_index);

// One loop's copy of the proposals' rules. The cluster map says which buckets must be read from the coordinator.
class ProposalTable {
 public:
  using Quotas = std::map<std::string, std::uint64_t, std::less<>>;

  ProposalTable(Clock& clock, ClusterView& view, Coordinator& coordinator);

  // Reads the buckets that have changed according to the view's map. Does not suspend if there are none.
  Task<Status> load_changes();
  // Repeats load_changes() until it succeeds.
  Task<void> wait_until_loaded();
  Task<void> follow_changes();

  // The ProposalState.serial up to which it has all changes.
  std::uint64_t get_serial() const { return serial_; }
  const pb::ProposalBucket& get_bucket(std::uint32_t bucket_index) const { return buckets_[bucket_index]; }
  // Of the open proposals, by path.
  const Quotas& get_quotas() const { return quotas_; }
  // The times at which the closed proposals were closed, by path.
  const auto& get_close_times() const { return close_times_; }

 private:
  void install_bucket(pb::ProposalBucket bucket);

  Clock& clock_;
  ClusterView& view_;
  Coordinator& coordinator_;
  Semaphore load_mutex_{1};
  std::uint64_t serial_ = 0;
  std::array<std::uint64_t, kProposalBucketCount> bucket_serials_{};
  std::array<pb::ProposalBucket, kProposalBucketCount> buckets_;
  Quotas quotas_;
  std::map<std::string, std::int64_t, std::less<>> close_times_;
};

}  // namespace paldera
