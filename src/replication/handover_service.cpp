#include "replication/handover_service.h"

#include "base/log.h"
#include "base/text_format.h"
#include "manager/site_roles.h"
#include "metadata/state/missing_files.h"
#include "proto/compared_shards.pb.h"
#include "replication/deferred_seals.h"
#include "replication/depth_replication.h"
#include "replication/handover_check.h"
#include "replication/loss_backfill_driver.h"
#include "replication/site_identity.h"
#include "rpc/audited_method.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr std::uint32_t kHandoverFormatVersion = 2;
constexpr int kPeerTimeoutFactor = 6;        // In failure timeouts. Less than a client's timeout for one attempt.
constexpr int kReadinessTimeoutFactor = 20;  // A round trip over full links takes seconds.
constexpr Duration kCompletionInterval = 1s;
constexpr Duration kCompletionTimeout = 30s;

Status keep_map(pb::ClusterMap&) { return {}; }

// The caller shows a transient failure of the peer as progress, instead of repeating its call until its deadline.
Result<pb::AdvanceHandover::Response> report_peer_error(const Error& error) {
  if (!is_transient(error.code)) return error;
  pb::AdvanceHandover::Response response;
  response.set_peer_error(error.message);
  return response;
}

}  // namespace

HandoverService::HandoverService(Runtime runtime, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                                 ManagerService& manager_service, SiteClients& clients, KeyCopy copy_keys)
    : runtime_(runtime),
      view_(view),
      rpc_client_(rpc_client),
      manager_service_(manager_service),
      clients_(clients),
      copy_keys_(std::move(copy_keys)) {
  register_audited_method<pb::StartHandover>(rpc_server, std::bind_front(&HandoverService::serve_start, this));
  register_audited_method<pb::CancelHandover>(rpc_server, std::bind_front(&HandoverService::serve_cancel, this));
  rpc_server.register_method<pb::AdvanceHandover>(Access::kAdmin,
                                                  std::bind_front(&HandoverService::serve_advance, this));
  rpc_server.register_method<pb::AcceptHandover>(Access::kServer,
                                                 std::bind_front(&HandoverService::serve_accept, this));
  rpc_server.register_method<pb::TakeOverPrimaryRole>(
      Access::kServer,
      make_audited_handler<pb::TakeOverPrimaryRole>(std::bind_front(&HandoverService::serve_takeover, this)));
  manager_service.add_manager_task([this](ActiveManager&) { return complete_interrupted_handovers(); });
  manager_service.add_manager_task(
      [this](ActiveManager&) { return track_site_identities(runtime_, view_, clients_, manager_service_); });
  manager_service.add_manager_task([this](ActiveManager&) {
    return adopt_depths_of_lost_beamlines(runtime_.clock, view_, clients_, manager_service_);
  });
}

Task<Result<pb::ClusterMap>> HandoverService::change_map(MapStore::MapChange change, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await manager_service_.change_map(std::move(change), deadline));
  co_return view_.get_map();
}

Task<Status> HandoverService::change_role(MapStore::MapChange change, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const pb::ClusterMap map, co_await change_map(std::move(change), deadline));
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  CO_RETURN_IF_ERROR(co_await commit_role_at_shards(*client, map.version()));
  co_await wait_for_server_maps(map);
  co_return Status{};
}

Task<void> HandoverService::wait_for_server_maps(pb::ClusterMap map) {
  TaskGroup waits;
  for (const pb::ServerInfo& server : map.servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN) continue;
    waits.spawn_task(wait_for_server_map(ServerId{server.server_id()}, map.version()));
  }
  co_await waits.join_tasks();
}

Task<void> HandoverService::wait_for_server_map(ServerId server_id, std::uint64_t map_version) {
  Clock& clock = runtime_.clock;
  const Deadline deadline = clock.get_deadline(view_.get_failure_timeout());
  pb::GetClusterMap::Request request;
  request.set_known_version(map_version);
  while (clock.get_time() < deadline) {
    const auto response = co_await rpc_client_.call_method<pb::GetClusterMap>(server_id, request, deadline);
    if (!response.is_ok() || !response->has_map() || response->map().version() > map_version) co_return;
    co_await clock.sleep_for(view_.get_failure_timeout() / 20);
  }
}

Status HandoverService::check_format_version() const {
  if (view_.get_format_version() >= kHandoverFormatVersion) return {};
  return make_error(ErrorCode::kConflict, "site {} has servers of format {}; upgrade them first",
                    view_.get_settings().site_name(), view_.get_format_version());
}

template <typename Method>
HandoverService::Outcome<Method> HandoverService::call_peer(typename Method::Request request,
                                                            std::optional<Duration> timeout) {
  const auto call = [&]() -> Outcome<Method> {
    CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
    co_return co_await peer_client->call_site<Method>(request);
  };
  const Deadline deadline =
      runtime_.clock.get_deadline(timeout.value_or(kPeerTimeoutFactor * view_.get_failure_timeout()));
  auto response = co_await run_with_deadline(runtime_.clock, deadline, call());
  if (response.is_ok() || !is_transient(response.get_error().code)) co_return response;
  co_return add_context(response.get_error(),
                        fmt::format("site {} does not answer", view_.get_map().peer().site_name()));
}

// A server that has not read etcd since its start answers with the role of its site.toml.
HandoverService::Outcome<pb::GetClusterMap> HandoverService::fetch_stored_peer_map(std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(auto peer, co_await call_peer<pb::GetClusterMap>({}, timeout));
  if (peer.map().version() != 0) co_return peer;
  co_return make_error(ErrorCode::kUnavailable, "a server of site {} is starting, and does not know its role yet",
                       view_.get_map().peer().site_name());
}

Task<Result<pb::ClusterMap>> HandoverService::read_peer_map(std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(const auto peer, co_await fetch_stored_peer_map(timeout));
  if (peer.map().peer().site_name() != view_.get_settings().site_name()) {
    co_return make_error(ErrorCode::kConflict, "the peer of site {} is '{}', not site {}",
                         peer.map().settings().site_name(), peer.map().peer().site_name(),
                         view_.get_settings().site_name());
  }
  co_return peer.map();
}

Task<Result<std::uint64_t>> HandoverService::request_takeover_token(bool is_rejoin) {
  CO_RETURN_IF_ERROR(co_await read_peer_map());
  pb::AcceptHandover::Request request;
  request.set_is_rejoin(is_rejoin);
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_peer<pb::AcceptHandover>(request));
  co_return response.takeover_token();
}

// Writes are not stopped for a switch that is known to fail.
Task<Status> HandoverService::check_readiness(pb::ClusterMap map, bool is_rejoin, Deadline deadline) {
  CO_RETURN_IF_ERROR(check_format_version());
  if (is_rejoin || map.role() != pb::SITE_ROLE_PRIMARY) co_return Status{};
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  CO_RETURN_IF_ERROR(co_await check_switch_preconditions(*client, std::move(map)));
  CO_RETURN_IF_ERROR(co_await advance_loss_backfill(*client, view_.get_format_version()));
  const Duration max_timeout = kReadinessTimeoutFactor * view_.get_failure_timeout();
  const Duration timeout = std::min(max_timeout, (deadline - runtime_.clock.get_time()) * 3 / 4);
  const Result<pb::ClusterMap> peer_map = co_await read_peer_map(timeout);
  Status status = to_status(peer_map);
  // The peer names the cause. Its acceptance takes several round trips, so it otherwise waits for the end of the
  // writes.
  if (status.is_ok() &&
      (peer_map->role() != pb::SITE_ROLE_REPLICA || get_site_format_version(*peer_map) < kHandoverFormatVersion)) {
    status = to_status(co_await request_takeover_token(false));
  }
  if (status.is_ok()) status = check_peer_retention(view_.get_settings(), peer_map->settings());
  if (status.is_ok()) status = co_await check_peer_accepts_missing_files(*client, *peer_map);
  if (status.is_ok()) co_return Status{};
  // The caller doubles the timeout of its next attempt after kTimeout.
  const bool is_final = !is_transient(status.get_error().code) || timeout == max_timeout;
  co_return make_error(is_final ? ErrorCode::kConflict : ErrorCode::kTimeout, "the switch has not started: {}",
                       status.get_error().message);
}

HandoverService::Outcome<pb::StartHandover> HandoverService::serve_start(CallContext& call,
                                                                         pb::StartHandover::Request request) {
  CO_ASSIGN_OR_RETURN(pb::ClusterMap map, co_await change_map(keep_map, call.deadline));
  CO_RETURN_IF_ERROR(co_await check_readiness(std::move(map), request.is_rejoin(), call.deadline));
  pb::StartHandover::Response response;
  const auto start = [&, new_id = runtime_.random.generate_uint64() | 1](pb::ClusterMap& stored_map) -> Status {
    // A caller that has given up may have cancelled the switch already.
    if (runtime_.clock.get_time() > call.deadline) return Error{ErrorCode::kTimeout, "the request has expired"};
    RETURN_IF_ERROR(start_handover(stored_map, request.is_rejoin(), new_id));
    response.set_handover_id(stored_map.role_state().handover_id());
    return {};
  };
  CO_RETURN_IF_ERROR(co_await change_map(start, call.deadline));
  co_return response;
}

HandoverService::Outcome<pb::CancelHandover> HandoverService::serve_cancel(CallContext& call,
                                                                           pb::CancelHandover::Request) {
  CO_RETURN_IF_ERROR(co_await change_role(cancel_handover, call.deadline));
  co_return pb::CancelHandover::Response{};
}

HandoverService::Outcome<pb::AdvanceHandover> HandoverService::serve_advance(CallContext& call,
                                                                             pb::AdvanceHandover::Request request) {
  CO_ASSIGN_OR_RETURN(const pb::ClusterMap map, co_await change_map(keep_map, call.deadline));
  CO_RETURN_IF_ERROR(check_handover(map, request.handover_id()));
  if (map.role() != pb::SITE_ROLE_REPLICA) {
    const bool is_rejoin = map.role() == pb::SITE_ROLE_FENCED;
    const Result<std::uint64_t> token = co_await request_takeover_token(is_rejoin);
    if (!token.is_ok()) co_return report_peer_error(token.get_error());
    CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients_.get_local_client());
    CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
    CO_RETURN_IF_ERROR(co_await advance_loss_backfill(*local_client, view_.get_format_version()));
    // The client's map of the peer may precede its upgrade.
    if (peer_client->get_view().get_format_version() < metadata::kMissingFileFormatVersion) {
      const Result<pb::ClusterMap> peer_map = co_await read_peer_map();
      if (!peer_map.is_ok()) co_return report_peer_error(peer_map.get_error());
      CO_RETURN_IF_ERROR(co_await check_peer_accepts_missing_files(*local_client, *peer_map));
    }
    CO_ASSIGN_OR_RETURN(auto response,
                        co_await find_handover_blockers(*local_client, *peer_client, map.version(), is_rejoin));
    if (response.blocker_count() > 0) co_return response;
    if (is_rejoin && !request.is_not_restored()) {
      CO_RETURN_IF_ERROR(co_await check_rejoin_preconditions(*peer_client, map));
    }
    const auto commit = [&](pb::ClusterMap& stored_map) {
      return commit_handover(stored_map, request.handover_id(), *token,
                             to_unix_nanoseconds(runtime_.clock.get_wall_time()));
    };
    CO_RETURN_IF_ERROR(co_await change_map(commit, call.deadline));
    log_warning("this site has handed the primary role to site {}, and is its replica", map.peer().site_name());
  }
  Status status = is_takeover_pending(view_.get_map()) ? co_await complete_handover(call.deadline)
                                                       : co_await check_peer_is_primary();
  if (status.is_ok()) status = co_await check_shards_are_compared();
  if (status.is_ok() && request.is_rejoin()) {
    CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
    status = co_await seal_finished_datasets(*peer_client);
  }
  // This site may have been promoted meanwhile.
  if (status.is_ok()) status = check_handover(view_.get_map(), 0);
  if (!status.is_ok()) co_return report_peer_error(status.get_error());
  co_return pb::AdvanceHandover::Response{};
}

Task<Status> HandoverService::check_peer_is_primary() {
  CO_ASSIGN_OR_RETURN(const auto peer, co_await fetch_stored_peer_map());
  const std::string& site_name = view_.get_settings().site_name();
  if (is_primary_site(peer.map().role()) && peer.map().peer().site_name() == site_name) co_return Status{};
  co_return make_error(ErrorCode::kConflict,
                       "site {} is a replica, but site {} is not its primary: it has the role {} and the peer '{}'",
                       site_name, peer.map().settings().site_name(),
                       format_enum_name(pb::SiteRole_Name(peer.map().role()), "SITE_ROLE_"),
                       peer.map().peer().site_name());
}

// Only the comparison tells a rejoined site which names its peer has bound again. Until then it refuses reads, and its
// promotion would serve their earlier bytes.
Task<Status> HandoverService::check_shards_are_compared() {
  if (view_.get_format_version() < 4) co_return Status{};
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  CO_ASSIGN_OR_RETURN(const auto response, co_await client->call_site<pb::ExchangeComparedShards>({}));
  const std::uint32_t shard_count = response.shards().shard_ids_size();
  if (shard_count == view_.get_settings().shard_count()) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "this site has compared {} of {} shards with the new primary",
                       shard_count, view_.get_settings().shard_count());
}

Task<Status> HandoverService::complete_handover(Deadline deadline) {
  pb::TakeOverPrimaryRole::Request request;
  request.set_takeover_token(view_.get_map().role_state().peer_takeover_token());
  request.set_role_epoch(view_.get_map().role_state().epoch());
  if (request.takeover_token() == 0) co_return Status{};
  // A shard with the former role would call the peer's new files absent.
  CO_RETURN_IF_ERROR(co_await change_role(keep_map, deadline));
  // As a primary, the peer calls the acknowledged files remote-safe, also those below a discarded directory.
  CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients_.get_local_client());
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  CO_RETURN_IF_ERROR(co_await check_common_events(*local_client, *peer_client));
  CO_RETURN_IF_ERROR(co_await call_peer<pb::TakeOverPrimaryRole>(request));
  const auto clear_token = [&](pb::ClusterMap& map) {
    if (map.role_state().peer_takeover_token() == request.takeover_token()) {
      map.mutable_role_state()->clear_peer_takeover_token();
    }
    return Status{};
  };
  co_return to_status(co_await change_map(clear_token, deadline));
}

// Neither site accepts writes between the commit and the takeover, so that must not wait for an operator.
Task<void> HandoverService::complete_interrupted_handovers() {
  Clock& clock = runtime_.clock;
  while (true) {
    while (!is_takeover_pending(view_.get_map())) co_await view_.get_map_change_condition().wait();
    co_await clock.sleep_for(kCompletionInterval);
    const Status status = co_await complete_handover(clock.get_deadline(kCompletionTimeout));
    if (!status.is_ok())
      log_warning("the peer site has not taken over the primary role: {}", status.get_error().message);
  }
}

HandoverService::Outcome<pb::AcceptHandover> HandoverService::serve_accept(CallContext& call,
                                                                           pb::AcceptHandover::Request request) {
  CO_RETURN_IF_ERROR(check_format_version());
  if (request.is_rejoin()) {
    // A new replica may have the name of the former primary, whose acknowledgements would count as that replica's.
    CO_ASSIGN_OR_RETURN(const auto peer, co_await fetch_stored_peer_map());
    if (peer.map().role() == pb::SITE_ROLE_REPLICA) {
      co_return make_error(ErrorCode::kConflict, "site {} already has the replica {}, so no other site can rejoin it",
                           view_.get_settings().site_name(), peer.map().settings().site_name());
    }
  }
  pb::AcceptHandover::Response response;
  const auto accept = [&, new_token = runtime_.random.generate_uint64() | 1](pb::ClusterMap& map) -> Status {
    RETURN_IF_ERROR(accept_handover(map, request.is_rejoin(), new_token));
    response.set_takeover_token(map.role_state().takeover_token());
    return {};
  };
  CO_RETURN_IF_ERROR(co_await change_map(accept, call.deadline));
  CO_RETURN_IF_ERROR(co_await copy_keys_());
  co_return response;
}

HandoverService::Outcome<pb::TakeOverPrimaryRole> HandoverService::serve_takeover(
    CallContext& call, pb::TakeOverPrimaryRole::Request request) {
  const auto take_over = [&](pb::ClusterMap& map) {
    return take_over_primary_role(map, request.takeover_token(), request.role_epoch());
  };
  CO_RETURN_IF_ERROR(co_await change_role(take_over, call.deadline));
  co_return pb::TakeOverPrimaryRole::Response{};
}

}  // namespace paldera
