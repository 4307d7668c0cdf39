#include "simulation/site_rollback.h"

#include <vector>

#include "replication/reconciliation_client.h"

namespace paldera {
namespace {

void change_stopped_site(SimulatedWorld& world, SimulatedSite& site, const std::function<void()>& change) {
  site.kill_processes();
  world.run_for(1s);
  change();
  for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).start_process();
}

}  // namespace

std::function<void()> snapshot_site(SimulatedWorld& world, SimulatedSite& site) {
  std::vector<std::function<void()>> restorations;
  const auto save_medium = [&](SimulatedMedium& medium) {
    restorations.emplace_back([&medium, contents = medium.contents] { medium.contents = contents; });
  };
  change_stopped_site(world, site, [&] {
    restorations.emplace_back([&site, etcd = site.get_etcd()] { site.get_etcd() = etcd; });
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      SimulatedServer& server = site.get_server(index);
      SimulatedStore& store = server.get_host().get_store();
      restorations.emplace_back([&store, contents = store.get_contents()] { store.replace_contents(contents); });
      const ChunkStoreOptions& options = server.get_options().chunk_store;
      for (std::size_t flash = 0; flash < options.flash_paths.size(); ++flash) save_medium(server.get_flash(flash));
      for (std::size_t disk = 0; disk < options.capacity_paths.size(); ++disk) save_medium(server.get_disk(disk));
    }
  });
  return [&world, &site, restorations] {
    change_stopped_site(world, site, [&] {
      for (const std::function<void()>& restore : restorations) restore();
    });
  };
}

Task<Status> reconcile_site(Client& north_client) {
  CO_ASSIGN_OR_RETURN(const auto paths, co_await plan_reconciliation(north_client, "/"));
  for (const std::string& path : paths)
    CO_RETURN_IF_ERROR(co_await run_reconciliation(north_client, path, [](const auto&) {}));
  co_return Status{};
}

}  // namespace paldera
