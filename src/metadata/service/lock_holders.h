#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "proto/locks.pb.h"

namespace paldera::metadata {

// The file locks of one shard, in its leader's memory. The shard stores only the ids of the registered holders, and a
// new leader decides no request in a dataset until each of them has reported its locks or been removed.
class LockHolders {
 public:
  struct HolderId {
    std::string dataset_path;
    std::uint64_t holder_id = 0;
  };
  struct Holder {
    bool is_registered = false;
    bool has_reported = false;
    bool is_ending = false;  // Its lease cannot be renewed, and its locks hold until remove_holder().
    TimePoint renewal_time;
    std::uint64_t serial = 0;
    std::vector<pb::FileLock> locks;  // By inode number.
    std::set<std::uint64_t> revoked_inode_numbers;
  };

  Holder* find_holder(const HolderId& id);
  // No effect if it exists.
  void add_holder(const HolderId& id, Holder holder);
  void remove_holder(const HolderId& id);
  // kLimitExceeded if the holders of that kind have no room for `lock_count` more locks.
  Status check_capacity(bool is_registered, std::size_t lock_count) const;
  // Marks the holders whose leases have ended as ending, and lists all that are.
  std::vector<HolderId> end_expired_leases(TimePoint time);
  // For an existing holder. `may_exclude`: whether it may have exclusive locks.
  Status update_locks(const pb::UpdateLocks::Request& request, bool may_exclude, pb::UpdateLocks::Response& response);

 private:
  using DatasetHolders = std::map<std::uint64_t, Holder>;

  void replace_locks(Holder& holder, std::vector<pb::FileLock> locks);
  void decide_request(DatasetHolders& holders, Holder& requester, const pb::UpdateLocks::Request& request,
                      pb::UpdateLocks::Response& response);

  std::map<std::string, DatasetHolders, std::less<>> datasets_;
  // By is_registered, so that read keys cannot use up the room of writers. A holder counts as several locks.
  std::array<std::size_t, 2> lock_counts_{};
};

}  // namespace paldera::metadata
