#include "cli/complete_walk.h"

#include "base/path.h"
#include "cli/descriptions.h"
#include "cli/exit_status.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// A replica that keeps up is behind a busy dataset by much less than this.
constexpr Duration kReplicationWait = 3s;

}  // namespace

bool has_no_closed_version(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kNotFound;
}

Error make_omission_error(std::string_view path) {
  return make_error(ErrorCode::kNotReplicated,
                    "{} is open for writing, or was removed or renamed during the walk, and is skipped", path);
}

void add_prefix_flag(Command command, bool& accepts_prefix) {
  command.add_flag("--replicated-prefix",
                   "Accept the part of each dataset that was replicated, instead of exit status 4", accepts_prefix);
}

void report_incompleteness(Session& session, Error error, bool accepts_prefix) {
  if (accepts_prefix) return print_error(error);
  error.message += " (--replicated-prefix accepts that)";
  session.report_status(error);
}

Task<Status> CompleteWalk::walk_tree(std::string path, StoreReader::EntryVisitor visitor,
                                     DatasetVisitor dataset_visitor) {
  StoreReader& reader = session_.get_reader();
  dataset_visitor_ = std::move(dataset_visitor);
  CO_RETURN_IF_ERROR(co_await check_dataset(std::string(get_directory_dataset(reader.get_settings(), path))));
  const StoreReader::EntryVisitor visit_entry = [&](pb::Entry entry) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await leave_staging_datasets(entry.path()));
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
        get_directory_dataset(reader.get_settings(), entry.path()) == entry.path()) {
      // The dataset may have been removed since its parent was listed.
      const Status status = co_await check_dataset(entry.path());
      if (!status.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);
    }
    if (entry.staged().is_open()) co_return co_await visit_closed_version(entry.path(), visitor);
    print_incomplete_notice(entry);
    co_return co_await visitor(std::move(entry));
  };
  const StoreReader::OmissionVisitor visit_omission = std::bind_front(&CompleteWalk::report_omission, this);
  const auto list_checked_dataset = [&](ListRequest request) {
    return reader.list_with_event(std::move(request), checked_sequence_);
  };
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  CO_RETURN_IF_ERROR(co_await reader.walk_directory({.path = path}, visit_entry, visit_omission, list_checked_dataset));
  co_return co_await leave_staging_datasets({});
}

Task<Result<std::uint64_t>> CompleteWalk::read_move_count(std::string dataset_path) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(std::move(dataset_path));
  CO_ASSIGN_OR_RETURN(const auto response, co_await session_.get_reader().read_events(std::move(request)));
  co_return response.dataset().staged_move_count();
}

Task<Status> CompleteWalk::leave_staging_datasets(std::string next_path) {
  while (!staging_datasets_.empty() &&
         (next_path.empty() || !is_path_within(next_path, staging_datasets_.back().path))) {
    const StagingDataset dataset = std::move(staging_datasets_.back());
    staging_datasets_.pop_back();
    const Result<std::uint64_t> move_count = co_await read_move_count(dataset.path);
    if (move_count.has_error(ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(move_count);
    if (*move_count == dataset.move_count) continue;
    CO_RETURN_IF_ERROR(co_await report_incomplete_dataset(
        dataset.path,
        make_error(ErrorCode::kNotReplicated,
                   "entries of {} were renamed or linked during the walk, which may have missed them", dataset.path)));
  }
  co_return Status{};
}

Task<Status> CompleteWalk::visit_closed_version(std::string path, const StoreReader::EntryVisitor& visitor) {
  const auto file = co_await session_.get_reader().open_file(path, RedirectPolicy::kRefuse);
  if (!file.is_ok())
    co_return has_no_closed_version(file.get_error()) ? co_await report_omission(path) : to_status(file);
  print_incomplete_notice((*file)->get_entry());
  co_return co_await visitor((*file)->get_entry());
}

Task<Status> CompleteWalk::report_omission(std::string path) {
  return report_incomplete_dataset(std::string(get_entry_dataset(session_.get_reader().get_settings(), path)),
                                   make_omission_error(path));
}

Task<Status> CompleteWalk::report_incomplete_dataset(std::string dataset_path, Error error) {
  report_incompleteness(session_, std::move(error), accepts_prefix_);
  is_complete_ = false;
  if (!dataset_visitor_ || std::exchange(last_omitting_dataset_, dataset_path) == dataset_path) co_return Status{};
  co_return co_await dataset_visitor_({dataset_path, pb::DATASET_STATE_STAGING, false});
}

Task<Status> CompleteWalk::check_dataset(std::string dataset_path) {
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path(dataset_path);
  if (is_complete_ && !accepts_prefix_) request.set_wait_ns(kReplicationWait.count());
  request.set_skips_primary(is_primary_unreachable_);
  checked_sequence_ = 0;
  CO_ASSIGN_OR_RETURN(const auto response, co_await session_.check_dataset_copy(std::move(request)));
  checked_sequence_ = response.complete_sequence();
  is_primary_unreachable_ |= response.is_primary_unreachable();
  if (response.state() == pb::DATASET_STATE_ABORTED) {
    ++aborted_dataset_count_;
    print_aborted_notice(dataset_path);
  }
  const Status incompleteness = from_proto(response.incompleteness());
  if (response.state() == pb::DATASET_STATE_STAGING && incompleteness.is_ok()) {
    print_notice(fmt::format("{} is a staging dataset: its files can change and are not remote-safe", dataset_path));
    CO_ASSIGN_OR_RETURN(const std::uint64_t move_count, co_await read_move_count(dataset_path));
    staging_datasets_.push_back({dataset_path, move_count});
  }
  if (!incompleteness.is_ok()) {
    report_incompleteness(session_, incompleteness.get_error(), accepts_prefix_);
    is_complete_ = false;
  }
  if (!dataset_visitor_) co_return Status{};
  co_return co_await dataset_visitor_({std::move(dataset_path), response.state(), incompleteness.is_ok()});
}

JsonObject CompleteWalk::extend_summary(JsonObject summary) const {
  return summary.add_boolean("complete", is_complete_).add_number("aborted_dataset_count", aborted_dataset_count_);
}

}  // namespace paldera
