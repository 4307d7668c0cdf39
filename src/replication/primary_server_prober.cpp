#include "replication/primary_server_prober.h"

#include <algorithm>
#include <set>

#include "base/log.h"

namespace paldera {
namespace {

constexpr Duration kRoundDuration = 15s;
// A round counts only if some server answers within this time, so a cut or a queue on the links marks no server.
constexpr Duration kPromptAnswerDuration = 3s;
constexpr Duration kRetryDelay = 1s;

using ServerIds = std::set<std::uint32_t>;

// Returns the servers that are not down and have not answered within kRoundDuration.
Task<Result<ServerIds>> find_silent_servers(Clock& clock, pb::PeerSite peer, RpcClient& rpc_client,
                                            SiteClients& clients) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  rpc_client.set_ca_certificate(peer.ca_certificate());
  ServerIds configured_ids;
  for (const pb::PeerServer& server : peer.servers()) {
    rpc_client.set_addresses(ServerId{server.server_id()}, {server.addresses().begin(), server.addresses().end()});
    configured_ids.insert(server.server_id());
  }
  const TimePoint start_time = clock.get_time();
  const ClusterView& peer_view = peer_client->get_view();
  pb::GetClusterMap::Request request;
  request.set_known_version(peer_view.get_map().version());
  ServerIds silent_ids;
  bool has_prompt_answer = false;
  const auto probe_server = [&](ServerId server_id) -> Task<Status> {
    const Deadline deadline = start_time + kRoundDuration;
    const bool has_addresses = configured_ids.contains(to_integer(server_id));
    for (; has_addresses && clock.get_time() < deadline; co_await clock.sleep_for(kRetryDelay)) {
      const auto response = co_await rpc_client.call_method<pb::GetClusterMap>(server_id, request, deadline);
      has_prompt_answer |= response.is_ok() && clock.get_time() < start_time + kPromptAnswerDuration;
      if (response.is_ok()) co_return Status{};
    }
    if (!peer_view.is_server_down(server_id)) silent_ids.insert(to_integer(server_id));
    co_return Status{};
  };
  std::vector<Task<Status>> probes;
  for (const pb::ServerInfo& server : peer_view.get_map().servers()) {
    probes.push_back(probe_server(ServerId{server.server_id()}));
  }
  co_await wait_for_all(std::move(probes));
  if (!has_prompt_answer) co_return Error{ErrorCode::kUnavailable, "no server of the primary site has answered"};
  co_return silent_ids;
}

}  // namespace

Task<void> probe_primary_servers(Runtime runtime, const ClusterView& view, const KeyRing& key_ring,
                                 SiteClients& clients, ManagerService& manager_service) {
  Clock& clock = runtime.clock;
  const auto rpc_client =
      RpcClient::create(runtime, {key_ring.get_credentials(kServerAccessKey), view.get_map().peer().ca_certificate()});
  ServerIds previous_ids;
  for (TimePoint start_time = clock.get_time();;) {
    co_await clock.sleep_until(start_time + kRoundDuration);
    start_time = clock.get_time();
    const Result<ServerIds> silent_ids =
        co_await find_silent_servers(clock, view.get_map().peer(), *rpc_client, clients);
    // A cut can begin within a round, so a server must be silent in two successive ones.
    ServerIds suspected_ids = std::exchange(previous_ids, silent_ids.is_ok() ? *silent_ids : ServerIds{});
    if (!silent_ids.is_ok()) continue;
    const auto& stored_ids = view.get_map().role_state().unreachable_primary_server_ids();
    suspected_ids.insert(stored_ids.begin(), stored_ids.end());
    std::erase_if(suspected_ids, [&](std::uint32_t server_id) { return !silent_ids->contains(server_id); });
    if (std::ranges::equal(suspected_ids, stored_ids)) continue;
    const auto store_ids = [&](pb::ClusterMap& map) {
      if (map.role() != pb::SITE_ROLE_REPLICA) return Status{};
      map.mutable_role_state()->mutable_unreachable_primary_server_ids()->Assign(suspected_ids.begin(),
                                                                                 suspected_ids.end());
      return Status{};
    };
    const Status status = co_await manager_service.change_map(store_ids, clock.get_deadline(kRoundDuration));
    if (!status.is_ok()) log_warning("cannot record the primary's unreachable servers: {}", status.get_error().message);
  }
}

}  // namespace paldera
