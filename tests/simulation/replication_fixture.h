#pragma once

#include "proto/compared_shards.pb.h"
#include "proto/replication.pb.h"
#include "replication/dataset_positions.h"
#include "simulation/simulated_cluster.h"
#include "simulation/site_rollback.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {

// Two simulated sites with a client at each.
class ReplicationFixture : public testing::Test {
 protected:
  explicit ReplicationFixture(SimulatedClusterOptions options = {}) : cluster_(add_north(std::move(options))) {}

  template <typename T>
  T run_task(Task<T> task) {
    return world_.run_task(std::move(task));
  }
  Deadline get_deadline() { return world_.get_clock().get_deadline(2min); }

  pb::Entry put_file(const std::string& path, std::uint64_t size, Client* client = nullptr) {
    const Buffer bytes = Buffer::copy_from(world_.get_random().generate_bytes(size));
    checksums_[path] = compute_checksum(bytes);
    return require_value(run_task((client != nullptr ? *client : *primary_).put_file(path, bytes)));
  }

  // Reads the file without a redirect and compares it with what put_file() stored.
  Status check_file(Client& client, const std::string& path) {
    ASSIGN_OR_RETURN(const auto reader, run_task(client.open_file(path, RedirectPolicy::kRefuse)));
    ASSIGN_OR_RETURN(const BufferList buffers, run_task(reader->read_range(0, reader->get_entry().size())));
    EXPECT_EQ(compute_checksum(concatenate_buffers(buffers)), checksums_.at(path));
    return {};
  }

  void wait_until_remote_safe(const std::string& path) {
    ASSERT_TRUE(is_ok(run_task(primary_->wait_until_remote_safe(path, get_deadline()))));
  }

  std::unique_ptr<Client> connect_as_server(SimulatedSite& site) {
    const ClientOptions options = site.make_client_options(kServerAccessKey);
    return require_value(run_task(Client::connect(world_.get_host("client").get_runtime(), options)));
  }

  // Removes every data chunk of the site, and waits until the shards know.
  void destroy_stored_data(SimulatedSite& site) {
    ASSERT_TRUE(cluster_.wait_for_status(site, [](const auto& status) { return status.undrained_bytes() == 0; }));
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      ChunkStore& store = site.get_server(index).get_node()->get_chunk_store();
      for (const LocalChunk& chunk : store.list_chunks({}, SIZE_MAX)) {
        if (!is_log_segment(chunk.chunk_id.segment_id))
          ASSERT_TRUE(is_ok(run_task(store.delete_chunk(chunk.chunk_id))));
      }
    }
    restart_site(site, site.get_configured_map().role(), false);
    ASSERT_TRUE(cluster_.wait_for_status(site, [](const auto& status) {
      return status.servers_reconciling() == 0 && status.degraded_segment_count() > 0;
    }));
  }

  void restart_site(SimulatedSite& site, pb::SiteRole configured_role, bool erases_everything) {
    site.kill_processes();
    world_.run_for(1s);
    if (erases_everything) site.get_etcd() = {};
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      SimulatedServer& server = site.get_server(index);
      server.get_options().configured_map.set_role(configured_role);
      if (erases_everything) {
        server.get_host().get_store().replace_contents({});
        const ChunkStoreOptions& options = server.get_options().chunk_store;
        for (std::size_t flash = 0; flash < options.flash_paths.size(); ++flash)
          server.get_flash(flash).contents.clear();
        for (std::size_t disk = 0; disk < options.capacity_paths.size(); ++disk) server.get_disk(disk).contents.clear();
      }
      server.start_process();
    }
    ASSERT_TRUE(cluster_.wait_until_ready(site));
    cluster_.establish_history(site);
    if (erases_everything || configured_role != site.get_configured_map().role()) {
      (&site == &cluster_.get_primary() ? primary_ : north_) = cluster_.connect_client(site);
    }
  }

  // As the command line does before a promotion.
  void wait_for_earlier_lease(Client& client) {
    const auto lease = require_value(run_task(client.call_site<pb::GetEarlierLease>({})));
    world_.run_for(Duration(lease.remaining_ns()));
  }

  // Returns a function that stops the site, puts its devices, stores and etcd back as they are now, and starts it.
  // With `establishes_history`, the operator takes the older copy for the current one.
  std::function<void()> take_snapshot(SimulatedSite& site, bool establishes_history = true) {
    const std::function<void()> roll_back_site = snapshot_site(world_, site);
    EXPECT_TRUE(cluster_.wait_until_ready(site));
    cluster_.establish_history(site);
    return [this, &site, roll_back_site, establishes_history] {
      roll_back_site();
      ASSERT_TRUE(cluster_.wait_until_ready(site));
      if (establishes_history) cluster_.establish_history(site);
      (&site == &cluster_.get_primary() ? primary_ : north_) = cluster_.connect_client(site);
    };
  }

  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.get_world();
  std::unique_ptr<Client> primary_ = cluster_.connect_client(cluster_.get_primary());
  std::unique_ptr<Client> north_ = cluster_.connect_client(cluster_.get_north());

 private:
  static SimulatedClusterOptions add_north(SimulatedClusterOptions options) {
    options.has_north = true;
    return options;
  }

  std::map<std::string, Checksum> checksums_;
};

}  // namespace paldera
