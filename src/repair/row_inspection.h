#pragma once

#include "proto/chunkstore.pb.h"
#include "proto/namespace.pb.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

struct InspectedRow {
  BufferList cells;  // k+m; empty unless the cell was read and has the checksum of its extent.
  std::uint32_t valid_count = 0;
  std::uint32_t unavailable_count = 0;  // Cells whose servers did not answer. The remaining ones are missing or wrong.
};

// Reads all k+m cells of the extent, with the I/O class and margin of `read_template`, and has each chunk whose cell
// contradicts the extent marked as damaged.
Task<InspectedRow> inspect_row(ClusterView& view, RpcClient& rpc_client, const pb::Segment& segment,
                               const pb::Extent& extent, pb::ReadChunk::Request read_template, Deadline deadline);

}  // namespace paldera
