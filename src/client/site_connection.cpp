#include "client/site_connection.h"

#include "base/scope_exit.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"
#include "topology/proposal_refusals.h"
#include "topology/write_refusals.h"

namespace paldera {
namespace {

constexpr Duration kConnectTimeout = 15s;
constexpr int kOlderMapCountOfRollback = 5;
constexpr int kSlowCallTimeoutFactor = 4;  // In failure timeouts.
// A seed that has not answered by then is raced against the next one.
constexpr Duration kSeedDelay = 200ms;
constexpr Duration kStoredMapPollInterval = 50ms;

std::vector<ServerId> register_seeds(RpcClient& rpc_client, const ClientOptions& options) {
  std::vector<ServerId> seeds;
  if (options.remote_site) {
    for (const pb::PeerServer& server : options.remote_site->servers()) {
      seeds.push_back(ServerId{server.server_id()});
      rpc_client.set_addresses(seeds.back(), {server.addresses().begin(), server.addresses().end()});
    }
    return seeds;
  }
  for (const std::string& address : options.seed_addresses) {
    seeds.push_back(ServerId{RpcClient::kFirstSeedServerId + static_cast<std::uint32_t>(seeds.size())});
    rpc_client.set_addresses(seeds.back(), {address});
  }
  return seeds;
}

// Until a server has joined its site, it answers with a map of version 0 that it derives from its configuration.
bool is_stored_map(const pb::ClusterMap& map) { return map.version() != 0; }

// Returns a configured map only after it has asked every seed.
Task<Result<pb::GetClusterMap::Response>> fetch_first_map(Clock& clock, RpcClient& rpc_client,
                                                          std::vector<ServerId> seeds, Deadline deadline) {
  Result<pb::GetClusterMap::Response> result = Error{ErrorCode::kUnavailable, ""};
  const auto is_decided = [&] {
    return result.is_ok() ? is_stored_map(result->map()) : !is_transient(result.get_error().code);
  };
  Condition answered;
  TaskGroup calls;
  for (const ServerId seed : seeds) {
    calls.spawn_task([&, seed]() -> Task<void> {
      auto response = co_await rpc_client.call_method<pb::GetClusterMap>(seed, {}, deadline);
      if (!is_decided() && (response.is_ok() || !result.is_ok())) result = std::move(response);
      answered.notify_all();
    });
    co_await clock.wait_for_notification(answered, clock.get_deadline(kSeedDelay));
    if (is_decided()) break;
  }
  while (!result.is_ok() && !is_decided() && calls.get_task_count() > 0) co_await answered.wait();
  if (result.is_ok() || is_decided()) co_return result;
  co_return make_error(ErrorCode::kUnavailable, "none of the {} configured servers answered; last error: {}",
                       seeds.size(), result.get_error().message);
}

Status validate_map(const pb::ClusterMap& map) {
  const pb::SiteSettings& settings = map.settings();
  const std::uint64_t total_count = std::uint64_t{settings.data_chunk_count()} + settings.parity_chunk_count();
  if (map.servers().empty() || settings.data_chunk_count() == 0 || settings.parity_chunk_count() == 0 ||
      total_count > ErasureCode::kMaxTotalCount || settings.shard_count() == 0 || settings.chunk_size_bytes() == 0 ||
      settings.failure_timeout_ns() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "invalid cluster map with {} servers and settings {}",
                      map.servers_size(), settings.ShortDebugString());
  }
  return {};
}

}  // namespace

Duration get_retry_delay(std::uint32_t failure_count) {
  return failure_count <= 1 ? 0ms : 8ms * (1 << std::min(failure_count - 2, 6U));
}

Task<Result<std::unique_ptr<SiteConnection>>> SiteConnection::connect(Runtime runtime, ClientOptions options) {
  std::unique_ptr<RpcClient> rpc_client =
      RpcClient::create(runtime, {options.credentials, options.remote_site ? options.remote_site->ca_certificate() : "",
                                  options.get_round_trip_time});
  std::vector<ServerId> seeds = register_seeds(*rpc_client, options);
  if (seeds.empty()) co_return Error{ErrorCode::kInvalidArgument, "no server addresses are configured"};
  runtime.random.shuffle_elements(seeds);
  const Duration round_trip_time = options.get_round_trip_time ? options.get_round_trip_time() : Duration::zero();
  const Duration connect_timeout = kConnectTimeout + kFirstCallRoundTripCount * round_trip_time;
  const Deadline deadline = runtime.clock.get_deadline(std::min(options.operation_timeout, connect_timeout));
  CO_ASSIGN_OR_RETURN(auto response, co_await fetch_first_map(runtime.clock, *rpc_client, seeds, deadline));
  CO_RETURN_IF_ERROR(validate_map(response.map()));
  auto site = std::make_unique<SiteConnection>(runtime, std::move(options), std::move(rpc_client), std::move(response));
  if (!site->options_.accepts_configured_map) CO_RETURN_IF_ERROR(co_await site->wait_for_stored_map());
  co_return site;
}

Task<Status> SiteConnection::wait_for_stored_map() {
  for (const Deadline deadline = get_operation_deadline(); !is_stored_map(view_.get_map()); co_await refresh_map()) {
    if (get_clock().get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the servers of site {} are waiting for the cluster map from etcd",
                           get_settings().site_name());
    }
    co_await get_clock().sleep_for(kStoredMapPollInterval);
  }
  co_return Status{};
}

SiteConnection::SiteConnection(Runtime runtime, ClientOptions options, std::unique_ptr<RpcClient> rpc_client,
                               pb::GetClusterMap::Response site_state)
    : runtime_(runtime),
      options_(std::move(options)),
      rpc_client_(std::move(rpc_client)),
      view_(std::move(*site_state.mutable_map())),
      refusals_(site_state.refusals().begin(), site_state.refusals().end()),
      refusal_digest_(site_state.refusal_digest()),
      router_(ShardRouter::create(runtime, *rpc_client_, view_, !options_.remote_site)),
      code_(get_settings().data_chunk_count(), get_settings().parity_chunk_count()),
      client_id_(runtime.random.generate_uint64() | 1),
      preferred_server_index_(runtime.random.generate_below(view_.get_map().servers_size())) {
  update_addresses();
  tasks_.spawn_task(run_map_refresh());
}

std::uint32_t SiteConnection::get_shard_id(std::string_view dataset_path) const {
  return to_integer(get_dataset_shard(get_settings(), dataset_path));
}

std::string SiteConnection::get_server_name(ServerId server_id) const {
  const pb::ServerInfo* server = view_.find_server(server_id);
  return server != nullptr ? server->name() : fmt::format("server {}", server_id);
}

void SiteConnection::update_addresses() {
  if (options_.remote_site) return;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    const ServerId server_id{server.server_id()};
    if (std::exchange(addresses_[server_id], server.address()) != server.address()) {
      rpc_client_->set_addresses(server_id, {server.address()});
    }
  }
}

// The map may be stale, so after a full cycle without a server that is up, the next one is used anyway.
ServerId SiteConnection::get_preferred_server() {
  const auto& servers = view_.get_map().servers();
  const auto get_server = [&]() -> const pb::ServerInfo& {
    return servers[static_cast<int>(preferred_server_index_ % servers.size())];
  };
  for (int count = 0; count < servers.size() && get_server().state() == pb::SERVER_STATE_DOWN; ++count) {
    ++preferred_server_index_;
  }
  return ServerId{get_server().server_id()};
}

Task<Result<Reply<Buffer>>> SiteConnection::call_preferred_server(MethodId method_id, std::string request,
                                                                  CallOptions options) {
  if (std::exchange(*abandoned_index_, std::nullopt) == preferred_server_index_) ++preferred_server_index_;
  const ServerId server_id = get_preferred_server();
  const std::uint64_t server_index = preferred_server_index_;
  // A caller with a shorter deadline than an attempt's would otherwise stay with a peer's server that lacks etcd.
  Deadline slow_deadline = options_.remote_site
                               ? get_clock().get_deadline(kSlowCallTimeoutFactor * view_.get_failure_timeout())
                               : kNoDeadline;
  const ScopeExit record_cancellation([&slow_deadline, &clock = get_clock(), index = abandoned_index_, server_index] {
    if (slow_deadline != kNoDeadline && clock.get_time() >= slow_deadline) *index = server_index;
  });
  auto reply = co_await rpc_client_->call_serialized(server_id, method_id, std::move(request), std::move(options));
  slow_deadline = kNoDeadline;
  if (reply.is_ok()) has_called_server_ = true;
  if (!reply.is_ok() && is_transient(reply.get_error().code) && preferred_server_index_ == server_index) {
    ++preferred_server_index_;
  }
  co_return reply;
}

Task<void> SiteConnection::select_responsive_server(Deadline deadline) {
  const auto servers = view_.get_map().servers();
  pb::GetClusterMap::Request request;
  request.set_known_version(view_.get_map().version());
  bool is_selected = false;
  Condition answered;
  TaskGroup calls;
  const std::uint64_t first_index = preferred_server_index_;
  for (int count = 0; count < servers.size() && !is_selected && get_clock().get_time() < deadline; ++count) {
    calls.spawn_task([&, index = first_index + count]() -> Task<void> {
      const ServerId server_id{servers[static_cast<int>(index % servers.size())].server_id()};
      const auto response = co_await rpc_client_->call_method<pb::GetClusterMap>(server_id, request, deadline);
      if (response.is_ok() && !std::exchange(is_selected, true)) preferred_server_index_ = index;
      answered.notify_all();
    });
    co_await get_clock().wait_for_notification(answered, std::min(deadline, get_clock().get_deadline(kSeedDelay)));
  }
}

Task<Result<Reply<Buffer>>> SiteConnection::call_any_server(MethodId method_id, std::string request,
                                                            BufferList payload) {
  const Lane lane = payload.empty() ? Lane::kControl : Lane::kBulk;
  const Deadline deadline = get_operation_deadline();
  Duration attempt_timeout = 8 * view_.get_failure_timeout();
  // The first preferred server is random, and may be silent. A congested WAN would delay every answer past kSeedDelay.
  if (!has_called_server_ && !options_.remote_site) {
    co_await select_responsive_server(std::min(deadline, get_clock().get_deadline(attempt_timeout)));
  }
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    auto reply = co_await call_preferred_server(
        method_id, request, {std::min(deadline, get_clock().get_deadline(attempt_timeout)), lane, payload});
    const TimePoint retry_time = get_clock().get_deadline(get_retry_delay(failure_count));
    if (reply.is_ok() || !is_transient(reply.get_error().code) || retry_time >= deadline) co_return reply;
    if (reply.has_error(ErrorCode::kTimeout)) {
      // The next server may have fallen silent at the same time, and would cost a longer timeout.
      co_await select_responsive_server(std::min(deadline, get_clock().get_deadline(attempt_timeout)));
      attempt_timeout = std::min(2 * attempt_timeout, options_.operation_timeout);
    }
    co_await get_clock().sleep_until(retry_time);
  }
}

Task<void> SiteConnection::refresh_map() {
  pb::GetClusterMap::Request request;
  if (is_stored_map(view_.get_map())) request.set_known_version(view_.get_map().version());
  request.set_known_refusal_digest(refusal_digest_);
  const Deadline deadline = get_clock().get_deadline((options_.remote_site ? 20 : 2) * view_.get_failure_timeout());
  auto response = co_await RpcClient::parse_response<pb::GetClusterMap::Response>(
      call_preferred_server(get_method_id<pb::GetClusterMap>(), request.SerializeAsString(), {deadline}));
  if (!response.is_ok()) co_return;
  refusals_.assign(response->refusals().begin(), response->refusals().end());
  if (!response->has_map()) {
    older_map_count_ = 0;
  } else if (validate_map(response->map()).is_ok()) {
    refusal_digest_ = response->refusal_digest();
    apply_map(std::move(*response->mutable_map()));
  }
  if (!refusals_.empty() || !view_.get_map().proposals().refusals().empty()) refusal_seen_.notify_all();
}

// One server with an older map is stale. If the following servers have one too, the site was rolled back or emptied.
void SiteConnection::apply_map(pb::ClusterMap map) {
  if (!is_stored_map(map) ||
      (map.version() < view_.get_map().version() && ++older_map_count_ < kOlderMapCountOfRollback)) {
    ++preferred_server_index_;
    return;
  }
  older_map_count_ = 0;
  view_.replace_map(std::move(map));
  update_addresses();
}

Status SiteConnection::check_writable() const {
  const pb::SiteRole role = view_.get_map().role();
  if (options_.credentials.access_key == kServerAccessKey || !is_read_only_site(role)) return {};
  return make_error(ErrorCode::kReadOnlySite, "site {} is read-only: {}", get_settings().site_name(),
                    get_read_only_cause(role));
}

Status SiteConnection::check_admission(std::string_view path, bool is_staged) const {
  // Replication and relocation continue at a full site (I12).
  if (options_.credentials.access_key == kServerAccessKey) return {};
  if (const pb::ProposalRefusal* refusal = find_proposal_refusal(view_.get_map(), path)) {
    return make_proposal_error(*refusal, path);
  }
  return check_refusals(refusals_, path, is_staged);
}

Task<void> SiteConnection::run_map_refresh() {
  while (true) {
    co_await get_clock().sleep_for(2 * view_.get_failure_timeout());
    if (options_.get_current_remote_site) {
      options_.remote_site = options_.get_current_remote_site();
      rpc_client_->set_ca_certificate(options_.remote_site->ca_certificate());
      register_seeds(*rpc_client_, options_);
    }
    co_await refresh_map();
  }
}

}  // namespace paldera
