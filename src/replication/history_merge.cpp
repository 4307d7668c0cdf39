#include "replication/history_merge.h"

#include <functional>

#include "base/log.h"
#include "base/path.h"
#include "base/semaphore.h"
#include "base/text_format.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::string_view kSetAsideRoot = "/reconciled";
constexpr std::uint32_t kEventsPerPage = 256;
constexpr std::uint64_t kMaxConcurrentFileCount = 16;
constexpr int kMaxNoteCount = 256;

bool is_name_conflict(ErrorCode code) {
  return code == ErrorCode::kAlreadyExists || code == ErrorCode::kNotDirectory || code == ErrorCode::kIsDirectory ||
         code == ErrorCode::kDatasetFinished || code == ErrorCode::kNameNotReleased;
}

class HistoryMerge {
 public:
  HistoryMerge(Client& local_client, Client& primary_client, std::string dataset_path,
               pb::ReconcileDataset::Response& progress)
      : local_(local_client), primary_(primary_client), dataset_path_(std::move(dataset_path)), progress_(progress) {}

  // Directories come first, so that they get their own attributes and not those of a missing parent.
  Task<Result<std::uint64_t>> run_merge(std::uint64_t min_common_sequence) {
    CO_ASSIGN_OR_RETURN(common_sequence_, co_await find_common_sequence(local_, primary_, dataset_path_));
    common_sequence_ = std::max(common_sequence_, min_common_sequence);
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(local_, dataset_path_));
    if (dataset.state() != pb::DATASET_STATE_REMOVED) CO_RETURN_IF_ERROR(co_await merge_directory(dataset_path_));
    for (std::uint64_t sequence = 1;;) {
      CO_ASSIGN_OR_RETURN(const auto events, co_await read_event_page(local_, dataset_path_, sequence, kEventsPerPage));
      if (events.empty()) break;
      std::vector<Task<Status>> merges;
      for (const pb::Event& event : events) {
        if (is_file_event(event)) merges.push_back(merge_file(event));
        if (is_unrepeated_change(event)) {
          add_unrepeated_note(event.path(), format_enum_name(pb::EventType_Name(event.type()), "EVENT_TYPE_"));
        }
      }
      for (const Status& status : co_await wait_for_all(std::move(merges))) CO_RETURN_IF_ERROR(status);
      sequence = events.back().sequence() + 1;
    }
    CO_RETURN_IF_ERROR(co_await finish_staging_at_primary(dataset.state() == pb::DATASET_STATE_ABORTED));
    co_return common_sequence_;
  }

 private:
  using StoreFunction = std::function<Task<Status>(std::string path)>;

  // A later entry is stored as it is now, so only the changes of common entries and of the dataset are missing.
  bool is_unrepeated_change(const pb::Event& event) const {
    if (event.sequence() <= common_sequence_) return false;
    switch (event.type()) {
      case pb::EVENT_TYPE_RENAME:
      case pb::EVENT_TYPE_DELETE:
      case pb::EVENT_TYPE_REMOVE_DIRECTORY:
      case pb::EVENT_TYPE_SET_ATTRIBUTES:
        return event.file_id() <= common_sequence_ && event.name_seal() != pb::NAME_SEAL_ENDS;
      default:
        return event.type() == pb::EVENT_TYPE_FINISHED || event.type() == pb::EVENT_TYPE_ABORTED;
    }
  }

  void add_note(pb::ReconciliationNote note) {
    log_warning("reconciliation: {}", format_reconciliation_note(note));
    if (progress_.notes_size() < kMaxNoteCount) *progress_.add_notes() = std::move(note);
  }

  void add_unrepeated_note(const std::string& path, std::string change) {
    pb::ReconciliationNote note;
    note.set_path(path);
    note.set_unrepeated_change(std::move(change));
    add_note(std::move(note));
    progress_.set_unrepeated_count(progress_.unrepeated_count() + 1);
  }

  // Everything except files, which are found by their events.
  Task<Status> merge_directory(std::string path) {
    return local_.visit_directory(std::move(path), [this](pb::Entry entry) -> Task<Status> {
      if (entry.has_staged()) {
        CO_RETURN_IF_ERROR(co_await merge_staged_entry(entry));
      } else if (entry.type() != pb::ENTRY_TYPE_FILE && entry.sequence() > common_sequence_) {
        CO_RETURN_IF_ERROR(co_await store_entry(entry, true, std::bind_front(&HistoryMerge::make_entry, this, entry)));
      }
      if (entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
          get_directory_dataset(local_.get_settings(), entry.path()) == dataset_path_) {
        CO_RETURN_IF_ERROR(co_await merge_directory(entry.path()));
      }
      co_return Status{};
    });
  }

  // Its writer has not finished it, so it does not become immutable under its own path.
  Task<Status> merge_staged_entry(pb::Entry entry) {
    if (entry.type() != pb::ENTRY_TYPE_FILE) {
      co_return co_await store_entry(entry, false, std::bind_front(&HistoryMerge::make_entry, this, entry));
    }
    if (entry.staged().is_open()) {
      co_return make_error(ErrorCode::kUnavailable, "the write lease of the staged file {} has not ended",
                           entry.path());
    }
    CO_ASSIGN_OR_RETURN(const auto reader, co_await local_.open_file(entry.path(), RedirectPolicy::kRefuse));
    co_return co_await store_entry(entry, false, std::bind_front(&HistoryMerge::copy_file, this, std::ref(*reader)));
  }

  Task<Status> make_entry(pb::Entry entry, std::string path) {
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
      co_return to_status(co_await primary_.make_directory(path, true, entry.attributes()));
    }
    CO_RETURN_IF_ERROR(co_await primary_.make_directory(std::string(get_parent_path(path)), true));
    const Result<pb::Entry> link = co_await primary_.make_symlink(path, entry.symlink_target(), entry.attributes());
    if (link.is_ok() || !is_name_conflict(link.get_error().code)) co_return to_status(link);
    const Result<pb::Entry> existing = co_await primary_.look_up_local_entry(path);
    co_return existing.is_ok() && existing->symlink_target() == entry.symlink_target() ? Status{} : to_status(link);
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

  Task<Status> merge_file(pb::Event event) {
    const Semaphore::Permit permit = co_await file_slots_.acquire_permit();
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
    if (is_common) {
      CO_ASSIGN_OR_RETURN(const bool is_unreadable, co_await is_unreadable_at_primary(event.file_id()));
      if (!is_unreadable) co_return Status{};
    }
    const pb::Entry& entry = (*reader)->get_entry();
    CO_ASSIGN_OR_RETURN(const bool is_bound, co_await is_bound_locally(entry));
    const Status status = co_await store_entry(entry, is_bound && !is_common && !entry.is_incomplete(),
                                               std::bind_front(&HistoryMerge::copy_file, this, std::ref(**reader)));
    if (!status.has_error(ErrorCode::kDataLoss)) co_return status;
    // A purged file keeps its bytes until it is replicated, but `record-lost` cannot name it.
    CO_ASSIGN_OR_RETURN(const bool is_purged, co_await is_purged_locally(event.file_id()));
    if (!is_purged) co_return status;
    add_unrepeated_note(event.path(), "lost_file");
    co_return Status{};
  }

  Task<Result<bool>> is_purged_locally(std::uint64_t file_id) {
    pb::ReadEvents::Request request;
    request.set_dataset_path(dataset_path_);
    request.set_from_sequence(file_id);
    request.set_limit(1);
    request.set_includes_layouts(true);
    CO_ASSIGN_OR_RETURN(const auto response, co_await read_history(local_, std::move(request)));
    co_return !response.layouts().empty() && response.layouts(0).is_purged();
  }

  Task<Result<bool>> is_bound_locally(pb::Entry entry) {
    const Result<pb::Entry> current = co_await local_.look_up_local_entry(entry.path());
    if (current.has_error(ErrorCode::kNotFound) || current.has_error(ErrorCode::kNotDirectory)) co_return false;
    CO_RETURN_IF_ERROR(current);
    co_return current->sequence() == entry.sequence();
  }

  // Files that were immutable here must not end as staged ones, which would have no second site.
  Task<Status> finish_staging_at_primary(bool is_aborted) {
    if (!has_merged_entry_) co_return Status{};
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(primary_, dataset_path_));
    if (!dataset.has_staging() || dataset.staging().final_state() != pb::DATASET_STATE_OPEN) co_return Status{};
    co_return co_await primary_.finish_dataset(dataset_path_, is_aborted);
  }

  // A copy would replace a staged file without a trace.
  Task<Status> move_staged_file_aside(const pb::Entry& copy, std::string path) {
    const Result<pb::Entry> entry = co_await primary_.look_up_local_entry(path);
    if (entry.has_error(ErrorCode::kNotFound)) co_return Status{};
    CO_RETURN_IF_ERROR(entry);
    const bool is_same =
        entry->type() == copy.type() && entry->size() == copy.size() && entry->checksum() == copy.checksum();
    if (!entry->has_staged() || entry->type() == pb::ENTRY_TYPE_DIRECTORY || is_same) co_return Status{};
    pb::ReconciliationNote note;
    note.set_path(path);
    note.set_stored_path(fmt::format("{}/replaced-by-reconcile.{}", get_entry_dataset(primary_.get_settings(), path),
                                     entry->staged().staged_id()));
    CO_RETURN_IF_ERROR(co_await primary_.rename_entry(path, note.stored_path()));
    add_note(std::move(note));
    co_return Status{};
  }

  // Succeeds if `path` already has the same bytes.
  Task<Status> copy_file(FileReader& reader, std::string path) {
    CO_RETURN_IF_ERROR(co_await move_staged_file_aside(reader.get_entry(), path));
    CO_ASSIGN_OR_RETURN(const auto writer,
                        co_await primary_.create_file(path, {.attributes = reader.get_entry().attributes()}));
    CO_RETURN_IF_ERROR(co_await reader.stream_range(0, reader.get_entry().size(),
                                                    [&](Buffer data) { return writer->append_data(std::move(data)); }));
    CO_ASSIGN_OR_RETURN(const pb::Entry stored, co_await writer->close_file());
    if (!stored.is_lost()) co_return Status{};
    co_return make_error(ErrorCode::kAlreadyExists, "{} is bound to a lost file", path);
  }

  Task<Status> store_entry(pb::Entry entry, bool tries_own_path, StoreFunction store) {
    const std::string aside_path = std::string(kSetAsideRoot) + entry.path();
    // The last one is unique and has no parent that another entry could have taken.
    const std::string unique_path =
        fmt::format("{}/{}-{}{}", kSetAsideRoot, entry.creation_unix_ns(), entry.sequence(), entry.path());
    Status status;
    for (const std::string& path : {entry.path(), aside_path, unique_path}) {
      if (path == entry.path() && !tries_own_path) continue;
      status = co_await store(path);
      if (!status.is_ok() && is_name_conflict(status.get_error().code)) continue;
      if (!status.is_ok()) break;
      if (path != entry.path()) {
        pb::ReconciliationNote note;
        note.set_path(entry.path());
        note.set_stored_path(path);
        add_note(std::move(note));
        progress_.set_set_aside_count(progress_.set_aside_count() + 1);
      } else {
        progress_.set_merged_count(progress_.merged_count() + 1);
        has_merged_entry_ = true;
      }
      co_return Status{};
    }
    co_return add_context(status.get_error(), fmt::format("cannot copy {} to the primary site", entry.path()));
  }

  Client& local_;
  Client& primary_;
  std::string dataset_path_;
  pb::ReconcileDataset::Response& progress_;
  std::uint64_t common_sequence_ = 0;
  bool has_merged_entry_ = false;
  Semaphore file_slots_{kMaxConcurrentFileCount};
};

}  // namespace

Task<Result<std::uint64_t>> merge_history_into_primary(Client& local_client, Client& primary_client,
                                                       std::string dataset_path, std::uint64_t min_common_sequence,
                                                       pb::ReconcileDataset::Response& progress) {
  HistoryMerge merge(local_client, primary_client, std::move(dataset_path), progress);
  co_return co_await merge.run_merge(min_common_sequence);
}

Task<Status> return_fenced_dataset(Client& local_client, Client& peer_client, std::string dataset_path,
                                   pb::ReconcileDataset::Response& progress) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset_path));
  CO_ASSIGN_OR_RETURN(const pb::Dataset peer, co_await read_dataset(peer_client, dataset_path));
  // The peer has deleted the files that it had acknowledged, and has no events left to compare.
  const bool has_trimmed_common_events = peer.trimmed_sequence() >= local.remote_safe_sequence();
  CO_ASSIGN_OR_RETURN(
      const std::uint64_t common_sequence,
      co_await merge_history_into_primary(local_client, peer_client, dataset_path,
                                          has_trimmed_common_events ? local.remote_safe_sequence() : 0, progress));
  pb::Mutation::MarkHistory mark;
  mark.set_discarded_digest(local.last_digest());
  mark.set_reusable_sequence(common_sequence);
  co_return co_await mark_history(local_client, std::move(dataset_path), std::move(mark));
}

std::string format_reconciliation_note(const pb::ReconciliationNote& note) {
  if (!note.stored_path().empty()) return fmt::format("{} is stored as {}", note.path(), note.stored_path());
  return fmt::format("{}: not repeated: {}", note.path(), note.unrepeated_change());
}

}  // namespace paldera
