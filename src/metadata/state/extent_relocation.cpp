#include "metadata/state/extent_relocation.h"

#include <algorithm>
#include <ranges>

#include "metadata/state/drafts.h"
#include "metadata/state/file_content.h"

namespace paldera::metadata {
namespace {

// A writer may have stored a wrong checksum of a parity cell, which no copy of the row reproduces.
bool has_same_row(const ShardUpdate& update, const pb::Extent& left, const pb::Extent& right) {
  const int compared_count = update.get_format_version() >= 3
                                 ? static_cast<int>(update.get_settings().data_chunk_count())
                                 : left.cell_checksums_size();
  return left.length() == right.length() && left.data_checksum() == right.data_checksum() &&
         left.cell_checksums_size() == right.cell_checksums_size() &&
         std::ranges::equal(std::views::take(left.cell_checksums(), compared_count),
                            std::views::take(right.cell_checksums(), compared_count));
}

// The row may have been purged, overwritten in its draft, or relocated by another server.
std::optional<pb::Extent> find_source(const MutationContext& context, std::uint64_t dataset_id,
                                      const pb::ExtentReference& source) {
  ShardUpdate& update = context.get_update();
  const pb::SegmentRecord* segment = update.find_segment(source.segment_id());
  if (segment == nullptr || segment->dataset_path() != context.get_dataset_path()) return std::nullopt;
  std::optional<pb::Extent> extent = find_extent(update.get_store(), dataset_id, source);
  return extent && extent->chunk_offset() == source.chunk_offset() ? extent : std::nullopt;
}

}  // namespace

Status apply_extent_relocation(const MutationContext& context, const pb::Mutation::RelocateExtents& request) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(const pb::DraftRecord draft, context.find_draft(request.draft_id()));
  // A replica has drafts before it has their dataset.
  const pb::DatasetRecord* dataset = update.find_dataset(context.get_dataset_path());
  const std::uint64_t dataset_id = dataset == nullptr ? 0 : dataset->dataset_id();
  std::vector<pb::Extent> copies;
  scan_extent_list(update.get_store(), draft.list_id(), 0, [&](pb::Extent extent) {
    copies.push_back(std::move(extent));
    return std::ssize(copies) <= request.sources_size();
  });
  if (std::ssize(copies) != request.sources_size()) {
    return make_error(ErrorCode::kInvalidArgument, "draft {:016x} does not have one extent for each of {} sources",
                      request.draft_id(), request.sources_size());
  }
  for (auto copy = copies.begin(); const pb::ExtentReference& source : request.sources()) {
    const std::optional<pb::Extent> extent = find_source(context, dataset_id, source);
    if (source.list_id() == draft.list_id() || (extent && !has_same_row(update, *extent, *copy))) {
      return make_error(ErrorCode::kConflict, "the copy of the row at chunk_offset={} of segment {} differs from it",
                        source.chunk_offset(), SegmentId{source.segment_id()});
    }
    ++copy;
  }

  for (auto copy = copies.begin(); const pb::ExtentReference& source : request.sources()) {
    if (const std::optional<pb::Extent> extent = find_source(context, dataset_id, source)) {
      remove_list_extent(update, draft.list_id(), *copy);
      copy->set_file_offset(extent->file_offset());
      copy->set_version(extent->version());
      replace_extent(update, dataset_id, source, *copy);
      update.add_relocated_bytes(copy->length());
      context.get_result().set_affected_count(context.get_result().affected_count() + 1);
    }
    ++copy;
  }
  discard_draft(update, request.draft_id(), draft);
  return {};
}

}  // namespace paldera::metadata
