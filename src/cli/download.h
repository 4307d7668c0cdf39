#pragma once

#include <string>

#include "cli/output_directory.h"
#include "cli/transfer_pool.h"

namespace paldera {

// Data is collected up to this size for one call on a worker thread. A smaller file takes a single call, and holds no
// descriptor outside it.
inline constexpr std::uint64_t kWriteBatchBytes = 2 * kMiB;

struct DownloadItem {
  std::string dataset_path;
  std::uint64_t file_id = 0;
  ContentSummary content;
  std::string store_path;  // For messages.
  std::string local_path;
  std::int64_t creation_unix_ns = 0;
  bool keeps_superseded = false;   // Other content at `local_path` is set aside instead of replaced.
  pb::Attributes attributes = {};  // Applied if the download is skipped.
};

// Copies the file of `reader` to item.local_path in `directory`, whole or not at all, and counts it in `pool`.
// An interrupted download of a large file is resumed.
Task<Status> download_file(EventLoop& loop, TransferPool& pool, FileReader& reader, OutputDirectory directory,
                           DownloadItem item);

// As download_file(), by file id, so that a rename in the store does not disturb it. Skips the download if the local
// file is an unchanged download of the same stored file; equal size and checksum alone do not show that.
Task<Status> download_missing_file(Session& session, TransferPool& pool, OutputDirectory directory, DownloadItem item);

Error make_reserved_name_error(std::string_view store_path);

// Returns `path`, which must lie within the store directory `directory`, relative to it.
Result<std::string> get_relative_path(std::string_view path, std::string_view directory);

}  // namespace paldera
