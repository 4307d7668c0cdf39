#pragma once

#include <list>
#include <span>

#include "client/cell_plan.h"
#include "client/read_context.h"

namespace paldera {

struct FetchedRange {
  BufferList buffers;
  Checksum checksum = 0;  // Of `buffers`, unless the mode is kRange.
  std::uint64_t damaged_cell_count = 0;
  bool has_failed_read = false;
  std::optional<Duration> disk_wait;  // The longest among the cells that came from a disk.
};

enum class FetchMode {
  kRange,
  kRangeWithChecksum,
  kAllCells,  // Also reads and checks the cells that are not needed.
};

// One read of a file range from rows that are adjacent both in the file and in one segment. Every cell is verified
// against its extent; cells that are unavailable, wrong or slow are decoded from others.
class RowFetcher {
 public:
  // `extents` all overlap [begin_offset, end_offset) and together cover it. The arguments must outlive the object.
  RowFetcher(ReadContext& context, const pb::SegmentLocation& location, std::span<const pb::Extent* const> extents,
             std::uint64_t begin_offset, std::uint64_t end_offset, FetchMode mode);

  // kDataLoss if too many cells are damaged or on servers that are down, kUnavailable if other servers are slow or
  // overloaded, or the servers' error if they refused the key or its capability.
  Task<Result<FetchedRange>> fetch_range();
  // For each chunk that returned a cell which contradicts its extent, the file offset of the first such row.
  const std::map<std::uint32_t, std::uint64_t>& get_wrong_cells() const { return wrong_cells_; }

 private:
  struct Call {
    CellPlan::Request request;
    TimePoint send_time;
    bool is_hedged = false;
    bool is_finished = false;
  };

  // The part of the row that is read, as offsets in the row.
  CellPlan::Range get_byte_range(const pb::Extent& extent) const;
  CellPlan::Range get_cell_range(const pb::Extent& extent) const;
  CellPlan make_plan() const;
  ServerId get_server_id(std::uint32_t chunk_index) const;
  std::uint64_t get_request_bytes(const CellPlan::Request& request) const;

  Task<void> read_cells(Call& call);
  void accept_cells(Call& call, BufferList cells, const std::vector<Checksum>& checksums);
  void fail_call(Call& call, const Error& error);
  void record_error(std::uint32_t chunk_index, const Error& error);
  void set_call_state(const Call& call, CellPlan::CellState state);
  // Hedges or abandons calls that are overdue, and returns when to look again.
  Deadline check_slow_calls();
  Deadline check_hedge(Call& call, Duration expected_latency);
  Error make_failure() const;
  // The needed cells that were not read.
  std::vector<std::uint32_t> list_missing_cells(std::uint32_t row_index) const;
  // Decodes and verifies them.
  Task<Status> decode_row(std::uint32_t row_index);
  void append_row(std::uint32_t row_index, FetchedRange& range);

  ReadContext& context_;
  const pb::SegmentLocation& location_;
  std::span<const pb::Extent* const> extents_;
  std::uint64_t begin_offset_;
  std::uint64_t end_offset_;
  FetchMode mode_;
  CellPlan plan_;
  std::vector<BufferList> cells_;  // k+m for each row; empty unless verified.
  std::list<Call> calls_;
  std::size_t unfinished_count_ = 0;
  std::vector<Duration> latencies_;        // In order of completion.
  std::map<std::uint32_t, Error> errors_;  // By chunk index.
  std::optional<Duration> disk_wait_;
  std::map<std::uint32_t, std::uint64_t> wrong_cells_;
  bool needs_planning_ = true;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace paldera
