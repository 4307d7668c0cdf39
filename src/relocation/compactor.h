#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/clock.h"
#include "metadata/metadata_service.h"
#include "proto/relocation.pb.h"
#include "replication/site_clients.h"
#include "topology/cluster_view.h"

namespace paldera {

// Moves the live rows out of the partly dead segments of the shards that this server leads, one segment at a time.
// The shard then removes the segment like any other that has no extent (I5). It keeps no durable state.
class Compactor {
 public:
  Compactor(Clock& clock, ClusterView& view, MetadataService& metadata_service, SiteClients& clients)
      : clock_(clock), view_(view), metadata_service_(metadata_service), clients_(clients) {}

  // Runs until it is cancelled.
  Task<void> run_compaction();

 private:
  using Candidates = std::vector<pb::ListSparseSegments::Item>;

  // One page from each shard.
  Task<Candidates> list_candidates();
  Task<Status> compact_segment(pb::ListSparseSegments::Item candidate);
  bool may_compact(ShardId shard_id) const;
  Deadline get_call_deadline() const;

  Clock& clock_;
  ClusterView& view_;
  MetadataService& metadata_service_;
  SiteClients& clients_;
  std::map<std::uint32_t, std::string> cursors_;  // By shard id, so that segments which fail hide no others.
};

}  // namespace paldera
