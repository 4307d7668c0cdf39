#include <sys/stat.h>

#include <set>

#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/download.h"
#include "cli/held_back_dataset.h"
#include "cli/session.h"
#include "client/deleted_files.h"
#include "client/remote_safety.h"
#include "metadata/state/missing_files.h"
#include "proto/replication.pb.h"
#include "replication/dataset_positions.h"
#include "replication/link_shares.h"
#include "status/status_text.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr std::uint32_t kEventsPerPage = 1000;

struct ReplicationOptions {
  std::string path;
  bool removes_priority = false;
};

template <typename Method>
Task<Result<typename Method::Response>> call_status_service(Session& session, typename Method::Request request) {
  request.set_shard_id(to_integer(kReplicationStatusShardId));
  return session.get_client().get_router().call_leader<Method>(request,
                                                               session.get_clock().get_deadline(kRequestTimeout));
}

struct ExportTree {
  OutputDirectory root;
  std::set<std::string> directory_paths;  // Relative to `root`. Those that make_export_directory() has made.
};

// Makes the directory `store_path` and its ancestors below `path_prefix`, without the permissions for group and others
// that their stored modes lack. One whose lookup fails, as after its removal, gets mode 0700.
Task<Status> make_export_directory(Session& session, ExportTree& tree, std::string store_path,
                                   std::string path_prefix) {
  const std::string local_path = path_prefix + store_path.substr(1);
  if (store_path == "/" || tree.directory_paths.contains(local_path)) co_return Status{};
  CO_RETURN_IF_ERROR(
      co_await make_export_directory(session, tree, std::string(get_parent_path(store_path)), path_prefix));
  const Result<pb::Entry> entry = co_await session.get_client().look_up_local_entry(store_path);
  pb::Attributes attributes;
  attributes.set_mode(S_IRWXU);
  if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY) attributes = entry->attributes();
  const Status status = co_await session.get_loop().run_blocking(
      [directory = tree.root, local_path, attributes] { return directory.make_directory(local_path, attributes); });
  if (status.is_ok()) tree.directory_paths.insert(local_path);
  co_return status;
}

// Saves the file or link `entry` under its store path, preceded by `path_prefix`.
Task<void> start_export(Session& session, TransferPool& pool, ExportTree& tree, std::string dataset_path,
                        pb::Entry entry, std::string path_prefix = "") {
  const std::string local_path = path_prefix + entry.path().substr(1);
  const Status parent_status =
      co_await make_export_directory(session, tree, std::string(get_parent_path(entry.path())), path_prefix);
  session.report_status(parent_status);
  if (!parent_status.is_ok()) co_return;
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) {
    session.report_status(co_await session.get_loop().run_blocking([directory = tree.root, local_path, entry] {
      return directory.make_symlink(local_path, entry.symlink_target(), entry.attributes());
    }));
    co_return;
  }
  DownloadItem item{
      std::move(dataset_path), entry.sequence(), {entry.size(), entry.checksum()}, entry.path(), local_path,
      entry.creation_unix_ns()};
  co_await pool.start_transfer(entry.size(), download_missing_file(session, pool, tree.root, std::move(item)));
}

// The files and links of the dataset below request.path that the peer has not acknowledged.
Task<Status> export_directory(Session& session, TransferPool& pool, ExportTree& tree, std::string dataset_path,
                              ListRequest request) {
  Client& client = session.get_client();
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(const pb::ListDirectory::Response page, co_await client.list_directory(request));
    has_more = page.has_more();
    request.select_snapshot(page);
    for (const pb::Entry& entry : page.entries()) {
      request.start_after = get_sort_key(entry);
      if (entry.staged().is_open()) {
        session.report_status(
            make_error(ErrorCode::kConflict,
                       "staged file {} is open for writing, so the bytes after its last close are not "
                       "exported; repeat this command a minute after its writer has ended",
                       entry.path()));
      }
      if (entry.type() != pb::ENTRY_TYPE_DIRECTORY && !is_entry_acknowledged(entry)) {
        co_await start_export(session, pool, tree, dataset_path, entry);
      } else if (entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
                 get_directory_dataset(client.get_settings(), entry.path()) == dataset_path) {
        CO_RETURN_IF_ERROR(co_await export_directory(
            session, pool, tree, dataset_path,
            {.path = entry.path(), .at_sequence = request.at_sequence, .at_unix_ns = request.at_unix_ns}));
      }
    }
  }
  co_return Status{};
}

// A file that was deleted, and not purged, is saved under its last name unless that is in use again.
Task<void> export_file_if_deleted(Session& session, TransferPool& pool, ExportTree& tree, std::string dataset_path,
                                  std::uint64_t file_id) {
  const auto reader = co_await session.get_client().open_file_by_id(dataset_path, file_id);
  // A symbolic link is an invalid argument.
  if (!reader.has_error(ErrorCode::kNotFound) && !reader.has_error(ErrorCode::kInvalidArgument))
    session.report_status(to_status(reader));
  if (!reader.is_ok()) co_return;
  const pb::Entry& entry = (*reader)->get_entry();
  const Result<pb::Entry> current = co_await session.get_client().look_up_local_entry(entry.path());
  if (!current.is_ok()) co_await start_export(session, pool, tree, std::move(dataset_path), entry);
}

// The deleted files that the peer has not acknowledged, or has acknowledged without their bytes.
Task<Status> export_deleted_files(Session& session, TransferPool& pool, ExportTree& tree, pb::Dataset dataset) {
  for (const std::uint64_t file_id : dataset.peer_missing_file_ids()) {
    if (file_id > dataset.remote_safe_sequence()) break;
    co_await export_file_if_deleted(session, pool, tree, dataset.path(), file_id);
  }
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset.path());
  request.set_from_sequence(dataset.remote_safe_sequence() + 1);
  request.set_limit(kEventsPerPage);
  while (request.from_sequence() <= dataset.last_sequence()) {
    CO_ASSIGN_OR_RETURN(const pb::ReadEvents::Response page, co_await session.get_client().read_events(request));
    for (const pb::Event& event : page.events()) {
      const bool is_unreplicated = event.file_id() > dataset.remote_safe_sequence();
      if (event.type() != pb::EVENT_TYPE_DELETE || !is_unreplicated) continue;
      co_await export_file_if_deleted(session, pool, tree, dataset.path(), event.file_id());
    }
    request.set_from_sequence(page.next_sequence());
  }
  co_return Status{};
}

Task<Status> export_dataset(Session& session, TransferPool& pool, ExportTree& tree, pb::Dataset dataset) {
  if (dataset.open_file_count() > 0) {
    session.report_status(make_error(ErrorCode::kConflict,
                                     "dataset {} has {} open files, which are not exported; they appear below "
                                     ".recovered/ a minute after their writers have ended, so repeat this command then",
                                     dataset.path(), dataset.open_file_count()));
  }
  if (dataset.remote_safe_sequence() == dataset.last_sequence() && !metadata::may_have_unreplicated_loss(dataset) &&
      !dataset.has_staging()) {
    co_return Status{};
  }
  if (dataset.state() != pb::DATASET_STATE_REMOVED) {
    CO_RETURN_IF_ERROR(co_await export_directory(session, pool, tree, dataset.path(), {.path = dataset.path()}));
  }
  co_return co_await export_deleted_files(session, pool, tree, std::move(dataset));
}

// A rejoin may have discarded the targets. The file id is part of the local path, because a store path can have several
// deleted files and a current one.
Task<Status> export_move_sources(Session& session, TransferPool& pool, ExportTree& tree) {
  Client& client = session.get_client();
  co_return co_await visit_deleted_files(client, "/", [&](pb::DeletedFile file) -> Task<Status> {
    const pb::Entry& entry = file.entry();
    if (!file.has_move_target() || entry.is_lost()) co_return Status{};
    co_await start_export(session, pool, tree, std::string(get_entry_dataset(client.get_settings(), entry.path())),
                          entry, fmt::format(".moved/{}/", entry.sequence()));
    co_return Status{};
  });
}

Task<Status> export_unreplicated(Session& session, const ReplicationOptions& options) {
  if (const pb::ClusterMap& map = session.get_client().get_view().get_map(); map.role() == pb::SITE_ROLE_REPLICA) {
    co_return make_error(ErrorCode::kConflict,
                         "site {} is the replica, so it lacks those files: run this command at site {}",
                         map.settings().site_name(), map.peer().site_name());
  }
  CO_ASSIGN_OR_RETURN(const OutputDirectory directory, OutputDirectory::open_root(options.path, true));
  ExportTree tree{directory, {}};
  TransferPool pool(session);
  const Status status =
      co_await visit_site_datasets(session.get_client(), {}, [&](const pb::Dataset& dataset) -> Task<Status> {
        // The other datasets may hold the only copies of their files too.
        const Status outcome = co_await export_dataset(session, pool, tree, dataset);
        if (!outcome.is_ok())
          session.report_status(add_context(outcome.get_error(), "cannot export " + dataset.path()));
        co_return Status{};
      });
  if (session.get_client().get_view().get_map().role() == pb::SITE_ROLE_FENCED) {
    session.report_status(co_await export_move_sources(session, pool, tree));
  }
  co_await pool.join_transfers();
  co_await session.print_result(pool.get_summary(), "");
  co_return status;
}

Task<Status> set_priority(Session& session, const ReplicationOptions& options) {
  pb::SetReplicationPriority::Request request;
  request.set_path(options.path);
  request.set_is_prioritized(!options.removes_priority);
  co_return to_status(co_await call_status_service<pb::SetReplicationPriority>(session, request));
}

Task<Status> print_replication_status(Session& session) {
  CO_ASSIGN_OR_RETURN(const auto status, co_await call_status_service<pb::GetReplicationStatus>(session, {}));
  for (const std::string& path : status.priority().paths()) {
    co_await session.print_result(JsonObject().add_string("type", "priority").add_string("path", path),
                                  "priority   " + escape_control_characters(path));
  }
  for (const pb::HeldBackDataset& dataset : status.held_back_datasets()) {
    co_await session.print_result(describe_held_back_dataset(dataset).add_string("type", "held_back"),
                                  "held back  " + escape_control_characters(format_held_back_dataset(dataset)));
  }
  co_return Status{};
}

}  // namespace

void add_replication_commands(Command admin) {
  auto& options = admin.create_options<ReplicationOptions>();

  Command export_files = admin.add_command("export-unreplicated",
                                           "At a primary: download the files that the replica has not acknowledged");
  export_files.add_argument("DIR", "Local directory", store_text(options.path));
  export_files.set_client_action([&options](Session& session) { return export_unreplicated(session, options); });

  Command prioritize = admin.add_command("prioritize", "At the replica: replicate the datasets at or below PATH first");
  prioritize.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  prioritize.add_flag("--off", "Remove the priority", options.removes_priority);
  prioritize.set_client_action([&options](Session& session) { return set_priority(session, options); });

  admin.add_command("replication", "At the replica: list the priority paths and the datasets that are held back")
      .set_client_action(print_replication_status);
}

}  // namespace paldera
