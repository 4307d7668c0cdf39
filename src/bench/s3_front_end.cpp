#include <algorithm>
#include <array>
#include <atomic>
#include <random>

#include "bench/front_end.h"
#include "s3/gateway_client.h"

namespace paldera {
namespace {

// After this many failure timeouts of silence, a request is repeated at another gateway.
constexpr int kSilenceFactor = 20;

class S3FrontEnd final : public FrontEnd {
 public:
  explicit S3FrontEnd(std::unique_ptr<s3::GatewayClient> client) : client_(std::move(client)) {}

  Task<Result<pb::Entry>> write_file(std::string path, Buffer data) override {
    return client_->put_file(std::move(path), std::move(data));
  }
  StoreReader& get_reader() override { return *client_; }

 private:
  std::unique_ptr<s3::GatewayClient> client_;
};

Task<Result<std::unique_ptr<FrontEnd>>> connect_front_end(EventLoop& loop, s3::GatewayClientOptions options) {
  CO_ASSIGN_OR_RETURN(auto client, co_await s3::GatewayClient::connect(loop, std::move(options)));
  co_return std::make_unique<S3FrontEnd>(std::move(client));
}

}  // namespace

s3::GatewayClientOptions make_gateway_options(const Client& client, const ClientOptions& options,
                                              std::string ca_certificate, std::size_t first_index) {
  const ClusterView& view = client.get_view();
  s3::GatewayClientOptions gateway{
      .credentials = options.credentials,
      .connect_options = {std::move(ca_certificate), kSilenceFactor * view.get_failure_timeout()},
      .operation_timeout = options.operation_timeout,
      .probe_timeout = view.get_failure_timeout() / 2};
  std::vector<std::string>& endpoints = gateway.endpoints;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (!server.s3_endpoint().empty()) endpoints.push_back(server.s3_endpoint());
  }
  if (!endpoints.empty())
    std::ranges::rotate(endpoints, endpoints.begin() + static_cast<int>(first_index % endpoints.size()));
  return gateway;
}

FrontEndFactory make_s3_front_end_factory(std::string ca_certificate) {
  // The clients of each site take its gateways in turn, from a random one on.
  return [ca_certificate, first_index = std::size_t{std::random_device()()},
          client_counts = std::make_shared<std::array<std::atomic<std::size_t>, 2>>()](EventLoop& loop, Client& client,
                                                                                       const ClientOptions& options) {
    const bool is_replica = client.get_view().get_map().role() == pb::SITE_ROLE_REPLICA;
    const std::size_t index = first_index + (*client_counts)[is_replica ? 1 : 0]++;
    return connect_front_end(loop, make_gateway_options(client, options, ca_certificate, index));
  };
}

}  // namespace paldera
