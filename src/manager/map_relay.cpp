#include "manager/map_relay.h"

#include "proto/map_relay.pb.h"
#include "rpc/conversions.h"
#include "topology/connection_allowance.h"

namespace paldera {
namespace {

constexpr int kServersPerRelay = 16;

}  // namespace

MapRelay::MapRelay(Runtime runtime, ServerId server_id, const ClusterView& view, RpcServer& rpc_server,
                   RpcClient& rpc_client, Coordinator& coordinator)
    : runtime_(runtime), server_id_(server_id), view_(view), rpc_client_(rpc_client), coordinator_(coordinator) {
  rpc_server.register_method<pb::ReadStoredMap>(
      Access::kServer,
      [this](CallContext& call, pb::ReadStoredMap::Request) -> Task<Result<pb::ReadStoredMap::Response>> {
        // The caller must get the response before its deadline, to tell a silent etcd from a silent relay.
        auto entry = co_await coordinator_.get_entry(kMapKey, call.deadline - view_.get_failure_timeout());
        if (entry.is_ok() && entry->revision == 0) entry = Error{ErrorCode::kUnavailable, "no map is stored yet"};
        pb::ReadStoredMap::Response response;
        *response.mutable_status() = to_proto(to_status(entry));
        if (!entry.is_ok()) co_return response;
        response.set_value(std::move(entry->value));
        response.set_revision(entry->revision);
        co_return response;
      });
}

// A relay is the last server of its group, because etcd's members are the first servers of their racks.
std::optional<ServerId> MapRelay::choose_relay() {
  const pb::ClusterMap& map = view_.get_map();
  if (map.servers_size() <= kMaxSmallSiteServerCount ||
      (failure_start_ && runtime_.clock.get_time() - *failure_start_ > compute_connection_allowance(map))) {
    return std::nullopt;
  }
  std::vector<ServerId> relay_ids;
  for (int index = kServersPerRelay - 1; index < map.servers_size(); index += kServersPerRelay) {
    relay_ids.push_back(ServerId{map.servers(index).server_id()});
    if (relay_ids.back() == server_id_) return std::nullopt;
  }
  return relay_id_ ? relay_id_ : relay_ids[runtime_.random.generate_below(relay_ids.size())];
}

Task<Result<CoordinatorEntry>> MapRelay::read_map_entry(Deadline deadline) {
  const std::optional<ServerId> relay_id = choose_relay();
  if (!relay_id) co_return co_await coordinator_.get_entry(kMapKey, deadline);
  auto response = co_await rpc_client_.call_method<pb::ReadStoredMap>(*relay_id, {}, deadline);
  relay_id_.reset();
  if (!response.is_ok()) {
    if (!failure_start_) failure_start_ = runtime_.clock.get_time();
    // A relay of an older version, or with another secret, returns a permanent error.
    if (!is_transient(response.get_error().code)) co_return co_await coordinator_.get_entry(kMapKey, deadline);
    co_return add_context(response.get_error(), fmt::format("reading the map through server_id={}", *relay_id));
  }
  failure_start_.reset();
  // After a timeout another relay is tried, because this one may be unable to reach etcd.
  const Status status = from_proto(response->status());
  if (!status.has_error(ErrorCode::kTimeout)) relay_id_ = relay_id;
  CO_RETURN_IF_ERROR(status);
  co_return CoordinatorEntry{kMapKey, std::move(*response->mutable_value()), response->revision()};
}

}  // namespace paldera
