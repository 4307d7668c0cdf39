#include "replication/history_merge.h"

#include <functional>

#include "base/log.h"
#include "base/path.h"
#include "base/semaphore.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::string_view kSetAsideRoot = "/reconciled";
constexpr std::uint32_t kEventsPerPage = 256;
constexpr std::uint64_t kMaxConcurrentFileCount = 16;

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
  Task<Status> run_merge() {
    CO_ASSIGN_OR_RETURN(common_sequence_, co_await find_common_sequence(local_, primary_, dataset_path_));
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(local_, dataset_path_));
    if (dataset.state() != pb::DATASET_STATE_REMOVED) CO_RETURN_IF_ERROR(co_await merge_directory(dataset_path_));
    for (std::uint64_t sequence = 1;;) {
      CO_ASSIGN_OR_RETURN(const auto events, co_await read_event_page(local_, dataset_path_, sequence, kEventsPerPage));
      if (events.empty()) co_return Status{};
      std::vector<Task<Status>> merges;
      for (const pb::Event& event : events) {
        if (is_file_event(event)) merges.push_back(merge_file(event));
      }
      for (const Status& status : co_await wait_for_all(std::move(merges))) CO_RETURN_IF_ERROR(status);
      sequence = events.back().sequence() + 1;
    }
  }

 private:
  using StoreFunction = std::function<Task<Status>(std::string path)>;

  // Everything except files, which are found by their events.
  Task<Status> merge_directory(std::string path) {
    return local_.visit_directory(std::move(path), [this](pb::Entry entry) -> Task<Status> {
      if (entry.type() != pb::ENTRY_TYPE_FILE && entry.sequence() > common_sequence_) {
        CO_RETURN_IF_ERROR(co_await store_entry(entry, true, std::bind_front(&HistoryMerge::make_entry, this, entry)));
      }
      if (entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
          get_directory_dataset(local_.get_settings(), entry.path()) == dataset_path_) {
        CO_RETURN_IF_ERROR(co_await merge_directory(entry.path()));
      }
      co_return Status{};
    });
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
    // This site has no bytes of a purged file, of a symbolic link, or of a file that was published as lost.
    if (reader.has_error(ErrorCode::kNotFound) || reader.has_error(ErrorCode::kInvalidArgument) ||
        reader.has_error(ErrorCode::kDataLoss)) {
      co_return Status{};
    }
    CO_RETURN_IF_ERROR(reader);
    if (is_common) {
      CO_ASSIGN_OR_RETURN(const bool is_unreadable, co_await is_unreadable_at_primary(event.file_id()));
      if (!is_unreadable) co_return Status{};
    }
    const pb::Entry& entry = (*reader)->get_entry();
    CO_ASSIGN_OR_RETURN(const bool is_bound, co_await is_bound_locally(entry));
    co_return co_await store_entry(entry, is_bound && !is_common && !entry.is_incomplete(),
                                   std::bind_front(&HistoryMerge::copy_file, this, std::ref(**reader)));
  }

  Task<Result<bool>> is_bound_locally(pb::Entry entry) {
    const Result<pb::Entry> current = co_await local_.look_up_local_entry(entry.path());
    if (current.has_error(ErrorCode::kNotFound) || current.has_error(ErrorCode::kNotDirectory)) co_return false;
    CO_RETURN_IF_ERROR(current);
    co_return current->sequence() == entry.sequence();
  }

  // Succeeds if `path` already has the same bytes.
  Task<Status> copy_file(FileReader& reader, std::string path) {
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
        log_warning("reconciliation stored this site's {} as {}", entry.path(), path);
        progress_.set_set_aside_count(progress_.set_aside_count() + 1);
      } else {
        progress_.set_merged_count(progress_.merged_count() + 1);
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
  Semaphore file_slots_{kMaxConcurrentFileCount};
};

}  // namespace

Task<Status> merge_history_into_primary(Client& local_client, Client& primary_client, std::string dataset_path,
                                        pb::ReconcileDataset::Response& progress) {
  HistoryMerge merge(local_client, primary_client, std::move(dataset_path), progress);
  co_return co_await merge.run_merge();
}

}  // namespace paldera
