#pragma once

#include <functional>
#include <vector>

#include "erasure/erasure_code.h"
#include "io/runtime.h"
#include "proto/namespace.pb.h"
#include "repair/segment_queries.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

// Checks a rebuilt chunk against the cell checksums of the files and drafts in its segment (I3). The sources' device
// checksums cannot show a cell that was already wrong when it was stored.
class RebuildVerifier {
 public:
  struct Options {
    std::uint32_t chunk_index = 0;
    std::uint32_t margin = 0;
    Deadline deadline;
  };

  // `code` and `segment` must outlive the object.
  RebuildVerifier(Runtime runtime, ClusterView& view, RpcClient& rpc_client, SegmentQueries queries,
                  const ErasureCode& code, const pb::Segment& segment, Options options)
      : runtime_(runtime),
        view_(view),
        rpc_client_(rpc_client),
        queries_(queries),
        code_(code),
        segment_(segment),
        options_(options) {}

  // Must precede the other methods.
  Task<Status> load_cells();
  // The length of the slice at `offset`: about `slice_bytes`, and such that it ends within no cell.
  std::uint64_t get_slice_length(std::uint64_t offset, std::uint64_t slice_bytes) const;
  // Returns the slice, with each wrong cell decoded again from cells that match the record. Fails if too few do.
  Task<Result<Buffer>> correct_slice(std::uint64_t offset, Buffer slice);

 private:
  struct Cell {
    std::uint64_t offset;
    std::uint64_t size;
    Checksum checksum;
  };

  Task<Status> visit_extents(std::function<void(const pb::Extent&)> visitor) const;
  Cell get_cell(const pb::Extent& extent) const;
  static bool is_cell_wrong(const Cell& cell, std::uint64_t slice_offset, const Buffer& slice);
  Task<Result<Buffer>> decode_cell(const pb::Extent& extent) const;

  Runtime runtime_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  SegmentQueries queries_;
  const ErasureCode& code_;
  const pb::Segment& segment_;
  Options options_;
  std::vector<Cell> cells_;  // By offset.
};

}  // namespace paldera
