#include "manager/peer_prober.h"

#include "manager/health_tracker.h"
#include "topology/connection_allowance.h"

namespace paldera {
namespace {

constexpr int kReportedFailureCount = 3;

}  // namespace

Task<void> PeerProber::run_probe_loop() {
  Clock& clock = runtime_.clock;
  for (;;) {
    const Deadline round_end = clock.get_deadline(view_.get_failure_timeout());
    const auto& servers = view_.get_map().servers();
    const ServerId random_id{servers[static_cast<int>(runtime_.random.generate_below(servers.size()))].server_id()};
    TaskGroup probes;
    for (const auto& [server_id, suspect] : suspects_) probes.spawn_task(probe_peer(server_id));
    if (random_id != server_id_ && !suspects_.contains(random_id) && !view_.is_server_down(random_id)) {
      probes.spawn_task(probe_peer(random_id));
    }
    co_await probes.join_tasks();
    co_await clock.sleep_until(round_end);
  }
}

Task<void> PeerProber::probe_peer(ServerId server_id) {
  if ((co_await election_.probe_server(server_id)).is_ok()) {
    suspects_.erase(server_id);
    co_return;
  }
  const pb::ServerInfo* server = view_.find_server(server_id);
  if (server == nullptr) co_return;
  if (!suspects_.contains(server_id) && suspects_.size() >= kMaxUnreachableServerCount) {
    // A new suspect replaces those that are already down.
    std::erase_if(suspects_, [&](const auto& entry) { return view_.is_server_down(entry.first); });
    if (suspects_.size() >= kMaxUnreachableServerCount) co_return;
  }
  Suspect& suspect = suspects_[server_id];
  if (suspect.incarnation != server->incarnation()) suspect = {server->incarnation(), 0};
  ++suspect.failure_count;
}

std::vector<ServerId> PeerProber::list_unreachable_servers() const {
  // In a large site, a probe of a random server usually opens a new connection.
  const std::int64_t min_failure_count =
      kReportedFailureCount + compute_connection_allowance(view_.get_map()) / view_.get_failure_timeout();
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, suspect] : suspects_) {
    // The report travels in a heartbeat, so its arrival would refute it.
    if (server_id == ServerId{election_.get_manager().server_id()}) continue;
    const pb::ServerInfo* server = view_.find_server(server_id);
    if (suspect.failure_count >= min_failure_count && server != nullptr &&
        server->incarnation() == suspect.incarnation) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

}  // namespace paldera
