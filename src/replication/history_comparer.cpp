#include "replication/history_comparer.h"

#include "base/format_version.h"
#include "base/log.h"
#include "replication/dataset_positions.h"
#include "replication/permanent_losses.h"
#include "replication/site_identity.h"

namespace paldera {
namespace {

constexpr Duration kMinComparisonInterval = 1s;
constexpr Duration kReportTimeout = 30s;
constexpr std::uint32_t kMarkFormatVersion = 2;

// A mark from before a promotion or a rollback refers to another history, and its event may never arrive.
bool has_outdated_mark(const pb::Dataset& local, const pb::Dataset& primary) {
  return local.catch_up_sequence() > std::max(local.last_sequence(), primary.last_sequence());
}

// The records need not be of the same time, so false only means that they must be read again in order.
bool is_in_agreement(const DatasetPair& pair) {
  const auto& [local, primary] = pair;
  if (local.is_diverged() || primary.is_diverged() || has_outdated_mark(local, primary)) return false;
  if (!local.missing_file_ids().empty()) return false;
  if (local.last_sequence() == 0) return primary.remote_safe_sequence() == 0 && primary.released_name_sequence() == 0;
  return local.last_sequence() == primary.last_sequence() && local.last_digest() == primary.last_digest();
}

// A rejoin retains every history for the fenced site. The primary's first event releases it, if there is one.
bool may_have_orphaned_history(const DatasetPair& pair) {
  return pair.local.state() == pb::DATASET_STATE_REMOVED && pair.local.last_sequence() == 0 &&
         pair.peer.last_sequence() == 0;
}

// The primary trims only events that have been acknowledged.
Task<Result<bool>> is_prefix_of_primary(Client& primary_client, pb::Dataset local) {
  if (local.last_sequence() == 0) co_return true;
  CO_ASSIGN_OR_RETURN(const auto events,
                      co_await read_event_page(primary_client, local.path(), local.last_sequence(), 1));
  co_return !events.empty() &&
      (events[0].sequence() > local.last_sequence() || events[0].digest() == local.last_digest());
}

pb::Mutation::MarkHistory make_mark(bool is_diverged, std::uint64_t catch_up_sequence = 0) {
  pb::Mutation::MarkHistory mark;
  mark.set_is_diverged(is_diverged);
  mark.set_catch_up_sequence(catch_up_sequence);
  return mark;
}

}  // namespace

void HistoryComparer::request_comparison() {
  is_requested_ = true;
  requested_.notify_all();
}

void HistoryComparer::observe_primary_leadership(std::uint64_t leadership_id) {
  if (leadership_id != primary_leadership_id_) request_comparison();
}

Task<Error> HistoryComparer::run_requested_comparisons() {
  if (!(co_await report_comparison()).is_ok()) is_requested_ = true;
  while (true) {
    while (!is_requested_) co_await requested_.wait();
    is_requested_ = false;
    Status status = co_await compare_shard();
    if (status.is_ok()) status = co_await report_comparison();
    if (!status.is_ok()) {
      if (status.has_error(ErrorCode::kPermissionDenied)) co_return status.get_error();
      log_warning("cannot compare shard {} with the primary site: {}", shard_id_, status.get_error().message);
      is_requested_ = true;
    }
    co_await local_client_.get_runtime().clock.sleep_for(kMinComparisonInterval);
  }
}

Task<Status> HistoryComparer::compare_shard() {
  const Semaphore::Permit lock = co_await mutex_.acquire_permit();
  std::string start_after;
  do {
    CO_ASSIGN_OR_RETURN(start_after, co_await compare_page(start_after));
  } while (!start_after.empty());
  co_return Status{};
}

Task<Result<pb::ListDatasets::Response>> HistoryComparer::call_primary_leader(std::uint64_t compared_leadership_id) {
  pb::ListDatasets::Request request;
  request.set_shard_id(to_integer(shard_id_));
  request.set_is_backlogged_only(true);
  request.set_limit(1);
  identify_site(local_client_, request);
  request.set_compared_leadership_id(compared_leadership_id);
  co_return co_await primary_client_.get_router().call_leader<pb::ListDatasets>(
      request, local_client_.get_runtime().clock.get_deadline(kReportTimeout));
}

Task<void> HistoryComparer::poll_primary_leadership() {
  const Result<pb::ListDatasets::Response> response = co_await call_primary_leader(0);
  if (response.is_ok()) observe_primary_leadership(response->leadership_id());
}

// A restarted primary serves no user before this report. Any other leader ignores it.
Task<Status> HistoryComparer::report_comparison() {
  co_return to_status(co_await call_primary_leader(primary_leadership_id_));
}

Task<Result<std::string>> HistoryComparer::compare_page(std::string start_after) {
  pb::ListDatasets::Request request;
  request.set_shard_id(to_integer(shard_id_));
  request.set_start_after(start_after);
  identify_site(local_client_, request);
  CO_ASSIGN_OR_RETURN(const auto primary_page, co_await list_dataset_page(primary_client_, request));
  request.clear_site_name();
  request.clear_instance_id();
  // Until then it reports no released names.
  if (primary_page.role() == pb::SITE_ROLE_REPLICA || primary_page.role() == pb::SITE_ROLE_PROMOTED) {
    co_return make_error(ErrorCode::kUnavailable, "shard {} of the peer site does not have the primary role",
                         shard_id_);
  }
  has_reached_primary_ = true;
  if (start_after.empty()) primary_leadership_id_ = primary_page.leadership_id();
  CO_ASSIGN_OR_RETURN(const auto local_page, co_await list_dataset_page(local_client_, request));

  const DatasetPairPage page = pair_dataset_pages(local_page, primary_page);
  std::vector<Task<Status>> comparisons;
  for (const auto& [path, pair] : page.pairs) {
    if (!is_in_agreement(pair)) comparisons.push_back(compare_dataset(path));
    if (may_have_orphaned_history(pair) && is_dataset_path(local_client_.get_settings(), path) &&
        has_retained_staged_entries(local_client_.get_view().get_format_version())) {
      pb::Mutation::MarkHistory release;
      release.set_releases_unreusable_history(true);
      comparisons.push_back(mark_history(local_client_, path, std::move(release)));
    }
  }
  for (const Status& status : co_await wait_for_all(std::move(comparisons))) CO_RETURN_IF_ERROR(status);
  co_return page.next_start_after;
}

// Replication may continue meanwhile. The acknowledgement is read before the replica's position, and that before the
// primary's event, so neither can appear to be ahead of the next unless a site has lost events.
Task<Status> HistoryComparer::compare_dataset(std::string dataset_path) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(primary_client_, dataset_path));
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client_, dataset_path));
  CO_ASSIGN_OR_RETURN(const bool is_prefix, co_await is_prefix_of_primary(primary_client_, local));
  if (!is_prefix && !(local.is_diverged() && primary.is_diverged())) {
    log_error("the histories of dataset {} have diverged: this site has {} events and the primary site {}",
              dataset_path, local.last_sequence(), primary.last_sequence());
  }
  const std::uint64_t released_sequence = primary.released_name_sequence();
  const bool must_catch_up = released_sequence > std::max(local.last_sequence(), local.catch_up_sequence());
  if (local.is_diverged() == is_prefix || must_catch_up || (is_prefix && has_outdated_mark(local, primary))) {
    CO_RETURN_IF_ERROR(co_await update_mark(local_client_, dataset_path, make_mark(!is_prefix, released_sequence)));
  }
  if (primary.is_diverged() == is_prefix) {
    CO_RETURN_IF_ERROR(co_await update_mark(primary_client_, dataset_path, make_mark(!is_prefix)));
  }
  // A rollback of this site may have undone the copy of a file that was published without bytes.
  if (is_prefix && !local.missing_file_ids().empty()) {
    CO_RETURN_IF_ERROR(co_await acknowledge_dataset(local_client_, primary_client_, local));
    // The dataset is now in the primary's backlog, so the next attempt acknowledges the shorter list.
    CO_RETURN_IF_ERROR(co_await record_permanent_losses(local_client_, primary_client_, local));
  }
  CO_ASSIGN_OR_RETURN(const pb::Dataset held, co_await exclude_unlisted_files(
                                                  local_client_, is_prefix ? local : pb::Dataset::default_instance()));
  if (primary.remote_safe_sequence() <= held.last_sequence()) co_return Status{};
  co_return co_await acknowledge_position(local_client_, primary_client_, dataset_path, held.last_sequence(),
                                          held.last_digest(), true);
}

// A site in the middle of an upgrade stores no mark, nor does a primary at which the path is no dataset. That must not
// stop the replication of other datasets.
Task<Status> HistoryComparer::update_mark(Client& client, std::string dataset_path, pb::Mutation::MarkHistory mark) {
  const bool is_for_primary = &client == &primary_client_;
  if (client.get_view().get_format_version() < kMarkFormatVersion ||
      (is_for_primary && !is_dataset_path(client.get_settings(), dataset_path))) {
    request_comparison();
    co_return Status{};
  }
  mark.set_is_for_primary(is_for_primary);
  if (mark.is_for_primary()) identify_site(local_client_, mark);
  co_return co_await mark_history(client, std::move(dataset_path), std::move(mark));
}

Task<Status> HistoryComparer::discard_local_history(pb::Dataset local, std::uint64_t common_sequence,
                                                    std::optional<std::uint64_t> replacement_sequence) {
  const Semaphore::Permit lock = co_await mutex_.acquire_permit();
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(primary_client_, local.path()));
  if (!primary.is_diverged() && is_dataset_path(primary_client_.get_settings(), local.path())) {
    request_comparison();
    co_return make_error(ErrorCode::kUnavailable, "the primary site has not marked dataset {} as diverged",
                         local.path());
  }
  pb::Mutation::MarkHistory mark = make_mark(false, primary.released_name_sequence());
  mark.set_discarded_digest(local.last_digest());
  mark.set_reusable_sequence(common_sequence);
  if (replacement_sequence) mark.set_replacement_sequence(*replacement_sequence);
  Status status = co_await update_mark(local_client_, local.path(), std::move(mark));
  if (status.is_ok()) status = co_await compare_dataset(local.path());
  if (!status.is_ok()) request_comparison();
  co_return status;
}

}  // namespace paldera
