#include "replication/history_merge.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/format_version.h"
#include "base/log.h"
#include "base/path.h"
#include "base/text_format.h"
#include "replication/dataset_positions.h"
#include "replication/depth_replication.h"
#include "replication/exposed_directories.h"
#include "replication/lost_restrictions.h"
#include "replication/merge_order.h"
#include "replication/merge_target.h"
#include "replication/peer_restore.h"
#include "topology/datasets.h"
#include "topology/inherited_access.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventsPerPage = 256;
constexpr int kMaxNoteCount = 256;

class HistoryMerge {
 public:
  HistoryMerge(Client& local_client, Client& primary_client, std::string dataset_path, bool are_users_refused,
               pb::ReconcileDataset::Response& progress, LostPaths lost_paths = {},
               std::optional<SecondCopy> second_copy = std::nullopt)
      : local_(local_client),
        primary_(primary_client),
        dataset_path_(std::move(dataset_path)),
        progress_(progress),
        lost_paths_(std::move(lost_paths)),
        second_copy_(std::move(second_copy)),
        target_(primary_client, dataset_path_, are_users_refused, std::bind_front(&HistoryMerge::add_note, this),
                std::bind_front(&MergeOrder::wait_for_earlier_merges, &order_)) {}

  // Directories come first, so that they get their own attributes and not those of a missing parent.
  Task<Result<MergeOutcome>> run_merge(std::uint64_t min_common_sequence) {
    CO_RETURN_IF_ERROR(co_await wait_for_offered_depths(local_, primary_, dataset_path_));
    CO_ASSIGN_OR_RETURN(common_sequence_, co_await find_common_sequence(local_, primary_, dataset_path_));
    common_sequence_ = sets_all_aside() ? 0 : std::max(common_sequence_, min_common_sequence);
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(local_, dataset_path_));
    exposed_sequence_ = dataset.exposed_sequence();
    if (dataset.has_exposed_access() && exposed_sequence_ > common_sequence_) {
      inherited_access_.set_exposed_access(dataset.exposed_access());
    }
    CO_ASSIGN_OR_RETURN(primary_dataset_, co_await read_dataset(primary_, dataset_path_));
    CO_RETURN_IF_ERROR(co_await visit_event_pages(&HistoryMerge::record_deletion_outcomes));
    if (!second_copy_) CO_RETURN_IF_ERROR(co_await repeat_lost_restrictions());
    if (dataset.state() != pb::DATASET_STATE_REMOVED) CO_RETURN_IF_ERROR(co_await merge_directory(dataset_path_));
    CO_RETURN_IF_ERROR(co_await mark_exposed_datasets(local_, inherited_access_, exposed_child_paths_));
    CO_RETURN_IF_ERROR(co_await visit_event_pages(&HistoryMerge::merge_events));
    // An open history can be a prefix of the files that a finish has published.
    CO_RETURN_IF_ERROR(co_await target_.finish_staging(dataset.state() != pb::DATASET_STATE_FINISHED));
    co_return MergeOutcome{common_sequence_, std::move(set_aside_datasets_), lost_paths_};
  }

 private:
  using EventPage = std::vector<pb::Event>;

  bool sets_all_aside() const { return second_copy_ && second_copy_->sets_all_aside; }

  Task<Status> visit_event_pages(Task<Status> (HistoryMerge::*visitor)(const EventPage&), std::uint64_t sequence = 1) {
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto events, co_await read_event_page(local_, dataset_path_, sequence, kEventsPerPage));
      if (events.empty()) co_return Status{};
      CO_RETURN_IF_ERROR(co_await (this->*visitor)(events));
      sequence = events.back().sequence() + 1;
    }
  }

  // A server can still open a purged file until the purge is replicated.
  Task<Status> record_deletion_outcomes(const EventPage& events) {
    for (const pb::Event& event : events) {
      if (event.type() == pb::EVENT_TYPE_PURGE) purged_ids_.insert(event.file_id());
      if (event.type() == pb::EVENT_TYPE_RESTORE && event.sequence() > common_sequence_) {
        restored_ids_.insert(event.file_id());
      }
    }
    co_return Status{};
  }

  Task<Status> record_lost_restrictions(const EventPage& events) {
    for (const pb::Event& event : events) {
      if (is_unrepeated_change(event)) lost_restrictions_.add_event(event);
    }
    co_return Status{};
  }

  // It precedes the comparison of directories, so the later files of one that it restricts keep their modes.
  Task<Status> repeat_lost_restrictions() {
    if (common_sequence_ == 0 || primary_dataset_.state() == pb::DATASET_STATE_REMOVED) co_return Status{};
    CO_RETURN_IF_ERROR(co_await visit_event_pages(&HistoryMerge::record_lost_restrictions, common_sequence_ + 1));
    CO_ASSIGN_OR_RETURN(const InheritedAccess root, co_await inherited_access_.read_access(dataset_path_, false));
    CO_RETURN_IF_ERROR(co_await lost_restrictions_.restrict_peer_entries(root.peer));
    for (const std::string& path : lost_restrictions_.get_moved_paths()) {
      add_unrepeated_note(path, "group_and_other_permissions");
    }
    co_return Status{};
  }

  Task<Status> merge_events(const EventPage& events) {
    std::vector<Task<Status>> merges;
    for (const pb::Event& event : events) {
      if (is_unrepeated_change(event) && !lost_restrictions_.is_repeated(event)) {
        add_unrepeated_note(event.path(), format_enum_name(pb::EventType_Name(event.type()), "EVENT_TYPE_"));
      }
      if (purged_ids_.contains(event.file_id())) continue;
      if (is_file_event(event)) merges.push_back(order_.run_merge(event.sequence(), merge_file(event)));
      if (event.type() == pb::EVENT_TYPE_SYMLINK && event.sequence() > common_sequence_ &&
          !merged_link_ids_.contains(event.sequence())) {
        merges.push_back(order_.run_merge(event.sequence(), merge_deleted_link(event)));
      }
    }
    for (const Status& status : co_await wait_for_all(std::move(merges))) CO_RETURN_IF_ERROR(status);
    co_return Status{};
  }

  // A later entry is stored as it is now, so only the changes of common entries and of the dataset are missing.
  bool is_unrepeated_change(const pb::Event& event) const {
    if (event.sequence() <= common_sequence_) return false;
    switch (event.type()) {
      case pb::EVENT_TYPE_RENAME:
      case pb::EVENT_TYPE_DELETE:
      case pb::EVENT_TYPE_PURGE:
      case pb::EVENT_TYPE_REMOVE_DIRECTORY:
      case pb::EVENT_TYPE_SET_ATTRIBUTES:
        return event.file_id() <= common_sequence_ && event.name_seal() != pb::NAME_SEAL_ENDS;
      default:
        return event.type() == pb::EVENT_TYPE_FINISHED || event.type() == pb::EVENT_TYPE_ABORTED;
    }
  }

  void add_note(pb::ReconciliationNote note) {
    log_warning("reconciliation: {}", format_reconciliation_note(note));
    if (!note.unrepeated_change().empty()) progress_.set_unrepeated_count(progress_.unrepeated_count() + 1);
    if (progress_.notes_size() < kMaxNoteCount) *progress_.add_notes() = std::move(note);
  }

  void add_unrepeated_note(const std::string& path, std::string change) {
    if (second_copy_) return;
    pb::ReconciliationNote note;
    note.set_path(path);
    note.set_unrepeated_change(std::move(change));
    add_note(std::move(note));
  }

  // Everything except files, which are found by their events.
  Task<Status> merge_directory(std::string path) {
    return local_.visit_directory(std::move(path), [this](pb::Entry entry) -> Task<Status> {
      if (entry.has_staged()) {
        CO_RETURN_IF_ERROR(co_await merge_staged_entry(entry));
      } else if (entry.type() != pb::ENTRY_TYPE_FILE &&
                 (entry.sequence() > common_sequence_ || restored_ids_.contains(entry.sequence()))) {
        if (entry.type() == pb::ENTRY_TYPE_SYMLINK) merged_link_ids_.insert(entry.sequence());
        CO_RETURN_IF_ERROR(co_await store_entry(entry, nullptr, true));
      }
      if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
      if (get_directory_dataset(local_.get_settings(), entry.path()) == dataset_path_) {
        co_return co_await merge_directory(entry.path());
      }
      CO_ASSIGN_OR_RETURN(const bool is_exposed, co_await is_directory_exposed(primary_, entry));
      CO_ASSIGN_OR_RETURN(const InheritedAccess access, co_await inherited_access_.read_access(entry.path(), false));
      if (is_exposed || changes_inherited_access(access.local, access.peer, {}))
        exposed_child_paths_.insert(entry.path());
      co_return Status{};
    });
  }

  // Its writer has not finished it, so it does not become immutable under its own path.
  Task<Status> merge_staged_entry(pb::Entry entry) {
    if (entry.type() != pb::ENTRY_TYPE_FILE) co_return co_await store_entry(entry, nullptr, false);
    if (entry.staged().is_open()) {
      co_return make_error(ErrorCode::kUnavailable, "the write lease of the staged file {} has not ended",
                           entry.path());
    }
    CO_ASSIGN_OR_RETURN(const auto reader, co_await local_.open_file(entry.path(), RedirectPolicy::kRefuse));
    co_return co_await store_entry(entry, reader.get(), false);
  }

  Task<Status> merge_deleted_link(pb::Event event) {
    pb::Entry entry;
    entry.set_path(event.path());
    entry.set_type(pb::ENTRY_TYPE_SYMLINK);
    entry.set_sequence(event.sequence());
    entry.set_creation_unix_ns(event.time_unix_ns());
    entry.set_symlink_target(event.symlink_target());
    *entry.mutable_attributes() = event.attributes();
    co_return co_await store_entry(std::move(entry), nullptr, false);
  }

  Task<Result<bool>> is_unreadable_at_primary(std::uint64_t file_id) {
    const auto reader = co_await primary_.open_file_by_id(dataset_path_, file_id);
    if (reader.has_error(ErrorCode::kNotFound)) co_return false;  // It was purged there.
    if (reader.has_error(ErrorCode::kDataLoss)) co_return true;
    CO_RETURN_IF_ERROR(reader);
    if ((*reader)->get_entry().is_lost()) co_return true;
    CO_ASSIGN_OR_RETURN(const FileHealth health, co_await (*reader)->get_health());
    co_return health.margin < 0;
  }

  // Only the operator knows whether unreadable chunks will return. A readable file is merged whatever `lost_paths_`
  // has.
  Task<bool> is_declared_lost(FileReader& reader) {
    if (!lost_paths_.contains(reader.get_entry().path())) co_return false;
    const Result<VerifyReport> report = co_await reader.verify_file();
    if (report.is_ok()) co_return false;
    if (report.has_error(ErrorCode::kDataLoss) || report.has_error(ErrorCode::kChecksumMismatch)) co_return true;
    const Result<FileHealth> health = co_await reader.get_health();
    co_return health.is_ok() && health->margin < 0;
  }

  Task<Status> merge_file(pb::Event event) {
    const bool is_common = event.sequence() <= common_sequence_;
    // The event that created the file has the same effect.
    if (event.type() == pb::EVENT_TYPE_RESTORE && (is_common || event.file_id() > common_sequence_)) co_return Status{};
    const auto reader = co_await local_.open_file_by_id(dataset_path_, event.file_id());
    // A file that is only unreadable fails the merge, because its servers may return.
    const bool is_lost = reader.is_ok() ? (*reader)->get_entry().is_lost() : reader.has_error(ErrorCode::kDataLoss);
    if (is_lost && !is_common) add_unrepeated_note(event.path(), "lost_file");
    // This site has no bytes of a purged file, of a symbolic link, or of a file that is recorded as lost.
    if (reader.has_error(ErrorCode::kNotFound) || reader.has_error(ErrorCode::kInvalidArgument) || is_lost) {
      co_return Status{};
    }
    CO_RETURN_IF_ERROR(reader);
    if (co_await is_declared_lost(**reader)) {
      if (!is_common) add_unrepeated_note((*reader)->get_entry().path(), "lost_file");
      co_return Status{};
    }
    if (is_common && std::ranges::binary_search(primary_dataset_.missing_file_ids(), event.file_id())) {
      CO_RETURN_IF_ERROR(co_await restore_file_from_peer(primary_, local_, dataset_path_, event.file_id()));
      progress_.set_merged_count(progress_.merged_count() + 1);
      co_return Status{};
    }
    if (is_common) {
      CO_ASSIGN_OR_RETURN(const bool is_unreadable, co_await is_unreadable_at_primary(event.file_id()));
      if (!is_unreadable) co_return Status{};
    }
    const pb::Entry& entry = (*reader)->get_entry();
    CO_ASSIGN_OR_RETURN(const bool is_bound, co_await is_bound_locally(entry));
    co_return co_await store_entry(entry, reader->get(), is_bound && !is_common && !entry.is_incomplete());
  }

  Task<Result<bool>> is_bound_locally(pb::Entry entry) {
    const Result<pb::Entry> current = co_await local_.look_up_local_entry(entry.path());
    if (current.has_error(ErrorCode::kNotFound) || current.has_error(ErrorCode::kNotDirectory)) co_return false;
    CO_RETURN_IF_ERROR(current);
    co_return current->sequence() == entry.sequence();
  }

  Task<Status> store_copy_in_dataset(pb::Entry entry, FileReader* reader, std::string directory) {
    const std::string name = fmt::format("reconciled-{}-{}{}", entry.creation_unix_ns(), entry.sequence(),
                                         entry.is_incomplete() ? ".recovered" : "");
    pb::Entry copy = entry;
    copy.set_path(join_path(directory, name));
    CO_ASSIGN_OR_RETURN(std::string path, co_await target_.store_entry(copy, reader, true));
    if (path != copy.path()) {
      co_return make_error(ErrorCode::kConflict, "the primary site does not accept a copy of {} at {}", entry.path(),
                           copy.path());
    }
    add_stored_path_note(entry, std::move(path));
    co_return Status{};
  }

  void add_stored_path_note(const pb::Entry& entry, std::string path) {
    pb::ReconciliationNote note;
    note.set_path(entry.path());
    note.set_stored_path(std::move(path));
    note.set_is_incomplete(entry.is_incomplete());
    add_note(std::move(note));
  }

  // The primary may have removed the dataset's root directory, whose entry both histories of the parent had.
  Task<Status> make_missing_root() {
    if (!has_exposed_access(local_.get_view().get_format_version())) co_return Status{};
    const Result<pb::Entry> existing = co_await primary_.look_up_local_entry(dataset_path_);
    if (!existing.has_error(ErrorCode::kNotFound)) co_return Status{};
    CO_ASSIGN_OR_RETURN(const InheritedAccess access,
                        co_await inherited_access_.read_access(dataset_path_, exposed_sequence_ > common_sequence_));
    if (is_same_access(access.local, access.peer)) co_return Status{};
    const Status status = to_status(co_await primary_.make_directory(dataset_path_, true, access.local));
    // After a conflict of names, the entries are set aside.
    co_return status.is_ok() || is_transient(status.get_error().code) ? status : Status{};
  }

  // Either site can have renamed, removed or changed a common directory. Makes `path` and its ancestors in the dataset
  // with their attributes where the primary lacks them. False if `path` or any ancestor is exposed.
  Task<Result<bool>> prepare_directory(std::string path) {
    if (keeps_restrictions_by_directory_.contains(path)) co_return keeps_restrictions_by_directory_.at(path);
    if (path == dataset_path_) {
      CO_ASSIGN_OR_RETURN(const bool is_exposed, co_await has_exposed_ancestor(local_, primary_, path));
      CO_RETURN_IF_ERROR(co_await make_missing_root());
      keeps_restrictions_by_directory_.emplace(std::move(path), !is_exposed);
      co_return !is_exposed;
    }
    CO_ASSIGN_OR_RETURN(bool keeps_restrictions, co_await prepare_directory(std::string(get_parent_path(path))));
    CO_ASSIGN_OR_RETURN(const pb::Entry directory, co_await local_.look_up_local_entry(path));
    const Result<pb::Entry> existing = co_await primary_.look_up_local_entry(path);
    if (existing.has_error(ErrorCode::kNotFound)) {
      CO_RETURN_IF_ERROR(co_await target_.store_entry(directory, nullptr, true));
    } else if (!existing.has_error(ErrorCode::kNotDirectory)) {
      CO_RETURN_IF_ERROR(existing);
      keeps_restrictions &= !loses_restrictions(directory.attributes(), existing->attributes());
    }
    keeps_restrictions_by_directory_.emplace(std::move(path), keeps_restrictions);
    co_return keeps_restrictions;
  }

  // Restricts `file` to its owner if its directories at the primary would give other users access to it.
  Task<Status> protect_file(pb::Entry& file, bool keeps_restrictions) {
    const std::string directory(get_parent_path(file.path()));
    const bool is_marked_exposed = file.sequence() <= exposed_sequence_;
    CO_ASSIGN_OR_RETURN(const InheritedAccess access,
                        co_await inherited_access_.read_access(directory, is_marked_exposed));
    const bool is_access_changed = changes_inherited_access(access.local, access.peer, file.attributes());
    if (keeps_restrictions && !is_marked_exposed && !is_access_changed) co_return Status{};
    const pb::Attributes former = get_access_attributes(file.attributes());
    restrict_to_owner(*file.mutable_attributes());
    if (is_access_changed) store_inherited_owner(*file.mutable_attributes(), access.local);
    if (!is_same_access(former, get_access_attributes(file.attributes())) &&
        reported_directories_.insert(directory).second) {
      add_unrepeated_note(directory, "group_and_other_permissions_of_files");
    }
    co_return Status{};
  }

  Task<Status> store_entry(pb::Entry entry, FileReader* reader, bool tries_own_path) {
    if (second_copy_ && entry.type() == pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
    const bool is_bound = tries_own_path;
    tries_own_path &= !sets_all_aside();
    if (tries_own_path) {
      CO_ASSIGN_OR_RETURN(const bool keeps_restrictions,
                          co_await prepare_directory(std::string(get_parent_path(entry.path()))));
      if (entry.type() == pb::ENTRY_TYPE_FILE) CO_RETURN_IF_ERROR(co_await protect_file(entry, keeps_restrictions));
    }
    // Another owner's directory may have the path of a deleted file's.
    pb::Attributes directory_access;
    if (entry.type() == pb::ENTRY_TYPE_FILE && (is_bound || entry.has_staged())) {
      // No mark covers a staged file, which has no event.
      const bool may_be_exposed = entry.has_staged() || entry.sequence() <= exposed_sequence_;
      CO_ASSIGN_OR_RETURN(
          const InheritedAccess access,
          co_await inherited_access_.read_access(std::string(get_parent_path(entry.path())), may_be_exposed));
      if (access.local.user_id() != 0 || access.local.group_id() != 0) directory_access = access.local;
    }
    CO_ASSIGN_OR_RETURN(std::string path,
                        co_await target_.store_entry(entry, reader, tries_own_path, directory_access));
    if (path == entry.path()) {
      if (!second_copy_) progress_.set_merged_count(progress_.merged_count() + 1);
      co_return Status{};
    }
    set_aside_datasets_.emplace(get_entry_dataset(primary_.get_settings(), path));
    if (second_copy_ && !second_copy_->directory.empty()) {
      co_return co_await store_copy_in_dataset(std::move(entry), reader, second_copy_->directory);
    }
    add_stored_path_note(entry, std::move(path));
    if (!second_copy_) progress_.set_set_aside_count(progress_.set_aside_count() + 1);
    co_return Status{};
  }

  Client& local_;
  Client& primary_;
  std::string dataset_path_;
  pb::ReconcileDataset::Response& progress_;
  LostPaths lost_paths_;
  std::optional<SecondCopy> second_copy_;
  MergeTarget target_;
  InheritedAccessReader inherited_access_{local_, primary_, dataset_path_};
  LostRestrictions lost_restrictions_{local_, primary_, dataset_path_};
  std::uint64_t common_sequence_ = 0;
  std::uint64_t exposed_sequence_ = 0;
  std::set<std::string> exposed_child_paths_;  // The exposed root directories of child datasets.
  pb::Dataset primary_dataset_;                // Its missing_file_ids are from the primary's time as the replica.
  std::set<std::uint64_t> purged_ids_;
  std::set<std::uint64_t> restored_ids_;  // After the last common event.
  std::set<std::uint64_t> merged_link_ids_;
  std::set<std::string> set_aside_datasets_;
  std::map<std::string, bool> keeps_restrictions_by_directory_;
  std::set<std::string> reported_directories_;  // A note says that their files are restricted.
  MergeOrder order_;
};

}  // namespace

Task<Result<MergeOutcome>> merge_history_into_primary(Client& local_client, Client& primary_client,
                                                      std::string dataset_path, LostPaths lost_paths,
                                                      pb::ReconcileDataset::Response& progress) {
  HistoryMerge merge(local_client, primary_client, std::move(dataset_path), true, progress, std::move(lost_paths));
  co_return co_await merge.run_merge(0);
}

Task<Result<MergeOutcome>> store_second_copies(Client& local_client, Client& primary_client, std::string dataset_path,
                                               LostPaths lost_paths, SecondCopy second_copy,
                                               pb::ReconcileDataset::Response& progress) {
  HistoryMerge merge(local_client, primary_client, std::move(dataset_path), true, progress, std::move(lost_paths),
                     second_copy);
  co_return co_await merge.run_merge(0);
}

Task<Status> return_fenced_dataset(Client& local_client, Client& peer_client, std::string dataset_path,
                                   pb::ReconcileDataset::Response& progress) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset_path));
  CO_ASSIGN_OR_RETURN(const pb::Dataset peer, co_await read_dataset(peer_client, dataset_path));
  // The peer has deleted the files that it had acknowledged, and has no events left to compare.
  const bool has_trimmed_common_events = peer.trimmed_sequence() >= local.remote_safe_sequence();
  HistoryMerge merge(local_client, peer_client, dataset_path, false, progress);
  CO_ASSIGN_OR_RETURN(const MergeOutcome outcome,
                      co_await merge.run_merge(has_trimmed_common_events ? local.remote_safe_sequence() : 0));
  pb::Mutation::MarkHistory mark;
  mark.set_discarded_digest(local.last_digest());
  mark.set_reusable_sequence(outcome.common_sequence);
  // The replica adopts the peer's depth, and cannot release the history of a path that is no dataset then.
  if (has_retained_staged_entries(local_client.get_view().get_format_version()) &&
      is_dataset_path(peer_client.get_settings(), dataset_path)) {
    mark.set_starts_replacement(true);
  } else if (outcome.common_sequence == 0 && local_client.get_view().get_format_version() >= 6) {
    // The history may have the target of a move, or the entries of unmerged datasets. Only a peer's event releases it.
    CO_ASSIGN_OR_RETURN(const pb::Dataset merged, co_await read_dataset(peer_client, dataset_path));
    mark.set_starts_replacement(merged.last_sequence() != 0);
  }
  co_return co_await mark_history(local_client, std::move(dataset_path), std::move(mark));
}

std::string format_reconciliation_note(const pb::ReconciliationNote& note) {
  if (!note.stored_path().empty()) {
    return fmt::format("{} is stored as {}{}", note.path(), note.stored_path(),
                       note.is_incomplete() ? " (incomplete)" : "");
  }
  return fmt::format("{}: not repeated: {}", note.path(), note.unrepeated_change());
}

}  // namespace paldera
