#pragma once

#include <map>
#include <optional>
#include <set>

#include "client/file_writer.h"
#include "client/write_context.h"

namespace paldera {

// Requires a stored row.
pb::Extent make_extent(const PendingRow& row);
// After a commit of `rows` has failed with kSealed, stores those again that lie in the sealed segments.
void rewrite_sealed_rows(RowStore& store, const std::string& dataset_path, const RowList& rows,
                         const pb::MutationResult& result);

// Owns the encoded rows of one file until their extents are committed, one mutation at a time. It creates a draft only
// if the rows cannot wait for the mutation that publishes the file.
class RowCommitter {
 public:
  RowCommitter(WriteContext& context, std::string path, std::function<void(std::uint64_t)> on_progress);
  ~RowCommitter();

  const std::string& get_path() const { return path_; }
  void set_path(std::string path) { path_ = std::move(path); }
  // See FileWriter::set_directory().
  void set_directory(pb::EntryIdentity directory);
  bool is_directory_removed() const { return is_directory_removed_; }
  // See FileWriter::set_ancestor_ids().
  void set_ancestor_ids(std::vector<std::uint64_t> ancestor_ids, std::function<void()> on_restriction) {
    ancestor_ids_ = std::move(ancestor_ids);
    on_restriction_ = std::move(on_restriction);
  }
  void set_caller_check(CallerCheck check_caller) { check_caller_ = std::move(check_caller); }
  const std::string& get_dataset_path() const { return dataset_path_; }
  // 0 until a commit into a draft has been sent.
  std::uint64_t get_draft_id() const { return draft_id_; }
  // No extent that was ever sent to the draft and may still be there ends after this offset.
  std::uint64_t get_draft_size() const { return draft_size_; }
  std::uint64_t get_commit_count() const { return commit_count_; }
  // Once it is an error, data is lost to this writer and it stays that error.
  const Status& get_status() const { return status_; }
  void fail_file(const Error& error);

  // Replaces any uncommitted row at the same offset. The row need not be encoded until store_row().
  void add_row(std::shared_ptr<PendingRow> row);
  void store_row(const std::shared_ptr<PendingRow>& row) { context_.row_store.store_row(dataset_path_, row); }
  // Parts of the row at `row_offset`, which enter the draft together. A later add_row() of that row supersedes them. If
  // they cannot be stored, they are dropped and `on_failure` is called; that does not fail the file.
  void add_fragments(std::uint64_t row_offset, RowList fragments, std::function<void(const Error&)> on_failure);
  // Commits without delay until no row that starts in the range has uncommitted fragments. Returns get_status().
  Task<Status> wait_for_fragments(std::uint64_t begin_offset, std::uint64_t end_offset);
  // Whether the row at this offset, or fragments of it, are not committed yet.
  bool has_pending_change(std::uint64_t row_offset) const {
    return rows_.contains(row_offset) || fragments_.contains(row_offset);
  }
  const PendingRow* find_row(std::uint64_t file_offset) const;
  void abandon_rows_from(std::uint64_t file_offset);
  // Limits one file's share of the client's memory.
  Task<void> wait_for_window();

  // Commits all rows, the last ones together with `write`. No row may be added until it completes.
  Task<Result<pb::Entry>> commit_rows(pb::WriteFile write);
  // Creates the file's draft in the background, if it has none.
  void request_draft();
  // Commits in the background, and extends the draft to at least `size`.
  void request_commit(std::uint64_t size);
  // `describe_draft` completes every background commit.
  void set_draft_describer(std::function<void(pb::WriteFile&)> describe_draft) {
    describe_draft_ = std::move(describe_draft);
  }
  // After a close that failed with kDatasetFinished: whether the dataset may have ended after this file was created.
  bool was_open_at_finish() const { return was_open_at_finish_; }
  Task<Status> discard_draft();
  Task<Status> end_draft_lease(bool keeps_name);
  // Later commits seal the draft, which must exist, until end_seal().
  void begin_seal(DraftSeal seal);
  void end_seal() { is_sealing_ = false; }
  // Keeps the draft when this object is destroyed.
  void keep_draft(pb::DraftKind kind);
  pb::DraftKind get_draft_kind() const { return draft_kind_; }
  // Commits into the draft of a staged file, which another mutation creates, and renews its lease.
  void adopt_staged_draft(std::uint64_t draft_id) {
    draft_id_ = draft_id;
    has_draft_ = true;
    draft_kind_ = pb::DRAFT_KIND_STAGED;
    context_.leased_drafts[context_.site.get_shard_id(dataset_path_)].insert(draft_id);
  }
  void adopt_size(std::uint64_t size) { draft_size_ = size; }
  void adopt_fragment(std::uint64_t file_offset) { fragment_offsets_.insert(file_offset); }
  const std::set<std::uint64_t>& get_fragment_offsets() const { return fragment_offsets_; }
  // Where the extents after the first one begin in the first `size` bytes of a row, relative to the row.
  std::vector<std::size_t> list_fragment_offsets(std::uint64_t row_offset, std::size_t size) const {
    std::vector<std::size_t> offsets;
    for (auto offset = fragment_offsets_.upper_bound(row_offset);
         !rows_.contains(row_offset) && offset != fragment_offsets_.end() && *offset < row_offset + size; ++offset) {
      offsets.push_back(*offset - row_offset);
    }
    return offsets;
  }

 private:
  struct Request {
    pb::WriteFile write;
    Promise<Result<pb::Entry>> result;
  };

  void handle_row_change(PendingRow& row);
  void start_commits();
  Task<void> run_commits();
  // The fragments of a staged file are part of its version. Those of other files are superseded by rows.
  bool commits_fragments_with_request() const { return draft_kind_ == pb::DRAFT_KIND_STAGED; }
  RowList list_stored_rows() const;
  std::size_t count_request_rows() const;
  Deadline get_commit_time(const RowList& stored_rows) const;
  // Returns nothing if rows had to be rewritten or the directory has moved, so that the commit must be repeated.
  Task<std::optional<Result<pb::Entry>>> send_commit(pb::WriteFile write, RowList rows);
  pb::Mutation make_commit(pb::WriteFile write, const RowList& rows);
  // Finds the present path of directory_, which a commit has not found at its expected path.
  Task<Status> follow_directory();
  // True if the site would ignore ancestor_ids_, so that a commit must find their removal by its expected entries.
  bool guards_ancestors() const;
  bool expects_directory() const { return directory_.sequence() != 0 && !is_directory_removed_; }
  void restrict_file();
  // The stored fragments that `row` replaces, apart from one at its own offset.
  std::vector<std::uint64_t> list_replaced_fragments(const PendingRow& row) const;
  void record_committed_rows(const RowList& rows, std::uint64_t size);
  pb::Mutation make_discard() const;
  void forget_draft();

  WriteContext& context_;
  std::list<RowCommitter*>::iterator open_file_position_;
  std::string path_;
  pb::EntryIdentity directory_;
  std::string moved_directory_path_;  // If it is set, it replaces the directory in path_.
  bool is_directory_removed_ = false;
  int directory_move_count_ = 0;
  std::vector<std::uint64_t> ancestor_ids_;
  std::function<void()> on_restriction_;
  bool is_restricted_to_owner_ = false;
  std::string dataset_path_;
  std::shared_ptr<BeamlineActivity> activity_;
  std::function<void(std::uint64_t)> on_progress_;
  std::map<std::uint64_t, std::shared_ptr<PendingRow>> rows_;  // By file offset.
  std::map<std::uint64_t, RowList> fragments_;                 // By the file offset of their row.
  std::set<std::uint64_t> fragment_offsets_;                   // Of the draft's extents that do not start a row.
  std::function<void(pb::WriteFile&)> describe_draft_;
  CallerCheck check_caller_;  // Of the publication.
  TimePoint open_time_;
  bool was_open_at_finish_ = false;
  std::uint64_t requested_size_ = 0;
  std::optional<Request> request_;
  std::uint64_t draft_id_ = 0;
  bool has_draft_ = false;
  std::uint64_t sealing_mount_id_ = 0;
  bool is_sealing_ = false;
  bool needs_draft_ = false;
  bool keeps_draft_ = false;
  pb::DraftKind draft_kind_ = pb::DRAFT_KIND_UPLOAD;
  std::uint64_t draft_size_ = 0;
  std::uint64_t commit_count_ = 0;
  std::uint64_t draft_change_count_ = 0;
  bool has_stored_row_ = false;
  bool has_fragment_waiter_ = false;
  Status status_;
  Condition rows_changed_;
  Condition commit_ended_;
  TaskGroup tasks_;
};

}  // namespace paldera
