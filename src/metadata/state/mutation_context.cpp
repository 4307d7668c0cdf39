#include "metadata/state/mutation_context.h"

#include "base/path.h"
#include "metadata/state/drafts.h"
#include "metadata/state/name_reservations.h"
#include "rpc/conversions.h"

namespace paldera::metadata {

Result<pb::DatasetRecord*> MutationContext::find_dataset() const {
  if (pb::DatasetRecord* record = update_.find_dataset(get_dataset_path())) return record;
  return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", get_dataset_path());
}

Result<pb::DatasetRecord*> MutationContext::find_live_dataset() const {
  pb::DatasetRecord* record = update_.find_dataset(get_dataset_path());
  if (record != nullptr && is_live_dataset(*record)) return record;
  RETURN_IF_ERROR(from_proto(operation_.dataset_error()));
  outcome_.set_blocker(pb::BLOCKER_DATASET);
  return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", get_dataset_path());
}

Result<pb::DraftRecord> MutationContext::find_draft(std::uint64_t draft_id) const {
  return metadata::find_draft(update_.get_store(), draft_id, get_dataset_path(), update_.get_key_id(),
                              operation_.is_admin());
}

Status MutationContext::check_binding(const DatasetWriter& writer, std::string_view path, const PathLocation& location,
                                      bool creates_parents, const pb::Entry* entry) const {
  RETURN_IF_ERROR(check_free_name(path, location, creates_parents));
  if (!operation_.is_server() ||
      (operation_.mutation().make_directory().checks_reservation() && update_.get_format_version() >= 5)) {
    const std::uint64_t draft_id = operation_.mutation().write_file().draft_id();
    RETURN_IF_ERROR(check_name_reservation(update_, writer, path, location, draft_id));
  }
  const std::uint64_t sequence = entry == nullptr ? 0 : writer.get_blocking_sequence(path, *entry);
  if (sequence == 0 || is_reconciliation(writer.get_dataset())) return {};
  return request_acknowledgement(sequence, make_unreleased_name_error(path, sequence));
}

bool MutationContext::is_reconciliation(const pb::Dataset& dataset) const {
  return update_.get_format_version() >= 5 && operation_.is_server() && dataset.is_diverged() &&
         is_primary_site(update_.get_role());
}

Error MutationContext::request_acknowledgement(std::uint64_t sequence, Error error) const {
  if (operation_.waits_for_name()) {
    outcome_.set_blocker(pb::BLOCKER_NAME);
    outcome_.set_awaited_sequence(sequence);
  }
  return error;
}

Error MutationContext::suggest_staging(Error error) const {
  if (update_.get_format_version() >= 2)
    error.message += "; only the files of a dataset made by `paldera stage` can change";
  return error;
}

Error make_unreleased_name_error(std::string_view path, std::uint64_t sequence) {
  return make_error(
      ErrorCode::kNameNotReleased,
      "'{}' cannot be bound to other bytes until the replica site acknowledges event {}, which vacated it", path,
      sequence);
}

Error MutationContext::request_next_step(std::string resume_path) const {
  outcome_.set_resume_path(std::move(resume_path));
  outcome_.set_blocker(pb::BLOCKER_STEP_LIMIT);
  return make_error(ErrorCode::kUnavailable, "the mutation in dataset '{}' needs another step", get_dataset_path());
}

Error MutationContext::request_outer_ancestors(std::uint64_t former_root_id) const {
  outcome_.set_former_root_id(former_root_id);
  outcome_.set_blocker(pb::BLOCKER_ANCESTORS);
  return make_error(ErrorCode::kUnavailable, "the mutation needs the ancestors of dataset '{}'", get_dataset_path());
}

void MutationContext::set_entry(const DatasetWriter& writer, pb::EntryRecord record, std::string_view path) const {
  *get_result().mutable_entry() = writer.make_outcome_entry(std::move(record), path);
}

Status check_free_name(std::string_view path, const PathLocation& location, bool creates_parents) {
  if (location.record) return make_error(ErrorCode::kAlreadyExists, "'{}' already exists", path);
  if (location.missing_directory_count == 0 || creates_parents) return {};
  return make_error(ErrorCode::kNotFound, "directory '{}' does not exist", get_parent_path(path));
}

Status check_dataset_open(const pb::DatasetRecord& record) {
  const pb::Dataset& dataset = record.dataset();
  const pb::DatasetState state = dataset.has_staging() ? dataset.staging().final_state() : dataset.state();
  if (state == pb::DATASET_STATE_OPEN) return {};
  return make_error(ErrorCode::kDatasetFinished, "dataset '{}' is {} and accepts no new entries", dataset.path(),
                    state == pb::DATASET_STATE_ABORTED ? "aborted" : "finished");
}

}  // namespace paldera::metadata
