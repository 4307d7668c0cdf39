#pragma once

#include <array>

#include "fuse/node_table.h"
#include "fuse/worker.h"

namespace paldera::mount {

// The draft of a new ordinary file, which has claimed its name.
struct ClaimedDraft {
  std::uint64_t inode_number = 0;
  std::unique_ptr<FileWriter> writer;
};

Task<Result<ClaimedDraft>> claim_draft(Client& client, std::string path, std::uint64_t inode_number);

// The kernel looks a name up before it creates it, and each takes a request to the site. An early claim is committed
// during the lookup, and is discarded unless the create follows. Thread-safe.
class EarlyClaims {
 public:
  // The user has created an ordinary file in the directory.
  void record_create(NodeId directory_id, uid_t user_id);
  // Whether that was recent.
  bool has_recent_create(NodeId directory_id, uid_t user_id);

  // No effect if `path` has an early claim.
  void start_claim(Worker& worker, NodeId directory_id, std::string path, std::uint64_t inode_number);
  // The worker that can take the early claim of `path`, or null.
  Worker* find_worker(const std::string& path);
  // Runs on `worker`. Returns the early claim of the name, or else makes a claim with `inode_number`.
  Task<Result<ClaimedDraft>> take_or_make_claim(Worker& worker, NodeId directory_id, std::string path,
                                                std::uint64_t inode_number);
  // Runs on `worker`. Waits for the early claims that could refuse another claim of `path`.
  Task<void> wait_for_claims(Worker& worker, std::string path);

 private:
  // Only the worker's thread uses the members that are not constant.
  struct Claim {
    Worker& worker;
    const NodeId directory_id;
    const std::string path;
    std::optional<Promise<std::optional<Result<ClaimedDraft>>>> taker;
    bool is_discarded = false;
    Condition taker_added;
  };
  struct RecentCreate {
    NodeId directory_id = 0;
    uid_t user_id = 0;
    TimePoint time;
  };

  Task<void> run_claim(std::shared_ptr<Claim> claim, std::uint64_t inode_number);
  std::shared_ptr<Claim> find_claim(const std::string& path);

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Claim>> claims_;  // By path, until they are taken or their discard has ended.
  std::array<RecentCreate, 256> recent_creates_;          // By directory.
};

}  // namespace paldera::mount
