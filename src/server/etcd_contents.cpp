#include "server/etcd_contents.h"

#include <algorithm>

#include "io/base64.h"
#include "manager/map_relay.h"
#include "manager/site_record.h"
#include "shardlog/shard_record.h"

namespace paldera {
namespace {

constexpr std::string_view kAccessKeyPrefix = "site/keys/";
constexpr std::string_view kAccessKeyPrefixEnd = "site/keys0";

// Transfers no record, because those of all keys can take longer than the timeout of a verification.
Task<Result<std::int64_t>> read_newest_key_revision(EtcdClient& client, Deadline deadline) {
  nlohmann::json request{{"key", encode_base64(kAccessKeyPrefix)},
                         {"range_end", encode_base64(kAccessKeyPrefixEnd)},
                         {"sort_target", "MOD"},
                         {"sort_order", "DESCEND"},
                         {"limit", 1},
                         {"keys_only", true}};
  CO_ASSIGN_OR_RETURN(const EtcdReply reply,
                      co_await client.call_cluster(kEtcdRangeTarget, std::move(request), deadline));
  const nlohmann::json& entries = get_json_field(reply.body, "kvs");
  co_return entries.is_array() && !entries.empty() ? get_json_integer(entries.front(), "mod_revision") : 0;
}

}  // namespace

Task<Result<EtcdContents>> read_etcd_contents(EtcdClient& client, Coordinator& coordinator, std::uint32_t shard_count,
                                              Deadline deadline) {
  EtcdContents contents;
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry map_entry, co_await coordinator.get_entry(kMapKey, deadline));
  CO_ASSIGN_OR_RETURN(const pb::SiteRecord map_record, decode_site_record(map_entry));
  contents.map = map_record.map();
  CO_ASSIGN_OR_RETURN(contents.key_revision, co_await read_newest_key_revision(client, deadline));
  CO_ASSIGN_OR_RETURN(const auto shard_entries, co_await coordinator.list_entries(shardlog::kShardKeyPrefix, deadline));
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    const auto entry =
        std::ranges::find(shard_entries, shardlog::get_shard_key(ShardId{index}), &CoordinatorEntry::key);
    pb::ShardLogRecord& record = contents.records.emplace_back();
    if (entry == shard_entries.end()) continue;
    CO_ASSIGN_OR_RETURN(record, shardlog::parse_record(entry->value));
    record.set_revision(entry->revision);
  }
  co_return contents;
}

Task<Status> verify_key_records(Coordinator& coordinator, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await coordinator.list_entries(std::string(kAccessKeyPrefix), deadline));
  for (const CoordinatorEntry& entry : entries) CO_RETURN_IF_ERROR(decode_site_record(entry));
  co_return Status{};
}

Task<Status> apply_etcd_update(Coordinator& coordinator, EtcdUpdate update, std::string scratch_key,
                               Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry scratch, co_await coordinator.get_entry(scratch_key, deadline));
  for (std::int64_t revision = scratch.revision; revision < update.seen_revision;) {
    CO_ASSIGN_OR_RETURN(revision, co_await coordinator.compare_and_swap(scratch_key, revision, "", deadline));
  }
  if (update.map) {
    pb::SiteRecord record;
    *record.mutable_map() = *update.map;
    CO_RETURN_IF_ERROR(co_await overwrite_entry(coordinator, kMapKey, encode_site_record(record), deadline));
  }
  for (auto& [shard_id, record] : update.records) {
    record.clear_revision();
    CO_RETURN_IF_ERROR(
        co_await overwrite_entry(coordinator, shardlog::get_shard_key(shard_id), record.SerializeAsString(), deadline));
  }
  co_return Status{};
}

}  // namespace paldera
