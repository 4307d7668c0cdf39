#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "io/coordinator.h"
#include "proto/shardlog.pb.h"
#include "shardlog/host_context.h"
#include "shardlog/log_entry.h"
#include "topology/cluster_view.h"

// A shard's key in the coordinator.
namespace paldera::shardlog {

inline constexpr const char* kShardKeyPrefix = "shards/";
std::string get_shard_key(ShardId shard_id);
// Stands for a key that does not exist: revision 0, the home servers and an empty chain. The first takeover creates it.
pb::ShardLogRecord make_initial_record(const ClusterView& view, ShardId shard_id);
Status validate_record(const pb::ShardLogRecord& record);
Result<pb::ShardLogRecord> parse_record(std::string_view bytes);

std::vector<ServerId> get_replicas(const pb::ShardLogRecord& record);
bool has_replica(const pb::ShardLogRecord& record, ServerId server_id);
LogPosition get_trim_position(const pb::ShardLogRecord& record);
// Whether the replica's flushed state and the log of `record` together hold the shard's whole state.
bool is_replica_complete(const pb::ReplicaStatus& status, const pb::ShardLogRecord& record);
// Where the open log segment begins. Everything before it is committed.
LogPosition get_open_position(const pb::ShardLogRecord& record);
// The flash that one copy of the closed log segments occupies.
std::uint64_t get_closed_flash_bytes(const pb::ShardLogRecord& record);
// The epoch of the takeover that published the open log segment; 0 if there is none.
std::uint64_t get_published_epoch(const pb::ShardLogRecord& record);
// True if neither `record` nor any later record of the shard references the log chunk.
bool is_chunk_garbage(const pb::ShardLogRecord& record, ChunkId chunk_id);
// True if a record that follows `record` in a history that etcd has lost may reference the log chunk. Failed takeovers
// raise the epoch without end, so only a publication shows that `record` is current.
bool may_belong_to_lost_record(const pb::ShardLogRecord& record, const LocalChunk& chunk);

Task<Result<pb::ShardLogRecord>> read_record(ClusterView& view, Coordinator& coordinator, ShardId shard_id,
                                             Deadline deadline);

// Stores `record` if the key's revision is record.revision(), and returns it with its new revision. After each
// timeout it sends the request again, and still accepts the answers to earlier ones. kConflict: the key has another
// value now. kTimeout: the outcome is still unknown, and no attempt starts after `deadline`.
Task<Result<pb::ShardLogRecord>> swap_record(HostContext& host, ShardId shard_id, pb::ShardLogRecord record,
                                             Deadline deadline, Duration min_attempt_timeout = {});

}  // namespace paldera::shardlog
