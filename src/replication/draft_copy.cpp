#include "replication/draft_copy.h"

namespace paldera {
namespace {

Task<Status> read_block(FileReader& reader, DataRange range, BufferList& buffers, std::optional<Duration>& disk_wait) {
  CO_ASSIGN_OR_RETURN(buffers, co_await reader.read_range(range.offset, range.size));
  disk_wait = std::max(disk_wait, reader.get_last_disk_wait());
  co_return Status{};
}

}  // namespace

Task<Result<PieceData>> read_piece_data(FileReader& reader, std::uint64_t offset, std::uint64_t size) {
  CO_ASSIGN_OR_RETURN(const std::vector<DataRange> ranges, co_await reader.list_data_ranges(offset, size));
  PieceData data{.size = size};
  std::vector<Task<Status>> reads;
  for (const DataRange& range : ranges) {
    reads.push_back(read_block(reader, range, data.blocks[range.offset - offset], data.disk_wait));
  }
  for (const Status& status : co_await wait_for_all(std::move(reads))) CO_RETURN_IF_ERROR(status);
  co_return data;
}

Task<Result<SavedDraft>> write_draft(Client& local_client, std::string path, AsyncQueue<FilePiece>& pieces) {
  std::unique_ptr<FileWriter> writer;
  for (std::uint64_t size = 0;;) {
    const FilePiece piece = co_await pieces.pop();
    CO_ASSIGN_OR_RETURN(PieceData data, co_await piece.data.take_value());
    if (!writer) {
      CO_ASSIGN_OR_RETURN(writer, co_await local_client.create_file(path, {}));
    }
    for (auto& [block_offset, buffers] : data.blocks) {
      for (std::uint64_t offset = size + block_offset; Buffer & buffer : buffers) {
        const std::uint64_t buffer_offset = std::exchange(offset, offset + buffer.size());
        CO_RETURN_IF_ERROR(co_await writer->write_data(buffer_offset, std::move(buffer)));
      }
    }
    size += data.size;
    if (!piece.is_last) continue;
    if (writer->get_size() < size) CO_RETURN_IF_ERROR(co_await writer->truncate_file(size));
    // The last piece keeps its share of the budget until it is durable.
    co_return co_await writer->save_draft(pb::DRAFT_KIND_UPLOAD);
  }
}

Status check_copy_checksum(Checksum checksum, const pb::Entry& entry) {
  if (checksum == entry.checksum()) return {};
  return make_error(ErrorCode::kChecksumMismatch, "the copy has checksum {}, expected {}", format_checksum(checksum),
                    format_checksum(entry.checksum()));
}

}  // namespace paldera
