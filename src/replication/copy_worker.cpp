#include "replication/copy_worker.h"

#include "client/row_size.h"
#include "replication/draft_copy.h"
#include "replication/source_file.h"

namespace paldera {
namespace {

std::uint64_t get_copy_size(const pb::CopyFiles::File& file) {
  return file.part_size() != 0 ? file.part_size() : file.entry().size();
}

// The caller repeats a failed copy itself, and reports its own error.
class BatchCopy {
 public:
  BatchCopy(Client& local_client, Client& peer_client, pb::CopyFiles::Request request)
      : local_client_(local_client), peer_client_(peer_client), request_(std::move(request)) {
    take_segment_locations(*request_.mutable_segments(), segments_);
  }

  Task<pb::CopyFiles::Response> copy_files() {
    pb::CopyFiles::Response response;
    std::vector<Task<Status>> copies;
    for (pb::CopyFiles::File& file : *request_.mutable_files())
      copies.push_back(copy_file(file, *response.add_outcomes()));
    co_await wait_for_all(std::move(copies));
    if (!row_files_.empty()) std::ignore = co_await store_row_files();
    if (read_end_time_) response.set_write_time_ns((clock_.get_time() - *read_end_time_).count());
    co_return response;
  }

 private:
  // A file of one row, which needs no draft of its own.
  struct RowFile {
    const pb::Entry& entry;
    pb::CopyFiles::Outcome& outcome;
    BufferList data;
  };

  Task<Status> copy_file(pb::CopyFiles::File& file, pb::CopyFiles::Outcome& outcome) {
    attach_segment_locations(segments_, *file.mutable_layout());
    const auto reader =
        peer_client_.open_file_with_layout(request_.dataset_path(), file.entry(), std::move(*file.mutable_layout()));
    CO_ASSIGN_OR_RETURN(PieceData data, co_await read_piece_data(*reader, file.part_offset(), get_copy_size(file)));
    read_end_time_ = clock_.get_time();
    if (data.disk_wait) outcome.set_disk_wait_ns(data.disk_wait->count());
    const bool is_whole_file = file.part_size() == 0;
    if (request_.accepts_extents() && is_whole_file && !data.has_holes() &&
        file.entry().size() <= get_full_row_size(local_client_.get_settings())) {
      row_files_.emplace(file.entry().sequence(), RowFile{file.entry(), outcome, std::move(data.blocks[0])});
      co_return Status{};
    }
    FilePiece piece;
    piece.data.set_value(std::move(data));
    AsyncQueue<FilePiece> pieces;
    pieces.push(std::move(piece));
    CO_ASSIGN_OR_RETURN(const SavedDraft draft, co_await write_draft(local_client_, file.entry().path(), pieces));
    if (is_whole_file) CO_RETURN_IF_ERROR(check_copy_checksum(draft.checksum, file.entry()));
    outcome.set_draft_id(draft.draft_id);
    outcome.set_part_checksum(draft.checksum);
    co_return Status{};
  }

  Task<Status> store_row_files() {
    std::vector<BufferList> rows;
    for (auto& [sequence, file] : row_files_) rows.push_back(std::move(file.data));
    CO_ASSIGN_OR_RETURN(ReservedRows stored,
                        co_await local_client_.reserve_rows(request_.dataset_path(), std::move(rows)));
    for (std::size_t index = 0; const auto& [sequence, file] : row_files_) {
      CO_RETURN_IF_ERROR(check_copy_checksum(stored.extents[index++].data_checksum(), file.entry));
    }
    for (std::size_t index = 0; const auto& [sequence, file] : row_files_) {
      *file.outcome.add_extents() = std::move(stored.extents[index++]);
    }
    // The file that is published last ends the reservation.
    row_files_.rbegin()->second.outcome.set_draft_id(stored.draft_id);
    co_return Status{};
  }

  Client& local_client_;
  Client& peer_client_;
  Clock& clock_ = local_client_.get_runtime().clock;
  pb::CopyFiles::Request request_;
  std::optional<TimePoint> read_end_time_;  // The latest.
  SegmentLocations segments_;
  std::map<std::uint64_t, RowFile> row_files_;  // By sequence number.
};

}  // namespace

CopyWorker::CopyWorker(Clock& clock, RpcServer& rpc_server, SiteClients& clients) : clients_(clients) {
  rpc_server.register_method<pb::CopyFiles>(
      Access::kServer, [this, &clock = clock](CallContext& call, pb::CopyFiles::Request request) {
        return run_with_deadline(clock, call.deadline, copy_files(std::move(request)));
      });
}

Task<Result<pb::CopyFiles::Response>> CopyWorker::copy_files(pb::CopyFiles::Request request) {
  CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients_.get_local_client());
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  std::uint64_t total_bytes = 0;
  for (const pb::CopyFiles::File& file : request.files()) total_bytes += get_copy_size(file);
  const Semaphore::Permit memory = co_await memory_.acquire_permit(total_bytes);
  BatchCopy copy(*local_client, *peer_client, std::move(request));
  co_return co_await copy.copy_files();
}

}  // namespace paldera
