#include "server/etcd_quorum_guard.h"

#include <algorithm>

#include "base/log.h"

namespace paldera {
namespace {

// In failure timeouts.
constexpr int kMaxQueryTimeout = 2;
constexpr int kEvidenceWait = 8;
constexpr int kVerdictWait = 16;
constexpr int kResolutionPeriod = 2;

constexpr int kFirstQueryTimeoutDivisor = 5;
constexpr int kMaxRecoveryFailureCount = 3;
constexpr Duration kWarningPeriod = 30s;

}  // namespace

EtcdQuorumGuard::EtcdQuorumGuard(Components components)
    : components_(std::move(components)),
      clock_(components_.node.get_runtime().clock),
      failure_timeout_(components_.node.get_view().get_failure_timeout()),
      query_timeout_(failure_timeout_ / kFirstQueryTimeoutDivisor) {
  components_.supervisor.set_quorum_check(this);
  tasks_.spawn_task(resolve_stale_quorums());
}

EtcdQuorumGuard::~EtcdQuorumGuard() {
  tasks_.cancel_tasks();
  components_.supervisor.suspend_supervision();
  components_.supervisor.set_quorum_check(nullptr);
}

void EtcdQuorumGuard::report_quorum_loss() {
  components_.gate.set_open(false);
  evidence_deadline_.reset();
}

bool EtcdQuorumGuard::prepare_cold_start(EtcdHostStates& host_states) {
  if (accepts_stale_contents_) return true;
  // The leader of a stale quorum would overwrite the log of this member.
  if (is_stale_ || std::ranges::any_of(host_states, [](auto& entry) { return is_stale_and_running(entry.second); })) {
    return false;
  }
  std::erase_if(host_states, [](const auto& entry) { return entry.second.is_stale(); });
  return true;
}

Task<Status> EtcdQuorumGuard::verify_quorum(const EtcdMemberList& list) {
  EtcdMember& member = components_.member;
  const EtcdMemberRecord* const own_record = list.find_member(components_.node.get_server_id());
  const bool loses_directory = own_record == nullptr && member.get_state().has_directory();
  if (components_.gate.is_open() && !loses_directory) co_return Status{};

  if (own_record != nullptr && !own_record->is_learner && member.is_running()) {
    const Status status = co_await verify_own_member(list);
    if (status.is_ok()) co_return open_gate(list.cluster_id);
    if (is_stale_ && !accepts_stale_contents_) co_return status;
  }
  CO_RETURN_IF_ERROR(co_await ask_voters(list));
  if (is_stale_ && !member.is_running()) {
    CO_RETURN_IF_ERROR(co_await member.set_directory_aside());
    is_stale_ = false;
  }
  co_return open_gate(list.cluster_id);
}

Task<Status> EtcdQuorumGuard::verify_own_member(const EtcdMemberList& list) {
  if (!evidence_deadline_) {
    const bool has_restarted = components_.member.has_started_from_directory() && !has_adopted_site_id_;
    evidence_deadline_ = clock_.get_deadline(has_restarted ? kEvidenceWait * failure_timeout_ : Duration{});
  }
  const Status status = co_await components_.recovery.verify_own_member(clock_.get_time() < *evidence_deadline_);
  if (status.is_ok()) is_stale_ = accepts_stale_contents_ = false;
  if (!status.has_error(ErrorCode::kDataLoss)) co_return status;
  is_stale_ = true;
  if (accepts_stale_contents_) co_return Status{};
  log_error("the etcd member stops, because etcd has lost updates: {}", status.get_error().message);
  stale_voters_ = list.list_voters();
  co_await stop_stale_member();
  co_return status;
}

// The other members of the quorum need it for their own verdicts.
Task<void> EtcdQuorumGuard::stop_stale_member() {
  const auto lacks_verdict = [](const auto& entry) {
    return entry.second.is_running() && !entry.second.is_stale() && !entry.second.is_healthy_voter();
  };
  const Deadline deadline = clock_.get_deadline(kVerdictWait * failure_timeout_);
  while (clock_.get_time() < deadline) {
    const EtcdHostStates host_states = co_await components_.supervisor.collect_host_states(stale_voters_);
    if (std::ranges::none_of(host_states, lacks_verdict)) break;
    co_await clock_.sleep_for(failure_timeout_ / 10);
  }
  co_await components_.member.stop_process();
  report_quorum_loss();
}

// The first query is short, so that one paused voter does not delay the start of a server.
Task<Status> EtcdQuorumGuard::ask_voters(const EtcdMemberList& list) {
  EtcdHostStates host_states = co_await components_.supervisor.collect_host_states(list.list_voters(), query_timeout_);
  host_states.erase(components_.node.get_server_id());
  if (std::ranges::any_of(host_states, [](auto& entry) { return is_stale_and_running(entry.second); })) {
    co_return Error{ErrorCode::kDataLoss, "the quorum lacks updates that servers have seen"};
  }
  if (std::ranges::any_of(host_states, [](auto& entry) { return entry.second.is_healthy_voter(); })) co_return Status{};
  query_timeout_ = std::min(2 * query_timeout_, kMaxQueryTimeout * failure_timeout_);
  co_return Error{ErrorCode::kUnavailable, "no member has confirmed that the contents of the quorum are current"};
}

Status EtcdQuorumGuard::open_gate(std::uint64_t site_id) {
  // The servers that remain of a former installation can have a quorum, and would answer the clients of its successor.
  const std::size_t foreign_count = components_.node.get_foreign_server_count();
  if (foreign_count >= get_majority(components_.supervisor.list_server_ids().size())) {
    return make_error(ErrorCode::kConflict, "{} servers belong to another installation of the site", foreign_count);
  }
  RETURN_IF_ERROR(components_.node.get_chunk_store().adopt_site_id(site_id));
  if (!std::exchange(has_adopted_site_id_, true)) {
    components_.client.set_cluster_id(site_id);
    components_.identity->confirm_site_id(site_id);
    tasks_.spawn_task(mark_directories());
  }
  query_timeout_ = failure_timeout_ / kFirstQueryTimeoutDivisor;
  components_.gate.set_open(true);
  return {};
}

Task<void> EtcdQuorumGuard::mark_directories() {
  const Status status = co_await components_.loop.run_blocking(
      [identity = components_.identity] { return identity->claim_all_directories(); });
  if (!status.is_ok()) log_error("{}", status.get_error().message);
}

// Not a task of the supervisor, which a recovery suspends.
Task<void> EtcdQuorumGuard::resolve_stale_quorums() {
  EtcdSupervisor& supervisor = components_.supervisor;
  int failure_count = 0;
  for (TimePoint next_warning_time;;) {
    co_await clock_.sleep_for(kResolutionPeriod * failure_timeout_);
    if (components_.gate.is_open() || !components_.member.get_state().has_directory()) continue;
    const std::vector<ServerId> server_ids = supervisor.list_server_ids();
    const EtcdHostStates host_states = co_await supervisor.collect_host_states(server_ids);
    const StaleQuorumAction action = choose_stale_quorum_action(
        host_states, components_.node.get_server_id(), stale_voters_, server_ids.size(), supervisor.get_member_count());
    if (action == StaleQuorumAction::kAccept && !std::exchange(accepts_stale_contents_, true)) {
      log_error("no server has a newer etcd directory, so the member continues, and shards that lack updates halt");
    }
    if (action != StaleQuorumAction::kRecover) continue;
    const Status status = co_await components_.recovery.recover_cluster(EtcdRecovery::Cause::kStaleQuorum);
    // The next server then tries its directory.
    if (status.has_error(ErrorCode::kDataLoss) ||
        (status.has_error(ErrorCode::kIoError) && ++failure_count >= kMaxRecoveryFailureCount))
      is_stale_ = true;
    if (status.is_ok() || clock_.get_time() < next_warning_time) continue;
    next_warning_time = clock_.get_deadline(kWarningPeriod);
    log_warning("cannot replace the stale etcd quorum from this server's directory: {}", status.get_error().message);
  }
}

}  // namespace paldera
