#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/units.h"

namespace paldera {

// A smaller piece of a file shows that the link, and not the server, limits the dataset.
inline constexpr std::uint64_t kMinDelegatedPartBytes = 8 * kMiB;

// The copies of one dataset that are in progress on each server. It uses as few servers as the load needs, because each
// writes its own segments.
class WorkerLoads {
  struct Releaser {
    std::uint64_t cost;
    std::uint64_t* worker_cost;
    void operator()(WorkerLoads* loads) const;
  };

 public:
  // Counts until it is destroyed, which must be before its WorkerLoads.
  using Load = std::unique_ptr<WorkerLoads, Releaser>;

  // Without `server_id`, the copy is the leader's own.
  Load add_load(std::optional<ServerId> server_id, std::uint64_t size);
  // A busy leader keeps its time for publishing, which no other server can do.
  bool is_busy() const;
  // Prefers the earlier candidates. Unset if none has memory for more.
  std::optional<ServerId> choose_server(std::span<const ServerId> candidate_ids);

 private:
  std::map<std::optional<ServerId>, std::uint64_t> costs_;
  std::uint64_t total_cost_ = 0;
};

}  // namespace paldera
