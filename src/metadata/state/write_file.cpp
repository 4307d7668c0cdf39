#include "metadata/state/write_file.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/path.h"
#include "metadata/state/digest_concealment.h"
#include "metadata/state/drafts.h"
#include "metadata/state/file_content.h"
#include "metadata/state/former_ancestors.h"
#include "metadata/state/limits.h"
#include "metadata/state/name_reservations.h"
#include "metadata/state/removed_directories.h"
#include "metadata/state/row_claims.h"
#include "metadata/state/staged_files.h"
#include "metadata/state/staged_mutations.h"
#include "topology/datasets.h"
#include "topology/lock_claim_names.h"

namespace paldera::metadata {
namespace {

// The load_ and check_ methods change nothing, and all of them precede the first change.
class FileWrite {
 public:
  FileWrite(const MutationContext& context, const pb::WriteFile& write)
      : context_(context), update_(context.get_update()), write_(write), size_(write.size()) {}

  Status apply_write() {
    RETURN_IF_ERROR(write_.part_draft_ids().empty() ? load_draft() : load_parts());
    update_seal();
    if (draft_.kind() == pb::DRAFT_KIND_STAGED || write_.draft_kind() == pb::DRAFT_KIND_STAGED)
      return write_staged_file();
    if (claims_path()) return save_draft_with_claim();
    if (!write_.publishes()) return changes_reservation() ? save_draft_with_reservation() : save_draft();
    if (write_.relocated_staged_id() != 0) return relocate_staged_file();
    return write_.relocated_file_id() != 0 ? relocate_file() : publish_file();
  }

 private:
  Status load_draft() {
    if (write_.draft_id() == 0) return {};
    Result<pb::DraftRecord> draft = context_.find_draft(write_.draft_id());
    if (draft.is_ok()) {
      draft_ = std::move(*draft);
      return {};
    }
    const bool is_id_free = !update_.get_store().get_value(make_key(Table::kDraft, write_.draft_id()));
    return write_.creates_draft() && is_id_free ? Status{} : to_status(draft);
  }

  Status load_parts() {
    size_ = 0;
    for (const std::uint64_t draft_id : write_.part_draft_ids()) {
      ASSIGN_OR_RETURN(parts_.emplace_back(), context_.find_draft(draft_id));
      if (parts_.back().kind() == pb::DRAFT_KIND_STAGED) {
        return make_error(ErrorCode::kInvalidArgument, "draft {:016x} belongs to a staged file", draft_id);
      }
      size_ += parts_.back().size();
    }
    if (size_ > kMaxFileBytes) {
      return make_error(ErrorCode::kLimitExceeded, "the parts of '{}' have {} bytes; the limit is {}", write_.path(),
                        size_, kMaxFileBytes);
    }
    if (write_.size() == 0 || write_.size() == size_) return {};
    return make_error(ErrorCode::kInvalidArgument, "the parts of '{}' have {} bytes, but size={}", write_.path(), size_,
                      write_.size());
  }

  // Of `draft_`, which is stored only if the write succeeds.
  void update_seal() {
    draft_.clear_seal();
    if (write_.sealing_mount_id() == 0 || !has_sealed_drafts(update_.get_format_version())) return;
    draft_.mutable_seal()->set_mount_id(write_.sealing_mount_id());
    draft_.mutable_seal()->set_client_id(context_.get_operation().mutation().client_id());
  }

  bool has_stored_draft() const { return draft_.list_id() != 0; }

  // The last check. A long truncation proceeds here in steps, once it is known that the mutation can succeed.
  Status check_extents() {
    std::optional<std::uint64_t> client_id;
    if (update_.get_format_version() >= 3 && !context_.get_operation().is_server()) {
      client_id = context_.get_operation().mutation().client_id();
    }
    RETURN_IF_ERROR(check_extent_segments(update_, context_.get_dataset_path(), write_.extents(), context_.get_result(),
                                          client_id));
    if (has_stored_draft()) {
      ASSIGN_OR_RETURN(removals_, plan_extent_removals(update_.get_store(), draft_, write_));
    }
    RETURN_IF_ERROR(check_rows_are_distinct(context_, write_, removals_));
    if (removals_.is_complete) return {};
    for (const auto& [offset, extent] : removals_.truncated) remove_list_extent(update_, draft_.list_id(), extent);
    count_holes(draft_.size(), -sum_extent_lengths(removals_.truncated));
    store_draft();
    return context_.request_next_step();
  }

  // Precedes the change of the draft's size. A staged file counts its holes itself.
  void count_holes(std::uint64_t new_size, std::int64_t extent_change) {
    if (update_.get_format_version() < 3 || draft_.kind() == pb::DRAFT_KIND_STAGED) return;
    const auto size_change = static_cast<std::int64_t>(new_size - draft_.size());
    draft_.set_hole_bytes(update_hole_bytes(draft_.hole_bytes(), size_change, extent_change));
  }

  void store_extents() {
    if (!has_stored_draft()) draft_.set_list_id(update_.allocate_serial());
    removals_.replaced.merge(removals_.truncated);
    for (const auto& [offset, extent] : removals_.replaced) remove_list_extent(update_, draft_.list_id(), extent);
    std::int64_t extent_change = -sum_extent_lengths(removals_.replaced);
    for (const pb::Extent& extent : write_.extents()) extent_change += extent.length();
    count_holes(size_, extent_change);
    draft_.set_size(size_);
    draft_.set_extent_end(std::min(draft_.extent_end(), size_));
    for (const pb::Extent& extent : write_.extents()) {
      if (extent.length() == 0) continue;
      add_list_extent(update_, draft_.list_id(), extent);
      draft_.set_extent_end(std::max(draft_.extent_end(), get_extent_end(extent)));
    }
  }

  void store_draft() {
    draft_.set_change_count(draft_.change_count() + 1);
    draft_.set_change_unix_ns(update_.get_time_unix_ns());
    if (update_.get_format_version() >= 3) draft_.set_change_clock_ns(update_.get_clock_ns());
    update_.put_draft(write_.draft_id(), draft_);
  }

  Status save_draft() {
    pb::DatasetRecord* acknowledging_dataset = nullptr;
    if (write_.draft_kind() == pb::DRAFT_KIND_ACKNOWLEDGED && draft_.kind() != pb::DRAFT_KIND_ACKNOWLEDGED) {
      ASSIGN_OR_RETURN(acknowledging_dataset, context_.find_live_dataset());
      // A file that was open when its dataset ended can still be saved, and is then recovered.
      if (update_.get_format_version() < 2) RETURN_IF_ERROR(check_dataset_open(*acknowledging_dataset));
    }
    RETURN_IF_ERROR(check_extents());
    if (acknowledging_dataset != nullptr) {
      acknowledging_dataset->set_acknowledged_draft_count(acknowledging_dataset->acknowledged_draft_count() + 1);
    }
    if (!has_stored_draft()) {
      draft_.set_dataset_path(context_.get_dataset_path());
      draft_.set_key_id(update_.get_key_id());
    }
    if (draft_.kind() != pb::DRAFT_KIND_ACKNOWLEDGED && write_.draft_kind() != pb::DRAFT_KIND_UPLOAD) {
      draft_.set_kind(write_.draft_kind());
    }
    draft_.set_path(write_.path());
    if (write_.has_attributes()) *draft_.mutable_attributes() = write_.attributes();
    store_extents();
    store_draft();
    return {};
  }

  // Restricts the file if the directories in which it was created no longer protect it.
  Status check_ancestors(const pb::DatasetRecord& dataset) {
    if (write_.ancestor_ids().empty() || !has_ancestor_ids(update_.get_format_version())) return {};
    ASSIGN_OR_RETURN(ancestor_plan_,
                     plan_ancestors(context_, dataset, write_.path(), write_.ancestor_ids(),
                                    write_.has_attributes() ? write_.attributes() : draft_.attributes()));
    context_.get_result().set_is_restricted_to_owner(ancestor_plan_->restriction.has_value());
    return {};
  }

  template <typename Record>
  void apply_restriction(Record& record) const {
    if (ancestor_plan_ && ancestor_plan_->restriction) {
      record.mutable_attributes()->MergeFrom(*ancestor_plan_->restriction);
    }
  }

  void restore_directories(DatasetWriter& writer, PathLocation& location) {
    if (ancestor_plan_) return restore_ancestors(writer, *ancestor_plan_, write_.path(), location);
    restore_missing_directories(update_, writer, write_.path(), location, SupersededAccess::kIgnore);
  }

  bool claims_path() const {
    return write_.claims_path() && !write_.publishes() && has_sealed_drafts(update_.get_format_version());
  }

  Status save_draft_with_claim() {
    ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context_.find_live_dataset());
    const bool is_lock = write_.path().starts_with(join_path(context_.get_dataset_path(), kLockClaimPrefix));
    if (!is_lock) RETURN_IF_ERROR(check_dataset_open(*dataset));
    if (!is_lock && dataset->dataset().has_staging()) {
      if (has_stored_draft()) return save_draft();
      return make_error(ErrorCode::kExpired, "the dataset of '{}' has become a staging dataset", write_.path());
    }
    const DatasetWriter writer(update_, *dataset);
    ASSIGN_OR_RETURN(const PathLocation location, writer.resolve_path(write_.path()));
    if (location.missing_directory_count > 0) {
      return make_error(ErrorCode::kExpired, "the directory of '{}' was renamed or removed", write_.path());
    }
    RETURN_IF_ERROR(context_.check_binding(writer, write_.path(), location, false, nullptr));
    RETURN_IF_ERROR(check_name_claim(update_, writer, write_.path(), location, write_.draft_id()));
    RETURN_IF_ERROR(save_draft());
    release_name(update_, draft_);
    reserve_name(update_, Table::kClaimedName, writer, write_.path(), location, write_.draft_id(), draft_);
    update_.put_draft(write_.draft_id(), draft_);
    return {};
  }

  bool changes_reservation() const { return write_.has_reserves_path() && update_.get_format_version() >= 4; }

  Status save_draft_with_reservation() {
    ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context_.find_live_dataset());
    DatasetWriter writer(update_, *dataset);
    std::optional<PathLocation> location;
    if (write_.reserves_path() && !dataset->dataset().has_staging()) {
      ASSIGN_OR_RETURN(location, writer.resolve_path(write_.path()));
      RETURN_IF_ERROR(check_dataset_open(*dataset));
      // No call reports a failed publication after a seal, so that also waits for a vacated name (I10).
      pb::Entry file;
      file.set_size(size_);
      RETURN_IF_ERROR(context_.check_binding(writer, write_.path(), *location, write_.creates_parents(),
                                             draft_.has_seal() ? &file : nullptr));
      RETURN_IF_ERROR(check_name_claim(update_, writer, write_.path(), *location, write_.draft_id()));
      RETURN_IF_ERROR(check_ancestors(*dataset));
    }
    const bool creates_directory =
        location && location->missing_directory_count > 0 && update_.get_format_version() >= 5;
    if (creates_directory) {
      PathLocation parent = *location;
      --parent.missing_directory_count;
      pb::Entry directory;
      directory.set_type(pb::ENTRY_TYPE_DIRECTORY);
      RETURN_IF_ERROR(context_.check_binding(writer, get_parent_path(write_.path()), parent, true, &directory));
    }
    RETURN_IF_ERROR(save_draft());
    release_name(update_, draft_);
    draft_.clear_reserved_name_key();
    apply_restriction(draft_);
    if (creates_directory) restore_directories(writer, *location);
    if (location) {
      reserve_name(update_, Table::kReservedName, writer, write_.path(), *location, write_.draft_id(), draft_);
    }
    update_.put_draft(write_.draft_id(), draft_);
    return {};
  }

  // Consumes the drafts.
  pb::FileContent take_content(bool allows_inline_extents = true) {
    pb::FileContent content;
    if (!parts_.empty()) {
      for (std::size_t index = 0; index < parts_.size(); ++index) {
        consume_draft(update_, write_.part_draft_ids(static_cast<int>(index)), parts_[index]);
        content.MergeFrom(get_draft_content(parts_[index]));
      }
    } else if (has_stored_draft() || write_.extents_size() > kMaxInlineExtentCount || !allows_inline_extents) {
      if (has_stored_draft()) consume_draft(update_, write_.draft_id(), draft_);
      store_extents();
      content = get_draft_content(draft_);
    } else {
      for (const pb::Extent& extent : write_.extents()) {
        if (extent.length() > 0) *content.add_inline_extents() = extent;
      }
    }
    return content;
  }

  void discard_drafts() {
    if (has_stored_draft()) discard_draft(update_, write_.draft_id(), draft_);
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      discard_draft(update_, write_.part_draft_ids(static_cast<int>(index)), parts_[index]);
    }
  }

  bool has_same_checksum(const pb::Entry& entry) const {
    return entry.type() == pb::ENTRY_TYPE_FILE && entry.size() == size_ && entry.checksum() == write_.checksum();
  }

  bool is_incomplete() const { return write_.is_incomplete() && update_.get_format_version() >= 3; }

  pb::Event make_close_event() const {
    pb::Event event = make_event(is_incomplete() ? pb::EVENT_TYPE_RECOVERED : pb::EVENT_TYPE_FILE, write_.path());
    if (is_incomplete()) event.set_old_path(write_.path());
    event.set_size(size_);
    event.set_checksum(write_.checksum());
    if (update_.get_format_version() >= 2) event.set_inode_number(write_.inode_number());
    if (write_.has_attributes() || draft_.has_attributes()) {
      *event.mutable_attributes() = write_.has_attributes() ? write_.attributes() : draft_.attributes();
    }
    apply_restriction(event);
    return event;
  }

  Status write_staged_file() {
    if (draft_.kind() != write_.draft_kind()) {
      return make_error(ErrorCode::kInvalidArgument, "draft {:016x} has another draft_kind", write_.draft_id());
    }
    RETURN_IF_ERROR(check_open_is_complete(context_, draft_));
    if (!write_.publishes() && !write_.advances_version()) return save_draft();
    RETURN_IF_ERROR(check_extents());
    return advance_staged_version(context_, write_, std::move(draft_), removals_);
  }

  Status publish_staged_file(pb::DatasetRecord& dataset) {
    StagedWriter writer(update_, dataset);
    ASSIGN_OR_RETURN(const PathLocation location, writer.get_names().resolve_path(write_.path()));
    RETURN_IF_ERROR(check_staged_replacement(context_, writer, write_, location));
    RETURN_IF_ERROR(check_ancestors(dataset));
    RETURN_IF_ERROR(check_extents());
    pb::StagedNode node = writer.make_file(take_content(false), write_.checksum(), make_close_event().attributes());
    if (write_.inode_number() != 0) node.mutable_entry()->set_inode_number(write_.inode_number());
    node.mutable_entry()->set_is_incomplete(is_incomplete());
    writer.link_node(node, write_.path(), location);
    *context_.get_result().mutable_entry() = make_staged_entry(node, write_.path());
    return {};
  }

  Status relocate_staged_file() {
    ASSIGN_OR_RETURN(pb::StagedNode node, find_relocated_staged_file(context_, write_, size_));
    RETURN_IF_ERROR(check_extents());
    release_staged_content(update_, node);
    *node.mutable_content() = take_content(false);
    attach_staged_content(update_, node);
    store_staged_node(update_, node);
    *context_.get_result().mutable_entry() = make_staged_entry(node, write_.path());
    return {};
  }

  Status publish_file() {
    ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context_.find_live_dataset());
    if (dataset->dataset().has_staging()) return publish_staged_file(*dataset);
    DatasetWriter writer(update_, *dataset);
    ASSIGN_OR_RETURN(PathLocation location, writer.resolve_path(write_.path()));
    if (location.record) return publish_over_entry(writer, dataset->dataset(), location);
    if (update_.get_format_version() >= 2 && dataset->dataset().state() != pb::DATASET_STATE_OPEN) {
      context_.get_result().set_finished_duration_ns(update_.get_clock_ns() - dataset->dataset().end_clock_ns());
    }
    RETURN_IF_ERROR(check_dataset_open(*dataset));
    pb::Entry entry;
    entry.set_size(size_);
    entry.set_checksum(write_.checksum());
    std::optional<LocatedFile> deleted = find_identical_file(writer);
    if (deleted) entry.set_sequence(write_.identical_file_id());
    RETURN_IF_ERROR(context_.check_binding(writer, write_.path(), location, write_.creates_parents(), &entry));
    if (write_.sealing_mount_id() != 0) {
      RETURN_IF_ERROR(check_name_claim(update_, writer, write_.path(), location, write_.draft_id()));
    }
    RETURN_IF_ERROR(check_ancestors(*dataset));
    const bool shares_content = deleted && update_.get_format_version() >= 5;
    if (!shares_content) RETURN_IF_ERROR(check_extents());
    pb::FileContent content = shares_content ? share_content(writer, std::move(*deleted)) : take_content();
    // Only a mount's file has an inode number, and its directories existed when it was created.
    if (ancestor_plan_ || (write_.inode_number() != 0 && update_.get_format_version() >= 5)) {
      restore_directories(writer, location);
    }
    context_.set_entry(writer, writer.create_entry(make_close_event(), location, std::move(content)), write_.path());
    return {};
  }

  // The deleted file that vacated the path, if identical_file_id may refer to it.
  std::optional<LocatedFile> find_identical_file(const DatasetWriter& writer) const {
    if (write_.identical_file_id() == 0) return std::nullopt;
    const std::optional<pb::EntryRecord> deleted = writer.find_vacating_file(write_.path());
    if (!deleted || !has_same_checksum(deleted->entry()) || !may_learn_digests(context_, deleted->entry())) {
      return std::nullopt;
    }
    Result<LocatedFile> file = writer.find_file(deleted->entry().sequence());
    if (!file.is_ok()) return std::nullopt;
    const bool is_shareable = deleted->entry().sequence() == write_.identical_file_id() &&
                              !deleted->entry().is_lost() && file->creation.inode().has_content();
    if (!is_shareable && update_.get_format_version() >= 5) return std::nullopt;
    return std::move(*file);
  }

  // The shard cannot verify identical_file_id, so it discards the writer's rows and returns those of `file`. The name
  // then has the same bytes at both sites even if the claim is false (I10).
  pb::FileContent share_content(DatasetWriter& writer, LocatedFile file) {
    discard_drafts();
    pb::FileContent content = file.creation.inode().content();
    if (content.inline_extents().empty()) return content;
    // Only an extent list can have several owners.
    content = copy_extents_to_list(update_, content.inline_extents(), size_);
    writer.relocate_file(std::move(file), content);
    return content;
  }

  Status publish_over_entry(DatasetWriter& writer, const pb::Dataset& dataset, const PathLocation& location) {
    const pb::EntryRecord& record = *location.record;
    const pb::Entry& entry = record.entry();
    if (!may_learn_digests(context_, entry)) return check_free_name(write_.path(), location, false);
    // Equal checksums show neither that the bytes are equal nor that the stored ones are intact, so the writer must
    // continue with ConfirmFileRange. Only the bytes of a file that an operator recorded as lost are replaced here.
    if (!write_.accepts_identical() || !has_same_checksum(entry) || (entry.size() > 0 && !entry.is_lost())) {
      const bool has_other_bytes = entry.type() == pb::ENTRY_TYPE_FILE && !has_same_checksum(entry);
      const Error error = make_error(ErrorCode::kAlreadyExists, "'{}' already exists{}", write_.path(),
                                     has_other_bytes ? " with other bytes, and a closed file cannot change" : "");
      return has_other_bytes ? context_.suggest_staging(error) : error;
    }
    if (entry.is_lost() && update_.get_format_version() >= 3) RETURN_IF_ERROR(check_lost_file_compared(writer, entry));
    if (entry.is_lost() && update_.get_format_version() >= 2) return rewrite_lost_file(writer, dataset, location);
    if (entry.is_lost()) return replace_content(writer, entry.sequence());
    discard_drafts();
    context_.set_entry(writer, record, write_.path());
    return {};
  }

  // A lost file keeps the checksums of its cells, unless this site never had its bytes.
  Status check_lost_file_compared(const DatasetWriter& writer, const pb::Entry& lost) const {
    ASSIGN_OR_RETURN(const LocatedFile file, writer.find_file(lost.sequence()));
    if (lost.size() == 0) return {};
    if (!file.creation.inode().has_content()) {
      if (update_.get_format_version() < 4) return {};
      return make_error(ErrorCode::kConflict,
                        "'{}' already exists, and this site never had its bytes to compare with; use another name",
                        write_.path());
    }
    if (write_.identical_file_id() == lost.sequence()) return {};
    return make_error(ErrorCode::kAlreadyExists, "'{}' already exists", write_.path());
  }

  // The replica site may serve a copy of the lost file, even one whose acknowledgement never arrived.
  Status announce_rewrite(DatasetWriter& writer, const pb::Dataset& dataset, const pb::EntryRecord& lost) {
    if (!has_replica_site(update_.get_role())) return {};
    std::uint64_t sequence = lost.rewrite_announcement_sequence();
    if (sequence == 0) {
      ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(lost.entry().sequence()));
      pb::Event event = make_event(pb::EVENT_TYPE_LOST, write_.path());
      event.set_announces_rewrite(true);
      writer.record_lost_file(std::move(event), std::move(file));
      sequence = dataset.last_sequence();
    }
    if (sequence <= dataset.remote_safe_sequence()) return {};
    return context_.request_acknowledgement(
        sequence, make_error(ErrorCode::kNameNotReleased,
                             "'{}' is lost here, but the replica site may have a copy; it cannot be written until that "
                             "site acknowledges event {}. Until then, save the bytes under another name",
                             write_.path(), sequence));
  }

  // Only checksums can be compared with the lost bytes, so the new ones become another file.
  Status rewrite_lost_file(DatasetWriter& writer, const pb::Dataset& dataset, const PathLocation& location) {
    const pb::EntryRecord& lost = *location.record;
    RETURN_IF_ERROR(announce_rewrite(writer, dataset, lost));
    RETURN_IF_ERROR(check_extents());
    pb::Event event = make_close_event();
    if (event.attributes().ByteSizeLong() == 0) *event.mutable_attributes() = lost.entry().attributes();
    context_.set_entry(writer, writer.rewrite_lost_file(std::move(event), location, take_content()), write_.path());
    return {};
  }

  Status relocate_file() {
    ASSIGN_OR_RETURN(pb::DatasetRecord* const dataset, context_.find_dataset());
    DatasetWriter writer(update_, *dataset);
    return replace_content(writer, write_.relocated_file_id());
  }

  Status replace_content(DatasetWriter& writer, std::uint64_t file_id) {
    ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(file_id));
    if (!has_same_checksum(file.record.entry())) {
      return make_error(ErrorCode::kConflict, "size={} and checksum={:016x} differ from those of file {} ('{}')", size_,
                        write_.checksum(), file_id, file.path);
    }
    RETURN_IF_ERROR(check_extents());
    // A server relocates a whole file only to restore it from the other site.
    if (context_.get_operation().is_server() && update_.get_format_version() >= 2)
      file.record.clear_lacks_remote_copy();
    const std::string path = file.path;
    context_.set_entry(writer, writer.relocate_file(std::move(file), take_content()), path);
    return {};
  }

  const MutationContext& context_;
  ShardUpdate& update_;
  const pb::WriteFile& write_;
  std::uint64_t size_;
  pb::DraftRecord draft_;
  std::vector<pb::DraftRecord> parts_;
  ExtentRemovals removals_;
  std::optional<AncestorPlan> ancestor_plan_;
};

}  // namespace

Status apply_write_file(const MutationContext& context, const pb::WriteFile& write) {
  return FileWrite(context, write).apply_write();
}

}  // namespace paldera::metadata
