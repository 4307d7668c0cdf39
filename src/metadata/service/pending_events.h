#pragma once

#include <map>
#include <memory>
#include <string>

#include "metadata/service/shard_session.h"
#include "proto/remote_safety.pb.h"

namespace paldera::metadata {

// The paths must be few enough, valid, and visible to the key.
Status check_pending_event_paths(const Principal& principal,
                                 const google::protobuf::RepeatedPtrField<std::string>& paths);
// Removes from the answer for `path` what lies outside the key's grants.
void redact_pending_events(const Principal& principal, const std::string& path, pb::PendingEvents& pending);

// Serves GetPendingEvents. Nothing is stored for it, so a close costs no more: a directory inside a dataset is looked
// up among the unacknowledged events, whose directories are cached for the dataset that was last asked about.
class PendingEventFinder {
 public:
  Task<Result<pb::GetPendingEvents::Response>> serve_request(ShardSession& session, const CallContext& call,
                                                             pb::GetPendingEvents::Request request);

 private:
  class Search;

  // Describes the events after `begin_sequence` up to `end_sequence` of one dataset.
  struct DirectoryIndex {
    std::string dataset_path;
    std::uint64_t begin_sequence = 0;
    std::uint64_t end_sequence = 0;
    std::uint64_t end_digest = 0;
    // The last event below each directory. The dataset's own path has the last event that concerns every directory.
    std::map<std::string, std::uint64_t, std::less<>> last_sequences;
  };

  std::shared_ptr<DirectoryIndex> index_;
};

}  // namespace paldera::metadata
