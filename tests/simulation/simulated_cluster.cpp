#include "simulation/simulated_cluster.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "proto/compared_shards.pb.h"
#include "shardlog/shard_record.h"
#include "support/server_fixture.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMaxIoLoopCount = 3;

// The simulated transport only checks that both ends agree on whether to use TLS.
constexpr std::string_view kSimulatedCertificate = "certificate";

std::string get_wan_address(const pb::ServerInfo& server, std::size_t link_index) {
  return fmt::format("{}:{}", server.name(), 7001 + link_index);
}

pb::ClusterMap make_site_map(const SimulatedClusterOptions& options, const std::string& site_name) {
  pb::ClusterMap map =
      make_test_cluster_map(options.server_count, options.data_chunk_count, options.parity_chunk_count, site_name);
  if (options.adjust_settings) options.adjust_settings(*map.mutable_settings());
  return map;
}

std::vector<std::string> create_media(SimulatedHost& host, std::string_view prefix, std::uint32_t count,
                                      std::uint64_t size_bytes) {
  std::vector<std::string> paths;
  for (std::uint32_t index = 0; index < count; ++index) {
    host.get_devices().create_medium(paths.emplace_back(fmt::format("/{}-{}", prefix, index)), size_bytes);
  }
  return paths;
}

Task<Result<pb::SiteStatus>> fetch_status(Runtime runtime, ClientOptions options) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, co_await Client::connect(runtime, std::move(options)));
  CO_ASSIGN_OR_RETURN(const pb::GetStatus::Response response, co_await client->call_site<pb::GetStatus>({}));
  co_return response.status();
}

// As run_server() does.
SimulatedLoop& choose_store_loop(SimulatedHost& host) {
  const IoLoops& io_loops = host.get_runtime().io_loops;
  if (io_loops.get_loop_count() == 0) return host.get_loops().front();
  SimulatedLoop& loop = host.add_loop();
  for (std::size_t index = 0; index < io_loops.get_loop_count(); ++index) {
    loop.get_runtime().io_loops.add_loop(io_loops.get_loop(index));
  }
  loop.get_runtime().io_loops.set_min_work_bytes(kBlockSize);
  return loop;
}

}  // namespace

SimulatedServer::SimulatedServer(SimulatedWorld& world, SimulatedEtcd& etcd, NodeOptions options)
    : world_(world),
      host_(world.get_host(ClusterView(options.configured_map).find_server(options.server_id)->name())),
      store_loop_(choose_store_loop(host_)),
      options_(std::move(options)),
      coordinator_(etcd, world.get_time(), host_.get_clock(), world.get_random(),
                   [this, etcd_host = options_.configured_map.settings().site_name() + "-etcd"] {
                     return world_.get_network().is_reachable(host_.get_name(), etcd_host);
                   }) {}

SimulatedMedium& SimulatedServer::get_flash(std::size_t index) {
  return host_.get_devices().get_medium(options_.chunk_store.flash_paths.at(index));
}

SimulatedMedium& SimulatedServer::get_disk(std::size_t index) {
  return host_.get_devices().get_medium(options_.chunk_store.capacity_paths.at(index));
}

void SimulatedServer::start_process() {
  if (!is_running()) process_.spawn_task(run_process());
}

Task<void> SimulatedServer::run_process() {
  const ScopeExit stop([this] { node_.reset(); });
  NodeEnvironment environment{host_.get_runtime(), host_.get_devices(), host_.get_store(), coordinator_,
                              get_text_audit_log()};
  if (&store_loop_ != &environment.runtime.loop) {
    environment.metadata_loop.emplace(store_loop_, [](const std::function<void()>& function) { function(); });
  }
  Result<std::unique_ptr<Node>> node = co_await Node::start(environment, options_);
  exit_status_ = to_status(node);
  if (node.is_ok()) {
    node_ = *std::move(node);
    exit_status_ = co_await node_->wait_for_fatal_error();
  }
  log_error("{} exited: {}", host_.get_name(), exit_status_.get_error().message);
}

void SimulatedServer::kill_process() {
  process_.cancel_tasks();
  host_.end_process();
  host_.get_store().lose_power();
  set_paused(false);
}

void SimulatedServer::cut_power() {
  kill_process();
  host_.lose_power();
}

SimulatedSite::SimulatedSite(SimulatedWorld& world, const SimulatedClusterOptions& options, pb::ClusterMap map)
    : map_(std::move(map)) {
  for (const pb::ServerInfo& server : map_.servers()) {
    SimulatedHost& host = world.get_host(server.name());
    // A site has servers without I/O loops, with one and with several.
    host.add_io_loops((options.seed + server.server_id()) % (kMaxIoLoopCount + 1));
    host.get_runtime().io_loops.set_min_work_bytes(kBlockSize);
    NodeOptions node_options{
        .server_id = ServerId{server.server_id()},
        .configured_map = map_,
        .cluster_secrets = {{0, std::string(kTestClusterSecret)}},
        .listen_address = server.address(),
        .wan_listen_addresses = {get_wan_address(server, 0), get_wan_address(server, 1)},
        .wan_tls = {.certificate = std::string(kSimulatedCertificate)},
        .redirect_bytes_per_second = options.redirect_bytes_per_second,
        .chunk_store = {
            .flash_paths = create_media(host, "flash", options.flash_device_count, options.flash_size_bytes),
            .capacity_paths = create_media(host, "disk", options.disk_count, options.disk_size_bytes),
            .wrap_disk = make_disk_emulator(options.disk_model),
            .scrub_period = options.scrub_period}};
    servers_.emplace_back(std::make_unique<SimulatedServer>(world, etcd_, std::move(node_options)))->start_process();
  }
}

SimulatedServer& SimulatedSite::get_manager(const pb::SiteStatus& status) {
  const auto server = std::ranges::find(map_.servers(), status.manager_name(), &pb::ServerInfo::name);
  CHECK(server != map_.servers().end());
  return get_server(ServerId{server->server_id()});
}

pb::ShardLogRecord SimulatedSite::get_shard_record(ShardId shard_id) const {
  return *shardlog::parse_record(etcd_.entries.at(shardlog::get_shard_key(shard_id)).value);
}

void SimulatedSite::kill_processes() {
  for (const auto& server : servers_) server->kill_process();
}

void SimulatedSite::cut_power() {
  for (const auto& server : servers_) server->cut_power();
}

ClientOptions SimulatedSite::make_client_options(std::string_view access_key) const {
  ClientOptions options;
  for (const pb::ServerInfo& server : map_.servers()) options.seed_addresses.push_back(server.address());
  options.credentials = derive_credentials(kTestClusterSecret, access_key);
  return options;
}

SimulatedCluster::SimulatedCluster(const SimulatedClusterOptions& options) : world_(options.seed) {
  links_to_north_.fill({.bytes_per_second = options.wan_bytes_per_second});
  links_to_primary_ = links_to_north_;
  std::vector<pb::ClusterMap> maps{make_site_map(options, "primary")};
  if (options.has_north) {
    maps.push_back(make_site_map(options, "north"));
    maps[0].set_role(pb::SITE_ROLE_PRIMARY);
    maps[1].set_role(pb::SITE_ROLE_REPLICA);
    *maps[0].mutable_peer() = make_peer_site(maps[1], links_to_north_, links_to_primary_);
    *maps[1].mutable_peer() = make_peer_site(maps[0], links_to_primary_, links_to_north_);
  }
  for (pb::ClusterMap& map : maps) sites_.push_back(std::make_unique<SimulatedSite>(world_, options, std::move(map)));
  for (const auto& site : sites_) CHECK(wait_until_ready(*site));
  for (const auto& site : sites_) establish_history(*site);
}

pb::PeerSite SimulatedCluster::make_peer_site(const pb::ClusterMap& map, std::array<SimulatedLink, 2>& links_to_site,
                                              std::array<SimulatedLink, 2>& links_from_site) {
  pb::PeerSite peer;
  peer.set_site_name(map.settings().site_name());
  peer.set_ca_certificate(std::string(kSimulatedCertificate));
  for (const pb::ServerInfo& server : map.servers()) {
    pb::PeerServer& peer_server = *peer.add_servers();
    peer_server.set_server_id(server.server_id());
    for (std::size_t link_index = 0; link_index < links_to_site.size(); ++link_index) {
      const std::string address = get_wan_address(server, link_index);
      peer_server.add_addresses(address);
      world_.get_network().route_address(address, links_to_site[link_index], links_from_site[link_index]);
    }
  }
  return peer;
}

void SimulatedCluster::set_link_cut(std::size_t link_index, bool is_cut) {
  links_to_north_.at(link_index).is_cut = is_cut;
  links_to_primary_.at(link_index).is_cut = is_cut;
}

void SimulatedCluster::set_wan_cut(bool is_cut) {
  set_link_cut(0, is_cut);
  set_link_cut(1, is_cut);
}

std::unique_ptr<Client> SimulatedCluster::connect_client(SimulatedSite& site, const std::string& host_name) {
  SimulatedHost& host = world_.get_host(host_name);
  host.add_io_loops_on_demand(kMaxIoLoopCount, kMiB);
  return *world_.run_task(Client::connect(host.get_runtime(), site.make_client_options()));
}

Result<pb::SiteStatus> SimulatedCluster::get_status(SimulatedSite& site) {
  return world_.run_task(fetch_status(world_.get_host("operator").get_runtime(), site.make_client_options()));
}

bool SimulatedCluster::wait_for_status(SimulatedSite& site, const std::function<bool(const pb::SiteStatus&)>& predicate,
                                       Duration timeout) {
  for (const Deadline deadline = world_.get_clock().get_deadline(timeout); world_.get_clock().get_time() < deadline;) {
    const Result<pb::SiteStatus> status = get_status(site);
    if (status.is_ok() && predicate(*status)) return true;
    world_.run_for(250ms);
  }
  return false;
}

bool SimulatedCluster::wait_until_ready(SimulatedSite& site) {
  return wait_for_status(site, [](const pb::SiteStatus& status) {
    return status.servers_up() == status.servers_total() && status.shards_available() == status.shards_total();
  });
}

void SimulatedCluster::establish_history(SimulatedSite& site) {
  if (sites_.size() == 1) return;
  const bool is_wan_cut = std::ranges::all_of(links_to_north_, &SimulatedLink::is_cut);
  const auto is_known = [](const pb::SiteStatus& status) { return !status.has_history_wait_seconds(); };
  if (!is_wan_cut && wait_for_status(site, is_known, 20s)) return;
  const std::unique_ptr<Client> client = connect_client(site, "operator");
  if (is_primary_site(client->get_view().get_map().role()))
    CHECK(world_.run_task(client->call_site<pb::ConfirmHistory>({})).is_ok());
}

}  // namespace paldera
