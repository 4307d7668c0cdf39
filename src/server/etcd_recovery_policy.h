#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "proto/etcd_recovery.pb.h"
#include "proto/shardlog.pb.h"
#include "proto/topology.pb.h"

// Whether a new etcd cluster may be started from one surviving directory, as pure functions.
namespace paldera {

using SiteEvidence = std::map<ServerId, pb::EtcdEvidence>;

// The contents of the surviving directory.
struct EtcdContents {
  pb::ClusterMap map;
  std::vector<pb::ShardLogRecord> records;  // By shard id, with their revisions.
  std::int64_t key_revision = 0;
};

// kConflict unless the old cluster can never form a quorum again, and no other server is recovering it. `evidence` must
// cover every configured server, unless can_recover_without_server().
Status check_quorum_is_lost(const SiteEvidence& evidence, ServerId recovering_id, std::size_t member_count);

// True if a stale quorum may be replaced although `silent_id`, the only server that `evidence` lacks, does not reply.
// The old cluster has at least `min_voter_count` voters.
bool can_recover_without_server(const SiteEvidence& evidence, ServerId recovering_id, ServerId silent_id,
                                std::size_t min_voter_count);

// kDataLoss if a server proves that `contents` lacks an update. `evidence` must be older than `contents`.
Status check_no_update_is_lost(const SiteEvidence& evidence, const EtcdContents& contents);

// What brings a directory that is out of date up to the records that servers have saved.
struct EtcdUpdate {
  std::optional<pb::ClusterMap> map;
  std::map<ShardId, pb::ShardLogRecord> records;
  std::int64_t seen_revision = 0;  // The records must be written at later revisions.
};

// kConflict if a server has used etcd since it started. kDataLoss if the saved records cannot replace what `contents`
// lacks. The updated directory must still pass check_contents_are_current().
Result<EtcdUpdate> plan_etcd_update(const SiteEvidence& evidence, const EtcdContents& contents);

// Also kDataLoss for a log chunk that may belong to a lost update. kConflict if too few servers could prove it.
Status check_contents_are_current(const SiteEvidence& evidence, const EtcdContents& contents);

}  // namespace paldera
