#pragma once

#include "io/coordinator.h"
#include "io/etcd_client.h"
#include "server/etcd_recovery_policy.h"

// Reads and updates the records of one etcd member for its verification or recovery.
namespace paldera {

// `coordinator` must use `client`.
Task<Result<EtcdContents>> read_etcd_contents(EtcdClient& client, Coordinator& coordinator, std::uint32_t shard_count,
                                              Deadline deadline);
// Fails if the record of an access key is damaged.
Task<Status> verify_key_records(Coordinator& coordinator, Deadline deadline);
// Requires that nothing else writes to `coordinator`. Overwrites `scratch_key` to raise the revision.
Task<Status> apply_etcd_update(Coordinator& coordinator, EtcdUpdate update, std::string scratch_key, Deadline deadline);

}  // namespace paldera
