#include "metadata/service/mutation_validation.h"

#include <map>
#include <set>

#include "base/ids.h"
#include "base/path.h"
#include "erasure/row_layout.h"
#include "metadata/state/expected_entries.h"
#include "metadata/state/file_content.h"
#include "metadata/state/limits.h"
#include "metadata/state/mutations.h"
#include "topology/attribute_size.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::uint32_t kMaxMode = 07777;
constexpr std::uint64_t kMaxExpectedEntryCount = 8;

template <typename... Arguments>
Error make_invalid_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Status check_limit(std::string_view name, std::uint64_t value, std::uint64_t limit) {
  if (value <= limit) return {};
  return make_error(ErrorCode::kLimitExceeded, "{} is {}; the limit is {}", name, value, limit);
}

Status normalize_attributes(pb::Attributes& attributes) {
  if (attributes.mode() > kMaxMode)
    return make_invalid_error("mode={:o} has more than permission bits", attributes.mode());
  for (const pb::ExtendedAttribute& attribute : attributes.extended()) {
    if (attribute.name().empty()) return make_invalid_error("an extended attribute has an empty name");
    if (attribute.has_value() && attribute.name().find('\0') != std::string::npos) {
      return make_invalid_error("the name of an extended attribute contains a NUL byte");
    }
    RETURN_IF_ERROR(check_limit("the length of an extended attribute's name", attribute.name().size(), kMaxNameBytes));
  }
  return check_limit("the size of the attributes", count_attribute_bytes(attributes), kMaxAttributeBytes);
}

template <typename Request>
Status normalize_request_attributes(Request& request) {
  return request.has_attributes() ? normalize_attributes(*request.mutable_attributes()) : Status{};
}

Status check_extent(const pb::SiteSettings& settings, ShardId shard_id, const pb::Extent& extent, std::uint64_t size) {
  if (extent.length() == 0) return {};
  const SegmentId segment_id{extent.segment_id()};
  const std::uint64_t chunk_count = settings.data_chunk_count() + settings.parity_chunk_count();
  std::string_view problem;
  if (get_extent_end(extent) > size) problem = "crosses the file size";
  // Compaction encodes a row again, and must get the same cells.
  if (extent.cell_size() > divide_rounding_up(extent.length(), settings.data_chunk_count()))
    problem = "has oversized cells";
  if (extent.length() > std::uint64_t{extent.cell_size()} * settings.data_chunk_count()) problem = "exceeds its cells";
  if (extent.cell_size() > kMaxCellBytes || extent.chunk_offset() > kMaxFileBytes) problem = "exceeds a chunk";
  if (static_cast<std::uint64_t>(extent.cell_checksums_size()) != chunk_count) problem = "needs k+m cell checksums";
  if (is_log_segment(segment_id) || get_segment_shard(segment_id) != shard_id) problem = "names a foreign segment";
  if (problem.empty()) return {};
  return make_invalid_error("the extent with file_offset={} length={} cell_size={} segment_id={} {}",
                            extent.file_offset(), extent.length(), extent.cell_size(), segment_id, problem);
}

Status normalize_extents(const pb::SiteSettings& settings, ShardId shard_id, pb::WriteFile& write) {
  if (write.extents_size() == 1 && write.extents(0).file_offset() < write.size()) {
    write.mutable_extents(0)->clear_version();
    return check_extent(settings, shard_id, write.extents(0), write.size());
  }
  std::map<std::uint64_t, pb::Extent> extents;
  for (pb::Extent& extent : *write.mutable_extents()) {
    extent.clear_version();
    if (extent.file_offset() < write.size()) extents[extent.file_offset()].Swap(&extent);
  }
  write.clear_extents();
  std::uint64_t previous_end = 0;
  for (auto& [file_offset, extent] : extents) {
    RETURN_IF_ERROR(check_extent(settings, shard_id, extent, write.size()));
    if (extent.length() > 0 && file_offset < std::exchange(previous_end, get_extent_end(extent))) {
      return make_invalid_error("the extent with file_offset={} overlaps the previous one", file_offset);
    }
    write.add_extents()->Swap(&extent);
  }
  return {};
}

bool are_distinct(const google::protobuf::RepeatedField<std::uint64_t>& ids) {
  return std::ssize(std::set<std::uint64_t>(ids.begin(), ids.end())) == ids.size();
}

Status normalize_write(const pb::SiteSettings& settings, std::string_view dataset_path, pb::WriteFile& write) {
  RETURN_IF_ERROR(check_limit("the file size", write.size(), kMaxFileBytes));
  RETURN_IF_ERROR(check_limit("the number of parts", write.part_draft_ids_size(), kMaxPartCount));
  if (!pb::DraftKind_IsValid(write.draft_kind())) return make_invalid_error("draft_kind is unknown");
  if (!write.publishes() && (write.draft_id() == 0 || write.relocated_file_id() != 0)) {
    return make_invalid_error("a write that does not publish needs a draft_id and no relocated_file_id");
  }
  if (!write.part_draft_ids().empty()) {
    if (write.draft_id() != 0 || !write.extents().empty() || !are_distinct(write.part_draft_ids())) {
      return make_invalid_error("part_draft_ids must be distinct, and exclude draft_id and extents");
    }
  }
  const std::size_t ancestor_count = get_path_depth(write.path()) - get_path_depth(dataset_path);
  if (!write.ancestor_ids().empty() && std::cmp_not_equal(write.ancestor_ids_size(), ancestor_count)) {
    return make_invalid_error("ancestor_ids has {} ids, but '{}' has {} ancestors in its dataset",
                              write.ancestor_ids_size(), write.path(), ancestor_count);
  }
  RETURN_IF_ERROR(normalize_request_attributes(write));
  return normalize_extents(settings, get_dataset_shard(settings, dataset_path), write);
}

Status normalize_staged_open(pb::Mutation::OpenStagedFile& request) {
  if (request.draft_id() == 0) return make_invalid_error("draft_id must not be 0");
  RETURN_IF_ERROR(check_limit("the length of writer_name", request.writer_name().size(), kMaxNameBytes));
  return normalize_request_attributes(request);
}

Status check_event_content(const pb::SiteSettings& settings, std::string_view dataset_path,
                           const pb::ApplyEvent& request) {
  if (!request.part_draft_ids().empty()) {
    RETURN_IF_ERROR(check_limit("the number of parts", request.part_draft_ids_size(), kMaxPartCount));
    if (request.draft_id() == 0 && request.extents().empty() && are_distinct(request.part_draft_ids())) return {};
    return make_invalid_error("part_draft_ids must be distinct, and exclude draft_id and extents");
  }
  if (request.extents().empty()) return {};
  RETURN_IF_ERROR(check_limit("the number of an event's extents", request.extents_size(), kMaxInlineExtentCount));
  const std::uint64_t size = request.event().size();
  std::uint64_t covered_bytes = 0;
  for (const pb::Extent& extent : request.extents()) {
    RETURN_IF_ERROR(check_extent(settings, get_dataset_shard(settings, dataset_path), extent, size));
    if (extent.file_offset() != covered_bytes || extent.length() == 0) {
      return make_invalid_error("the extent with file_offset={} is empty or does not follow the previous one",
                                extent.file_offset());
    }
    covered_bytes = get_extent_end(extent);
  }
  if (covered_bytes == size) return {};
  return make_invalid_error("the extents have {} bytes, but the event has size={}", covered_bytes, size);
}

Status check_entry_path(const pb::SiteSettings& settings, std::string_view dataset_path, std::string_view path) {
  RETURN_IF_ERROR(validate_path(path));
  if (path == "/") return make_invalid_error("'/' cannot be changed");
  if (get_entry_dataset(settings, path) == dataset_path) return {};
  return make_invalid_error("the entry of '{}' is not in dataset '{}'", path, dataset_path);
}

Status check_file_path(const pb::SiteSettings& settings, std::string_view dataset_path, std::string_view path) {
  RETURN_IF_ERROR(check_entry_path(settings, dataset_path, path));
  if (dataset_path != "/") return {};
  return make_invalid_error("'{}' cannot be a file, because '/' holds only beamline directories", path);
}

// Also for a hard link.
template <typename Rename>
Status check_rename(const pb::SiteSettings& settings, std::string_view dataset_path, const Rename& rename) {
  RETURN_IF_ERROR(validate_path(rename.old_path()));
  RETURN_IF_ERROR(validate_path(rename.new_path()));
  if (get_entry_dataset(settings, rename.old_path()) != get_entry_dataset(settings, rename.new_path())) {
    return make_error(ErrorCode::kCrossDataset, "'{}' and '{}' are in different datasets", rename.old_path(),
                      rename.new_path());
  }
  RETURN_IF_ERROR(check_entry_path(settings, dataset_path, rename.old_path()));
  return check_entry_path(settings, dataset_path, rename.new_path());
}

// For operations on a path that may be the dataset's own root.
Status check_path_in_dataset(const pb::SiteSettings& settings, std::string_view dataset_path, std::string_view path) {
  return path == dataset_path ? Status{} : check_entry_path(settings, dataset_path, path);
}

Status check_symlink_target(std::string_view target) {
  if (target.empty() || target.find('\0') != std::string_view::npos) {
    return make_invalid_error("the target of a symbolic link must not be empty or contain a NUL byte");
  }
  return check_limit("the length of the symbolic link's target", target.size(), kMaxPathBytes);
}

Status check_depth_is_adopted(const pb::SiteSettings& settings, std::string_view beamline_name) {
  const pb::BeamlineSettings* const beamline = find_beamline_settings(settings, beamline_name);
  if (beamline == nullptr || beamline->pending_dataset_depth() == 0) return {};
  return make_error(ErrorCode::kUnavailable, "the site is still adopting dataset_depth={} for beamline {}",
                    beamline->pending_dataset_depth(), beamline_name);
}

Status normalize_operation(const pb::SiteSettings& settings, pb::Mutation& mutation) {
  const std::string& dataset_path = mutation.dataset_path();
  const std::string& path = get_target_path(mutation);
  switch (mutation.operation_case()) {
    case pb::Mutation::kWriteFile:
      RETURN_IF_ERROR(check_file_path(settings, dataset_path, path));
      return normalize_write(settings, dataset_path, *mutation.mutable_write_file());
    case pb::Mutation::kMakeDirectory:
      RETURN_IF_ERROR(check_entry_path(settings, dataset_path, path));
      if (dataset_path == "/") RETURN_IF_ERROR(check_depth_is_adopted(settings, get_beamline_name(path)));
      return normalize_request_attributes(*mutation.mutable_make_directory());
    case pb::Mutation::kMakeSymlink:
      RETURN_IF_ERROR(check_file_path(settings, dataset_path, path));
      RETURN_IF_ERROR(check_symlink_target(mutation.make_symlink().target()));
      return normalize_request_attributes(*mutation.mutable_make_symlink());
    case pb::Mutation::kRename:
      RETURN_IF_ERROR(normalize_request_attributes(*mutation.mutable_rename()));
      return check_rename(settings, dataset_path, mutation.rename());
    case pb::Mutation::kMakeHardLink:
      RETURN_IF_ERROR(normalize_request_attributes(*mutation.mutable_make_hard_link()));
      return check_rename(settings, dataset_path, mutation.make_hard_link());
    case pb::Mutation::kOpenStagedFile:
      RETURN_IF_ERROR(check_file_path(settings, dataset_path, path));
      return normalize_staged_open(*mutation.mutable_open_staged_file());
    case pb::Mutation::kSetAttributes:
      RETURN_IF_ERROR(check_entry_path(settings, dataset_path, path));
      return normalize_request_attributes(*mutation.mutable_set_attributes());
    case pb::Mutation::kRemoveDirectory:
      RETURN_IF_ERROR(validate_path(path));
      if (path != "/" && get_directory_dataset(settings, path) == dataset_path) return {};
      return make_invalid_error("directory '{}' cannot be removed through dataset '{}'", path, dataset_path);
    case pb::Mutation::kDeleteFile:
    case pb::Mutation::kRecordAlias:
    case pb::Mutation::kRestoreFile:
    case pb::Mutation::kRemoveDatasetEntry:
      return check_entry_path(settings, dataset_path, path);
    case pb::Mutation::kApplyEvent:
      RETURN_IF_ERROR(check_event_content(settings, dataset_path, mutation.apply_event()));
      if (!mutation.apply_event().event().old_path().empty()) {
        RETURN_IF_ERROR(check_entry_path(settings, dataset_path, mutation.apply_event().event().old_path()));
      }
      return check_path_in_dataset(settings, dataset_path, path);
    case pb::Mutation::kRelocateExtents:
      return check_limit("the number of relocated extents", mutation.relocate_extents().sources_size(),
                         kMaxStepItemCount);
    case pb::Mutation::kRecordMoveTarget:
      return validate_path(mutation.record_move_target().move_target().path());
    case pb::Mutation::OPERATION_NOT_SET:
      return make_invalid_error("the mutation has no known operation");
    default:
      return check_path_in_dataset(settings, dataset_path, path);
  }
}

Status validate_expected_entries(const pb::Mutation& mutation) {
  RETURN_IF_ERROR(
      check_limit("the number of expected entries", mutation.expected_entries_size(), kMaxExpectedEntryCount));
  const std::string& old_path =
      mutation.has_rename() ? mutation.rename().old_path() : mutation.make_hard_link().old_path();
  for (const pb::ExpectedEntry& expected : mutation.expected_entries()) {
    if (!old_path.empty() && validate_expected_entry(expected, mutation.dataset_path(), old_path).is_ok()) continue;
    RETURN_IF_ERROR(validate_expected_entry(expected, mutation.dataset_path(), get_target_path(mutation)));
  }
  return {};
}

}  // namespace

Status normalize_mutation(const pb::SiteSettings& settings, pb::Mutation& mutation) {
  // Unknown fields would be stored unchecked. Only servers send events, whose digest covers those of a newer peer.
  if (!mutation.has_apply_event()) mutation.DiscardUnknownFields();
  RETURN_IF_ERROR(normalize_operation(settings, mutation));
  RETURN_IF_ERROR(validate_expected_entries(mutation));
  if (mutation.client_id() == 0 && has_stored_outcome(mutation)) return make_invalid_error("client_id must not be 0");
  return check_limit("the size of the mutation", mutation.ByteSizeLong(), kMaxMutationBytes);
}

}  // namespace paldera::metadata
