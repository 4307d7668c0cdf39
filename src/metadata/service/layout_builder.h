#pragma once

#include "metadata/service/shard_session.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/file_content.h"

namespace paldera::metadata {

inline constexpr int kMaxLayoutExtentCount = 512;

// Builds the layout pages of one response, for one dataset. It must not be kept across a suspension.
class LayoutBuilder {
 public:
  LayoutBuilder(const ShardSession& session, const Principal& principal, std::string_view dataset_path);

  // The caller has checked that the key may read the content.
  pb::Layout build_layout(const pb::FileContent& content, std::uint64_t size, std::uint64_t offset,
                          int max_extent_count);
  // The same for the extents that `scan_extents` visits, from `offset` on.
  pb::Layout build_layout(const std::function<void(const ExtentVisitor&)>& scan_extents, std::uint64_t size,
                          std::uint64_t offset, int max_extent_count);
  // Checks the key's grant. If this site never had the bytes, the layout is empty and its end_offset is 0.
  Result<pb::Layout> build_file_layout(const LocatedFile& file, std::uint64_t offset, int max_extent_count);
  // For a key that reads the whole dataset, the location's capability covers the whole segment.
  const pb::SegmentLocation& load_location(std::uint64_t segment_id);

 private:
  bool may_lack_rewrite() const;

  const ShardSession& session_;
  const Principal& principal_;
  std::string dataset_path_;
  bool reads_dataset_;
  std::map<std::uint64_t, pb::SegmentLocation> locations_;
};

}  // namespace paldera::metadata
