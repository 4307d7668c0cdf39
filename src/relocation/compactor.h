#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/semaphore.h"
#include "base/task_group.h"
#include "io/clock.h"
#include "metadata/metadata_service.h"
#include "proto/relocation.pb.h"
#include "replication/site_clients.h"
#include "topology/cluster_view.h"

namespace paldera {

// Moves the live rows out of the partly dead segments of the shards that this server leads, one segment at a time,
// and merges the short segments of each dataset. The shard then removes the old segments like any other that has no
// extent (I5). It keeps no durable state.
class Compactor {
 public:
  Compactor(Clock& clock, ClusterView& view, MetadataService& metadata_service, SiteClients& clients)
      : clock_(clock), view_(view), metadata_service_(metadata_service), clients_(clients) {}

  // Both run until they are cancelled.
  Task<void> run_compaction();
  Task<void> run_merges();

 private:
  using Candidates = std::vector<pb::ListSparseSegments::Item>;

  // One page from each shard.
  Task<Candidates> list_candidates();
  Task<Status> compact_segment(pb::ListSparseSegments::Item candidate);
  // The number of short segments that a shard may have beyond one for each dataset.
  std::uint64_t compute_max_surplus_count() const;
  // Returns whether it found any merge.
  Task<bool> start_merges(ShardId shard_id, Semaphore& merge_slots, TaskGroup& merges);
  Task<Status> merge_segments(std::vector<std::uint64_t> segment_ids);
  bool may_relocate(ShardId shard_id) const;
  bool may_compact(ShardId shard_id) const;
  Deadline get_call_deadline() const;

  Clock& clock_;
  ClusterView& view_;
  MetadataService& metadata_service_;
  SiteClients& clients_;
  std::map<std::uint32_t, std::string> cursors_;  // By shard id, so that segments which fail hide no others.
  TimePoint next_merge_log_time_{};
};

}  // namespace paldera
