#pragma once

#include <filesystem>

#include "base/result.h"
#include "io/event_loop.h"
#include "server/node.h"

namespace paldera {

// Keeps a preallocated file in the state directory, and gives its space back in steps while the file system is full,
// so that RocksDB can open and etcd can commit. Returns whether the directory is too full for further ingest. It
// blocks.
Result<bool> adjust_state_reserve(const std::filesystem::path& state_directory, std::uint64_t metadata_memory_bytes);

// Repeats adjust_state_reserve() and a synced write, and passes their results to `node`, until it is cancelled.
Task<void> monitor_state_space(EventLoop& loop, Node& node, std::filesystem::path state_directory,
                               std::uint64_t metadata_memory_bytes);

}  // namespace paldera
