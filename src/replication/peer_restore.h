#pragma once

#include <map>
#include <set>

#include "replication/site_clients.h"

namespace paldera {

// True if more than m chunks are flagged as damaged. Some or all of its rows may still be decodable.
bool is_beyond_repair(const pb::Segment& segment, const pb::SiteSettings& settings);

bool may_have_lost_segments(const pb::ShardSummary& summary, const ClusterView& view);

// Replaces the bytes of a file with those of the same file at the peer site, by relocation.
Task<Status> restore_file_from_peer(Client& local_client, Client& peer_client, std::string dataset_path,
                                    std::uint64_t file_id);

// Gives the peer site this site's bytes of the files that it has published without them. Skips a file that this site
// lacks or has lost, and fails only with a transient error of a copy, or if the peer's dataset cannot be read.
Task<Status> restore_missing_files_at_peer(Client& local_client, Client& peer_client, std::string dataset_path);

// Rewrites the files of segments that lack more than m chunks with the peer site's bytes, by relocation. A segment is
// removed once no file refers to it.
class PeerRestorer {
 public:
  explicit PeerRestorer(SiteClients& clients) : clients_(clients) {}

  // Lists the shard's damaged segments only if its damage_version or the cluster map has changed. Returns the first
  // failure, after trying every file.
  Task<Status> restore_shard(pb::ShardSummary summary);

 private:
  struct LostSegments {
    std::uint64_t damage_version = 0;
    std::uint64_t map_version = 0;
    std::set<SegmentId> segment_ids;
  };

  SiteClients& clients_;
  std::map<std::uint32_t, LostSegments> shards_;
};

}  // namespace paldera
