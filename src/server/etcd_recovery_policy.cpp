#include "server/etcd_recovery_policy.h"

#include <algorithm>

#include "server/etcd_policy.h"
#include "shardlog/shard_record.h"

namespace paldera {
namespace {

// A witness still has every flash device that may have held a log chunk.
bool is_witness(const SiteEvidence& evidence, const pb::ServerInfo& server) {
  const auto found = evidence.find(ServerId{server.server_id()});
  return found != evidence.end() && std::ranges::all_of(server.devices(), [&](const pb::DeviceInfo& device) {
           return device.tier() != pb::TIER_FLASH || device.is_failed() ||
                  std::ranges::count(found->second.working_flash_ids(), device.device_id()) > 0;
         });
}

// An entry is acknowledged only in a published log segment, whose m+1 chunks carry the epoch of its publication. Empty
// chunks of the record's own epoch belong to a takeover that was in progress, and hold nothing.
bool is_shard_ahead(const pb::EtcdEvidence::Shard& shard, const pb::ShardLogRecord& record) {
  return shard.newest_chunk_epoch() > record.epoch() ||
         shard.newest_written_epoch() > shardlog::get_published_epoch(record);
}

// Unlike the chunks of a later epoch, which a failed takeover also leaves, these two exist only after an update.
bool has_lost_update(const pb::EtcdEvidence::Shard& shard, const pb::ShardLogRecord& record) {
  return shard.revision() > record.revision() ||
         (shard.newest_sealed_epoch() > 0 && shard.newest_sealed_epoch() >= shardlog::get_published_epoch(record));
}

Error make_stale_error(const std::string& subject, ServerId server_id) {
  return make_error(ErrorCode::kDataLoss, "its directory lacks an update of {} that server_id={} has seen", subject,
                    server_id);
}

}  // namespace

Status check_quorum_is_lost(const SiteEvidence& evidence, ServerId recovering_id, std::size_t member_count) {
  std::size_t survivor_count = 0;
  for (const auto& [server_id, server] : evidence) {
    if (server.state().is_healthy_voter()) {
      return make_error(ErrorCode::kConflict, "the etcd member of server_id={} has a quorum", server_id);
    }
    if (server.is_recovering() && server_id != recovering_id) {
      return make_error(ErrorCode::kConflict, "server_id={} is already recovering etcd", server_id);
    }
    survivor_count +=
        (server.state().has_directory() && !server.state().is_stale()) || server.state().is_running() ? 1 : 0;
  }
  if (survivor_count < get_majority(member_count)) return {};
  return make_error(ErrorCode::kConflict,
                    "{} of {} etcd directories exist, so the servers restore the quorum by themselves", survivor_count,
                    member_count);
}

// The silent server may only be cut off from the recovering one. It cannot recover too: it would need the reply of the
// third server that lists `recovering_id` as a voter, and then that of `recovering_id`. If it has a directory, that
// only takes the place of the recovering server's, so the old cluster still has no majority.
bool can_recover_without_server(const SiteEvidence& evidence, ServerId recovering_id, ServerId silent_id,
                                std::size_t min_voter_count) {
  bool is_known_voter = false;
  for (const auto& [server_id, server] : evidence) {
    const auto& voter_ids = server.state().voter_ids();
    if (std::ranges::count(voter_ids, to_integer(silent_id)) > 0) return false;
    is_known_voter |= server_id != recovering_id && std::ranges::count(voter_ids, to_integer(recovering_id)) > 0;
  }
  return is_known_voter && check_quorum_is_lost(evidence, recovering_id, min_voter_count).is_ok();
}

Status check_no_update_is_lost(const SiteEvidence& evidence, const EtcdContents& contents) {
  for (const auto& [server_id, server] : evidence) {
    if (server.map_version() > contents.map.version()) return make_stale_error("the cluster map", server_id);
    if (server.key_revision() > contents.key_revision) return make_stale_error("the access keys", server_id);
    for (int index = 0; index < server.shards_size() && std::cmp_less(index, contents.records.size()); ++index) {
      if (has_lost_update(server.shards(index), contents.records[index])) {
        return make_stale_error(fmt::format("shard {}", index), server_id);
      }
    }
  }
  return {};
}

Result<EtcdUpdate> plan_etcd_update(const SiteEvidence& evidence, const EtcdContents& contents) {
  const pb::ClusterMap* newest_map = nullptr;
  std::vector<pb::ShardLogRecord> records = contents.records;
  EtcdUpdate update;
  for (const auto& [server_id, server] : evidence) {
    // It holds revisions of keys that no server saves, such as the term of the manager.
    if (server.map_version() > 0 || server.key_revision() > 0) {
      return make_error(ErrorCode::kConflict,
                        "no etcd directory is current; to update one, stop all servers and start them again "
                        "(server_id={} has not restarted)",
                        server_id);
    }
    if (server.saved_map().version() > (newest_map != nullptr ? newest_map->version() : 0)) {
      newest_map = &server.saved_map();
    }
    for (int index = 0; index < server.shards_size() && std::cmp_less(index, records.size()); ++index) {
      const pb::ShardLogRecord& record = server.shards(index).record();
      update.seen_revision = std::max(update.seen_revision, record.revision());
      if (record.revision() <= records[index].revision() || record.epoch() < records[index].epoch()) continue;
      update.records[ShardId{static_cast<std::uint32_t>(index)}] = records[index] = record;
    }
  }
  if (newest_map == nullptr) {
    return Error{ErrorCode::kDataLoss, "no server has saved a cluster map that could update its directory"};
  }
  if (newest_map->version() <= contents.map.version()) return update;
  if (newest_map->proposals().serial() != contents.map.proposals().serial()) {
    return Error{ErrorCode::kDataLoss, "its directory lacks a change of a proposal, which no server saves"};
  }
  update.map = *newest_map;
  return update;
}

Status check_contents_are_current(const SiteEvidence& evidence, const EtcdContents& contents) {
  RETURN_IF_ERROR(check_no_update_is_lost(evidence, contents));
  for (const auto& [server_id, server] : evidence) {
    if (server.saved_map_version() > contents.map.version()) return make_stale_error("the cluster map", server_id);
    if (std::cmp_not_equal(server.shards_size(), contents.records.size()))
      return make_stale_error("the shard count", server_id);
    for (int index = 0; index < server.shards_size(); ++index) {
      if (is_shard_ahead(server.shards(index), contents.records[index]))
        return make_stale_error(fmt::format("shard {}", index), server_id);
    }
  }
  const auto missing_count = std::ranges::count_if(
      contents.map.servers(), [&](const pb::ServerInfo& server) { return !is_witness(evidence, server); });
  const std::uint32_t parity_chunk_count = contents.map.settings().parity_chunk_count();
  if (std::cmp_less_equal(missing_count, parity_chunk_count)) return {};
  return make_error(ErrorCode::kConflict,
                    "{} servers have lost flash devices, but with more than {} a newer log segment could go unnoticed",
                    missing_count, parity_chunk_count);
}

}  // namespace paldera
