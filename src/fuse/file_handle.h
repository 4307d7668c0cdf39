#pragma once

#include "fuse/read_path.h"
#include "fuse/writable_file.h"

namespace paldera::mount {

// One open() of a file.
struct FileHandle {
  NodeId node_id = 0;
  std::uint64_t inode_number = 0;
  std::shared_ptr<WritableFile> file;  // Set if it was opened for writing.
  WriteHandle write_handle;
  ReadStream stream;
  bool reads_directly = false;
  // For a staged file: the worker that has its StagedReaders, their key, and the dataset.
  Worker* staged_worker = nullptr;
  std::uint64_t staged_readers_key = 0;
  std::string dataset_path;
};

inline FileHandle& get_file_handle(const fuse_file_info& info) { return *reinterpret_cast<FileHandle*>(info.fh); }

}  // namespace paldera::mount
