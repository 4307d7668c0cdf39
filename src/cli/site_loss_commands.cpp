#include "base/log.h"
#include "cli/commands.h"
#include "cli/dataset_entries.h"
#include "cli/descriptions.h"
#include "cli/exit_status.h"
#include "cli/moved_files.h"
#include "cli/session.h"
#include "client/deleted_files.h"
#include "proto/replication.pb.h"
#include "replication/dataset_positions.h"
#include "replication/surviving_datasets.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

struct SiteLossOptions {
  bool is_confirmed = false;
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

Task<Status> declare_primary_lost(Session& session, const SiteLossOptions& options) {
  Client& client = session.get_client();
  const pb::ClusterMap& map = client.get_view().get_map();
  if (map.role() != pb::SITE_ROLE_REPLICA && map.role() != pb::SITE_ROLE_PROMOTED) {
    co_return make_error(ErrorCode::kConflict, "site {} is not a replica: run this command at the surviving site",
                         map.settings().site_name());
  }
  const bool suspends_purges = map.role() == pb::SITE_ROLE_REPLICA || !map.has_resumed_purges();
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Declare site {} lost? It is fenced, and its unreplicated files are missing until it rejoins.",
                  map.peer().site_name()),
      options.is_confirmed));
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::DeclarePrimaryLost>({}));
  if (suspends_purges) {
    print_notice(
        "purges are suspended until 'admin resume-purges'. A deleted file may be the source of a move whose target "
        "was lost; 'restore [-r] PATH' brings it back");
  }
  CO_ASSIGN_OR_RETURN(const auto datasets, co_await list_surviving_datasets(client, response.map_version()));
  const Status entry_status = co_await restore_dataset_entries(session, datasets);
  CO_RETURN_IF_ERROR(co_await print_loss_report(session, datasets));
  CO_RETURN_IF_ERROR(co_await restore_move_sources(session));
  co_return entry_status;
}

Task<Status> resume_purges(Session& session, const SiteLossOptions& options) {
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      "Resume purges? Deleted files whose retention period has ended are purged at once, and cannot be restored.",
      options.is_confirmed));
  co_return to_status(co_await session.get_client().call_site<pb::ResumePurges>({}));
}

}  // namespace

void add_site_loss_commands(Command admin) {
  auto& options = admin.create_options<SiteLossOptions>();

  Command declare = admin.add_command("declare-primary-lost", "At the replica: fence the primary and accept writes");
  declare.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  declare.set_footer(
      "Prints every replicated dataset and every deleted file, and copies the sources of moves whose targets "
      "were lost to /reconciled. Repeat it to print them again.");
  declare.set_client_action([&options](Session& session) { return declare_primary_lost(session, options); });

  Command resume = admin.add_command("resume-purges", "At a promoted site: let deleted files be purged again");
  resume.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  resume.set_client_action([&options](Session& session) { return resume_purges(session, options); });
  add_role_commands(admin);
}

}  // namespace paldera
