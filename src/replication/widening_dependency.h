#pragma once

#include "replication/dependency.h"

// A directory's wider mode exposes the datasets at and below it, whose earlier deletions and restrictions may be
// behind. The event that widens the mode waits for those.
namespace paldera {

// Whether `event` of the dataset `dataset_path` sets the mode of an entry that may be the root of another dataset.
bool may_widen_dataset_root(const pb::SiteSettings& settings, std::string_view dataset_path, const pb::Event& event);

// Whether the next event of another dataset sets the mode of a directory at or above the primary's `dataset`, which has
// a restriction after its event `sequence`.
Task<Result<bool>> is_awaited_by_wider_mode(Client& local_client, Client& primary_client, pb::Dataset dataset,
                                            std::uint64_t sequence);

// What one event waits for. It outlives an attempt, so later restrictions do not extend the wait.
struct WideningWait {
  Checksum event_digest = 0;
  std::vector<Dependency> dependencies;
};

// Returns an event that must be published before `event`, and updates `wait`. This site must have published all earlier
// events of the dataset of `event`. Requires format 7 at both sites.
Task<Result<std::optional<Dependency>>> find_widening_dependency(Client& local_client, Client& primary_client,
                                                                 pb::Event event, std::optional<WideningWait>& wait);

// Finds, several at a time, the events of one attempt whose datasets have no restriction in the backlog. Those have no
// dependency whatever the previous mode is, so they need not wait for the publication of the earlier events either.
class WideningLookahead {
 public:
  WideningLookahead(Client& local_client, Client& primary_client)
      : local_client_(local_client), primary_client_(primary_client) {}

  // False if find_widening_dependency() has to decide for the event at `index`. Call it in sequence, for the events
  // that satisfy may_widen_dataset_root().
  Task<bool> is_independent(const pb::ReadEvents::Response& page, int index);

 private:
  Client& local_client_;
  Client& primary_client_;
  // It doubles, so an attempt that ends at a dependency has checked at most about as many events in vain as it has
  // passed.
  std::size_t batch_size_ = 1;
  std::map<std::uint64_t, bool> results_;  // Of the last batch, by sequence number.
};

}  // namespace paldera
