#include "replication/depth_replication.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "base/path.h"
#include "replication/dataset_positions.h"
#include "topology/beamline_depths.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kAdoptionTimeout = 10s;
constexpr Duration kOfferTimeout = 1min;
constexpr std::uint32_t kEntriesPerPage = 256;
// The test of a depth lists all datasets of the site.
constexpr Duration kRefusalRetryDelay = 1min;

using RetryTimes = std::map<std::string, TimePoint>;  // By beamline path.

// Whether this site has an entry more than `level_count` levels below `directory`.
Task<Result<bool>> has_deeper_entry(Client& client, std::string directory, std::size_t level_count) {
  const pb::SiteSettings& settings = client.get_settings();
  pb::ListDirectory::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(settings, get_directory_dataset(settings, directory))));
  request.set_path(std::move(directory));
  request.set_limit(level_count == 0 ? 1 : kEntriesPerPage);
  while (true) {
    const auto page = co_await client.get_router().call_leader<pb::ListDirectory>(
        request, client.get_runtime().clock.get_deadline(kAdoptionTimeout));
    if (page.has_error(ErrorCode::kNotFound)) co_return false;
    CO_RETURN_IF_ERROR(page);
    if (level_count == 0) co_return !page->entries().empty();
    for (const pb::Entry& entry : page->entries()) {
      request.set_start_after(get_sort_key(entry));
      if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) continue;
      CO_ASSIGN_OR_RETURN(const bool has_entry, co_await has_deeper_entry(client, entry.path(), level_count - 1));
      if (has_entry) co_return true;
    }
    if (!page->has_more()) co_return false;
  }
}

// Both depths assign the entries of the datasets above `common_depth`, and the direct ones of those at it, alike. This
// asks the shards for their datasets, because a reconciliation can leave them without ancestors for a while.
Task<Result<bool>> has_entry_beyond_depth(Client& client, std::string beamline_path, std::size_t common_depth) {
  bool has_entry = false;
  CO_RETURN_IF_ERROR(co_await visit_site_datasets(client, {}, [&](const pb::Dataset& dataset) -> Task<Status> {
    const std::size_t depth = get_path_depth(dataset.path());
    if (has_entry || !is_path_within(dataset.path(), beamline_path) || depth < common_depth) co_return Status{};
    if (depth > common_depth) {
      has_entry = dataset.last_sequence() > 0;
    } else if (depth == get_dataset_depth(client.get_settings(), beamline_path)) {
      CO_ASSIGN_OR_RETURN(has_entry, co_await has_deeper_entry(client, dataset.path(), 1));
    }
    co_return Status{};
  }));
  co_return has_entry;
}

// The beamlines of `primary` whose depth differs here, and can change without hiding an entry. After a rollback, the
// primary may have created a beamline again with another depth than that of the files at this site.
Task<Result<pb::SiteSettings>> select_adoptable_depths(const ClusterView& view, SiteClients& clients,
                                                       pb::SiteSettings primary, RetryTimes& retry_times) {
  // The primary lists a beamline of the default depth only once it has files.
  for (const pb::BeamlineSettings& beamline : extract_beamline_depths(view.get_settings())) {
    if (find_beamline_settings(primary, beamline.name()) != nullptr) continue;
    CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients.get_local_client());
    if ((co_await local_client->look_up_local_entry("/" + beamline.name())).is_ok())
      ensure_beamline(primary, beamline.name());
  }
  pb::SiteSettings selected;
  for (const pb::BeamlineSettings& beamline : primary.beamlines()) {
    const std::string path = "/" + beamline.name();
    const std::size_t depth = get_dataset_depth(view.get_settings(), path);
    if (depth == get_effective_depth(beamline) || beamline.pending_dataset_depth() != 0) continue;
    CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients.get_local_client());
    if (get_dataset_depth(local_client->get_settings(), path) != depth) continue;  // Its map is outdated.
    TimePoint& retry_time = retry_times[path];
    if (local_client->get_runtime().clock.get_time() < retry_time) continue;
    CO_ASSIGN_OR_RETURN(
        const bool hides_entry,
        co_await has_entry_beyond_depth(*local_client, path, std::min(depth, get_effective_depth(beamline))));
    if (hides_entry) {
      retry_time = local_client->get_runtime().clock.get_deadline(kRefusalRetryDelay);
    } else {
      *selected.add_beamlines() = beamline;
    }
  }
  co_return selected;
}

Task<Status> copy_dataset_depths(Clock& clock, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service, RetryTimes& retry_times) {
  // Older servers replay the log with the depths of their map, and exit if those contradict their configuration.
  if (view.get_format_version() < 3) co_return Status{};
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  if (!is_primary_site(peer_client->get_view().get_map().role()) &&
      peer_client->get_view().get_map().role() != pb::SITE_ROLE_PROMOTED) {
    co_return Status{};
  }
  CO_ASSIGN_OR_RETURN(const pb::SiteSettings primary,
                      co_await select_adoptable_depths(view, clients, peer_client->get_settings(), retry_times));
  if (primary.beamlines().empty()) co_return Status{};
  const auto change = [&](pb::ClusterMap& map) {
    if (map.role() == pb::SITE_ROLE_REPLICA) adopt_primary_depths(*map.mutable_settings(), primary);
    return Status{};
  };
  CO_RETURN_IF_ERROR(co_await manager_service.change_map(change, clock.get_deadline(kAdoptionTimeout)));
  log_info("adopted the primary site's dataset_depth of each beamline");
  co_return Status{};
}

Task<Result<bool>> has_beamline(Client& client, std::string name) {
  const Result<pb::Entry> entry = co_await client.look_up_local_entry("/" + name);
  if (entry.has_error(ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(entry);
  co_return true;
}

// Whether the beamline exists at the site of `source`, and is unknown at that of `target`.
Task<Result<bool>> is_lost_beamline(Client& source, Client& target, std::string name) {
  if (find_beamline_settings(target.get_settings(), name) != nullptr) co_return false;
  CO_ASSIGN_OR_RETURN(const bool is_at_target, co_await has_beamline(target, name));
  if (is_at_target) co_return false;
  co_return co_await has_beamline(source, std::move(name));
}

Task<Status> request_lost_depths(Clock& clock, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  const pb::SiteRole peer_role = peer_client->get_view().get_map().role();
  if (peer_role != pb::SITE_ROLE_REPLICA && peer_role != pb::SITE_ROLE_FENCED) co_return Status{};
  for (const pb::BeamlineSettings& beamline : extract_beamline_depths(peer_client->get_settings())) {
    if (beamline.pending_dataset_depth() != 0 || find_beamline_settings(view.get_settings(), beamline.name())) continue;
    CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients.get_local_client());
    CO_ASSIGN_OR_RETURN(const bool is_lost, co_await is_lost_beamline(*peer_client, *local_client, beamline.name()));
    if (!is_lost) continue;
    const auto change = [&](pb::ClusterMap& map) {
      if (find_beamline_settings(map.settings(), beamline.name()) == nullptr) {
        ensure_beamline(*map.mutable_settings(), beamline.name()).set_pending_dataset_depth(beamline.dataset_depth());
      }
      return Status{};
    };
    CO_RETURN_IF_ERROR(co_await manager_service.change_map(change, clock.get_deadline(kAdoptionTimeout)));
    log_info("adopting dataset_depth={} of beamline {} from the peer site", beamline.dataset_depth(), beamline.name());
  }
  co_return Status{};
}

}  // namespace

Task<void> adopt_depths_of_lost_beamlines(Clock& clock, const ClusterView& view, SiteClients& clients,
                                          ManagerService& manager_service) {
  for (;; co_await clock.sleep_for(view.get_failure_timeout())) {
    const pb::SiteRole role = view.get_map().role();
    if ((role != pb::SITE_ROLE_PRIMARY && role != pb::SITE_ROLE_PROMOTED) || view.get_format_version() < 4) continue;
    const Status status = co_await request_lost_depths(clock, view, clients, manager_service);
    if (!status.is_ok()) log_debug("cannot read the peer site's dataset depths: {}", status.get_error().message);
  }
}

Task<Status> wait_for_offered_depths(Client& local_client, Client& peer_client, std::string dataset_path) {
  if (peer_client.get_view().get_format_version() < 4) co_return Status{};
  Clock& clock = local_client.get_runtime().clock;
  for (const pb::BeamlineSettings& beamline : extract_beamline_depths(local_client.get_settings())) {
    const std::string& name = beamline.name();
    if (beamline.pending_dataset_depth() != 0 || (dataset_path != "/" && get_beamline_name(dataset_path) != name))
      continue;
    for (const Deadline deadline = clock.get_deadline(kOfferTimeout);; co_await clock.sleep_for(kPollInterval)) {
      CO_ASSIGN_OR_RETURN(const bool is_lost, co_await is_lost_beamline(local_client, peer_client, name));
      const pb::BeamlineSettings* const adopted = find_beamline_settings(peer_client.get_settings(), name);
      if (!is_lost && (adopted == nullptr || adopted->pending_dataset_depth() == 0)) break;
      if (clock.get_time() < deadline) continue;
      co_return make_error(ErrorCode::kUnavailable, "the peer site has not adopted dataset_depth={} of beamline {}",
                           beamline.dataset_depth(), name);
    }
  }
  co_return Status{};
}

Task<void> replicate_dataset_depths(Clock& clock, const ClusterView& view, SiteClients& clients,
                                    ManagerService& manager_service) {
  RetryTimes retry_times;
  for (;; co_await clock.sleep_for(view.get_failure_timeout())) {
    const Status status = co_await copy_dataset_depths(clock, view, clients, manager_service, retry_times);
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
    co_return make_error(
        ErrorCode::kUnavailable,
        "beamline {} has dataset_depth={} at the primary site and {} here, which changes only if that hides no entry",
        beamline_name, primary_depth, get_dataset_depth(view.get_settings(), dataset_path));
  }
}

}  // namespace paldera
