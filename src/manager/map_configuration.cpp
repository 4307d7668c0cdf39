#include "manager/map_configuration.h"

#include <algorithm>

#include "base/buffer.h"
#include "base/checksum.h"
#include "manager/site_roles.h"
#include "topology/beamline_depths.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

template <typename Value>
Status check_setting(std::string_view name, const Value& stored, const Value& configured) {
  if (stored == configured) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the configuration has {}={}, but the site was created with {}; this setting cannot change", name,
                    configured, stored);
}

}  // namespace

pb::ClusterMap extract_shared_configuration(const pb::ClusterMap& configured_map) {
  pb::ClusterMap configuration;
  *configuration.mutable_settings() = configured_map.settings();
  *configuration.mutable_peer() = configured_map.peer();
  configuration.set_role(configured_map.role());
  configuration.set_configuration_digest(compute_checksum(as_byte_span(configuration.SerializeAsString())));
  return configuration;
}

pb::ClusterMap make_initial_map(const pb::ClusterMap& configured_map) {
  pb::ClusterMap map = configured_map;
  map.set_configuration_digest(extract_shared_configuration(configured_map).configuration_digest());
  for (pb::ServerInfo& server : *map.mutable_servers()) server.set_state(pb::SERVER_STATE_RECONCILING);
  return map;
}

Status check_fixed_settings(const pb::ClusterMap& map, const pb::SiteSettings& configured) {
  const pb::SiteSettings& stored = map.settings();
  RETURN_IF_ERROR(check_setting("cluster_id", stored.cluster_id(), configured.cluster_id()));
  RETURN_IF_ERROR(check_setting("site_name", stored.site_name(), configured.site_name()));
  RETURN_IF_ERROR(check_setting("data_chunk_count", stored.data_chunk_count(), configured.data_chunk_count()));
  RETURN_IF_ERROR(check_setting("parity_chunk_count", stored.parity_chunk_count(), configured.parity_chunk_count()));
  RETURN_IF_ERROR(check_setting("shard_count", stored.shard_count(), configured.shard_count()));
  RETURN_IF_ERROR(check_setting("chunk_size", stored.chunk_size_bytes(), configured.chunk_size_bytes()));
  // A site that is or may have been a replica has depths from its peer, which its configuration need not repeat.
  if (map.role() == pb::SITE_ROLE_REPLICA || map.role() == pb::SITE_ROLE_PROMOTED || map.has_lost_primary() ||
      map.role_state().epoch() != 0)
    return {};
  for (const pb::BeamlineSettings& beamline : configured.beamlines()) {
    if (const pb::BeamlineSettings* existing = find_beamline_settings(stored, beamline.name())) {
      const std::size_t depth =
          existing->pending_dataset_depth() != 0 ? existing->pending_dataset_depth() : get_effective_depth(*existing);
      RETURN_IF_ERROR(check_setting(fmt::format("beamline {} dataset_depth", beamline.name()), depth,
                                    get_effective_depth(beamline)));
    }
  }
  return {};
}

Status apply_server_configuration(pb::ClusterMap& map, const pb::ClusterMap& configured_map, ServerId server_id) {
  RETURN_IF_ERROR(check_fixed_settings(map, configured_map.settings()));
  RETURN_IF_ERROR(check_configured_role(map, configured_map.role()));
  RETURN_IF_ERROR(check_not_removed(map, server_id));
  const auto configured =
      std::ranges::find(configured_map.servers(), to_integer(server_id), &pb::ServerInfo::server_id);
  CHECK(configured != configured_map.servers().end());
  pb::ServerInfo* server = find_mutable_server(map, server_id);
  if (server == nullptr) {
    const std::uint32_t format_version = get_site_format_version(map);
    server = map.add_servers();
    server->set_format_version(format_version);
    server->set_server_id(to_integer(server_id));
    server->set_state(pb::SERVER_STATE_RECONCILING);
  }
  server->set_name(configured->name());
  server->set_address(configured->address());
  server->set_s3_endpoint(configured->s3_endpoint());

  apply_configured_role(map, configured_map);
  return {};
}

void apply_shared_configuration(pb::ClusterMap& map, const pb::ClusterMap& configuration) {
  pb::SiteSettings settings = configuration.settings();
  for (pb::BeamlineSettings& beamline : *settings.mutable_beamlines()) {
    if (get_effective_depth(beamline) == kDefaultDatasetDepth) continue;
    beamline.set_pending_dataset_depth(beamline.dataset_depth());
    beamline.clear_dataset_depth();
  }
  for (const pb::BeamlineSettings& existing : map.settings().beamlines()) {
    pb::BeamlineSettings& beamline = ensure_beamline(settings, existing.name());
    beamline.set_dataset_depth(existing.dataset_depth());
    beamline.set_pending_dataset_depth(existing.pending_dataset_depth());
  }
  *map.mutable_settings() = std::move(settings);
  const bool has_current_role = configuration.role() == get_configurable_role(map.role());
  if (has_current_role && map.has_role_state()) map.mutable_role_state()->clear_outdated_configured_role();
  // After a promotion, a configuration with another role names either the lost peer or a future one.
  const bool is_promoted = map.has_lost_primary() || map.role() == pb::SITE_ROLE_PROMOTED;
  const bool names_lost_peer = map.role() == pb::SITE_ROLE_PROMOTED && configuration.role() == pb::SITE_ROLE_REPLICA &&
                               configuration.peer().site_name() == map.peer().site_name();
  if (configuration.role() == map.role() || names_lost_peer ||
      (!is_promoted && map.has_peer() && configuration.has_peer() &&
       configuration.role() != pb::SITE_ROLE_STANDALONE)) {
    *map.mutable_peer() = configuration.peer();
  }
  map.set_configuration_digest(configuration.configuration_digest());
}

Status check_not_removed(const pb::ClusterMap& map, ServerId server_id) {
  const auto found = std::ranges::find(map.removed_servers(), to_integer(server_id), &pb::RemovedServer::server_id);
  if (found == map.removed_servers().end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "server {} with id={} was removed from the site; delete it from the configuration, or give it a "
                    "new id, blank devices and an empty state_directory",
                    found->name(), server_id);
}

void erase_removed_servers(pb::ClusterMap& map) {
  const auto is_removed = [&](const pb::ServerInfo& server) {
    return std::ranges::count(map.removed_servers(), server.server_id(), &pb::RemovedServer::server_id) > 0;
  };
  auto& servers = *map.mutable_servers();
  servers.erase(std::remove_if(servers.begin(), servers.end(), is_removed), servers.end());
}

pb::ServerInfo* find_mutable_server(pb::ClusterMap& map, ServerId server_id) {
  const auto found = std::ranges::find(*map.mutable_servers(), to_integer(server_id), &pb::ServerInfo::server_id);
  return found == map.mutable_servers()->end() ? nullptr : &*found;
}

}  // namespace paldera
