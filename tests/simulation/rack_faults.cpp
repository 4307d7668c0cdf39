#include "simulation/rack_faults.h"

#include <algorithm>

#include "shardlog/shard_record.h"

namespace paldera {

std::vector<SimulatedServer*> list_rack_servers(SimulatedSite& site, ServerId server_id) {
  const pb::SiteSettings& settings = site.get_server(server_id).get_options().configured_map.settings();
  for (const auto* groups : {&settings.racks(), &settings.hosts()}) {
    for (const pb::ServerGroup& group : *groups) {
      if (std::ranges::count(group.server_ids(), to_integer(server_id)) == 0) continue;
      std::vector<SimulatedServer*> servers;
      for (const std::uint32_t id : group.server_ids()) servers.push_back(&site.get_server(ServerId{id}));
      return servers;
    }
  }
  return {&site.get_server(server_id)};
}

void destroy_rack(SimulatedWorld& world, SimulatedSite& site, ServerId server_id) {
  for (SimulatedServer* server : list_rack_servers(site, server_id)) {
    world.get_network().set_isolated(server->get_host().get_name(), true);
    server->cut_power();
  }
}

Status check_rack_limit(SimulatedSite& site, const std::vector<ServerId>& server_ids, std::size_t max_count) {
  std::map<ServerId, std::size_t> counts;
  for (const ServerId server_id : server_ids) {
    if (++counts[list_rack_servers(site, server_id).front()->get_id()] <= max_count) continue;
    return make_error(ErrorCode::kInternal, "more than {} of the servers {} share a rack", max_count,
                      fmt::join(server_ids, ", "));
  }
  return {};
}

Status check_shards_are_spread(SimulatedSite& site) {
  for (std::uint32_t shard = 0; shard < site.get_configured_map().settings().shard_count(); ++shard) {
    const pb::ShardLogRecord record = site.get_shard_record(ShardId{shard});
    std::vector<ServerId> log_servers;
    for (const pb::LogChunk& chunk : record.chain().rbegin()->chunks())
      log_servers.push_back(ServerId{chunk.server_id()});
    for (const auto& [name, server_ids] :
         {std::pair("replicas", shardlog::get_replicas(record)), std::pair("log", log_servers)}) {
      const Status status = check_rack_limit(site, server_ids, 1);
      if (!status.is_ok()) return add_context(status.get_error(), fmt::format("the {} of shard {}", name, shard));
    }
  }
  return {};
}

}  // namespace paldera
