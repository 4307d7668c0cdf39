#include "support/server_fixture.h"

#include "topology/map_entries.h"

namespace paldera {

pb::ClusterMap make_test_cluster_map(std::uint32_t server_count, std::uint32_t data_chunk_count,
                                     std::uint32_t parity_chunk_count, const std::string& site_name) {
  pb::ClusterMap map;
  pb::SiteSettings& settings = *map.mutable_settings();
  settings.set_cluster_id("test");
  settings.set_site_name(site_name);
  settings.set_data_chunk_count(data_chunk_count);
  settings.set_parity_chunk_count(parity_chunk_count);
  settings.set_shard_count(4);
  settings.set_chunk_size_bytes(kMiB);
  settings.set_backlog_limit_bytes(kTiB);
  settings.set_failure_timeout_ns(Duration(500ms).count());
  settings.set_repair_grace_ns(Duration(60s).count());
  settings.set_retention_ns(Duration(std::chrono::days(7)).count());
  for (std::uint32_t server_id = 1; server_id <= server_count; ++server_id) {
    pb::ServerInfo& server = *map.add_servers();
    server.set_format_version(kProgramFormatVersion);
    server.set_server_id(server_id);
    server.set_name(fmt::format("{}-{}", site_name, server_id));
    server.set_address(server.name() + ":7000");
  }
  return map;
}

std::unique_ptr<RpcClient> create_site_rpc_client(Runtime runtime, Credentials credentials, const pb::ClusterMap& map) {
  auto client = RpcClient::create(runtime, {std::move(credentials)});
  for (const pb::ServerInfo& server : map.servers()) {
    client->set_addresses(ServerId{server.server_id()}, {server.address()});
  }
  return client;
}

ServerFixture::ServerFixture(SimulatedWorld& world, SimulatedEtcd& etcd, const pb::ClusterMap& map, ServerId server_id)
    : host_(world.get_host(ClusterView(map).find_server(server_id)->name())),
      server_id_(server_id),
      incarnation_(world.get_random().generate_uint64()),
      view_(map),
      key_ring_(host_.get_clock(), std::string(kTestClusterSecret), map.settings().site_name()),
      coordinator_(etcd, world.get_time(), host_.get_clock(), world.get_random(),
                   [&world, this] { return world.get_network().is_reachable(host_.get_name(), "etcd"); }),
      rpc_client_(create_site_rpc_client(host_.get_runtime(), key_ring_.get_credentials(kServerAccessKey), map)),
      rpc_server_(RpcServer::create(host_.get_runtime(), server_id, key_ring_)) {
  CHECK(rpc_server_->start_listener(view_.find_server(server_id)->address(), {}).is_ok());
}

}  // namespace paldera
