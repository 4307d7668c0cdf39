#include "client/read_leases.h"

#include <map>

namespace paldera {
namespace {

constexpr Duration kRenewalInterval = 10s;
constexpr int kMaxRenewalCount = 4096;  // In one request.

}  // namespace

std::shared_ptr<void> ReadLeases::lease_version(std::string_view dataset_path, pb::StagedVersion version) {
  const auto lease = leases_.insert(leases_.end(), {site_.get_shard_id(dataset_path), std::move(version)});
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(run_renewals());
  return {&leases_, [lease](std::list<Lease>* leases) { leases->erase(lease); }};
}

Task<void> ReadLeases::run_renewals() {
  Deadline round_end = site_.get_clock().get_deadline(kRenewalInterval);
  while (!leases_.empty()) {
    co_await site_.get_clock().sleep_until(round_end);
    round_end = site_.get_clock().get_deadline(kRenewalInterval);
    std::map<std::uint32_t, std::vector<pb::RenewDrafts::Request>> requests;
    for (const Lease& lease : leases_) {
      std::vector<pb::RenewDrafts::Request>& shard_requests = requests[lease.shard_id];
      if (shard_requests.empty() || shard_requests.back().read_versions_size() == kMaxRenewalCount) {
        shard_requests.emplace_back().set_shard_id(lease.shard_id);
      }
      *shard_requests.back().add_read_versions() = lease.version;
    }
    std::vector<Task<Result<pb::RenewDrafts::Response>>> calls;
    for (const auto& [shard_id, shard_requests] : requests) {
      for (const auto& request : shard_requests) {
        calls.push_back(site_.get_router().call_leader<pb::RenewDrafts>(request, round_end));
      }
    }
    // A version that has ended is reported by its next read.
    co_await wait_for_all(std::move(calls));
  }
}

}  // namespace paldera
