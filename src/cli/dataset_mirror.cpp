#include "cli/dataset_mirror.h"

#include <cinttypes>
#include <climits>
#include <cstdio>
#include <set>

#include "base/path.h"
#include "cli/exit_status.h"
#include "cli/mirror_changes.h"
#include "cli/renamed_entries.h"
#include "client/dataset_end.h"
#include "rpc/conversions.h"
#include "topology/event_identity.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventPageSize = 1000;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kReplicationWait = 10s;
constexpr Duration kReplicationStallTimeout = 60s;

// Precedes the checkpoint while its event is being applied.
constexpr std::string_view kPendingPrefix = "pending ";

std::string format_dataset_tag(std::string_view dataset_path) {
  return format_checksum(compute_checksum(as_byte_span(dataset_path)));
}

// The time ties the checkpoint to one history of the dataset.
std::string format_checkpoint(std::string_view dataset_path, const pb::Event& event) {
  return fmt::format("v2 {} {} {}", event.sequence(), get_event_identity(event).time_unix_ns(),
                     format_dataset_tag(dataset_path));
}

// Written by version 0.1.0, for renames.
std::string format_version_1_checkpoint(const pb::Event& event) {
  return fmt::format("v1 {} {}", event.sequence(), format_checksum(event.digest()));
}

std::optional<std::uint64_t> parse_checkpoint_sequence(const std::string& checkpoint) {
  std::uint64_t sequence = 0;
  if (std::sscanf(checkpoint.c_str(), "v%*d %" SCNu64, &sequence) != 1) return std::nullopt;
  return sequence;
}

// True if the event takes a name away.
bool is_vacating_event(const pb::Event& event) {
  return event.type() == pb::EVENT_TYPE_RENAME || event.type() == pb::EVENT_TYPE_DELETE ||
         event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY || event.type() == pb::EVENT_TYPE_TRIMMED;
}

// The shard clears the digest for a key that reads only a part of the dataset. The rename of a directory, which has no
// size, can then move entries into or out of the key's grants.
bool keeps_readable_entries(const pb::Event& rename) {
  return rename.digest() != 0 || rename.size() != 0 || rename.is_old_path_readable();
}

void record_vacating_event(RenameLog& renames, const pb::Event& event, std::string_view dataset_path) {
  if (event.type() == pb::EVENT_TYPE_RENAME) {
    renames.add_rename(event.sequence(), event.old_path(), keeps_readable_entries(event) ? event.path() : "");
  } else if (is_vacating_event(event) && event.path() != dataset_path) {
    renames.add_rename(event.sequence(), event.path(), "");
  }
}

// The key of an entry's mode in a RenameLog: it is renamed with `path`, and a change of the mode deletes it.
std::string make_mode_key(const std::string& path) { return path + "/."; }

Task<Result<pb::ReadEvents::Response>> read_events_with_retry(Session& session, pb::ReadEvents::Request request) {
  while (true) {
    auto page = co_await session.get_reader().read_events(request);
    if (page.is_ok() || !is_outage(page.get_error(), /*may_be_at_primary=*/true)) co_return page;
    co_await session.get_clock().sleep_for(kRetryDelay);
  }
}

}  // namespace

Task<Result<pb::DatasetState>> DatasetMirror::mirror_events(EventSource source, std::uint64_t from_sequence,
                                                            Client::EventVisitor visitor) {
  CO_RETURN_IF_ERROR(co_await load_checkpoint());
  from_sequence_ = from_sequence;
  if (checkpoint_sequence_) from_sequence = std::min(from_sequence, *checkpoint_sequence_ + 1);
  const Promise<Result<pb::DatasetState>> result;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> { result.set_value(co_await visit_applied_events(visitor)); });
  tasks.spawn_task([&]() -> Task<void> {
    const Result<pb::DatasetState> state =
        co_await source(from_sequence, [this](pb::Event event) { return start_event(std::move(event)); });
    co_await wait_for_pending_events();
    const Status status = root_mode_ != nullptr && state.is_ok() ? co_await root_mode_->adopt_mode() : Status{};
    result.set_value(status.is_ok() ? state : Result<pb::DatasetState>(status.get_error()));
  });
  if (root_mode_ != nullptr) {
    tasks.spawn_task([&]() -> Task<void> { result.set_value(co_await root_mode_->poll_mode()); });
  }
  co_return co_await result.take_value();
}

// Ignores the checkpoint of another dataset.
Task<Status> DatasetMirror::load_checkpoint() {
  CO_ASSIGN_OR_RETURN(std::string checkpoint, directory_.load_checkpoint());
  const bool is_pending = checkpoint.starts_with(kPendingPrefix);
  if (is_pending) checkpoint.erase(0, kPendingPrefix.size());
  const std::optional<std::uint64_t> parsed_sequence = parse_checkpoint_sequence(checkpoint);
  if (!parsed_sequence) co_return Status{};
  const std::uint64_t sequence = *parsed_sequence;
  const bool is_version_1 = checkpoint.starts_with("v1 ");
  if (!is_version_1 && !checkpoint.ends_with(format_dataset_tag(dataset_path_))) co_return Status{};
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path_);
  request.set_from_sequence(1);
  request.set_limit(kEventPageSize);
  for (RenameLog renames; request.from_sequence() <= sequence;) {
    const auto page = co_await read_events_with_retry(session_, request);
    if (page.has_error(ErrorCode::kNotFound)) break;
    CO_RETURN_IF_ERROR(page);
    for (const pb::Event& event : page->events()) {
      record_vacating_event(renames, event, dataset_path_);
      if (format_checkpoint(dataset_path_, event) == checkpoint || format_version_1_checkpoint(event) == checkpoint) {
        checkpoint_sequence_ = sequence;
        has_earlier_events_ = true;
        applied_renames_ = std::move(renames);
        // No later event was applied, so repeating this one cannot affect a newer entry.
        co_return is_pending ? co_await apply_vacating_event(event) : Status{};
      }
      if (event.type() == pb::EVENT_TYPE_TRIMMED && event.sequence() >= sequence) {
        checkpoint_sequence_ = event.sequence() - 1;
        has_earlier_events_ = event.sequence() > sequence;
        co_return Status{};
      }
    }
    if (page->next_sequence() <= request.from_sequence()) break;
    request.set_from_sequence(page->next_sequence());
  }
  if (is_version_1) co_return Status{};
  // Applying the events to a later or another state would mix the two.
  const bool is_behind = request.from_sequence() <= sequence;
  co_return make_error(is_behind ? ErrorCode::kNotReplicated : ErrorCode::kConflict,
                       "{} has event {} of dataset {}, which {} at this site: use the other site or an empty output "
                       "directory",
                       directory_.get_display_path(""), sequence, dataset_path_, is_behind ? "is missing" : "differs");
}

Task<void> DatasetMirror::load_later_renames(std::uint64_t applied_sequence) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path_);
  request.set_limit(kEventPageSize);
  rename_search_sequence_ = std::max(rename_search_sequence_, applied_sequence + 1);
  for (std::uint64_t last_sequence = UINT64_MAX; rename_search_sequence_ <= last_sequence;) {
    request.set_from_sequence(rename_search_sequence_);
    const auto page = co_await read_events_with_retry(session_, request);
    if (!page.is_ok() || page->next_sequence() <= rename_search_sequence_) co_return;
    for (const pb::Event& event : page->events()) {
      record_vacating_event(later_renames_, event, dataset_path_);
      if (event.type() == pb::EVENT_TYPE_SET_ATTRIBUTES && event.attributes().has_mode() &&
          event.sequence() >= from_sequence_) {
        later_renames_.add_rename(event.sequence(), make_mode_key(event.path()), "");
      }
    }
    rename_search_sequence_ = page->next_sequence();
    last_sequence = std::min(last_sequence, page->dataset().last_sequence());
  }
}

Task<pb::Attributes> DatasetMirror::fetch_skipped_attributes(std::string store_path, std::uint64_t sequence) {
  const std::uint64_t applied_sequence = checkpoint_sequence_.value_or(from_sequence_ - 1);
  pb::Attributes attributes;
  // The lookup is repeated if a concurrent rename has changed the path.
  for (std::string fetched_path;;) {
    co_await load_later_renames(applied_sequence);
    const std::string path = later_renames_.get_final_path(store_path, applied_sequence);
    const bool is_mode_unknown =
        path.empty() ||
        later_renames_.get_final_path(make_mode_key(store_path), std::max(applied_sequence, sequence)).empty();
    if (is_mode_unknown) attributes.set_mode(S_IRWXU);
    if (is_mode_unknown || path == fetched_path) co_return attributes;
    attributes = co_await fetch_directory_attributes(session_, path);
    fetched_path = path;
  }
}

Task<Status> DatasetMirror::make_skipped_parents(std::string local_path, std::uint64_t sequence) {
  const std::size_t separator_offset = local_path.rfind('/');
  if (from_sequence_ <= 1 || separator_offset == std::string::npos) co_return Status{};
  const std::string parent_path = local_path.substr(0, separator_offset);
  EventLoop& loop = session_.get_loop();
  CO_ASSIGN_OR_RETURN(const std::optional<mode_t> type,
                      co_await loop.run_blocking(
                          [parent_path, directory = directory_] { return directory.find_file_type(parent_path); }));
  if (type) co_return Status{};
  CO_RETURN_IF_ERROR(co_await make_skipped_parents(parent_path, sequence));
  const pb::Attributes attributes = co_await fetch_skipped_attributes(join_path(dataset_path_, parent_path), sequence);
  co_return co_await loop.run_blocking(
      [=, directory = directory_] { return directory.make_directory(parent_path, attributes); });
}

Task<Error> DatasetMirror::visit_applied_events(const Client::EventVisitor& visitor) {
  std::optional<PendingEvent> next;  // Taken from the queue and not yet applied.
  while (true) {
    std::vector<PendingEvent> applied_events;
    Status status;
    do {
      PendingEvent pending = next ? *std::exchange(next, std::nullopt) : co_await pending_events_.pop();
      if (!applied_events.empty() && !pending.outcome.is_set()) {
        next = std::move(pending);
      } else if (status = co_await pending.outcome.take_value(); status.is_ok()) {
        applied_events.push_back(std::move(pending));
      }
    } while (status.is_ok() && !next && !pending_events_.empty());
    CO_RETURN_IF_ERROR(co_await sync_directories(applied_events));
    for (PendingEvent& applied : applied_events) CO_RETURN_IF_ERROR(co_await visitor(std::move(applied.event)));
    CO_RETURN_IF_ERROR(status);
  }
}

// A consumer resumes after the events that it has seen, so their names must survive a power loss.
Task<Status> DatasetMirror::sync_directories(const std::vector<PendingEvent>& events) {
  std::set<std::string> paths;
  for (const PendingEvent& pending : events) {
    if (is_vacating_event(pending.event)) paths.emplace();  // The root has the checkpoint.
    for (const std::string& path : {pending.event.path(), pending.event.old_path()}) {
      if (path.empty() || path == dataset_path_) continue;
      CO_ASSIGN_OR_RETURN(std::string local_path, get_relative_path(get_parent_path(path), dataset_path_));
      paths.insert(std::move(local_path));
    }
  }
  co_return co_await session_.get_loop().run_blocking([paths, directory = directory_]() -> Status {
    for (const std::string& path : paths) RETURN_IF_ERROR(directory.sync_directory(path));
    return {};
  });
}

Task<void> DatasetMirror::wait_for_pending_events() { co_await pending_slots_.acquire_permit(kMaxPendingEventCount); }

Task<Status> DatasetMirror::start_event(pb::Event event) {
  // Any other event may refer to a file that is still being downloaded.
  if (!is_file_event(event) && event.type() != pb::EVENT_TYPE_MAKE_DIRECTORY) co_await wait_for_pending_events();
  if (root_mode_ != nullptr) CO_RETURN_IF_ERROR(co_await root_mode_->start_following());
  const bool is_after_checkpoint = event.sequence() > checkpoint_sequence_.value_or(0);
  if (is_vacating_event(event) && is_after_checkpoint) {
    CO_RETURN_IF_ERROR(co_await apply_vacating_event(event));
    checkpoint_sequence_ = event.sequence();
  } else if (!checkpoint_sequence_) {
    CO_RETURN_IF_ERROR(co_await session_.get_loop().run_blocking(
        [checkpoint = format_checkpoint(dataset_path_, event), directory = directory_] {
          return directory.store_checkpoint(checkpoint);
        }));
    checkpoint_sequence_ = event.sequence();
  }
  has_earlier_events_ = true;
  if (event.sequence() < from_sequence_) co_return Status{};

  const Promise<Status> outcome;
  Semaphore::Permit slot = co_await pending_slots_.acquire_permit();
  pending_events_.push({event, outcome, std::move(slot)});
  Status status;
  if (event.type() == pb::EVENT_TYPE_RENAME && !is_after_checkpoint) status = co_await fetch_renamed_entries(event);
  if (!is_vacating_event(event)) status = co_await start_entry_change(event, event.sequence(), outcome);
  if (is_vacating_event(event) || !status.is_ok()) outcome.set_value(status);
  co_return status;
}

bool DatasetMirror::is_deletion_applied(const pb::Event& event) const {
  return applied_renames_.get_final_path(event.path(), event.sequence()).empty();
}

Result<std::optional<std::string>> DatasetMirror::find_local_path(const std::string& store_path) const {
  if (store_path.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(std::string path, get_relative_path(store_path, dataset_path_));
  if (has_download_state_name(path) || is_superseded_path(path)) return std::nullopt;
  return std::optional(std::move(path));
}

Task<Status> DatasetMirror::fetch_renamed_entries(pb::Event rename) {
  if (rename.path().empty()) co_return Status{};
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> old_path, find_local_path(rename.old_path()));
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> new_path, find_local_path(rename.path()));
  if (old_path && new_path && keeps_readable_entries(rename)) co_return Status{};
  std::deque<Promise<Status>> outcomes;
  const auto fetch_entry = [&](pb::Entry entry) -> Task<Status> {
    for (; !outcomes.empty() && outcomes.front().is_set(); outcomes.pop_front()) {
      CO_RETURN_IF_ERROR(co_await outcomes.front().take_value());
    }
    co_return co_await start_entry_change(make_creation_event(entry), rename.sequence(), outcomes.emplace_back());
  };
  while (true) {
    const Status status = co_await visit_renamed_entries(session_.get_reader(), rename, fetch_entry);
    if (status.has_error(ErrorCode::kExpired)) session_.report_status(status);
    if (status.is_ok() || status.has_error(ErrorCode::kExpired) || status.has_error(ErrorCode::kNotFound)) break;
    if (!is_outage(status.get_error(), /*may_be_at_primary=*/true)) co_return status;
    co_await session_.get_clock().sleep_for(kRetryDelay);
  }
  for (const Promise<Status>& outcome : outcomes) CO_RETURN_IF_ERROR(co_await outcome.take_value());
  co_return Status{};
}

Task<Status> DatasetMirror::start_entry_change(pb::Event event, std::uint64_t sequence, Promise<Status> outcome) {
  const std::string path = applied_renames_.get_final_path(event.path(), sequence);
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> found_path, find_local_path(path));
  if (!found_path) {
    if (!path.empty() && event.type() != pb::EVENT_TYPE_PURGE) session_.report_status(make_reserved_name_error(path));
    outcome.set_value(Status{});
    co_return Status{};
  }
  const std::string& local_path = *found_path;
  CO_ASSIGN_OR_RETURN(const pb::Event creation, co_await find_creation_event(event));
  if (creation.symlink_target().size() >= PATH_MAX) {
    session_.report_status(make_system_error(ENAMETOOLONG, fmt::format("the target of the link {}", path)));
    outcome.set_value(Status{});
    co_return Status{};
  }
  if (is_file_event(creation) || creation.type() == pb::EVENT_TYPE_MAKE_DIRECTORY ||
      creation.type() == pb::EVENT_TYPE_SYMLINK) {
    CO_RETURN_IF_ERROR(co_await make_skipped_parents(local_path, sequence));
  }
  if (is_file_event(creation)) {
    DownloadItem item{.dataset_path = dataset_path_,
                      .file_id = event.file_id(),
                      .content = {event.size(), event.checksum()},
                      .store_path = event.path(),
                      .local_path = local_path,
                      .creation_unix_ns = creation.type() == pb::EVENT_TYPE_RESTORE ? 0 : creation.time_unix_ns(),
                      .keeps_superseded = true};
    Semaphore::Permit budget = co_await pool_.acquire_budget(event.size());
    downloads_.spawn_task(download_event_file(std::move(item), outcome, std::move(budget)));
    co_return Status{};
  }
  const Status status = co_await session_.get_loop().run_blocking(
      [=, directory = directory_] { return apply_entry_event(directory, creation, local_path); });
  outcome.set_value(status);
  co_return status;
}

Task<Result<pb::Event>> DatasetMirror::find_creation_event(pb::Event event) {
  if (event.type() != pb::EVENT_TYPE_RESTORE) co_return event;
  // It stands for the creation if that lies outside the key's grants.
  if (!event.symlink_target().empty()) event.set_type(pb::EVENT_TYPE_SYMLINK);
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path_);
  request.set_from_sequence(event.file_id());
  request.set_limit(1);
  CO_ASSIGN_OR_RETURN(const auto page, co_await read_events_with_retry(session_, request));
  co_return !page.events().empty() && page.events(0).sequence() == event.file_id() ? page.events(0) : event;
}

Task<void> DatasetMirror::download_event_file(DownloadItem item, Promise<Status> outcome,
                                              Semaphore::Permit /*budget*/) {
  Status status = co_await download_missing_file(session_, pool_, directory_, item);
  while (!status.is_ok() && is_outage(status.get_error(), /*may_be_at_primary=*/true)) {
    co_await session_.get_clock().sleep_for(kRetryDelay);
    status = co_await download_missing_file(session_, pool_, directory_, item);
  }
  bool is_purged = status.has_error(ErrorCode::kNotFound);
  if (status.has_error(ErrorCode::kDataLoss)) is_purged = co_await wait_for_purge(item);
  if (is_purged) {
    print_error(make_error(ErrorCode::kNotFound, "{} was purged and is skipped", item.store_path));
    status = {};
  }
  // A file is authorized by its present path. The rename that took it out of the grants follows.
  if (status.has_error(ErrorCode::kPermissionDenied)) {
    print_error(make_error(ErrorCode::kPermissionDenied, "{} was moved out of the key's grants and is skipped",
                           item.store_path));
    status = {};
  }
  if (status.has_error(ErrorCode::kDataLoss)) session_.report_status(std::exchange(status, {}));
  outcome.set_value(status);
}

Task<bool> DatasetMirror::wait_for_purge(DownloadItem item) {
  const Semaphore::Permit lock = co_await purge_wait_mutex_.acquire_permit();
  Clock& clock = session_.get_clock();
  pb::ReadEvents::Request position_request;
  position_request.set_dataset_path(dataset_path_);
  pb::CheckDatasetCopy::Request copy_request;
  copy_request.set_dataset_path(dataset_path_);
  copy_request.set_wait_ns(kReplicationWait.count());
  Deadline stall_deadline = clock.get_deadline(kReplicationStallTimeout);
  for (std::uint64_t last_sequence = item.file_id;; co_await clock.sleep_for(kRetryDelay)) {
    const auto reader =
        co_await session_.get_reader().open_listed_file(item.store_path, item.file_id, item.creation_unix_ns);
    if (!reader.is_ok() && is_outage(reader.get_error(), /*may_be_at_primary=*/true)) continue;
    if (!reader.has_error(ErrorCode::kDataLoss) || item.file_id <= purge_wait_sequence_) {
      co_return reader.has_error(ErrorCode::kNotFound);
    }
    const auto position = co_await session_.get_reader().read_events(position_request);
    const bool has_advanced = position.is_ok() && position->dataset().last_sequence() > last_sequence;
    if (has_advanced) {
      last_sequence = position->dataset().last_sequence();
      stall_deadline = clock.get_deadline(kReplicationStallTimeout);
    }
    const auto copy = co_await session_.check_dataset_copy(copy_request);
    if (copy.is_ok() && copy->is_primary_unreachable()) {
      if (co_await is_loss_recorded(item.file_id)) co_return false;
      stall_deadline = clock.get_deadline(kReplicationStallTimeout);
      continue;
    }
    const bool may_have_backlog =
        !copy.is_ok() || from_proto(copy->incompleteness()).has_error(ErrorCode::kNotReplicated);
    if (!may_have_backlog || clock.get_time() >= stall_deadline) purge_wait_sequence_ = last_sequence;
  }
}

Task<bool> DatasetMirror::is_loss_recorded(std::uint64_t file_id) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path_);
  request.set_limit(kEventPageSize);
  while (!lost_file_ids_.contains(file_id)) {
    request.set_from_sequence(loss_search_sequence_);
    const auto page = co_await session_.get_reader().read_events(request);
    if (!page.is_ok() || page->next_sequence() <= loss_search_sequence_) co_return false;
    for (const pb::Event& event : page->events()) {
      if (event.type() == pb::EVENT_TYPE_LOST) lost_file_ids_.insert(event.file_id());
    }
    loss_search_sequence_ = page->next_sequence();
  }
  co_return true;
}

Task<Status> DatasetMirror::apply_vacating_event(pb::Event event) {
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> path, find_local_path(event.path()));
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> old_path, find_local_path(event.old_path()));
  if (path && old_path) {
    CO_ASSIGN_OR_RETURN(const std::optional<mode_t> type, directory_.find_file_type(*old_path));
    if (type) CO_RETURN_IF_ERROR(co_await make_skipped_parents(*path, event.sequence()));
  }
  const auto change_directory = [=, directory = directory_, dataset_path = dataset_path_,
                                 has_earlier_events = has_earlier_events_]() -> Status {
    if (event.type() == pb::EVENT_TYPE_RENAME) {
      if (!old_path) return {};
      return path && keeps_readable_entries(event) ? apply_rename(directory, *old_path, *path)
                                                   : directory.set_aside(*old_path);
    }
    if (!path) return {};
    if (!path->empty()) return directory.remove_empty_directory(*path) ? Status{} : directory.set_aside(*path);
    if (!has_earlier_events || event.type() != pb::EVENT_TYPE_TRIMMED) return {};
    ASSIGN_OR_RETURN(const bool has_unknown_entry,
                     set_aside_removed_files(directory, "", dataset_path, event.sequence()));
    if (!has_unknown_entry) return {};
    return make_error(ErrorCode::kConflict,
                      "dataset {} was removed and its history trimmed, and {} has files or links that may belong to "
                      "it: move them away, or use an empty output directory",
                      dataset_path, directory.get_display_path(""));
  };
  const std::string checkpoint = format_checkpoint(dataset_path_, event);
  CO_RETURN_IF_ERROR(co_await session_.get_loop().run_blocking([=, directory = directory_]() -> Status {
    // A trimmed event is repeated by itself until its checkpoint is stored.
    if (path != "") RETURN_IF_ERROR(directory.store_checkpoint(std::string(kPendingPrefix) + checkpoint));
    return change_directory();
  }));
  // The checkpoint stays pending meanwhile, so that a run with a later from_sequence completes an interrupted fetch.
  if (event.type() == pb::EVENT_TYPE_RENAME) CO_RETURN_IF_ERROR(co_await fetch_renamed_entries(event));
  co_return co_await session_.get_loop().run_blocking(
      [checkpoint, directory = directory_] { return directory.store_checkpoint(checkpoint); });
}

}  // namespace paldera
