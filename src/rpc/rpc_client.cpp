#include "rpc/rpc_client.h"

#include <algorithm>
#include <map>

#include "rpc/route.h"

namespace paldera {
namespace {

class RpcClientImpl final : public RpcClient {
 public:
  RpcClientImpl(Runtime runtime, RpcClientOptions options) : runtime_(runtime), options_(std::move(options)) {}

  void set_addresses(ServerId server_id, std::vector<std::string> addresses) override {
    Routes& routes = routes_by_server_[server_id];
    if (std::equal(routes.begin(), routes.end(), addresses.begin(), addresses.end(),
                   [](const auto& route, const std::string& address) { return route->get_address() == address; })) {
      return;
    }
    routes.clear();
    for (const std::string& address : addresses) {
      LinkState* link = addresses.size() > 1 ? &links_[routes.size()] : nullptr;
      routes.push_back(std::make_shared<Route>(runtime_, options_, server_id, address, link));
    }
  }

  void close_control_connection(ServerId server_id, ServerId relay_id) override {
    const Error error = make_error(ErrorCode::kUnavailable, "calls to server {} now take another path", server_id);
    if (relay_id == ServerId{}) {
      for (const std::shared_ptr<Route>& route : routes_by_server_[server_id]) route->close_control_connection(error);
    } else if (const auto node = relayed_routes_.extract({server_id, relay_id})) {
      node.mapped()->close_control_connection(error);
    }
  }

  void set_ca_certificate(std::string ca_certificate) override { options_.ca_certificate = std::move(ca_certificate); }

  Task<Result<Reply<Buffer>>> call_serialized(ServerId server_id, MethodId method_id, std::string request,
                                              CallOptions options) override {
    const bool is_relayed = options.relay_id != ServerId{};
    const ServerId peer_id = is_relayed ? options.relay_id : server_id;
    const auto found = routes_by_server_.find(peer_id);
    if (found == routes_by_server_.end() || found->second.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "the address of server {} is unknown", peer_id);
    }
    const std::shared_ptr<Route> route =
        is_relayed ? get_relayed_route(server_id, peer_id, found->second.front()->get_address())
                   : choose_route(found->second, options.lane);
    co_return co_await route->call_method(method_id, std::move(request), std::move(options));
  }

 private:
  using Routes = std::vector<std::shared_ptr<Route>>;

  std::shared_ptr<Route> get_relayed_route(ServerId server_id, ServerId relay_id, const std::string& relay_address) {
    std::shared_ptr<Route>& route = relayed_routes_[{server_id, relay_id}];
    if (!route || route->get_address() != relay_address) {
      route = std::make_shared<Route>(runtime_, options_, server_id, relay_address, nullptr, relay_id);
    }
    return route;
  }

  // The working route with the fewest calls; ties are broken at random.
  std::shared_ptr<Route> choose_route(const Routes& routes, Lane lane) {
    if (routes.size() == 1) return routes.front();
    const auto get_cost = [lane](const Route& route) {
      return std::pair(route.has_failed(), route.get_call_count(lane));
    };
    std::shared_ptr<Route> best = routes[runtime_.random.generate_below(routes.size())];
    for (const std::shared_ptr<Route>& route : routes) {
      if (route->has_failed()) route->start_probe();
      if (get_cost(*route) < get_cost(*best)) best = route;
    }
    return best;
  }

  Runtime runtime_;
  RpcClientOptions options_;
  std::map<std::size_t, LinkState> links_;  // By the index of the address.
  std::map<ServerId, Routes> routes_by_server_;
  std::map<std::pair<ServerId, ServerId>, std::shared_ptr<Route>> relayed_routes_;  // By server and relay.
};

}  // namespace

std::unique_ptr<RpcClient> RpcClient::create(Runtime runtime, RpcClientOptions options) {
  return std::make_unique<RpcClientImpl>(runtime, std::move(options));
}

}  // namespace paldera
