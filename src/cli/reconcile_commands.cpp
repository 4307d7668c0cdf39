#include <algorithm>

#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/reconciliation_report.h"
#include "cli/session.h"
#include "replication/reconciliation_client.h"

namespace paldera {
namespace {

struct ReconcileOptions {
  std::string path;
  std::vector<std::string> lost_paths;
  bool is_confirmed = false;
};

Task<Status> print_diverged_datasets(Session& session) {
  CO_ASSIGN_OR_RETURN(const auto paths, co_await list_diverged_datasets(session.get_client()));
  for (const std::string& path : paths) {
    co_await session.print_result(JsonObject().add_string("path", path), escape_control_characters(path));
  }
  co_return Status{};
}

Task<Status> reconcile_dataset(Session& session, const ReconcileOptions& options, std::string dataset_path) {
  const auto show_counts = [&](const auto& progress) {
    session.show_progress(format_reconciliation_counts(dataset_path, progress));
  };
  const auto outcome = co_await run_reconciliation(session.get_client(), dataset_path, show_counts, options.lost_paths);
  session.show_progress("");
  CO_RETURN_IF_ERROR(outcome);
  co_await print_reconciliation(session, dataset_path, *outcome);
  co_return Status{};
}

Task<Status> reconcile_datasets(Session& session, const ReconcileOptions& options) {
  const pb::ClusterMap& map = session.get_client().get_view().get_map();
  if (map.role() != pb::SITE_ROLE_REPLICA) {
    co_return make_error(ErrorCode::kConflict, "site {} is not a replica: run this at the site that pulls",
                         map.settings().site_name());
  }
  CO_ASSIGN_OR_RETURN(const auto paths, co_await plan_reconciliation(session.get_client(), options.path));
  if (paths.empty()) co_return Status{};
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Copy what only this site has of {} diverged datasets to the primary, and replicate them again?",
                  paths.size()),
      options.is_confirmed));
  std::vector<std::string> failed_paths;
  for (const std::string& path : paths) {
    // The merge of the parent must come first, because it creates this dataset's entry with its mode and owner.
    const auto failed_ancestor = std::ranges::find_if(
        failed_paths, [&](const std::string& failed_path) { return is_path_within(path, failed_path); });
    if (failed_ancestor != failed_paths.end()) {
      session.report_status(make_error(
          ErrorCode::kConflict, "dataset {} is skipped until its ancestor {} is reconciled", path, *failed_ancestor));
      continue;
    }
    const Status status = co_await reconcile_dataset(session, options, path);
    if (!status.is_ok()) failed_paths.push_back(path);
    session.report_status(status);
  }
  co_return Status{};
}

}  // namespace

void add_reconcile_commands(Command admin) {
  auto& options = admin.create_options<ReconcileOptions>();

  admin.add_command("diverged", "List the datasets whose histories differ between the sites")
      .set_client_action(print_diverged_datasets);

  Command reconcile =
      admin.add_command("reconcile", "At the replica: merge the diverged datasets at, below and above PATH");
  reconcile.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  reconcile.add_option("--lost", "FILE", "Give this file up if this site cannot read it; may be repeated",
                       [&options](const std::string& text) -> Status {
                         ASSIGN_OR_RETURN(options.lost_paths.emplace_back(), normalize_path(text));
                         return {};
                       });
  reconcile.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  reconcile.set_client_action([&options](Session& session) { return reconcile_datasets(session, options); });
}

}  // namespace paldera
