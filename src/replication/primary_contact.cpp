#include "replication/primary_contact.h"

#include "replication/site_clients.h"

namespace paldera {
namespace {

constexpr int kTimeoutInFailureTimeouts = 6;
constexpr Duration kProbeInterval = 500ms;

}  // namespace

Task<Duration> PrimaryContact::get_call_timeout() {
  const Duration link_latency = co_await clients_.get_link_latency();
  co_return (kTimeoutInFailureTimeouts * view_.get_failure_timeout()) + (kFirstCallRoundTripCount * link_latency);
}

// A failed call alone does not show a silent site, because it needs the leader of one shard.
Task<void> PrimaryContact::wait_for_any_server() {
  bool has_contact = false;
  // Probes overlap, so that the end of a cut shows within kProbeInterval.
  TaskGroup probes;
  while (!has_contact && view_.get_map().role() == pb::SITE_ROLE_REPLICA) {
    probes.spawn_task([&]() -> Task<void> {
      const Duration timeout = co_await get_call_timeout();
      const Status status = co_await run_with_deadline(clock_, clock_.get_deadline(timeout), call_any_server());
      has_contact |= status.is_ok();
      is_primary_silent_ = !has_contact;
    });
    co_await clock_.sleep_for(kProbeInterval);
  }
  is_primary_silent_ = false;
}

Task<Status> PrimaryContact::call_any_server() {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  pb::GetClusterMap::Request request;
  request.set_known_version(peer_client->get_view().get_map().version());
  co_return to_status(co_await peer_client->call_site<pb::GetClusterMap>(request));
}

}  // namespace paldera
