// The admin commands that add, evacuate, replace and remove servers, and those for maintenance and rebalancing.
#include <algorithm>

#include "base/log.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/site_operator.h"
#include "hardware/change_policy.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr int kPeerAdoptionTimeoutFactor = 10;  // In failure timeouts.

struct ServerOptions {
  std::string server_name;
  std::string new_server_name;
  bool waits = false;
  std::optional<Duration> timeout;
  Duration maintenance_duration = 4h;
};

Task<void> print_outcome(Session& session, std::string server_name, std::string state, std::string text) {
  co_await session.print_result(JsonObject().add_string("server", server_name).add_string("state", state), text);
}

Task<Status> show_server(Session& session, const ServerOptions& options) {
  SiteOperator site(session);
  CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site.fetch_server(options.server_name));
  CO_ASSIGN_OR_RETURN(const auto response, co_await site.call_for_server<pb::GetServerAssignments>(server));
  const pb::ServerAssignments& assignments = response.assignments();
  const std::string assigned_items = describe_assignments(assignments);
  const std::string roles = describe_active_roles(assignments);
  std::string text;
  append_report_line(text, "Mode", get_mode_name(server.mode()));
  append_report_line(text, "Holds", assigned_items.empty() ? "nothing" : assigned_items);
  append_report_line(text, "Active roles", roles.empty() ? "none" : roles);
  co_await session.print_result(JsonObject()
                                    .add_string("server", server.name())
                                    .add_string("mode", get_mode_name(server.mode()))
                                    .add_boolean("has_chunks", assignments.segment_count() > 0)
                                    .add_number("open_chunk_count", assignments.open_chunk_count())
                                    .add_number("led_shard_count", assignments.led_shard_count())
                                    .add_number("replica_count", assignments.replica_count())
                                    .add_number("log_chunk_count", assignments.log_chunk_count())
                                    .add_boolean("manager", assignments.is_manager())
                                    .add_boolean("etcd_member", assignments.is_etcd_member())
                                    .add_boolean("etcd_leader", assignments.is_etcd_leader()),
                                text);
  co_return Status{};
}

// The other site reaches this one only through the addresses in its own configuration.
Task<Status> check_peer_knows_server(SiteOperator& site, pb::ServerStatus server) {
  Session& session = site.get_session();
  const pb::ClusterMap map = session.get_client().get_view().get_map();
  if (!is_primary_site(map.role()) && map.role() != pb::SITE_ROLE_REPLICA) co_return Status{};
  CO_ASSIGN_OR_RETURN(ClientOptions options, load_client_options(session.get_options().config_path));
  options.remote_site = map.peer();
  const auto peer = co_await Client::connect(session.get_loop().get_runtime(), std::move(options));
  if (!peer.is_ok()) {
    log_warning("cannot check that site {} lists {}: {}", map.peer().site_name(), server.name(),
                peer.get_error().message);
    co_return Status{};
  }
  const auto describe_wait = [&]() -> Task<Result<std::string>> {
    const auto& servers = (*peer)->get_view().get_map().peer().servers();
    if (std::ranges::count(servers, server.server_id(), &pb::PeerServer::server_id) > 0) co_return std::string();
    co_return fmt::format("add id={} to [[peer.servers]] of site {}, run `paldera admin reload` there, and repeat",
                          server.server_id(), map.peer().site_name());
  };
  co_return co_await site.wait_until(
      "the other site lists " + server.name(), describe_wait,
      kPeerAdoptionTimeoutFactor * session.get_client().get_view().get_failure_timeout());
}

// A server joins the cluster map by itself. The others must have it in their configuration to accept it in etcd.
Task<Status> add_server(SiteOperator& site, std::string server_name) {
  CO_ASSIGN_OR_RETURN(const auto processes, co_await site.reload_servers());
  pb::ServerStatus server;
  CO_RETURN_IF_ERROR(co_await site.wait_until(server_name + " is up", [&]() -> Task<Result<std::string>> {
    const Result<pb::ServerStatus> found = co_await site.fetch_server(server_name);
    if (found.has_error(ErrorCode::kNotFound)) co_return std::string("start it on its host");
    CO_ASSIGN_OR_RETURN(server, found);
    co_return std::string(server.state() == pb::SERVER_STATE_UP ? "" : "it is down or reconciling");
  }));
  for (const auto& [name, process] : processes) {
    if (std::ranges::count(process.configured_server_ids(), server.server_id()) > 0) continue;
    co_return make_error(ErrorCode::kConflict, "the configuration on server {} lacks {}; copy it there and repeat",
                         name, server_name);
  }
  CO_RETURN_IF_ERROR(co_await check_peer_knows_server(site, server));
  if (server.failed_device_count() > 0) {
    co_return make_error(ErrorCode::kConflict, "{} has joined, but {} of its devices are failed; see its log",
                         server_name, server.failed_device_count());
  }
  co_await print_outcome(site.get_session(), server_name, "added", server_name + " is up, and receives data");
  co_return Status{};
}

Task<Result<std::string>> describe_evacuation(SiteOperator& site, pb::ServerStatus server) {
  CO_ASSIGN_OR_RETURN(const pb::ServerStatus current, co_await site.fetch_server(server.name()));
  if (current.mode() != pb::SERVER_MODE_EVACUATING)
    co_return Error{ErrorCode::kConflict, "the evacuation was cancelled"};
  CO_ASSIGN_OR_RETURN(const auto response, co_await site.call_for_server<pb::GetServerAssignments>(server));
  co_return describe_assignments(response.assignments());
}

Task<Status> evacuate_server(SiteOperator& site, std::string server_name, bool waits) {
  CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site.fetch_server(server_name));
  pb::SetServerMode::Request request;
  request.set_mode(pb::SERVER_MODE_EVACUATING);
  CO_RETURN_IF_ERROR(co_await site.call_for_server<pb::SetServerMode>(server, request));
  if (waits) {
    CO_RETURN_IF_ERROR(
        co_await site.wait_until(server_name + " holds nothing", [&] { return describe_evacuation(site, server); }));
  }
  co_await print_outcome(site.get_session(), server_name, waits ? "evacuated" : "evacuating",
                         server_name + (waits ? " holds nothing, and can be removed"
                                              : " is being evacuated; `paldera status` shows the progress"));
  co_return Status{};
}

Task<Status> remove_server(SiteOperator& site, std::string server_name) {
  CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site.fetch_server(server_name));
  CO_RETURN_IF_ERROR(co_await site.call_for_server<pb::RemoveServer>(server));
  co_await print_outcome(site.get_session(), server_name, "removed",
                         server_name + " was removed, and exits. Delete it from the configuration of both sites");
  co_return Status{};
}

Task<Status> replace_server(SiteOperator& site, const ServerOptions& options) {
  if (options.server_name == options.new_server_name) {
    co_return Error{ErrorCode::kInvalidArgument, "the new server needs another name and id"};
  }
  CO_RETURN_IF_ERROR(co_await site.fetch_server(options.server_name));
  CO_RETURN_IF_ERROR(co_await add_server(site, options.new_server_name));
  CO_RETURN_IF_ERROR(co_await evacuate_server(site, options.server_name, true));
  co_return co_await remove_server(site, options.server_name);
}

Task<Status> activate_server(SiteOperator& site, std::string server_name, pb::ServerMode expected_mode) {
  CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site.fetch_server(server_name));
  CO_RETURN_IF_ERROR(co_await site.activate_server(server, expected_mode));
  co_await print_outcome(site.get_session(), server_name, "active", server_name + " is active");
  co_return Status{};
}

Task<Status> start_maintenance(SiteOperator& site, const ServerOptions& options) {
  CO_ASSIGN_OR_RETURN(const pb::ServerStatus server, co_await site.fetch_server(options.server_name));
  CO_RETURN_IF_ERROR(co_await site.start_maintenance(server, options.maintenance_duration));
  const WallTime end_time = site.get_session().get_clock().get_wall_time() + options.maintenance_duration;
  co_await print_outcome(site.get_session(), server.name(), "maintenance",
                         fmt::format("{} can be stopped. It is in maintenance until {}", server.name(),
                                     format_unix_time(to_unix_nanoseconds(end_time))));
  co_return Status{};
}

Task<Status> set_rebalancing(Session& session, bool is_paused) {
  pb::SetRebalancing::Request request;
  request.set_is_paused(is_paused);
  CO_RETURN_IF_ERROR(co_await session.get_client().call_site<pb::SetRebalancing>(request));
  co_await session.print_result(JsonObject().add_boolean("rebalancing_paused", is_paused),
                                is_paused ? "Rebalancing is paused" : "Rebalancing is enabled");
  co_return Status{};
}

}  // namespace

void add_server_change_commands(Command admin) {
  auto& options = admin.create_options<ServerOptions>();
  const auto add_command = [&options](Command parent, const std::string& name, const std::string& description,
                                      const SiteOperator::Action& action) {
    Command command = parent.add_command(name, description);
    command.add_argument("SERVER", "Name of the server", store_text(options.server_name));
    set_operator_action(command, options.timeout, action);
    return command;
  };
  const Command server = admin.add_command("server", "Add, evacuate, replace and remove servers");
  add_command(server, "show", "Show what the site has on a server",
              [&](SiteOperator& site) { return show_server(site.get_session(), options); });
  add_timeout_option(add_command(server, "add", "Make a server that is new in the configuration known, and wait for it",
                                 [&](SiteOperator& site) { return add_server(site, options.server_name); }),
                     options.timeout);
  Command evacuate =
      add_command(server, "evacuate", "Move a server's chunks, shard replicas and etcd member to other servers",
                  [&](SiteOperator& site) { return evacuate_server(site, options.server_name, options.waits); });
  evacuate.add_flag("--wait", "Return when the server holds nothing", options.waits);
  add_timeout_option(evacuate, options.timeout);
  add_command(server, "cancel-evacuation", "Use the server again", [&](SiteOperator& site) {
    return activate_server(site, options.server_name, pb::SERVER_MODE_EVACUATING);
  });
  add_command(server, "remove", "Permanently remove an evacuated server from the site",
              [&](SiteOperator& site) { return remove_server(site, options.server_name); });
  Command replace = add_command(server, "replace", "Add NEW_SERVER, then evacuate and remove SERVER",
                                [&](SiteOperator& site) { return replace_server(site, options); });
  replace.add_argument("NEW_SERVER", "Name of the new server", store_text(options.new_server_name));
  add_timeout_option(replace, options.timeout);

  const Command maintenance = admin.add_command("maintenance", "Take a server out of service for a limited time");
  add_command(maintenance, "start", "Move the server's roles away, and suspend the rebuild of its chunks",
              [&](SiteOperator& site) { return start_maintenance(site, options); })
      .add_option("--duration", "DURATION", "Time after which the maintenance ends by itself (default: 4h)",
                  store_parsed(options.maintenance_duration, parse_duration));
  add_command(maintenance, "end", "Use the server again", [&](SiteOperator& site) {
    return activate_server(site, options.server_name, pb::SERVER_MODE_MAINTENANCE);
  });

  Command rebalance = admin.add_command("rebalance", "Control the moves of chunks from fuller to emptier disks");
  rebalance.add_command("pause", "Start no further move; evacuations continue").set_client_action([](Session& session) {
    return set_rebalancing(session, true);
  });
  rebalance.add_command("resume", "Rebalance whenever the disks differ").set_client_action([](Session& session) {
    return set_rebalancing(session, false);
  });
}

}  // namespace paldera
