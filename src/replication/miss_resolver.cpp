#include "replication/miss_resolver.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "client/dataset_copy.h"
#include "client/remote_safety.h"
#include "metadata/service/authorization.h"
#include "metadata/service/pending_events.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/digest_concealment.h"
#include "proto/replication.pb.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr int kTimeoutInFailureTimeouts = 6;
constexpr Duration kRolePollInterval = 50ms;
constexpr Duration kContactInterval = 500ms;

Task<Result<bool>> has_reached_target(Client& client, const pb::PendingEvents::Target& target) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(target.dataset_path());
  *request.mutable_expected_event() = make_event_identity(target.sequence(), target.time_unix_ns());
  const auto response = co_await read_history(client, std::move(request));
  if (response.has_error(ErrorCode::kConflict)) co_return false;
  CO_RETURN_IF_ERROR(response);
  co_return !response->dataset().is_diverged() && response->dataset().last_sequence() >= target.sequence();
}

bool is_miss(const Status& status) {
  return status.has_error(ErrorCode::kNotFound) || status.has_error(ErrorCode::kNotDirectory);
}

bool is_finished_or_aborted(const pb::Dataset& dataset) {
  return dataset.state() == pb::DATASET_STATE_FINISHED || dataset.state() == pb::DATASET_STATE_ABORTED;
}

}  // namespace

MissResolver::MissResolver(Clock& clock, ClusterView& view, RpcServer& rpc_server, SiteClients& clients)
    : clock_(clock), view_(view), clients_(clients) {
  rpc_server.register_method<pb::ResolveAtPrimary>(
      Access::kAnyKey,
      [this](CallContext& call, pb::ResolveAtPrimary::Request request) -> Task<Result<pb::ResolveAtPrimary::Response>> {
        CO_RETURN_IF_ERROR(validate_path(request.path()));
        if (!call.principal->has_grant_within(request.path())) {
          CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_READ, request.path()));
        }
        const std::string& path = request.path();
        if (view_.get_map().role() != pb::SITE_ROLE_REPLICA) co_return co_await resolve_locally(path);
        if (request.is_from_peer()) {
          co_return make_error(ErrorCode::kPrimaryUnreachable, "{} may exist, but neither site is the primary", path);
        }
        if (co_await is_name_excluded(path)) co_return make_error(ErrorCode::kNotFound, "'{}' does not exist", path);
        pb::ResolveAtPrimary::Response response;
        CO_ASSIGN_OR_RETURN(
            *response.mutable_entry(),
            co_await ask_primary(look_up_at_primary(path), fmt::format("{} is not at this site, but may exist", path)));
        // The primary has answered for the servers' key. Above its grants, the caller's key sees only directories.
        if (response.entry().type() != pb::ENTRY_TYPE_DIRECTORY &&
            !metadata::has_any_permission(*call.principal, path)) {
          CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_READ, path));
        }
        if (!call.principal->has_permission(pb::PERMISSION_READ, path))
          metadata::clear_digests(*response.mutable_entry());
        co_return response;
      });
  rpc_server.register_method<pb::GetPendingEventsAtPrimary>(Access::kAnyKey,
                                                            std::bind_front(&MissResolver::serve_pending_events, this));
}

// Only the primary's own "not found" is passed on.
template <typename T>
Task<Result<T>> MissResolver::ask_primary(Task<Result<T>> call, std::string unknown_fact) {
  if (is_primary_silent_ && waiting_request_count_ > 0) {
    co_return make_error(ErrorCode::kPrimaryUnreachable,
                         "{}, and the primary site is unreachable (none of its servers answers)", unknown_fact);
  }
  ++waiting_request_count_;
  const ScopeExit end_request([this] { --waiting_request_count_; });
  const Duration timeout = get_call_timeout(co_await clients_.get_link_latency());
  Result<T> answer = co_await run_with_deadline(clock_, clock_.get_deadline(timeout), std::move(call));
  if (answer.is_ok() || is_miss(to_status(answer)) || answer.has_error(ErrorCode::kPrimaryUnreachable)) {
    is_primary_silent_ = false;
    co_return answer;
  }
  if (contact_task_.get_task_count() == 0) contact_task_.spawn_task(wait_for_primary_contact());
  co_return make_error(ErrorCode::kPrimaryUnreachable, "{}, and the primary site is unreachable ({})", unknown_fact,
                       answer.get_error().message);
}

// A call may need a new connection over links that replication keeps full.
Duration MissResolver::get_call_timeout(Duration link_latency) const {
  return kTimeoutInFailureTimeouts * view_.get_failure_timeout() + kFirstCallRoundTripCount * link_latency;
}

// A failed request alone does not show a silent site, because it needs the leader of one shard.
Task<void> MissResolver::wait_for_primary_contact() {
  bool has_contact = false;
  // Attempts overlap, so that the end of a cut shows within kContactInterval.
  TaskGroup attempts;
  while (!has_contact && view_.get_map().role() == pb::SITE_ROLE_REPLICA) {
    attempts.spawn_task([&]() -> Task<void> {
      const Duration timeout = get_call_timeout(co_await clients_.get_link_latency());
      const Status status = co_await run_with_deadline(clock_, clock_.get_deadline(timeout), contact_primary());
      has_contact |= status.is_ok();
      is_primary_silent_ = !has_contact;
    });
    co_await clock_.sleep_for(kContactInterval);
  }
  is_primary_silent_ = false;
}

Task<Status> MissResolver::contact_primary() {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  pb::GetClusterMap::Request request;
  request.set_known_version(peer_client->get_view().get_map().version());
  co_return to_status(co_await peer_client->call_site<pb::GetClusterMap>(request));
}

// The shard repeats the caller's lookup, because the name and the seal may both have arrived since.
Task<bool> MissResolver::is_name_excluded(std::string path) {
  const Result<Client*> client = co_await clients_.get_local_client();
  if (!client.is_ok()) co_return false;
  const pb::SiteSettings& settings = view_.get_settings();
  pb::LookUp::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(settings, get_entry_dataset(settings, path))));
  request.set_path(std::move(path));
  request.set_checks_seal(true);
  const auto response = co_await (*client)->get_router().call_leader<pb::LookUp>(
      request, clock_.get_deadline(kTimeoutInFailureTimeouts * view_.get_failure_timeout()));
  co_return response.is_ok() && response->is_excluded();
}

Task<Result<pb::GetPendingEventsAtPrimary::Response>> MissResolver::serve_pending_events(
    CallContext& call, pb::GetPendingEventsAtPrimary::Request request) {
  const std::vector<std::string> paths(request.paths().begin(), request.paths().end());
  CO_RETURN_IF_ERROR(metadata::check_pending_event_paths(*call.principal, request.paths()));
  Result<std::vector<pb::PendingEvents>> answer =
      Error{ErrorCode::kPrimaryUnreachable, "this site is not a replica and has no primary site"};
  if (view_.get_map().role() == pb::SITE_ROLE_REPLICA) {
    answer = co_await ask_primary(fetch_pending_events_at_primary(paths, request.reached_targets()),
                                  "this site may lack files below the directory");
  }
  if (!answer.is_ok() && is_primary_site(view_.get_map().role())) {
    co_return Error{ErrorCode::kInvalidArgument, "this site has become the primary; repeat the request"};
  }
  CO_ASSIGN_OR_RETURN(std::vector<pb::PendingEvents> results, std::move(answer));
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  pb::GetPendingEventsAtPrimary::Response response;
  for (std::size_t index = 0; index < results.size(); ++index) {
    pb::PendingEvents& result = *response.add_results() = std::move(results[index]);
    metadata::redact_pending_events(*call.principal, paths[index], result);
    auto targets = std::exchange(*result.mutable_targets(), {});
    for (pb::PendingEvents::Target& target : targets) {
      CO_ASSIGN_OR_RETURN(const bool is_reached, co_await has_reached_target(*client, target));
      if (!is_reached) *result.add_targets() = std::move(target);
    }
  }
  co_return response;
}

Task<Result<std::vector<pb::PendingEvents>>> MissResolver::fetch_pending_events_at_primary(
    std::vector<std::string> paths, PendingTargets reached_targets) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  // During a switch both sites are replicas, until this one takes over.
  for (;; co_await clock_.sleep_for(kRolePollInterval)) {
    auto results = co_await fetch_pending_events_from_shards(*peer_client, paths, reached_targets);
    const pb::ClusterMap& peer_map = peer_client->get_view().get_map();
    if (!results.has_error(ErrorCode::kInvalidArgument) || view_.get_map().role() != pb::SITE_ROLE_REPLICA ||
        peer_map.role() == pb::SITE_ROLE_PROMOTED) {
      co_return results;
    }
  }
}

Task<Result<pb::Entry>> MissResolver::look_up_at_primary(std::string path) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  co_return co_await peer_client->look_up_entry(std::move(path));
}

// The name may have arrived since the caller's lookup, and a handover or a finish may have followed. So the lookup is
// repeated once the dataset is known to be complete. No staged entry comes from the peer.
Task<Error> MissResolver::resolve_locally(std::string path) {
  Error error = co_await explain_after_loss(path);
  const Result<Client*> client = co_await clients_.get_local_client();
  if (error.code != ErrorCode::kNotFound || !client.is_ok()) co_return error;
  const Result<pb::Entry> entry = co_await (*client)->look_up_local_entry(path);
  if (entry.is_ok() && !entry->has_staged()) {
    co_return make_error(ErrorCode::kExpired, "{} has appeared at this site since the lookup; repeat it", path);
  }
  co_return entry.is_ok() || is_miss(to_status(entry)) ? error : entry.get_error();
}

// If the deciding dataset may lack events of the primary, the name may have existed there.
Task<Error> MissResolver::explain_after_loss(std::string path) {
  const Result<Client*> client = co_await clients_.get_local_client();
  if (!client.is_ok()) co_return client.get_error();
  const std::string entry_dataset_path(get_entry_dataset(view_.get_settings(), path));
  const Result<pb::Dataset> dataset = co_await read_deciding_dataset(**client, view_, entry_dataset_path);
  if (!dataset.is_ok()) co_return dataset.get_error();
  const bool is_finished = is_finished_or_aborted(*dataset);
  // A leader of format 2 does not set may_lack_events.
  const bool is_removed = dataset->state() == pb::DATASET_STATE_REMOVED && dataset->is_replicated_from_peer() &&
                          !dataset->is_known_complete();
  // The seal of a dataset that this site has created says nothing about the lost primary's files.
  const bool trusts_seal = is_finished && dataset->path() == entry_dataset_path && dataset->is_replicated_from_peer();
  if ((!is_removed && check_no_events_lost(*dataset).is_ok()) || (trusts_seal && co_await is_name_excluded(path))) {
    co_return make_error(ErrorCode::kNotFound, "{} does not exist", path);
  }
  // During a switch, this server and the shard's leader can have different roles. The caller repeats the request.
  if (!view_.get_map().has_lost_primary() && view_.get_map().role() != pb::SITE_ROLE_FENCED) {
    co_return make_error(ErrorCode::kUnavailable, "{} is not at this site, whose role is changing", path);
  }
  co_return make_error(ErrorCode::kPrimaryUnreachable,
                       "{} is not at this site and may have existed: primary lost after sequence {} of dataset {}",
                       path, dataset->last_sequence(), dataset->path());
}

}  // namespace paldera
