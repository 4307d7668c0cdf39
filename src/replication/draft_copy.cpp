#include "replication/draft_copy.h"

namespace paldera {

Task<Result<SavedDraft>> write_draft(Client& local_client, std::string path, AsyncQueue<FilePiece>& pieces) {
  std::unique_ptr<FileWriter> writer;
  while (true) {
    const FilePiece piece = co_await pieces.pop();
    CO_ASSIGN_OR_RETURN(BufferList buffers, co_await piece.data.take_value());
    if (!writer) {
      CO_ASSIGN_OR_RETURN(writer, co_await local_client.create_file(path, {}));
    }
    for (Buffer& buffer : buffers) CO_RETURN_IF_ERROR(co_await writer->append_data(std::move(buffer)));
    if (!piece.is_last) continue;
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
