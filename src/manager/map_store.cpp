#include "manager/map_store.h"

#include <algorithm>

#include "base/log.h"
#include "manager/map_configuration.h"
#include "manager/site_record.h"

namespace paldera {
namespace {

constexpr Duration kInitialBackoff = 10ms;
constexpr Duration kMaxBackoff = 400ms;
constexpr Duration kJoinWarningInterval = 10s;

}  // namespace

Task<Status> MapStore::join_site() {
  const Semaphore::Permit permit = co_await join_mutex_.acquire_permit();
  while (!join_outcome_) {
    const Status status = co_await change_map(
        [this](pb::ClusterMap& map) { return apply_server_configuration(map, configured_map_, server_id_); },
        runtime_.clock.get_deadline(kJoinWarningInterval));
    if (status.is_ok() || !is_transient(status.get_error().code)) {
      join_outcome_ = status;
    } else {
      log_warning("waiting for the cluster map from etcd: {}", status.get_error().message);
    }
  }
  co_return *join_outcome_;
}

void MapStore::update_configured_map(pb::ClusterMap configured_map) {
  configured_map_ = std::move(configured_map);
  ++configuration_serial_;
}

Task<Status> MapStore::change_map(MapChange change, Deadline deadline) {
  Clock& clock = runtime_.clock;
  for (Duration backoff = kInitialBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    bool is_rejected = false;
    const MapChange checked_change = [&](pb::ClusterMap& map) {
      Status change_status = change(map);
      is_rejected = !change_status.is_ok();
      return change_status;
    };
    // An attempt makes two calls.
    const Duration timeout = coordinator_timeout_.get_timeout(view_.get_failure_timeout());
    Status status = co_await try_change_map(checked_change, std::min(deadline, clock.get_deadline(2 * timeout)));
    coordinator_timeout_.record_attempt(!status.has_error(ErrorCode::kTimeout), timeout);
    if (status.is_ok() || is_rejected) co_return status;
    if (!is_transient(status.get_error().code) && !status.has_error(ErrorCode::kConflict)) co_return status;
    const TimePoint retry_time = clock.get_deadline(Duration(runtime_.random.generate_below(backoff.count())));
    if (retry_time >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "cannot change the cluster map: {}", status.get_error().message);
    }
    co_await clock.sleep_until(retry_time);
  }
}

Task<Status> MapStore::try_change_map(const MapChange& change, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, co_await (join_outcome_ ? coordinator_.get_entry(kMapKey, deadline)
                                                                            : relay_.read_map_entry(deadline)));
  CO_ASSIGN_OR_RETURN(pb::SiteRecord record, decode_site_record(entry));
  pb::ClusterMap& map = *record.mutable_map();
  const std::string stored_bytes = map.SerializeAsString();
  if (entry.revision == 0) {
    map = make_initial_map(configured_map_);
    if (map.role() == pb::SITE_ROLE_REPLICA)
      map.mutable_role_state()->set_instance_id(runtime_.random.generate_uint64() | 1);
  }
  // Either the entry has just been replaced, and the swap fails, or the coordinator has lost changes.
  if (map.version() < view_.get_map().version()) map = view_.get_map();

  CO_RETURN_IF_ERROR(change(map));
  if (map.SerializeAsString() != stored_bytes) {
    map.set_version(map.version() + 1);
    CO_RETURN_IF_ERROR(
        co_await coordinator_.compare_and_swap(kMapKey, entry.revision, encode_site_record(record), deadline));
  }
  view_.update_map(std::move(map));
  co_return Status{};
}

Task<Status> MapStore::reload_map(Deadline deadline) {
  const MapChange keep_map = [](pb::ClusterMap&) { return Status{}; };
  co_return co_await try_change_map(keep_map, deadline);
}

void MapStore::install_update(pb::SendHeartbeat::Response& response) {
  pb::ClusterMap& map = *response.mutable_map();
  if (map.version() <= view_.get_map().version()) return;
  for (const std::uint32_t server_id : response.same_device_server_ids()) {
    pb::ServerInfo* server = find_mutable_server(map, ServerId{server_id});
    const pb::ServerInfo* known = view_.find_server(ServerId{server_id});
    if (server != nullptr && known != nullptr) *server->mutable_devices() = known->devices();
  }
  if (response.is_map_partial()) {
    auto changed_servers = std::exchange(*map.mutable_servers(), view_.get_map().servers());
    for (pb::ServerInfo& server : changed_servers) {
      pb::ServerInfo* known = find_mutable_server(map, ServerId{server.server_id()});
      *(known != nullptr ? known : map.add_servers()) = std::move(server);
    }
    erase_removed_servers(map);
  }
  view_.update_map(std::move(map));
}

}  // namespace paldera
