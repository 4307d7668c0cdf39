#include "status/status_server.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "http/server.h"
#include "io/host_and_port.h"
#include "replication/site_clients.h"
#include "status/metrics.h"
#include "status/page_script.h"
#include "status/status_page.h"
#include "status/status_token.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxConnectionCount = 64;
// However many viewers there are, a server asks the manager for each kind of status at most this often.
constexpr Duration kCacheLifetime = 1s;
// Below the 10 s after which Prometheus abandons a scrape by default.
constexpr Duration kStatusTimeout = 8s;
constexpr Duration kLagQueryTimeout = 3s;

constexpr std::string_view kHtmlType = "text/html; charset=utf-8";
constexpr std::string_view kScriptType = "text/javascript; charset=utf-8";
constexpr std::string_view kTextType = "text/plain; charset=utf-8";
constexpr std::string_view kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

struct Document {
  unsigned status = 200;
  std::string_view content_type;
  std::string body;
};

struct StatusCache {
  bool is_for_page = false;
  Semaphore mutex{1};
  TimePoint expiry{};
  Result<pb::SiteStatus> status = Error{};
};

std::string get_token(const http::Request& request, const http::Target& target) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view authorization = request.fields.get_value("authorization");
  return boost::trim_copy(std::string(boost::istarts_with(authorization, kScheme)
                                          ? authorization.substr(kScheme.size())
                                          : target.parameters.get_value("token")));
}

// Of a beamline on which `viewer` has no grant, the rates and the state remain. Device paths are for admin keys.
void redact_status(pb::SiteStatus& status, const Principal& viewer) {
  for (pb::BeamlineStatus& beamline : *status.mutable_beamlines()) {
    const std::string path = "/" + beamline.name();
    if (viewer.has_grant_within(path) || viewer.has_permission(pb::PERMISSION_READ, path)) continue;
    beamline.clear_name();
    beamline.clear_size_bytes();
    beamline.clear_file_count();
    beamline.clear_quota_bytes();
  }
  for (pb::ProposalStatus& proposal : *status.mutable_proposals()) {
    if (viewer.has_overlapping_grant(proposal.path())) continue;
    proposal.clear_path();
    proposal.clear_size_bytes();
    proposal.clear_quota_bytes();
  }
  for (pb::HeldBackDataset& dataset : *status.mutable_held_back_datasets()) {
    if (!viewer.has_permission(pb::PERMISSION_READ, dataset.path())) dataset.Clear();
  }
  if (viewer.has_permission(pb::PERMISSION_ADMIN, "/")) return;
  for (pb::ServerStatus& server : *status.mutable_servers()) {
    for (pb::DeviceStatus& device : *server.mutable_devices()) device.mutable_info()->clear_path();
  }
}

class StatusServerImpl final : public StatusServer {
 public:
  StatusServerImpl(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server,
                   RpcClient& rpc_client, const ChunkStore& chunk_store)
      : server_id_(server_id),
        view_(view),
        key_ring_(key_ring),
        rpc_server_(rpc_server),
        rpc_client_(rpc_client),
        clock_(runtime.clock),
        chunk_store_(chunk_store),
        clients_(runtime, server_id, view, key_ring) {}

  Status start_listener(EventLoop& loop, const std::string& address, const TlsMaterial& tls) {
    ASSIGN_OR_RETURN(const HostAndPort endpoint, parse_host_and_port(address));
    const bool is_loopback = is_loopback_host(endpoint.host);
    accepts_tokens_ = is_loopback || !tls.certificate.empty();
    ASSIGN_OR_RETURN(
        http_server_,
        http::Server::start(loop, {.address = address,
                                   .tls = is_loopback ? TlsMaterial{} : tls,
                                   .max_connection_count = kMaxConnectionCount,
                                   .handle_request = std::bind_front(&StatusServerImpl::send_document, this)}));
    return {};
  }

 private:
  Task<void> send_document(http::Exchange& exchange) {
    const Document document = co_await create_document(exchange.get_request());
    http::Response response{document.status,
                            {{"Content-Type", std::string(document.content_type)},
                             {"Cache-Control", "no-store"},
                             {"Content-Security-Policy",
                              "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'"},
                             {"Referrer-Policy", "no-referrer"},
                             {"X-Content-Type-Options", "nosniff"}}};
    if (document.status == 401) response.fields.add_field("WWW-Authenticate", "Bearer");
    if (document.status == 405) response.fields.add_field("Allow", "GET, HEAD");
    std::ignore = co_await exchange.send_response(std::move(response), document.body);
  }

  Task<Document> create_document(const http::Request& request) {
    if (request.method != "GET" && request.method != "HEAD") co_return Document{405, kTextType, "use GET or HEAD\n"};
    const Result<http::Target> target = http::parse_target(request.target);
    if (!target.is_ok()) co_return Document{400, kTextType, target.get_error().message + "\n"};
    const std::string token = get_token(request, *target);
    if (!accepts_tokens_ && (!token.empty() || target->path == "/token")) {
      co_return Document{403, kTextType, "a token needs TLS: set s3_certificate_file, or a loopback status_address\n"};
    }
    if (target->path == "/token") co_return Document{200, kHtmlType, format_token_page()};
    if (target->path == "/status.js") co_return Document{200, kScriptType, std::string(kPageScript)};
    if (target->path == "/metrics/process") {
      co_return Document{200, kMetricsType, format_process_metrics(view_, rpc_server_, measure_process_usage())};
    }
    const bool is_page = target->path == "/";
    if (!is_page && target->path != "/metrics")
      co_return Document{404, kTextType, "the paths are /, /metrics and /metrics/process\n"};

    auto viewer = std::make_shared<const Principal>();
    if (!token.empty()) {
      const auto principal = co_await verify_status_token(key_ring_, token, clock_.get_wall_time());
      if (!principal.is_ok()) {
        const Error& error = principal.get_error();
        const unsigned status = is_transient(error.code) ? 503 : 401;
        if (!is_page) co_return Document{status, kTextType, error.message + "\n"};
        Document page = co_await create_page(*viewer, "The token was refused: " + error.message);
        page.status = status;
        co_return page;
      }
      viewer = *principal;
    }
    if (is_page) co_return co_await create_page(*viewer, "");
    const Result<pb::SiteStatus> status = co_await read_status(metrics_cache_, *viewer);
    co_return Document{200, kMetricsType,
                       format_metrics(status.is_ok() ? &*status : nullptr, view_.get_settings(), chunk_store_)};
  }

  Task<Document> create_page(const Principal& viewer, std::string token_error) {
    const Result<pb::SiteStatus> status = co_await read_status(page_cache_, viewer);
    if (!status.is_ok()) co_return Document{503, kHtmlType, format_unavailable_page(status.get_error(), token_error)};
    std::optional<Result<LagReport>> lags;
    if (!viewer.get_access_key().empty()) lags = co_await read_lags(status->role(), viewer);
    co_return Document{200, kHtmlType, format_status_page(*status, view_.get_settings(), lags, token_error)};
  }

  Task<Result<pb::SiteStatus>> read_status(StatusCache& cache, const Principal& viewer) {
    const Semaphore::Permit permit = co_await cache.mutex.acquire_permit();
    if (clock_.get_time() >= cache.expiry) {
      cache.status = co_await request_status(cache.is_for_page);
      cache.expiry = clock_.get_deadline(kCacheLifetime);
    }
    Result<pb::SiteStatus> status = cache.status;
    if (status.is_ok()) redact_status(*status, viewer);
    co_return status;
  }

  Task<Result<pb::SiteStatus>> request_status(bool is_for_page) {
    pb::GetStatus::Request request;
    request.set_includes_devices(is_for_page);
    request.set_includes_history(is_for_page);
    CO_ASSIGN_OR_RETURN(
        pb::GetStatus::Response response,
        co_await rpc_client_.call_method<pb::GetStatus>(server_id_, request, clock_.get_deadline(kStatusTimeout)));
    co_return std::move(*response.mutable_status());
  }

  // Only the primary site knows what is not replicated yet.
  Task<Result<LagReport>> read_lags(pb::SiteRole role, const Principal& viewer) {
    if (role == pb::SITE_ROLE_STANDALONE || role == pb::SITE_ROLE_PROMOTED) co_return LagReport{};
    Task<Result<Client*>> connection =
        role == pb::SITE_ROLE_REPLICA ? clients_.get_peer_client() : clients_.get_local_client();
    const Result<Client*> client = co_await connection;
    if (!client.is_ok()) co_return add_context(client.get_error(), "Unknown, because the primary site does not answer");
    co_return co_await read_dataset_lags(**client, viewer, kLagQueryTimeout);
  }

  ServerId server_id_;
  ClusterView& view_;
  KeyRing& key_ring_;
  RpcServer& rpc_server_;
  RpcClient& rpc_client_;
  Clock& clock_;
  const ChunkStore& chunk_store_;
  SiteClients clients_;
  bool accepts_tokens_ = false;
  StatusCache page_cache_{.is_for_page = true};
  StatusCache metrics_cache_;
  std::unique_ptr<http::Server> http_server_;
};

}  // namespace

Result<std::unique_ptr<StatusServer>> StatusServer::start(EventLoop& loop, ServerId server_id, ClusterView& view,
                                                          KeyRing& key_ring, RpcServer& rpc_server,
                                                          RpcClient& rpc_client, const ChunkStore& chunk_store,
                                                          const std::string& address, const TlsMaterial& tls) {
  auto server = std::make_unique<StatusServerImpl>(loop.get_runtime(), server_id, view, key_ring, rpc_server,
                                                   rpc_client, chunk_store);
  RETURN_IF_ERROR(server->start_listener(loop, address, tls));
  return server;
}

}  // namespace paldera
