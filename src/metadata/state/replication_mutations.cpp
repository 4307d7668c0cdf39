#include "metadata/state/replication_mutations.h"

#include "base/format_version.h"
#include "metadata/state/dataset_trimming.h"
#include "metadata/state/drafts.h"
#include "metadata/state/file_content.h"
#include "metadata/state/history_replacement.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/removed_directories.h"
#include "metadata/state/reusable_files.h"
#include "metadata/state/staging_lifecycle.h"

namespace paldera::metadata {
namespace {

Error make_divergence_error(std::string_view dataset_path, std::uint64_t sequence) {
  return make_error(ErrorCode::kConflict, "the histories of dataset '{}' at the two sites differ at event {}",
                    dataset_path, sequence);
}

Result<PathLocation> find_free_name(const MutationContext& context, const DatasetWriter& writer,
                                    std::string_view path) {
  ASSIGN_OR_RETURN(PathLocation location, writer.resolve_path(path));
  RETURN_IF_ERROR(context.check_binding(writer, path, location, false, nullptr));
  return location;
}

std::vector<std::uint64_t> list_draft_ids(const pb::ApplyEvent& request) {
  std::vector<std::uint64_t> draft_ids(request.part_draft_ids().begin(), request.part_draft_ids().end());
  if (request.draft_id() != 0) draft_ids.push_back(request.draft_id());
  return draft_ids;
}

// Those that still exist.
void discard_drafts(const MutationContext& context, const pb::ApplyEvent& request) {
  for (const std::uint64_t draft_id : list_draft_ids(request)) {
    const Result<pb::DraftRecord> draft = context.find_draft(draft_id);
    if (draft.is_ok()) discard_draft(context.get_update(), draft_id, *draft);
  }
}

Result<pb::FileContent> take_drafts(const MutationContext& context, const pb::Event& event,
                                    const std::vector<std::uint64_t>& draft_ids) {
  std::vector<pb::DraftRecord> drafts;
  std::uint64_t size = 0;
  for (const std::uint64_t draft_id : draft_ids) {
    ASSIGN_OR_RETURN(drafts.emplace_back(), context.find_draft(draft_id));
    size += drafts.back().size();
  }
  if (size != event.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the draft of '{}' has {} bytes, but its event has size={}",
                      event.path(), size, event.size());
  }
  pb::FileContent content;
  for (std::size_t index = 0; index < drafts.size(); ++index) {
    consume_draft(context.get_update(), draft_ids[index], drafts[index]);
    content.MergeFrom(get_draft_content(drafts[index]));
  }
  return content;
}

// A reservation that has expired does not matter while the segments still hold the rows.
Result<pb::FileContent> take_extents(const MutationContext& context, const pb::ApplyEvent& request) {
  RETURN_IF_ERROR(
      check_extent_segments(context.get_update(), context.get_dataset_path(), request.extents(), context.get_result()));
  discard_drafts(context, request);
  pb::FileContent content;
  *content.mutable_inline_extents() = request.extents();
  return content;
}

Status publish_file(const MutationContext& context, DatasetWriter& writer, const pb::ApplyEvent& request) {
  const pb::Event& event = request.event();
  ASSIGN_OR_RETURN(const PathLocation location, find_free_name(context, writer, event.path()));
  std::optional<pb::FileContent> content;
  if (request.defers_content() && context.get_update().get_format_version() >= kMissingFileFormatVersion) {
    RETURN_IF_ERROR(writer.defer_content(event.sequence()));
  }
  if (request.reuses_content()) {
    ASSIGN_OR_RETURN(const pb::DatasetRecord* const record, context.find_dataset());
    ASSIGN_OR_RETURN(content, take_reusable_content(context.get_update(), *record, event));
  } else if (!request.extents().empty()) {
    ASSIGN_OR_RETURN(content, take_extents(context, request));
  } else if (const std::vector<std::uint64_t> draft_ids = list_draft_ids(request); !draft_ids.empty()) {
    ASSIGN_OR_RETURN(content, take_drafts(context, event, draft_ids));
  } else if (event.size() == 0) {
    content.emplace();
  }
  // A file whose bytes the peer never had is not in missing_file_ids, and no EVENT_TYPE_LOST follows it.
  if (!content && !request.defers_content() && context.get_update().get_format_version() >= kSkippedFileFormatVersion) {
    writer.mark_unreplicated_loss();
  }
  writer.create_entry(event, location, std::move(content));
  return {};
}

Status publish_entry_change(const MutationContext& context, DatasetWriter& writer, const pb::ApplyEvent& request) {
  const pb::Event& event = request.event();
  const bool is_rename = event.type() == pb::EVENT_TYPE_RENAME;
  ASSIGN_OR_RETURN(const PathLocation location, writer.find_entry(is_rename ? event.old_path() : event.path()));
  if (is_rename) {
    ASSIGN_OR_RETURN(const PathLocation destination, find_free_name(context, writer, event.path()));
    record_removed_directory(context.get_update(), writer.get_id(), event.old_path(), location.record->entry());
    writer.rename_entry(event, location, destination);
  } else if (event.type() == pb::EVENT_TYPE_SET_ATTRIBUTES) {
    writer.set_attributes(event, location);
  } else if (event.type() == pb::EVENT_TYPE_DELETE) {
    writer.delete_file(event, location, request.has_move_target() ? &request.move_target() : nullptr);
  } else {
    record_removed_directory(context.get_update(), writer.get_id(), event.path(), location.record->entry());
    writer.remove_directory(event, location);
  }
  return {};
}

Status publish_file_change(const MutationContext& context, DatasetWriter& writer, const pb::Event& event) {
  ASSIGN_OR_RETURN(LocatedFile file, writer.find_file(event.file_id()));
  if (event.type() == pb::EVENT_TYPE_LOST) {
    writer.record_lost_file(event, std::move(file));
  } else if (!file.creation.inode().has_deletion()) {
    return make_divergence_error(writer.get_path(), event.sequence());
  } else if (event.type() == pb::EVENT_TYPE_PURGE) {
    writer.purge_file(event, std::move(file));
  } else {
    ASSIGN_OR_RETURN(const PathLocation location, find_free_name(context, writer, file.path));
    writer.restore_file(event, std::move(file), location);
  }
  return {};
}

Status publish_event(const MutationContext& context, DatasetWriter& writer, const pb::ApplyEvent& request) {
  const pb::Event& event = request.event();
  switch (event.type()) {
    case pb::EVENT_TYPE_FILE:
    case pb::EVENT_TYPE_RECOVERED:
      return publish_file(context, writer, request);
    case pb::EVENT_TYPE_MAKE_DIRECTORY:
    case pb::EVENT_TYPE_SYMLINK: {
      ASSIGN_OR_RETURN(const PathLocation location, find_free_name(context, writer, event.path()));
      writer.create_entry(event, location, std::nullopt);
      return {};
    }
    case pb::EVENT_TYPE_REMOVE_DIRECTORY:
      if (event.path() != writer.get_path()) return publish_entry_change(context, writer, request);
      [[fallthrough]];
    case pb::EVENT_TYPE_FINISHED:
    case pb::EVENT_TYPE_ABORTED:
      writer.change_state(event);
      return {};
    case pb::EVENT_TYPE_RENAME:
    case pb::EVENT_TYPE_SET_ATTRIBUTES:
    case pb::EVENT_TYPE_DELETE:
      return publish_entry_change(context, writer, request);
    case pb::EVENT_TYPE_RESTORE:
    case pb::EVENT_TYPE_PURGE:
    case pb::EVENT_TYPE_LOST:
      return publish_file_change(context, writer, event);
    default:
      return make_error(ErrorCode::kUnsupportedVersion, "event type {} is unknown", static_cast<int>(event.type()));
  }
}

Status check_published_event(const MutationContext& context, const pb::DatasetRecord& record,
                             const pb::ApplyEvent& request) {
  const pb::Event& event = request.event();
  const auto stored = DatasetReader(context.get_update().get_store(), record).read_event(event.sequence());
  const bool is_trimmed = event.sequence() < record.dataset().trimmed_sequence();
  if (!is_trimmed && (!stored || stored->event().digest() != event.digest())) {
    return make_divergence_error(context.get_dataset_path(), event.sequence());
  }
  // The caller would acknowledge the event without listing the file.
  if (is_file_missing(context.get_update().get_store(), record, event.sequence()) && !request.defers_content()) {
    return make_error(ErrorCode::kUnavailable, "event {} of dataset '{}' was published without its bytes",
                      event.sequence(), context.get_dataset_path());
  }
  discard_drafts(context, request);
  return {};
}

// A dataset without events. Its first event makes it live; "/" always is.
pb::DatasetRecord make_empty_dataset(ShardUpdate& update, std::string_view path) {
  pb::DatasetRecord record = update.make_dataset(path);
  if (path != "/") record.mutable_dataset()->set_state(pb::DATASET_STATE_REMOVED);
  record.mutable_dataset()->set_is_replicated_from_peer(update.get_role() == pb::SITE_ROLE_REPLICA);
  return record;
}

// The history that follows `record`, and reuses the files of its events up to `reusable_sequence`.
pb::DatasetRecord make_next_history(ShardUpdate& update, const pb::DatasetRecord& record,
                                    std::uint64_t reusable_sequence) {
  pb::DatasetRecord empty = make_empty_dataset(update, record.dataset().path());
  empty.set_published_bytes(record.published_bytes());  // The shard's sum of them never falls.
  empty.mutable_dataset()->set_reusable_sequence(reusable_sequence);
  return empty;
}

Status commit_replacement(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t min_sequence) {
  if (!record.has_replacement() || record.replacement().dataset().last_sequence() < min_sequence) {
    return make_error(ErrorCode::kConflict, "dataset '{}' has no replacement with event {}", record.dataset().path(),
                      min_sequence);
  }
  retire_reusable_files(update, record);
  end_staging(update, record);
  update.put_marker(make_key(Table::kRetiredDataset, record.dataset_id()));
  record = pb::DatasetRecord(record.replacement());
  record.mutable_dataset()->clear_reusable_sequence();
  return {};
}

// The keys and extents of the old dataset id are released in steps, as after a trim.
Status discard_history(ShardUpdate& update, pb::DatasetRecord& record, const pb::Mutation::MarkHistory& request) {
  const pb::Dataset& dataset = record.dataset();
  const bool is_discardable = update.get_role() == pb::SITE_ROLE_FENCED
                                  ? record.acknowledged_draft_count() == 0
                                  : update.get_role() == pb::SITE_ROLE_REPLICA && dataset.is_diverged();
  if (!is_discardable || dataset.last_digest() != request.discarded_digest()) {
    return make_error(ErrorCode::kConflict, "dataset '{}' is not a replica's diverged history with digest {:016x}",
                      dataset.path(), request.discarded_digest());
  }
  const bool supports_replacement = update.get_format_version() >= 4 && update.get_role() == pb::SITE_ROLE_REPLICA;
  if (supports_replacement && request.has_replacement_sequence()) {
    return commit_replacement(update, record, request.replacement_sequence());
  }
  retire_replacement(update, record);
  if (supports_replacement && request.starts_replacement()) {
    *record.mutable_replacement() = make_next_history(update, record, request.reusable_sequence());
    return {};
  }
  if (dataset.last_sequence() == 0 && record.reusable_dataset_id() != 0) return {};  // A repetition.
  retire_reusable_files(update, record);
  pb::DatasetRecord empty = make_next_history(update, record, request.reusable_sequence());
  if (update.get_role() == pb::SITE_ROLE_FENCED && dataset.has_staging() &&
      has_retained_staged_entries(update.get_format_version())) {
    *empty.mutable_discarded_staging() = dataset.staging();
  } else {
    end_staging(update, record);
  }
  empty.set_reusable_dataset_id(record.dataset_id());
  if (has_retained_dataset_state(update.get_format_version())) empty.set_discarded_state(dataset.state());
  // At a fenced site, starts_replacement retains a history without common events until the site is the replica.
  const bool retains_history =
      update.get_format_version() >= 6 && update.get_role() == pb::SITE_ROLE_FENCED && request.starts_replacement();
  if (request.reusable_sequence() == 0 && !retains_history) retire_reusable_files(update, empty);
  record = std::move(empty);
  return {};
}

// Applies marks_exposed and releases_unreusable_history.
Status amend_history(const MutationContext& context, const pb::Mutation::MarkHistory& request) {
  ShardUpdate& update = context.get_update();
  if (update.get_format_version() < 6) {
    return make_error(ErrorCode::kUnavailable, "the history mark needs format 6, and the shard has format {}",
                      update.get_format_version());
  }
  ASSIGN_OR_RETURN(pb::DatasetRecord* const record, context.find_dataset());
  pb::Dataset& dataset = *record->mutable_dataset();
  if (request.marks_exposed()) dataset.set_exposed_sequence(dataset.last_sequence());
  if (request.marks_exposed() && has_exposed_access(update.get_format_version())) {
    dataset.clear_exposed_access();
    if (request.has_exposed_access()) *dataset.mutable_exposed_access() = request.exposed_access();
  }
  // Only a fenced site reads a discarded history without common events.
  if (request.releases_unreusable_history() && update.get_role() == pb::SITE_ROLE_REPLICA &&
      dataset.reusable_sequence() == 0) {
    retire_reusable_files(update, *record);
  }
  return {};
}

}  // namespace

Status apply_replicated_event(const MutationContext& context, const pb::ApplyEvent& request) {
  ShardUpdate& update = context.get_update();
  const pb::Event& event = request.event();
  pb::DatasetRecord* const stored = get_replicated_history(update.find_dataset(context.get_dataset_path()));
  // Changed as a copy, so that a failed event neither creates nor reopens the dataset. A plain file does neither.
  std::optional<pb::DatasetRecord> copy;
  if (stored == nullptr || !stored->dataset().is_replicated_from_peer() || event.parent_sequence() != 0 ||
      event.type() != pb::EVENT_TYPE_FILE) {
    copy = stored != nullptr ? *stored : update.make_dataset(context.get_dataset_path());
  }
  const auto store_copy = [&] {
    if (!copy) return;
    if (stored != nullptr) {
      *stored = *std::move(copy);
    } else {
      update.put_dataset(*std::move(copy));
    }
  };
  pb::DatasetRecord& record = copy ? *copy : *stored;
  pb::Dataset& dataset = *record.mutable_dataset();
  if (event.sequence() <= dataset.last_sequence()) return check_published_event(context, record, request);
  if (event.type() == pb::EVENT_TYPE_TRIMMED) {
    dataset.set_is_replicated_from_peer(true);
    // A dataset that was created again has common files after its trimmed event.
    if (update.get_format_version() < 6 || event.sequence() >= dataset.reusable_sequence()) {
      retire_reusable_files(update, record);
    }
    replace_history(update, record, event);
    store_copy();
    return {};
  }
  if (event.sequence() != dataset.last_sequence() + 1) {
    return make_error(ErrorCode::kConflict, "event {} of dataset '{}' does not follow the last published event {}",
                      event.sequence(), dataset.path(), dataset.last_sequence());
  }
  if (compute_event_digest(event, dataset.last_digest()) != event.digest()) {
    return make_divergence_error(dataset.path(), event.sequence());
  }
  dataset.set_is_replicated_from_peer(true);
  if (event.parent_sequence() != 0) {
    dataset.set_parent_sequence(event.parent_sequence());
    dataset.set_state(pb::DATASET_STATE_OPEN);
    record.clear_pending_removal_sequence();
  }
  DatasetWriter writer(update, record);
  RETURN_IF_ERROR(publish_event(context, writer, request));
  if (event.sequence() >= dataset.reusable_sequence()) retire_reusable_files(update, record);
  if (const auto discarded = find_reusable_file(update.get_store(), record, event.sequence());
      discarded && discarded->event().digest() != event.digest()) {
    retire_reusable_files(update, record);
  }
  store_copy();
  return {};
}

Status acknowledge_events(const MutationContext& context, const pb::Mutation::AcknowledgeEvents& request) {
  ASSIGN_OR_RETURN(pb::DatasetRecord* const record, context.find_dataset());
  pb::Dataset& dataset = *record->mutable_dataset();
  std::uint64_t acknowledged_bytes = 0;
  // Trimmed events have no digest to compare and no bytes to replicate.
  if (const std::uint64_t sequence = std::max(request.sequence(), dataset.trimmed_sequence()); sequence != 0) {
    const auto stored = DatasetReader(context.get_update().get_store(), *record).read_event(sequence);
    if (!stored || (sequence == request.sequence() && stored->event().digest() != request.digest())) {
      return make_divergence_error(dataset.path(), request.sequence());
    }
    acknowledged_bytes = stored->published_bytes();
  }
  record_peer_missing_files(context.get_update(), *record, request);
  // This site may have applied the event that began the seal in format 1, which has none.
  if (request.is_sealed() && request.sequence() == dataset.last_sequence() &&
      context.get_update().get_format_version() >= 3) {
    record->set_has_sealed_names(true);
  }
  const bool has_format_2 = context.get_update().get_format_version() >= 2;
  if (request.sequence() <= dataset.remote_safe_sequence() && !request.allows_rewind()) return {};
  if (has_format_2 && request.sequence() < dataset.remote_safe_sequence()) {
    dataset.set_withdrawn_sequence(std::max(dataset.withdrawn_sequence(), dataset.remote_safe_sequence()));
  }
  dataset.set_remote_safe_sequence(request.sequence());
  dataset.set_backlog_bytes(record->published_bytes() - acknowledged_bytes);
  resume_deferred_recoveries(context.get_update(), *record);
  return {};
}

Status mark_history(const MutationContext& context, const pb::Mutation::MarkHistory& request) {
  if (request.marks_exposed() || request.releases_unreusable_history()) return amend_history(context, request);
  ShardUpdate& update = context.get_update();
  pb::DatasetRecord* record = update.find_dataset(context.get_dataset_path());
  if (request.has_discarded_digest()) {
    RETURN_IF_ERROR(context.find_dataset());
    RETURN_IF_ERROR(discard_history(update, *record, request));
  }
  if (record == nullptr) record = &update.put_dataset(make_empty_dataset(update, context.get_dataset_path()));
  if (!request.is_diverged()) retire_replacement(update, *record);
  record->mutable_dataset()->set_is_diverged(request.is_diverged());
  record->mutable_dataset()->set_catch_up_sequence(request.catch_up_sequence());
  if (!request.is_diverged() || !is_primary_site(update.get_role())) return {};
  // The replica's other events may have renamed or purged any file.
  pb::Mutation::AcknowledgeEvents withdrawal;
  withdrawal.set_allows_rewind(true);
  return acknowledge_events(context, withdrawal);
}

}  // namespace paldera::metadata
