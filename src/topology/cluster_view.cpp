#include "topology/cluster_view.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

std::uint64_t compute_refusal_digest(const pb::ProposalState& state) {
  Checksum digest = 0;
  for (const pb::ProposalRefusal& refusal : state.refusals()) {
    digest = compute_checksum(as_byte_span(refusal.SerializeAsString()), digest);
  }
  return digest;
}

}  // namespace

ClusterView::ClusterView(pb::ClusterMap map) : map_(std::move(map)) { index_servers(); }

const pb::ServerInfo* ClusterView::find_server(ServerId server_id) const {
  const auto found = server_indexes_.find(server_id);
  return found == server_indexes_.end() ? nullptr : &map_.servers(found->second);
}

bool ClusterView::is_server_down(ServerId server_id) const {
  const pb::ServerInfo* server = find_server(server_id);
  return server == nullptr || server->state() == pb::SERVER_STATE_DOWN;
}

bool ClusterView::is_server_active(ServerId server_id) const {
  const pb::ServerInfo* server = find_server(server_id);
  return server != nullptr && server->mode() == pb::SERVER_MODE_ACTIVE;
}

bool ClusterView::is_server_slow(ServerId server_id) const {
  const pb::ServerInfo* server = find_server(server_id);
  return server != nullptr && server->is_slow();
}

bool ClusterView::is_server_evacuating(ServerId server_id) const {
  const pb::ServerInfo* server = find_server(server_id);
  return server != nullptr && server->mode() == pb::SERVER_MODE_EVACUATING;
}

bool ClusterView::is_device_evacuating(ServerId server_id, DeviceId device_id) const {
  const pb::ServerInfo* server = find_server(server_id);
  return server != nullptr && (server->mode() == pb::SERVER_MODE_EVACUATING ||
                               is_device_marked_for_evacuation(*server, to_integer(device_id)));
}

const pb::ServerLoad* ClusterView::find_load(ServerId server_id) const {
  const auto found = loads_.find(server_id);
  return found == loads_.end() ? nullptr : &found->second;
}

void ClusterView::update_map(pb::ClusterMap map) {
  if (map.version() > map_.version()) replace_map(std::move(map));
}

void ClusterView::replace_map(pb::ClusterMap map) {
  map_ = std::move(map);
  index_servers();
  map_changed_.notify_all();
}

bool ClusterView::replace_refusals(const pb::ProposalState& state) {
  const std::uint64_t digest = compute_refusal_digest(state);
  if (std::exchange(refusal_digest_, digest) == digest) return false;
  *map_.mutable_proposals()->mutable_refusals() = state.refusals();
  map_changed_.notify_all();
  return true;
}

void ClusterView::index_servers() {
  refusal_digest_ = compute_refusal_digest(map_.proposals());
  domains_ = FailureDomains(map_);
  server_indexes_.clear();
  format_version_ = get_site_format_version(map_);
  for (int index = 0; index < map_.servers_size(); ++index) {
    server_indexes_[ServerId{map_.servers(index).server_id()}] = index;
  }
}

}  // namespace paldera
