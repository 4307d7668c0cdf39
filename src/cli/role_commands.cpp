// The admin commands that exchange the roles of the two sites.
#include "base/log.h"
#include "cli/commands.h"
#include "cli/reconciliation_report.h"
#include "cli/site_operator.h"
#include "proto/handover.pb.h"
#include "replication/handover_client.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

// In failure timeouts: how long a returning primary may take to be fenced.
constexpr int kFenceTimeoutFactor = 30;

struct RoleOptions {
  std::string new_primary_name;
  bool is_confirmed = false;
  bool is_not_restored = false;
  std::optional<Duration> timeout;
};

Task<void> print_roles(Session& session, std::string primary_name, std::string replica_name) {
  co_await session.print_result(
      JsonObject().add_string("type", "roles").add_string("primary", primary_name).add_string("replica", replica_name),
      fmt::format("Site {} is the primary, and site {} its replica", primary_name, replica_name));
}

Task<Status> hand_over_primary_role(SiteOperator& site, HandoverClient handover) {
  const pb::ClusterMap map = site.get_session().get_client().get_view().get_map();
  CO_RETURN_IF_ERROR(co_await site.wait_until(fmt::format("site {} is the primary", map.peer().site_name()),
                                              [&] { return handover.advance_handover(); }));
  co_await print_roles(site.get_session(), map.peer().site_name(), map.settings().site_name());
  co_return Status{};
}

Task<Status> switch_roles(SiteOperator& site, const RoleOptions& options) {
  Session& session = site.get_session();
  const pb::ClusterMap map = session.get_client().get_view().get_map();
  const std::string& own_name = map.settings().site_name();
  const std::string& peer_name = map.peer().site_name();
  if (options.new_primary_name == own_name && !peer_name.empty()) {
    co_return make_error(ErrorCode::kConflict, "to make site {} the primary, run this command at site {}", own_name,
                         peer_name);
  }
  if (options.new_primary_name != peer_name || peer_name.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "site {} has no peer site named '{}'", own_name,
                         options.new_primary_name);
  }
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Make site {} the primary? Site {} refuses writes from now on, also to open files.", peer_name,
                  own_name),
      options.is_confirmed));
  site.set_timeout_advice("repeat this command, or run `paldera admin cancel-switch`");
  co_return co_await hand_over_primary_role(site, HandoverClient(session.get_client(), false));
}

Task<Status> cancel_switch(Session& session) {
  CO_RETURN_IF_ERROR(co_await session.get_client().call_site<pb::CancelHandover>({}));
  const pb::ClusterMap& map = session.get_client().get_view().get_map();
  co_await print_roles(session, map.settings().site_name(), map.peer().site_name());
  co_return Status{};
}

Task<Status> rejoin_site(SiteOperator& site, const RoleOptions& options) {
  Session& session = site.get_session();
  const ClusterView& view = session.get_client().get_view();
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Copy this site's unreplicated files to site {}, and become its replica?{}",
                  view.get_map().peer().site_name(),
                  options.is_not_restored ? " Names that neither site has are absent afterwards, so this site must not "
                                            "have been restored from an older copy."
                                          : ""),
      options.is_confirmed));
  CO_RETURN_IF_ERROR(co_await site.wait_until(
      "the promoted site has fenced this site",
      [&]() -> Task<Result<std::string>> {
        co_return std::string(is_primary_site(view.get_map().role()) ? "this site is still a primary" : "");
      },
      kFenceTimeoutFactor* view.get_failure_timeout()));
  site.set_timeout_advice("repeat this command");
  const auto print_merge = [&session](std::string dataset_path, pb::ReconcileDataset::Response outcome) {
    return print_reconciliation(session, std::move(dataset_path), std::move(outcome));
  };
  co_return co_await hand_over_primary_role(
      site, HandoverClient(session.get_client(), true, options.is_not_restored, print_merge));
}

}  // namespace

void add_role_commands(Command admin) {
  auto& options = admin.create_options<RoleOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Task<Status> (*action)(SiteOperator&, const RoleOptions&)) {
    Command command = admin.add_command(name, description);
    command.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
    add_timeout_option(command, options.timeout);
    set_operator_action(command, options.timeout,
                        [&options, action](SiteOperator& site) { return action(site, options); });
    return command;
  };
  add_command("switch-roles", "At the primary: stop writes, empty the backlog and become the replica", switch_roles)
      .add_argument("NEW_PRIMARY", "Name of the replica site", store_text(options.new_primary_name));
  admin.add_command("cancel-switch", "At the primary: end an unfinished switch, and accept writes again")
      .set_client_action(cancel_switch);
  add_command("rejoin", "At a site that was declared lost: return its unreplicated files and become the replica",
              rejoin_site)
      .add_flag("--not-restored", "This site is no older copy, so the interrupted datasets need no finish",
                options.is_not_restored);
}

}  // namespace paldera
