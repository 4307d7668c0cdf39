#include "relocation/compactor.h"

#include <algorithm>
#include <span>

#include "base/log.h"
#include "manager/admission/tier_levels.h"
#include "relocation/row_relocation.h"
#include "replication/peer_restore.h"
#include "topology/server_loads.h"

namespace paldera {
namespace {

// A segment is compacted only if its live length has not changed for this long: deletions come in runs.
constexpr Duration kSettleDuration = 5s;
constexpr Duration kCallTimeout = 30s;
constexpr std::uint64_t kMaxBatchBytes = 16 * kMiB;
// At most 4 bytes are rewritten for each byte that is freed, or 19 when capacity is scarce.
constexpr std::uint32_t kMinDeadPercent = 20;
constexpr std::uint32_t kScarceMinDeadPercent = 5;
constexpr double kScarceCapacityLevel = 0.8;
// Below the watermark at which admission control starts to delay writers.
constexpr double kMaxFlashLevel = 0.5;

using ExtentItems = std::span<const pb::ListSegmentExtents::Item* const>;

TierUsage get_site_usage(const ClusterView& view, TierSpace (*get_space)(const pb::ServerLoad&)) {
  std::vector<TierSpace> spaces;
  for (const pb::ServerLoad* load : list_live_server_loads(view)) spaces.push_back(get_space(*load));
  return compute_site_usage(spaces, view);
}

// Reads the rows as one file, so that adjacent rows share their disk reads and every cell is verified (I3).
Task<Result<Buffer>> read_rows(Client& client, const pb::ListSegmentExtents::Response& page, ExtentItems items) {
  pb::Entry entry;
  entry.set_path(fmt::format("segment {}", SegmentId{page.segment().segment_id()}));
  pb::Layout layout;
  *layout.add_segments()->mutable_segment() = page.segment();
  for (const pb::ListSegmentExtents::Item* item : items) {
    pb::Extent& extent = *layout.add_extents();
    extent = item->extent();
    extent.set_file_offset(entry.size());
    entry.set_size(entry.size() + extent.length());
    entry.set_checksum(combine_checksums(entry.checksum(), extent.data_checksum(), extent.length()));
  }
  layout.set_end_offset(entry.size());
  const auto reader = client.open_file_with_layout(page.dataset_path(), entry, std::move(layout));
  const Result<BufferList> buffers = co_await reader->read_range(0, entry.size());
  // After a failed read, the reader asks for the layout of a file that does not exist.
  if (buffers.has_error(ErrorCode::kNotFound)) co_return Error{ErrorCode::kUnavailable, "too few chunks are readable"};
  CO_RETURN_IF_ERROR(buffers);
  co_return concatenate_buffers(*buffers);
}

Task<Status> relocate_batch(Client& client, const pb::ListSegmentExtents::Response& page, ExtentItems items) {
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await read_rows(client, page, items));
  std::vector<RelocatedRow> rows;
  std::uint64_t offset = 0;
  for (const pb::ListSegmentExtents::Item* item : items) {
    rows.push_back({item->reference(), data.get_slice(offset, item->extent().length())});
    offset += item->extent().length();
  }
  co_return to_status(co_await relocate_rows(client, page.dataset_path(), std::move(rows)));
}

// Removes up to kMaxBatchBytes, and at least one row, from the front of `items`.
ExtentItems take_batch(ExtentItems& items) {
  std::size_t count = 0;
  for (std::uint64_t size_bytes = 0; count < items.size() && size_bytes < kMaxBatchBytes; ++count) {
    size_bytes += items[count]->extent().length();
  }
  return std::exchange(items, items.subspan(count)).first(count);
}

}  // namespace

Task<void> Compactor::run_compaction() {
  while (true) {
    const Candidates candidates = co_await list_candidates();
    co_await clock_.sleep_for(kSettleDuration);
    bool has_logged_failure = false;
    for (const pb::ListSparseSegments::Item& candidate : candidates) {
      const Status status = co_await compact_segment(candidate);
      if (status.is_ok() || std::exchange(has_logged_failure, true)) continue;
      log_warning("compaction of segment {} failed: {}", SegmentId{candidate.segment_id()}, status.get_error().message);
    }
  }
}

Deadline Compactor::get_call_deadline() const { return clock_.get_deadline(kCallTimeout); }

bool Compactor::may_compact(ShardId shard_id) const {
  return metadata_service_.get_shard_host().find_leader(shard_id).is_ok() &&
         view_.get_map().role() != pb::SITE_ROLE_FENCED &&
         // Flash cannot drain to full disks, so waiting for it would never end.
         (get_site_usage(view_, get_flash_space).level < kMaxFlashLevel ||
          get_site_usage(view_, get_capacity_space).level >= kCapacityPolicy.setpoint);
}

Task<Compactor::Candidates> Compactor::list_candidates() {
  const bool is_scarce = get_site_usage(view_, get_capacity_space).level >= kScarceCapacityLevel;
  Candidates candidates;
  for (const pb::ShardSummary& summary : metadata_service_.get_shard_summaries()) {
    if (summary.sparse_segment_count() == 0) continue;
    const Result<Client*> client = co_await clients_.get_local_client();
    if (!client.is_ok()) break;
    pb::ListSparseSegments::Request request;
    request.set_shard_id(summary.shard_id());
    request.set_min_dead_percent(is_scarce ? kScarceMinDeadPercent : kMinDeadPercent);
    request.set_cursor(cursors_[summary.shard_id()]);
    const auto page =
        co_await (*client)->get_router().call_leader<pb::ListSparseSegments>(request, get_call_deadline());
    if (!page.is_ok()) continue;
    cursors_[summary.shard_id()] = page->cursor();
    candidates.insert(candidates.end(), page->segments().begin(), page->segments().end());
  }
  co_return candidates;
}

Task<Status> Compactor::compact_segment(pb::ListSparseSegments::Item candidate) {
  const ShardId shard_id = get_segment_shard(SegmentId{candidate.segment_id()});
  if (!may_compact(shard_id)) co_return Status{};
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  pb::ListSegmentExtents::Request request;
  request.set_shard_id(to_integer(shard_id));
  request.set_segment_id(candidate.segment_id());
  do {
    const auto page = co_await client->get_router().call_leader<pb::ListSegmentExtents>(request, get_call_deadline());
    if (page.has_error(ErrorCode::kNotFound)) break;
    CO_RETURN_IF_ERROR(page);
    if (request.cursor().empty() && page->live_length() != candidate.live_length()) break;
    if (is_beyond_repair(page->segment(), view_.get_settings())) break;
    std::vector<const pb::ListSegmentExtents::Item*> items(page->extents().pointer_begin(),
                                                           page->extents().pointer_end());
    // Earlier versions accepted oversized cells. A copy of such a row has other checksums, and would be refused.
    std::erase_if(items, [&](const auto* item) {
      return item->extent().cell_size() >
             divide_rounding_up(item->extent().length(), view_.get_settings().data_chunk_count());
    });
    std::ranges::sort(items, {}, [](const auto* item) { return item->extent().chunk_offset(); });
    for (ExtentItems remaining_items(items); !remaining_items.empty();) {
      if (!may_compact(shard_id)) co_return Status{};
      CO_RETURN_IF_ERROR(co_await relocate_batch(*client, *page, take_batch(remaining_items)));
    }
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  co_return Status{};
}

}  // namespace paldera
