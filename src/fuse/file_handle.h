#pragma once

#include "fuse/lock_table.h"
#include "fuse/pending_reads.h"
#include "fuse/read_path.h"
#include "fuse/writable_file.h"

namespace paldera::mount {

// An open of a staged file for writing by a key without a read grant, which gets the lease only with a truncation.
// O_TRUNC arrives after the open.
struct DeferredOpen {
  int open_flags = 0;
  pid_t thread_id = 0;
  std::atomic<bool> has_refused_write = false;
  std::mutex mutex;  // Guards the handle's `file`.
};

// One open() of a file.
struct FileHandle {
  LockedFileId get_locked_file_id() const { return {inode_number, dataset_path}; }
  std::shared_ptr<WritableFile> get_file() const;
  // Makes a deferred open a handle of `leased_file`, which must be locked. No effect on any other handle. Returns false
  // if the file no longer accepts writes.
  bool complete_deferred_open(const std::shared_ptr<WritableFile>& leased_file, pid_t thread_id);

  NodeId node_id = 0;
  std::uint64_t inode_number = 0;
  std::string dataset_path;
  std::shared_ptr<WritableFile> file;  // Set if it was opened for writing, unless that is still deferred.
  std::unique_ptr<DeferredOpen> deferred_open;
  WriteHandle write_handle;
  ReadStream stream;
  PendingReads pending_reads;
  bool reads_directly = false;
  std::atomic<bool> may_hold_claim = false;  // Set by an exclusive flock(). See LockClaims.
  // For a staged file: the worker that has its StagedReaders, and their key.
  Worker* staged_worker = nullptr;
  std::uint64_t staged_readers_key = 0;
};

inline FileHandle& get_file_handle(const fuse_file_info& info) { return *reinterpret_cast<FileHandle*>(info.fh); }

}  // namespace paldera::mount
