#include "manager/election.h"

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "manager/site_record.h"
#include "topology/connection_allowance.h"

namespace paldera {
namespace {

constexpr char kManagerKey[] = "site/manager";
constexpr std::size_t kRandomWitnessCount = 5;
constexpr std::size_t kFixedWitnessCount = 15;
constexpr int kLatencyToleranceFactor = 3;
// In failure timeouts.
constexpr int kFixedWitnessTimeout = 20;
constexpr int kShortTermDuration = 20;
constexpr int kMaxGraceDoublings = 5;

// Evenly spaced, so that they do not share a rack, and the same for every candidate.
std::vector<ServerId> list_fixed_witnesses(const pb::ClusterMap& map, ServerId manager_id) {
  std::vector<ServerId> server_ids;
  for (const pb::ServerInfo& server : map.servers()) {
    if (ServerId{server.server_id()} != manager_id) server_ids.push_back(ServerId{server.server_id()});
  }
  std::vector<ServerId> witness_ids;
  for (std::size_t index = 0; index < kFixedWitnessCount; ++index) {
    witness_ids.push_back(
        server_ids[(to_integer(manager_id) + index * server_ids.size() / kFixedWitnessCount) % server_ids.size()]);
  }
  return witness_ids;
}

}  // namespace

Duration compute_candidacy_delay(const pb::ClusterMap& map, ServerId manager_id, ServerId server_id) {
  // Unsigned subtraction orders the ids cyclically, starting after the manager's.
  const auto get_distance = [&](std::uint32_t id) { return id - to_integer(manager_id) - 1; };
  // A server that is not active comes after all that are.
  const auto own_entry = std::ranges::find(map.servers(), to_integer(server_id), &pb::ServerInfo::server_id);
  const bool is_active = own_entry != map.servers().end() && own_entry->mode() == pb::SERVER_MODE_ACTIVE;
  const auto rank = static_cast<std::size_t>(std::ranges::count_if(map.servers(), [&](const pb::ServerInfo& server) {
    return server.state() != pb::SERVER_STATE_DOWN && server.mode() == pb::SERVER_MODE_ACTIVE &&
           (!is_active || get_distance(server.server_id()) < get_distance(to_integer(server_id)));
  }));
  const Duration failure_timeout(map.settings().failure_timeout_ns());
  return failure_timeout * (5 + static_cast<int>(std::bit_width(rank + 1))) / 4;
}

Election::Election(Runtime runtime, ServerId server_id, std::uint64_t incarnation, ClusterView& view,
                   RpcClient& rpc_client, Coordinator& coordinator, MapStore& map_store, KeyStore& key_store)
    : runtime_(runtime),
      server_id_(server_id),
      incarnation_(incarnation),
      view_(view),
      rpc_client_(rpc_client),
      coordinator_(coordinator),
      map_store_(map_store),
      key_store_(key_store) {}

bool Election::is_manager() const {
  return ServerId{manager_.server_id()} == server_id_ && manager_.incarnation() == incarnation_;
}

bool Election::is_manager_responsive() const {
  return manager_.term() != 0 && runtime_.clock.get_time() - silence_start_ <= view_.get_failure_timeout();
}

void Election::observe_manager(const pb::ManagerIdentity& manager) {
  if (manager.term() > manager_.term()) set_manager(manager);
}

void Election::set_manager(const pb::ManagerIdentity& manager) {
  // A new manager must first connect to every server. If that takes longer than an election, each manager is replaced
  // before it can answer, so from the second short term in a row the next one gets a grace period that doubles.
  const TimePoint now = runtime_.clock.get_time();
  const Duration failure_timeout = view_.get_failure_timeout();
  const bool was_short_term = manager_.term() != 0 && now < grace_end_ + kShortTermDuration * failure_timeout;
  short_term_count_ = was_short_term ? short_term_count_ + 1 : 0;
  grace_end_ = now;
  if (short_term_count_ >= 2) grace_end_ += failure_timeout * (1 << std::min(short_term_count_, kMaxGraceDoublings));
  previous_manager_id_ = ServerId{manager_.server_id()};
  manager_ = manager;
  silence_start_ = now + compute_connection_allowance(view_.get_map());
  manager_changed_.notify_all();
}

void Election::record_manager_response(Duration latency) {
  // Replacing the busy manager of a large site only adds the cost of new connections to its successor's load.
  silence_start_ = runtime_.clock.get_deadline(
      std::min(kLatencyToleranceFactor * latency, compute_connection_allowance(view_.get_map())));
}

Deadline Election::get_coordinator_deadline() const {
  return runtime_.clock.get_deadline(coordinator_timeout_.get_timeout(view_.get_failure_timeout()));
}

Task<Result<std::int64_t>> Election::reload_manager() {
  const std::int64_t known_term = manager_.term();
  const Duration timeout = coordinator_timeout_.get_timeout(view_.get_failure_timeout());
  const auto result = co_await coordinator_.get_entry(kManagerKey, runtime_.clock.get_deadline(timeout));
  coordinator_timeout_.record_attempt(!result.has_error(ErrorCode::kTimeout), timeout);
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, result);
  CO_ASSIGN_OR_RETURN(pb::SiteRecord record, decode_site_record(entry));
  record.mutable_manager()->set_term(entry.revision);
  // A term below the one that was known before the read means that the coordinator was restored from a backup.
  if (entry.revision > manager_.term() || entry.revision < known_term) set_manager(record.manager());
  co_return entry.revision;
}

Task<Result<pb::ProbeServer::Response>> Election::probe_server(ServerId server_id, bool requests_heartbeat) {
  pb::ProbeServer::Request request;
  *request.mutable_manager() = manager_;
  request.set_requests_heartbeat(requests_heartbeat);
  auto response = co_await rpc_client_.call_method<pb::ProbeServer>(
      server_id, request, runtime_.clock.get_deadline(view_.get_failure_timeout() / 2));
  if (response.is_ok()) observe_manager(response->manager());
  co_return response;
}

Task<void> Election::run_election_loop() {
  Clock& clock = runtime_.clock;
  for (;;) {
    const Duration failure_timeout = view_.get_failure_timeout();
    // Most wakeups find a responsive manager, and need not compute the rank.
    TimePoint candidacy_time = silence_start_ + failure_timeout * 3 / 2;
    if (clock.get_time() >= candidacy_time) {
      candidacy_time =
          silence_start_ + compute_candidacy_delay(view_.get_map(), ServerId{manager_.server_id()}, server_id_);
    }
    candidacy_time = std::max(candidacy_time, grace_end_);
    if (is_manager()) {
      co_await manager_changed_.wait();
    } else if (manager_.term() != 0 && clock.get_time() < candidacy_time) {
      // A response can make silence_start_, and thereby candidacy_time, earlier.
      const bool may_become_earlier = silence_start_ > clock.get_time();
      co_await clock.sleep_until(may_become_earlier ? clock.get_deadline(failure_timeout) : candidacy_time);
    } else {
      const Status status = co_await try_replace_manager();
      if (!status.is_ok()) log_debug("manager election: {}", status.get_error().message);
      if (is_manager_responsive()) continue;
      const Duration jitter(runtime_.random.generate_below(failure_timeout.count()));
      co_await clock.wait_for_notification(manager_changed_, clock.get_deadline(failure_timeout + jitter));
    }
  }
}

Task<Status> Election::try_replace_manager() {
  const std::int64_t suspected_term = manager_.term();
  CO_ASSIGN_OR_RETURN(const std::int64_t revision, co_await reload_manager());
  if (is_manager()) co_return Status{};
  const bool is_vacant = revision == 0 || ServerId{manager_.server_id()} == server_id_;
  if (!is_vacant) {
    if (manager_.term() != suspected_term) co_return Status{};
    if (!co_await confirm_manager_failure()) {
      // Heartbeat responses do not arrive, so read what they would carry.
      key_store_.request_reload();
      // Hundreds of servers that read a large map in every round would overload the coordinator.
      const TimePoint now = runtime_.clock.get_time();
      if (now < std::max(silence_start_, map_reload_time_) + compute_connection_allowance(view_.get_map())) {
        co_return Status{};
      }
      map_reload_time_ = now;
      co_return co_await map_store_.reload_map(get_coordinator_deadline());
    }
  }
  pb::SiteRecord record;
  pb::ManagerIdentity& identity = *record.mutable_manager();
  identity.set_server_id(to_integer(server_id_));
  identity.set_incarnation(incarnation_);
  const auto term = co_await coordinator_.compare_and_swap(kManagerKey, revision, encode_site_record(record),
                                                           get_coordinator_deadline());
  if (!term.is_ok()) co_return to_status(co_await reload_manager());
  identity.set_term(*term);
  observe_manager(identity);
  co_return Status{};
}

Task<bool> Election::confirm_manager_failure() {
  // With random witnesses, each of many candidates has its own chance to draw a majority from a minority of the site.
  if (view_.get_map().servers_size() > kMaxSmallSiteServerCount) {
    const Votes votes = co_await collect_votes(list_fixed_witnesses(view_.get_map(), ServerId{manager_.server_id()}));
    if (2 * votes.total_count > kFixedWitnessCount) co_return votes.confirms_failure() && !is_manager_responsive();
    const Duration silence = runtime_.clock.get_time() - silence_start_;
    if (silence < kFixedWitnessTimeout * view_.get_failure_timeout()) co_return false;
  }
  const std::vector<ServerId> witness_ids = choose_random_witnesses();
  const Votes votes = co_await collect_votes(witness_ids);
  co_return (witness_ids.empty() || votes.confirms_failure()) && !is_manager_responsive();
}

std::vector<ServerId> Election::choose_random_witnesses() const {
  std::vector<ServerId> witness_ids;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    const ServerId server_id{server.server_id()};
    if (server_id != server_id_ && server.server_id() != manager_.server_id()) witness_ids.push_back(server_id);
  }
  runtime_.random.shuffle_elements(witness_ids);
  // One witness is chosen whatever the map says, because the map may be older than a restart of the whole site.
  if (witness_ids.size() > kRandomWitnessCount) {
    std::partition(witness_ids.begin() + 1, witness_ids.end(),
                   [&](ServerId server_id) { return !view_.is_server_down(server_id); });
    witness_ids.resize(kRandomWitnessCount);
  }
  return witness_ids;
}

Task<Election::Votes> Election::collect_votes(std::vector<ServerId> witness_ids) {
  std::vector<Task<Result<pb::ProbeServer::Response>>> probes;
  probes.reserve(witness_ids.size());
  for (const ServerId witness_id : witness_ids) probes.push_back(probe_server(witness_id));
  Votes votes;
  for (const auto& response : co_await wait_for_all(std::move(probes))) {
    if (!response.is_ok()) continue;
    ++votes.total_count;
    if (!response->is_manager_responsive()) ++votes.failure_count;
  }
  co_return votes;
}

}  // namespace paldera
