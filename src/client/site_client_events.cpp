#include "base/path.h"
#include "client/dataset_copy.h"
#include "client/dataset_end.h"
#include "client/site_client.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"
#include "topology/map_entries.h"
#include "topology/staging_prefixes.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventPageSize = 1000;
constexpr Duration kLongPollDuration = 10s;
// The shortest time between two polls that found nothing, for states that a leader cannot wait for.
constexpr Duration kPollInterval = 50ms;

}  // namespace

Task<Result<pb::ReadEvents::Response>> SiteClient::read_local_events(pb::ReadEvents::Request request) {
  CO_ASSIGN_OR_RETURN(const std::string path, normalize_path(request.dataset_path()));
  if (const std::string_view dataset_path = get_directory_dataset(site_->get_settings(), path); dataset_path != path) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is not a dataset; it lies in dataset {}", path, dataset_path);
  }
  request.set_dataset_path(path);
  auto response = co_await site_->call_dataset<pb::ReadEvents>(path, request, Duration(request.wait_ns()));
  if (response.is_ok() && response->dataset().state() == pb::DATASET_STATE_REMOVED) {
    const Result<pb::Entry> entry = co_await look_up_local_entry(path);
    // A fenced site calls no name absent.
    const bool is_fenced_miss = entry.has_error(ErrorCode::kNotReplicated) && get_role() == pb::SITE_ROLE_FENCED;
    if (entry.has_error(ErrorCode::kNotFound) || entry.has_error(ErrorCode::kNotDirectory) || is_fenced_miss)
      co_return response;
    CO_RETURN_IF_ERROR(entry);
    adopt_newer_entry(*this, *entry, *response->mutable_dataset());
  }
  if (!response.has_error(ErrorCode::kNotFound)) co_return response;
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await look_up_local_directory(path));
  pb::ReadEvents::Response empty;
  empty.mutable_dataset()->set_may_lack_events(entry.is_replicated_from_peer() || get_role() == pb::SITE_ROLE_FENCED);
  empty.mutable_dataset()->set_path(path);
  if (is_staged_by_default(get_view(), path)) empty.mutable_dataset()->mutable_staging();
  empty.set_next_sequence(request.from_sequence());
  co_return empty;
}

Task<Result<pb::ReadEvents::Response>> SiteClient::read_events(pb::ReadEvents::Request request) {
  auto response = co_await read_local_events(request);
  if (!response.has_error(ErrorCode::kNotFound)) co_return response;
  const Error error = co_await resolve_miss(*normalize_path(request.dataset_path()), response.get_error());
  if (error.code != ErrorCode::kExpired) co_return error;
  co_return co_await read_local_events(std::move(request));
}

Task<Result<pb::DatasetState>> SiteClient::resume_dataset(std::string dataset_path, pb::EventIdentity expected_event,
                                                          std::uint64_t from_sequence, EventVisitor visitor) {
  Clock& clock = site_->get_clock();
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  request.set_from_sequence(std::max<std::uint64_t>(from_sequence, 1));
  request.set_limit(kEventPageSize);
  *request.mutable_expected_event() = std::move(expected_event);
  while (true) {
    const TimePoint next_poll_time = clock.get_deadline(kPollInterval);
    auto response = co_await read_local_events(request);
    const bool has_waited = request.wait_ns() > 0;
    request.set_wait_ns(kLongPollDuration.count());
    if (!response.is_ok()) {
      if (!response.has_error(ErrorCode::kNotFound) && !is_transient(response.get_error().code)) {
        co_return response.get_error();
      }
      co_await clock.sleep_until(next_poll_time);
      continue;
    }
    for (pb::Event& event : *response->mutable_events()) CO_RETURN_IF_ERROR(co_await visitor(std::move(event)));
    // Events outside the key's grants are skipped.
    const bool has_advanced = response->next_sequence() > request.from_sequence();
    if (has_advanced) request.set_from_sequence(response->next_sequence());
    advance_expected_event(*request.mutable_expected_event(), response->previous_event());
    const pb::Dataset& dataset = response->dataset();
    if (dataset.state() != pb::DATASET_STATE_OPEN && request.from_sequence() > dataset.last_sequence()) {
      if (get_role() == pb::SITE_ROLE_REPLICA &&
          co_await may_gain_events(*this, std::bind_front(check_dataset_copy, std::ref(*this)), dataset,
                                   request.expected_event())) {
        request.set_wait_ns(kEndCheckInterval.count());
        co_await clock.sleep_for(kEndCheckInterval);
        continue;
      }
      CO_RETURN_IF_ERROR(check_ended_history(dataset, request.expected_event()));
      if (dataset.state() != pb::DATASET_STATE_REMOVED) co_return dataset.state();
      co_return make_error(ErrorCode::kNotFound, "dataset {} was removed", dataset_path);
    }
    if (has_waited && !has_advanced) co_await clock.sleep_until(next_poll_time);
  }
}

Task<Status> SiteClient::wait_until_remote_safe(std::string path, Deadline deadline) {
  // The former primary may have rejoined since the last refresh.
  if (get_role() == pb::SITE_ROLE_PROMOTED) co_await site_->refresh_map();
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  std::optional<Deadline> role_deadline;
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    const bool has_peer = is_primary_site(get_role()) || get_role() == pb::SITE_ROLE_REPLICA;
    Status status = co_await remote_safety_.wait_for_path(path, deadline);
    // A server refuses a valid path with kInvalidArgument only if it has another role than this client expects.
    if (!has_peer || !status.has_error(ErrorCode::kInvalidArgument)) co_return status;
    if (!co_await wait_after_role_mismatch(failure_count, role_deadline)) {
      co_return make_error(ErrorCode::kUnavailable, "cannot wait for {} while the role of site {} changes", path,
                           get_settings().site_name());
    }
    co_await site_->refresh_map();
  }
}

}  // namespace paldera
