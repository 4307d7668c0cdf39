#pragma once

#include <set>

#include "fuse/descriptor_cache.h"
#include "fuse/socket_peers.h"

// FUSE reports every close() as FLUSH, and the last one only afterwards, as RELEASE. These functions decide during the
// FLUSH. journal/last-close-detection.md has the reasoning.
namespace paldera::mount {

// A table of up to this many descriptors is searched within a millisecond, without the cache.
inline constexpr int kMaxSmallTableCapacity = 256;

// What is known about the processes that use a file which is open for writing.
struct FileUsers {
  FileIdentity file;
  ProcessEpoch creation_epoch;  // Only a process that is newer can have inherited a descriptor.
  bool may_be_mapped = false;   // It was opened for reading and writing.
  std::set<pid_t> writer_ids;   // The processes that opened it for writing, or wrote to it.
  std::set<pid_t> writer_parent_ids;
  bool has_unknown_ancestors = false;           // Exited processes were removed from `writer_parent_ids`.
  std::shared_ptr<PeerSnapshot> creator_peers;  // May be null.
  std::string name;                             // The last component of its path.
};

struct CloseVerdict {
  bool is_last = false;            // No process can change the file any more.
  bool has_mapping = false;        // A process has a shared mapping of it, and no descriptor.
  bool is_held_by_closer = false;  // The closing process has another descriptor of it.
  bool is_unreliable = false;      // See ExhaustionCheck.
  ExitState closer_state = ExitState::kRunning;
  // Writers that can end without another FLUSH, or whose exit code could not be read.
  std::vector<pid_t> watched_ids;
};

// A thread that is waiting for the reply to its FLUSH.
struct Closer {
  pid_t thread_id = 0;
  ThreadStatus status;
  DescriptorTableId table_id{};
};

// Blocks.
CloseVerdict inspect_close(const FileUsers& users, const Closer& closer, DescriptorCache& cache, SocketPeers& peers);
// Does not block. Whether the close is the last one, and that is certain without the inspection of any running thread.
bool is_evident_last_close(const FileUsers& users, const Closer& closer);

}  // namespace paldera::mount
