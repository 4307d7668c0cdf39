#include "replication/depth_replication.h"

#include "base/log.h"
#include "topology/beamline_depths.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kAdoptionTimeout = 10s;

Task<Status> copy_dataset_depths(Clock& clock, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  if (!is_primary_site(peer_client->get_view().get_map().role()) &&
      peer_client->get_view().get_map().role() != pb::SITE_ROLE_PROMOTED) {
    co_return Status{};
  }
  const pb::SiteSettings primary = peer_client->get_settings();
  if (pb::SiteSettings settings = view.get_settings(); !adopt_primary_depths(settings, primary)) co_return Status{};
  const auto change = [&](pb::ClusterMap& map) {
    if (map.role() == pb::SITE_ROLE_REPLICA) adopt_primary_depths(*map.mutable_settings(), primary);
    return Status{};
  };
  CO_RETURN_IF_ERROR(co_await manager_service.change_map(change, clock.get_deadline(kAdoptionTimeout)));
  log_info("adopted the primary site's dataset_depth of each beamline");
  co_return Status{};
}

}  // namespace

Task<void> replicate_dataset_depths(Clock& clock, const ClusterView& view, SiteClients& clients,
                                    ManagerService& manager_service) {
  for (;; co_await clock.sleep_for(view.get_failure_timeout())) {
    const Status status = co_await copy_dataset_depths(clock, view, clients, manager_service);
    if (!status.is_ok()) log_debug("cannot copy the primary site's dataset depths: {}", status.get_error().message);
  }
}

Task<Status> wait_for_primary_depth(const ClusterView& view, Client& local_client, Client& peer_client,
                                    std::string dataset_path) {
  const std::string_view beamline_name = get_beamline_name(dataset_path);
  if (beamline_name.empty()) co_return Status{};
  // The beamline may be newer than the cached map of the primary.
  const pb::BeamlineSettings* const beamline = find_beamline_settings(peer_client.get_settings(), beamline_name);
  std::size_t primary_depth = get_dataset_depth(peer_client.get_settings(), dataset_path);
  if (beamline == nullptr || beamline->pending_dataset_depth() != 0) {
    pb::GetClusterMap::Request request;
    request.set_known_version(peer_client.get_view().get_map().version());
    CO_ASSIGN_OR_RETURN(const auto response, co_await peer_client.call_site<pb::GetClusterMap>(request));
    if (response.map().version() > request.known_version())
      primary_depth = get_dataset_depth(response.map().settings(), dataset_path);
  }
  Clock& clock = local_client.get_runtime().clock;
  for (const Deadline deadline = clock.get_deadline(kAdoptionTimeout);; co_await clock.sleep_for(kPollInterval)) {
    const auto has_depth = [&](const pb::SiteSettings& settings) {
      return get_dataset_depth(settings, dataset_path) == primary_depth;
    };
    if (has_depth(view.get_settings()) && has_depth(local_client.get_settings()) &&
        has_depth(peer_client.get_settings()))
      co_return Status{};
    if (clock.get_time() < deadline) continue;
    co_return make_error(ErrorCode::kUnavailable, "this site has not adopted dataset_depth={} of beamline {} yet",
                         primary_depth, beamline_name);
  }
}

}  // namespace paldera
