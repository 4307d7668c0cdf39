#include "server/etcd_supervisor.h"

#include <algorithm>

#include "base/log.h"

namespace paldera {
namespace {

// In failure timeouts.
constexpr int kMembershipPollPeriod = 12;
constexpr int kRetryDelay = 4;
constexpr int kQuorumWait = 8;  // Before a cold start, if the members that kept running might still elect a leader.
constexpr int kUnconditionalColdStartWait = 120;  // The cluster may have had fewer voters than its full size.
constexpr int kUnhealthyMemberWait = 40;
constexpr int kEvacuationStagger = 40;  // Between the candidates for an evacuating or crowded member.

constexpr int kMaxReplacementCandidates = 3;
constexpr Duration kWarningPeriod = 30s;

}  // namespace

EtcdSupervisor::EtcdSupervisor(Clock& clock, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                               Coordinator& coordinator, EtcdClient& client, EtcdMember& member, const SiteConfig& site,
                               const ServerConfig& server)
    : view_(view),
      rpc_server_(rpc_server),
      rpc_client_(rpc_client),
      clock_(clock),
      client_(client),
      member_(member),
      site_(site),
      server_(server),
      membership_(clock_, client, coordinator, site, server),
      failure_timeout_(site.settings.failure_timeout_ns()),
      initial_members_(
          choose_initial_etcd_members(make_configured_map(site, ""),
                                      get_etcd_member_count(site.settings.parity_chunk_count(), site.servers.size()))),
      no_quorum_since_(clock_.get_time()),
      space_reclaimer_(
          clock_, client, server.etcd_client_address, kMembershipPollPeriod * failure_timeout_,
          [this] { return is_healthy_voter_; }, [this] { return member_.read_free_bytes(); }) {
  rpc_server_.register_method<pb::GetEtcdHostState>(
      Access::kServer,
      [this](CallContext&, pb::GetEtcdHostState::Request) -> Task<Result<pb::GetEtcdHostState::Response>> {
        pb::GetEtcdHostState::Response response;
        *response.mutable_state() = get_host_state();
        co_return response;
      });
  rpc_server_.register_method<pb::ReportEtcdOutlier>(
      Access::kServer,
      [this](CallContext&, pb::ReportEtcdOutlier::Request request) -> Task<Result<pb::ReportEtcdOutlier::Response>> {
        const EtcdMemberRecord* const own_record = last_list_.find_member(server_.id);
        if (own_record != nullptr && own_record->member_id == request.member_id()) {
          outlier_member_id_ = request.member_id();
          is_healthy_voter_ = false;
        }
        co_return pb::ReportEtcdOutlier::Response();
      });
  rpc_server_.register_method<pb::ListEtcdMembers>(
      Access::kAdmin, [this](CallContext&, const pb::ListEtcdMembers::Request&) { return list_members(); });
  tasks_.spawn_task(run_supervision());
}

std::size_t EtcdSupervisor::get_member_count() const {
  return get_etcd_member_count(site_.settings.parity_chunk_count(), view_.get_map().servers_size());
}

pb::EtcdHostState EtcdSupervisor::get_host_state() {
  pb::EtcdHostState state = member_.get_state();
  state.set_is_healthy_voter(is_healthy_voter_ && state.is_running());
  state.set_is_stale(quorum_check_ != nullptr && quorum_check_->is_stale());
  state.set_site_id(client_.get_cluster_id());
  for (const EtcdMemberRecord& record : last_list_.members) {
    if (!record.server || record.is_learner) continue;
    state.add_voter_client_addresses(record.server->etcd_client_address);
    state.add_voter_ids(to_integer(record.server->id));
  }
  return state;
}

bool EtcdSupervisor::is_foreign_host(const pb::EtcdHostState& state) const {
  const std::uint64_t site_id = client_.get_cluster_id() != 0 ? client_.get_cluster_id() : last_list_.cluster_id;
  return site_id != 0 && state.site_id() != 0 && state.site_id() != site_id;
}

bool EtcdSupervisor::has_lost_quorum() const {
  return no_quorum_since_ && clock_.get_time() - *no_quorum_since_ > kQuorumWait * failure_timeout_;
}

// A report that is lost is repeated at the next wrong answer.
void EtcdSupervisor::report_outlier(const std::string& address) {
  for (const EtcdMemberRecord& record : last_list_.members) {
    if (!record.server || record.server->etcd_client_address != address) continue;
    if (outlier_reports_.get_task_count() >= get_member_count()) return;
    pb::ReportEtcdOutlier::Request request;
    request.set_member_id(record.member_id);
    outlier_reports_.spawn_task([this, request, server_id = record.get_server_id()]() -> Task<void> {
      const Deadline deadline = clock_.get_deadline(2 * failure_timeout_);
      std::ignore = co_await rpc_client_.call_method<pb::ReportEtcdOutlier>(server_id, request, deadline);
    });
  }
}

Task<Result<pb::ListEtcdMembers::Response>> EtcdSupervisor::list_members() {
  // Not a transient error, which the operator's client would retry for a minute.
  if (has_lost_quorum()) {
    co_return make_error(ErrorCode::kConflict, "server {} has seen no etcd quorum for {:.0f} s", server_.name,
                         to_seconds(clock_.get_time() - *no_quorum_since_));
  }
  CO_ASSIGN_OR_RETURN(const EtcdMemberList list, co_await membership_.fetch_members());
  CO_ASSIGN_OR_RETURN(const std::string leader_id, co_await membership_.fetch_leader_id(list));
  const EtcdHostStates host_states = co_await collect_host_states(list.list_voters());
  pb::ListEtcdMembers::Response response;
  for (const EtcdMemberRecord& record : list.members) {
    pb::ListEtcdMembers::Member& member = *response.add_members();
    member.set_member_id(record.member_id);
    member.set_server_id(to_integer(record.get_server_id()));
    const auto state = host_states.find(record.get_server_id());
    member.set_is_healthy_voter(!record.is_learner && state != host_states.end() && state->second.is_healthy_voter());
    member.set_is_learner(record.is_learner);
    member.set_is_leader(record.member_id == leader_id);
  }
  co_return response;
}

Task<void> EtcdSupervisor::run_supervision() {
  for (bool has_seen_quorum = false;;) {
    const pb::EtcdHostState state = member_.get_state();
    const bool may_bootstrap = !state.bootstrap_nonce().empty() && std::ranges::count(initial_members_, server_.id) > 0;
    if (no_quorum_since_ && !has_seen_quorum && !state.is_running() && (state.has_directory() || may_bootstrap)) {
      const EtcdHostStates host_states = co_await collect_host_states(membership_.list_server_ids());
      const Status status = co_await start_without_quorum(host_states);
      if (!status.is_ok()) log_error("cannot start etcd: {}", status.get_error().message);
      const auto is_running = [](const auto& entry) { return entry.second.is_running(); };
      if (status.is_ok() && !member_.is_running() && std::ranges::none_of(host_states, is_running)) {
        report_missing_quorum(fmt::format("no member is running, and {} servers reply", host_states.size()));
        co_await clock_.sleep_for(failure_timeout_ / 10);
        continue;
      }
    }
    Result<EtcdMemberList> list = co_await membership_.fetch_members();
    has_seen_quorum = list.is_ok();
    // Any other error comes from a single member.
    if (list.has_error(ErrorCode::kTimeout) && quorum_check_ != nullptr) quorum_check_->report_quorum_loss();
    const Status status = list.is_ok() ? co_await verify_quorum(*list) : to_status(list);
    if (status.is_ok()) {
      co_await wait_for_next_step(co_await supervise_with_quorum(*std::move(list)));
    } else {
      report_missing_quorum(status.get_error().message);
      if (!list.is_ok() && has_lost_quorum()) co_await learn_voter_addresses();
      co_await clock_.sleep_for(failure_timeout_ / 10);
    }
  }
}

// The members listen at the client addresses of the configuration with which they started, which may be an earlier one.
Task<void> EtcdSupervisor::learn_voter_addresses() {
  const EtcdHostStates host_states = co_await collect_host_states(initial_members_, failure_timeout_);
  for (const auto& [server_id, state] : host_states) {
    for (const std::string& address : state.voter_client_addresses()) client_.add_address(address);
  }
}

Task<Status> EtcdSupervisor::verify_quorum(const EtcdMemberList& list) {
  last_list_ = list;
  member_.end_cold_start();
  if (quorum_check_ == nullptr) co_return Status{};
  co_return co_await quorum_check_->verify_quorum(list);
}

std::vector<ServerId> EtcdSupervisor::list_inactive_servers() const {
  std::vector<ServerId> server_ids;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    if (server.mode() != pb::SERVER_MODE_ACTIVE) server_ids.push_back(ServerId{server.server_id()});
  }
  return server_ids;
}

Task<void> EtcdSupervisor::wait_for_next_step(Duration delay) {
  const Deadline deadline = clock_.get_deadline(delay);
  const std::vector<ServerId> inactive_servers = list_inactive_servers();
  while (inactive_servers == list_inactive_servers() &&
         co_await clock_.wait_for_notification(view_.get_map_change_condition(), deadline)) {
  }
}

Task<Status> EtcdSupervisor::hand_over_leadership(const EtcdMemberList& list) {
  CO_ASSIGN_OR_RETURN(const std::string leader_id, co_await membership_.fetch_leader_id(list));
  if (list.find_member(server_.id)->member_id != leader_id) co_return Status{};
  const EtcdHostStates host_states = co_await collect_host_states(list.list_voters());
  for (const EtcdMemberRecord& record : list.members) {
    const auto state = host_states.find(record.get_server_id());
    if (state == host_states.end() || !state->second.is_healthy_voter() || !view_.is_server_active(state->first)) {
      continue;
    }
    co_return co_await membership_.transfer_leadership(record.member_id);
  }
  co_return Error{ErrorCode::kUnavailable, "no active server hosts a healthy voter"};
}

void EtcdSupervisor::report_missing_quorum(std::string_view cause) {
  const TimePoint now = clock_.get_time();
  is_healthy_voter_ = false;
  unhealthy_since_.reset();
  if (!no_quorum_since_) no_quorum_since_ = now;
  if (!has_lost_quorum() || now < next_warning_time_) return;
  next_warning_time_ = now + kWarningPeriod;
  log_warning("no etcd quorum for {:.0f} s: {}", to_seconds(now - *no_quorum_since_), cause);
}

Task<Status> EtcdSupervisor::start_without_quorum(EtcdHostStates host_states) {
  if (!member_.get_state().has_directory()) {
    const std::optional<std::string> token = compute_bootstrap_token(host_states, initial_members_);
    if (!token) co_return Status{};
    std::vector<const ServerConfig*> members;
    for (const ServerConfig& server : site_.servers) {
      if (std::ranges::count(initial_members_, server.id) > 0) members.push_back(&server);
    }
    co_await wait_for_bootstrap_delay();
    log_info("bootstrapping etcd with {} members", members.size());
    co_return co_await member_.bootstrap_cluster(std::move(members), *token);
  }
  if (quorum_check_ != nullptr && !quorum_check_->prepare_cold_start(host_states)) co_return Status{};
  const ColdStartVerdict verdict = assess_cold_start(host_states, get_member_count());
  const Duration waited = clock_.get_time() - *no_quorum_since_;
  if (verdict == ColdStartVerdict::kPossible && waited < kQuorumWait * failure_timeout_) co_return Status{};
  if (verdict == ColdStartVerdict::kNoQuorum &&
      (host_states.size() == 1 || waited < kUnconditionalColdStartWait * failure_timeout_)) {
    co_return Status{};
  }
  log_info("cold start of etcd from its directory");
  if (quorum_check_ != nullptr) quorum_check_->report_quorum_loss();
  co_return co_await member_.start_from_directory();
}

// A new member waits 1 s for each peer that has opened its port but is still starting, so they start in turn.
Task<void> EtcdSupervisor::wait_for_bootstrap_delay() {
  const auto index = std::ranges::find(initial_members_, server_.id) - initial_members_.begin();
  const Deadline deadline = clock_.get_deadline(index * 2 * failure_timeout_);
  while (index > 0 && clock_.get_time() < deadline) {
    const ServerId predecessor_id = initial_members_[index - 1];
    const auto reply = co_await rpc_client_.call_method<pb::GetEtcdHostState>(predecessor_id, {}, deadline);
    if (reply.is_ok() && reply->state().has_directory()) break;
    co_await clock_.sleep_for(failure_timeout_ / 25);
  }
}

Task<Duration> EtcdSupervisor::supervise_with_quorum(EtcdMemberList list) {
  no_quorum_since_.reset();
  co_await member_.erase_bootstrap_nonce();

  std::optional<std::string> replaced_member_id;
  Status status;
  if (const EtcdMemberRecord* const own_record = list.find_member(server_.id)) {
    down_since_.clear();
    if (!co_await must_rejoin(list, *own_record)) {
      if (!is_healthy_voter_) co_return failure_timeout_ / 5;
      if (!view_.is_server_active(server_.id)) {
        status = co_await hand_over_leadership(list);
        if (!status.is_ok()) log_warning("cannot transfer the etcd leadership: {}", status.get_error().message);
        co_return 2 * failure_timeout_;
      }
      if (find_surplus_etcd_voter(view_, list.list_voters())) {
        status = co_await remove_surplus_voter();
        if (!status.is_ok())
          log_info("cannot remove an evacuated or failed etcd member: {}", status.get_error().message);
      }
      co_await watch_healthy_member();
      co_return 0s;
    }
    replaced_member_id.emplace();
  } else {
    is_healthy_voter_ = false;
    if (member_.is_running() || member_.get_state().has_directory()) status = co_await member_.set_directory_aside();
    if (status.is_ok()) replaced_member_id = co_await find_member_to_replace(list);
  }

  if (replaced_member_id) status = co_await rejoin_cluster(*replaced_member_id);
  if (status.has_error(ErrorCode::kConflict)) co_return failure_timeout_ / 5;
  if (status.is_ok()) co_return replaced_member_id ? 0s : failure_timeout_* kMembershipPollPeriod;
  log_warning("cannot update this server's etcd member: {}", status.get_error().message);
  co_return failure_timeout_* kRetryDelay;
}

// Uses local checks only, which cost far less than calls to etcd. Returns at a fault, for a surplus voter, or after one
// poll period.
Task<void> EtcdSupervisor::watch_healthy_member() {
  for (int step = 0; step < kMembershipPollPeriod && is_healthy_voter_ && view_.is_server_active(server_.id); ++step) {
    co_await wait_for_next_step(failure_timeout_);
    if (!member_.is_running() || !co_await check_directory()) is_healthy_voter_ = false;
    if (step + 1 >= kRetryDelay && find_surplus_etcd_voter(view_, last_list_.list_voters())) co_return;
  }
}

Task<bool> EtcdSupervisor::check_directory() {
  TaskGroup watchdog;
  watchdog.spawn_task([this]() -> Task<void> {
    co_await clock_.sleep_for(kUnhealthyMemberWait * failure_timeout_);
    is_healthy_voter_ = false;
  });
  if (!co_await member_.check_directory()) co_return false;
  co_await member_.save_voter_count(last_list_.list_voters().size());
  co_return true;
}

Task<bool> EtcdSupervisor::must_rejoin(const EtcdMemberList& list, const EtcdMemberRecord& own_record) {
  is_misplaced_ = false;
  const bool is_replaced =
      own_record.member_id == outlier_member_id_ || own_record.server->etcd_peer_address != server_.etcd_peer_address;
  if (own_record.is_learner || is_replaced || !member_.is_running() || !co_await check_directory()) {
    is_healthy_voter_ = false;
    co_return true;
  }
  const Result<std::string> member_id = co_await membership_.probe_own_member();
  // Two misplaced members cannot reach each other, so one receives no log entries while the other leads.
  is_misplaced_ = member_id.is_ok() && *member_id != own_record.member_id &&
                  std::ranges::count(list.members, *member_id, &EtcdMemberRecord::member_id) > 0;
  const std::size_t voter_count = list.list_voters().size();
  if (is_misplaced_ && can_replace_misplaced_member(voter_count, voter_count)) {
    is_healthy_voter_ = false;
    co_return true;
  }
  is_healthy_voter_ = member_id.is_ok();
  if (is_healthy_voter_) {
    unhealthy_since_.reset();
    co_return false;
  }
  if (!unhealthy_since_) unhealthy_since_ = clock_.get_time();
  co_return clock_.get_time() - *unhealthy_since_ > kUnhealthyMemberWait* failure_timeout_;
}

Task<Status> EtcdSupervisor::rejoin_cluster(std::string replaced_member_id) {
  CO_RETURN_IF_ERROR(co_await membership_.acquire_lock());
  const Status status = co_await rejoin_under_lock(std::move(replaced_member_id));
  co_await membership_.release_lock();
  co_return status;
}

Task<Status> EtcdSupervisor::rejoin_under_lock(std::string replaced_member_id) {
  CO_ASSIGN_OR_RETURN(EtcdMemberList list, co_await membership_.fetch_members());
  const std::vector<ServerId> voters = list.list_voters();
  const auto leaving = std::ranges::find_if(list.members, [&](const EtcdMemberRecord& record) {
    return record.get_server_id() == server_.id || record.member_id == replaced_member_id;
  });
  const bool does_voter_leave = leaving != list.members.end() && !leaving->is_learner;
  if (leaving == list.members.end() && voters.size() >= get_member_count()) co_return Status{};

  // The quorum that was just seen proves nothing if the leaving member may have been part of it.
  if (does_voter_leave && (leaving->get_server_id() != server_.id || member_.is_running())) {
    CO_RETURN_IF_ERROR(co_await check_quorum_without(voters, leaving->get_server_id()));
  }
  if (member_.is_running()) {
    if (is_misplaced_) CO_RETURN_IF_ERROR(co_await check_quorum_without_misplaced_members(voters));
    co_await member_.stop_process();
    CO_ASSIGN_OR_RETURN(list, co_await membership_.fetch_members());
  }
  const TimePoint start_time = clock_.get_time();
  CO_RETURN_IF_ERROR(co_await membership_.join_as_new_member(member_, std::move(list), std::move(replaced_member_id)));
  unhealthy_since_.reset();
  log_info("joined etcd as a new member in {:.2f} s", to_seconds(clock_.get_time() - start_time));
  co_return Status{};
}

Task<Status> EtcdSupervisor::remove_surplus_voter() {
  CO_RETURN_IF_ERROR(co_await membership_.acquire_lock());
  const Status status = co_await remove_surplus_voter_under_lock();
  co_await membership_.release_lock();
  co_return status;
}

Task<Status> EtcdSupervisor::remove_surplus_voter_under_lock() {
  CO_ASSIGN_OR_RETURN(const EtcdMemberList list, co_await membership_.fetch_members());
  const std::vector<ServerId> voters = list.list_voters();
  const std::optional<ServerId> leaving_id = find_surplus_etcd_voter(view_, voters);
  if (!leaving_id) co_return Status{};
  if (!view_.is_server_evacuating(*leaving_id)) {
    // The server's report of a failed state directory may be outdated.
    const EtcdHostStates host_states = co_await collect_host_states({*leaving_id});
    const auto state = host_states.find(*leaving_id);
    if (state != host_states.end() && state->second.is_healthy_voter()) co_return Status{};
  }
  CO_RETURN_IF_ERROR(co_await check_quorum_without(voters, *leaving_id));
  co_return co_await membership_.remove_member(server_.etcd_client_address, list.find_member(*leaving_id)->member_id);
}

Task<Status> EtcdSupervisor::check_quorum_without(std::vector<ServerId> voters, ServerId leaving_id) {
  const EtcdHostStates host_states = co_await collect_host_states(voters);
  if (has_quorum_without(host_states, voters, leaving_id)) co_return Status{};
  co_return Error{ErrorCode::kUnavailable, "the other members would have no quorum"};
}

Task<Status> EtcdSupervisor::check_quorum_without_misplaced_members(std::vector<ServerId> voters) {
  const EtcdHostStates host_states = co_await collect_host_states(voters);
  const std::size_t running_count =
      std::ranges::count_if(host_states, [](const auto& entry) { return entry.second.is_running(); });
  if (can_replace_misplaced_member(running_count, voters.size())) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable,
                       "it has the member id of another server, and {} of {} running voters are too few to replace it",
                       running_count, voters.size());
}

// The first candidates act after increasing delays, so that one which cannot run etcd does not block the others.
Task<std::optional<std::string>> EtcdSupervisor::find_member_to_replace(const EtcdMemberList& list) {
  const auto rank = static_cast<int>(get_candidate_rank(list));
  const std::map<std::string, TimePoint> previous = std::exchange(down_since_, {});
  if (rank >= kMaxReplacementCandidates || !view_.is_server_active(server_.id)) co_return std::nullopt;
  const auto measure_downtime = [&](const std::string& member_id) {
    const auto found = previous.find(member_id);
    down_since_[member_id] = found != previous.end() ? found->second : clock_.get_time();
    return clock_.get_time() - down_since_[member_id];
  };

  const std::vector<ServerId> voters = list.list_voters();
  if (voters.size() < get_member_count() && measure_downtime("") >= rank * site_.etcd_replacement_delay) co_return "";
  const EtcdHostStates host_states = co_await collect_host_states(voters);
  std::optional<std::string> replaced_member_id;
  for (const EtcdMemberRecord& record : list.members) {
    const auto state = host_states.find(record.get_server_id());
    const bool is_running = state != host_states.end() && state->second.is_running();
    const bool is_evacuating = view_.is_server_evacuating(record.get_server_id());
    if (record.is_learner || (is_running && !is_evacuating)) continue;
    const Duration delay =
        is_evacuating ? rank * kEvacuationStagger * failure_timeout_ : (rank + 1) * site_.etcd_replacement_delay;
    if (measure_downtime(record.member_id) >= delay) replaced_member_id = record.member_id;
  }
  const auto is_healthy = [](const auto& entry) { return entry.second.is_healthy_voter(); };
  if (!down_since_.empty() || std::cmp_less(std::ranges::count_if(host_states, is_healthy), get_member_count())) {
    co_return replaced_member_id;
  }
  replaced_member_id = co_await find_crowded_member(list);
  if (replaced_member_id && measure_downtime(*replaced_member_id) < rank * kEvacuationStagger * failure_timeout_) {
    replaced_member_id.reset();
  }
  co_return replaced_member_id;
}

// The leader stays, because its removal would interrupt etcd.
Task<std::optional<std::string>> EtcdSupervisor::find_crowded_member(const EtcdMemberList& list) {
  const FailureDomains& domains = view_.get_domains();
  if (!find_crowded_etcd_voter(domains, list.list_voters(), ServerId{}, server_.id)) co_return std::nullopt;
  const Result<std::string> leader_id = co_await membership_.fetch_leader_id(list);
  if (!leader_id.is_ok()) co_return std::nullopt;
  const auto leader = std::ranges::find(list.members, *leader_id, &EtcdMemberRecord::member_id);
  if (leader == list.members.end()) co_return std::nullopt;
  const std::optional<ServerId> server_id =
      find_crowded_etcd_voter(domains, list.list_voters(), leader->get_server_id(), server_.id);
  co_return server_id ? std::optional(list.find_member(*server_id)->member_id) : std::nullopt;
}

std::size_t EtcdSupervisor::get_candidate_rank(const EtcdMemberList& list) const {
  std::vector<ServerId> member_ids;
  for (const EtcdMemberRecord& record : list.members) member_ids.push_back(record.get_server_id());
  const std::vector<ServerId> candidates =
      rank_etcd_candidates(view_, membership_.list_server_ids(), member_ids, get_member_count(), server_.id);
  return std::ranges::find(candidates, server_.id) - candidates.begin();
}

Task<EtcdHostStates> EtcdSupervisor::collect_host_states(std::vector<ServerId> server_ids,
                                                         std::optional<Duration> timeout) {
  EtcdHostStates host_states;
  const Deadline deadline = clock_.get_deadline(timeout.value_or(2 * failure_timeout_));
  TaskGroup calls;
  for (const ServerId server_id : server_ids) {
    if (server_id == server_.id || server_id == ServerId{0}) continue;
    calls.spawn_task([&, server_id]() -> Task<void> {
      const auto reply = co_await rpc_client_.call_method<pb::GetEtcdHostState>(server_id, {}, deadline);
      if (reply.is_ok() && !is_foreign_host(reply->state())) host_states[server_id] = reply->state();
    });
  }
  co_await calls.join_tasks();
  host_states[server_.id] = get_host_state();
  co_return host_states;
}

}  // namespace paldera
