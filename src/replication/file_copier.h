#pragma once

#include <functional>
#include <memory>

#include "replication/copy_delegator.h"
#include "replication/draft_copy.h"
#include "replication/link_shares.h"
#include "replication/transfer_scheduler.h"

namespace paldera {

// What the dataset replicators of one server share.
struct ReplicationResources {
  Clock& clock;
  ServerId server_id;
  ClusterView& view;
  RpcClient& rpc_client;
  Client& local_client;
  Client& peer_client;
  TransferLimits& limits;
  LinkShares& link_shares;
};

// A file's bytes at this site.
struct CopiedFile {
  pb::ApplyEvent publication;                 // Without the event.
  std::vector<std::shared_ptr<void>> leases;  // The bytes are kept for as long as they exist.
};

// Copies the files of one dataset from the peer, in pieces, as its scheduler starts them.
// A file's pieces start in order and free their memory when they are written, so no file waits for another.
// Under load, other servers copy the files of one piece, and the large pieces of the others as parts.
class FileCopier {
 public:
  using Completion = std::function<void(Result<CopiedFile>)>;

  FileCopier(ReplicationResources resources, std::string dataset_path);

  // `on_completion` is called later.
  void add_copy(const pb::Event& event, pb::Layout layout, std::shared_ptr<const SegmentLocations> segments,
                Completion on_completion);
  TransferScheduler& get_scheduler() { return scheduler_; }
  bool is_busy() const { return loads_.is_busy(); }

 private:
  using Transfer = TransferScheduler::Transfer;
  using PieceQueue = AsyncQueue<FilePiece>;
  struct Copy {
    SourceFile source;
    Completion on_completion;
    std::unique_ptr<FileReader> reader;
    // The part that this server is writing, until its last piece has started.
    std::shared_ptr<PieceQueue> open_part;
    std::map<std::uint64_t, SavedDraft> parts;  // The finished ones, by offset.
    std::uint64_t copied_bytes = 0;
    CopiedFile copied;
    bool has_failed = false;
    // Its transfers count only the bytes outside the holes. This server copies it, as one part.
    bool is_mostly_holes = false;
    // Then the file offset of each range of data, by the number of data bytes before it. The last entry is the end.
    std::map<std::uint64_t, std::uint64_t> file_offsets;
  };

  void schedule_copy(const std::shared_ptr<Copy>& copy, std::uint64_t size);
  Task<void> schedule_sparse_copy(std::shared_ptr<Copy> copy);
  void open_reader(Copy& copy);
  static DataRange get_file_range(const Copy& copy, const Transfer& transfer);
  // Whether a part of the file may end with this piece, or consist of it.
  bool can_end_part(const Copy& copy, const Transfer& transfer) const;
  bool delegate_transfer(const std::shared_ptr<Copy>& copy, const Transfer& transfer, Semaphore::Permit& memory);
  void complete_delegation(const std::shared_ptr<Copy>& copy, const Transfer& transfer, pb::CopyFiles::Outcome* outcome,
                           Duration write_time);
  bool start_local_transfer(const std::shared_ptr<Copy>& copy, const Transfer& transfer, Semaphore::Permit memory);
  Task<void> repeat_transfer(std::shared_ptr<Copy> copy, Transfer transfer);
  FilePiece start_piece(const std::shared_ptr<Copy>& copy, const Transfer& transfer, Semaphore::Permit memory);
  Task<void> read_piece(std::shared_ptr<Copy> copy, Transfer transfer, Promise<Result<PieceData>> data);
  Task<void> write_part(std::shared_ptr<Copy> copy, std::uint64_t offset, std::shared_ptr<PieceQueue> pieces);
  void complete_part(Copy& copy, std::uint64_t offset, const SavedDraft& draft);
  static void fail_copy(Copy& copy, const Error& error);

  ReplicationResources resources_;
  std::string dataset_path_;
  WorkerLoads loads_;
  TransferScheduler scheduler_;
  CopyDelegator delegator_;
  Semaphore layout_mutex_{1};  // The layouts of sparse files cross the WAN one at a time, in the order of their events.
  TaskGroup tasks_;
};

}  // namespace paldera
