#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "fuse/path_locks.h"

namespace paldera::mount {

enum class LinkAttempt {
  kFirst,
  kRepeated,        // With the same node, as for a link of a descriptor.
  kRepeatedByName,  // A lookup of the source has found another node.
};

// The threads whose open of a staged name for writing has been answered with ESTALE. The kernel repeats it only once,
// so the lookups of that repetition take the write lease of the file that they return. Thread-safe.
class RepeatedOpens {
 public:
  // An open is forgotten this long after its last request, because the kernel does not report that it has failed.
  static constexpr Duration kLifetime = 1s;

  // For each lookup of a staged file, and each create. An open has only a node, which may have been renamed since.
  void record_name(pid_t thread_id, NodeId parent_id, std::string_view name);
  // For the thread's last name. No repetition follows if this open was one.
  void record_stale_open(pid_t thread_id);
  bool has_open(pid_t thread_id);
  // Whether the lookup should try to take a lease. Counts the attempt.
  bool begin_lease_attempt(pid_t thread_id, NodeId parent_id, std::string_view name);
  // Precedes the reply to such a lookup. `lease` keeps the file open, and `refusal` says why there is none.
  void record_lookup(pid_t thread_id, NodeId node_id, std::shared_ptr<void> lease, Status refusal);
  // The `refusal` of the thread's last lookup, if that has returned this node.
  Status get_refusal(pid_t thread_id, NodeId node_id);
  void remove_open(pid_t thread_id);
  void remove_expired_opens();

  // The first attempt of a hard link of `node_id` has been answered with ESTALE. Its repetition takes no lease.
  void record_stale_link(pid_t thread_id, NodeId node_id, PathReference target);
  // The thread has begun another call, so no repetition follows.
  void remove_stale_link(pid_t thread_id);
  // For each lookup at the site. A repetition looks its target up last, and can then fail without a request to link.
  void record_link_lookup(pid_t thread_id, const PathReference& name, bool is_found);
  // `source` is the name of `node_id`.
  LinkAttempt take_link_attempt(pid_t thread_id, NodeId node_id, const PathReference& source,
                                const PathReference& target);

 private:
  struct Name {
    pid_t thread_id = 0;
    NodeId parent_id = 0;
    std::string name;
  };
  struct Open {
    Name name;
    Deadline expiry_time;
    int attempt_count = 0;
    int lookup_count = 0;
    NodeId node_id = 0;
    std::shared_ptr<void> lease;
    Status refusal;
  };
  struct StaleLink {
    pid_t thread_id = 0;
    NodeId node_id = 0;
    PathReference target;
    Deadline expiry_time;
    bool has_target_lookup = false;
  };

  std::mutex mutex_;
  std::map<pid_t, Open> opens_;              // By thread.
  std::array<Name, 1024> last_names_;        // By the remainder of the thread's id.
  std::array<StaleLink, 1024> stale_links_;  // Likewise.
};

}  // namespace paldera::mount
