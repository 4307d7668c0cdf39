#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "io/emulated_disk.h"
#include "proto/admin.pb.h"
#include "proto/shardlog.pb.h"
#include "server/node.h"
#include "support/simulated_world.h"

namespace paldera {

struct SimulatedClusterOptions {
  std::uint64_t seed = 1;
  bool has_north = false;
  std::uint32_t server_count = 8;  // At each site.
  std::uint32_t data_chunk_count = 3;
  std::uint32_t parity_chunk_count = 3;
  std::uint32_t flash_device_count = 2;
  std::uint32_t disk_count = 2;
  std::uint64_t flash_size_bytes = 64 * kMiB;
  std::uint64_t disk_size_bytes = 256 * kMiB;
  DiskModel disk_model;
  Duration scrub_period = std::chrono::days(14);
  std::uint64_t wan_bytes_per_second = 0;  // Of each link and direction; 0: unlimited.
  std::uint64_t redirect_bytes_per_second = 0;
  // Changes the settings of make_test_cluster_map() at both sites.
  std::function<void(pb::SiteSettings&)> adjust_settings;
};

// One server: its machine, and the process that may be running on it.
class SimulatedServer {
 public:
  SimulatedServer(SimulatedWorld& world, SimulatedEtcd& etcd, NodeOptions options);

  ServerId get_id() const { return options_.server_id; }
  SimulatedHost& get_host() { return host_; }
  // The loop that owns the store: the first of the host, unless the host has I/O loops.
  SimulatedLoop& get_store_loop() { return store_loop_; }
  NodeOptions& get_options() { return options_; }
  SimulatedMedium& get_flash(std::size_t index);
  SimulatedMedium& get_disk(std::size_t index);
  // Null while the process is stopped or starting.
  Node* get_node() { return node_.get(); }
  bool is_running() const { return process_.get_task_count() > 0; }
  // Why the process last ended by itself, if it did.
  const Status& get_exit_status() const { return exit_status_; }

  // Has no effect if the process is running.
  void start_process();
  // As kill -9: unsynced device writes survive, unflushed store changes may not.
  void kill_process();
  void cut_power();
  void set_paused(bool is_paused) { host_.get_clock().set_paused(is_paused); }

 private:
  Task<void> run_process();

  SimulatedWorld& world_;
  SimulatedHost& host_;
  SimulatedLoop& store_loop_;
  NodeOptions options_;
  SimulatedCoordinator coordinator_;
  Status exit_status_;
  std::unique_ptr<Node> node_;
  TaskGroup process_;
};

class SimulatedSite {
 public:
  SimulatedSite(SimulatedWorld& world, const SimulatedClusterOptions& options, pb::ClusterMap map);

  const std::string& get_name() const { return map_.settings().site_name(); }
  const pb::ClusterMap& get_configured_map() const { return map_; }
  SimulatedEtcd& get_etcd() { return etcd_; }
  // Block a host's traffic to this name to cut it off from etcd.
  std::string get_etcd_host_name() const { return get_name() + "-etcd"; }
  std::size_t get_server_count() const { return servers_.size(); }
  // Index 0 has ServerId 1.
  SimulatedServer& get_server(std::size_t index) { return *servers_.at(index); }
  SimulatedServer& get_server(ServerId server_id) { return get_server(to_integer(server_id) - 1); }

  // `status` must be of this site.
  SimulatedServer& get_manager(const pb::SiteStatus& status);
  // As stored in etcd.
  pb::ShardLogRecord get_shard_record(ShardId shard_id) const;
  // For a built-in key, or one that was created under the first secret.
  ClientOptions make_client_options(std::string_view access_key = kAdminAccessKey) const;

  void kill_processes();
  void cut_power();

 private:
  pb::ClusterMap map_;
  SimulatedEtcd etcd_;
  std::vector<std::unique_ptr<SimulatedServer>> servers_;
};

// The real services of one or two sites in a simulated world. Destroy clients before it.
class SimulatedCluster {
 public:
  // Returns when every server is up and every shard has a leader.
  explicit SimulatedCluster(const SimulatedClusterOptions& options = {});

  SimulatedWorld& get_world() { return world_; }
  SimulatedSite& get_primary() { return *sites_.at(0); }
  SimulatedSite& get_north() { return *sites_.at(1); }
  const std::vector<std::unique_ptr<SimulatedSite>>& get_sites() const { return sites_; }

  // The direction of link 0 or 1 that carries data to North.
  SimulatedLink& get_link_to_north(std::size_t link_index) { return links_to_north_.at(link_index); }
  SimulatedLink& get_link_to_primary(std::size_t link_index) { return links_to_primary_.at(link_index); }
  void set_link_cut(std::size_t link_index, bool is_cut);
  void set_wan_cut(bool is_cut);

  // The following run the world, so tasks must not call them.
  std::unique_ptr<Client> connect_client(SimulatedSite& site, const std::string& host_name = "client");
  Result<pb::SiteStatus> get_status(SimulatedSite& site);
  // Returns false if `predicate` does not hold for any status within `timeout`.
  bool wait_for_status(SimulatedSite& site, const std::function<bool(const pb::SiteStatus&)>& predicate,
                       Duration timeout = 10min);
  bool wait_until_ready(SimulatedSite& site);
  // The runbook for a ready site after a restart of all its servers. Waits for the comparison unless the WAN is cut,
  // and confirms the history of a primary that has none.
  void establish_history(SimulatedSite& site);

 private:
  pb::PeerSite make_peer_site(const pb::ClusterMap& map, std::array<SimulatedLink, 2>& links_to_site,
                              std::array<SimulatedLink, 2>& links_from_site);

  std::array<SimulatedLink, 2> links_to_north_;
  std::array<SimulatedLink, 2> links_to_primary_;
  SimulatedWorld world_;
  std::vector<std::unique_ptr<SimulatedSite>> sites_;
};

}  // namespace paldera
