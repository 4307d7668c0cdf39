#pragma once

#include "base/semaphore.h"
#include "client/client.h"
#include "replication/worker_loads.h"

namespace paldera {

// A range of a file that has been requested from the peer.
struct FilePiece {
  bool is_last = true;  // Of its draft.
  Semaphore::Permit memory;
  WorkerLoads::Load load;
  Promise<Result<BufferList>> data;
};

// Writes pieces of the file `path` into a new draft as they arrive. The caller has to renew its lease.
Task<Result<SavedDraft>> write_draft(Client& local_client, std::string path, AsyncQueue<FilePiece>& pieces);
Status check_copy_checksum(Checksum checksum, const pb::Entry& entry);

}  // namespace paldera
