#include "metadata/service/move_index.h"

#include "base/scope_exit.h"
#include "metadata/service/shard_session.h"
#include "metadata/state/missing_files.h"

namespace paldera::metadata {
namespace {

// While replication keeps up, most events are acknowledged within this period, and are never read.
constexpr Duration kUpdatePeriod = 1s;
constexpr std::string_view kSchedulerKey = "/move-index";  // Not the name of an access key.
constexpr std::uint64_t kKindMask = 3;
constexpr std::size_t kKeysPerFilteredBlock = 8;  // The equivalent in keys of the store.

}  // namespace

std::uint64_t compute_move_hash(const MoveKey& key, MoveItemKind kind) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return ((key.first * kMultiplier ^ key.second) & ~kKindMask) | to_integer(kind);
}

// A rejoining site replicates deletions while its peer still has the promoted role.
bool serves_move_searches(pb::SiteRole role) { return has_replica_site(role) || role == pb::SITE_ROLE_PROMOTED; }

Task<void> MoveIndex::run_indexer(std::size_t& server_item_count) {
  server_item_count_ = &server_item_count;
  const ScopeExit end_updates([this] {
    update_server_item_count(0);
    update_status_ = Error{ErrorCode::kNotLeader, "the leadership ended during the search for the targets of moves"};
    completed_update_ = UINT64_MAX;
    update_completed_.notify_all();
  });
  Clock& clock = session_.get_clock();
  while (true) {
    if (requested_update_ <= started_update_) {
      co_await clock.wait_for_notification(update_requested_, clock.get_deadline(kUpdatePeriod));
    }
    ++started_update_;
    update_status_ = co_await update_index();
    completed_update_ = started_update_;
    update_completed_.notify_all();
    co_await erase_obsolete_items();
  }
}

void MoveIndex::record_effects(const CommandEffects& effects) {
  if (!scope_.is_enabled) return;
  for (const std::string& path : effects.changed_datasets) changed_datasets_.try_emplace(path);
  for (const auto& [path, file_id] : effects.lost_files) changed_datasets_[path].insert(file_id);
}

Task<Status> MoveIndex::wait_until_current(Deadline deadline) {
  const bool is_current = has_loaded_datasets_ && completed_update_ == started_update_ && changed_datasets_.empty() &&
                          scope_ == get_scope();
  if (is_current) co_return update_status_;
  const std::uint64_t awaited_update = requested_update_ = started_update_ + 1;
  update_requested_.notify_all();
  while (completed_update_ < awaited_update) {
    if (!co_await session_.get_clock().wait_for_notification(update_completed_, deadline)) {
      co_return make_error(ErrorCode::kTimeout, "shard {} is still indexing its backlog", session_.get_shard_id());
    }
  }
  co_return update_status_;
}

std::optional<MoveItem> MoveIndex::find_item(const MoveItem& lower_bound) const {
  const std::optional<MoveItem> item = items_.find_item(lower_bound);
  return item && item->key_hash == lower_bound.key_hash ? item : std::nullopt;
}

std::optional<std::string> MoveIndex::find_dataset_path(std::uint64_t dataset_id) const {
  const auto dataset = datasets_.find(dataset_id);
  if (dataset == datasets_.end()) return std::nullopt;
  return dataset->second.path;
}

MoveIndex::Scope MoveIndex::get_scope() const {
  const pb::ClusterMap& map = session_.get_view().get_map();
  const bool skips_peer_datasets = is_promoted_before_rejoin(map);
  return {serves_move_searches(session_.get_role()), skips_peer_datasets,
          skips_peer_datasets ? map.role_state().dataset_origin().serial() : 0};
}

// The events that a promoted site has from its peer are unacknowledged, although the peer has them.
bool MoveIndex::has_backlog(const pb::DatasetRecord& record) const {
  const pb::Dataset& dataset = record.dataset();
  return dataset.remote_safe_sequence() < dataset.last_sequence() &&
         !(scope_.skips_peer_datasets && dataset.is_replicated_from_peer() &&
           !is_shallow_dataset(session_.get_settings(), dataset.path()));
}

Task<void> MoveIndex::count_keys(std::size_t key_count) {
  update_server_item_count(items_.get_item_count());
  turn_key_count_ += key_count;
  if (turn_key_count_ < kTurnKeyCount) co_return;
  turn_key_count_ = 0;
  co_await read_scheduler_.wait_for_turn(ReadClass::kScan, kSchedulerKey);
}

Task<bool> MoveIndex::scan_values(std::string begin, std::string end, ValueVisitor visitor) {
  for (bool has_more = begin < end; has_more;) {
    if (*server_item_count_ >= kMaxServerItemCount) co_return false;
    std::size_t key_count = 0;
    std::string resume_key;
    session_.get_state().scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      visitor(value);
      if (++key_count < kTurnKeyCount) return true;
      resume_key = get_key_successor(key);
      return false;
    });
    begin = std::move(resume_key);
    has_more = !begin.empty() && begin < end;
    co_await count_keys(key_count + 1);
  }
  co_return true;
}

Task<Status> MoveIndex::update_index() {
  if (const Scope scope = get_scope(); scope != scope_) {
    scope_ = scope;
    has_loaded_datasets_ = false;
    // The items stay valid, because an event never changes.
    for (const auto& [path, dataset_id] : dataset_ids_) changed_datasets_.try_emplace(path);
  }
  if (!scope_.is_enabled) {
    while (!dataset_ids_.empty()) remove_dataset(std::string(dataset_ids_.begin()->first));
    changed_datasets_.clear();
    co_return Error{ErrorCode::kUnavailable, "the role of this site has changed during the search"};
  }
  if (!has_loaded_datasets_) has_loaded_datasets_ = co_await load_datasets();
  bool is_complete = has_loaded_datasets_;
  // An incomplete dataset does not end the update, because the acknowledgements of the others release memory.
  for (auto changes = std::exchange(changed_datasets_, {}); auto& [path, lost_file_ids] : changes) {
    if (co_await update_dataset(path, std::move(lost_file_ids))) continue;
    changed_datasets_.try_emplace(path);
    is_complete = false;
  }
  if (is_complete) co_return Status{};
  co_return make_error(ErrorCode::kLimitExceeded, "the leader of shard {} has more than {} unreplicated files to index",
                       session_.get_shard_id(), kMaxServerItemCount);
}

Task<bool> MoveIndex::load_datasets() {
  const std::string prefix = make_key(Table::kDataset);
  return scan_values(prefix, get_prefix_end(prefix), [this](std::string_view value) {
    auto record = parse_record<pb::DatasetRecord>(value);
    const pb::Dataset& dataset = record.dataset();
    if (dataset.remote_safe_sequence() < dataset.last_sequence() || may_have_unreplicated_loss(dataset)) {
      changed_datasets_.try_emplace(dataset.path());
    }
  });
}

Task<bool> MoveIndex::update_dataset(std::string path, std::set<std::uint64_t> lost_file_ids) {
  co_await count_keys(1);
  const pb::DatasetRecord record = session_.read_dataset(path).value_or(pb::DatasetRecord{});
  const std::uint64_t dataset_id = record.dataset_id();
  const bool is_needed = has_backlog(record) || may_have_unreplicated_loss(record.dataset());
  // A history that replaces another has a new dataset id.
  if (!is_needed || !datasets_.contains(dataset_id)) remove_dataset(path);
  if (!is_needed) co_return true;
  dataset_ids_[path] = dataset_id;
  IndexedDataset& indexed = datasets_.try_emplace(dataset_id, IndexedDataset{path}).first->second;

  const std::uint64_t last_sequence = record.dataset().last_sequence();
  const std::uint64_t acknowledged_sequence =
      has_backlog(record) ? record.dataset().remote_safe_sequence() : last_sequence;
  if (acknowledged_sequence < indexed.acknowledged_sequence) {  // The acknowledgement was withdrawn.
    indexed.indexed_sequence = acknowledged_sequence;
  } else {
    obsolete_item_count_ += std::min(acknowledged_sequence, indexed.indexed_sequence) - indexed.acknowledged_sequence;
    indexed.indexed_sequence = std::max(indexed.indexed_sequence, acknowledged_sequence);
  }
  indexed.acknowledged_sequence = acknowledged_sequence;
  const bool has_all_lost_files = co_await index_lost_files(record, std::move(lost_file_ids));
  const auto visit_event = [&](std::string_view value) {
    const auto stored = parse_record<pb::EventRecord>(value);
    index_event(dataset_id, stored);
    indexed.indexed_sequence = stored.event().sequence();
  };
  const bool has_all_events = co_await scan_values(make_key(Table::kEvent, dataset_id, indexed.indexed_sequence + 1),
                                                   make_key(Table::kEvent, dataset_id, last_sequence + 1), visit_event);
  co_return has_all_lost_files&& has_all_events;
}

Task<bool> MoveIndex::index_lost_files(const pb::DatasetRecord& record, std::set<std::uint64_t> file_ids) {
  IndexedDataset& indexed = datasets_.at(record.dataset_id());
  if (!may_have_unreplicated_loss(record.dataset())) {
    indexed.has_scanned_lost_files = false;
    co_return true;
  }
  const auto index_file = [&](std::uint64_t file_id) {
    const auto creation = DatasetReader(session_.get_state(), record).read_event(file_id);
    if (!creation) return;
    items_.insert_item(
        {compute_move_hash(make_move_key(creation->event()), MoveItemKind::kLostFile), record.dataset_id(), file_id});
  };
  for (const std::uint64_t file_id : file_ids) {
    index_file(file_id);
    co_await count_keys(1);
  }
  if (indexed.has_scanned_lost_files) co_return true;
  // A file that is renamed behind the cursor of this scan is in the next update's `file_ids`.
  const auto visit_entry = [&](std::string_view value) {
    const auto entry = parse_record<pb::EntryRecord>(value);
    if (may_lack_remote_copy(entry)) index_file(entry.entry().sequence());
  };
  const std::string prefix = make_key(Table::kEntry, record.dataset_id());
  indexed.has_scanned_lost_files = co_await scan_values(prefix, get_prefix_end(prefix), visit_entry);
  co_return indexed.has_scanned_lost_files;
}

void MoveIndex::index_event(std::uint64_t dataset_id, const pb::EventRecord& stored) {
  const pb::Event& event = stored.event();
  const bool is_purge = event.type() == pb::EVENT_TYPE_PURGE && event.size() != 0;
  const bool is_name = (event.type() == pb::EVENT_TYPE_RENAME && event.size() == 0) ||
                       (stored.has_inode() && event.type() != pb::EVENT_TYPE_MAKE_DIRECTORY);
  if (!is_purge && !is_name) return;
  const MoveItemKind kind = is_purge ? MoveItemKind::kPurge : MoveItemKind::kName;
  items_.insert_item({compute_move_hash(make_move_key(event), kind), dataset_id, event.sequence()});
}

void MoveIndex::remove_dataset(const std::string& path) {
  const auto dataset_id = dataset_ids_.extract(path);
  if (dataset_id.empty()) return;
  const IndexedDataset indexed = std::move(datasets_.extract(dataset_id.mapped()).mapped());
  obsolete_item_count_ += indexed.indexed_sequence - indexed.acknowledged_sequence + 1;
}

Task<void> MoveIndex::erase_obsolete_items() {
  if (!datasets_.empty() && obsolete_item_count_ <= items_.get_item_count() / 4) co_return;
  obsolete_item_count_ = 0;
  const auto is_obsolete = [this](const MoveItem& item) {
    const auto dataset = datasets_.find(item.dataset_id);
    if (dataset == datasets_.end()) return true;
    return (item.key_hash & kKindMask) == to_integer(MoveItemKind::kLostFile)
               ? !dataset->second.has_scanned_lost_files
               : item.sequence <= dataset->second.acknowledged_sequence;
  };
  for (std::optional cursor = MoveItem{}; cursor && items_.get_item_count() > 0;) {
    cursor = items_.filter_block(*cursor, is_obsolete);
    co_await count_keys(kKeysPerFilteredBlock);
  }
}

void MoveIndex::update_server_item_count(std::size_t item_count) {
  *server_item_count_ += item_count - std::exchange(counted_item_count_, item_count);
}

}  // namespace paldera::metadata
