#pragma once

#include <string>

#include "metadata/service/sliced_scanner.h"

namespace paldera::metadata {

// Of the files that have left the path of a wait for remote safety, and may have been acknowledged without their bytes.
struct AwaitedFileChanges {
  std::string lost_path;  // The present path of one that no acknowledgement makes remote-safe.
  // If one was purged, lost or written again: the event up to which a copy or a rewrite may have its only bytes.
  std::uint64_t required_sequence = 0;
};

// Follows the files that were at or below `path` at `awaited_sequence` through the later events of the dataset.
Task<Result<AwaitedFileChanges>> find_awaited_file_changes(const ShardSession& session, SlicedScanner& scanner,
                                                           pb::DatasetRecord record, std::string path,
                                                           std::uint64_t awaited_sequence);

}  // namespace paldera::metadata
