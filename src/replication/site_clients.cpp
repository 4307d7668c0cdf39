#include "replication/site_clients.h"

#include "replication/transfer_scheduler.h"

namespace paldera {
namespace {

constexpr Duration kConnectTimeout = 5s;
constexpr Duration kReconnectDelay = 250ms;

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
  ClientOptions options;
  options.remote_site = view_.get_map().peer();
  options.get_current_remote_site = [this]() -> const pb::PeerSite& { return view_.get_map().peer(); };
  options.io_class = pb::IO_CLASS_REPLICATION;
  // Reads get a quarter, and this client writes nothing.
  options.memory_budget_bytes = 4 * (kTransferBudgetBytes + kWorkerBudgetBytes);
  co_return co_await connect_once(peer_, std::move(options));
}

Task<Result<Client*>> SiteClients::connect_once(LazyClient& lazy_client, ClientOptions options) {
  Clock& clock = runtime_.clock;
  const Semaphore::Permit permit = co_await lazy_client.connect_mutex.acquire_permit();
  if (!lazy_client.client && clock.get_time() >= lazy_client.retry_time) {
    options.credentials = key_ring_.get_credentials(kServerAccessKey);
    Result<std::unique_ptr<Client>> connected = co_await run_with_deadline(
        clock, clock.get_deadline(kConnectTimeout), Client::connect(runtime_, std::move(options)));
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
