#include "replication/key_copier.h"

#include "client/key_listing.h"
#include "proto/key_copy.pb.h"
#include "topology/server_calls.h"

namespace paldera {
namespace {

// Every server of a site with this format serves ListDifferingKeys.
constexpr std::uint32_t kKeyBucketFormatVersion = 7;
// A round trip over full links takes seconds.
constexpr Duration kPageTimeout = 30s;
constexpr Duration kReloadTimeout = 5s;
// A page costs a round trip, so the next one is larger if the last took less than kFastPageDuration.
constexpr std::uint64_t kMinPageBytes = 32 * kKiB;
constexpr std::uint64_t kMaxPageBytes = 4 * kMiB;
// call_site() repeats a call that takes 2 s, which would transfer the page again.
constexpr Duration kFastPageDuration = 750ms;

}  // namespace

KeyCopier::KeyCopier(Clock& clock, ServerId server_id, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                     ManagerService& manager_service, SiteClients& clients)
    : clock_(clock),
      server_id_(server_id),
      view_(view),
      rpc_client_(rpc_client),
      manager_service_(manager_service),
      clients_(clients) {
  rpc_server.register_method<pb::CopyPeerRevocations>(
      Access::kServer, [this](CallContext& call, auto) -> Task<Result<pb::CopyPeerRevocations::Response>> {
        CO_RETURN_IF_ERROR(co_await copy_revocations_once(call.deadline));
        co_return pb::CopyPeerRevocations::Response{};
      });
}

Task<Status> KeyCopier::copy_all_keys() {
  CO_RETURN_IF_ERROR(co_await copy_keys(KeySelection::kRevoked));
  co_return co_await copy_keys(KeySelection::kAll);
}

// A rollback ends this process, so one copy has every revocation that a rollback has undone.
Task<Status> KeyCopier::copy_revocations_once(Deadline deadline) {
  const Semaphore::Permit lock = co_await revocation_mutex_.acquire_permit();
  if (has_peer_revocations_) co_return Status{};
  if (clock_.get_time() >= deadline) co_return Error{ErrorCode::kTimeout, "the copy of the revocations timed out"};
  CO_RETURN_IF_ERROR(co_await copy_keys(KeySelection::kRevoked));
  // Another server may have stored them, and any server's gateway checks keys.
  TaskGroup reloads;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    if (ServerId{server.server_id()} != server_id_)
      reloads.spawn_task(reload_keys_at_server(ServerId{server.server_id()}));
  }
  CO_RETURN_IF_ERROR(
      to_status(co_await rpc_client_.call_method<pb::ReloadKeys>(server_id_, {}, clock_.get_deadline(kReloadTimeout))));
  co_await reloads.join_tasks();
  has_peer_revocations_ = true;
  co_return Status{};
}

// A server that fails must not stop the site. It gets the keys with its next heartbeat.
Task<void> KeyCopier::reload_keys_at_server(ServerId server_id) {
  const pb::ReloadKeys::Request request;
  (void)co_await run_until_server_down(
      view_, server_id,
      rpc_client_.call_method<pb::ReloadKeys>(server_id, request, clock_.get_deadline(kReloadTimeout)));
}

Task<Status> KeyCopier::copy_keys(KeySelection selection) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients_.get_peer_client());
  pb::ReloadKeys::Request reload;
  reload.set_is_revoked_only(selection == KeySelection::kRevoked);
  CO_ASSIGN_OR_RETURN(const auto local, co_await rpc_client_.call_method<pb::ReloadKeys>(
                                            server_id_, reload, clock_.get_deadline(kReloadTimeout)));
  if (peer_client->get_view().get_format_version() < kKeyBucketFormatVersion) {
    co_return co_await copy_whole_list(*peer_client, selection);
  }
  pb::ListDifferingKeys::Request request;
  request.set_is_revoked_only(reload.is_revoked_only());
  *request.mutable_bucket_digests() = local.bucket_digests();
  request.set_page_bytes(kMinPageBytes);
  while (true) {
    const TimePoint start_time = clock_.get_time();
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await run_with_deadline(clock_, start_time + kPageTimeout,
                                                   peer_client->call_site<pb::ListDifferingKeys>(request)));
    std::vector<pb::AccessKey> keys(page.keys().begin(), page.keys().end());
    CO_RETURN_IF_ERROR(co_await manager_service_.merge_keys(std::move(keys), clock_.get_deadline(kPageTimeout)));
    if (!page.has_more() || page.keys().empty()) co_return Status{};
    request.set_start_after(page.keys().rbegin()->access_key());
    if (clock_.get_time() - start_time < kFastPageDuration) {
      request.set_page_bytes(std::min(2 * request.page_bytes(), kMaxPageBytes));
    }
  }
}

Task<Status> KeyCopier::copy_whole_list(Client& peer_client, KeySelection selection) {
  CO_ASSIGN_OR_RETURN(std::vector<pb::AccessKey> keys,
                      co_await run_with_deadline(clock_, clock_.get_deadline(kPageTimeout),
                                                 list_all_keys(peer_client, manager_service_.compute_key_digest())));
  if (selection == KeySelection::kRevoked) std::erase_if(keys, [](const auto& key) { return !key.is_revoked(); });
  co_return co_await manager_service_.merge_keys(std::move(keys), clock_.get_deadline(kPageTimeout));
}

}  // namespace paldera
