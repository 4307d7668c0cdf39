#include "replication/peer_site_monitor.h"

#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr Duration kProbeTimeout = 8s;

struct ProbeState {
  TimePoint answer_time;  // Or the start of the term.
  bool has_answer = false;
};

Task<Result<pb::PeerContact>> contact_peer(Clock& clock, SiteClients& clients, bool reads_backlog) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  pb::GetClusterMap::Request request;
  request.set_known_version(peer_client->get_view().get_map().version());
  CO_RETURN_IF_ERROR(co_await peer_client->call_site<pb::GetClusterMap>(request));
  pb::PeerContact contact;
  contact.set_unix_ns(to_unix_nanoseconds(clock.get_wall_time()));
  if (!reads_backlog) co_return contact;
  // It needs the peer's manager, and the peer is reachable without one.
  const auto backlog =
      co_await run_with_deadline(clock, clock.get_deadline(kProbeInterval), peer_client->call_site<pb::GetBacklog>({}));
  if (backlog.is_ok()) *contact.mutable_backlog() = *backlog;
  co_return contact;
}

bool has_peer_site(const pb::ClusterMap& map) {
  return is_primary_site(map.role()) || map.role() == pb::SITE_ROLE_REPLICA;
}

}  // namespace

Task<void> monitor_peer_site(Clock& clock, ClusterView& view, SiteClients& clients, ActiveManager& manager) {
  const auto state = std::make_shared<ProbeState>(clock.get_time());
  manager.add_weak_status_source(state, [&clock, &view](const ProbeState& probe, pb::SiteStatus& status) {
    if (!has_peer_site(view.get_map())) return;
    pb::PeerStatus& peer = *status.mutable_peer();
    peer.set_name(view.get_map().peer().site_name());
    const Duration silence = clock.get_time() - probe.answer_time;
    peer.set_is_unreachable(silence > kProbeInterval + kProbeTimeout || (!probe.has_answer && silence > kProbeTimeout));
    if (!peer.is_unreachable()) return;
    peer.set_unreachable_seconds(to_seconds(silence));
  });
  for (;; co_await clock.sleep_for(kProbeInterval)) {
    if (!has_peer_site(view.get_map())) {
      state->answer_time = clock.get_time();
      continue;
    }
    Result<pb::PeerContact> contact =
        co_await run_with_deadline(clock, clock.get_deadline(kProbeTimeout),
                                   contact_peer(clock, clients, view.get_map().role() == pb::SITE_ROLE_REPLICA));
    if (!contact.is_ok()) continue;
    *state = {clock.get_time(), true};
    manager.record_peer_contact(*contact);
  }
}

}  // namespace paldera
