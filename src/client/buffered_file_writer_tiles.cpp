#include "client/buffered_file_writer.h"

namespace paldera {
namespace {

// A file may keep a header and an index in memory before its overwrites count as scattered.
constexpr std::ptrdiff_t kMaxSparseRowCount = 4;

}  // namespace

std::vector<std::uint64_t> BufferedFileWriter::list_sparse_rows() const {
  std::vector<std::uint64_t> row_indexes;
  for (const auto& [row_index, row] : dirty_rows_) {
    if (row.is_overwritten && row.written_bytes <= context_.row_bytes / 4) row_indexes.push_back(row_index);
  }
  return row_indexes;
}

bool BufferedFileWriter::should_write_tiles(std::uint64_t row_index, std::size_t size) const {
  if (size_ <= context_.max_dirty_bytes || size > context_.row_bytes / 4 || dirty_rows_.contains(row_index) ||
      get_row_length(row_index) != context_.row_bytes ||
      committer_.find_row(row_index * context_.row_bytes) != nullptr || tile_history_.is_row_busy(row_index)) {
    return false;
  }
  if (!tile_history_.is_empty()) return true;
  // A small budget evicts sparse rows before there are that many.
  const auto capacity = static_cast<std::ptrdiff_t>(context_.max_dirty_bytes / context_.row_bytes);
  return std::ssize(list_sparse_rows()) >= std::min(kMaxSparseRowCount, capacity - 1);
}

Task<Status> BufferedFileWriter::write_tiles(std::uint64_t row_index, std::size_t offset, Buffer data) {
  // The first scattered overwrites loaded these rows, whose further changes would be saved in large fragments.
  if (tile_history_.is_empty()) {
    for (const std::uint64_t sparse_index : list_sparse_rows()) co_await flush_row(sparse_index);
  }
  tile_history_.record_write(row_index);
  const std::size_t row_bytes = context_.row_bytes;
  const std::size_t tile_bytes = get_tile_bytes(row_bytes, context_.site.get_code().get_total_count());
  const bool is_tiled = summaries_.at(row_index).is_tiled;
  const std::size_t begin = is_tiled ? round_down(offset, tile_bytes) : 0;
  const std::size_t end = is_tiled ? std::min(round_up(offset + data.size(), tile_bytes), row_bytes) : row_bytes;
  CO_ASSIGN_OR_RETURN(const BufferList pieces, co_await read_row(row_index, begin, end - begin));
  Semaphore::Permit permit = co_await acquire_encoding_memory(end - begin);
  CO_RETURN_IF_ERROR(committer_.get_status());

  RowBuffer bytes;
  for (const Buffer& piece : pieces) bytes.write_data(bytes.get_size(), piece);
  bytes.write_data(offset - begin, data);
  const BufferList changed_pieces = bytes.get_pieces();
  RowList tiles;
  for (std::size_t tile_offset = begin; tile_offset < end; tile_offset += tile_bytes) {
    const auto& tile = tiles.emplace_back(std::make_shared<PendingRow>());
    tile->encoded =
        encode_row(context_.site.get_code(), slice_buffers(changed_pieces, tile_offset - begin, tile_bytes));
    tile->file_offset = row_index * row_bytes + tile_offset;
  }
  tiles.front()->memory_permit = std::move(permit);

  // A CRC is linear, so the row's changes by the difference of the written range's, shifted past the bytes after it.
  const Checksum difference =
      compute_checksum(slice_buffers(pieces, offset - begin, data.size())) ^ compute_checksum(data);
  RowSummary& summary = summaries_.at(row_index);
  summary.checksum ^= combine_checksums(difference, 0, row_bytes - offset - data.size());
  summary.is_tiled = true;
  record_pending_change(row_index, context_.site.get_clock().get_deadline(kSaveDelay));
  committer_.add_fragments(row_index * row_bytes, std::move(tiles),
                           [this](const Error& error) { committer_.fail_file(error); });
  co_return Status{};
}

}  // namespace paldera
