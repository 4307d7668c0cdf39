#pragma once

#include <set>
#include <vector>

#include "io/runtime.h"
#include "proto/segments.pb.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"
#include "topology/server_calls.h"

namespace paldera {

// Reads the same range from k chunks of a sealed segment. It replaces a source that fails or whose server goes down,
// and adds a source for each one that is much slower than the others.
class SourceReader {
 public:
  struct Options {
    std::vector<std::uint32_t> source_indexes;  // Valid indexes into the segment, best first.
    std::uint32_t margin = 0;
    Deadline deadline;
  };

  // The indexes of the sources that fail are added to `failed_indexes`.
  SourceReader(Runtime runtime, ClusterView& view, RpcClient& rpc_client, const pb::Segment& segment, Options options,
               std::set<std::uint32_t>& failed_indexes)
      : runtime_(runtime),
        view_(view),
        rpc_client_(rpc_client),
        segment_(segment),
        options_(std::move(options)),
        failed_indexes_(failed_indexes) {}

  // Returns k+m cells, of which at least k are present and verified. kChecksumMismatch if there are too few
  // and at least one source failed for that reason.
  Task<Result<BufferList>> read_cells(std::uint64_t offset, std::uint64_t length);
  // Returns a verified range of one chunk.
  Task<Result<Buffer>> read_cell(std::uint32_t index, std::uint64_t offset, std::uint64_t length);
  void set_margin(std::uint32_t margin) { options_.margin = margin; }
  bool has_read_disk() const { return has_read_disk_; }

 private:
  struct SliceRead {
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
    BufferList cells;
    std::size_t cell_count = 0;
    std::set<std::uint32_t> pending_indexes;
    Error last_error;
    Condition progress;
  };

  Task<void> read_into_slice(SliceRead& slice, std::uint32_t index);
  void demote_source(std::uint32_t index);

  Runtime runtime_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  const pb::Segment& segment_;
  Options options_;
  std::set<std::uint32_t>& failed_indexes_;
  bool has_read_disk_ = false;
};

}  // namespace paldera
