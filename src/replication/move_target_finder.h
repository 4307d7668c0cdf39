#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/semaphore.h"
#include "client/client.h"
#include "proto/site_loss.pb.h"

namespace paldera {

// A move between datasets is a close and a deletion, which replicate independently. Before a deletion is published,
// this asks the primary whether the file has a copy that this site lacks, so that a promotion can undo the deletion.
// A search calls every shard of the primary, so the datasets of one shard share one search at a time.
class MoveTargetFinder {
 public:
  using MoveTargets = std::map<std::uint64_t, pb::MoveTarget>;  // By the sequence number of the deletion.

  MoveTargetFinder(Client& local_client, Client& primary_client)
      : local_client_(local_client), primary_client_(primary_client) {}

  // If the primary is reachable but cannot be searched, every deletion in `page` gets a target with an empty path.
  Task<Result<MoveTargets>> find_move_targets(const pb::ReadEvents::Response& page);

 private:
  using IndexedTargets = std::map<std::size_t, pb::MoveTarget>;  // By the index of the deleted file.
  struct Search {
    std::vector<pb::DeletedFile> files;
    std::optional<Result<IndexedTargets>> targets;
  };

  Task<Result<IndexedTargets>> run_search(const std::vector<pb::DeletedFile>& files, std::string dataset_path);

  Client& local_client_;
  Client& primary_client_;
  std::shared_ptr<Search> next_search_;
  Semaphore search_mutex_{1};
  TimePoint resume_time_{};  // After a timeout, searches are omitted until then.
};

}  // namespace paldera
