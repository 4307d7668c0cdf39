#include "manager/site_manager.h"

#include "base/log.h"
#include "manager/depth_adoption.h"
#include "manager/map_configuration.h"
#include "proto/namespace.pb.h"
#include "topology/beamline_depths.h"
#include "topology/connection_allowance.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

constexpr Duration kMaxDecisionInterval = 100ms;
// Batches the changes of many servers, such as at the start of a site.
constexpr Duration kMapChangeSpacingPerServer = 1ms;
constexpr Duration kMinStatusInterval = 5ms;
constexpr std::size_t kMaxStatusRequestCount = 4096;
// Keys normally arrive through the heartbeat of the server that stored them. Reloading covers its failure.
constexpr Duration kMinKeyReloadInterval = 1s;
constexpr Duration kKeyReloadIntervalPerKey = 5ms;

// In multiples of the failure timeout.
constexpr int kCoordinatorLossFactor = 6;
constexpr int kShardQueryFactor = 4;
constexpr int kWriteRuleFactor = 4;
constexpr int kTermCheckFactor = 8;
constexpr int kMapChangeFactor = 20;

}  // namespace

SiteManager::SiteManager(Clock& clock, ServerId server_id, ClusterView& view, KeyRing& key_ring, ShardRouter& router,
                         MapStore& map_store, KeyStore& key_store, Election& election, SiteHistory& history,
                         const DownTimes& down_times, const std::vector<ManagerTask>& manager_tasks)
    : clock_(clock),
      server_id_(server_id),
      view_(view),
      key_ring_(key_ring),
      router_(router),
      map_store_(map_store),
      key_store_(key_store),
      election_(election),
      term_(election.get_manager().term()),
      state_(view, election.get_previous_manager_id(), clock.get_time()),
      history_(history),
      recorder_(history),
      coordinator_response_time_(clock.get_time()) {
  for (const auto& [down_server_id, down_time] : down_times) state_.restore_down_time(down_server_id, down_time);
  log_server_changes();
  for (const ManagerTask& function : manager_tasks) {
    tasks_.spawn_task([this, &function]() { return function(*this); });
  }
  tasks_.spawn_task(run_decision_loop());
  tasks_.spawn_task(run_map_loop());
  tasks_.spawn_task(run_depth_loop());
  tasks_.spawn_task(run_coordinator_check_loop());
  tasks_.spawn_task(run_status_loop());
  tasks_.spawn_task(run_history_loop());
}

SiteManager::~SiteManager() {
  for (const StatusRequest& request : status_requests_) {
    request.promise.set_value(Error{ErrorCode::kNotLeader, "this server is no longer the manager"});
  }
}

const std::map<ShardId, pb::ShardSummary>& SiteManager::get_shard_summaries() const {
  return state_.get_shard_summaries();
}

const std::map<DeviceId, DeviceStatistics>& SiteManager::get_device_statistics() const {
  return state_.get_device_statistics();
}

Duration SiteManager::get_down_duration(ServerId server_id) const {
  return state_.get_health().get_down_duration(server_id, clock_.get_time());
}

void SiteManager::add_status_source(std::function<void(pb::SiteStatus&)> function) {
  status_sources_.push_back(std::move(function));
}

Deadline SiteManager::get_deadline(int failure_timeout_count) const {
  return clock_.get_deadline(failure_timeout_count * view_.get_failure_timeout());
}

Result<pb::SendHeartbeat::Response> SiteManager::handle_heartbeat(const pb::SendHeartbeat::Request& request) {
  const TimePoint now = clock_.get_time();
  newest_reported_map_version_ = std::max(newest_reported_map_version_, request.map_version());
  if (request.key_revision() > key_store_.get_revision()) key_store_.request_reload();
  if (request.has_device_list() || request.map_version() > view_.get_map().version()) decision_due_.notify_all();
  RETURN_IF_ERROR(state_.record_heartbeat(request, now));
  if (state_.get_admission().take_poll_request()) request_heartbeats(false);

  for (const pb::WriterActivity& activity : request.writer_activities()) recorder_.record_activity(activity, now);

  pb::SendHeartbeat::Response response;
  if (request.has_history_end_unix_ns()) {
    history_.export_samples(request.history_end_unix_ns(), *response.mutable_history());
  }
  state_.fill_response(request, response, now);
  key_store_.export_changes(request.key_revision(), response);
  // A manager in maintenance asks for its replacement in the same way.
  response.set_lacks_coordinator(now - coordinator_response_time_ >
                                     kCoordinatorLossFactor * view_.get_failure_timeout() ||
                                 !view_.is_server_active(server_id_));
  return response;
}

void SiteManager::request_heartbeats(bool only_silent_servers) {
  // Bounds the probes in flight. A server that is skipped sends its regular heartbeat.
  if (probes_.get_task_count() > static_cast<std::size_t>(view_.get_map().servers_size())) return;
  const TimePoint now = clock_.get_time();
  // The servers of a large site are late when the manager is busy, and probes would add to its load.
  const Duration silence_limit = view_.get_failure_timeout() + compute_connection_allowance(view_.get_map());
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    const ServerId server_id{server.server_id()};
    if (only_silent_servers && !state_.get_health().is_silent(server_id, now, silence_limit)) continue;
    probes_.spawn_task(
        [this, server_id]() -> Task<void> { std::ignore = co_await election_.probe_server(server_id, true); });
  }
}

Task<void> SiteManager::run_decision_loop() {
  std::tuple<std::uint64_t, std::int64_t, int, bool> announced_state;
  for (TimePoint next_announcement{};;) {
    const TimePoint now = clock_.get_time();
    state_.update_health(now);
    state_.update_admission(now);
    map_check_due_.notify_all();
    // Servers fetch a new map, new keys and refusals at once. Silent servers may not know this manager yet.
    // In a large site, the bounded rate of map updates would make most of the probes useless.
    const pb::ClusterMap& map = view_.get_map();
    const std::uint64_t announced_version = map.servers_size() > kMaxSmallSiteServerCount ? 0 : map.version();
    const std::tuple present_state{announced_version, key_store_.get_revision(),
                                   state_.get_admission().get_refusals().size(), state_.is_warmed_up()};
    const bool has_changed = std::exchange(announced_state, present_state) != present_state;
    if (has_changed || now >= next_announcement) {
      request_heartbeats(!has_changed);
      next_announcement = get_deadline(1);
    }
    const Duration interval = std::min(view_.get_failure_timeout() / 5, kMaxDecisionInterval);
    co_await clock_.sleep_for(interval / 10);
    co_await clock_.wait_for_notification(decision_due_, now + interval);
  }
}

Task<void> SiteManager::run_map_loop() {
  // The previous manager may have stored a map that no server has received.
  for (bool has_loaded_map = false;;) {
    const std::uint64_t previous_version = view_.get_map().version();
    Status status;
    if (!has_loaded_map || newest_reported_map_version_ > previous_version) {
      status = co_await map_store_.reload_map(get_deadline(kMapChangeFactor));
      has_loaded_map = has_loaded_map || status.is_ok();
    }
    if (status.is_ok()) status = co_await store_map_changes();
    if (!status.is_ok()) {
      log_debug("cannot update the cluster map: {}", status.get_error().message);
      co_await clock_.sleep_for(view_.get_failure_timeout() / 5);
    }
    if (view_.get_map().version() != previous_version) {
      log_server_changes();
      decision_due_.notify_all();
      co_await clock_.sleep_for(kMapChangeSpacingPerServer * view_.get_map().servers_size());
    }
    co_await map_check_due_.wait();
  }
}

Task<Status> SiteManager::store_map_changes() {
  const std::vector<std::string> beamline_names = state_.list_unrecorded_beamlines();
  if (state_.has_server_changes() || !beamline_names.empty() ||
      state_.can_raise_format(view_.get_map(), clock_.get_time())) {
    // A manager that was replaced while it was cut off or paused must not store its view of the servers.
    CO_RETURN_IF_ERROR(co_await election_.reload_manager());
    if (election_.get_manager().term() != term_) co_return Status{};
    const Deadline check_expiry = get_deadline(kTermCheckFactor);
    const MapStore::MapChange change = [&](pb::ClusterMap& map) {
      // Retries can outlast the check above, for example across a pause of this process.
      if (clock_.get_time() > check_expiry) return Status{Error{ErrorCode::kTimeout, "the term must be checked again"}};
      state_.apply_server_changes(map);
      if (state_.can_raise_format(map, clock_.get_time())) {
        for (pb::ServerInfo& server : *map.mutable_servers()) server.set_format_version(kProgramFormatVersion);
      }
      for (const std::string& name : beamline_names) ensure_beamline(*map.mutable_settings(), name);
      return Status{};
    };
    co_return co_await map_store_.change_map(change, get_deadline(kMapChangeFactor));
  }
  if (const pb::ClusterMap* configuration = state_.find_new_configuration()) {
    co_return co_await adopt_configuration(*configuration);
  }
  co_return Status{};
}

Task<Status> SiteManager::adopt_configuration(pb::ClusterMap configuration) {
  const MapStore::MapChange change = [&](pb::ClusterMap& map) {
    apply_shared_configuration(map, configuration);
    return Status{};
  };
  CO_RETURN_IF_ERROR(co_await map_store_.change_map(change, get_deadline(kMapChangeFactor)));
  log_info("adopted the settings in the configuration of most servers");
  const Status check = check_fixed_settings(view_.get_map(), configuration.settings());
  if (!check.is_ok()) log_error("{}", check.get_error().message);
  co_return Status{};
}

// It is apart from the map loop, which must not wait for a shard that needs a change of the map.
Task<void> SiteManager::run_depth_loop() {
  for (;; co_await map_check_due_.wait()) {
    const Status status = co_await advance_pending_depth(view_, router_, map_store_, get_deadline(kMapChangeFactor));
    if (!status.is_ok()) log_debug("cannot adopt a dataset_depth: {}", status.get_error().message);
  }
}

void SiteManager::log_server_changes() {
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    const std::pair state(server.state(), server.is_slow());
    const auto [entry, is_first] = logged_states_.try_emplace(ServerId{server.server_id()}, state);
    if (std::exchange(entry->second, state) == state) continue;
    log_info("server {} has state {}{}", server.name(), pb::ServerState_Name(server.state()),
             server.is_slow() ? " and is slow" : "");
  }
}

Task<void> SiteManager::run_coordinator_check_loop() {
  for (TimePoint next_key_reload{};;) {
    if (clock_.get_time() >= next_key_reload) {
      key_store_.request_reload();
      next_key_reload =
          clock_.get_deadline(kMinKeyReloadInterval + kKeyReloadIntervalPerKey * key_store_.get_key_count());
    }
    if ((co_await election_.reload_manager()).is_ok()) coordinator_response_time_ = clock_.get_time();
    co_await clock_.sleep_for(view_.get_failure_timeout());
  }
}

Task<Result<pb::SiteStatus>> SiteManager::request_status(pb::GetManagerStatus::Request options) {
  const StatusRequest request{std::move(options)};
  if (status_requests_.size() >= kMaxStatusRequestCount) {
    request.promise.set_value(Error{ErrorCode::kUnavailable, "too many status requests are waiting"});
  } else {
    status_requests_.push_back(request);
    status_requested_.notify_all();
  }
  return request.promise.take_value();
}

Task<void> SiteManager::run_status_loop() {
  while (!state_.is_warmed_up()) co_await map_check_due_.wait();
  for (;;) {
    while (status_requests_.empty()) co_await status_requested_.wait();
    // Requests that arrive during the queries wait for the next round.
    const auto request_count = static_cast<std::ptrdiff_t>(status_requests_.size());
    const pb::SiteRole role = view_.get_map().role();
    const pb::SiteStatus shard_status = co_await refresh_shard_summaries();
    state_.update_admission(clock_.get_time());
    // A write that follows the status must get the settings and the refusals that the status reports.
    const Deadline deadline = get_deadline(kWriteRuleFactor);
    while (!state_.are_write_rules_in_force(clock_.get_time()) && clock_.get_time() < deadline) {
      co_await map_check_due_.wait();
    }
    if (view_.get_map().role() != role) continue;
    for (const StatusRequest& request : std::span(status_requests_).first(request_count)) {
      pb::SiteStatus status = shard_status;
      fill_present_status(status, request.options.includes_devices());
      recorder_.fill_status(status, request.options.includes_history(), clock_.get_time());
      request.promise.set_value(std::move(status));
    }
    status_requests_.erase(status_requests_.begin(), status_requests_.begin() + request_count);
    co_await clock_.sleep_for(kMinStatusInterval);
  }
}

void SiteManager::fill_present_status(pb::SiteStatus& status, bool includes_devices) {
  status.set_measured_unix_ns(to_unix_nanoseconds(clock_.get_wall_time()));
  if (const auto* server = view_.find_server(server_id_)) status.set_manager_name(server->name());
  status.set_format_version(view_.get_format_version());
  *status.mutable_secret() = key_ring_.describe_secrets();
  status.set_are_purges_suspended(are_purges_suspended(view_.get_map()));
  state_.fill_status(status, includes_devices, clock_.get_time());
  if (status.oldest_staged_unix_ns() != 0) {
    const Duration age(status.measured_unix_ns() - status.oldest_staged_unix_ns());
    status.set_oldest_staged_age_seconds(std::max(0.0, to_seconds(age)));
  }
  for (const auto& fill_status : status_sources_) fill_status(status);
}

Task<void> SiteManager::run_history_loop() {
  for (;;) {
    const TimePoint start_time = clock_.get_time();
    const TransferTotals before = state_.get_admission().get_totals();
    co_await clock_.sleep_for(kHistoryInterval);
    if (!state_.is_warmed_up()) continue;
    pb::SiteStatus status;
    fill_present_status(status, false);
    // The rates of one instant would miss every transfer between two samples.
    const auto get_mean_rate = [&](double TransferTotals::* total) {
      return std::max(0.0, state_.get_admission().get_totals().*total - before.*total) /
             to_seconds(clock_.get_time() - start_time);
    };
    status.set_ingest_bytes_per_second(get_mean_rate(&TransferTotals::ingested_bytes));
    status.set_drain_bytes_per_second(get_mean_rate(&TransferTotals::drained_bytes));
    status.set_replication_bytes_per_second(get_mean_rate(&TransferTotals::replicated_bytes));
    recorder_.add_sample(status);
  }
}

Task<pb::SiteStatus> SiteManager::refresh_shard_summaries() {
  std::vector<Task<Result<pb::GetShardSummary::Response>>> queries;
  for (std::uint32_t shard_id = 0; shard_id < view_.get_settings().shard_count(); ++shard_id) {
    pb::GetShardSummary::Request request;
    request.set_shard_id(shard_id);
    // A status that says "fenced" must mean that the shards refuse writes.
    if (view_.get_map().role() == pb::SITE_ROLE_FENCED) request.set_min_map_version(view_.get_map().version());
    queries.push_back(router_.call_leader<pb::GetShardSummary>(request, get_deadline(kShardQueryFactor)));
  }
  pb::SiteStatus status;
  const auto copy_count = static_cast<int>(view_.get_settings().parity_chunk_count()) + 1;
  for (const auto& response : co_await wait_for_all(std::move(queries))) {
    if (!response.is_ok()) continue;
    state_.record_shard_summary(response->summary(), clock_.get_time());
    status.set_shards_available(status.shards_available() + 1);
    if (!response->reports_replicas()) continue;
    pb::CompleteReplicas& replicas = *status.add_complete_replicas();
    replicas.set_shard_id(response->summary().shard_id());
    *replicas.mutable_server_ids() = response->complete_replica_ids();
    replicas.set_missing_count(std::max(0, copy_count - replicas.server_ids_size()));
  }
  co_return status;
}

}  // namespace paldera
