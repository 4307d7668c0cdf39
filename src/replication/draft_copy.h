#pragma once

#include <map>

#include "base/semaphore.h"
#include "client/client.h"
#include "replication/worker_loads.h"

namespace paldera {

// A range of a file without its holes.
struct PieceData {
  std::uint64_t size = 0;
  std::map<std::uint64_t, BufferList> blocks;  // By offset in the range.
  std::optional<Duration> disk_wait;           // See FileReader::get_last_disk_wait().

  bool has_holes() const { return blocks.empty() || get_total_size(blocks.begin()->second) < size; }
};

// A range of a file that has been requested from the peer.
struct FilePiece {
  bool is_last = true;  // Of its draft.
  Semaphore::Permit memory;
  WorkerLoads::Load load;
  Promise<Result<PieceData>> data;
};

Task<Result<PieceData>> read_piece_data(FileReader& reader, std::uint64_t offset, std::uint64_t size);
// Writes pieces of the file `path` into a new draft as they arrive. The caller has to renew its lease.
Task<Result<SavedDraft>> write_draft(Client& local_client, std::string path, AsyncQueue<FilePiece>& pieces);
Status check_copy_checksum(Checksum checksum, const pb::Entry& entry);

}  // namespace paldera
