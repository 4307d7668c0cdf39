#include "metadata/state/staged_files.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/checksum_period.h"
#include "metadata/state/dataset_time.h"
#include "metadata/state/digest_concealment.h"
#include "metadata/state/drafts.h"
#include "metadata/state/limits.h"
#include "metadata/state/namespace_mutations.h"
#include "metadata/state/staged_mutations.h"
#include "rpc/conversions.h"

namespace paldera::metadata {
namespace {

// The gateways' checksums of an object, which describe one version only.
constexpr std::string_view kDigestAttributePrefix = "user.s3.x-amz-checksum-";
// rclone and s3fs-fuse prefer it to Last-Modified.
constexpr std::string_view kClientTimeAttribute = "user.s3.x-amz-meta-mtime";

using ExtentMap = std::map<std::uint64_t, pb::Extent>;  // By file offset.

// What `length` bytes with `checksum` that end at `end_offset` add to the checksum of `size` zeros. A CRC is linear, so
// this holds also for bytes that end after `size`, as long as they cancel out.
Checksum get_checksum_term(Checksum checksum, std::uint64_t length, std::uint64_t end_offset, std::uint64_t size) {
  const std::uint64_t shift = size + kChecksumPeriodBytes - end_offset % kChecksumPeriodBytes;
  return combine_checksums(checksum ^ extend_checksum_with_zeros(0, length), 0, shift);
}

// The next version of a file. Its methods that take no ShardUpdate change nothing.
class VersionChange {
 public:
  VersionChange(const KeyValueReader& store, pb::StagedNode& node)
      : store_(store), node_(node), list_id_(node.content().parts(0).list_id()), size_(node.entry().size()) {}

  // Returns false if the truncation exceeds one step. The new size then lies between `size` and the old one.
  bool plan_size(std::uint64_t size) {
    size_ = size;
    while (size_ < node_.entry().size()) {
      displaced_.clear();
      scan_extent_list(store_, list_id_, size_, [&](pb::Extent extent) {
        displaced_.emplace(extent.file_offset(), std::move(extent));
        return displaced_.size() <= kMaxStepItemCount;
      });
      if (displaced_.size() <= kMaxStepItemCount) break;
      size_ = std::midpoint(displaced_.rbegin()->first, node_.entry().size());
    }
    if (size_ == size) return true;
    if (!displaced_.empty()) size_ = std::min(size_, displaced_.begin()->first);
    return false;
  }

  // Each extent displaces those that it overlaps.
  Status plan_extents(ExtentMap extents) {
    added_ = std::move(extents);
    for (const auto& [offset, extent] : added_) {
      if (offset >= node_.entry().size()) break;
      scan_extent_list(store_, list_id_, offset, [&, end_offset = get_extent_end(extent)](pb::Extent stored) {
        if (stored.file_offset() >= end_offset) return false;
        displaced_.emplace(stored.file_offset(), std::move(stored));
        return displaced_.size() <= kMaxVersionExtentCount;
      });
      if (displaced_.size() > kMaxVersionExtentCount) {
        return make_error(ErrorCode::kLimitExceeded, "one version replaces more than {} extents",
                          kMaxVersionExtentCount);
      }
    }
    for (const auto& [offset, extent] : displaced_) {
      if (is_covered(offset, std::min(size_, get_extent_end(extent)))) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the extent with file_offset={} length={} is replaced or truncated only in part", offset,
                        extent.length());
    }
    return {};
  }

  bool is_empty() const { return added_.empty() && size_ == node_.entry().size(); }

  Checksum compute_checksum() const {
    const pb::Entry& entry = node_.entry();
    Checksum checksum =
        extend_checksum_with_zeros(0, size_) ^ get_checksum_term(entry.checksum(), entry.size(), entry.size(), size_);
    for (const ExtentMap* extents : {&displaced_, &added_}) {
      for (const auto& [offset, extent] : *extents) {
        checksum ^= get_checksum_term(extent.data_checksum(), extent.length(), get_extent_end(extent), size_);
      }
    }
    return checksum;
  }

  // The caller stores the node.
  void apply_change(ShardUpdate& update) {
    if (is_empty()) return;
    const Checksum checksum = compute_checksum();
    displace_extents(update);
    pb::Entry& entry = *node_.mutable_entry();
    entry.mutable_staged()->set_version(entry.staged().version() + 1);
    for (auto& [offset, extent] : added_) {
      extent.set_version(entry.staged().version());
      add_list_extent(update, list_id_, extent);
    }
    std::int64_t time_unix_ns = update.get_time_unix_ns();
    if (pb::DatasetRecord* dataset = node_.links().empty() ? nullptr : update.find_dataset(node_.dataset_path())) {
      time_unix_ns = advance_dataset_time(update, *dataset);
      add_staged_usage(update, *dataset, static_cast<std::int64_t>(size_ - entry.size()) * node_.links_size(), 0);
    }
    pb::FileContent::Part& part = *node_.mutable_content()->mutable_parts(0);
    if (update.get_format_version() >= 3) {
      part.set_hole_bytes(update_hole_bytes(part.hole_bytes(), static_cast<std::int64_t>(size_ - entry.size()),
                                            sum_extent_lengths(added_) - sum_extent_lengths(displaced_)));
    }
    entry.set_size(size_);
    part.set_size(size_);
    entry.set_checksum(checksum);
    entry.set_creation_unix_ns(std::max(time_unix_ns, entry.creation_unix_ns() + 1));
    entry.clear_md5();
    entry.mutable_attributes()->clear_modification_unix_ns();
    auto& attributes = *entry.mutable_attributes()->mutable_extended();
    const auto is_outdated = [&](const auto& attribute) {
      return attribute.name().starts_with(kDigestAttributePrefix) ||
             (attribute.name() == kClientTimeAttribute && update.get_format_version() >= 3);
    };
    attributes.erase(std::remove_if(attributes.begin(), attributes.end(), is_outdated), attributes.end());
  }

 private:
  bool is_covered(std::uint64_t offset, std::uint64_t end_offset) const {
    while (offset < end_offset) {
      auto next = added_.upper_bound(offset);
      if (next == added_.begin() || get_extent_end((--next)->second) <= offset) return false;
      offset = get_extent_end(next->second);
    }
    return true;
  }

  // The extents of the last closed version stay for its readers. A live reader asks for the newest layout again.
  void displace_extents(ShardUpdate& update) {
    const std::string key = make_key(Table::kOldStagedVersion, get_staged_id(node_), node_.closed_version());
    pb::OldStagedVersion old_version = read_record<pb::OldStagedVersion>(store_, key).value_or(pb::OldStagedVersion{});
    if (!old_version.has_entry()) *old_version.mutable_entry() = node_.entry();
    for (const auto& [offset, extent] : displaced_) {
      remove_list_extent(update, list_id_, extent);
      if (extent.version() > node_.closed_version()) continue;
      if (old_version.replaced_list_id() == 0) old_version.set_replaced_list_id(update.allocate_serial());
      add_list_extent(update, old_version.replaced_list_id(), extent);
    }
    if (node_.closed_version() != 0) update.put_record(key, old_version);
  }

  const KeyValueReader& store_;
  pb::StagedNode& node_;
  std::uint64_t list_id_;
  std::uint64_t size_;
  ExtentMap added_;
  ExtentMap displaced_;
};

// Removes a part of the extents that a truncation to `size` removes, if they exceed one step.
Status plan_truncation(const MutationContext& context, pb::StagedNode& node, VersionChange& change,
                       std::uint64_t size) {
  if (change.plan_size(size)) return {};
  change.apply_change(context.get_update());
  store_staged_node(context.get_update(), node);
  return context.request_next_step();
}

void end_write_lease(ShardUpdate& update, pb::StagedNode& node) {
  const std::string key = make_key(Table::kOldStagedVersion, get_staged_id(node), node.closed_version());
  if (auto old_version = read_record<pb::OldStagedVersion>(update.get_store(), key)) {
    old_version->set_next_closed_version(get_staged_version(node));
    update.put_record(key, *old_version);
    schedule_retirement(update, get_staged_id(node), node.closed_version());
  }
  // Last-Modified is this time, and S3 has returned the previous version until now.
  if (update.get_format_version() >= 3 && get_staged_version(node) != node.closed_version()) {
    node.mutable_entry()->set_creation_unix_ns(std::max(update.get_time_unix_ns(), node.entry().creation_unix_ns()));
  }
  node.set_closed_version(get_staged_version(node));
  node.clear_draft_id();
  node.clear_writer_name();
  if (!node.links().empty()) return update.erase_key(make_open_file_key(node));
  schedule_retirement(update, get_staged_id(node));
}

pb::StagedNode create_open_file(ShardUpdate& update, StagedWriter& writer, const pb::Mutation::OpenStagedFile& request,
                                const PathLocation& location) {
  pb::FileContent content;
  content.add_parts()->set_list_id(update.allocate_serial());
  pb::StagedNode node = writer.make_file(std::move(content), 0, request.attributes());
  node.clear_closed_version();
  writer.link_node(node, request.path(), location);
  return node;
}

Result<pb::StagedNode> find_unopened_file(const StagedWriter& writer, const pb::Mutation::OpenStagedFile& request,
                                          const PathLocation& location) {
  pb::StagedNode node = writer.read_node(location);
  if (node.entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
    return make_error(ErrorCode::kIsDirectory, "'{}' is a directory", request.path());
  }
  if (node.entry().type() != pb::ENTRY_TYPE_FILE) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is a symbolic link", request.path());
  }
  RETURN_IF_ERROR(check_no_writer(node, request.path()));
  if (node.content().parts_size() == 1) return node;
  return make_error(ErrorCode::kSealed, "'{}' consists of {} parts, and must be relocated before it can change",
                    request.path(), node.content().parts_size());
}

// The caller stores the node.
Result<pb::StagedNode> take_write_lease(const MutationContext& context, StagedWriter& writer,
                                        const pb::Mutation::OpenStagedFile& request) {
  ShardUpdate& update = context.get_update();
  const DatasetReader& names = writer.get_names();
  ASSIGN_OR_RETURN(const PathLocation location,
                   request.creates_file() ? names.resolve_path(request.path()) : names.find_entry(request.path()));
  const bool discards_content =
      request.truncates() || (request.awaits_truncation() && update.get_format_version() >= 5);
  pb::StagedNode node;
  if (!location.record || request.is_exclusive()) {
    RETURN_IF_ERROR(check_staged_creation(context, writer, request.path(), location, request.creates_parents()));
    node = create_open_file(update, writer, request, location);
  } else {
    ASSIGN_OR_RETURN(node, find_unopened_file(writer, request, location));
    // The checksums of the following versions would describe the present bytes.
    if (!discards_content && !may_learn_digests(context, node.entry())) {
      return make_error(ErrorCode::kPermissionDenied, "changing '{}' without truncating it needs a read grant",
                        request.path());
    }
  }
  node.set_draft_id(request.draft_id());
  node.set_writer_name(request.writer_name());
  update.put_marker(make_open_file_key(node));

  pb::DraftRecord draft;
  draft.set_dataset_path(context.get_dataset_path());
  draft.set_path(request.path());
  draft.set_kind(pb::DRAFT_KIND_STAGED);
  draft.set_key_id(update.get_key_id());
  draft.set_list_id(update.allocate_serial());
  draft.set_size(discards_content ? 0 : node.entry().size());
  draft.set_staged_id(get_staged_id(node));
  update.put_draft(request.draft_id(), draft);
  return node;
}

}  // namespace

Status check_no_writer(const pb::StagedNode& node, std::string_view path) {
  if (node.draft_id() == 0) return {};
  return make_error(ErrorCode::kConflict,
                    "'{}' is open for writing by {}; if that writer has failed, its lease ends within {} s", path,
                    node.writer_name().empty() ? "another client" : node.writer_name(), to_seconds(kDraftLease));
}

Status check_open_is_complete(const MutationContext& context, const pb::DraftRecord& draft) {
  ShardUpdate& update = context.get_update();
  // Until its first change, the draft has the size at which the open leaves the file.
  if (update.get_format_version() < 4 || draft.change_count() != 0) return {};
  ASSIGN_OR_RETURN(const pb::StagedNode node,
                   find_staged_file(update.get_store(), context.get_dataset_path(), draft.staged_id()));
  if (node.entry().size() <= draft.size()) return {};
  return make_error(ErrorCode::kConflict, "the OpenStagedFile that truncates '{}' has not completed", draft.path());
}

Status open_staged_file(const MutationContext& context, StagedWriter& writer,
                        const pb::Mutation::OpenStagedFile& request) {
  ShardUpdate& update = context.get_update();
  pb::StagedNode node;
  if (update.get_store().get_value(make_key(Table::kDraft, request.draft_id()))) {  // A further step of the truncation.
    ASSIGN_OR_RETURN(const pb::DraftRecord draft, context.find_draft(request.draft_id()));
    if (!request.truncates()) RETURN_IF_ERROR(check_open_is_complete(context, draft));
    ASSIGN_OR_RETURN(node, find_staged_file(update.get_store(), context.get_dataset_path(), draft.staged_id()));
  } else {
    RETURN_IF_ERROR(from_proto(context.get_operation().refusal()));
    ASSIGN_OR_RETURN(node, take_write_lease(context, writer, request));
  }
  if (request.truncates()) {
    VersionChange change(update.get_store(), node);
    RETURN_IF_ERROR(plan_truncation(context, node, change, 0));
    change.apply_change(update);
  }
  store_staged_node(update, node);
  *context.get_result().mutable_entry() = make_staged_entry(node, request.path());
  return {};
}

Status advance_staged_version(const MutationContext& context, const pb::WriteFile& write, pb::DraftRecord draft,
                              const ExtentRemovals& removals) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(pb::StagedNode node,
                   find_staged_file(update.get_store(), context.get_dataset_path(), draft.staged_id()));
  RETURN_IF_ERROR(check_attribute_change(update, node.entry(), write.attributes(), write.path()));
  std::vector<pb::Extent> draft_extents;
  scan_extent_list(update.get_store(), draft.list_id(), 0, [&](pb::Extent extent) {
    draft_extents.push_back(std::move(extent));
    return draft_extents.size() <= kMaxVersionExtentCount;
  });
  if (draft_extents.size() > kMaxVersionExtentCount) {
    return make_error(ErrorCode::kLimitExceeded, "one version of '{}' has more than {} new extents", write.path(),
                      kMaxVersionExtentCount);
  }
  ExtentMap extents;
  for (const pb::Extent& extent : draft_extents) {
    const std::uint64_t offset = extent.file_offset();
    if (!removals.replaced.contains(offset) && !removals.truncated.contains(offset)) extents[offset] = extent;
  }
  for (const pb::Extent& extent : write.extents()) {
    if (extent.length() > 0) extents[extent.file_offset()] = extent;
  }
  VersionChange change(update.get_store(), node);
  RETURN_IF_ERROR(plan_truncation(context, node, change, write.size()));
  RETURN_IF_ERROR(change.plan_extents(std::move(extents)));
  if (write.publishes() && change.compute_checksum() != write.checksum()) {
    return make_error(ErrorCode::kChecksumMismatch, "the extents of '{}' have the checksum {}; its writer expected {}",
                      write.path(), format_checksum(change.compute_checksum()), format_checksum(write.checksum()));
  }

  for (const pb::Extent& extent : draft_extents) remove_list_extent(update, draft.list_id(), extent);
  change.apply_change(update);
  if (write.attributes().ByteSizeLong() > 0) change_staged_attributes(update, node, write.attributes());
  if (write.publishes()) {
    if (get_staged_version(node) != node.closed_version()) node.mutable_entry()->clear_is_incomplete();
    consume_draft(update, write.draft_id(), draft);
    end_write_lease(update, node);
  } else {
    draft.set_size(write.size());
    draft.clear_extent_end();
    draft.set_change_count(draft.change_count() + 1);
    update.put_draft(write.draft_id(), draft);
  }
  store_staged_node(update, node);
  *context.get_result().mutable_entry() = make_staged_entry(node, write.path());
  return {};
}

void revoke_write_lease(ShardUpdate& update, std::uint64_t staged_id) {
  pb::StagedNode node = read_staged_node(update.get_store(), staged_id);
  if (node.draft_id() == 0) return;
  if (get_staged_version(node) != node.closed_version()) node.mutable_entry()->set_is_incomplete(true);
  end_write_lease(update, node);
  store_staged_node(update, node);
}

Result<pb::StagedNode> find_relocated_staged_file(const MutationContext& context, const pb::WriteFile& write,
                                                  std::uint64_t size) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context.find_dataset());
  RETURN_IF_ERROR(check_dataset_open(*dataset));
  const StagedWriter writer(context.get_update(), *dataset);
  ASSIGN_OR_RETURN(const PathLocation location, writer.get_names().find_entry(write.path()));
  pb::StagedNode node = writer.read_node(location);
  if (get_staged_id(node) == write.relocated_staged_id() && node.content().parts_size() > 1 &&
      node.entry().size() == size && node.entry().checksum() == write.checksum()) {
    return node;
  }
  return make_error(ErrorCode::kConflict, "'{}' has changed while it was relocated", write.path());
}

}  // namespace paldera::metadata
