#include "client/layout_cache.h"

#include "io/transport.h"
#include "topology/event_identity.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxPageCount = 8;
// Clients that share their budgets are many, and read sequentially.
constexpr std::size_t kMaxSharedPageCount = 2;

Status validate_extents(const LayoutPage& page, const ErasureCode& code) {
  std::uint64_t previous_end = 0;
  for (const pb::Extent& extent : page.layout.extents()) {
    const auto segment = page.segments.find(extent.segment_id());
    if (extent.file_offset() < previous_end || extent.length() == 0 || extent.cell_size() > kMaxFramePayloadBytes ||
        extent.length() > std::uint64_t{extent.cell_size()} * code.get_data_count() ||
        std::cmp_not_equal(extent.cell_checksums_size(), code.get_total_count()) || segment == page.segments.end() ||
        std::cmp_not_equal(segment->second->segment().chunks_size(), code.get_total_count())) {
      return make_error(ErrorCode::kDataLoss, "the layout has an invalid extent at offset {} in segment {}",
                        extent.file_offset(), SegmentId{extent.segment_id()});
    }
    previous_end = extent.file_offset() + extent.length();
  }
  return {};
}

// Readers take kNotFound for a purge, which keeps the file's event. A rollback or a rejoin removes that too.
Task<Status> check_creation_event(SiteConnection& site, pb::GetLayout::Request file, std::int64_t creation_unix_ns) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(file.dataset_path());
  *request.mutable_expected_event() = make_event_identity(file.file_id(), creation_unix_ns);
  const auto response = co_await site.call_dataset<pb::ReadEvents>(file.dataset_path(), request);
  if (response.has_error(ErrorCode::kNotFound)) co_return make_replaced_history_error(file.dataset_path());
  CO_RETURN_IF_ERROR(response);
  co_return check_ended_history(response->dataset(), request.expected_event());
}

}  // namespace

std::span<const pb::Extent* const> LayoutPage::find_extents(std::uint64_t offset) const {
  const std::span<const pb::Extent* const> extents(layout.extents().data(), layout.extents_size());
  const auto first = std::ranges::partition_point(
      extents, [offset](const pb::Extent* extent) { return extent->file_offset() + extent->length() <= offset; });
  return {first, extents.end()};
}

Result<std::shared_ptr<const LayoutPage>> LayoutCache::add_page(std::uint64_t begin_offset, pb::Layout layout) {
  auto page = std::make_shared<LayoutPage>();
  page->begin_offset = begin_offset;
  page->end_offset = std::min(layout.end_offset(), file_size_);
  page->fetch_time = site_.get_clock().get_time();
  page->layout = std::move(layout);
  if (page->end_offset <= begin_offset) {
    return make_error(ErrorCode::kDataLoss, "the layout ends at offset {}, before offset {}", page->end_offset,
                      begin_offset);
  }
  for (const pb::SegmentLocation& location : page->layout.segments()) {
    page->segments[location.segment().segment_id()] = &location;
  }
  RETURN_IF_ERROR(validate_extents(*page, site_.get_code()));
  const std::size_t max_count = site_.get_options().shared_budgets != nullptr ? kMaxSharedPageCount : kMaxPageCount;
  if (pages_.size() == max_count) pages_.pop_back();
  return pages_.emplace_front(std::move(page));
}

std::shared_ptr<const LayoutPage> LayoutCache::find_page(std::uint64_t offset) const {
  for (const std::shared_ptr<const LayoutPage>& page : pages_) {
    if (page->begin_offset <= offset && offset < page->end_offset) return page;
  }
  return nullptr;
}

void LayoutCache::invalidate_page(const std::shared_ptr<const LayoutPage>& page) {
  std::erase_if(pages_, [stale = page](const std::shared_ptr<const LayoutPage>& other) {
    return other->fetch_time <= stale->fetch_time && other->begin_offset < stale->end_offset &&
           stale->begin_offset < other->end_offset;
  });
}

bool LayoutCache::is_same_file(const pb::Entry& entry) const {
  return entry.size() == file_size_ && entry.checksum() == file_checksum_ &&
         (creation_unix_ns_ == 0 || entry.creation_unix_ns() == creation_unix_ns_);
}

Task<Result<std::shared_ptr<const LayoutPage>>> LayoutCache::get_page(std::uint64_t offset) {
  if (auto page = find_page(offset)) co_return page;
  const Semaphore::Permit lock = co_await fetch_mutex_.acquire_permit();
  if (auto page = find_page(offset)) co_return page;
  request_.set_offset(offset);
  auto layout = co_await site_.call_dataset<pb::GetLayout>(request_.dataset_path(), request_);
  if (layout.has_error(ErrorCode::kNotFound) && request_.file_id() != 0) {
    CO_RETURN_IF_ERROR(co_await check_creation_event(site_, request_, creation_unix_ns_));
    // The event may have been replicated again since the first request.
    layout = co_await site_.call_dataset<pb::GetLayout>(request_.dataset_path(), request_);
  }
  CO_ASSIGN_OR_RETURN(auto response, std::move(layout));
  if (!is_draft() && !is_same_file(response.entry())) co_return make_replaced_history_error(request_.dataset_path());
  if (response.entry().is_lost()) co_return Error{ErrorCode::kDataLoss, "the file is recorded as lost"};
  co_return add_page(offset, std::move(*response.mutable_layout()));
}

bool LayoutCache::is_proven_hole(std::uint64_t begin_offset, std::uint64_t end_offset) const {
  const auto hole = std::ranges::lower_bound(proven_holes_, end_offset, {}, &Hole::end_offset);
  return hole != proven_holes_.end() && hole->begin_offset <= begin_offset;
}

Task<Result<std::vector<LayoutCache::Hole>>> LayoutCache::list_holes() {
  std::vector<Hole> holes;
  Checksum checksum = 0;
  std::uint64_t covered_bytes = 0;
  const auto add_hole = [&](std::uint64_t end_offset) {
    if (end_offset <= covered_bytes) return;
    holes.push_back({covered_bytes, end_offset});
    checksum = extend_checksum_with_zeros(checksum, end_offset - covered_bytes);
  };
  for (std::uint64_t offset = 0; offset < file_size_;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await get_page(offset));
    for (const pb::Extent* extent : page->find_extents(covered_bytes)) {
      add_hole(extent->file_offset());
      checksum = combine_checksums(checksum, extent->data_checksum(), extent->length());
      covered_bytes = extent->file_offset() + extent->length();
    }
    offset = page->end_offset;
  }
  add_hole(file_size_);
  if (checksum == file_checksum_) co_return holes;
  invalidate_pages();
  co_return make_error(ErrorCode::kChecksumMismatch,
                       "the layout is incomplete: its extents and holes have the checksum {}; expected {}",
                       format_checksum(checksum), format_checksum(file_checksum_));
}

Task<Status> LayoutCache::prove_hole(std::uint64_t begin_offset, std::uint64_t end_offset) {
  const Semaphore::Permit lock = co_await proof_mutex_.acquire_permit();
  if (!is_draft() && !is_proven_hole(begin_offset, end_offset)) {
    CO_ASSIGN_OR_RETURN(proven_holes_, co_await list_holes());
  }
  if (is_proven_hole(begin_offset, end_offset)) co_return Status{};
  co_return make_error(ErrorCode::kChecksumMismatch, "the layout is incomplete: it has no extent at offset {}",
                       begin_offset);
}

}  // namespace paldera
