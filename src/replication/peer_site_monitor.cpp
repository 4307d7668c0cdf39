#include "replication/peer_site_monitor.h"

#include "replication/site_identity.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr Duration kProbeTimeout = 8s;

struct ProbeState {
  TimePoint answer_time;  // Or the start of the term.
  bool has_answer = false;
  std::string mismatch;  // Set if the last probe was answered by a site that cannot replicate with this one.
};

// Sets `mismatch` and fails if the answering site cannot replicate with this one.
Task<Result<pb::PeerContact>> contact_peer(Clock& clock, const ClusterView& view, SiteClients& clients,
                                           std::string& mismatch) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  CO_ASSIGN_OR_RETURN(const auto peer, co_await peer_client->call_site<pb::GetClusterMap>({}));
  mismatch = describe_peer_mismatch(view.get_map(), peer.map());
  if (!mismatch.empty()) co_return Error{ErrorCode::kConflict, mismatch};
  pb::PeerContact contact;
  contact.set_unix_ns(to_unix_nanoseconds(clock.get_wall_time()));
  if (view.get_map().role() != pb::SITE_ROLE_REPLICA) co_return contact;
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
    *peer.mutable_unreachable_primary_server_ids() = view.get_map().role_state().unreachable_primary_server_ids();
    const Duration silence = clock.get_time() - probe.answer_time;
    // The roles of a handover change at one site after the other, so a mismatch too must last that long.
    if (silence <= kProbeTimeout + (probe.has_answer ? kProbeInterval : 0s)) return;
    peer.set_mismatch(probe.mismatch);
    if (!probe.mismatch.empty()) return;
    peer.set_is_unreachable(true);
    peer.set_unreachable_seconds(to_seconds(silence));
  });
  for (;; co_await clock.sleep_for(kProbeInterval)) {
    if (!has_peer_site(view.get_map())) {
      state->answer_time = clock.get_time();
      continue;
    }
    std::string mismatch;
    const Result<pb::PeerContact> contact = co_await run_with_deadline(clock, clock.get_deadline(kProbeTimeout),
                                                                       contact_peer(clock, view, clients, mismatch));
    state->mismatch = std::move(mismatch);
    if (!contact.is_ok()) continue;
    *state = {clock.get_time(), true};
    manager.record_peer_contact(*contact);
  }
}

}  // namespace paldera
