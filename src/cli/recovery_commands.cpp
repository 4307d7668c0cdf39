// The admin commands that recover from the loss of devices that held shard logs or etcd directories.
#include <set>

#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/session.h"
#include "proto/admin.pb.h"
#include "proto/etcd_recovery.pb.h"

namespace paldera {
namespace {

struct RecoveryOptions {
  std::string server_name;
  std::vector<std::string> device_ids;
  bool is_confirmed = false;
};

Result<pb::DeclareDevicesDead::Request> make_declaration(const pb::ClusterMap& map, const RecoveryOptions& options) {
  const auto server = std::ranges::find(map.servers(), options.server_name, &pb::ServerInfo::name);
  if (server == map.servers().end()) {
    return make_error(ErrorCode::kNotFound, "the site has no server named '{}'", options.server_name);
  }
  pb::DeclareDevicesDead::Request request;
  request.set_server_id(server->server_id());
  std::set<std::string> unmatched_ids(options.device_ids.begin(), options.device_ids.end());
  for (const pb::DeviceInfo& device : server->devices()) {
    if (options.device_ids.empty() || unmatched_ids.erase(fmt::format("{}", DeviceId{device.device_id()})) > 0) {
      request.add_device_ids(device.device_id());
    }
  }
  if (unmatched_ids.empty()) return request;
  return make_error(ErrorCode::kNotFound,
                    "server {} has no device '{}'; omit --device if it was absent at the server's last start",
                    server->name(), *unmatched_ids.begin());
}

Task<Status> declare_devices_dead(Session& session, const RecoveryOptions& options) {
  Client& client = session.get_client();
  CO_ASSIGN_OR_RETURN(const auto request, make_declaration(client.get_view().get_map(), options));
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Declare {} devices of {} dead, so that shards recover their logs without them?",
                  request.device_ids_size(), options.server_name),
      options.is_confirmed));
  CO_RETURN_IF_ERROR(co_await client.call_site<pb::DeclareDevicesDead>(request));
  co_await session.print_result(
      JsonObject().add_string("server", options.server_name).add_number("device_count", request.device_ids_size()),
      fmt::format("Declared {} devices of {} dead", request.device_ids_size(), options.server_name));
  co_return Status{};
}

// Tries the directory of each server, and returns the name of the first that is accepted. kDataLoss if none is.
Task<Result<std::string>> try_etcd_directories(Client& client, bool allows_update) {
  std::string causes;
  const pb::ClusterMap map = client.get_view().get_map();
  for (const pb::ServerInfo& server : map.servers()) {
    pb::RecoverEtcd::Request request;
    request.set_server_id(server.server_id());
    request.set_allows_update(allows_update);
    const auto response = co_await client.call_site<pb::RecoverEtcd>(request);
    if (response.is_ok()) co_return server.name();
    if (response.has_error(ErrorCode::kNotFound)) continue;
    const Error error = add_context(response.get_error(), server.name());
    if (error.code == ErrorCode::kConflict) co_return error;
    causes += "; " + error.message;
  }
  co_return Error{ErrorCode::kDataLoss, causes};
}

Task<Status> recover_etcd(Session& session, const RecoveryOptions& options) {
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      "Start a new etcd cluster from a surviving member, and permanently discard the missing members?",
      options.is_confirmed));
  Result<std::string> server_name = co_await try_etcd_directories(session.get_client(), false);
  const bool needs_update = server_name.has_error(ErrorCode::kDataLoss);
  if (needs_update) {
    const std::string causes = server_name.get_error().message;
    server_name = co_await try_etcd_directories(session.get_client(), true);
    if (server_name.has_error(ErrorCode::kDataLoss)) {
      co_return make_error(ErrorCode::kDataLoss, "no server has a current etcd directory{}. None can be updated{}",
                           causes, server_name.get_error().message);
    }
  }
  CO_RETURN_IF_ERROR(server_name);
  co_await session.print_result(
      JsonObject().add_string("server", *server_name).add_boolean("updated", needs_update),
      fmt::format("etcd runs on {}{}, and the other members rejoin. Check the latest keys with `paldera key list`",
                  *server_name, needs_update ? " from a directory that was out of date" : ""));
  co_return Status{};
}

}  // namespace

void add_recovery_commands(Command admin) {
  auto& options = admin.create_options<RecoveryOptions>();
  Command recover =
      admin.add_command("recover-etcd", "Restore the etcd quorum after most of its directories were lost");
  recover.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  recover.accept_configured_map();
  recover.set_client_action([&options](Session& session) { return recover_etcd(session, options); });

  Command declare = admin.add_command("declare-dead", "Declare the devices of a server that is down dead");
  declare.add_argument("SERVER", "Name of the server", store_text(options.server_name));
  declare.add_option("--device", "ID", "Only this device; may be repeated", append_text(options.device_ids));
  declare.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  declare.set_client_action([&options](Session& session) { return declare_devices_dead(session, options); });
}

}  // namespace paldera
