#include "client/buffered_file_writer.h"

#include "base/log.h"
#include "base/path.h"
#include "client/repeated_write.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::uint64_t kBookkeepingBytes = 2 * kKiB;  // Of a row.
constexpr Duration kSaveRetryDelay = 20ms;

}  // namespace

BufferedFileWriter::BufferedFileWriter(WriteContext& context, ReadContext& read_context, std::string path,
                                       CreateOptions options)
    : context_(context),
      read_context_(read_context),
      options_(std::move(options)),
      committer_(context, std::move(path), std::move(options_.on_progress)),
      encoder_(context.site, std::bind_front(&BufferedFileWriter::store_encoded_row, this)) {
  committer_.set_caller_check(std::move(options_.check_caller));
}

BufferedFileWriter::~BufferedFileWriter() {
  while (!dirty_rows_.empty()) erase_dirty_row(dirty_rows_.begin());
}

Status BufferedFileWriter::check_open(std::uint64_t offset, std::uint64_t size) const {
  if (is_closed_) return make_error(ErrorCode::kInvalidArgument, "{} is already closed", committer_.get_path());
  if (offset > kMaxFileBytes || size > kMaxFileBytes - offset) {
    return make_error(ErrorCode::kLimitExceeded, "{}: offset {} and size {} exceed the file size limit of {} bytes",
                      committer_.get_path(), offset, size, kMaxFileBytes);
  }
  return committer_.get_status();
}

Task<Status> BufferedFileWriter::write_data(std::uint64_t offset, Buffer data) {
  CO_RETURN_IF_ERROR(check_open(offset, data.size()));
  committer_.end_seal();
  for (std::size_t position = 0; position < data.size();) {
    const std::size_t row_offset = (offset + position) % context_.row_bytes;
    const std::size_t size = std::min(data.size() - position, context_.row_bytes - row_offset);
    CO_RETURN_IF_ERROR(
        co_await write_row((offset + position) / context_.row_bytes, row_offset, data.get_slice(position, size)));
    position += size;
  }
  co_return Status{};
}

Task<Status> BufferedFileWriter::write_row(std::uint64_t row_index, std::size_t offset, Buffer data) {
  if (should_write_tiles(row_index, data.size())) co_return co_await write_tiles(row_index, offset, std::move(data));
  const std::uint64_t old_length = get_row_length(row_index);
  const bool replaces_row = offset == 0 && data.size() >= old_length;
  CO_ASSIGN_OR_RETURN(DirtyRow* const row, co_await load_row(row_index, replaces_row ? 0 : old_length));
  context_.dirty_bytes -= row->buffer.get_memory_bytes();
  if (replaces_row) row->buffer.truncate_data(0);
  row->buffer.write_data(offset, data);
  context_.dirty_bytes += row->buffer.get_memory_bytes();
  row->fragments.record_write({offset, offset + data.size()});
  schedule_save(row->save_time);
  row->is_synced = false;
  row->written_bytes += data.size();
  row->is_overwritten = !replaces_row && (row->is_overwritten || offset != old_length);
  size_ = std::max(size_, row_index * context_.row_bytes + offset + data.size());

  const bool reaches_row_end = offset + data.size() == context_.row_bytes;
  // A writer that keeps a header current in its first row has still finished with the rows behind its last one.
  if (reaches_row_end && (!row->is_overwritten || (row_index > 0 && old_length < context_.row_bytes))) {
    co_await flush_row(row_index);
  }
  if (context_.needs_eviction()) co_await evict_dirty_rows();
  co_return committer_.get_status();
}

std::uint64_t BufferedFileWriter::get_row_length(std::uint64_t row_index) const {
  if (const auto dirty = dirty_rows_.find(row_index); dirty != dirty_rows_.end())
    return dirty->second.buffer.get_size();
  const auto summary = summaries_.find(row_index);
  return summary == summaries_.end() ? 0 : summary->second.length;
}

Task<Result<BufferList>> BufferedFileWriter::read_row(std::uint64_t row_index, std::size_t offset, std::size_t size) {
  CO_RETURN_IF_ERROR(committer_.get_status());
  if (const auto dirty = dirty_rows_.find(row_index); dirty != dirty_rows_.end()) {
    co_return slice_buffers(dirty->second.buffer.get_pieces(), offset, size);
  }
  const std::uint64_t row_offset = row_index * context_.row_bytes;
  if (const PendingRow* pending = committer_.find_row(row_offset)) {
    co_return slice_buffers(pending->encoded.cells, offset, size);
  }
  CO_RETURN_IF_ERROR(co_await committer_.wait_for_fragments(row_offset, row_offset + 1));
  if (!draft_reader_ || draft_reader_commit_count_ != committer_.get_commit_count()) {
    draft_reader_commit_count_ = committer_.get_commit_count();
    draft_reader_ = StoredFileReader::open_draft(read_context_, committer_.get_dataset_path(), committer_.get_path(),
                                                 committer_.get_draft_id());
  }
  co_return co_await draft_reader_->read_range(row_offset + offset, size);
}

Task<Result<BufferedFileWriter::DirtyRow*>> BufferedFileWriter::load_row(std::uint64_t row_index,
                                                                         std::size_t kept_size) {
  auto& eviction_order = context_.dirty_rows;
  if (const auto dirty = dirty_rows_.find(row_index); dirty != dirty_rows_.end()) {
    eviction_order.splice(eviction_order.end(), eviction_order, dirty->second.eviction_position);
    co_return &dirty->second;
  }
  BufferList pieces;
  if (kept_size > 0) {
    CO_ASSIGN_OR_RETURN(pieces, co_await read_row(row_index, 0, kept_size));
  }
  FairBudget::Permit permit;
  if (const ClientOptions& options = context_.site.get_options(); options.shared_budgets != nullptr) {
    permit = co_await options.shared_budgets->writes.acquire_permit(options.credentials.access_key,
                                                                    get_shared_bytes(context_.row_bytes));
  }
  DirtyRow& row = dirty_rows_[row_index];
  row.shared_permit = std::move(permit);
  row.fragments = RowFragments(kept_size, committer_.list_fragment_offsets(row_index * context_.row_bytes, kept_size));
  for (const Buffer& piece : pieces) row.buffer.write_data(row.buffer.get_size(), piece);
  row.eviction_position = eviction_order.insert(eviction_order.end(), {this, row_index});
  context_.dirty_bytes += row.buffer.get_memory_bytes();
  co_return &row;
}

void BufferedFileWriter::erase_dirty_row(DirtyRowMap::iterator row) {
  context_.dirty_bytes -= row->second.buffer.get_memory_bytes();
  context_.dirty_rows.erase(row->second.eviction_position);
  dirty_rows_.erase(row);
}

std::uint64_t BufferedFileWriter::get_shared_bytes(std::uint64_t row_length) const {
  const ErasureCode& code = context_.site.get_code();
  return get_row_memory_bytes(row_length, code.get_data_count(), code.get_parity_count()) + kBookkeepingBytes;
}

// The returned task does not refer to this writer, which may be destroyed while another one waits to evict its row.
Task<Semaphore::Permit> BufferedFileWriter::acquire_row_memory(std::uint64_t row_index) {
  return acquire_encoding_memory(get_row_length(row_index));
}

Task<Semaphore::Permit> BufferedFileWriter::acquire_encoding_memory(std::uint64_t length) {
  const ErasureCode& code = context_.site.get_code();
  const std::uint64_t cell_size = divide_rounding_up(length, code.get_data_count());
  return context_.acquire_pending_memory(cell_size * code.get_total_count() + kBookkeepingBytes,
                                         {std::string(get_beamline_name(committer_.get_dataset_path())), is_staged()});
}

void BufferedFileWriter::submit_row(std::uint64_t row_index, Semaphore::Permit permit) {
  const auto dirty = dirty_rows_.find(row_index);
  if (dirty == dirty_rows_.end()) return;
  auto row = std::make_shared<PendingRow>();
  row->encoded.cells = dirty->second.buffer.get_pieces();
  row->encoded.length = static_cast<std::uint32_t>(dirty->second.buffer.get_size());
  row->file_offset = row_index * context_.row_bytes;
  row->memory_permit = std::move(permit);
  row->shared_permit = std::move(dirty->second.shared_permit);
  row->shared_permit.shrink_to(get_shared_bytes(row->encoded.length));
  record_pending_change(row_index, dirty->second.save_time);
  erase_dirty_row(dirty);
  RowSummary& summary = summaries_[row_index];
  row->unreported_bytes = std::max(row->encoded.length, summary.length) - summary.length;
  summary = {.length = row->encoded.length};
  committer_.add_row(row);
  encoder_.submit_row(std::move(row));
}

void BufferedFileWriter::store_encoded_row(const std::shared_ptr<PendingRow>& row) {
  // It may have been replaced or truncated while it was encoded.
  if (committer_.find_row(row->file_offset) != row.get()) return;
  summaries_.at(row->file_offset / context_.row_bytes).checksum = row->encoded.data_checksum;
  committer_.store_row(row);
}

Task<void> BufferedFileWriter::flush_row(std::uint64_t row_index) {
  co_await committer_.wait_for_window();
  const bool is_large = get_row_length(row_index) >= kMaxCellBytes;
  submit_row(row_index, co_await acquire_row_memory(row_index));
  // The cells are sent while they are in the cache, and other files can run.
  if (is_large) co_await yield_execution();
}

Task<void> BufferedFileWriter::evict_dirty_rows() {
  const auto& eviction_order = context_.dirty_rows;
  // Storing a saved row again would make a version of a staged file without a write, or add a row during a commit.
  const auto drop_oldest_row_if_saved = [&] {
    BufferedFileWriter& writer = *eviction_order.front().writer;
    const auto row = writer.dirty_rows_.find(eviction_order.front().row_index);
    const bool is_saved = row->second.is_synced || (writer.is_staged() && row->second.save_time == kNoDeadline);
    if (is_saved) writer.drop_saved_row(row);
    return is_saved;
  };
  while (context_.needs_eviction()) {
    if (drop_oldest_row_if_saved()) continue;
    const WriteContext::DirtyRowKey evicted_row = eviction_order.front();
    Semaphore::Permit permit = co_await evicted_row.writer->acquire_row_memory(evicted_row.row_index);
    if (!context_.needs_eviction() || drop_oldest_row_if_saved()) continue;
    eviction_order.front().writer->submit_row(eviction_order.front().row_index, std::move(permit));
  }
}

Task<Result<Buffer>> BufferedFileWriter::read_data(std::uint64_t offset, std::size_t size) {
  CO_RETURN_IF_ERROR(check_open());
  const Buffer data = Buffer::allocate_zeroed(std::min(size, size_ - std::min(offset, size_)));
  for (std::size_t position = 0; position < data.size();) {
    const std::uint64_t row_index = (offset + position) / context_.row_bytes;
    const std::size_t begin = (offset + position) % context_.row_bytes;
    const std::size_t end = std::min(context_.row_bytes, begin + data.size() - position);
    if (const std::size_t stored_end = std::min(end, get_row_length(row_index)); begin < stored_end) {
      CO_ASSIGN_OR_RETURN(const BufferList pieces, co_await read_row(row_index, begin, stored_end - begin));
      std::uint8_t* target = data.data() + position;
      for (const Buffer& piece : pieces) target = std::copy_n(piece.data(), piece.size(), target);
    }
    position += end - begin;
  }
  co_return data;
}

Task<Status> BufferedFileWriter::truncate_file(std::uint64_t size) {
  CO_RETURN_IF_ERROR(check_open(size));
  committer_.end_seal();
  const std::uint64_t last_row_index = size / context_.row_bytes;
  if (const std::size_t kept_size = size % context_.row_bytes;
      kept_size > 0 && get_row_length(last_row_index) > kept_size) {
    CO_ASSIGN_OR_RETURN(DirtyRow* const row, co_await load_row(last_row_index, kept_size));
    context_.dirty_bytes -= row->buffer.get_memory_bytes();
    row->buffer.truncate_data(kept_size);
    context_.dirty_bytes += row->buffer.get_memory_bytes();
    row->fragments = RowFragments();
    row->is_synced = false;
    schedule_save(row->save_time);
    committer_.abandon_rows_from(last_row_index * context_.row_bytes);
  }
  const std::uint64_t row_count = divide_rounding_up(size, context_.row_bytes);
  while (!dirty_rows_.empty() && dirty_rows_.rbegin()->first >= row_count)
    erase_dirty_row(std::prev(dirty_rows_.end()));
  summaries_.erase(summaries_.lower_bound(row_count), summaries_.end());
  committer_.abandon_rows_from(size);
  if (size > size_) schedule_save(size_save_time_);
  size_ = size;
  // Extents past the new size must leave the draft now, or they would reappear if the file grew again.
  if (committer_.get_draft_size() > size) {
    const Result<pb::Entry> result = co_await commit_file(committer_.get_draft_kind(), false);
    if (!result.is_ok()) committer_.fail_file(result.get_error());
  }
  co_return committer_.get_status();
}

Status BufferedFileWriter::set_path(std::string path) {
  ASSIGN_OR_RETURN(path, normalize_path(path));
  if (path == "/" || get_entry_dataset(context_.site.get_settings(), path) != committer_.get_dataset_path()) {
    return make_error(ErrorCode::kCrossDataset, "cannot rename {} to {}, which is outside dataset {}",
                      committer_.get_path(), path, committer_.get_dataset_path());
  }
  committer_.set_path(std::move(path));
  return {};
}

Checksum BufferedFileWriter::compute_file_checksum() const {
  Checksum checksum = 0;
  std::uint64_t end_offset = 0;
  for (const auto& [row_index, summary] : summaries_) {
    checksum = extend_checksum_with_zeros(checksum, row_index * context_.row_bytes - end_offset);
    checksum = combine_checksums(checksum, summary.checksum, summary.length);
    end_offset = row_index * context_.row_bytes + summary.length;
  }
  return extend_checksum_with_zeros(checksum, size_ - end_offset);
}

Task<void> BufferedFileWriter::sync_last_row() {
  const std::uint64_t row_index = size_ / context_.row_bytes;
  const std::uint64_t row_offset = row_index * context_.row_bytes;
  auto dirty = dirty_rows_.find(row_index);
  if (!keeps_draft_current_ || dirty == dirty_rows_.end() || dirty->second.is_synced) co_return;
  // A file that is saved only once stays in whole rows. A truncation must replace the row in its own commit.
  if (std::exchange(last_synced_row_index_, row_index) != row_index || dirty->second.fragments.is_empty()) co_return;
  if (!(co_await committer_.wait_for_fragments(row_offset, row_offset + 1)).is_ok()) co_return;
  co_await save_fragments(row_index);
  if (!(co_await committer_.wait_for_fragments(row_offset, row_offset + 1)).is_ok()) co_return;
  // After a failure the row is due again.
  dirty = dirty_rows_.find(row_index);
  if (dirty == dirty_rows_.end() || dirty->second.save_time != kNoDeadline ||
      committer_.has_pending_change(row_offset)) {
    co_return;
  }
  dirty->second.is_synced = true;
  summaries_[row_index] = {.length = static_cast<std::uint32_t>(dirty->second.buffer.get_size()),
                           .checksum = compute_checksum(dirty->second.buffer.get_pieces())};
}

Task<Result<pb::Entry>> BufferedFileWriter::commit_file(pb::DraftKind kind, bool publishes,
                                                        std::uint64_t identical_file_id,
                                                        std::optional<bool> reserves_path, bool claims_path) {
  if (is_staged()) co_return co_await commit_version(publishes);
  CO_RETURN_IF_ERROR(check_open());
  co_await sync_last_row();
  const auto find_unsynced_row = [this] {
    return std::ranges::find_if(dirty_rows_, [](const auto& item) { return !item.second.is_synced; });
  };
  for (auto row = find_unsynced_row(); row != dirty_rows_.end(); row = find_unsynced_row())
    co_await flush_row(row->first);
  co_await encoder_.wait_for_rows();
  // The rows have superseded all fragments except tiles.
  CO_RETURN_IF_ERROR(co_await committer_.wait_for_fragments(0, kMaxFileBytes));
  size_save_time_ = failed_save_time_ = kNoDeadline;
  pb::WriteFile write;
  if (reserves_path) write.set_reserves_path(*reserves_path);
  write.set_claims_path(claims_path);
  write.set_size(size_);
  write.set_draft_kind(kind);
  *write.mutable_attributes() = options_.attributes;
  write.set_creates_parents(options_.creates_parents);
  if (publishes) {
    write.set_publishes(true);
    write.set_checksum(compute_file_checksum());
    write.set_accepts_identical(options_.accepts_identical);
    write.set_identical_file_id(identical_file_id);
    write.set_relocated_file_id(options_.relocated_file_id);
    write.set_relocated_staged_id(options_.relocated_staged_id);
    write.set_inode_number(options_.inode_number);
    write.set_is_incomplete(is_incomplete_);
  }
  co_return co_await committer_.commit_rows(std::move(write));
}

Task<Result<SavedDraft>> BufferedFileWriter::save_draft(pb::DraftKind kind) {
  CO_RETURN_IF_ERROR(co_await commit_file(kind, false));
  committer_.keep_draft(kind);
  co_return SavedDraft{committer_.get_draft_id(), size_, compute_file_checksum()};
}

Task<Status> BufferedFileWriter::set_path_reservation(bool is_reserved) {
  committer_.keep_draft(pb::DRAFT_KIND_ACKNOWLEDGED);
  co_return to_status(co_await commit_file(pb::DRAFT_KIND_ACKNOWLEDGED, false, 0, is_reserved));
}

Task<Status> BufferedFileWriter::set_path_claim(bool is_claimed, pb::DraftKind kind) {
  const std::optional<bool> reserves_path = is_claimed ? std::nullopt : std::optional(false);
  co_return to_status(co_await commit_file(kind, false, 0, reserves_path, is_claimed));
}

void BufferedFileWriter::keep_draft_current(std::function<void()> before_commit) {
  keeps_draft_current_ = true;
  committer_.keep_draft(pb::DRAFT_KIND_ACKNOWLEDGED);
  committer_.set_draft_describer([this, prepare = std::move(before_commit)](pb::WriteFile& write) {
    prepare();
    *write.mutable_attributes() = options_.attributes;
  });
}

void BufferedFileWriter::schedule_save(Deadline& save_time) {
  if (is_staged()) save_time = TimePoint{};  // With the next version.
  if (!keeps_draft_current_ || save_time != kNoDeadline) return;
  save_time = context_.site.get_clock().get_deadline(kSaveDelay);
  if (save_tasks_.get_task_count() == 0) save_tasks_.spawn_task(run_saves());
}

void BufferedFileWriter::record_pending_change(std::uint64_t row_index, Deadline save_time) {
  if (!keeps_draft_current_) return;
  Deadline& time = pending_save_times_.try_emplace(row_index, save_time).first->second;
  time = committer_.has_pending_change(row_index * context_.row_bytes) ? std::min(time, save_time) : save_time;
}

TimePoint BufferedFileWriter::find_oldest_unsaved_time() {
  std::erase_if(pending_save_times_,
                [this](const auto& item) { return !committer_.has_pending_change(item.first * context_.row_bytes); });
  Deadline time = failed_save_time_;
  for (const auto& [row_index, save_time] : pending_save_times_) time = std::min(time, save_time);
  for (const auto& [row_index, row] : dirty_rows_) time = std::min(time, row.save_time);
  return time == kNoDeadline ? kNoDeadline : time - kSaveDelay;
}

// Runs beside the caller's operations, so it keeps no reference to a row while it waits.
Task<void> BufferedFileWriter::run_saves() {
  Clock& clock = context_.site.get_clock();
  while (check_open().is_ok()) {
    if (size_save_time_ <= clock.get_time()) {
      size_save_time_ = kNoDeadline;
      committer_.request_commit(size_);
    }
    Deadline next_time = size_save_time_;
    std::vector<std::uint64_t> due_indexes;
    for (const auto& [row_index, row] : dirty_rows_) {
      next_time = std::min(next_time, row.save_time);
      if (row.save_time <= clock.get_time()) due_indexes.push_back(row_index);
    }
    if (next_time == kNoDeadline) break;
    for (const std::uint64_t row_index : due_indexes) co_await save_fragments(row_index);
    co_await clock.sleep_until(std::max(next_time, clock.get_deadline(kSaveRetryDelay)));
  }
}

Task<void> BufferedFileWriter::save_fragments(std::uint64_t row_index) {
  const std::uint64_t row_offset = row_index * context_.row_bytes;
  auto dirty = dirty_rows_.find(row_index);
  const auto can_save = [&] { return dirty != dirty_rows_.end() && !committer_.has_pending_change(row_offset); };
  if (!can_save()) co_return;
  std::uint64_t expected_bytes = 0;
  for (const RowFragments::Range& range :
       RowFragments(dirty->second.fragments).plan_save(get_row_length(row_index), context_.row_bytes)) {
    expected_bytes += range.get_size();
  }
  Semaphore::Permit permit = co_await acquire_encoding_memory(expected_bytes);
  dirty = dirty_rows_.find(row_index);
  if (!can_save()) co_return;
  DirtyRow& row = dirty->second;
  const Deadline save_time = std::exchange(row.save_time, kNoDeadline);
  record_pending_change(row_index, save_time);
  const BufferList pieces = row.buffer.get_pieces();
  RowList fragments;
  for (const RowFragments::Range& range : row.fragments.plan_save(row.buffer.get_size(), context_.row_bytes)) {
    // The cells must not share memory with the row, which may change while they are sent.
    BufferList copies = slice_buffers(pieces, range.begin, range.get_size());
    for (Buffer& copy : copies) copy = Buffer::copy_from(copy);
    const auto& fragment = fragments.emplace_back(std::make_shared<PendingRow>());
    fragment->encoded = encode_row(context_.site.get_code(), copies);
    fragment->file_offset = row_offset + range.begin;
  }
  if (!fragments.empty()) fragments.front()->memory_permit = std::move(permit);
  committer_.add_fragments(row_offset, std::move(fragments), [this, row_index, save_time](const Error& error) {
    if (is_staged()) return committer_.fail_file(error);
    failed_save_time_ = std::min(failed_save_time_, save_time);
    if (!std::exchange(has_failed_save_, true)) {
      log_warning("the last writes to {} are not yet in its draft, and are sent again: {}", committer_.get_path(),
                  error.message);
    }
    if (const auto failed = dirty_rows_.find(row_index); failed != dirty_rows_.end()) {
      failed->second.fragments = RowFragments();
      schedule_save(failed->second.save_time);
    }
  });
}

Task<Error> BufferedFileWriter::recover_after_finish(Error error) {
  if (!(co_await save_draft(pb::DRAFT_KIND_ACKNOWLEDGED)).is_ok()) co_return error;
  // After a failure, the draft is recovered at the end of its lease.
  static_cast<void>(co_await end_draft_lease(false));
  error.message += fmt::format("; the bytes of {} are kept under .recovered", committer_.get_path());
  co_return error;
}

Task<Result<pb::Entry>> BufferedFileWriter::close_file() {
  Result<pb::Entry> entry = co_await commit_file(committer_.get_draft_kind(), true);
  if (entry.has_error(ErrorCode::kDatasetFinished) && options_.recovers_after_finish &&
      committer_.was_open_at_finish()) {
    co_return co_await recover_after_finish(entry.get_error());
  }
  // Each copy reads from the start of the file.
  const auto read_block = [this, offset = std::uint64_t{0}]() mutable {
    return read_data(std::exchange(offset, offset + context_.row_bytes), context_.row_bytes);
  };
  if (entry.has_error(ErrorCode::kNameNotReleased) && options_.accepts_identical) {
    const std::uint64_t file_id = co_await find_identical_deleted_file(context_.site, committer_.get_path(), size_,
                                                                       compute_file_checksum(), read_block);
    if (file_id != 0) entry = co_await commit_file(committer_.get_draft_kind(), true, file_id);
  }
  if (entry.has_error(ErrorCode::kAlreadyExists) && options_.accepts_identical) {
    entry = co_await confirm_repeated_write(context_.site, committer_.get_path(), size_, compute_file_checksum(),
                                            read_block);
    if (entry.is_ok() && entry->is_lost()) {
      entry = co_await commit_file(committer_.get_draft_kind(), true, entry->sequence());
    } else if (entry.is_ok()) {
      (void)co_await discard_file();  // An unused draft expires by itself.
    }
  }
  if (entry.is_ok()) is_closed_ = true;
  co_return entry;
}

Task<Status> BufferedFileWriter::end_draft_lease(bool keeps_name) {
  while (!dirty_rows_.empty()) erase_dirty_row(dirty_rows_.begin());
  return committer_.end_draft_lease(keeps_name);
}

Task<Status> BufferedFileWriter::discard_file() {
  while (!dirty_rows_.empty()) erase_dirty_row(dirty_rows_.begin());
  return committer_.discard_draft();
}

}  // namespace paldera
