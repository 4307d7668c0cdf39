#include "metadata/service/pending_events.h"

#include <algorithm>
#include <set>

#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/service/awaited_files.h"
#include "metadata/service/close_waits.h"
#include "metadata/service/identity_checks.h"
#include "metadata/service/lease_checks.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/sliced_scanner.h"
#include "metadata/service/unreplicated_copies.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/staged_reader.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxIndexedDirectoryCount = 65536;
constexpr std::size_t kPathKeyCount = 8;  // The scanned keys that cost as much as the point reads for one path.

// The directories below the dataset's root that hold the event's paths, or the root for an event of the whole dataset.
std::vector<std::string_view> list_changed_directories(const pb::Event& event, std::string_view dataset_path) {
  if (event.path() == dataset_path) return {dataset_path};
  std::vector<std::string_view> directories;
  for (const std::string* path : {&event.path(), &event.old_path()}) {
    if (path->empty()) continue;
    for (std::string_view parent = get_parent_path(*path); parent.size() > dataset_path.size();
         parent = get_parent_path(parent)) {
      directories.push_back(parent);
    }
  }
  return directories;
}

void report_lost_file(const pb::DatasetRecord& record, const pb::EntryRecord& file, const std::string& path,
                      pb::PendingEvents& pending) {
  pending.set_lost_path(path);
  if (!file.entry().is_lost() && is_file_missing_at_peer(record.dataset(), file.entry().sequence()))
    pending.set_unreadable_path(path);
}

}  // namespace

// The work of one request.
class PendingEventFinder::Search {
 public:
  Search(ShardSession& session, const pb::GetPendingEvents::Request& request, const CallContext& call,
         LeaseState lease_state, std::shared_ptr<DirectoryIndex>& cached_index)
      : session_(session),
        lease_state_(lease_state),
        scanner_(session, call),
        cached_index_(cached_index),
        requested_paths_(request.paths().begin(), request.paths().end()) {}

  Task<Status> search_path(std::string path, pb::PendingEvents& pending) {
    CO_RETURN_IF_ERROR(co_await scanner_.count_keys(kPathKeyCount));
    const pb::SiteSettings& settings = session_.get_settings();
    const bool is_dataset = get_directory_dataset(settings, path) == path;
    const std::string_view entry_dataset = get_entry_dataset(settings, path);
    if (path != "/" && get_dataset_shard(settings, entry_dataset) == session_.get_shard_id()) {
      CO_RETURN_IF_ERROR(co_await search_entry(std::string(entry_dataset), path, is_dataset, pending));
    }
    if (!is_dataset) co_return Status{};

    // Datasets with a lost file have no index, so the records are scanned and not the markers of the backlog.
    std::vector<pb::DatasetRecord> lossy_datasets;
    const auto add_dataset = [&](const pb::DatasetRecord& record) {
      add_target(record, record.dataset().last_sequence(), pending);
      if (may_have_unreplicated_loss(record.dataset())) lossy_datasets.push_back(record);
      if (record.dataset().has_staging()) pending.set_staging_path(record.dataset().path());
    };
    if (path != "/") add_dataset(session_.read_dataset(path).value_or(pb::DatasetRecord{}));
    if (is_shallow_dataset(session_.get_settings(), path)) {
      const std::string prefix = make_key(Table::kDataset, path, path == "/" ? "" : "/");
      CO_RETURN_IF_ERROR(co_await scan_values(prefix, get_prefix_end(prefix), [&](std::string_view value) {
        add_dataset(parse_record<pb::DatasetRecord>(value));
      }));
    }
    for (const pb::DatasetRecord& record : lossy_datasets) {
      CO_RETURN_IF_ERROR(co_await search_lost_files(record, path, pending));
    }
    co_return Status{};
  }

  // Adds the files that have left `path` after `reached_targets` to `pending`, the result of search_path().
  Task<Status> search_awaited_files(
      std::string path, const google::protobuf::RepeatedPtrField<pb::PendingEvents::Target>& reached_targets,
      pb::PendingEvents& pending) {
    std::set<std::string> changed_datasets;
    for (const pb::PendingEvents::Target& target : pending.targets()) changed_datasets.insert(target.dataset_path());
    const std::string entry_dataset(path == "/" ? std::string_view(path)
                                                : get_entry_dataset(session_.get_settings(), path));
    std::set<std::string_view> searched_datasets;
    for (const pb::PendingEvents::Target& reached : reached_targets) {
      const std::string& dataset_path = reached.dataset_path();
      CO_RETURN_IF_ERROR(validate_path(dataset_path));
      if (!pending.lost_path().empty()) break;
      if (dataset_path != entry_dataset && !is_path_within(dataset_path, path)) continue;
      if (!searched_datasets.insert(dataset_path).second) continue;
      const pb::DatasetRecord record = session_.read_dataset(dataset_path).value_or(pb::DatasetRecord{});
      const pb::Dataset& dataset = record.dataset();
      if (reached.sequence() >= dataset.last_sequence()) continue;
      const bool is_unchanged_file = dataset_path == entry_dataset && dataset_path != path &&
                                     !changed_datasets.contains(dataset_path) && has_file(record, path);
      const bool may_have_purged_file =
          !is_unchanged_file &&
          session_.get_state().get_value(make_key(Table::kDeferringDataset, dataset_path)).has_value();
      if (!may_have_purged_file && !may_have_unreplicated_loss(dataset) &&
          record.last_rewrite_sequence() <= dataset.remote_safe_sequence()) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const AwaitedFileChanges changes,
                          co_await find_awaited_file_changes(session_, scanner_, record, path, reached.sequence()));
      if (!changes.lost_path.empty()) report_lost_path(record, changes.lost_path, pending);
      if (changes.required_sequence <= dataset.remote_safe_sequence()) continue;
      add_target(record, changes.required_sequence, pending);
      pending.mutable_targets()->rbegin()->set_has_rewritten_file(true);
    }
    co_return Status{};
  }

 private:
  // Without the lease, any acknowledgement of the dataset may be withdrawn.
  void add_target(const pb::DatasetRecord& record, std::uint64_t sequence, pb::PendingEvents& pending) const {
    const std::uint64_t acknowledged_sequence = record.dataset().remote_safe_sequence();
    const bool is_acknowledged = sequence <= acknowledged_sequence;
    if (is_acknowledged && (lease_state_ == LeaseState::kHeld || acknowledged_sequence == 0)) return;
    pb::PendingEvents::Target& target = *pending.add_targets();
    target.set_dataset_path(record.dataset().path());
    target.set_sequence(std::max(sequence, acknowledged_sequence));
    target.set_time_unix_ns(read_event_time(session_.get_state(), record, target.sequence()));
    // A running wait adds only targets with this flag. It must also await what the replica has lost, or may have.
    const std::uint64_t required_sequence =
        std::max(record.last_rewrite_sequence(), record.dataset().withdrawn_sequence());
    target.set_has_rewritten_file(lease_state_ != LeaseState::kHeld || required_sequence > acknowledged_sequence);
    target.set_is_acknowledged(is_acknowledged);
  }

  bool has_file(const pb::DatasetRecord& record, std::string_view path) const {
    const Result<PathLocation> location = DatasetReader(session_.get_state(), record).find_entry(path);
    return location.is_ok() && location->record->entry().type() != pb::ENTRY_TYPE_DIRECTORY;
  }

  // The entry itself, and what lies below it in the same dataset.
  Task<Status> search_entry(std::string dataset_path, std::string path, bool is_dataset, pb::PendingEvents& pending) {
    if (!is_dataset || entry_dataset_.dataset().path() != dataset_path) {
      entry_dataset_ = session_.read_dataset(dataset_path).value_or(pb::DatasetRecord{});
    }
    const pb::DatasetRecord& record = entry_dataset_;
    if (record.dataset().has_staging()) {
      const pb::DatasetRecord tree = make_staged_tree(record);
      pending.set_is_absent(!DatasetReader(session_.get_state(), tree).find_entry(path).is_ok());
      if (!pending.is_absent()) pending.set_staging_path(dataset_path);
      co_return Status{};
    }
    const DatasetReader reader(session_.get_state(), record);
    const bool is_live = record.has_dataset() && is_live_dataset(record);
    const Result<PathLocation> location = is_live ? reader.find_entry(path) : PathLocation{};
    if (!location.is_ok() || !location->record) {
      pending.set_is_absent(true);
      co_return Status{};
    }
    std::uint64_t sequence = reader.find_pending_sequence(*location->record, path);
    if (may_lack_remote_copy(*location->record)) report_lost_file(record, *location->record, path, pending);
    if (location->record->entry().type() == pb::ENTRY_TYPE_DIRECTORY && !is_dataset) {
      CO_ASSIGN_OR_RETURN(const std::uint64_t last_change, co_await find_last_change(record, path));
      sequence = std::max(sequence, last_change);
      if (may_have_unreplicated_loss(record.dataset())) {
        CO_RETURN_IF_ERROR(co_await search_lost_files(record, path, pending));
      }
    }
    add_target(record, sequence, pending);
    co_return Status{};
  }

  Task<Status> search_lost_files(const pb::DatasetRecord& record, std::string directory, pb::PendingEvents& pending) {
    const auto [position, is_new] = lost_paths_.try_emplace(record.dataset_id());
    std::map<std::string_view, std::string>& lost_paths = position->second;
    if (is_new) {
      const std::string prefix = make_key(Table::kEntry, record.dataset_id());
      CO_RETURN_IF_ERROR(co_await scan_values(prefix, get_prefix_end(prefix), [&](std::string_view value) {
        const auto entry = parse_record<pb::EntryRecord>(value);
        if (!may_lack_remote_copy(entry)) return;
        const auto file = DatasetReader(session_.get_state(), record).find_file(entry.entry().sequence());
        if (!file.is_ok()) return;
        for (std::string_view ancestor = file->path; ancestor != "/";) {
          ancestor = get_parent_path(ancestor);
          const auto requested = requested_paths_.find(ancestor);
          if (requested != requested_paths_.end()) lost_paths.try_emplace(*requested, file->path);
        }
      }));
    }
    const auto found = lost_paths.find(directory);
    if (found == lost_paths.end()) co_return Status{};
    report_lost_path(record, found->second, pending);
    co_return Status{};
  }

  void report_lost_path(const pb::DatasetRecord& record, const std::string& path, pb::PendingEvents& pending) const {
    const Result<PathLocation> location = DatasetReader(session_.get_state(), record).find_entry(path);
    report_lost_file(record, location.is_ok() ? *location->record : pb::EntryRecord{}, path, pending);
  }

  // The last event below `directory`, if it is unacknowledged.
  Task<Result<std::uint64_t>> find_last_change(const pb::DatasetRecord& record, std::string directory) {
    const pb::Dataset& dataset = record.dataset();
    if (dataset.remote_safe_sequence() == dataset.last_sequence()) co_return 0;
    const std::shared_ptr<DirectoryIndex> index = get_index(record);
    std::uint64_t last_change = 0;
    for (const std::string& key : {directory, dataset.path()}) {
      const auto found = index->last_sequences.find(key);
      if (found != index->last_sequences.end()) last_change = std::max(last_change, found->second);
    }
    if (index->end_sequence >= dataset.last_sequence()) co_return last_change;
    const auto visit_event = [&](std::string_view value) {
      const auto stored = parse_record<pb::EventRecord>(value);
      const pb::Event& event = stored.event();
      // Another request may have indexed the event while this one was suspended.
      const bool extends_index =
          event.sequence() == index->end_sequence + 1 && index->last_sequences.size() < kMaxIndexedDirectoryCount;
      for (const std::string_view changed : list_changed_directories(event, dataset.path())) {
        if (changed == directory || changed == dataset.path()) last_change = event.sequence();
        if (extends_index) index->last_sequences[std::string(changed)] = event.sequence();
      }
      if (extends_index) {
        index->end_sequence = event.sequence();
        index->end_digest = event.digest();
      }
    };
    CO_RETURN_IF_ERROR(co_await scan_values(make_key(Table::kEvent, record.dataset_id(), index->end_sequence + 1),
                                            make_key(Table::kEvent, record.dataset_id(), dataset.last_sequence() + 1),
                                            visit_event));
    co_return last_change;
  }

  std::shared_ptr<DirectoryIndex> get_index(const pb::DatasetRecord& record) {
    const std::uint64_t acknowledged_sequence = record.dataset().remote_safe_sequence();
    if (cached_index_ && cached_index_->dataset_path == record.dataset().path() &&
        cached_index_->begin_sequence <= acknowledged_sequence && acknowledged_sequence < cached_index_->end_sequence) {
      const auto last = DatasetReader(session_.get_state(), record).read_event(cached_index_->end_sequence);
      if (last && last->event().digest() == cached_index_->end_digest) return cached_index_;
    }
    cached_index_ = std::make_shared<DirectoryIndex>(
        DirectoryIndex{record.dataset().path(), acknowledged_sequence, acknowledged_sequence});
    return cached_index_;
  }

  Task<Status> scan_values(std::string begin, std::string end, std::function<void(std::string_view)> visitor) {
    return scanner_.scan_range(std::move(begin), std::move(end),
                               [visitor = std::move(visitor)](std::string_view, std::string_view value) {
                                 visitor(value);
                                 return true;
                               });
  }

  ShardSession& session_;
  LeaseState lease_state_;
  SlicedScanner scanner_;
  std::shared_ptr<DirectoryIndex>& cached_index_;
  pb::DatasetRecord
      entry_dataset_;  // Of the last entry. The datasets of a listing share it, and have no ancestors in it.
  std::set<std::string_view> requested_paths_;
  // One lost file below each of requested_paths_, by dataset id.
  std::map<std::uint64_t, std::map<std::string_view, std::string>> lost_paths_;
};

Status check_pending_event_paths(const Principal& principal,
                                 const google::protobuf::RepeatedPtrField<std::string>& paths) {
  if (std::cmp_greater(paths.size(), kMaxPageItemCount)) {
    return make_error(ErrorCode::kLimitExceeded, "the request has {} paths; the limit is {}", paths.size(),
                      kMaxPageItemCount);
  }
  for (const std::string& path : paths) {
    RETURN_IF_ERROR(validate_path(path));
    if (!is_directory_visible(principal, path)) return principal.check_permission(pb::PERMISSION_READ, path);
  }
  return {};
}

void redact_pending_events(const Principal& principal, const std::string& path, pb::PendingEvents& pending) {
  auto& targets = *pending.mutable_targets();
  targets.erase(
      std::remove_if(targets.begin(), targets.end(),
                     [&](const auto& target) { return !is_directory_visible(principal, target.dataset_path()); }),
      targets.end());
  if (!pending.lost_path().empty() && !has_any_permission(principal, pending.lost_path())) pending.set_lost_path(path);
  if (!pending.unreadable_path().empty() && !has_any_permission(principal, pending.unreadable_path()))
    pending.set_unreadable_path(path);
  if (!pending.staging_path().empty() && !is_directory_visible(principal, pending.staging_path())) {
    pending.set_staging_path(path);
  }
}

Task<Result<pb::GetPendingEvents::Response>> PendingEventFinder::serve_request(ShardSession& session,
                                                                               const CallContext& call,
                                                                               pb::GetPendingEvents::Request request) {
  CO_RETURN_IF_ERROR(check_pending_event_paths(*call.principal, request.paths()));
  if (!(request.paths().empty() ? serves_move_searches(session.get_role()) : has_replica_site(session.get_role()))) {
    co_return Error{ErrorCode::kInvalidArgument, "this site has no replica"};
  }
  CO_RETURN_IF_ERROR(co_await wait_for_closes_in_trees(session, {request.paths().begin(), request.paths().end()}));
  std::set<std::uint64_t> source_sizes;  // The target of a move can be anywhere, and has the size of its source.
  for (const pb::MoveSource& source : request.move_sources()) source_sizes.insert(source.size());
  CO_RETURN_IF_ERROR(co_await wait_for_closes_of_sizes(session, std::move(source_sizes)));
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(call, ReadClass::kLookup));
  const LeaseState lease_state = get_lease_state(session, *call.principal);
  Search search(session, request, call, lease_state, index_);
  pb::GetPendingEvents::Response response;
  for (const std::string& path : request.paths()) {
    pb::PendingEvents& pending = *response.add_results();
    CO_RETURN_IF_ERROR(co_await search.search_path(path, pending));
    if (response.results_size() == 1) {
      CO_RETURN_IF_ERROR(co_await search.search_awaited_files(path, request.reached_targets(), pending));
    }
    if (std::ranges::any_of(pending.targets(), &pb::PendingEvents::Target::is_acknowledged)) {
      CO_RETURN_IF_ERROR(check_lease_not_expected(session, lease_state));
    }
    redact_pending_events(*call.principal, path, pending);
  }
  CO_RETURN_IF_ERROR(co_await search_shard_for_copies(session, call, request, response));
  co_return response;
}

}  // namespace paldera::metadata
