#include <gtest/gtest.h>

#include <cstdlib>

#include "shardlog/site_fixture_test.h"

namespace paldera::shardlog {
namespace {

// Any server may crash, pause or be cut off. Only m-1 servers lose durable data, which is what the protocol tolerates.
class FaultInjector {
 public:
  explicit FaultInjector(SiteFixture& site) : site_(site), random_(site.options.seed) {
    for (std::uint32_t count = 1; count < site.options.parity_chunk_count; ++count) {
      unreliable_servers_.push_back(choose_server());
    }
  }

  void inject_fault() {
    const int server = choose_server();
    switch (random_.generate_below(12)) {
      case 0:
        return site_.crash_server(server, random_.generate_below(2) == 0);
      case 1:
        return restart_server(server);
      case 2:
        return site_.set_paused(server, site_.is_running(server));
      case 3:
        return site_.world.get_network().set_isolated(site_.get_host(server).get_name(), true);
      case 4:
        return cut_random_links();
      case 5:
        return site_.world.get_network().reset_connections(site_.get_host(server).get_name());
      case 6:
        site_.etcd.timeout_probability = random_.generate_fraction();
        return;
      case 7:
        return random_.generate_below(4) == 0 ? restart_site() : site_.heal_site();
      case 8:
        return site_.heal_site();
      default:
        return damage_server(unreliable_servers_[random_.generate_below(unreliable_servers_.size())]);
    }
  }

 private:
  struct Backup {
    SimulatedMedium::Contents flash;
    SimulatedStore::Contents store;
  };

  int choose_server() { return 1 + static_cast<int>(random_.generate_below(site_.options.server_count)); }

  void restart_server(int server) {
    site_.crash_server(server, true);
    site_.start_server(server);
  }

  void restart_site() {
    for (int server = 1; server <= static_cast<int>(site_.options.server_count); ++server) {
      site_.crash_server(server, true);
    }
    site_.start_all_servers();
  }

  void cut_random_links() {
    for (std::uint64_t count = 1 + random_.generate_below(8); count > 0; --count) {
      const int source = choose_server();
      const auto destination = static_cast<int>(random_.generate_below(site_.options.server_count + 1));
      if (source != destination) site_.set_blocked(source, destination);
    }
  }

  void damage_server(int server) {
    switch (random_.generate_below(6)) {
      case 0:
        site_.get_flash(server).is_dead = true;
        return;
      case 1:
        return site_.get_host(server).get_store().fail_store();
      case 2:
        site_.get_flash(server).flip_random_bit(random_);
        return;
      default:
        return roll_back_server(server);
    }
  }

  // The first call for a server takes the backup that the next one restores.
  void roll_back_server(int server) {
    SimulatedStore& store = site_.get_host(server).get_store();
    const auto backup = backups_.extract(server);
    if (!backup) {
      backups_[server] = {site_.get_flash(server).contents, store.get_contents()};
      return;
    }
    site_.crash_server(server, true);
    if (random_.generate_below(4) > 0) site_.get_flash(server).contents = backup.mapped().flash;
    if (random_.generate_below(4) > 0) store.replace_contents(backup.mapped().store);
    site_.start_server(server);
  }

  SiteFixture& site_;
  SeededRandom random_;
  std::vector<int> unreliable_servers_;
  std::map<int, Backup> backups_;
};

std::uint64_t get_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// With a slow etcd, faults also hit the overlaps of log segments.
void run_seeds(bool has_slow_etcd) {
  const std::uint64_t first_seed = get_environment_number("SHARDLOG_FIRST_SEED", 0);
  const std::uint64_t end_seed = first_seed + get_environment_number("SHARDLOG_SEED_COUNT", has_slow_etcd ? 8 : 20);
  for (std::uint64_t seed = first_seed; seed < end_seed; ++seed) {
    const auto parity_chunk_count = static_cast<std::uint32_t>(3 + seed % 2);
    SiteFixture site({.seed = seed,
                      .server_count = 2 * parity_chunk_count + 2,
                      .parity_chunk_count = parity_chunk_count,
                      .shard_count = 3,
                      .flash_bytes = 8 * kMiB,
                      .repair_grace = 3s});
    site.start_all_servers();
    site.start_load(2, 20ms, has_slow_etcd ? 12'000 : (seed % 3 == 0 ? 3000 : 0));
    FaultInjector injector(site);
    for (int count = 0; count < 40; ++count) {
      // Gaps from 1 ms, which hit a takeover in progress, to 2 s.
      site.world.run_for(1ms * (1 << site.world.get_random().generate_below(12)));
      injector.inject_fault();
      if (has_slow_etcd) site.etcd.latency = 1ms * site.world.get_random().generate_below(400);
    }
    site.etcd.latency = {};
    site.heal_site();
    EXPECT_EQ(site.verify_site(), "") << "seed " << seed;
  }
}

TEST(RandomFaultsTest, LosesNothingAndConverges) { run_seeds(false); }

TEST(RandomFaultsTest, LosesNothingAndConvergesWithSlowEtcd) { run_seeds(true); }

}  // namespace
}  // namespace paldera::shardlog
