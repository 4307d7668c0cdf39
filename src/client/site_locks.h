#pragma once

#include <functional>
#include <map>

#include "base/semaphore.h"
#include "client/client.h"
#include "proto/locks.pb.h"

namespace paldera {

// The file locks that a client has granted to its own users. It resolves the conflicts among those itself.
class LocalLocks {
 public:
  virtual ~LocalLocks() = default;

  virtual std::vector<pb::FileLock> list_site_locks(const std::string& dataset_path) = 0;
  // Removes the locks of one file, or else all of the dataset. Their users must get an error.
  virtual void revoke_site_locks(const std::string& dataset_path, std::optional<std::uint64_t> inode_number) = 0;
};

// Holds a client's locks of staged files at the site, under one lease for each dataset. Each request reports all its
// locks in the dataset, so a lost one and a new leader need no other treatment. See journal/site-locks.md.
class SiteLocks {
 public:
  SiteLocks(Client& client, LocalLocks& local_locks) : client_(client), local_locks_(local_locks) {}

  // Calls `on_grant`, which may add the lock to the local ones, before it sends any other request. Without it, this
  // is a query. After kExpired, and if the response is_undecided, the call may be repeated.
  Task<Result<pb::UpdateLocks::Response>> request_lock(std::string dataset_path, pb::FileLock lock,
                                                       std::function<void()> on_grant);
  // Calls `change`, which may remove local locks of the file, and reports the rest. kExpired if they had been lost.
  Task<Status> report_change(std::string dataset_path, std::uint64_t inode_number, std::function<void()> change);
  // Reports the local locks in the background.
  void schedule_report(const std::string& dataset_path);
  // Gives up all locks. No other method may be called afterwards.
  Task<void> end_leases(Deadline deadline);

 private:
  struct Lease {
    pb::UpdateLocks::Request state;  // Without the fields of one request.
    TimePoint renewal_time;
    TimePoint use_time;
    bool is_report_due = false;
    Condition report_condition;
    Semaphore mutex{1};
  };

  Clock& get_clock() const { return client_.get_runtime().clock; }
  Task<void> run_renewals(std::string dataset_path);
  // These require the lease's mutex.
  void reset_lease(Lease& lease, std::string dataset_path);
  Task<Result<pb::UpdateLocks::Response>> send_report(Lease& lease, std::optional<pb::FileLock> requested_lock = {},
                                                      bool is_query = false);
  Task<Status> end_lease(Lease& lease, Deadline deadline);

  Client& client_;
  LocalLocks& local_locks_;
  std::map<std::string, std::shared_ptr<Lease>> leases_;  // By dataset. Each call in progress has a reference.
  TaskGroup renewals_;
};

}  // namespace paldera
