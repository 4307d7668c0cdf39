#include "client/stored_file_reader.h"

#include "base/scope_exit.h"
#include "proto/repair.pb.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMaxRequestBytes = 8 * kMiB;
constexpr std::size_t kMaxSpansInFlight = 8;
// Fewer bytes are delivered as one buffer instead of one for each cell.
constexpr std::uint64_t kMinSplitBytes = 64 * kKiB;

}  // namespace

std::unique_ptr<StoredFileReader> StoredFileReader::open_file(ReadContext& context, std::string dataset_path,
                                                              pb::Entry entry, pb::Layout first_page,
                                                              std::uint64_t page_offset) {
  pb::GetLayout::Request request;
  request.set_dataset_path(std::move(dataset_path));
  request.set_file_id(entry.sequence());
  std::shared_ptr<void> read_lease;
  if (entry.has_staged()) {
    request.mutable_staged()->set_staged_id(entry.staged().staged_id());
    request.mutable_staged()->set_version(entry.staged().version());
    read_lease = context.leases.lease_version(request.dataset_path(), request.staged());
  }
  auto reader = std::make_unique<StoredFileReader>(context, std::move(request), std::move(entry));
  reader->read_lease_ = std::move(read_lease);
  // If the page is unusable, the first read fetches it again and reports the error.
  if (first_page.end_offset() > page_offset) (void)reader->layout_.add_page(page_offset, std::move(first_page));
  return reader;
}

std::unique_ptr<StoredFileReader> StoredFileReader::open_draft(ReadContext& context, std::string dataset_path,
                                                               std::string path, std::uint64_t draft_id) {
  pb::GetLayout::Request request;
  request.set_dataset_path(std::move(dataset_path));
  request.set_draft_id(draft_id);
  pb::Entry entry;
  entry.set_path(std::move(path));
  entry.set_size(std::numeric_limits<std::uint64_t>::max());
  auto reader = std::make_unique<StoredFileReader>(context, std::move(request), std::move(entry));
  reader->set_part_of_write();
  return reader;
}

StoredFileReader::StoredFileReader(ReadContext& context, pb::GetLayout::Request request, pb::Entry entry)
    : context_(context),
      entry_(std::move(entry)),
      layout_(context.site, std::move(request), entry_.size(), entry_.checksum(), entry_.creation_unix_ns()) {}

StoredFileReader::Span StoredFileReader::find_span(const LayoutPage& page, std::uint64_t begin_offset,
                                                   std::uint64_t end_offset, std::uint64_t max_bytes) {
  end_offset = std::min(end_offset, page.end_offset);
  const auto extents = page.find_extents(begin_offset);
  if (extents.empty() || extents.front()->file_offset() > begin_offset) {
    if (!extents.empty()) end_offset = std::min(end_offset, extents.front()->file_offset());
    return {{}, std::min(end_offset, begin_offset + std::max(max_bytes, kMiB))};
  }
  std::size_t count = 1;
  for (; count < extents.size(); ++count) {
    const pb::Extent& previous = *extents[count - 1];
    const pb::Extent& next = *extents[count];
    if (next.file_offset() >= end_offset || next.file_offset() + next.length() - begin_offset > max_bytes ||
        next.file_offset() != previous.file_offset() + previous.length() ||
        next.segment_id() != previous.segment_id() ||
        next.chunk_offset() != previous.chunk_offset() + previous.cell_size()) {
      break;
    }
  }
  return {extents.first(count), std::min(end_offset, extents[count - 1]->file_offset() + extents[count - 1]->length())};
}

std::uint64_t StoredFileReader::get_max_span_bytes() const {
  const std::uint64_t available_bytes = context_.memory.get_available_count();
  std::uint64_t max_bytes = std::min((available_bytes - std::min(available_bytes, context_.consumer_bytes)) / 6,
                                     kMaxRequestBytes * context_.site.get_code().get_data_count());
  if (const SharedBudgets* const shared = context_.site.get_options().shared_budgets) {
    max_bytes = std::min(max_bytes, shared->reads.get_spare_count() / kMaxSpansInFlight);
  }
  return context_.uses_wan_window ? std::min(max_bytes, context_.wan_window.get_limit_bytes() / 2) : max_bytes;
}

Task<Result<FetchedRange>> StoredFileReader::fetch_span(const LayoutPage& page, std::uint64_t begin_offset, Span span,
                                                        FetchMode mode) {
  const std::uint64_t size = span.end_offset - begin_offset;
  if (span.extents.empty()) {
    // The proof needs the whole layout of one version, and that of an open file is replaced many times a second.
    if (!entry_.staged().is_open()) CO_RETURN_IF_ERROR(co_await layout_.prove_hole(begin_offset, span.end_offset));
    co_return FetchedRange{{Buffer::allocate_zeroed(size)}, extend_checksum_with_zeros(0, size)};
  }
  if (context_.uses_wan_window) co_await context_.wan_window.acquire_bytes(size);
  const TimePoint start_time = context_.site.get_clock().get_time();
  const ScopeExit release_window([&] {
    if (context_.uses_wan_window)
      context_.wan_window.release_bytes(size, context_.site.get_clock().get_time() - start_time);
  });
  const pb::SegmentLocation& location = *page.segments.at(span.extents.front()->segment_id());
  RowFetcher fetcher(context_, location, span.extents, begin_offset, span.end_offset, mode);
  Result<FetchedRange> range = co_await fetcher.fetch_range();
  // A copy, because the reads of a failed fetch are still running.
  for (const auto [chunk_index, file_offset] : std::map(fetcher.get_wrong_cells())) {
    co_await report_wrong_cell(location, chunk_index, file_offset);
  }
  co_return range;
}

// The chunk's own checksums match, so scrub would never find this damage. The next read repeats a failed report.
Task<void> StoredFileReader::report_wrong_cell(const pb::SegmentLocation& location, std::uint32_t chunk_index,
                                               std::uint64_t file_offset) {
  const pb::ChunkLocation& chunk = location.segment().chunks(static_cast<int>(chunk_index));
  if (layout_.is_draft() || chunk.is_damaged()) co_return;
  pb::ReportWrongCell::Request request;
  request.set_dataset_path(layout_.get_dataset_path());
  request.set_file_id(entry_.sequence());
  request.set_staged_id(entry_.staged().staged_id());
  request.set_file_offset(file_offset);
  request.set_chunk_index(chunk_index);
  *request.mutable_capability() = location.capability();
  SiteConnection& site = context_.site;
  const Deadline deadline = site.get_clock().get_deadline(4 * site.get_view().get_failure_timeout());
  (void)co_await site.get_rpc_client().call_method<pb::ReportWrongCell>(ServerId{chunk.server_id()}, request, deadline);
}

// A retry uses a fresh layout, in which the extents may have moved, and reads row by row, because damage in different
// rows of different chunks fails a merged read but no single row.
Task<Result<FetchedRange>> StoredFileReader::fetch_with_retries(std::uint64_t begin_offset, std::uint64_t end_offset,
                                                                FetchMode mode) {
  Clock& clock = context_.site.get_clock();
  const Duration refresh_interval = 6 * context_.site.get_view().get_failure_timeout();
  Duration retry_duration = is_part_of_write_ ? context_.site.get_options().operation_timeout : refresh_interval;
  // The cut of a WAN link fails every read in progress on it at once, and some of their retries.
  const std::uint32_t min_attempt_count = context_.is_remote ? 4 : 2;
  if (context_.is_remote) retry_duration *= 2;
  FetchedRange range;
  std::uint64_t max_bytes = end_offset - begin_offset + kMaxRequestBytes;
  std::uint32_t failure_count = 0;
  Deadline deadline = clock.get_deadline(retry_duration);
  while (begin_offset < end_offset) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await layout_.get_page(begin_offset));
    const Span span = find_span(*page, begin_offset, end_offset, max_bytes);
    const std::uint64_t map_version = context_.site.get_view().get_map().version();
    Result<FetchedRange> part = co_await fetch_span(*page, begin_offset, span, mode);
    if (!part.is_ok()) {
      if (++failure_count >= min_attempt_count && clock.get_time() >= deadline) co_return part;
      max_bytes = 0;
      co_await clock.sleep_for(get_retry_delay(failure_count));
      layout_.invalidate_page(page);
      continue;
    }
    // A broken connection, a moved chunk or an old cluster map is not damage, so damage is confirmed by a second read.
    if (part->damaged_cell_count > 0 && failure_count == 0) {
      co_await context_.site.refresh_map();
      if (part->has_failed_read || context_.site.get_view().get_map().version() != map_version) {
        ++failure_count;
        layout_.invalidate_page(page);
        continue;
      }
    }
    if (part->has_failed_read && clock.get_time() > page->fetch_time + refresh_interval) layout_.invalidate_page(page);
    std::ranges::move(part->buffers, std::back_inserter(range.buffers));
    range.checksum = combine_checksums(range.checksum, part->checksum, span.end_offset - begin_offset);
    range.damaged_cell_count += part->damaged_cell_count;
    range.disk_wait = std::max(range.disk_wait, part->disk_wait);
    begin_offset = span.end_offset;
    failure_count = 0;
    deadline = clock.get_deadline(retry_duration);
  }
  co_return range;
}

// Read-ahead uses only the first half of each budget, so the next span of every stream can always start.
Task<std::optional<StoredFileReader::SpanPermits>> StoredFileReader::reserve_span(Span span, std::uint64_t size,
                                                                                  bool is_read_ahead) {
  const ClientOptions& options = context_.site.get_options();
  SpanPermits permits;
  if (options.shared_budgets != nullptr) {
    FairBudget& shared = options.shared_budgets->reads;
    // Decoding needs all cells of a row, however few of its bytes are requested.
    std::uint64_t shared_bytes = span.extents.empty() ? size : 0;
    for (const pb::Extent* extent : span.extents) {
      shared_bytes += std::uint64_t{extent->cell_size()} * context_.site.get_code().get_total_count();
    }
    if (!is_read_ahead) {
      permits.shared = co_await shared.acquire_permit(options.credentials.access_key, shared_bytes);
    } else if (shared.get_spare_count() >= shared_bytes) {
      permits.shared = shared.try_acquire_permit(options.credentials.access_key, shared_bytes);
    }
    if (!permits.shared) co_return std::nullopt;
  }
  if (!is_read_ahead) {
    permits.fetch = co_await context_.memory.acquire_permit(size);
  } else if (context_.memory.get_available_count() >= size + context_.max_memory_bytes / 2) {
    permits.fetch = context_.memory.try_acquire_permit(size);
  }
  if (!permits.fetch) co_return std::nullopt;
  co_return permits;
}

Task<Status> StoredFileReader::stream_spans(std::uint64_t offset, std::uint64_t size, bool reads_all_cells,
                                            SpanConsumer consumer) {
  struct Fetch {
    std::uint64_t size;
    SpanPermits permits;
    Promise<Result<FetchedRange>> result;
  };
  if (entry_.is_lost()) co_return add_file_context({ErrorCode::kDataLoss, "the file is recorded as lost"});
  offset = std::min(offset, entry_.size());
  const std::uint64_t end_offset = offset + std::min(size, entry_.size() - offset);
  const bool is_whole_file = end_offset - offset == entry_.size();
  const FetchMode range_mode = is_whole_file ? FetchMode::kRangeWithChecksum : FetchMode::kRange;
  const FetchMode mode = reads_all_cells ? FetchMode::kAllCells : range_mode;
  Checksum checksum = 0;
  std::deque<Fetch> fetches;
  TaskGroup tasks;
  while (offset < end_offset || !fetches.empty()) {
    while (offset < end_offset && fetches.size() < kMaxSpansInFlight) {
      const auto page = co_await layout_.get_page(offset);
      if (!page.is_ok()) co_return add_file_context(page.get_error());
      const Span span = find_span(**page, offset, end_offset, get_max_span_bytes());
      const std::uint64_t span_size = span.end_offset - offset;
      std::optional<SpanPermits> permits = co_await reserve_span(span, span_size, !fetches.empty());
      if (!permits) break;
      const Fetch& fetch = fetches.emplace_back(span_size, *std::move(permits));
      tasks.spawn_task([this, offset, span_size, mode, result = fetch.result]() -> Task<void> {
        result.set_value(co_await fetch_with_retries(offset, offset + span_size, mode));
      });
      offset += span_size;
    }
    Result<FetchedRange> range = co_await fetches.front().result.take_value();
    if (!range.is_ok()) co_return add_file_context(range.get_error());
    const std::uint64_t span_size = fetches.front().size;
    const FairBudget::Permit shared_permit = std::move(fetches.front().permits.shared);
    fetches.pop_front();
    checksum = combine_checksums(checksum, range->checksum, span_size);
    if (is_whole_file && offset == end_offset && fetches.empty() && checksum != entry_.checksum()) {
      co_return add_file_context(make_error(ErrorCode::kChecksumMismatch, "the file's checksum is {}; expected {}",
                                            format_checksum(checksum), format_checksum(entry_.checksum())));
    }
    if (span_size < kMinSplitBytes) range->buffers = {concatenate_buffers(range->buffers)};
    context_.consumer_bytes += span_size;
    const ScopeExit release([&] { context_.consumer_bytes -= span_size; });
    CO_RETURN_IF_ERROR(co_await consumer(*std::move(range)));
  }
  co_return Status{};
}

Task<Result<BufferList>> StoredFileReader::read_range(std::uint64_t offset, std::uint64_t size) {
  BufferList buffers;
  std::optional<Duration> disk_wait;
  CO_RETURN_IF_ERROR(co_await stream_spans(offset, size, false, [&](FetchedRange range) -> Task<Status> {
    std::ranges::move(range.buffers, std::back_inserter(buffers));
    disk_wait = std::max(disk_wait, range.disk_wait);
    co_return Status{};
  }));
  last_disk_wait_ = disk_wait;
  co_return buffers;
}

Task<Status> StoredFileReader::stream_range(std::uint64_t offset, std::uint64_t size, Consumer consumer) {
  co_return co_await stream_spans(offset, size, false, [&](FetchedRange range) -> Task<Status> {
    for (Buffer& buffer : range.buffers) CO_RETURN_IF_ERROR(co_await consumer(std::move(buffer)));
    co_return Status{};
  });
}

Task<Result<std::vector<DataRange>>> StoredFileReader::list_data_ranges(std::uint64_t offset, std::uint64_t size) {
  if (entry_.is_lost()) co_return add_file_context({ErrorCode::kDataLoss, "the file is recorded as lost"});
  std::vector<DataRange> ranges;
  for (const std::uint64_t end_offset = std::min(offset + size, entry_.size()); offset < end_offset;) {
    const auto page = co_await layout_.get_page(offset);
    if (!page.is_ok()) co_return add_file_context(page.get_error());
    const Span span = find_span(**page, offset, end_offset, size);
    if (span.extents.empty()) {
      const Status proof = co_await layout_.prove_hole(offset, span.end_offset);
      if (!proof.is_ok()) co_return add_file_context(proof.get_error());
    } else if (!ranges.empty() && ranges.back().offset + ranges.back().size == offset) {
      ranges.back().size += span.end_offset - offset;
    } else {
      ranges.push_back({offset, span.end_offset - offset});
    }
    offset = span.end_offset;
  }
  co_return ranges;
}

Task<Result<VerifyReport>> StoredFileReader::verify_file() {
  VerifyReport report;
  CO_RETURN_IF_ERROR(co_await stream_spans(0, entry_.size(), true, [&](FetchedRange range) -> Task<Status> {
    report.damaged_cell_count += range.damaged_cell_count;
    co_return Status{};
  }));
  co_return report;
}

Task<Result<FileHealth>> StoredFileReader::get_health() {
  const ClusterView& view = context_.site.get_view();
  const auto parity_count = static_cast<int>(context_.site.get_code().get_parity_count());
  if (entry_.is_lost()) co_return FileHealth{pb::TIER_CAPACITY, -1};
  FileHealth health{pb::TIER_CAPACITY, parity_count};
  layout_.invalidate_pages();
  for (std::uint64_t offset = 0; offset < entry_.size();) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await layout_.get_page(offset));
    for (const pb::SegmentLocation& location : page->layout.segments()) {
      int margin = parity_count;
      for (const pb::ChunkLocation& chunk : location.segment().chunks()) {
        if (chunk.is_damaged() || view.is_server_down(ServerId{chunk.server_id()})) --margin;
        if (chunk.tier() == pb::TIER_FLASH && !chunk.is_damaged()) health.tier = pb::TIER_FLASH;
      }
      health.margin = std::min(health.margin, margin);
    }
    offset = page->end_offset;
  }
  co_return health;
}

}  // namespace paldera
