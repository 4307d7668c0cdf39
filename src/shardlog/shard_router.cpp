#include "shardlog/shard_router.h"

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <map>

#include "proto/shardlog.pb.h"
#include "shardlog/shard_layout.h"
#include "topology/connection_allowance.h"

namespace paldera {

namespace {

using namespace shardlog;

// A call that waits for its reply or for its next attempt. A change of leader wakes it.
struct WaitingCall : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Condition woken;
};

struct Route {
  std::uint64_t epoch = 0;
  ServerId leader_id{};
  std::vector<ServerId> replica_ids;
  std::string halt_reason;  // From a hint, until the shard replies again.
  bool is_failing = false;  // The last attempt failed.
  // Since then, every hint has named another leader without a higher epoch.
  std::optional<TimePoint> contradicted_since;
  std::uint64_t lookup_count = 0;
  std::size_t unanswered_lookup_count = 0;
  TimePoint next_lookup_time{};
  boost::intrusive::list<WaitingCall, boost::intrusive::constant_time_size<false>> calls;
};

// Liveness is tracked per server, so the cost does not grow with the number of calls or shards. It concerns the current
// path: the direct one, or that through `relay_id`.
struct ServerContact {
  TimePoint reply_time{};  // The last reply, or when the monitor first saw a call to a server that had been idle.
  TimePoint use_time{};
  TimePoint ping_time{};
  std::optional<TimePoint> unanswered_since;  // Of the pings.
  bool has_outstanding_ping = false;
  ServerId relay_id{};
  TimePoint next_path_probe_time{};
  std::uint32_t path_probe_count = 0;  // Since the path last changed or answered.
  bool has_outstanding_path_probe = false;
};

class LeaderRouter final : public ShardRouter {
 public:
  LeaderRouter(Runtime runtime, RpcClient& rpc_client, const ClusterView& view, bool uses_relays)
      : clock_(runtime.clock),
        random_(runtime.random),
        rpc_client_(rpc_client),
        view_(view),
        uses_relays_(uses_relays) {}

  Task<Result<Reply<Buffer>>> call_serialized(ShardId shard_id, MethodId method_id, std::string request,
                                              Deadline deadline) override {
    CO_ASSIGN_OR_RETURN(Route* const route, find_route(shard_id));
    WaitingCall call;
    route->calls.push_back(call);
    if (!std::exchange(is_monitoring_, true)) tasks_.spawn_task(monitor_leaders());

    std::optional<Error> last_error;
    for (int retry_count = 0; clock_.get_time() < deadline;) {
      const ServerId leader_id = route->leader_id;
      std::optional<Result<Reply<Buffer>>> result;
      TaskGroup attempt;
      attempt.spawn_task(send_request(leader_id, method_id, request, deadline, call, result));
      while (!result && route->leader_id == leader_id) co_await call.woken.wait();
      if (!result) continue;
      route->is_failing = result->has_error(ErrorCode::kNotLeader) || result->has_error(ErrorCode::kUnavailable);
      if (!route->is_failing) {
        if (result->is_ok()) {
          contacts_[leader_id].reply_time = clock_.get_time();
          route->halt_reason.clear();
          route->contradicted_since.reset();
        }
        const bool has_known_cause = last_error || !route->halt_reason.empty();
        if (!result->has_error(ErrorCode::kTimeout) || !has_known_cause || clock_.get_time() < deadline) {
          co_return std::move(*result);
        }
        break;
      }
      last_error = result->get_error();
      if (route->leader_id != leader_id) continue;
      start_lookup(shard_id, *route);
      co_await clock_.wait_for_notification(call.woken,
                                            std::min(deadline, clock_.get_deadline(get_backoff(retry_count++))));
    }
    if (!route->halt_reason.empty()) co_return Error{ErrorCode::kUnavailable, route->halt_reason};
    if (!last_error) co_return make_error(ErrorCode::kTimeout, "shard {} did not reply before the deadline", shard_id);
    co_return make_error(ErrorCode::kUnavailable, "shard {} is unavailable: {}", shard_id, last_error->message);
  }

 private:
  Duration get_failure_timeout() const { return std::max<Duration>(view_.get_failure_timeout(), 50ms); }

  // Bounds the rate of retries and lookups when many shards fail together, as they do while a site starts, and when
  // all servers of a large site search for the same leader.
  Duration get_congestion_delay() const {
    return std::max(get_failure_timeout() / 128 * failing_route_count_,
                    compute_connection_allowance(view_.get_map()) / 32);
  }

  // Short during a takeover, longer once the shard has been unavailable for several failure timeouts.
  Duration get_backoff(int retry_count) const {
    constexpr int kFastRetryCount = 64;
    const Duration timeout = get_failure_timeout();
    return std::max(retry_count < kFastRetryCount ? timeout / 128 * (1 << std::min(retry_count, 3)) : timeout / 2,
                    get_congestion_delay());
  }

  Result<Route*> find_route(ShardId shard_id) {
    if (const auto found = routes_.find(shard_id); found != routes_.end()) return &found->second;
    const std::uint32_t shard_count = view_.get_settings().shard_count();
    if (to_integer(shard_id) >= shard_count || view_.get_map().servers().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "no shard {} in a cluster map of {} shards and {} servers",
                        shard_id, shard_count, view_.get_map().servers_size());
    }
    Route& route = routes_[shard_id];
    route.replica_ids = get_home_servers(view_, shard_id);
    const auto first_up =
        std::ranges::find_if(route.replica_ids, [&](ServerId id) { return !view_.is_server_down(id); });
    route.leader_id = first_up == route.replica_ids.end() ? route.replica_ids.front() : *first_up;
    return &route;
  }

  Task<void> send_request(ServerId server_id, MethodId method_id, std::string request, Deadline deadline,
                          WaitingCall& call, std::optional<Result<Reply<Buffer>>>& result) {
    result.emplace(co_await rpc_client_.call_serialized(
        server_id, method_id, std::move(request), {.deadline = deadline, .relay_id = contacts_[server_id].relay_id}));
    call.woken.notify_all();
  }

  // A hint without a higher epoch usually comes from a stale replica. But the epochs of a site that was rolled back or
  // emptied are lower than those that this router has seen, so such hints are accepted when no other kind arrives.
  bool should_accept_hint(Route& route, const pb::FindShardLeaders::Hint& hint) const {
    if (hint.replica_ids().empty()) return false;
    if (hint.epoch() > route.epoch) return true;
    if (ServerId{hint.leader_id()} == route.leader_id) {
      route.contradicted_since.reset();
      return false;
    }
    if (!route.contradicted_since) route.contradicted_since = clock_.get_time();
    return clock_.get_time() - *route.contradicted_since >= 2 * get_failure_timeout();
  }

  void apply_hint(Route& route, const pb::FindShardLeaders::Hint& hint) {
    route.unanswered_lookup_count = 0;
    if (!hint.halt_reason().empty()) route.halt_reason = hint.halt_reason();
    if (!should_accept_hint(route, hint)) return;
    route.contradicted_since.reset();
    route.epoch = hint.epoch();
    route.replica_ids.clear();
    for (const std::uint32_t server_id : hint.replica_ids()) route.replica_ids.push_back(ServerId{server_id});
    if (std::exchange(route.leader_id, ServerId{hint.leader_id()}) == ServerId{hint.leader_id()}) return;
    for (WaitingCall& call : route.calls) call.woken.notify_all();
  }

  Task<Result<pb::FindShardLeaders::Response>> send_query(ServerId server_id, ServerId relay_id,
                                                          const pb::FindShardLeaders::Request& request) {
    return RpcClient::parse_response<pb::FindShardLeaders::Response>(rpc_client_.call_serialized(
        server_id, get_method_id<pb::FindShardLeaders>(), request.SerializeAsString(),
        {.deadline = clock_.get_deadline(2 * get_failure_timeout()), .relay_id = relay_id}));
  }

  Task<Status> query_leaders(ServerId server_id, pb::FindShardLeaders::Request request) {
    ServerContact& contact = contacts_[server_id];
    CO_ASSIGN_OR_RETURN(const auto response, co_await send_query(server_id, contact.relay_id, request));
    contact.path_probe_count = 0;
    contact.reply_time = clock_.get_time();
    contact.unanswered_since.reset();
    for (int index = 0; index < std::min(request.shard_ids_size(), response.hints_size()); ++index) {
      apply_hint(routes_[ShardId{request.shard_ids(index)}], response.hints(index));
    }
    co_return Status{};
  }

  // Asks the other replicas in turn. If none answers, every second query goes to a random server.
  ServerId choose_lookup_server(Route& route) {
    std::vector<ServerId> candidates = route.replica_ids;
    std::erase(candidates, route.leader_id);
    const std::size_t unanswered_count = route.unanswered_lookup_count++;
    if (!candidates.empty() && (unanswered_count < candidates.size() || unanswered_count % 2 == 1)) {
      return candidates[route.lookup_count++ % candidates.size()];
    }
    const auto& servers = view_.get_map().servers();
    return ServerId{servers[static_cast<int>(random_.generate_below(servers.size()))].server_id()};
  }

  void start_lookup(ShardId shard_id, Route& route) {
    if (clock_.get_time() < route.next_lookup_time) return;
    route.next_lookup_time = clock_.get_deadline(std::max(get_failure_timeout() / 32, get_congestion_delay()));
    pb::FindShardLeaders::Request request;
    request.add_shard_ids(to_integer(shard_id));
    tasks_.spawn_task([this, server_id = choose_lookup_server(route), request]() -> Task<void> {
      (void)co_await query_leaders(server_id, request);  // The caller or the monitor asks again.
    });
  }

  Task<void> ping_server(ServerId server_id, pb::FindShardLeaders::Request request) {
    (void)co_await query_leaders(server_id, std::move(request));  // A failure leaves unanswered_since set.
    contacts_[server_id].has_outstanding_ping = false;
  }

  // Pings the server if it has been silent, and returns whether a ping is overdue. Together the two waits are the 0.6
  // failure timeouts after which a follower takes over.
  bool check_server(ServerId server_id, const pb::FindShardLeaders::Request& shards) {
    const TimePoint now = clock_.get_time();
    const Duration timeout = get_failure_timeout();
    ServerContact& contact = contacts_[server_id];
    if (now - std::exchange(contact.use_time, now) > timeout)
      contact.reply_time = std::max(contact.reply_time, now - timeout / 5);
    if (contact.unanswered_since && *contact.unanswered_since < contact.reply_time) contact.unanswered_since.reset();
    if (!contact.has_outstanding_ping && now - std::max(contact.reply_time, contact.ping_time) >= timeout / 2) {
      contact.ping_time = now;
      contact.has_outstanding_ping = true;
      if (!contact.unanswered_since) contact.unanswered_since = now;
      tasks_.spawn_task(ping_server(server_id, shards));
    }
    return contact.unanswered_since && now - *contact.unanswered_since >= timeout / 10;
  }

  // Long enough for the takeover that follows if the server has failed for everybody.
  bool has_path_failed(const ServerContact& contact) const {
    return contact.unanswered_since && clock_.get_time() - *contact.unanswered_since >= get_failure_timeout() / 2;
  }

  // Takes turns among the other replicas that have just answered directly. Returns 0 if there is none.
  ServerId choose_relay(ServerId server_id, const Route& route) {
    const ServerContact& contact = contacts_[server_id];
    std::vector<ServerId> candidates = route.replica_ids;
    std::erase_if(candidates, [&](ServerId candidate_id) {
      const ServerContact& candidate = contacts_[candidate_id];
      return candidate_id == server_id || candidate_id == contact.relay_id || candidate.relay_id != ServerId{} ||
             candidate.unanswered_since || clock_.get_time() - candidate.reply_time > get_failure_timeout() / 2;
    });
    return candidates.empty() ? ServerId{} : candidates[contact.path_probe_count % candidates.size()];
  }

  void start_path_probe(ServerId server_id, const Route& route) {
    ServerContact& contact = contacts_[server_id];
    if (contact.has_outstanding_path_probe || clock_.get_time() < contact.next_path_probe_time) return;
    const ServerId relay_id = has_path_failed(contact) ? choose_relay(server_id, route) : ServerId{};
    if (relay_id == ServerId{}) return;
    contact.has_outstanding_path_probe = true;
    tasks_.spawn_task(probe_relay(server_id, relay_id));
  }

  Task<void> probe_relay(ServerId server_id, ServerId relay_id) {
    ServerContact& contact = contacts_[server_id];
    const bool is_answered = (co_await send_query(server_id, relay_id, {})).is_ok();
    contact.has_outstanding_path_probe = false;
    if (is_answered && has_path_failed(contact)) {
      if (contact.relay_id == ServerId{}) tasks_.spawn_task(wait_for_direct_path(server_id));
      co_return change_path(server_id, relay_id);
    }
    rpc_client_.close_control_connection(server_id, relay_id);
    const Duration delay = get_failure_timeout() / 8 * (1 << std::min(contact.path_probe_count++, 6U));
    contact.next_path_probe_time = clock_.get_deadline(std::max(delay, get_congestion_delay()));
  }

  Task<void> wait_for_direct_path(ServerId server_id) {
    do {
      co_await clock_.sleep_for(2 * get_failure_timeout());
    } while (!(co_await send_query(server_id, ServerId{}, {})).is_ok() && view_.find_server(server_id) != nullptr);
    change_path(server_id, ServerId{});
  }

  // Closing the old connection makes its calls repeat, and keeps it from delivering a mutation much later.
  void change_path(ServerId server_id, ServerId relay_id) {
    ServerContact& contact = contacts_[server_id];
    rpc_client_.close_control_connection(server_id, std::exchange(contact.relay_id, relay_id));
    contact.reply_time = clock_.get_time();
    contact.unanswered_since.reset();
    contact.path_probe_count = 0;
  }

  // Runs while any call is outstanding.
  Task<void> monitor_leaders() {
    for (Duration interval = get_failure_timeout() / 5; is_monitoring_;) {
      co_await clock_.sleep_for(interval);
      std::map<ServerId, pb::FindShardLeaders::Request> shards_by_leader;
      failing_route_count_ = 0;
      for (const auto& [shard_id, route] : routes_) {
        if (route.calls.empty()) continue;
        shards_by_leader[route.leader_id].add_shard_ids(to_integer(shard_id));
        if (route.is_failing) ++failing_route_count_;
      }
      interval = get_failure_timeout() / 5;
      for (const auto& [server_id, shards] : shards_by_leader) {
        const bool is_overdue = check_server(server_id, shards);
        if (contacts_[server_id].unanswered_since) {
          interval = std::min(interval, get_failure_timeout() / (is_overdue ? 16 : 10));
        }
        if (!is_overdue) continue;
        if (uses_relays_) start_path_probe(server_id, routes_[ShardId{shards.shard_ids(0)}]);
        for (const std::uint32_t index : shards.shard_ids()) start_lookup(ShardId{index}, routes_[ShardId{index}]);
      }
      is_monitoring_ = !shards_by_leader.empty();
    }
  }

  Clock& clock_;
  Random& random_;
  RpcClient& rpc_client_;
  const ClusterView& view_;
  const bool uses_relays_;
  std::map<ShardId, Route> routes_;
  std::map<ServerId, ServerContact> contacts_;
  bool is_monitoring_ = false;
  std::int64_t failing_route_count_ = 0;  // As of the last pass of the monitor.
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<ShardRouter> ShardRouter::create(Runtime runtime, RpcClient& rpc_client, const ClusterView& view,
                                                 bool uses_relays) {
  return std::make_unique<LeaderRouter>(runtime, rpc_client, view, uses_relays);
}

}  // namespace paldera
