#include "metadata/service/layout_builder.h"

#include "metadata/state/dataset_completeness.h"

namespace paldera::metadata {

LayoutBuilder::LayoutBuilder(const ShardSession& session, const Principal& principal, std::string_view dataset_path)
    : session_(session),
      principal_(principal),
      dataset_path_(dataset_path),
      reads_dataset_(principal.has_permission(pb::PERMISSION_READ, dataset_path)) {}

const pb::SegmentLocation& LayoutBuilder::load_location(std::uint64_t segment_id) {
  const auto [position, is_new] = locations_.try_emplace(segment_id);
  pb::SegmentLocation& location = position->second;
  if (!is_new) return location;
  pb::SegmentRecord record = session_.read_segment(segment_id).value_or(pb::SegmentRecord{});
  *location.mutable_segment() = std::move(*record.mutable_segment());
  pb::Capability& capability = *location.mutable_capability();
  capability.set_segment_id(segment_id);
  if (reads_dataset_) {
    capability.set_end_offset(record.chunk_size_bytes());
    session_.get_key_ring().sign_capability(capability, principal_);
  }
  return location;
}

pb::Layout LayoutBuilder::build_layout(const pb::FileContent& content, std::uint64_t size, std::uint64_t offset,
                                       int max_extent_count) {
  return build_layout(
      [&](const ExtentVisitor& visitor) { scan_file_content(session_.get_state(), content, offset, visitor); }, size,
      offset, max_extent_count);
}

pb::Layout LayoutBuilder::build_layout(const std::function<void(const ExtentVisitor&)>& scan_extents,
                                       std::uint64_t size, std::uint64_t offset, int max_extent_count) {
  pb::Layout layout;
  layout.set_end_offset(size);
  if (offset >= size) return layout;
  std::map<std::uint64_t, pb::Capability*> capabilities;
  // Other files' rows may lie between two extents, so for a narrow key the page ends where a range would have a gap.
  const auto cover_extent = [&](const pb::Extent& extent) {
    pb::Capability*& capability = capabilities[extent.segment_id()];
    if (capability == nullptr) {
      pb::SegmentLocation& location = *layout.add_segments();
      location = load_location(extent.segment_id());
      capability = location.mutable_capability();
      if (!reads_dataset_) capability->set_begin_offset(extent.chunk_offset());
    } else if (!reads_dataset_ && capability->end_offset() != extent.chunk_offset()) {
      return false;
    }
    if (!reads_dataset_) capability->set_end_offset(extent.chunk_offset() + extent.cell_size());
    return true;
  };
  scan_extents([&](pb::Extent extent) {
    if (layout.extents_size() == max_extent_count || !cover_extent(extent)) {
      layout.set_end_offset(extent.file_offset());
      return false;
    }
    *layout.add_extents() = std::move(extent);
    return true;
  });
  if (reads_dataset_) return layout;
  for (const auto& [segment_id, capability] : capabilities) {
    session_.get_key_ring().sign_capability(*capability, principal_);
  }
  return layout;
}

bool LayoutBuilder::may_lack_rewrite() const {
  const pb::SiteRole role = session_.get_role();
  const std::optional<pb::DatasetRecord> record = session_.read_dataset(dataset_path_);
  return record && role != pb::SITE_ROLE_FENCED &&
         may_lack_events(session_.get_state(), *record, role, session_.get_format_version());
}

Result<pb::Layout> LayoutBuilder::build_file_layout(const LocatedFile& file, std::uint64_t offset,
                                                    int max_extent_count) {
  if (!principal_.has_permission(pb::PERMISSION_READ, file.path)) {  // The message must not reveal the path.
    return make_error(ErrorCode::kPermissionDenied, "access key {} has no read grant for file {}",
                      principal_.get_access_key(), file.record.entry().sequence());
  }
  const pb::Inode& inode = file.creation.inode();
  if (!inode.has_content()) return pb::Layout{};
  if (file.record.rewrite_announcement_sequence() != 0 && !principal_.is_server() && may_lack_rewrite()) {
    return make_error(ErrorCode::kNotReplicated, "'{}' was lost at the primary site, which may have replaced it",
                      file.path);
  }
  return build_layout(inode.content(), file.record.entry().size(), offset, max_extent_count);
}

}  // namespace paldera::metadata
