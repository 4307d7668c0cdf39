#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "metadata/service/move_item_set.h"
#include "metadata/service/read_scheduler.h"
#include "metadata/state/move_key.h"
#include "metadata/state/shard_update.h"

namespace paldera::metadata {

class ShardSession;

enum class MoveItemKind : std::uint8_t {
  kName,      // An unacknowledged creation of a file or link, or rename of an empty one.
  kPurge,     // An unacknowledged purge of a file that is not empty.
  kLostFile,  // The creation of a file that may lack its remote copy, whether it is acknowledged or not.
};

// Hashes of different kinds differ. Those of different keys may be equal.
std::uint64_t compute_move_hash(const MoveKey& key, MoveItemKind kind);
bool serves_move_searches(pb::SiteRole role);
// The lost peer may return with what it had replicated, and then applies this site's purges.
inline bool is_promoted_before_rejoin(const pb::ClusterMap& map) {
  return map.role() == pb::SITE_ROLE_PROMOTED && map.role_state().takeover_token() == 0;
}

// A leader's index in memory from MoveKey to the events that the replica site lacks. It may have obsolete items, so a
// search checks each hit against the state. See journal/move-index.md.
class MoveIndex {
 public:
  // About 1 GiB, for all shards that a server leads.
  static constexpr std::size_t kMaxServerItemCount = 40'000'000;

  MoveIndex(const ShardSession& session, ReadScheduler& read_scheduler)
      : session_(session), read_scheduler_(read_scheduler) {}

  // Runs until it is cancelled at the end of the leadership, and counts its items in `server_item_count`.
  Task<void> run_indexer(std::size_t& server_item_count);
  void record_effects(const CommandEffects& effects);
  // Succeeds once the index covers every command that was applied before the call.
  Task<Status> wait_until_current(Deadline deadline);

  // The first item from `lower_bound` on that has its key_hash.
  std::optional<MoveItem> find_item(const MoveItem& lower_bound) const;
  // Nothing if all items of `dataset_id` are obsolete.
  std::optional<std::string> find_dataset_path(std::uint64_t dataset_id) const;
  // For an item that no search can match any more.
  void erase_item(const MoveItem& item) { items_.erase_item(item); }

 private:
  // What decides, besides the shard's state, which events are indexed.
  struct Scope {
    bool is_enabled = false;
    bool skips_peer_datasets = false;
    std::uint64_t origin_serial = 0;

    bool operator==(const Scope&) const = default;
  };
  // The index covers the events in (acknowledged_sequence, indexed_sequence].
  struct IndexedDataset {
    std::string path;
    std::uint64_t acknowledged_sequence = 0;
    std::uint64_t indexed_sequence = 0;
    bool has_scanned_lost_files = false;
  };
  using ValueVisitor = std::function<void(std::string_view)>;

  Scope get_scope() const;
  bool has_backlog(const pb::DatasetRecord& record) const;
  Task<void> count_keys(std::size_t key_count);
  // Returns false if it ended early, because the server has kMaxServerItemCount items.
  Task<bool> scan_values(std::string begin, std::string end, ValueVisitor visitor);
  Task<Status> update_index();
  Task<bool> load_datasets();
  Task<bool> update_dataset(std::string path, std::set<std::uint64_t> lost_file_ids);
  Task<bool> index_lost_files(const pb::DatasetRecord& record, std::set<std::uint64_t> file_ids);
  void index_event(std::uint64_t dataset_id, const pb::EventRecord& stored);
  void remove_dataset(const std::string& path);
  Task<void> erase_obsolete_items();
  void update_server_item_count(std::size_t item_count);

  const ShardSession& session_;
  ReadScheduler& read_scheduler_;
  MoveItemSet items_;
  std::unordered_map<std::uint64_t, IndexedDataset> datasets_;  // By dataset id.
  std::map<std::string, std::uint64_t> dataset_ids_;
  std::map<std::string, std::set<std::uint64_t>> changed_datasets_;  // With the ids of their new lost files.
  Scope scope_;
  bool has_loaded_datasets_ = false;
  std::uint64_t obsolete_item_count_ = 0;  // An estimate, which schedules erase_obsolete_items().
  std::size_t turn_key_count_ = 0;
  std::size_t* server_item_count_ = nullptr;
  std::size_t counted_item_count_ = 0;  // This index's part of *server_item_count_.
  std::uint64_t requested_update_ = 0;
  std::uint64_t started_update_ = 0;
  std::uint64_t completed_update_ = 0;
  Status update_status_;
  Condition update_requested_;
  Condition update_completed_;
};

}  // namespace paldera::metadata
