#pragma once

#include <map>

#include "base/semaphore.h"
#include "client/client.h"
#include "fuse/lock_table.h"

namespace paldera::mount {

// Extends exclusive flock() locks to other mounts. For each, an empty draft claims a name that is derived from the
// file's inode number, as a create claims the name of its file. The name is never bound. For one worker's thread.
class LockClaims {
 public:
  // Between the attempts to get the claim of another mount.
  static constexpr Duration kMaxRetryDelay = 250ms;

  explicit LockClaims(Client& client) : client_(client) {}

  // Both have no effect unless the claim differs from the state of `locks` when the call gets its turn, so the lock can
  // pass between local processes meanwhile. kConflict while another mount has the claim.
  Task<Status> acquire_claim(LockTable& locks, LockedFileId file, std::uint64_t handle_id);
  Task<void> release_claim(LockTable& locks, LockedFileId file);
  Task<void> release_all_claims();

 private:
  struct Claim {
    std::uint64_t draft_id = 0;   // Not 0 if the site may have the draft.
    std::shared_ptr<void> lease;  // Set while the claim is held.
    TimePoint begin_time;         // Of the lease.
    std::uint64_t handle_id = 0;  // Of the last request.
    Semaphore mutex{1};
  };

  std::shared_ptr<Claim> retain_claim(const LockedFileId& file);
  void forget_unused_claim(const LockedFileId& file);
  Task<void> discard_draft(std::string dataset_path, Claim& claim);

  Client& client_;
  std::map<LockedFileId, std::shared_ptr<Claim>> claims_;
};

}  // namespace paldera::mount
