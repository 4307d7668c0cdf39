#pragma once

#include "manager/manager_service.h"
#include "topology/proposal_table.h"

namespace paldera {

// Serves proposals.proto on every server, and keeps the refusals in the cluster map current at the manager.
class ProposalService {
 public:
  // Adds a manager task, so it must be constructed before that service starts.
  ProposalService(Clock& clock, ClusterView& view, RpcServer& rpc_server, Coordinator& coordinator,
                  ManagerService& manager_service);

  // Returns a request for the buckets that differ from those of this site.
  Task<Result<pb::ListProposals::Request>> make_copy_request();
  // At a replica site: replaces buckets with those of the primary site.
  Task<Status> adopt_buckets(pb::ListProposals::Response response, Deadline deadline);

 private:
  using BucketChange = std::function<Status(pb::ProposalBucket&)>;
  using BucketChanges = std::map<std::uint32_t, BucketChange>;

  Task<Result<pb::ChangeProposals::Response>> change_proposals(CallContext& call, pb::ChangeProposals::Request request);
  Task<Result<pb::ListProposals::Response>> list_proposals(CallContext& call, pb::ListProposals::Request request);
  Status check_change(const pb::ChangeProposals::Request& request) const;
  Task<Status> store_bucket(std::uint32_t index, const BucketChange& change_bucket, Deadline deadline);
  // Changes the buckets with these indexes in the coordinator, and then announces them in the map.
  Task<Status> store_changes(BucketChanges changes, Deadline deadline);
  Task<void> run_evaluation_loop(ActiveManager& manager);

  Clock& clock_;
  ClusterView& view_;
  Coordinator& coordinator_;
  ManagerService& manager_service_;
  ProposalTable table_;
};

}  // namespace paldera
