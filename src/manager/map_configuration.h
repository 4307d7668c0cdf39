#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/result.h"
#include "proto/topology.pb.h"

// How the configuration of the servers becomes the stored cluster map.
namespace paldera {

// The part of a configured map that all servers should agree on: everything but the servers, with its digest.
pb::ClusterMap extract_shared_configuration(const pb::ClusterMap& configured_map);

// The first stored map of a site.
pb::ClusterMap make_initial_map(const pb::ClusterMap& configured_map);

// kInvalidArgument, naming the setting, if `configured` contradicts a setting that is fixed for the life of the site.
Status check_fixed_settings(const pb::ClusterMap& map, const pb::SiteSettings& configured);

// Applies what one starting server decides alone, because it cannot flap: its own entry, and the irreversible change of
// a standalone or promoted site into a primary.
Status apply_server_configuration(pb::ClusterMap& map, const pb::ClusterMap& configured_map, ServerId server_id);

// Takes the changeable settings and the peer from a result of extract_shared_configuration(). Beamlines that the map
// lists keep their dataset_depth, and the depth of a new one is pending unless it is the default.
void apply_shared_configuration(pb::ClusterMap& map, const pb::ClusterMap& configuration);

// kInvalidArgument if an operator has removed the server from the site.
Status check_not_removed(const pb::ClusterMap& map, ServerId server_id);
// Drops the entries of the servers that the map lists as removed.
void erase_removed_servers(pb::ClusterMap& map);

// Null if the map has no such server.
pb::ServerInfo* find_mutable_server(pb::ClusterMap& map, ServerId server_id);

}  // namespace paldera
