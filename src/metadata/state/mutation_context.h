#pragma once

#include "base/result.h"
#include "metadata/state/dataset_writer.h"

namespace paldera::metadata {

// One mutation while it is applied. A check that sets a blocker also returns an error, which ends the attempt.
class MutationContext {
 public:
  MutationContext(ShardUpdate& update, const pb::Operation::ApplyMutation& operation, pb::OperationOutcome& outcome)
      : update_(update), operation_(operation), outcome_(outcome) {}

  ShardUpdate& get_update() const { return update_; }
  const pb::Operation::ApplyMutation& get_operation() const { return operation_; }
  const std::string& get_dataset_path() const { return operation_.mutation().dataset_path(); }
  pb::MutationResult& get_result() const { return *outcome_.mutable_result(); }

  // kNotFound if the dataset never existed.
  Result<pb::DatasetRecord*> find_dataset() const;
  // Blocks until the dataset exists.
  Result<pb::DatasetRecord*> find_live_dataset() const;
  Result<pb::DraftRecord> find_draft(std::uint64_t draft_id) const;
  // Checks that a new `entry` can be bound to `path`, which was resolved to `location`. A replicated event passes no
  // entry, and does not wait for a vacated name.
  Status check_binding(const DatasetWriter& writer, std::string_view path, const PathLocation& location,
                       bool creates_parents, const pb::Entry* entry) const;
  // A server's write into a diverged dataset. It waits for no vacated name: the replica site acknowledges nothing, and
  // answers no read until it has the primary's history.
  bool is_reconciliation(const pb::Dataset& dataset) const;
  // Blocks the mutation until the replica site has acknowledged `sequence`. Returns `error`.
  Error request_acknowledgement(std::uint64_t sequence, Error error) const;
  Error request_next_step(std::string resume_path = {}) const;
  Error request_outer_ancestors(std::uint64_t former_root_id) const;
  // For a change that a staging dataset would accept.
  Error suggest_staging(Error error) const;
  void set_entry(const DatasetWriter& writer, pb::EntryRecord record, std::string_view path) const;

 private:
  ShardUpdate& update_;
  const pb::Operation::ApplyMutation& operation_;
  pb::OperationOutcome& outcome_;
};

Status check_free_name(std::string_view path, const PathLocation& location, bool creates_parents);
// kDatasetFinished unless the dataset is open.
Status check_dataset_open(const pb::DatasetRecord& record);
Error make_unreleased_name_error(std::string_view path, std::uint64_t sequence);

}  // namespace paldera::metadata
