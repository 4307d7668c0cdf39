#include "client/buffered_file_writer.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera {

// The committer has the draft before the shard does, so that its destructor ends a lease of unknown outcome.
Task<Result<pb::Entry>> BufferedFileWriter::open_staged_file(pb::Mutation mutation) {
  if (committer_.get_draft_id() == 0) {
    committer_.adopt_staged_draft(context_.site.get_runtime().random.generate_uint64() | 1);
  }
  const bool awaits_truncation = mutation.open_staged_file().awaits_truncation();
  mutation.set_dataset_path(committer_.get_dataset_path());
  mutation.mutable_open_staged_file()->set_draft_id(committer_.get_draft_id());
  CO_ASSIGN_OR_RETURN(pb::MutationResult result, co_await context_.mutations.submit_mutation(std::move(mutation)));
  CO_RETURN_IF_ERROR(from_proto(result.status()));
  if (awaits_truncation) co_return std::move(*result.mutable_entry());
  if (const Status status = co_await adopt_layout(result.entry()); !status.is_ok()) {
    static_cast<void>(co_await discard_file());  // After a failure the lease expires.
    co_return add_context(status.get_error(), "cannot open " + committer_.get_path());
  }
  co_return std::move(*result.mutable_entry());
}

Task<Status> BufferedFileWriter::adopt_closed_file(ClosedFile file) {
  for (const ClosedFile::Row& row : file.rows) summaries_[row.index] = {.length = row.length, .checksum = row.checksum};
  for (const std::uint64_t offset : file.fragment_offsets) committer_.adopt_fragment(offset);
  const std::uint64_t row_index = file.rows.back().index;
  CO_ASSIGN_OR_RETURN(DirtyRow* const row, co_await load_row(row_index, 0));
  row->buffer.write_data(0, file.last_row);
  context_.dirty_bytes += row->buffer.get_memory_bytes();
  row->fragments = RowFragments(file.last_row.size(),
                                committer_.list_fragment_offsets(row_index * context_.row_bytes, file.last_row.size()));
  co_return Status{};
}

void BufferedFileWriter::cache_closed_file(const pb::Entry& entry, Buffer last_row) {
  const std::set<std::uint64_t>& offsets = committer_.get_fragment_offsets();
  ClosedFile file{.dataset_path = committer_.get_dataset_path(),
                  .staged_id = entry.staged().staged_id(),
                  .version = entry.staged().version(),
                  .checksum = entry.checksum(),
                  .fragment_offsets = {offsets.begin(), offsets.end()},
                  .last_row = std::move(last_row)};
  for (const auto& [index, summary] : summaries_) file.rows.push_back({index, summary.length, summary.checksum});
  context_.closed_files.add_file(std::move(file));
}

Task<Status> BufferedFileWriter::adopt_layout(const pb::Entry& entry) {
  size_ = entry.size();
  committer_.adopt_size(size_);
  is_reopened_ = size_ > 0;
  if (auto file = context_.closed_files.take_file(committer_.get_dataset_path(), entry)) {
    co_return co_await adopt_closed_file(*std::move(file));
  }
  pb::GetLayout::Request request;
  request.set_dataset_path(committer_.get_dataset_path());
  request.mutable_staged()->set_staged_id(entry.staged().staged_id());
  request.mutable_staged()->set_version(entry.staged().version());
  while (request.offset() < size_) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await context_.site.call_dataset<pb::GetLayout>(request.dataset_path(), request));
    for (const pb::Extent& extent : page.layout().extents()) {
      RowSummary& summary = summaries_[extent.file_offset() / context_.row_bytes];
      if (extent.file_offset() % context_.row_bytes != summary.length ||
          summary.length + extent.length() > context_.row_bytes) {
        co_return make_error(ErrorCode::kInvalidArgument, "the extent at offset {} does not continue its row",
                             extent.file_offset());
      }
      if (summary.length > 0) committer_.adopt_fragment(extent.file_offset());
      summary.checksum = combine_checksums(summary.checksum, extent.data_checksum(), extent.length());
      summary.length += extent.length();
    }
    // Until the first commit, the draft has the bytes of this version. An append reads its last row.
    auto reader =
        StoredFileReader::open_file(read_context_, request.dataset_path(), entry, page.layout(), request.offset());
    reader->set_part_of_write();
    draft_reader_ = std::move(reader);
    request.set_offset(std::max(page.layout().end_offset(), request.offset() + 1));
  }
  if (compute_file_checksum() == entry.checksum()) co_return Status{};
  co_return make_error(ErrorCode::kChecksumMismatch, "the layout is incomplete: it has the checksum {}; expected {}",
                       format_checksum(compute_file_checksum()), format_checksum(entry.checksum()));
}

void BufferedFileWriter::drop_saved_row(DirtyRowMap::iterator row) {
  const RowBuffer& buffer = row->second.buffer;
  summaries_[row->first] = {.length = static_cast<std::uint32_t>(buffer.get_size()),
                            .checksum = compute_checksum(buffer.get_pieces())};
  erase_dirty_row(row);
}

Task<void> BufferedFileWriter::store_unsaved_changes(bool closes_file) {
  std::vector<std::uint64_t> row_indexes;
  for (const auto& [row_index, row] : dirty_rows_) {
    if (row.save_time != kNoDeadline) row_indexes.push_back(row_index);
  }
  for (const std::uint64_t row_index : row_indexes) {
    const auto dirty = dirty_rows_.find(row_index);
    if (dirty == dirty_rows_.end()) continue;  // Another file has evicted it.
    const bool is_whole = (closes_file && dirty->second.fragments.is_empty()) ||
                          committer_.has_pending_change(row_index * context_.row_bytes);
    co_await (is_whole ? flush_row(row_index) : save_fragments(row_index));
  }
}

Task<Result<pb::Entry>> BufferedFileWriter::commit_version(bool closes_file) {
  CO_RETURN_IF_ERROR(check_open());
  // A file that has been reopened is likely to be again. The copy does not keep the caller's larger buffers.
  std::optional<Buffer> last_row;
  if (const auto row = dirty_rows_.find((size_ - 1) / context_.row_bytes);
      closes_file && is_reopened_ && row != dirty_rows_.end()) {
    last_row = Buffer::copy_from(concatenate_buffers(row->second.buffer.get_pieces()));
  }
  co_await store_unsaved_changes(closes_file);
  pb::WriteFile write;
  write.set_size(size_);
  write.set_draft_kind(pb::DRAFT_KIND_STAGED);
  write.set_advances_version(true);
  *write.mutable_attributes() = options_.attributes;
  if (closes_file) {
    co_await encoder_.wait_for_rows();
    while (!dirty_rows_.empty()) drop_saved_row(dirty_rows_.begin());
    write.set_publishes(true);
    write.set_checksum(compute_file_checksum());
  }
  Result<pb::Entry> entry = co_await committer_.commit_rows(std::move(write));
  draft_reader_.reset();  // Its lease may keep a replaced version.
  if (entry.is_ok() && last_row) cache_closed_file(*entry, *std::move(last_row));
  if (entry.has_error(ErrorCode::kExpired)) {
    co_return make_error(ErrorCode::kExpired,
                         "{} can no longer be written: its lease has ended, or its dataset was aborted",
                         committer_.get_path());
  }
  co_return entry;
}

}  // namespace paldera
