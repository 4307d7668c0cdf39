#include "relocation/compactor.h"

#include <algorithm>
#include <span>

#include "base/log.h"
#include "chunkstore/device_format.h"
#include "manager/admission/tier_levels.h"
#include "metadata/state/limits.h"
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

constexpr Duration kMergePeriod = 1s;
constexpr std::size_t kMaxConcurrentMergeCount = 16;
// The fraction of the capacity that short segments may take beyond one for each dataset.
constexpr double kMaxSurplusFraction = 0.005;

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

Task<Status> append_relocated_rows(Client& client, const pb::ListSegmentExtents::Response& page, ExtentItems items,
                                   std::vector<RelocatedRow>& rows) {
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await read_rows(client, page, items));
  std::uint64_t offset = 0;
  for (const pb::ListSegmentExtents::Item* item : items) {
    rows.push_back({item->reference(), data.get_slice(offset, item->extent().length())});
    offset += item->extent().length();
  }
  co_return Status{};
}

Task<Status> relocate_batch(Client& client, const pb::ListSegmentExtents::Response& page, ExtentItems items) {
  std::vector<RelocatedRow> rows;
  CO_RETURN_IF_ERROR(co_await append_relocated_rows(client, page, items, rows));
  co_return to_status(co_await relocate_rows(client, page.dataset_path(), std::move(rows)));
}

// In the order of their chunk offsets.
std::vector<const pb::ListSegmentExtents::Item*> list_movable_items(const pb::ListSegmentExtents::Response& page,
                                                                    const pb::SiteSettings& settings) {
  std::vector<const pb::ListSegmentExtents::Item*> items(page.extents().pointer_begin(), page.extents().pointer_end());
  // Earlier versions accepted oversized cells. A copy of such a row has other checksums, and would be refused.
  std::erase_if(items, [&](const auto* item) {
    return item->extent().cell_size() > divide_rounding_up(item->extent().length(), settings.data_chunk_count());
  });
  std::ranges::sort(items, {}, [](const auto* item) { return item->extent().chunk_offset(); });
  return items;
}

// Removes up to `max_bytes`, and at least one row, from the front of `items`.
ExtentItems take_batch(ExtentItems& items, std::uint64_t max_bytes) {
  std::size_t count = 0;
  for (std::uint64_t size_bytes = 0; count < items.size() && size_bytes < max_bytes; ++count) {
    size_bytes += items[count]->extent().length();
  }
  return std::exchange(items, items.subspan(count)).first(count);
}

// Collects the rows of several segments of one dataset, so that they share mutations.
class SegmentMerge {
 public:
  SegmentMerge(Clock& clock, Client& client) : clock_(clock), client_(client) {}

  Task<Status> add_segment(std::uint64_t segment_id) {
    constexpr std::uint64_t kMaxBytes = kMaxBatchBytes / kMaxConcurrentMergeCount;
    pb::ListSegmentExtents::Request request;
    request.set_shard_id(to_integer(get_segment_shard(SegmentId{segment_id})));
    request.set_segment_id(segment_id);
    do {
      const auto page =
          co_await client_.get_router().call_leader<pb::ListSegmentExtents>(request, clock_.get_deadline(kCallTimeout));
      if (page.has_error(ErrorCode::kNotFound)) break;
      CO_RETURN_IF_ERROR(page);
      if (is_beyond_repair(page->segment(), client_.get_settings())) break;
      dataset_path_ = page->dataset_path();
      const auto items = list_movable_items(*page, client_.get_settings());
      for (ExtentItems remaining_items(items); !remaining_items.empty();) {
        const ExtentItems batch = take_batch(remaining_items, kMaxBytes);
        if (size_bytes_ >= kMaxBytes || rows_.size() + batch.size() > metadata::kMaxStepItemCount) {
          CO_RETURN_IF_ERROR(co_await flush_rows());
        }
        CO_RETURN_IF_ERROR(co_await append_relocated_rows(client_, *page, batch, rows_));
        for (const pb::ListSegmentExtents::Item* item : batch) size_bytes_ += item->extent().length();
      }
      request.set_cursor(page->cursor());
    } while (!request.cursor().empty());
    co_return Status{};
  }

  Task<Status> flush_rows() {
    if (rows_.empty()) co_return Status{};
    size_bytes_ = 0;
    co_return to_status(co_await relocate_rows(client_, dataset_path_, std::exchange(rows_, {})));
  }

 private:
  Clock& clock_;
  Client& client_;
  std::string dataset_path_;
  std::vector<RelocatedRow> rows_;
  std::uint64_t size_bytes_ = 0;
};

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

bool Compactor::may_relocate(ShardId shard_id) const {
  return metadata_service_.get_shard_host().find_leader(shard_id).is_ok() &&
         view_.get_map().role() != pb::SITE_ROLE_FENCED;
}

bool Compactor::may_compact(ShardId shard_id) const {
  return may_relocate(shard_id) &&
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
    const auto items = list_movable_items(*page, view_.get_settings());
    for (ExtentItems remaining_items(items); !remaining_items.empty();) {
      if (!may_compact(shard_id)) co_return Status{};
      CO_RETURN_IF_ERROR(co_await relocate_batch(*client, *page, take_batch(remaining_items, kMaxBatchBytes)));
    }
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  co_return Status{};
}

Task<void> Compactor::run_merges() {
  Semaphore merge_slots(kMaxConcurrentMergeCount);
  TaskGroup merges;
  for (bool has_merges = false;;) {
    if (!std::exchange(has_merges, false)) co_await clock_.sleep_for(kMergePeriod);
    std::vector<ShardId> shard_ids;
    for (const auto& leader : metadata_service_.get_shard_host().list_leaders())
      shard_ids.push_back(leader->get_shard_id());
    for (const ShardId shard_id : shard_ids) {
      if (co_await start_merges(shard_id, merge_slots, merges)) has_merges = true;
    }
  }
}

std::uint64_t Compactor::compute_max_surplus_count() const {
  const pb::SiteSettings& settings = view_.get_settings();
  const double size_bytes = get_site_usage(view_, get_capacity_space).size_bytes;
  if (size_bytes == 0) return UINT64_MAX;  // No load has arrived yet.
  const std::uint64_t segment_bytes =
      get_nominal_disk_unit_size(settings.chunk_size_bytes()) * settings.data_chunk_count();
  return static_cast<std::uint64_t>(kMaxSurplusFraction * size_bytes) / segment_bytes / settings.shard_count();
}

// Merges ignore the flash level, which the short segments themselves can keep high.
Task<bool> Compactor::start_merges(ShardId shard_id, Semaphore& merge_slots, TaskGroup& merges) {
  if (!may_relocate(shard_id)) co_return false;
  auto groups = metadata_service_.take_segment_merges(shard_id, compute_max_surplus_count(), kMaxConcurrentMergeCount);
  const auto run_merge = [](Compactor& self, std::vector<std::uint64_t> segment_ids,
                            Semaphore::Permit /*slot*/) -> Task<void> {
    const SegmentId first_id{segment_ids.front()};
    const Status status = co_await self.merge_segments(std::move(segment_ids));
    if (status.is_ok() || self.clock_.get_time() < self.next_merge_log_time_) co_return;
    self.next_merge_log_time_ = self.clock_.get_deadline(kSettleDuration);
    log_warning("merging segment {} with others failed: {}", first_id, status.get_error().message);
  };
  for (std::vector<std::uint64_t>& segment_ids : groups) {
    Semaphore::Permit slot = co_await merge_slots.acquire_permit();
    merges.spawn_task(run_merge(*this, std::move(segment_ids), std::move(slot)));
  }
  co_return !groups.empty();
}

// An unreadable segment stays as it is, and does not keep the others from being merged.
Task<Status> Compactor::merge_segments(std::vector<std::uint64_t> segment_ids) {
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  SegmentMerge merge(clock_, *client);
  Status last_failure;
  for (const std::uint64_t segment_id : segment_ids) {
    if (!may_relocate(get_segment_shard(SegmentId{segment_id}))) co_return Status{};
    if (const Status status = co_await merge.add_segment(segment_id); !status.is_ok()) last_failure = status;
  }
  CO_RETURN_IF_ERROR(co_await merge.flush_rows());
  co_return last_failure;
}

}  // namespace paldera
