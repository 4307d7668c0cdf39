#pragma once

#include <map>
#include <set>
#include <span>

#include "io/clock.h"
#include "proto/segments.pb.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// The requests that repair sends to the leader of one shard, with a timeout that follows the site's failure timeout.
class SegmentQueries {
 public:
  struct Lookup {
    std::map<SegmentId, pb::Segment> segments;
    std::set<SegmentId> removed_segment_ids;
    // A segment below this serial number may have been removed in format 1, which the shard has yet to record.
    std::uint64_t first_recorded_serial = 0;

    const pb::Segment* find_segment(SegmentId segment_id) const;
    bool may_lack_removal_record(SegmentId segment_id) const;
  };

  SegmentQueries(Clock& clock, ClusterView& view, ShardRouter& router, ShardId shard_id)
      : clock_(clock), view_(view), router_(router), shard_id_(shard_id) {}

  template <typename Method>
  Task<Result<typename Method::Response>> call_leader(typename Method::Request request) const {
    request.set_shard_id(to_integer(shard_id_));
    return router_.call_leader<Method>(request, get_call_deadline());
  }

  Task<Result<Lookup>> get_segments(std::vector<SegmentId> segment_ids) const;
  // One page of the segments that have a chunk on `server_id` or, if it is ServerId{}, a damaged chunk.
  Task<Result<pb::ListSegments::Response>> list_segments(ServerId server_id, SegmentId start_after) const;
  Task<Status> abort_repair(ChunkId chunk_id) const;
  // Small enough that one page for every shard fits in memory.
  std::size_t get_page_size() const;

 private:
  Deadline get_call_deadline() const;

  Clock& clock_;
  ClusterView& view_;
  ShardRouter& router_;
  ShardId shard_id_;
};

// The start_after of the page that follows `page`, or nothing if it is the last.
std::optional<SegmentId> get_next_cursor(const pb::ListSegments::Response& page);

}  // namespace paldera
