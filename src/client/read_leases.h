#pragma once

#include <list>

#include "client/site_connection.h"

namespace paldera {

// Keeps the versions of staged files that this client reads from being freed after they are replaced. A shard keeps a
// replaced version for longer than the interval of the renewals, so a short read needs none.
class ReadLeases {
 public:
  explicit ReadLeases(SiteConnection& site) : site_(site) {}

  // Renews the lease for as long as the result exists.
  std::shared_ptr<void> lease_version(std::string_view dataset_path, pb::StagedVersion version);

 private:
  struct Lease {
    std::uint32_t shard_id;
    pb::StagedVersion version;
  };

  Task<void> run_renewals();

  SiteConnection& site_;
  std::list<Lease> leases_;
  TaskGroup tasks_;
};

}  // namespace paldera
