#include "client/store_reader.h"

#include "base/path.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"

namespace paldera {

std::string get_sort_key(const pb::Entry& entry) {
  return fmt::format("{}{}", get_base_name(entry.path()), entry.type() == pb::ENTRY_TYPE_DIRECTORY ? "/" : "");
}

bool is_file_event(const pb::Event& event) {
  return event.type() == pb::EVENT_TYPE_FILE || event.type() == pb::EVENT_TYPE_RECOVERED ||
         (event.type() == pb::EVENT_TYPE_RESTORE && event.symlink_target().empty());
}

pb::DatasetState get_reported_state(const pb::Dataset& dataset) {
  return dataset.has_staging() ? pb::DATASET_STATE_STAGING : dataset.state();
}

Task<Result<std::unique_ptr<FileReader>>> StoreReader::open_listed_file(std::string path, std::uint64_t file_id,
                                                                        std::int64_t creation_unix_ns) {
  if (file_id == 0) co_return co_await open_file(std::move(path), RedirectPolicy::kRefuse);
  const std::string dataset_path(get_entry_dataset(get_settings(), path));
  auto reader = co_await open_file_by_id(dataset_path, file_id);
  if (reader.is_ok() && creation_unix_ns != 0 && (*reader)->get_entry().creation_unix_ns() != creation_unix_ns) {
    co_return make_replaced_history_error(dataset_path);
  }
  if (!reader.has_error(ErrorCode::kNotFound)) co_return reader;
  // Callers take kNotFound for a purge, which keeps the file's event.
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  *request.mutable_expected_event() = make_event_identity(file_id, creation_unix_ns);
  CO_RETURN_IF_ERROR(co_await read_events(std::move(request)));
  co_return reader;
}

Task<bool> StoreReader::compute_remote_safety(pb::Entry entry) {
  if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) co_return entry.is_remote_safe();
  co_return (co_await wait_until_remote_safe(entry.path(), TimePoint{})).is_ok();
}

Task<Status> StoreReader::walk_tree(std::string path, EntryVisitor visitor, bool computes_directory_safety,
                                    OmissionVisitor omission_visitor) {
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  co_return co_await walk_directory({.path = std::move(path), .computes_directory_safety = computes_directory_safety},
                                    visitor, omission_visitor);
}

Task<Status> StoreReader::visit_directory(std::string path, EntryVisitor visitor) {
  ListRequest request{.path = std::move(path)};
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(pb::ListDirectory::Response page, co_await list_directory(request));
    has_more = page.has_more();
    for (pb::Entry& entry : *page.mutable_entries()) {
      request.start_after = get_sort_key(entry);
      CO_RETURN_IF_ERROR(co_await visitor(std::move(entry)));
    }
  }
  co_return Status{};
}

Task<Result<pb::ListDirectory::Response>> StoreReader::list_with_event(ListRequest request,
                                                                       std::uint64_t min_sequence) {
  CO_ASSIGN_OR_RETURN(pb::ListDirectory::Response page, co_await list_directory(request));
  if (page.at_sequence() >= min_sequence) co_return page;
  // The empty listing of a dataset that was removed and made again has at_sequence 0 too.
  pb::ReadEvents::Request history;
  history.set_dataset_path(std::string(get_directory_dataset(get_settings(), request.path)));
  CO_ASSIGN_OR_RETURN(const auto response, co_await read_events(history));
  if (response.dataset().last_sequence() < min_sequence) co_return make_replaced_history_error(history.dataset_path());
  co_return co_await list_directory(std::move(request));
}

Task<Status> StoreReader::walk_directory(ListRequest request, const EntryVisitor& visitor,
                                         const OmissionVisitor& omission_visitor, SnapshotLister snapshot_lister) {
  Status deferred_status;
  Status visit_status;  // Tells the visitor's errors from those of a listing.
  const EntryVisitor visit_entry = [&](pb::Entry entry) -> Task<Status> {
    co_return visit_status = co_await visitor(std::move(entry));
  };
  for (bool has_more = true; has_more;) {
    auto listing = snapshot_lister && !request.at_sequence ? snapshot_lister(request) : list_directory(request);
    CO_ASSIGN_OR_RETURN(pb::ListDirectory::Response page, co_await listing);
    request.select_snapshot(page);
    has_more = page.has_more();
    for (pb::Entry& entry : *page.mutable_entries()) {
      const std::string entry_path = entry.path();
      const bool is_directory = entry.type() == pb::ENTRY_TYPE_DIRECTORY;
      const bool is_staged = entry.has_staged();
      request.start_after = get_sort_key(entry);
      CO_RETURN_IF_ERROR(co_await visitor(std::move(entry)));
      if (!is_directory) continue;
      const bool is_dataset = get_directory_dataset(get_settings(), entry_path) == entry_path;
      ListRequest child_request{.path = entry_path, .computes_directory_safety = request.computes_directory_safety};
      if (!is_dataset) child_request.select_snapshot(page);
      const Status status = co_await walk_directory(std::move(child_request), is_staged ? visit_entry : visitor,
                                                    omission_visitor, snapshot_lister);
      CO_RETURN_IF_ERROR(visit_status);
      // Staged directories have no snapshots.
      if (is_staged && (status.has_error(ErrorCode::kNotFound) || status.has_error(ErrorCode::kNotDirectory))) {
        if (omission_visitor) CO_RETURN_IF_ERROR(co_await omission_visitor(entry_path));
        continue;
      }
      // Another dataset may have been removed since this one's sequence number.
      const bool is_removed = is_dataset && status.has_error(ErrorCode::kNotFound) &&
                              (co_await look_up_entry(entry_path)).has_error(ErrorCode::kNotFound);
      if (is_dataset && omission_visitor && status.has_error(ErrorCode::kNotReplicated)) {
        if (deferred_status.is_ok()) deferred_status = status;
      } else if (!is_removed) {
        CO_RETURN_IF_ERROR(status);
      }
    }
  }
  co_return deferred_status;
}

}  // namespace paldera
