#pragma once

#include "devcluster/cluster_directory.h"
#include "io/etcd_coordinator.h"
#include "server/etcd_supervisor.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/temporary_directory.h"

namespace paldera {

inline constexpr std::size_t kEtcdMemberCount = 5;  // For the code 3+3, on 6 servers.

inline EtcdClientOptions make_etcd_client_options(const SiteConfig& site, Duration suspicion_delay) {
  EtcdClientOptions options{.tls = require_value(load_site_secrets(site.security)).cluster_tls,
                            .suspicion_delay = suspicion_delay};
  for (const ServerConfig& server : site.servers) options.addresses.push_back(server.etcd_client_address);
  return options;
}

// The parts of a server that supervise etcd. Destroying it is a crash of the server.
struct EtcdHost {
  EtcdHost(EventLoop& loop, const SiteConfig& site, const ServerConfig& server)
      : view(make_configured_map(site, "")),
        key_ring(loop.get_runtime().clock, "secret", "primary"),
        rpc_client(RpcClient::create(loop.get_runtime(), {key_ring.get_credentials(kServerAccessKey)})),
        rpc_server(RpcServer::create(loop.get_runtime(), server.id, key_ring)),
        member(require_value(EtcdMember::open(loop, site, server))),
        client(require_value(EtcdClient::create(loop, make_etcd_client_options(site, 100ms)))),
        coordinator(*client, loop.get_runtime()),
        supervisor(loop.get_runtime().clock, view, *rpc_server, *rpc_client, coordinator, *client, *member, site,
                   server) {
    for (const ServerConfig& other : site.servers) rpc_client->set_addresses(other.id, {other.address});
    EXPECT_TRUE(is_ok(rpc_server->start_listener(server.address, {})));
    // The chunk store would format the device now.
    EXPECT_TRUE(is_ok(replace_host_file(server.flash_devices[0], "formatted", FileAccess::kOwnerOnly)));
  }
  ~EtcdHost() { rpc_server->stop_serving(); }

  ClusterView view;
  KeyRing key_ring;
  std::unique_ptr<RpcClient> rpc_client;
  std::unique_ptr<RpcServer> rpc_server;
  std::unique_ptr<EtcdMember> member;
  std::unique_ptr<EtcdClient> client;
  EtcdCoordinator coordinator;
  EtcdSupervisor supervisor;
};

// Six servers with real etcd processes, in a temporary cluster directory.
class EtcdSite {
 public:
  explicit EtcdSite(Duration replacement_delay = 1h) {
    prepare_daemon_process();
    EXPECT_TRUE(is_ok(create_cluster_directory(directory_.get_path(), layout_)));
    site_ = require_value(open_cluster_directory(directory_.get_path())).sites[0];
    site_.etcd_replacement_delay = replacement_delay;
    client_ = require_value(EtcdClient::create(*loop_, make_etcd_client_options(site_, 100ms)));
    coordinator_.emplace(*client_, loop_->get_runtime());
    hosts_.resize(site_.servers.size());
    start_all_hosts();
    wait_for_full_membership();
  }

  EventLoop& get_loop() { return *loop_; }
  Clock& get_clock() { return loop_->get_runtime().clock; }
  Deadline get_deadline() { return get_clock().get_deadline(kRealTimeTestTimeout); }
  const SiteConfig& get_config() const { return site_; }
  SiteConfig& get_mutable_config() { return site_; }
  EtcdClient& get_client() { return *client_; }
  Coordinator& get_coordinator() { return *coordinator_; }
  EtcdMember& get_member(std::size_t index) { return *hosts_[index]->member; }
  std::filesystem::path get_state_directory(std::size_t index) const { return site_.servers[index].state_directory; }

  void start_host(std::size_t index) {
    hosts_[index] = std::make_unique<EtcdHost>(*loop_, site_, site_.servers[index]);
  }
  void crash_host(std::size_t index) { hosts_[index].reset(); }
  void start_all_hosts() {
    for (std::size_t index = 0; index < hosts_.size(); ++index) start_host(index);
  }
  void crash_all_hosts() { std::ranges::fill(hosts_, nullptr); }
  void run_for(Duration duration) { loop_->run_task(get_clock().sleep_for(duration)); }

  // Waits until every voter serves, and `predicate` holds for their member ids by server index.
  using MemberIds = std::map<std::size_t, std::string>;
  MemberIds wait_for_full_membership(const std::function<bool(MemberIds&)>& predicate = [](MemberIds&) {
    return true;
  }) {
    for (const Deadline deadline = get_clock().get_deadline(kRealTimeTestTimeout); get_clock().get_time() < deadline;) {
      MemberIds member_ids = loop_->run_task(list_serving_voters());
      if (member_ids.size() == kEtcdMemberCount && predicate(member_ids)) return member_ids;
      run_for(20ms);
    }
    ADD_FAILURE() << "etcd did not reach the expected membership";
    return {};
  }

  void write_value(const std::string& key, const std::string& value) {
    EXPECT_TRUE(is_ok(loop_->run_task(coordinator_->compare_and_swap(key, 0, value, get_deadline()))));
  }
  std::string read_value(const std::string& key) {
    return require_value(loop_->run_task(coordinator_->get_entry(key, get_deadline()))).value;
  }
  std::size_t find_leader_index() {
    const Deadline deadline = get_deadline();
    for (std::size_t index = 0;; index = (index + 1) % kEtcdMemberCount) {
      CHECK(get_clock().get_time() < deadline);
      const auto status = require_value(loop_->run_task(client_->call_member(
          site_.servers[index].etcd_client_address, "/v3/maintenance/status", nlohmann::json::object(), deadline)));
      if (get_json_string(status, "leader") == get_json_string(status["header"], "member_id")) return index;
    }
  }

 private:
  Task<MemberIds> list_serving_voters() {
    MemberIds member_ids;
    const auto list =
        co_await EtcdMembership(get_clock(), *client_, *coordinator_, site_, site_.servers[0]).fetch_members();
    if (!list.is_ok()) co_return member_ids;
    for (const EtcdMemberRecord& record : list->members) {
      if (!record.server) co_return MemberIds();
      EtcdMembership membership(get_clock(), *client_, *coordinator_, site_, *record.server);
      if (!(co_await membership.probe_own_member()).is_ok()) co_return MemberIds();
      member_ids[to_integer(record.get_server_id()) - 1] = record.member_id;
    }
    co_return member_ids;
  }

  TemporaryDirectory directory_;
  ClusterLayout layout_ =
      require_value(plan_cluster_layout({.site_count = 1, .server_count = 6, .erasure_code = "3+3"}));
  SiteConfig site_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<EtcdClient> client_;
  std::optional<EtcdCoordinator> coordinator_;
  std::vector<std::unique_ptr<EtcdHost>> hosts_;
};

}  // namespace paldera
