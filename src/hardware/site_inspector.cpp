#include "hardware/site_inspector.h"

#include <algorithm>

#include "proto/segments.pb.h"
#include "repair/lost_files.h"
#include "shardlog/shard_record.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr std::uint32_t kSegmentCountLimit = 32;  // For each shard.

}  // namespace

Task<Result<pb::SiteStatus>> SiteInspector::fetch_status(Deadline deadline) {
  pb::GetStatus::Request request;
  request.set_includes_devices(true);
  const std::uint64_t map_version = view_.get_map().version();
  while (true) {
    CO_ASSIGN_OR_RETURN(auto response, co_await rpc_client_.call_method<pb::GetStatus>(server_id_, request, deadline));
    if (response.status().map_version() >= map_version) co_return std::move(*response.mutable_status());
    co_await clock_.sleep_for(view_.get_failure_timeout() / 20);
  }
}

Task<Result<std::vector<pb::ListEtcdMembers::Member>>> SiteInspector::list_etcd_members(Deadline deadline) {
  if (!supervises_etcd_) co_return std::vector<pb::ListEtcdMembers::Member>();
  CO_ASSIGN_OR_RETURN(const auto list, co_await rpc_client_.call_method<pb::ListEtcdMembers>(server_id_, {}, deadline));
  co_return std::vector(list.members().begin(), list.members().end());
}

Task<Result<std::vector<pb::ShardLogRecord>>> SiteInspector::list_shard_records(Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await coordinator_.list_entries(shardlog::kShardKeyPrefix, deadline));
  std::vector<pb::ShardLogRecord> records;
  for (const CoordinatorEntry& entry : entries) {
    CO_ASSIGN_OR_RETURN(records.emplace_back(), shardlog::parse_record(entry.value));
  }
  co_return records;
}

Task<Result<SiteFacts>> SiteInspector::collect_facts(Deadline deadline) {
  SiteFacts facts;
  CO_ASSIGN_OR_RETURN(facts.etcd_members, co_await list_etcd_members(deadline));
  CO_ASSIGN_OR_RETURN(facts.status, co_await fetch_status(deadline));
  co_return facts;
}

Task<Result<std::uint64_t>> SiteInspector::count_recorded_losses(const pb::SiteStatus& status, Deadline deadline) {
  const bool has_losses =
      std::ranges::any_of(status.segments_by_margin(), [](const auto& entry) { return entry.first < 0; });
  if (!has_losses || status.shards_available() < status.shards_total()) co_return std::uint64_t{0};
  co_return co_await run_with_deadline(clock_, deadline, count_recorded_lost_segments(clock_, view_, router_));
}

Task<Status> SiteInspector::count_log_assignments(ServerId server_id, pb::ServerAssignments& assignments,
                                                  Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto records, co_await list_shard_records(deadline));
  for (const pb::ShardLogRecord& record : records) {
    if (ServerId{record.leader_id()} == server_id) assignments.set_led_shard_count(assignments.led_shard_count() + 1);
    if (shardlog::has_replica(record, server_id)) assignments.set_replica_count(assignments.replica_count() + 1);
    for (int index = 0; index < record.chain_size(); ++index) {
      if (std::ranges::count(record.chain(index).chunks(), to_integer(server_id), &pb::LogChunk::server_id) == 0)
        continue;
      assignments.set_log_chunk_count(assignments.log_chunk_count() + 1);
      if (index + 1 == record.chain_size())
        assignments.set_open_log_chunk_count(assignments.open_log_chunk_count() + 1);
    }
  }
  co_return Status{};
}

Task<Result<std::uint64_t>> SiteInspector::count_segments(ServerId server_id, std::uint32_t shard_id,
                                                          Deadline deadline) {
  pb::GetShardSummary::Request map_barrier;
  map_barrier.set_shard_id(shard_id);
  map_barrier.set_min_map_version(view_.get_map().version());
  CO_RETURN_IF_ERROR(co_await router_.call_leader<pb::GetShardSummary>(map_barrier, deadline));
  pb::ListSegments::Request request;
  request.set_shard_id(shard_id);
  request.set_server_id(to_integer(server_id));
  request.set_limit(kSegmentCountLimit);
  CO_ASSIGN_OR_RETURN(const auto page, co_await router_.call_leader<pb::ListSegments>(request, deadline));
  co_return static_cast<std::uint64_t>(page.segments_size());
}

Task<Result<pb::ServerAssignments>> SiteInspector::collect_assignments(ServerId server_id, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const SiteFacts facts, co_await collect_facts(deadline));
  const auto server = std::ranges::find(facts.status.servers(), to_integer(server_id), &pb::ServerStatus::server_id);
  if (server == facts.status.servers().end()) {
    co_return make_unknown_server_error(server_id);
  }
  pb::ServerAssignments assignments;
  assignments.set_is_manager(facts.status.manager_name() == server->name());
  assignments.set_open_chunk_count(server->load().open_chunk_count());
  // Only a running server can release its quarantined chunks, so those of a dead one must not prevent its removal.
  if (server->state() != pb::SERVER_STATE_DOWN) {
    assignments.set_quarantined_chunk_count(server->load().quarantined_chunk_count());
  }
  assignments.set_is_reconciling(server->state() == pb::SERVER_STATE_RECONCILING);
  for (const pb::ListEtcdMembers::Member& member : facts.etcd_members) {
    if (ServerId{member.server_id()} != server_id) continue;
    assignments.set_is_etcd_member(true);
    assignments.set_is_etcd_leader(member.is_leader());
  }
  CO_RETURN_IF_ERROR(co_await count_log_assignments(server_id, assignments, deadline));
  std::vector<Task<Result<std::uint64_t>>> queries;
  for (std::uint32_t shard_id = 0; shard_id < view_.get_settings().shard_count(); ++shard_id) {
    queries.push_back(count_segments(server_id, shard_id, deadline));
  }
  for (const Result<std::uint64_t>& count : co_await wait_for_all(std::move(queries))) {
    CO_RETURN_IF_ERROR(count);
    assignments.set_segment_count(assignments.segment_count() + *count);
  }
  co_return assignments;
}

}  // namespace paldera
