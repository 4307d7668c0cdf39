#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/semaphore.h"
#include "client/client.h"

namespace paldera {

inline constexpr std::uint32_t kDependencyWaiverFormatVersion = 5;

// An event of another dataset that must be published before an event can be (I13).
struct Dependency {
  Client* client = nullptr;  // Of the site whose remote-safe sequence number decides.
  std::string dataset_path;
  std::uint64_t sequence = 0;
  pb::Event dependent_event;  // Empty for a change of access, which is never waived.
};

std::optional<Dependency> find_dependency(Client& local_client, Client& primary_client, std::string_view dataset_path,
                                          const pb::Event& event);
Task<Result<bool>> check_dependency(Dependency dependency);
// Whether the event of the dataset `dependent_path` may be published although its `dependency` is not satisfied,
// because this site has every event of the other dataset that can precede it. After a promotion during a
// reconciliation, `dependency.sequence` may refer to a discarded history.
Task<Result<bool>> may_waive_dependency(Client& local_client, Client& primary_client, std::string dependent_path,
                                        Dependency dependency);

// Waits for dependencies with one request for each dataset, however many wait for it. A request for each waiter could
// use up the request memory that the replication of that dataset needs.
class DependencyWatcher {
 public:
  // Returns whether the dependency was satisfied before the deadline.
  Task<bool> wait_for_dependency(Dependency dependency, Deadline deadline);

 private:
  struct Watch {
    std::size_t waiter_count = 0;
    std::uint64_t sequence = 0;
    Semaphore request_mutex{1};
  };

  std::map<std::pair<std::string, std::string>, Watch> watches_;  // By site and dataset.
};

}  // namespace paldera
