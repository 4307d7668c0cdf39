#pragma once

#include "fuse/lock_table.h"
#include "fuse/pending_reads.h"
#include "fuse/read_path.h"
#include "fuse/writable_file.h"

namespace paldera::mount {

// One open() of a file.
struct FileHandle {
  LockedFileId get_locked_file_id() const { return {inode_number, dataset_path}; }

  NodeId node_id = 0;
  std::uint64_t inode_number = 0;
  std::string dataset_path;
  std::shared_ptr<WritableFile> file;  // Set if it was opened for writing.
  WriteHandle write_handle;
  ReadStream stream;
  PendingReads pending_reads;
  bool reads_directly = false;
  // For a staged file: the worker that has its StagedReaders, and their key.
  Worker* staged_worker = nullptr;
  std::uint64_t staged_readers_key = 0;
};

inline FileHandle& get_file_handle(const fuse_file_info& info) { return *reinterpret_cast<FileHandle*>(info.fh); }

}  // namespace paldera::mount
