#include "cli/complete_walk.h"

#include "cli/descriptions.h"
#include "cli/exit_status.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// A replica that keeps up is behind a busy dataset by much less than this.
constexpr Duration kReplicationWait = 3s;

Task<Status> visit_closed_version(StoreReader& reader, std::string path, const StoreReader::EntryVisitor& visitor) {
  const auto file = co_await reader.open_file(path, RedirectPolicy::kRefuse);
  if (file.is_ok()) co_return co_await visitor((*file)->get_entry());
  if (!has_no_closed_version(file.get_error())) co_return file.get_error();
  print_notice(fmt::format("{} is open for writing, and is skipped", path));
  co_return Status{};
}

}  // namespace

bool has_no_closed_version(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kNotFound;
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
  CO_RETURN_IF_ERROR(
      co_await check_dataset(std::string(get_directory_dataset(reader.get_settings(), path)), dataset_visitor));
  co_return co_await reader.walk_tree(path, [&](pb::Entry entry) -> Task<Status> {
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
        get_directory_dataset(reader.get_settings(), entry.path()) == entry.path()) {
      // The dataset may have been removed since its parent was listed.
      const Status status = co_await check_dataset(entry.path(), dataset_visitor);
      if (!status.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);
    }
    if (entry.staged().is_open()) co_return co_await visit_closed_version(reader, entry.path(), visitor);
    co_return co_await visitor(std::move(entry));
  });
}

Task<Status> CompleteWalk::check_dataset(std::string dataset_path, const DatasetVisitor& dataset_visitor) {
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path(dataset_path);
  if (is_complete_ && !accepts_prefix_) request.set_wait_ns(kReplicationWait.count());
  request.set_skips_primary(is_primary_unreachable_);
  CO_ASSIGN_OR_RETURN(const auto response, co_await session_.check_dataset_copy(std::move(request)));
  is_primary_unreachable_ |= response.is_primary_unreachable();
  if (response.state() == pb::DATASET_STATE_ABORTED) {
    ++aborted_dataset_count_;
    print_aborted_notice(dataset_path);
  }
  const Status incompleteness = from_proto(response.incompleteness());
  if (response.state() == pb::DATASET_STATE_STAGING && incompleteness.is_ok()) {
    print_notice(fmt::format("{} is a staging dataset: its files can change and are not remote-safe", dataset_path));
  }
  if (!incompleteness.is_ok()) {
    report_incompleteness(session_, incompleteness.get_error(), accepts_prefix_);
    is_complete_ = false;
  }
  if (!dataset_visitor) co_return Status{};
  co_return co_await dataset_visitor({std::move(dataset_path), response.state(), incompleteness.is_ok()});
}

JsonObject CompleteWalk::extend_summary(JsonObject summary) const {
  return summary.add_boolean("complete", is_complete_).add_number("aborted_dataset_count", aborted_dataset_count_);
}

}  // namespace paldera
