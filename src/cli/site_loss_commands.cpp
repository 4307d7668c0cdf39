#include <set>

#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/dataset_entries.h"
#include "cli/descriptions.h"
#include "cli/exit_status.h"
#include "cli/moved_files.h"
#include "cli/session.h"
#include "client/dataset_copy.h"
#include "client/deleted_files.h"
#include "proto/compared_shards.pb.h"
#include "proto/replication.pb.h"
#include "replication/dataset_positions.h"
#include "replication/surviving_datasets.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kLeasePollInterval = 1s;

struct SiteLossOptions {
  bool is_confirmed = false;
  bool accepts_shorter_retention = false;
  bool finishes_directories = false;
};

Task<void> print_dataset(Session& session, const pb::Dataset& dataset) {
  const std::string state_name = get_dataset_state_name(dataset.state());
  co_await session.print_result(JsonObject()
                                    .add_string("type", "dataset")
                                    .add_string("path", dataset.path())
                                    .add_number("last_sequence", dataset.last_sequence())
                                    .add_boolean("finished", dataset.state() == pb::DATASET_STATE_FINISHED)
                                    .add_string("dataset_state", state_name),
                                fmt::format("{:>10}  {:<10}  {}", dataset.last_sequence(),
                                            dataset.state() == pb::DATASET_STATE_OPEN ? "unfinished" : state_name,
                                            escape_control_characters(dataset.path())));
}

Task<Status> print_loss_report(Session& session, const std::map<std::string, pb::Dataset>& datasets) {
  Client& client = session.get_client();
  for (const auto& [path, dataset] : datasets) {
    if (dataset.state() == pb::DATASET_STATE_REMOVED) continue;
    co_await print_dataset(session, dataset);
    if (dataset.has_outdated_names()) {
      print_notice(fmt::format("the names of dataset {} may be outdated, and are refused until 'finish'",
                               escape_control_characters(path)));
    }
  }
  pb::Dataset dataset;
  co_return co_await visit_deleted_files(client, "/", [&](pb::DeletedFile file) -> Task<Status> {
    const std::string dataset_path(get_entry_dataset(client.get_settings(), file.entry().path()));
    if (dataset.path() != dataset_path) {
      CO_ASSIGN_OR_RETURN(dataset, co_await read_dataset(client, dataset_path));
    }
    co_await session.print_result(describe_deleted_file(file)
                                      .add_string("type", "deletion")
                                      .add_string("dataset", dataset_path)
                                      .add_number("last_sequence", dataset.last_sequence()),
                                  format_deleted_file(file));
    co_return Status{};
  });
}

// After an error, the command that follows reports the cause.
Task<void> wait_for_earlier_lease(Session& session) {
  for (bool is_first = true;; is_first = false) {
    const auto lease = co_await session.get_client().call_site<pb::GetEarlierLease>({});
    if (!lease.is_ok() || lease->remaining_ns() == 0) co_return;
    const Duration remaining(lease->remaining_ns());
    if (is_first) {
      print_notice(
          fmt::format("all servers of this site were restarted; waiting {:.0f} s for the end of the primary's lease",
                      to_seconds(remaining)));
    }
    co_await session.get_clock().sleep_for(std::min(remaining, kLeasePollInterval));
  }
}

Task<Status> confirm_history(Session& session, const SiteLossOptions& options) {
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format(
          "Serve users without a comparison with the peer site? Site {} must not have been emptied, or restored "
          "from an older copy.",
          session.get_client().get_settings().site_name()),
      options.is_confirmed));
  co_await wait_for_earlier_lease(session);
  co_return to_status(co_await session.get_client().call_site<pb::ConfirmHistory>({}));
}

// The directories of datasets that may lack events of the lost primary, parents first.
Task<Result<std::vector<pb::Dataset>>> list_interrupted_directories(Client& client) {
  CO_ASSIGN_OR_RETURN(auto datasets, co_await list_surviving_datasets(client, 0));
  // A site that has replicated nothing has no record of the root.
  if (const auto [root, is_new] = datasets.try_emplace("/"); is_new) {
    root->second.set_path("/");
    root->second.set_may_lack_events(true);
  }
  std::vector<pb::Dataset> directories;
  for (const auto& [path, dataset] : datasets) {
    if (get_path_depth(path) < get_dataset_depth(client.get_settings(), path) &&
        dataset.state() != pb::DATASET_STATE_REMOVED && !check_no_events_lost(dataset).is_ok()) {
      directories.push_back(dataset);
    }
  }
  co_return directories;
}

Task<Status> finish_directories(Session& session) {
  Client& client = session.get_client();
  // The children of a directory with outdated names are listed only after its finish.
  std::set<std::string> visited_paths;
  for (bool has_new_path = true; std::exchange(has_new_path, false);) {
    CO_ASSIGN_OR_RETURN(const auto directories, co_await list_interrupted_directories(client));
    for (const pb::Dataset& directory : directories) {
      if (!visited_paths.insert(directory.path()).second) continue;
      has_new_path = true;
      const Status status =
          co_await client.finish_dataset(directory.path(), directory.state() == pb::DATASET_STATE_ABORTED);
      session.report_status(status);
      if (status.is_ok()) {
        co_await session.print_result(JsonObject().add_string("type", "finish").add_string("path", directory.path()),
                                      "finished  " + escape_control_characters(directory.path()));
      }
    }
  }
  co_return Status{};
}

Task<Status> declare_primary_lost(Session& session, const SiteLossOptions& options) {
  Client& client = session.get_client();
  const pb::ClusterMap& map = client.get_view().get_map();
  const std::string finish_warning =
      "Datasets that only the lost primary had are absent afterwards, and their names can be used again.";
  // The promoted site has a new replica already.
  if (options.finishes_directories && map.role() == pb::SITE_ROLE_PRIMARY && map.has_lost_primary()) {
    CO_RETURN_IF_ERROR(
        co_await session.confirm_action("Finish the directories? " + finish_warning, options.is_confirmed));
    co_return co_await finish_directories(session);
  }
  if (map.role() != pb::SITE_ROLE_REPLICA && map.role() != pb::SITE_ROLE_PROMOTED) {
    co_return make_error(ErrorCode::kConflict, "site {} is not a replica: run this command at the surviving site",
                         map.settings().site_name());
  }
  const bool suspends_purges = map.role() == pb::SITE_ROLE_REPLICA || !map.has_resumed_purges();
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Declare site {} lost? It is fenced, and its unreplicated files are missing until it rejoins.{}",
                  map.peer().site_name(), options.finishes_directories ? " " + finish_warning : ""),
      options.is_confirmed));
  co_await wait_for_earlier_lease(session);
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::DeclarePrimaryLost>({}));
  if (suspends_purges) {
    print_notice(fmt::format(
        "purges are suspended until 'admin resume-purges', after which this site's retention={}s applies. A deleted "
        "file may be the source of a move whose target was lost; 'restore [-r] PATH' brings it back",
        to_seconds(Duration(client.get_settings().retention_ns()))));
  }
  CO_ASSIGN_OR_RETURN(const auto datasets, co_await list_surviving_datasets(client, response.map_version()));
  const Status entry_status = co_await restore_dataset_entries(session, datasets);
  CO_RETURN_IF_ERROR(co_await print_loss_report(session, datasets));
  CO_RETURN_IF_ERROR(co_await restore_move_sources(session));
  CO_RETURN_IF_ERROR(entry_status);
  if (!options.finishes_directories) co_return Status{};
  co_return co_await finish_directories(session);
}

Task<Status> resume_purges(Session& session, const SiteLossOptions& options) {
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      "Resume purges? Deleted files whose retention period has ended are purged at once, and cannot be restored.",
      options.is_confirmed));
  pb::ResumePurges::Request request;
  request.set_accepts_shorter_retention(options.accepts_shorter_retention);
  co_return to_status(co_await session.get_client().call_site<pb::ResumePurges>(request));
}

}  // namespace

void add_site_loss_commands(Command admin) {
  auto& options = admin.create_options<SiteLossOptions>();

  const auto add_command = [&](const std::string& name, const std::string& description,
                               Task<Status> (*action)(Session&, const SiteLossOptions&)) {
    Command command = admin.add_command(name, description);
    command.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
    command.set_client_action([&options, action](Session& session) { return action(session, options); });
    return command;
  };
  add_command("confirm-history", "After a restart of all servers: serve users without the peer site", confirm_history);
  Command declare =
      add_command("declare-primary-lost", "At the replica: fence the primary and accept writes", declare_primary_lost);
  declare.add_flag("--finish-directories",
                   "Also finish / and every beamline and proposal, so that the mount and S3 clients can make datasets",
                   options.finishes_directories);
  declare.set_footer(
      "Prints every replicated dataset and every deleted file, and copies the sources of moves whose targets "
      "were lost to /reconciled. Repeat it to print them again.");
  Command resume = add_command("resume-purges", "At a promoted site: let deleted files be purged again", resume_purges);
  resume.add_flag("--shorten-retention", "Also if this site's retention is shorter than that of the lost primary",
                  options.accepts_shorter_retention);
  add_role_commands(admin);
}

}  // namespace paldera
