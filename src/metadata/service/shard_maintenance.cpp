#include "metadata/service/shard_maintenance.h"

#include "base/log.h"
#include "metadata/service/child_datasets.h"
#include "metadata/service/draft_leases.h"
#include "metadata/service/list_deleted_files.h"
#include "metadata/service/move_targets.h"
#include "metadata/service/open_segment_limits.h"
#include "metadata/service/open_segment_pressure.h"
#include "metadata/service/removable_segments.h"
#include "metadata/service/removal_backfill.h"
#include "metadata/service/staging_maintenance.h"
#include "metadata/service/unreplicated_copies.h"
#include "metadata/state/dataset_trimming.h"
#include "metadata/state/limits.h"
#include "topology/purge_suspension.h"

namespace paldera::metadata {
namespace {

constexpr Duration kSealPeriod = 250ms;
constexpr Duration kCollectionPeriod = 1s;
constexpr Duration kLeasePeriod = 5s;
constexpr Duration kHeldPurgePeriod = 10s;
constexpr Duration kClockPeriod = 1min;
constexpr Duration kTrimPeriod = 1min;
constexpr Duration kCommandTimeout = 30s;
// Of keys, each of which a replica reads, perhaps from its device, without yielding.
constexpr std::size_t kMaxExpiredBytesPerCommand = 2 * kKiB;

using KeyValues = std::vector<std::pair<std::string, std::string>>;

// Up to kMaxStepItemCount items of `table` in [begin, end). An empty bound is that of the table.
KeyValues read_step_items(const ShardSession& session, Table table, std::string begin = {}, std::string end = {}) {
  if (begin.empty()) begin = make_key(table);
  if (end.empty()) end = get_prefix_end(make_key(table));
  KeyValues items;
  if (begin >= end) return items;
  session.get_state().scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    items.emplace_back(key, value);
    return items.size() < kMaxStepItemCount;
  });
  return items;
}

class ShardMaintenance {
 public:
  ShardMaintenance(ShardSession& session, SegmentAllocator& allocator, DatasetLifecycle& lifecycle)
      : session_(session), allocator_(allocator), lifecycle_(lifecycle) {}

  // The jobs run independently, so that a long one delays no other.
  Task<void> run_jobs() {
    TaskGroup jobs;
    jobs.spawn_task(repeat_job(kSealPeriod, &ShardMaintenance::seal_segments));
    jobs.spawn_task(repeat_job(kSealPeriod, &ShardMaintenance::relieve_flash_pressure));
    jobs.spawn_task(repeat_job(kCollectionPeriod, &ShardMaintenance::expire_records));
    jobs.spawn_task(repeat_job(kCollectionPeriod, &ShardMaintenance::end_retention_periods));
    jobs.spawn_task(repeat_job(kCollectionPeriod, &ShardMaintenance::release_datasets));
    jobs.spawn_task(repeat_job(kCollectionPeriod, &ShardMaintenance::collect_discarded_lists));
    jobs.spawn_task(repeat_job(kCollectionPeriod, &ShardMaintenance::remove_dead_segments));
    jobs.spawn_task(repeat_job(kLeasePeriod, &ShardMaintenance::expire_drafts));
    jobs.spawn_task(repeat_job(kLeasePeriod, &ShardMaintenance::complete_removals));
    jobs.spawn_task(repeat_job(kClockPeriod, &ShardMaintenance::record_clock));
    jobs.spawn_task(repeat_job(kTrimPeriod, &ShardMaintenance::trim_removed_datasets));
    jobs.spawn_task(repeat_job(kLeasePeriod, &ShardMaintenance::end_retirements));
    jobs.spawn_task(repeat_job(kLeasePeriod, &ShardMaintenance::resume_finishes));
    co_await jobs.join_tasks();
  }

 private:
  using ItemVisitor = Task<Status> (ShardMaintenance::*)(const KeyValues&);

  Task<void> repeat_job(Duration period, Task<Status> (ShardMaintenance::*job)()) {
    while (true) {
      co_await session_.get_clock().sleep_for(period);
      const Status status = co_await (this->*job)();
      if (!status.is_ok())
        log_debug("maintenance of shard {}: {}", session_.get_shard_id(), status.get_error().message);
    }
  }

  Deadline get_deadline() const { return session_.get_clock().get_deadline(kCommandTimeout); }

  Task<Status> submit_operations(std::vector<pb::Operation> operations) {
    CO_RETURN_IF_ERROR(session_.check_active());
    co_return to_status(
        co_await session_.submit_operations(std::move(operations), CommandPriority::kMaintenance, get_deadline()));
  }

  Task<Status> seal_segments() { return allocator_.seal_expired_segments(session_, get_deadline()); }

  Task<Status> relieve_flash_pressure() {
    std::vector<std::uint64_t> segment_ids = list_excess_segments(session_);
    if (segment_ids.empty()) segment_ids = list_segments_to_seal_early(session_);
    std::vector<pb::Operation> operations;
    for (const std::uint64_t segment_id : segment_ids) operations.emplace_back().set_seal_segment_id(segment_id);
    co_return co_await submit_operations(std::move(operations));
  }

  // Visits the keys of `table` from `cursor` up to `end` in steps, and advances `cursor` past those it has finished.
  Task<Status> visit_table(Table table, ItemVisitor visit_items, std::string& cursor, std::string end = {}) {
    while (true) {
      const KeyValues items = read_step_items(session_, table, cursor, end);
      if (items.empty()) co_return Status{};
      CO_RETURN_IF_ERROR(co_await (this->*visit_items)(items));
      cursor = get_key_successor(items.back().first);
      if (items.size() < kMaxStepItemCount) co_return Status{};
      co_await yield_execution();
    }
  }

  Task<Status> visit_whole_table(Table table, ItemVisitor visit_items) {
    std::string cursor;
    co_return co_await visit_table(table, visit_items, cursor);
  }

  Task<Status> expire_records() {
    return visit_table(Table::kExpiry, &ShardMaintenance::erase_expired_keys, expiry_cursor_,
                       make_key(Table::kExpiry, session_.get_shard_clock_ns()));
  }

  Task<Status> erase_expired_keys(const KeyValues& items) {
    for (std::size_t index = 0; index < items.size();) {
      std::vector<pb::Operation> operations;
      for (std::size_t size_bytes = 0; index < items.size() && size_bytes < kMaxExpiredBytesPerCommand; ++index) {
        operations.emplace_back().set_expire_record_key(items[index].first);
        size_bytes += items[index].second.size();
      }
      CO_RETURN_IF_ERROR(co_await submit_operations(std::move(operations)));
    }
    co_return Status{};
  }

  Task<Status> release_datasets() {
    return visit_whole_table(Table::kDeferringDataset, &ShardMaintenance::release_events);
  }
  Task<Status> collect_discarded_lists() {
    return visit_table(Table::kDiscardedList, &ShardMaintenance::collect_lists, discard_cursor_);
  }
  Task<Status> remove_dead_segments() {
    CO_RETURN_IF_ERROR(co_await visit_whole_table(Table::kDeadSegment, &ShardMaintenance::remove_segments));
    co_return co_await backfill_segment_removals(session_, get_deadline());
  }

  // An idle shard would otherwise lose the time since its last command at every change of leader.
  Task<Status> record_clock() {
    const KeyValueReader& state = session_.get_state();
    if (session_.get_shard_clock_ns() < session_.read_shard().clock_ns() + kClockPeriod.count() ||
        !(has_key_with_prefix(state, make_key(Table::kRetention)) ||
          has_key_with_prefix(state, make_key(Table::kRemovedDataset)) ||
          has_key_with_prefix(state, make_key(Table::kExpiry)))) {
      co_return Status{};
    }
    pb::Operation operation;
    operation.set_records_header(true);
    co_return co_await submit_operations({operation});
  }

  // By the shard clock, because a purge cannot be undone and a leader's wall clock may be years ahead.
  Task<Status> end_retention_periods() {
    if (first_held_purge_key_ && session_.get_clock().get_time() >= held_purge_retry_time_) {
      retention_cursor_ = std::min(retention_cursor_, *std::exchange(first_held_purge_key_, std::nullopt));
    }
    const std::uint64_t now_ns = session_.get_shard_clock_ns();
    const std::uint64_t retention_ns = session_.get_settings().retention_ns();
    if (is_read_only_site(session_.get_role()) || retention_ns >= now_ns) co_return Status{};
    // A server that has just started may have a map from before the promotion.
    const pb::ClusterMap& map = session_.get_view().get_map();
    if (map.version() < session_.read_shard().map_version() || are_purges_suspended(map)) co_return Status{};
    const std::uint64_t end_ns = now_ns - retention_ns;
    CO_RETURN_IF_ERROR(co_await visit_table(Table::kRetention, &ShardMaintenance::purge_files, retention_cursor_,
                                            make_key(Table::kRetention, end_ns)));
    // A deletion that is still being committed has a time that is already past.
    const std::uint64_t committed_ns = now_ns - std::min<std::uint64_t>(now_ns, kCommandTimeout.count());
    retention_cursor_ = make_key(Table::kRetention, std::min(end_ns, committed_ns));
    co_return Status{};
  }

  Task<Status> purge_files(const KeyValues& items) {
    Clock& clock = session_.get_clock();
    const TimePoint start_time = clock.get_time();
    std::vector<std::string> keys;
    std::vector<pb::DeletedFile> files;
    for (const auto& [key, value] : items) {
      const auto reference = parse_record<pb::FileReference>(value);
      const pb::DatasetRecord record = session_.read_dataset(reference.dataset_path()).value_or(pb::DatasetRecord{});
      const Result<LocatedFile> file = DatasetReader(session_.get_state(), record).find_file(reference.file_id());
      if (!file.is_ok()) continue;
      keys.push_back(key);
      files.push_back(describe_deleted_file(record, *file));
    }
    CO_ASSIGN_OR_RETURN(auto copy_paths, co_await find_unreplicated_copies(session_.get_view(), lifecycle_.get_router(),
                                                                           files, "", get_deadline()));
    if (session_.get_view().get_map().has_lost_primary()) {
      CO_ASSIGN_OR_RETURN(auto target_paths, co_await find_missing_move_targets(
                                                 session_.get_view(), lifecycle_.get_router(), files, get_deadline()));
      copy_paths.merge(target_paths);
    }
    // The search calls every shard, and gets at most half of the time.
    co_await clock.sleep_for(clock.get_time() - start_time);
    std::vector<pb::Operation> operations;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const std::string& key = keys[index];
      if (!copy_paths.contains(index)) {
        operations.emplace_back().set_end_retention_key(key);
        continue;
      }
      if (!first_held_purge_key_) held_purge_retry_time_ = clock.get_deadline(kHeldPurgePeriod);
      first_held_purge_key_ = std::min(key, first_held_purge_key_.value_or(key));
    }
    const Deadline pacing_deadline = session_.deletion_pacer.get_pacing_deadline(get_deadline());
    for (std::span<const pb::Operation> rest = operations; !rest.empty();) {
      const std::size_t count = co_await session_.deletion_pacer.wait_for_turn(rest.size(), pacing_deadline);
      CO_RETURN_IF_ERROR(co_await submit_operations({rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(count)}));
      rest = rest.subspan(count);
    }
    co_return Status{};
  }

  bool has_due_release(std::string_view dataset_path) const {
    const std::optional<pb::DatasetRecord> record = session_.read_dataset(dataset_path);
    if (!record) return false;
    const std::uint64_t due_sequence = has_replica_site(session_.get_role()) ? record->dataset().remote_safe_sequence()
                                                                             : record->dataset().last_sequence();
    bool is_due = false;
    scan_prefix(session_.get_state(), make_key(Table::kDeferredRelease, record->dataset_id()),
                make_key(Table::kDeferredRelease, record->dataset_id(), record->released_sequence() + 1),
                [&](std::string_view key, std::string_view) {
                  is_due = take_key_integer(key) <= due_sequence;
                  return false;
                });
    return is_due;
  }

  Task<Status> release_events(const KeyValues& items) {
    for (const auto& [key, value] : items) {
      pb::Operation operation;
      operation.set_release_dataset_path(key.substr(1));
      // Bounded, because a busy dataset has new releases after every commit.
      for (std::size_t step = 0; step < 64 && has_due_release(operation.release_dataset_path()); ++step) {
        CO_RETURN_IF_ERROR(co_await submit_operations({operation}));
      }
    }
    co_return Status{};
  }

  Task<Status> collect_lists(const KeyValues& items) {
    constexpr std::size_t kMaxListsPerCommand = 16;
    std::vector<std::string> keys;
    for (std::size_t index = 0; index < items.size() || !keys.empty();) {
      while (index < items.size() && keys.size() < kMaxListsPerCommand) keys.push_back(items[index++].first);
      std::vector<pb::Operation> operations;
      for (const std::string& key : keys) operations.emplace_back().set_collect_list_key(key);
      CO_RETURN_IF_ERROR(co_await submit_operations(std::move(operations)));
      std::erase_if(keys, [&](const std::string& key) { return !session_.get_state().get_value(key); });
    }
    co_return Status{};
  }

  Task<Status> remove_segments(const KeyValues& items) {
    std::vector<std::uint64_t> segment_ids;
    for (const auto& [key, value] : items) {
      std::string_view suffix = std::string_view(key).substr(1);
      segment_ids.push_back(take_key_integer(suffix));
    }
    segment_ids = co_await select_removable_segments(session_, allocator_.get_chunk_servers(), std::move(segment_ids));
    std::vector<pb::Operation> operations;
    for (const std::uint64_t segment_id : segment_ids) operations.emplace_back().set_remove_segment_id(segment_id);
    co_return co_await submit_operations(std::move(operations));
  }

  Task<Status> trim_removed_datasets() {
    // A rejoin compares a promoted site's events with the former primary's, to find the files that it lacks.
    if (session_.get_role() != pb::SITE_ROLE_PROMOTED) {
      CO_RETURN_IF_ERROR(co_await visit_whole_table(Table::kRemovedDataset, &ShardMaintenance::trim_datasets));
    }
    co_return co_await visit_whole_table(Table::kRetiredDataset, &ShardMaintenance::collect_datasets);
  }

  Task<Status> trim_datasets(const KeyValues& items) {
    const TrimTime now{session_.get_format_version(), to_unix_nanoseconds(session_.get_clock().get_wall_time()),
                       session_.get_shard_clock_ns()};
    const Duration history_retention = decode_history_retention(session_.get_settings().history_retention_ns());
    std::vector<pb::Operation> operations;
    for (const auto& [key, value] : items) {
      const std::optional<pb::DatasetRecord> record = session_.read_dataset(key.substr(1));
      if (!record ||
          !is_dataset_trimmable(session_.get_state(), *record, session_.get_role(), now, history_retention)) {
        continue;
      }
      // An unavailable child delays only the trim of its parent.
      const Result<bool> has_child =
          co_await has_untrimmed_child(session_, lifecycle_.get_router(), *record, kCommandTimeout);
      CO_RETURN_IF_ERROR(session_.check_active());
      if (has_child.is_ok() && !*has_child) operations.emplace_back().set_trim_dataset_path(key.substr(1));
    }
    co_return co_await submit_operations(std::move(operations));
  }

  Task<Status> collect_datasets(const KeyValues& items) {
    for (const auto& [key, value] : items) {
      std::string_view suffix = std::string_view(key).substr(1);
      pb::Operation operation;
      operation.set_collect_dataset_id(take_key_integer(suffix));
      while (session_.get_state().get_value(key)) CO_RETURN_IF_ERROR(co_await submit_operations({operation}));
    }
    co_return Status{};
  }

  Task<Status> complete_removals() {
    if (is_read_only_site(session_.get_role())) co_return Status{};
    for (const auto& [key, value] : read_step_items(session_, Table::kPendingRemoval)) {
      CO_RETURN_IF_ERROR(co_await lifecycle_.complete_removal(session_, key.substr(1), get_deadline()));
    }
    co_return Status{};
  }

  // Readers have had no time to renew their leases with a new leader.
  Task<Status> end_retirements() {
    expire_read_leases(session_);
    if (session_.get_clock().get_time() < start_time_ + kRetirementPeriod) co_return Status{};
    co_return co_await visit_table(Table::kRetirement, &ShardMaintenance::free_retired_versions, retirement_cursor_,
                                   make_key(Table::kRetirement, session_.get_shard_clock_ns()));
  }

  Task<Status> free_retired_versions(const KeyValues& items) {
    std::vector<pb::Operation> operations;
    for (const auto& [key, value] : items) {
      pb::Operation::EndRetirement& operation = *operations.emplace_back().mutable_end_retirement();
      operation.set_key(key);
      operation.set_is_postponed(has_reader(session_, key));
    }
    return submit_operations(std::move(operations));
  }

  Task<Status> resume_finishes() {
    return visit_whole_table(Table::kFinishingDataset, &ShardMaintenance::finish_datasets);
  }

  Task<Status> finish_datasets(const KeyValues& items) {
    for (const auto& [key, value] : items) {
      pb::Operation operation;
      operation.set_finish_staging_path(key.substr(1));
      while (session_.get_state().get_value(key) && !is_read_only_site(session_.get_role()) &&
             check_finish_backlog(session_, operation.finish_staging_path()).is_ok()) {
        CO_RETURN_IF_ERROR(co_await submit_operations({operation}));
      }
    }
    co_return Status{};
  }

  Task<Status> expire_drafts() { return leases_.expire_drafts(get_deadline()); }

  ShardSession& session_;
  SegmentAllocator& allocator_;
  DatasetLifecycle& lifecycle_;
  DraftLeases leases_{session_};
  const TimePoint start_time_ = session_.get_clock().get_time();
  // No key appears before these, so erased keys, which the store skips one by one, are not scanned again.
  std::string expiry_cursor_;
  std::string retention_cursor_;
  std::string discard_cursor_;
  std::string retirement_cursor_;
  // Of the files behind retention_cursor_ that were not purged because they have unreplicated copies.
  std::optional<std::string> first_held_purge_key_;
  TimePoint held_purge_retry_time_;
};

}  // namespace

Task<void> run_shard_maintenance(ShardSession& session, SegmentAllocator& allocator, DatasetLifecycle& lifecycle) {
  ShardMaintenance maintenance(session, allocator, lifecycle);
  co_await maintenance.run_jobs();
}

}  // namespace paldera::metadata
