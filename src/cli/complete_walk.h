#pragma once

#include "cli/dataset_copy.h"
#include "cli/session.h"

namespace paldera {

// For the error of opening a staged file that a listing has shown: it was deleted since, or has never been closed.
bool has_no_closed_version(const Error& error);

// For a staged entry that a walk has skipped.
Error make_omission_error(std::string_view path);

// Adds --replicated-prefix.
void add_prefix_flag(Command command, bool& accepts_prefix);
// Makes the exit status that of `error`, unless `accepts_prefix`. Prints it in either case.
void report_incompleteness(Session& session, Error error, bool accepts_prefix);

// Walks a tree for a command whose success says that it has seen all of it. Each dataset is checked before it is
// listed, so that the listing of a complete one has everything that was saved when the walk began.
class CompleteWalk {
 public:
  using DatasetVisitor = std::function<Task<Status>(DatasetCopy)>;

  CompleteWalk(Session& session, bool accepts_prefix) : session_(session), accepts_prefix_(accepts_prefix) {}

  // As StoreReader::walk_tree(). `dataset_visitor` gets each dataset before its entries. An open staged file is visited
  // as it was at its last close, if there was one.
  Task<Status> walk_tree(std::string path, StoreReader::EntryVisitor visitor, DatasetVisitor dataset_visitor = {});
  // For a staged entry that a listing has shown and that cannot be read: it was removed or renamed since, or has never
  // been closed. The dataset visitor gets its dataset again, as incomplete.
  Task<Status> report_omission(std::string path);
  bool is_complete() const { return is_complete_; }
  // Adds the fields "complete" and "aborted_dataset_count".
  JsonObject extend_summary(JsonObject summary) const;

 private:
  // A staging dataset that is being listed. It has no snapshots, so an entry can move behind the walk's position.
  struct StagingDataset {
    std::string path;
    std::uint64_t move_count = 0;
  };

  Task<Status> check_dataset(std::string dataset_path);
  Task<Result<std::uint64_t>> read_move_count(std::string dataset_path);
  // Reports each dataset that does not contain `next_path`, if an entry has moved in it. Empty: the walk has ended.
  Task<Status> leave_staging_datasets(std::string next_path);
  Task<Status> report_incomplete_dataset(std::string dataset_path, Error error);
  Task<Status> visit_closed_version(std::string path, const StoreReader::EntryVisitor& visitor);

  Session& session_;
  bool accepts_prefix_;
  DatasetVisitor dataset_visitor_;
  std::string last_omitting_dataset_;
  std::vector<StagingDataset> staging_datasets_;
  std::uint64_t checked_sequence_ = 0;  // The complete_sequence of the dataset that was checked last.
  bool is_complete_ = true;
  bool is_primary_unreachable_ = false;
  std::uint64_t aborted_dataset_count_ = 0;
};

}  // namespace paldera
