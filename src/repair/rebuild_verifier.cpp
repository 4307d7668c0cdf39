#include "repair/rebuild_verifier.h"

#include <algorithm>

#include "io/io_loops.h"
#include "proto/relocation.pb.h"
#include "repair/row_inspection.h"

namespace paldera {

Task<Status> RebuildVerifier::visit_extents(std::function<void(const pb::Extent&)> visitor) const {
  pb::ListSegmentExtents::Request request;
  request.set_segment_id(segment_.segment_id());
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await queries_.call_leader<pb::ListSegmentExtents>(request));
    for (const pb::ListSegmentExtents::Item& item : page.extents()) {
      if (std::cmp_less(options_.chunk_index, item.extent().cell_checksums_size())) visitor(item.extent());
    }
    request.set_cursor(page.cursor());
  } while (!request.cursor().empty());
  co_return Status{};
}

RebuildVerifier::Cell RebuildVerifier::get_cell(const pb::Extent& extent) const {
  return {extent.chunk_offset(), extent.cell_size(), extent.cell_checksums(static_cast<int>(options_.chunk_index))};
}

Task<Status> RebuildVerifier::load_cells() {
  CO_RETURN_IF_ERROR(co_await visit_extents([&](const pb::Extent& extent) { cells_.push_back(get_cell(extent)); }));
  std::ranges::sort(cells_, {}, &Cell::offset);
  co_return Status{};
}

std::uint64_t RebuildVerifier::get_slice_length(std::uint64_t offset, std::uint64_t slice_bytes) const {
  std::uint64_t end_offset = offset + slice_bytes;
  if (const auto next = std::ranges::lower_bound(cells_, end_offset, {}, &Cell::offset); next != cells_.begin()) {
    const Cell& last = *std::prev(next);
    if (last.offset + last.size > end_offset) end_offset = last.offset > offset ? last.offset : last.offset + last.size;
  }
  return std::min(end_offset, segment_.length()) - offset;
}

bool RebuildVerifier::is_cell_wrong(const Cell& cell, std::uint64_t slice_offset, const Buffer& slice) {
  return cell.offset >= slice_offset && cell.offset + cell.size <= slice_offset + slice.size() &&
         compute_checksum(slice.get_slice(cell.offset - slice_offset, cell.size)) != cell.checksum;
}

Task<Result<Buffer>> RebuildVerifier::correct_slice(std::uint64_t offset, Buffer slice) {
  std::vector<Cell> slice_cells(std::ranges::lower_bound(cells_, offset, {}, &Cell::offset),
                                std::ranges::lower_bound(cells_, offset + slice.size(), {}, &Cell::offset));
  auto check_cells = [cells = std::move(slice_cells), offset, slice] {
    return std::ranges::none_of(cells, [&](const Cell& cell) { return is_cell_wrong(cell, offset, slice); });
  };
  if (co_await runtime_.io_loops.run_function(describe_io_work(slice), std::move(check_cells))) co_return slice;
  // The other chunks' checksums are fetched only now, because a segment can have millions of extents.
  std::vector<pb::Extent> extents;
  CO_RETURN_IF_ERROR(co_await visit_extents([&](const pb::Extent& extent) {
    if (is_cell_wrong(get_cell(extent), offset, slice)) extents.push_back(extent);
  }));
  const Buffer corrected = Buffer::copy_from(slice);
  for (const pb::Extent& extent : extents) {
    CO_ASSIGN_OR_RETURN(const Buffer cell, co_await decode_cell(extent));
    std::copy_n(cell.data(), cell.size(), corrected.data() + (extent.chunk_offset() - offset));
  }
  co_return corrected;
}

Task<Result<Buffer>> RebuildVerifier::decode_cell(const pb::Extent& extent) const {
  pb::ReadChunk::Request read;
  read.set_io_class(pb::IO_CLASS_REPAIR);
  read.set_margin(options_.margin);
  const InspectedRow row = co_await inspect_row(view_, rpc_client_, segment_, extent, read, options_.deadline);
  if (!row.cells[options_.chunk_index].empty()) co_return row.cells[options_.chunk_index];
  if (row.valid_count >= code_.get_data_count()) {
    CO_ASSIGN_OR_RETURN(const BufferList decoded, code_.decode_cells(row.cells, {options_.chunk_index}));
    if (compute_checksum(decoded.front()) == get_cell(extent).checksum) co_return decoded.front();
  }
  co_return make_error(ErrorCode::kChecksumMismatch,
                       "the row at offset={} cannot be decoded to its recorded checksum from {} matching cells",
                       extent.chunk_offset(), row.valid_count);
}

}  // namespace paldera
