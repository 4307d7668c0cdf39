#include "replication/site_clients.h"

#include "base/scope_exit.h"
#include "replication/link_shares.h"
#include "replication/site_loss.h"
#include "replication/transfer_scheduler.h"

namespace paldera {
namespace {

constexpr Duration kConnectTimeout = 5s;
constexpr Duration kReconnectDelay = 250ms;
constexpr Duration kLatencyPollInterval = 1s;
// Bounds the timeouts that follow from the latency.
constexpr Duration kMaxLinkLatency = 5s;

bool has_same_code(const pb::SiteSettings& first, const pb::SiteSettings& second) {
  return first.data_chunk_count() == second.data_chunk_count() &&
         first.parity_chunk_count() == second.parity_chunk_count();
}

}  // namespace

Task<Result<Client*>> SiteClients::get_local_client() {
  if (local_.client) co_return local_.client.get();
  ClientOptions options = local_options_;
  if (const auto* server = view_.find_server(server_id_)) options.seed_addresses = {server->address()};
  co_return co_await connect_once(local_, std::move(options));
}

Task<Result<Client*>> SiteClients::get_peer_client() {
  // A client keeps the erasure code of its first map, and the peer may have been replaced by a site with another.
  if (peer_.client && !has_same_code(peer_.client->get_settings(), peer_.initial_settings)) {
    replaced_peer_clients_.push_back(std::move(peer_.client));
  }
  if (peer_.client) co_return peer_.client.get();
  if (latency_task_.get_task_count() == 0) {
    latency_task_.spawn_task(run_in_role(view_, pb::SITE_ROLE_REPLICA, [this] { return poll_link_latency(); }));
  }
  ClientOptions options;
  options.remote_site = view_.get_map().peer();
  options.get_current_remote_site = [this]() -> const pb::PeerSite& { return view_.get_map().peer(); };
  options.get_round_trip_time = [this] {
    return has_transfers_ && has_transfers_() ? Duration::zero() : link_latency_;
  };
  options.io_class = pb::IO_CLASS_REPLICATION;
  // Reads get a quarter, and this client writes nothing.
  options.memory_budget_bytes = 4 * (kTransferBudgetBytes + kWorkerBudgetBytes);
  co_return co_await connect_once(peer_, std::move(options));
}

Task<Result<pb::GetLinkLatency::Response>> SiteClients::fetch_link_latency() {
  CO_ASSIGN_OR_RETURN(Client* const client, co_await get_local_client());
  pb::GetLinkLatency::Request request;
  request.set_shard_id(to_integer(kReplicationStatusShardId));
  co_return co_await client->get_router().call_leader<pb::GetLinkLatency>(
      request, runtime_.clock.get_deadline(kLatencyPollInterval));
}

Task<void> SiteClients::update_link_latency() {
  const auto response = co_await fetch_link_latency();
  link_latency_ = std::min(Duration(response.is_ok() ? response->latency_ns() : 0), kMaxLinkLatency);
  has_link_latency_ = true;
}

// The polling starts only with this server's first call to the peer site.
Task<Duration> SiteClients::get_link_latency() {
  if (!has_link_latency_) co_await update_link_latency();
  co_return link_latency_;
}

Task<void> SiteClients::poll_link_latency() {
  const ScopeExit reset([this] { link_latency_ = {}; });
  for (;; co_await runtime_.clock.sleep_for(kLatencyPollInterval)) co_await update_link_latency();
}

Task<Result<Client*>> SiteClients::connect_once(LazyClient& lazy_client, ClientOptions options) {
  Clock& clock = runtime_.clock;
  const Semaphore::Permit permit = co_await lazy_client.connect_mutex.acquire_permit();
  if (!lazy_client.client && clock.get_time() >= lazy_client.retry_time) {
    options.credentials = key_ring_.get_credentials(kServerAccessKey);
    const Duration link_delay = options.remote_site ? kFirstCallRoundTripCount * link_latency_ : Duration::zero();
    Result<std::unique_ptr<Client>> connected = co_await run_with_deadline(
        clock, clock.get_deadline(kConnectTimeout + link_delay), Client::connect(runtime_, std::move(options)));
    if (connected.is_ok()) {
      lazy_client.client = *std::move(connected);
      lazy_client.initial_settings = lazy_client.client->get_settings();
    } else {
      lazy_client.last_error = connected.get_error();
      lazy_client.retry_time = clock.get_deadline(kReconnectDelay);
    }
  }
  if (!lazy_client.client) co_return lazy_client.last_error;
  co_return lazy_client.client.get();
}

}  // namespace paldera
