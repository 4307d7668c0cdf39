#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "client/row_buffer.h"
#include "client/row_committer.h"
#include "client/row_encoder.h"
#include "client/row_fragments.h"
#include "client/row_tiles.h"
#include "client/stored_file_reader.h"

namespace paldera {

// Cuts a file into rows on a fixed grid. The newest version of a row is dirty (in memory and writable), pending
// (encoded and owned by the committer) or committed to the draft. Changing a row that is not dirty loads it first.
// After keep_draft_current(), the changes of a row that stays dirty are also committed, as fragments.
// Scattered overwrites of committed rows bypass memory (row_tiles.h, buffered_file_writer_tiles.cpp).
class BufferedFileWriter final : public FileWriter {
 public:
  BufferedFileWriter(WriteContext& context, ReadContext& read_context, std::string path, CreateOptions options);
  ~BufferedFileWriter() override;

  std::uint64_t get_size() const override { return size_; }
  Task<Status> write_data(std::uint64_t offset, Buffer data) override;
  Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size) override;
  Task<Status> truncate_file(std::uint64_t size) override;
  void set_attributes(pb::Attributes attributes) override { options_.attributes = std::move(attributes); }
  void mark_incomplete() override { is_incomplete_ = true; }
  Status set_path(std::string path) override;
  void set_directory(pb::EntryIdentity directory) override { committer_.set_directory(std::move(directory)); }
  bool is_directory_removed() const override { return committer_.is_directory_removed(); }
  Task<Result<SavedDraft>> save_draft(pb::DraftKind kind) override;
  void set_ancestor_ids(std::vector<std::uint64_t> ancestor_ids, std::function<void()> on_restriction) override {
    committer_.set_ancestor_ids(std::move(ancestor_ids), std::move(on_restriction));
  }
  void keep_draft_current(std::function<void()> before_commit) override;
  TimePoint find_oldest_unsaved_time() override;
  Task<Status> set_path_reservation(bool is_reserved) override;
  Task<Status> set_path_claim(bool is_claimed, pb::DraftKind kind) override;
  void begin_seal(DraftSeal seal) override { committer_.begin_seal(std::move(seal)); }
  Task<Result<pb::Entry>> close_file() override;
  Task<Status> end_draft_lease(bool keeps_name) override;
  Task<Status> discard_file() override;

  // Fails if the file is closed or has failed, or if the range exceeds the limit of its size.
  Status check_open(std::uint64_t offset = 0, std::uint64_t size = 0) const;
  // For a staged file (buffered_file_writer_staging.cpp). The first must precede all other calls.
  Task<Result<pb::Entry>> open_staged_file(pb::Mutation mutation);
  // Makes everything written so far the file's next version. The attributes are a change.
  Task<Result<pb::Entry>> commit_version(bool closes_file);

 private:
  // A file that is closed, or a row that is filled, within this time is stored only once.
  static constexpr Duration kSaveDelay = 700ms;

  struct DirtyRow {
    RowBuffer buffer;
    bool is_overwritten = false;  // It is likely to change again, so it is not sent as soon as it is full.
    bool is_synced = false;       // The draft and its summary have all its bytes. See sync_last_row().
    std::uint64_t written_bytes = 0;
    std::list<WriteContext::DirtyRowKey>::iterator eviction_position;
    FairBudget::Permit shared_permit;
    RowFragments fragments;
    Deadline save_time = kNoDeadline;  // Of its oldest change that is not in a fragment.
  };
  struct RowSummary {
    std::uint32_t length = 0;
    bool is_tiled = false;
    Checksum checksum = 0;
  };
  using DirtyRowMap = std::map<std::uint64_t, DirtyRow>;

  std::uint64_t get_row_length(std::uint64_t row_index) const;
  // The range must lie within get_row_length(). The buffers of a dirty row change with the next write.
  Task<Result<BufferList>> read_row(std::uint64_t row_index, std::size_t offset, std::size_t size);
  // Makes the row dirty. Its first `kept_size` bytes are loaded if it was not.
  Task<Result<DirtyRow*>> load_row(std::uint64_t row_index, std::size_t kept_size);
  Task<Status> write_row(std::uint64_t row_index, std::size_t offset, Buffer data);
  // The dirty rows of which little has been overwritten.
  std::vector<std::uint64_t> list_sparse_rows() const;
  bool should_write_tiles(std::uint64_t row_index, std::size_t size) const;
  // Reads the tiles that the write changes, or the whole row if it has none yet, and stores them in the background.
  Task<Status> write_tiles(std::uint64_t row_index, std::size_t offset, Buffer data);
  void erase_dirty_row(DirtyRowMap::iterator row);
  // The data of a row and its cells, which may refer to the data.
  std::uint64_t get_shared_bytes(std::uint64_t row_length) const;
  Task<Semaphore::Permit> acquire_encoding_memory(std::uint64_t length);
  Task<Semaphore::Permit> acquire_row_memory(std::uint64_t row_index);
  void submit_row(std::uint64_t row_index, Semaphore::Permit permit);
  void store_encoded_row(const std::shared_ptr<PendingRow>& row);
  Task<void> flush_row(std::uint64_t row_index);
  Task<void> evict_dirty_rows();
  // Commits only the changes of a partial last row that is saved repeatedly, such as that of a log, and keeps it dirty.
  Task<void> sync_last_row();
  // Flushes the other dirty rows, and commits them with the file's size and attributes.
  Task<Result<pb::Entry>> commit_file(pb::DraftKind kind, bool publishes, std::uint64_t identical_file_id = 0,
                                      std::optional<bool> reserves_path = std::nullopt, bool claims_path = false);
  Checksum compute_file_checksum() const;
  Task<Error> recover_after_finish(Error error);

  // Sets `save_time` unless it is set already or drafts are not kept current.
  void schedule_save(Deadline& save_time);
  // Precedes the passing of a row's changes, which were due at `save_time`, to the committer.
  void record_pending_change(std::uint64_t row_index, Deadline save_time);
  Task<void> run_saves();
  Task<void> save_fragments(std::uint64_t row_index);

  bool is_staged() const { return committer_.get_draft_kind() == pb::DRAFT_KIND_STAGED; }
  // Enters the extents of a staged file into the summaries.
  Task<Status> adopt_layout(const pb::Entry& entry);
  // The same from the client's cache. The last row becomes dirty, without a change to save.
  Task<Status> adopt_closed_file(ClosedFile file);
  void cache_closed_file(const pb::Entry& entry, Buffer last_row);
  // Removes a dirty row from memory, all of whose bytes are in fragments or in the last version.
  void drop_saved_row(DirtyRowMap::iterator row);
  Task<void> store_unsaved_changes(bool closes_file);

  WriteContext& context_;
  ReadContext& read_context_;
  CreateOptions options_;
  std::uint64_t size_ = 0;
  bool is_closed_ = false;
  bool is_incomplete_ = false;
  DirtyRowMap dirty_rows_;
  // Of the last submitted version of every row, by index: 24 bytes for each row of the file. The checksum is valid once
  // the row is encoded.
  boost::container::flat_map<std::uint64_t, RowSummary> summaries_;
  RowCommitter committer_;
  RowEncoder encoder_;
  TileWriteHistory tile_history_;
  std::unique_ptr<FileReader> draft_reader_;
  std::uint64_t draft_reader_commit_count_ = 0;
  bool has_failed_save_ = false;
  bool is_reopened_ = false;  // It is a staged file that had bytes.
  bool keeps_draft_current_ = false;
  std::optional<std::uint64_t> last_synced_row_index_;
  Deadline size_save_time_ = kNoDeadline;  // Set by a truncation.
  // By row index: the `save_time` of its oldest change in the committer. Outdated once the row has none there.
  std::map<std::uint64_t, Deadline> pending_save_times_;
  Deadline failed_save_time_ = kNoDeadline;  // The same of the fragments that were dropped since commit_file().
  TaskGroup save_tasks_;
};

}  // namespace paldera
