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

}  // namespace paldera
