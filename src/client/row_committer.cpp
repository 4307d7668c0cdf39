#include "client/row_committer.h"

#include "base/format_version.h"
#include "base/path.h"
#include "base/scope_exit.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/private_mode.h"

namespace paldera {
namespace {

constexpr std::size_t kMinWindowRowCount = 24;
// Stored rows go into the draft once there are this many, or the oldest has waited this long.
constexpr std::size_t kCommitRowCount = 8;
constexpr Duration kCommitDelay = 100ms;
// With the widest code, this many extents stay below the size limit of a mutation.
constexpr std::size_t kMaxCommitRowCount = 48;
// One commit follows this many renames of the file's directory, and then fails with kExpired.
constexpr int kMaxMoveCount = 64;

bool is_name_binding(const pb::WriteFile& write) { return write.publishes() || write.reserves_path(); }

}  // namespace

pb::Extent make_extent(const PendingRow& row) {
  pb::Extent extent;
  extent.set_file_offset(row.file_offset);
  extent.set_length(row.encoded.length);
  extent.set_segment_id(row.segment->get_segment_id());
  extent.set_chunk_offset(row.chunk_offset);
  extent.set_cell_size(static_cast<std::uint32_t>(row.encoded.get_cell_size()));
  extent.mutable_cell_checksums()->Add(row.encoded.cell_checksums.begin(), row.encoded.cell_checksums.end());
  extent.set_data_checksum(row.encoded.data_checksum);
  return extent;
}

void rewrite_sealed_rows(RowStore& store, const std::string& dataset_path, const RowList& rows,
                         const pb::MutationResult& result) {
  const Error error = from_proto(result.status()).get_error();
  const auto& sealed_ids = result.sealed_segment_ids();
  for (const std::shared_ptr<PendingRow>& row : rows) {
    if (!sealed_ids.empty() && std::ranges::count(sealed_ids, row->segment->get_segment_id()) == 0) continue;
    store.rewrite_row(dataset_path, row, error);
  }
}

RowCommitter::RowCommitter(WriteContext& context, std::string path, std::function<void(std::uint64_t)> on_progress)
    : context_(context),
      open_file_position_(context.open_files.insert(context.open_files.end(), this)),
      path_(std::move(path)),
      dataset_path_(get_entry_dataset(context.site.get_settings(), path_)),
      activity_(context.activity_reporter.track_dataset(dataset_path_)),
      on_progress_(std::move(on_progress)),
      open_time_(context.site.get_clock().get_time()) {}

RowCommitter::~RowCommitter() {
  context_.open_files.erase(open_file_position_);
  if (draft_id_ != 0 && !keeps_draft_) context_.mutations.post_mutation(make_discard());
  forget_draft();
}

void RowCommitter::set_directory(pb::EntryIdentity directory) {
  if (directory.sequence() == directory_.sequence() && directory.creation_unix_ns() == directory_.creation_unix_ns()) {
    return;
  }
  directory_ = std::move(directory);
  moved_directory_path_.clear();
  is_directory_removed_ = false;
}

void RowCommitter::add_row(std::shared_ptr<PendingRow> row) {
  if (!status_.is_ok()) return;
  row->on_change = [this](PendingRow& changed_row) { handle_row_change(changed_row); };
  row->continues_file = has_stored_row_;
  fragments_.erase(row->file_offset);
  std::shared_ptr<PendingRow>& slot = rows_[row->file_offset];
  if (slot) row->unreported_bytes += std::exchange(slot->unreported_bytes, 0);
  slot = std::move(row);
  start_commits();
}

void RowCommitter::add_fragments(std::uint64_t row_offset, RowList fragments,
                                 std::function<void(const Error&)> on_failure) {
  if (!status_.is_ok() || fragments.empty()) return;
  for (const std::shared_ptr<PendingRow>& fragment : fragments) {
    fragment->continues_file = true;
    fragment->on_change = [this, row_offset, on_failure](PendingRow& changed) {
      rows_changed_.notify_all();
      if (!changed.status.is_ok() && fragments_.erase(row_offset) > 0) on_failure(changed.status.get_error());
    };
    context_.row_store.store_row(dataset_path_, fragment);
  }
  fragments_[row_offset] = std::move(fragments);
  start_commits();
}

Task<Status> RowCommitter::wait_for_fragments(std::uint64_t begin_offset, std::uint64_t end_offset) {
  const ScopeExit reset([this] { has_fragment_waiter_ = false; });
  while (fragments_.lower_bound(begin_offset) != fragments_.lower_bound(end_offset)) {
    has_fragment_waiter_ = true;
    rows_changed_.notify_all();
    co_await commit_ended_.wait();
  }
  co_return status_;
}

const PendingRow* RowCommitter::find_row(std::uint64_t file_offset) const {
  const auto found = rows_.find(file_offset);
  return found == rows_.end() ? nullptr : found->second.get();
}

void RowCommitter::abandon_rows_from(std::uint64_t file_offset) {
  rows_.erase(rows_.lower_bound(file_offset), rows_.end());
  fragments_.erase(fragments_.lower_bound(file_offset), fragments_.end());
  requested_size_ = std::min(requested_size_, file_offset);
  rows_changed_.notify_all();
}

Task<void> RowCommitter::wait_for_window() {
  // The open files divide the memory for pending rows, so a file that is alone can use all of it.
  while (rows_.size() >= kMinWindowRowCount &&
         rows_.size() * context_.row_bytes >= context_.get_max_pending_bytes() / context_.open_files.size()) {
    co_await commit_ended_.wait();
  }
}

void RowCommitter::handle_row_change(PendingRow& row) {
  rows_changed_.notify_all();
  if (!row.status.is_ok()) return fail_file(row.status.get_error());
  has_stored_row_ = true;
  activity_->record_progress(context_.site.get_clock().get_time());
  const std::uint64_t size_bytes =
      row.is_stored() ? row.unreported_bytes : std::min(row.unreported_bytes, row.stored_part_bytes);
  row.unreported_bytes -= size_bytes;
  if (on_progress_ && size_bytes > 0) on_progress_(size_bytes);
}

void RowCommitter::fail_file(const Error& error) {
  if (status_.is_ok()) status_ = add_context(error, "cannot write " + path_);
  abandon_rows_from(0);
  commit_ended_.notify_all();
}

Task<Result<pb::Entry>> RowCommitter::commit_rows(pb::WriteFile write) {
  // The request of a cancelled call may still be running.
  while (request_) co_await commit_ended_.wait();
  CO_RETURN_IF_ERROR(status_);
  const Promise<Result<pb::Entry>> result;
  const bool publishes = write.publishes();
  const TimePoint start_time = context_.site.get_clock().get_time();
  request_ = Request{std::move(write), result};
  start_commits();
  rows_changed_.notify_all();
  Result<pb::Entry> entry = co_await result.take_value();
  if (publishes && entry.is_ok()) activity_->record_close(context_.site.get_clock().get_time() - start_time);
  co_return entry;
}

void RowCommitter::request_draft() {
  if (commit_count_ == 0 && !has_draft_) request_commit(0);
}

void RowCommitter::request_commit(std::uint64_t size) {
  if (!status_.is_ok()) return;
  requested_size_ = std::max(requested_size_, size);
  needs_draft_ = true;
  start_commits();
  rows_changed_.notify_all();
}

void RowCommitter::start_commits() {
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(run_commits());
}

RowList RowCommitter::list_stored_rows() const {
  RowList rows;
  for (const auto& [row_offset, fragments] : fragments_) {
    // The fragments of one row are not divided, and are fewer in a wide code (row_tiles.h).
    if ((request_ && !commits_fragments_with_request()) ||
        (!rows.empty() && rows.size() + fragments.size() > kMaxCommitRowCount))
      break;
    if (std::ranges::all_of(fragments, &PendingRow::is_stored)) std::ranges::copy(fragments, std::back_inserter(rows));
  }
  for (const auto& [file_offset, row] : rows_) {
    if (row->is_stored() && rows.size() < kMaxCommitRowCount) rows.push_back(row);
  }
  return rows;
}

std::size_t RowCommitter::count_request_rows() const {
  std::size_t row_count = rows_.size();
  if (!commits_fragments_with_request()) return row_count;
  for (const auto& [row_offset, fragments] : fragments_) row_count += fragments.size();
  return row_count;
}

Deadline RowCommitter::get_commit_time(const RowList& stored_rows) const {
  const SharedBudgets* const shared = context_.site.get_options().shared_budgets;
  const bool is_memory_low = context_.pending_memory.get_available_count() < 2 * context_.row_bytes ||
                             (shared != nullptr && shared->writes.has_waiters());
  const bool is_due = stored_rows.size() >= kCommitRowCount || has_fragment_waiter_ || (is_memory_low && !request_);
  Deadline time = needs_draft_ || requested_size_ > draft_size_ ? TimePoint::min() : kNoDeadline;
  for (const auto& row : stored_rows) time = std::min(time, row->store_time + (is_due ? 0ms : kCommitDelay));
  return time;
}

Task<void> RowCommitter::run_commits() {
  Clock& clock = context_.site.get_clock();
  activity_->begin_wait(clock.get_time());
  const ScopeExit end_wait([&] { activity_->end_wait(clock.get_time()); });
  while (status_.is_ok() &&
         (request_ || needs_draft_ || requested_size_ > draft_size_ || !rows_.empty() || !fragments_.empty())) {
    RowList rows = list_stored_rows();
    if (request_ && rows.size() == count_request_rows()) {
      if (auto result = co_await send_commit(request_->write, std::move(rows))) {
        std::exchange(request_, std::nullopt)->result.set_value(std::move(*result));
      }
    } else if (const Deadline commit_time = get_commit_time(rows); commit_time > clock.get_time()) {
      rows.clear();
      co_await clock.wait_for_notification(rows_changed_, commit_time);
      continue;
    } else {
      pb::WriteFile write;
      write.set_draft_kind(draft_kind_);
      write.set_size(std::max(draft_size_, requested_size_));
      for (const auto& row : rows) write.set_size(std::max(write.size(), row->file_offset + row->encoded.length));
      if (describe_draft_) describe_draft_(write);
      auto result = co_await send_commit(write, rows);
      // The writer can still overwrite or truncate lost rows, so only its own commits report them. The site does not
      // check a commit of this kind, which leaves the kind of the draft as it is.
      if (result && result->has_error(ErrorCode::kDataLoss) && draft_kind_ == pb::DRAFT_KIND_ACKNOWLEDGED &&
          status_.is_ok()) {
        write.set_draft_kind(pb::DRAFT_KIND_UPLOAD);
        result = co_await send_commit(std::move(write), std::move(rows));
      }
      if (result && !result->is_ok()) fail_file(result->get_error());
    }
    commit_ended_.notify_all();
  }
  if (request_) std::exchange(request_, std::nullopt)->result.set_value(status_.get_error());
  commit_ended_.notify_all();
}

std::vector<std::uint64_t> RowCommitter::list_replaced_fragments(const PendingRow& row) const {
  return {fragment_offsets_.upper_bound(row.file_offset),
          fragment_offsets_.lower_bound(row.file_offset + row.encoded.length)};
}

void RowCommitter::record_committed_rows(const RowList& rows, std::uint64_t size) {
  for (const std::shared_ptr<PendingRow>& row : rows) {
    for (const std::uint64_t offset : list_replaced_fragments(*row)) fragment_offsets_.erase(offset);
    const std::uint64_t row_offset = row->file_offset / context_.row_bytes * context_.row_bytes;
    if (row->file_offset != row_offset) fragment_offsets_.insert(row->file_offset);
    if (find_row(row->file_offset) == row.get()) rows_.erase(row->file_offset);
    const auto pending = fragments_.find(row_offset);
    if (pending != fragments_.end() && pending->second.back() == row) fragments_.erase(pending);
  }
  fragment_offsets_.erase(fragment_offsets_.lower_bound(size), fragment_offsets_.end());
}

pb::Mutation RowCommitter::make_commit(pb::WriteFile write, const RowList& rows) {
  write.set_path(moved_directory_path_.empty() ? path_ : join_path(moved_directory_path_, get_base_name(path_)));
  if (!has_draft_) write.set_open_duration_ns((context_.site.get_clock().get_time() - open_time_).count());
  for (const std::shared_ptr<PendingRow>& row : rows) {
    // An extent of length 0 removes the stored one. Of two extents with one offset, the later applies.
    for (const std::uint64_t offset : list_replaced_fragments(*row)) write.add_extents()->set_file_offset(offset);
  }
  for (const std::shared_ptr<PendingRow>& row : rows) *write.add_extents() = make_extent(*row);
  if (!write.publishes()) {
    if (draft_id_ == 0) {
      draft_id_ = context_.site.get_runtime().random.generate_uint64() | 1;
      context_.leased_drafts[context_.site.get_shard_id(dataset_path_)].insert(draft_id_);
    }
    write.set_creates_draft(!has_draft_);
    draft_size_ = std::max(draft_size_, write.size());
  }
  if (has_draft_ || !write.publishes()) write.set_draft_id(draft_id_);
  if (is_sealing_ || write.publishes()) write.set_sealing_mount_id(sealing_mount_id_);
  write.set_min_change_count(draft_change_count_);
  if (is_restricted_to_owner_) restrict_to_owner(*write.mutable_attributes());
  pb::Mutation mutation;
  mutation.set_dataset_path(dataset_path_);
  const bool binds_name = is_name_binding(write);
  if (binds_name && guards_ancestors()) {
    pb::ExpectedEntry& expected = *mutation.add_expected_entries();
    expected.set_path(dataset_path_);
    expected.mutable_identity()->set_sequence(ancestor_ids_.front());
  }
  if (binds_name && expects_directory()) {
    pb::ExpectedEntry& expected = *mutation.add_expected_entries();
    expected.set_path(std::string(get_parent_path(write.path())));
    *expected.mutable_identity() = directory_;
  }
  // A directory that has only moved still protects the file.
  if (binds_name && moved_directory_path_.empty()) {
    write.mutable_ancestor_ids()->Assign(ancestor_ids_.begin(), ancestor_ids_.end());
  }
  *mutation.mutable_write_file() = std::move(write);
  return mutation;
}

Task<Status> RowCommitter::follow_directory() {
  pb::GetLayout::Request request;
  request.set_dataset_path(dataset_path_);
  request.set_directory_id(directory_.sequence());
  const auto response = co_await context_.site.call_dataset<pb::GetLayout>(dataset_path_, request);
  if (!response.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(response);
  is_directory_removed_ = !response.is_ok() || response->entry().creation_unix_ns() != directory_.creation_unix_ns();
  moved_directory_path_ = is_directory_removed_ ? "" : response->entry().path();
  if (is_directory_removed_ && guards_ancestors()) restrict_file();
  co_return Status{};
}

bool RowCommitter::guards_ancestors() const {
  return !ancestor_ids_.empty() && !is_restricted_to_owner_ &&
         !has_ancestor_ids(context_.site.get_view().get_format_version());
}

void RowCommitter::restrict_file() {
  if (!std::exchange(is_restricted_to_owner_, true) && on_restriction_) on_restriction_();
}

Task<std::optional<Result<pb::Entry>>> RowCommitter::send_commit(pb::WriteFile write, RowList rows) {
  const bool publishes = write.publishes();
  const std::uint64_t size = write.size();
  const bool expects_root = guards_ancestors();
  CallerCheck check_caller = publishes ? check_caller_ : CallerCheck{};
  auto result =
      co_await context_.mutations.submit_mutation(make_commit(std::move(write), rows), std::move(check_caller));
  if (!result.is_ok()) {
    fail_file(result.get_error());
    co_return status_.get_error();
  }
  const Status outcome = from_proto(result->status());
  if (outcome.has_error(ErrorCode::kSealed) && !rows.empty()) {
    rewrite_sealed_rows(context_.row_store, dataset_path_, rows, *result);
    co_return std::nullopt;
  }
  if (result->has_unexpected_entry_index() && result->unexpected_entry_index() == 0 && expects_root) {
    restrict_file();
    co_return std::nullopt;
  }
  if (result->has_unexpected_entry_index() && directory_.sequence() != 0 && ++directory_move_count_ <= kMaxMoveCount) {
    CO_RETURN_IF_ERROR(co_await follow_directory());
    co_return std::nullopt;
  }
  directory_move_count_ = 0;
  if (outcome.is_ok() && result->is_restricted_to_owner()) restrict_file();
  if (result->has_finished_duration_ns()) {
    was_open_at_finish_ = context_.site.get_clock().get_time() - open_time_ >= Duration(result->finished_duration_ns());
  }
  CO_RETURN_IF_ERROR(outcome);
  record_committed_rows(rows, size);
  activity_->record_progress(context_.site.get_clock().get_time());
  ++commit_count_;
  draft_change_count_ = result->draft_change_count();
  needs_draft_ = false;
  has_draft_ = true;
  draft_size_ = size;
  if (publishes) forget_draft();
  co_return std::move(*result->mutable_entry());
}

void RowCommitter::keep_draft(pb::DraftKind kind) {
  keeps_draft_ = true;
  draft_kind_ = kind;
}

Task<Status> RowCommitter::discard_draft() {
  fail_file({ErrorCode::kInvalidArgument, "the file was discarded"});
  co_await tasks_.join_tasks();
  if (draft_id_ == 0) co_return Status{};
  CO_ASSIGN_OR_RETURN(const pb::MutationResult result, co_await context_.mutations.submit_mutation(make_discard()));
  const Status outcome = from_proto(result.status());
  forget_draft();
  co_return outcome.has_error(ErrorCode::kExpired) ? Status{} : outcome;
}

void RowCommitter::begin_seal(DraftSeal seal) {
  is_sealing_ = true;
  sealing_mount_id_ = seal.mount_id;
  context_.open_draft_reporter.add_draft(context_.site.get_shard_id(dataset_path_), draft_id_, std::move(seal));
}

Task<Status> RowCommitter::end_draft_lease(bool keeps_name) {
  fail_file({ErrorCode::kInvalidArgument, "the lease of the file's draft was ended"});
  co_await tasks_.join_tasks();
  if (draft_id_ == 0) co_return Status{};
  pb::RenewDrafts::Request request;
  request.add_draft_ids(draft_id_);
  request.set_ends_leases(true);
  request.set_keeps_names(keeps_name);
  forget_draft();
  co_return to_status(co_await context_.site.call_dataset<pb::RenewDrafts>(dataset_path_, request));
}

pb::Mutation RowCommitter::make_discard() const {
  pb::Mutation mutation;
  mutation.set_dataset_path(dataset_path_);
  mutation.mutable_discard_draft()->set_draft_id(draft_id_);
  return mutation;
}

void RowCommitter::forget_draft() {
  if (draft_id_ != 0) {
    const std::uint32_t shard_id = context_.site.get_shard_id(dataset_path_);
    context_.leased_drafts[shard_id].erase(draft_id_);
    context_.open_draft_reporter.remove_draft(shard_id, draft_id_);
  }
  draft_id_ = 0;
  has_draft_ = false;
}

}  // namespace paldera
