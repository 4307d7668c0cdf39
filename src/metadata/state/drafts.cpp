#include "metadata/state/drafts.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/path.h"
#include "metadata/state/dataset_writer.h"
#include "metadata/state/file_content.h"
#include "metadata/state/limits.h"
#include "metadata/state/name_reservations.h"
#include "metadata/state/row_reservations.h"
#include "metadata/state/staged_files.h"
#include "metadata/state/staged_writer.h"
#include "topology/inherited_access.h"

namespace paldera::metadata {
namespace {

// In order of preference. In a shallow dataset `.recovered/` would be another dataset, so the name has a prefix.
std::vector<std::string> list_recovery_paths(const pb::SiteSettings& settings, const pb::DraftRecord& draft,
                                             std::uint64_t unique_number) {
  const std::string& dataset_path = draft.dataset_path();
  std::vector<std::string> paths;
  if (!is_shallow_dataset(settings, dataset_path)) {
    const std::string directory = join_path(dataset_path, ".recovered");
    paths.push_back(directory + draft.path().substr(dataset_path.size()));
    paths.push_back(fmt::format("{}.{}", paths.front(), unique_number));
    paths.push_back(fmt::format("{}/{}", directory, unique_number));
  }
  paths.push_back(join_path(dataset_path, fmt::format(".recovered.{}.{}", unique_number, get_base_name(draft.path()))));
  paths.push_back(join_path(dataset_path, fmt::format(".recovered.{}", unique_number)));
  return paths;
}

// The replica site must stop taking a sealed dataset for complete before it gains a recovered file. A repetition of the
// dataset's last state tells it. Returns true until that is acknowledged.
bool defer_recovery(DatasetWriter& writer, pb::DatasetRecord& record, const pb::Operation::ExpireDraft& operation) {
  if (is_dataset_sealed(record)) {
    const bool is_aborted = record.dataset().state() == pb::DATASET_STATE_ABORTED;
    pb::Event event = make_event(is_aborted ? pb::EVENT_TYPE_ABORTED : pb::EVENT_TYPE_FINISHED, writer.get_path());
    event.set_name_seal(pb::NAME_SEAL_ENDS);
    writer.change_state(std::move(event));
  }
  if (record.unsealing_sequence() <= record.dataset().remote_safe_sequence()) return false;
  auto& recoveries = *record.mutable_deferred_recoveries();
  const auto known = std::ranges::find(recoveries, operation.draft_id(), &pb::Operation::ExpireDraft::draft_id);
  if (known != recoveries.end()) {
    *known = operation;
  } else if (std::cmp_less(recoveries.size(), kMaxStepItemCount)) {  // The others follow at the next check of leases.
    *recoveries.Add() = operation;
  }
  return true;
}

// A draft of a dataset that is being finished waits for the end of that, except at a fenced site, where
// the finish never continues and the rejoin sets the staged files aside.
void recover_staged_draft(ShardUpdate& update, pb::DatasetRecord& dataset, const pb::Operation::ExpireDraft& operation,
                          const pb::DraftRecord& draft) {
  StagedWriter writer(update, dataset);
  const bool is_finish_abandoned = update.get_format_version() >= 5 && update.get_role() == pb::SITE_ROLE_FENCED;
  if (!is_finish_abandoned && !check_dataset_open(dataset).is_ok()) return;
  if (find_staging_blocker(dataset, update.get_role()) != 0) return;
  for (const std::string& path : list_recovery_paths(update.get_settings(), draft, update.allocate_serial())) {
    if (!validate_path(path).is_ok()) continue;
    const Result<PathLocation> location = writer.get_names().resolve_path(path);
    if (!location.is_ok() || location->record) continue;
    consume_draft(update, operation.draft_id(), draft);
    pb::StagedNode node = writer.make_file(get_draft_content(draft), operation.checksum(), draft.attributes());
    node.mutable_entry()->set_is_incomplete(true);
    return writer.link_node(node, path, *location);
  }
}

// Returns false, and changes nothing, if `path` cannot be bound.
bool recover_at_path(ShardUpdate& update, pb::DatasetRecord& dataset, const pb::Operation::ExpireDraft& operation,
                     const pb::DraftRecord& draft, const std::string& path) {
  if (!validate_path(path).is_ok()) return false;
  DatasetWriter writer(update, dataset);
  pb::Entry entry;
  entry.set_size(draft.size());
  entry.set_checksum(operation.checksum());
  const Result<PathLocation> location = writer.resolve_path(path);
  if (!location.is_ok() || location->record || writer.get_blocking_sequence(path, entry) != 0) return false;
  pb::Event event = make_event(pb::EVENT_TYPE_RECOVERED, path);
  event.set_old_path(draft.path());
  event.set_size(entry.size());
  event.set_checksum(entry.checksum());
  if (draft.has_attributes()) *event.mutable_attributes() = draft.attributes();
  consume_draft(update, operation.draft_id(), draft);
  if (writer.may_begin_name_seal() && dataset.dataset().state() != pb::DATASET_STATE_OPEN &&
      dataset.acknowledged_draft_count() == 0) {
    event.set_name_seal(pb::NAME_SEAL_BEGINS);
  }
  writer.create_entry(std::move(event), *location, get_draft_content(draft));
  return true;
}

// A close of a sealed draft has succeeded, and may have been the last one. Returns whether the draft has got its name.
bool recover_at_reserved_path(ShardUpdate& update, const pb::Operation::ExpireDraft& operation, pb::DraftRecord draft) {
  if (!operation.keeps_name() || !draft.has_seal()) return false;
  pb::DatasetRecord* dataset = update.find_dataset(draft.dataset_path());
  if (dataset == nullptr || dataset->dataset().state() != pb::DATASET_STATE_OPEN || dataset->dataset().has_staging()) {
    return false;
  }
  const std::optional<std::string> path = find_reserved_path(DatasetReader(update.get_store(), *dataset), draft);
  if (!path) return false;
  draft.set_path(*path);
  return recover_at_path(update, *dataset, operation, draft, *path);
}

// A recovered file leaves its directories, except the root of its dataset.
void store_directory_owner(ShardUpdate& update, pb::DraftRecord& draft) {
  pb::DatasetRecord* dataset = update.find_dataset(draft.dataset_path());
  if (dataset == nullptr) return;
  const DatasetReader reader(update.get_store(), *dataset);
  const auto read_attributes = [&](std::string_view path) -> pb::Attributes {
    if (dataset->dataset().has_staging()) {
      const StagedWriter writer(update, *dataset);
      const Result<PathLocation> staged = writer.get_names().find_entry(path);
      if (staged.is_ok()) return writer.read_node(*staged).entry().attributes();
    }
    const Result<PathLocation> directory = reader.find_entry(path);
    return directory.is_ok() ? directory->record->entry().attributes() : pb::Attributes{};
  };
  for (std::string_view path = get_parent_path(draft.path()); path.size() > draft.dataset_path().size();
       path = get_parent_path(path)) {
    store_inherited_owner(*draft.mutable_attributes(), read_attributes(path));
  }
}

// If every candidate path is taken, the draft stays, and the next attempt has other candidates.
void recover_draft(ShardUpdate& update, const pb::Operation::ExpireDraft& operation, const pb::DraftRecord& draft) {
  pb::DatasetRecord* dataset = update.find_dataset(draft.dataset_path());
  if (dataset == nullptr) return;
  if (dataset->dataset().has_staging()) return recover_staged_draft(update, *dataset, operation, draft);
  DatasetWriter writer(update, *dataset);
  if (is_primary_site(update.get_role()) && defer_recovery(writer, *dataset, operation)) return;
  for (const std::string& path : list_recovery_paths(update.get_settings(), draft, update.allocate_serial())) {
    if (recover_at_path(update, *dataset, operation, draft, path)) return;
  }
}

}  // namespace

Result<pb::DraftRecord> find_draft(const KeyValueReader& store, std::uint64_t draft_id, std::string_view dataset_path,
                                   std::uint64_t key_id, bool is_admin) {
  std::optional<pb::DraftRecord> draft = read_record<pb::DraftRecord>(store, make_key(Table::kDraft, draft_id));
  if (!draft || draft->dataset_path() != dataset_path || (draft->key_id() != key_id && !is_admin)) {
    return make_error(ErrorCode::kExpired, "draft {:016x} is unknown in dataset '{}' or its lease has ended", draft_id,
                      dataset_path);
  }
  return std::move(*draft);
}

void consume_draft(ShardUpdate& update, std::uint64_t draft_id, const pb::DraftRecord& draft) {
  update.erase_draft(draft_id);
  release_reservations(update, draft);
  release_name(update, draft);
  if (draft.kind() != pb::DRAFT_KIND_ACKNOWLEDGED) return;
  if (pb::DatasetRecord* dataset = update.find_dataset(draft.dataset_path())) {
    dataset->set_acknowledged_draft_count(dataset->acknowledged_draft_count() - 1);
  }
}

void discard_draft(ShardUpdate& update, std::uint64_t draft_id, const pb::DraftRecord& draft) {
  consume_draft(update, draft_id, draft);
  if (draft.reservations().empty()) discard_extent_list(update, draft.list_id());
  if (draft.kind() == pb::DRAFT_KIND_STAGED) revoke_write_lease(update, draft.staged_id());
}

void expire_draft(ShardUpdate& update, const pb::Operation::ExpireDraft& operation) {
  auto draft = read_record<pb::DraftRecord>(update.get_store(), make_key(Table::kDraft, operation.draft_id()));
  if (!draft || draft->list_id() != operation.list_id() || draft->change_count() != operation.change_count()) return;
  if (draft->kind() != pb::DRAFT_KIND_ACKNOWLEDGED) {
    discard_draft(update, operation.draft_id(), *draft);
  } else if (update.get_role() != pb::SITE_ROLE_REPLICA) {
    if (recover_at_reserved_path(update, operation, *draft)) return;
    if (draft->has_seal()) {  // No request may wait for a recovery, which can be deferred.
      draft->clear_seal();
      update.put_draft(operation.draft_id(), *draft);
    }
    if (update.get_format_version() >= 3) restrict_to_owner(*draft->mutable_attributes());
    if (has_ancestor_ids(update.get_format_version())) store_directory_owner(update, *draft);
    recover_draft(update, operation, *draft);
  }
}

void resume_deferred_recoveries(ShardUpdate& update, pb::DatasetRecord& record) {
  if (record.deferred_recoveries().empty()) return;
  for (const auto& operation : std::exchange(*record.mutable_deferred_recoveries(), {})) {
    expire_draft(update, operation);
  }
  record.set_last_rewrite_sequence(record.dataset().last_sequence());
}

}  // namespace paldera::metadata
