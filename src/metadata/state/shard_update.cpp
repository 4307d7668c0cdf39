#include "metadata/state/shard_update.h"

#include <algorithm>

#include "metadata/state/dataset_origin.h"
#include "metadata/state/history_replacement.h"
#include "metadata/state/limits.h"
#include "metadata/state/missing_files.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

// A batch of one client's mutations then needs few reads and writes of outcomes. Part of the stored format.
constexpr std::uint64_t kRequestGroupSize = 16;

std::uint64_t get_backlog_event_count(const pb::Dataset& dataset) {
  return dataset.last_sequence() - dataset.remote_safe_sequence();
}

bool has_removed_history(const pb::Dataset& dataset) {
  return dataset.state() == pb::DATASET_STATE_REMOVED && dataset.trimmed_sequence() < dataset.last_sequence();
}

bool is_open(const pb::Segment& segment) { return segment.chunks_size() > 0 && !segment.is_sealed(); }
bool is_damaged(const pb::Segment& segment) {
  return std::ranges::any_of(segment.chunks(), &pb::ChunkLocation::is_damaged);
}
bool is_dead(const pb::SegmentRecord& record) { return record.segment().is_sealed() && record.extent_count() == 0; }

std::uint64_t get_undrained_length(const pb::Segment& segment) {
  const auto is_on_flash = [](const pb::ChunkLocation& chunk) { return chunk.tier() == pb::TIER_FLASH; };
  return std::ranges::any_of(segment.chunks(), is_on_flash) ? segment.length() : 0;
}

std::uint64_t get_dead_length(const pb::SegmentRecord& record) {
  const std::uint64_t length = record.segment().length();
  return record.segment().is_sealed() ? length - std::min(length, record.live_length()) : 0;
}

// Empty unless the segment is a candidate for compaction.
std::string make_sparse_key(const pb::SegmentRecord& record) {
  constexpr std::uint64_t kMinDeadPercent = 5;
  if (record.extent_count() == 0 || record.segment().length() == 0) return {};
  const std::uint64_t dead_percent = 100 * get_dead_length(record) / record.segment().length();
  if (dead_percent < kMinDeadPercent) return {};
  return make_key(Table::kSparseSegment, 100 - dead_percent, record.segment().segment_id());
}

bool has_backlog(const pb::Dataset& dataset) {
  return get_backlog_event_count(dataset) > 0 || !dataset.peer_missing_file_ids().empty();
}

}  // namespace

ShardUpdate::ShardUpdate(ShardId shard_id, const pb::SiteSettings& settings, const pb::MetadataCommand& command,
                         ShardTransaction& transaction)
    : shard_id_(shard_id),
      settings_(settings),
      command_(command),
      transaction_(transaction),
      shard_(read_record<pb::ShardRecord>(transaction, make_key(Table::kShard)).value_or(pb::ShardRecord{})) {
  if (command.format_version() >= kListedLossFormatVersion) shard_.set_needs_loss_backfill(needs_loss_backfill(shard_));
  shard_.set_format_version(std::max(shard_.format_version(), command.format_version()));
  shard_.set_clock_ns(std::max(shard_.clock_ns(), command.clock_ns()));
  // A leader with an outdated map cannot undo a promotion or a fence that its predecessor knew.
  if (command.map_version() >= shard_.map_version()) {
    shard_.set_map_version(command.map_version());
    shard_.set_role(command.role());
    if (command.format_version() >= 3) *shard_.mutable_beamline_depths() = command.beamline_depths();
  }
  if (command.dataset_origin().serial() > shard_.dataset_origin().serial()) {
    *shard_.mutable_dataset_origin() = command.dataset_origin();
  }
}

void ShardUpdate::put_record(std::string_view key, const google::protobuf::MessageLite& record) {
  transaction_.put_value(key, record.SerializeAsString());
}

std::uint64_t ShardUpdate::allocate_serial() {
  shard_.set_last_serial(shard_.last_serial() + 1);
  return shard_.last_serial();
}

void ShardUpdate::add_relocated_bytes(std::uint64_t size_bytes) {
  shard_.mutable_summary()->set_relocated_bytes(shard_.summary().relocated_bytes() + size_bytes);
}

template <typename Record>
Record* ShardUpdate::load_record(std::map<std::string, CachedRecord<Record>>& cache, std::string key) {
  const auto [position, is_new] = cache.try_emplace(std::move(key));
  CachedRecord<Record>& cached = position->second;
  if (is_new) {
    cached.stored_value = transaction_.get_value(position->first);
    if (cached.stored_value) cached.record = parse_record<Record>(*cached.stored_value);
  }
  return cached.record ? &*cached.record : nullptr;
}

pb::DatasetRecord* ShardUpdate::find_dataset(std::string_view path) {
  pb::DatasetRecord* record = load_record(datasets_, make_key(Table::kDataset, path));
  if (record == nullptr) return nullptr;
  apply_dataset_origin(get_dataset_origin(), *record);
  if (get_role() != pb::SITE_ROLE_REPLICA) retire_replacement(*this, *record);
  return record;
}

pb::DatasetRecord& ShardUpdate::put_dataset(pb::DatasetRecord record) {
  std::optional<pb::DatasetRecord>& cached = datasets_.at(make_key(Table::kDataset, record.dataset().path())).record;
  cached = std::move(record);
  return *cached;
}

pb::DatasetRecord ShardUpdate::make_dataset(std::string_view path) {
  pb::DatasetRecord record;
  record.set_dataset_id(allocate_serial());
  record.mutable_dataset()->set_path(std::string(path));
  if (shard_.has_dataset_origin()) *record.mutable_origin() = get_dataset_origin();
  return record;
}

pb::SegmentRecord* ShardUpdate::find_segment(std::uint64_t segment_id) {
  return load_record(segments_, make_key(Table::kSegment, segment_id));
}

pb::SegmentRecord& ShardUpdate::add_segment(std::uint64_t minimum_serial) {
  if (get_format_version() >= 2 && shard_.last_segment_serial() == 0) mark_segment_removals_complete();
  // Until then every unused serial number below the last one must be that of a removed segment.
  if (shard_.has_all_segment_removals() && minimum_serial > shard_.last_segment_serial()) {
    shard_.set_last_segment_serial(minimum_serial - 1);
  }
  shard_.set_last_segment_serial(shard_.last_segment_serial() + 1);
  const std::uint64_t segment_id = to_integer(make_data_segment_id(shard_id_, shard_.last_segment_serial()));
  pb::SegmentRecord& record = segments_[make_key(Table::kSegment, segment_id)].record.emplace();
  record.mutable_segment()->set_segment_id(segment_id);
  return record;
}

void ShardUpdate::remove_segment(std::uint64_t segment_id) {
  segments_.at(make_key(Table::kSegment, segment_id)).record.reset();
}

void ShardUpdate::record_stored_entry(std::string_view dataset_path, const pb::EntryRecord& record) {
  if (may_lack_remote_copy(record)) effects_.lost_files.emplace_back(dataset_path, record.entry().sequence());
}

void ShardUpdate::put_draft(std::uint64_t draft_id, const pb::DraftRecord& draft) {
  put_record(make_key(Table::kDraft, draft_id), draft);
  effects_.changed_drafts[draft_id] = true;
  effects_.sealed_drafts.erase(draft_id);
  if (draft.has_seal()) effects_.sealed_drafts.emplace(draft_id, draft);
}

void ShardUpdate::erase_draft(std::uint64_t draft_id) {
  erase_key(make_key(Table::kDraft, draft_id));
  effects_.changed_drafts[draft_id] = false;
  effects_.sealed_drafts.erase(draft_id);
}

std::string ShardUpdate::make_request_key(const pb::Mutation& mutation) const {
  return make_key(Table::kRequest, mutation.client_id() ^ get_key_id(), mutation.request_serial() / kRequestGroupSize);
}

std::optional<pb::MutationResult> ShardUpdate::find_outcome(const pb::Mutation& mutation) {
  const pb::RequestGroup* group = load_record(request_groups_, make_request_key(mutation));
  for (int index = 0; group != nullptr && index < group->request_serials_size(); ++index) {
    if (group->request_serials(index) == mutation.request_serial())
      return parse_record<pb::MutationResult>(group->results(index));
  }
  return std::nullopt;
}

void ShardUpdate::store_outcome(const pb::Mutation& mutation, const pb::MutationResult& result) {
  std::optional<pb::RequestGroup>& group = request_groups_.at(make_request_key(mutation)).record;
  if (!group) group.emplace();
  group->add_request_serials(mutation.request_serial());
  group->add_results(result.SerializeAsString());
}

void ShardUpdate::expire_request_group(std::string_view key) {
  const auto group = read_record<pb::RequestGroup>(transaction_, key);
  if (group && group->expiry_clock_ns() <= shard_.clock_ns()) erase_key(key);
}

void ShardUpdate::store_request_groups() {
  constexpr Duration kGroupLifetime = kRequestIdLifetime + kRequestIdSlack;
  pb::ExpiryRecord expiry;
  for (auto& [key, cached] : request_groups_) {
    if (!cached.record) continue;
    if (cached.record->expiry_clock_ns() < shard_.clock_ns() + kRequestIdLifetime.count()) {
      cached.record->set_expiry_clock_ns(shard_.clock_ns() + kGroupLifetime.count());
      expiry.add_request_group_keys(key);
    }
    put_record(key, *cached.record);
  }
  store_expiry_record(expiry, kGroupLifetime);
}

void ShardUpdate::schedule_version_expiry(std::string key, const std::string& dataset_path, std::uint64_t sequence) {
  expiring_versions_.add_old_entry_keys(std::move(key));
  auto& limits = *expiring_versions_.mutable_snapshot_limits();
  if (limits.empty() || limits.rbegin()->dataset_path() != dataset_path) limits.Add()->set_dataset_path(dataset_path);
  limits.rbegin()->set_sequence(sequence);
}

template <typename Record>
void ShardUpdate::store_records(std::map<std::string, CachedRecord<Record>>& cache) {
  for (const auto& [key, cached] : cache) {
    std::optional<std::string> value;
    if (cached.record) value = cached.record->SerializeAsString();
    if (value == cached.stored_value) continue;
    update_indexes(parse_record<Record>(cached.stored_value.value_or("")),
                   cached.record ? *cached.record : Record::default_instance());
    if (value) {
      transaction_.put_value(key, std::move(*value));
    } else {
      erase_key(key);
    }
  }
}

CommandEffects ShardUpdate::finish_update() {
  store_records(datasets_);
  store_records(segments_);
  store_request_groups();
  store_expiry_record(expiring_versions_, get_history_retention());
  put_record(make_key(Table::kShard), shard_);
  return std::move(effects_);
}

void ShardUpdate::store_expiry_record(const pb::ExpiryRecord& record, Duration lifetime) {
  if (record.ByteSizeLong() == 0) return;
  const std::uint64_t expiry_ns = shard_.clock_ns() + lifetime.count();
  put_record(make_key(Table::kExpiry, expiry_ns, allocate_serial()), record);
}

std::int64_t ShardUpdate::update_marker(std::string_view key, bool was_present, bool is_present) {
  if (is_present == was_present) return 0;
  if (is_present) {
    put_marker(key);
    return 1;
  }
  erase_key(key);
  return -1;
}

// The counters are unsigned, so adding a negative difference wraps to the right value.
void ShardUpdate::update_indexes(const pb::DatasetRecord& before, const pb::DatasetRecord& after) {
  const pb::Dataset& old_state = before.dataset();
  const pb::Dataset& state = after.dataset();
  const std::string& path = state.path();
  effects_.changed_datasets.push_back(path);
  effects_.has_new_backlog |=
      update_marker(make_key(Table::kBacklog, path), has_backlog(old_state), has_backlog(state)) > 0;
  update_marker(make_key(Table::kPendingRemoval, path), before.pending_removal_sequence() != 0,
                after.pending_removal_sequence() != 0);
  update_marker(make_key(Table::kRemovedDataset, path), has_removed_history(old_state), has_removed_history(state));
  if (old_state.has_staging() || state.has_staging())
    update_staging_indexes(path, old_state.staging(), state.staging());

  pb::ShardSummary& summary = *shard_.mutable_summary();
  const std::uint64_t published_bytes = after.published_bytes() - before.published_bytes();
  const std::uint64_t backlog_change = state.backlog_bytes() - old_state.backlog_bytes();
  summary.set_published_bytes(summary.published_bytes() + published_bytes);
  summary.set_diverged_dataset_count(summary.diverged_dataset_count() + state.is_diverged() - old_state.is_diverged());
  summary.set_backlog_bytes(summary.backlog_bytes() + backlog_change);
  summary.set_backlog_event_count(summary.backlog_event_count() + get_backlog_event_count(state) -
                                  get_backlog_event_count(old_state));
  if (state.remote_safe_sequence() > old_state.remote_safe_sequence()) {
    summary.set_acknowledged_bytes(summary.acknowledged_bytes() + published_bytes - backlog_change);
  }

  if (state.size_bytes() == old_state.size_bytes() && state.file_count() == old_state.file_count()) return;
  const std::string usage_key = make_key(Table::kBeamline, get_beamline_name(path));
  pb::BeamlineUsage usage = read_record<pb::BeamlineUsage>(transaction_, usage_key).value_or(pb::BeamlineUsage{});
  usage.set_name(std::string(get_beamline_name(path)));
  usage.set_size_bytes(usage.size_bytes() + state.size_bytes() - old_state.size_bytes());
  usage.set_file_count(usage.file_count() + state.file_count() - old_state.file_count());
  put_record(usage_key, usage);
}

void ShardUpdate::update_staging_indexes(std::string_view path, const pb::Dataset::Staging& before,
                                         const pb::Dataset::Staging& after) {
  update_marker(make_key(Table::kFinishingDataset, path), before.final_state() != pb::DATASET_STATE_OPEN,
                after.final_state() != pb::DATASET_STATE_OPEN);
  if (before.oldest_unix_ns() != after.oldest_unix_ns()) {
    update_marker(make_key(Table::kStagingAge, before.oldest_unix_ns(), path), before.oldest_unix_ns() != 0, false);
    update_marker(make_key(Table::kStagingAge, after.oldest_unix_ns(), path), false, after.oldest_unix_ns() != 0);
  }
  pb::ShardSummary& summary = *shard_.mutable_summary();
  summary.set_staged_bytes(summary.staged_bytes() + after.size_bytes() - before.size_bytes());
  summary.set_staged_file_count(summary.staged_file_count() + after.file_count() - before.file_count());
}

void ShardUpdate::update_indexes(const pb::SegmentRecord& before, const pb::SegmentRecord& after) {
  const pb::Segment& old_segment = before.segment();
  const pb::Segment& segment = after.segment();
  const std::uint64_t segment_id = std::max(old_segment.segment_id(), segment.segment_id());
  pb::ShardSummary& summary = *shard_.mutable_summary();
  summary.set_segment_count(summary.segment_count() + after.has_segment() - before.has_segment());
  summary.set_undrained_bytes(summary.undrained_bytes() +
                              settings_.data_chunk_count() *
                                  (get_undrained_length(segment) - get_undrained_length(old_segment)));
  summary.set_open_segment_count(summary.open_segment_count() + update_marker(make_key(Table::kOpenSegment, segment_id),
                                                                              is_open(old_segment), is_open(segment)));
  summary.set_damaged_segment_count(
      summary.damaged_segment_count() +
      update_marker(make_key(Table::kDamagedSegment, segment_id), is_damaged(old_segment), is_damaged(segment)));
  if (is_damaged(old_segment) || is_damaged(segment)) {
    pb::SegmentRecord& changed = effects_.damaged_segments.emplace_back(after.has_segment() ? after : before);
    if (!after.has_segment()) changed.mutable_segment()->clear_chunks();
  }
  update_marker(make_key(Table::kDeadSegment, segment_id), is_dead(before), is_dead(after));
  if (segment.is_sealed() && !old_segment.is_sealed()) effects_.sealed_segments.push_back(segment);
  if (segment.is_sealed() && (!old_segment.is_sealed() || after.extent_count() != before.extent_count())) {
    effects_.sealed_segment_usages.push_back(describe_sealed_segment(after));
  } else if (!after.has_segment() && before.extent_count() > 0) {
    effects_.sealed_segment_usages.emplace_back(describe_sealed_segment(before)).extent_count = 0;
  }
  const bool is_used = after.extent_count() > before.extent_count() || segment.length() > old_segment.length() ||
                       after.writer_client_id() != before.writer_client_id();
  if (is_open(segment) && is_used) {
    effects_.open_segment_changes.push_back(
        {segment_id, after.dataset_path(), segment.length(), after.writer_client_id() != 0});
  }
  update_space_indexes(before, after);
  update_chunk_indexes(old_segment, segment);
}

void ShardUpdate::update_space_indexes(const pb::SegmentRecord& before, const pb::SegmentRecord& after) {
  pb::ShardSummary& summary = *shard_.mutable_summary();
  summary.set_dead_bytes(summary.dead_bytes() +
                         settings_.data_chunk_count() * (get_dead_length(after) - get_dead_length(before)));
  const std::string old_key = make_sparse_key(before);
  const std::string key = make_sparse_key(after);
  if (key == old_key) return;
  summary.set_sparse_segment_count(summary.sparse_segment_count() + update_marker(old_key, !old_key.empty(), false) +
                                   update_marker(key, false, !key.empty()));
}

void ShardUpdate::update_chunk_indexes(const pb::Segment& before, const pb::Segment& after) {
  const auto get_server_id = [](const pb::Segment& segment, int index) -> std::uint64_t {
    return index < segment.chunks_size() ? segment.chunks(index).server_id() : 0;
  };
  const bool is_removed = after.chunks().empty();
  bool changes_damage = is_removed && is_damaged(before);
  for (int index = 0; index < before.chunks_size(); ++index) {
    const pb::ChunkLocation& old_chunk = before.chunks(index);
    const bool is_replaced = !is_removed && after.chunks(index).generation() != old_chunk.generation();
    changes_damage |= !is_removed && !is_replaced && after.chunks(index).is_damaged() != old_chunk.is_damaged();
    if (is_removed || is_replaced) {
      effects_.unreferenced_chunks.emplace_back(ServerId{old_chunk.server_id()}, get_chunk_id(before, index));
    }
    if (old_chunk.server_id() != get_server_id(after, index)) {
      erase_key(make_key(Table::kServerSegment, old_chunk.server_id(), before.segment_id()));
    }
  }
  // After the erasures, because a server may give up one chunk and receive another in one command.
  for (int index = 0; index < after.chunks_size(); ++index) {
    if (get_server_id(after, index) != get_server_id(before, index)) {
      put_marker(make_key(Table::kServerSegment, get_server_id(after, index), after.segment_id()));
    }
  }
  pb::ShardSummary& summary = *shard_.mutable_summary();
  if (changes_damage) summary.set_damage_version(summary.damage_version() + 1);
}

}  // namespace paldera::metadata
