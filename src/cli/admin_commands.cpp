#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/quarantine_commands.h"
#include "cli/session.h"
#include "client/deleted_files.h"
#include "metadata/service/move_targets.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/unreplicated_copies.h"
#include "proto/admin.pb.h"
#include "proto/repair.pb.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

constexpr Duration kCopySearchTimeout = 60s;
constexpr Duration kRoleCheckTimeout = 30s;

struct AdminOptions {
  std::string path;
  bool is_confirmed = false;
  bool is_forced = false;
};

// The last deletion that was checked, by dataset.
using DeletionSequences = std::map<std::string, std::uint64_t>;

Task<Status> purge_in_dataset(Client& client, std::string dataset_path, std::string path,
                              const std::optional<DeletionSequences>& checked, std::uint64_t& purged_count) {
  pb::Mutation mutation;
  if (checked) {
    const auto found = checked->find(dataset_path);
    mutation.mutable_purge_files()->set_max_deletion_sequence(found != checked->end() ? found->second : 0);
  }
  mutation.set_dataset_path(std::move(dataset_path));
  mutation.mutable_purge_files()->set_path(std::move(path));
  CO_ASSIGN_OR_RETURN(const pb::MutationResult result, co_await client.apply_mutation(std::move(mutation)));
  purged_count += result.affected_count();
  co_return Status{};
}

// Fails if a deleted file at or below `path` is the source of a move whose target the replica site lacks, or this
// site has lost with its primary. Returns nothing at a site that has no such files.
Task<Result<std::optional<DeletionSequences>>> check_moved_files(Client& client, std::string path) {
  const ClusterView& view = client.get_view();
  const bool may_have_moves = view.get_map().role() == pb::SITE_ROLE_PRIMARY || view.get_map().has_lost_primary();
  if (!may_have_moves) co_return std::nullopt;
  // They are read first, because the listing may pass a path before it is deleted.
  DeletionSequences sequences;
  const std::string_view entry_dataset = get_entry_dataset(view.get_settings(), path);
  const auto add_dataset = [&](const pb::Dataset& dataset) -> Task<Status> {
    if (dataset.path() == entry_dataset || is_path_within(dataset.path(), path)) {
      sequences[dataset.path()] = dataset.last_sequence();
    }
    co_return Status{};
  };
  if (get_directory_dataset(view.get_settings(), path) == path) {
    CO_RETURN_IF_ERROR(co_await visit_site_datasets(client, {}, add_dataset));
  } else {
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(client, std::string(entry_dataset)));
    CO_RETURN_IF_ERROR(co_await add_dataset(dataset));
  }
  std::vector<pb::DeletedFile> files;
  const auto check_files = [&]() -> Task<Status> {
    const Deadline deadline = client.get_runtime().clock.get_deadline(kCopySearchTimeout);
    CO_ASSIGN_OR_RETURN(const auto copy_paths,
                        co_await metadata::find_unreplicated_copies(view, client.get_router(), files, path, deadline));
    if (!copy_paths.empty()) {
      const auto& [index, copy_path] = *copy_paths.begin();
      co_return make_error(ErrorCode::kConflict,
                           "{} may have been moved to {}, which is not remote-safe, so a purge would remove the only "
                           "copy at the replica site (--force accepts that); nothing was purged",
                           files[index].entry().path(), copy_path);
    }
    std::map<std::size_t, std::string> target_paths;
    if (view.get_map().has_lost_primary()) {
      CO_ASSIGN_OR_RETURN(target_paths,
                          co_await metadata::find_missing_move_targets(view, client.get_router(), files, deadline));
    }
    if (!target_paths.empty()) {
      co_return make_error(ErrorCode::kConflict,
                           "{} may have been moved to a path that was lost with the primary site, so a purge may "
                           "remove its only copy (--force accepts that); nothing was purged",
                           files[target_paths.begin()->first].entry().path());
    }
    files.clear();
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, path, [&](pb::DeletedFile file) -> Task<Status> {
    files.push_back(std::move(file));
    if (files.size() < metadata::kMaxPageItemCount) co_return Status{};
    co_return co_await check_files();
  }));
  CO_RETURN_IF_ERROR(co_await check_files());
  co_return sequences;
}

// The checks of a purge depend on the role in the client's map, whose server may have missed a change of roles.
Task<Status> check_role_for_purge(Client& client, std::string path) {
  const pb::SiteRole role = client.get_view().get_map().role();
  if (is_read_only_site(role)) {
    co_return make_error(ErrorCode::kReadOnlySite, "site {} is read-only: {}", client.get_settings().site_name(),
                         get_read_only_cause(role));
  }
  if (role != pb::SITE_ROLE_STANDALONE) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::GetStatus>({}));
  // An isolated manager does not know that it was replaced. A shard's leader confirms its leadership.
  pb::GetShardSummary::Request request;
  request.set_shard_id(
      to_integer(get_dataset_shard(client.get_settings(), get_entry_dataset(client.get_settings(), path))));
  CO_ASSIGN_OR_RETURN(const auto shard, co_await client.get_router().call_leader<pb::GetShardSummary>(
                                            request, client.get_runtime().clock.get_deadline(kRoleCheckTimeout)));
  if (response.status().role() == role && !shard.has_peer_site()) co_return Status{};
  co_return Error{ErrorCode::kUnavailable, "the site's role has changed; nothing was purged, so repeat the command"};
}

Task<Status> purge_files(Session& session, const AdminOptions& options) {
  CO_RETURN_IF_ERROR(co_await check_role_for_purge(session.get_client(), options.path));
  if (are_purges_suspended(session.get_client().get_view().get_map())) {
    co_return Error{ErrorCode::kConflict,
                    "purges are suspended because this site was promoted: check 'ls -r --deleted /', then run "
                    "'admin resume-purges'"};
  }
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Purge the deleted files at or below {}, so that they cannot be restored?", options.path),
      options.is_confirmed));
  Client& client = session.get_client();
  std::optional<DeletionSequences> checked;
  if (!options.is_forced) {
    CO_ASSIGN_OR_RETURN(checked, co_await check_moved_files(client, options.path));
  }
  const pb::SiteSettings settings = client.get_view().get_settings();
  const std::string entry_dataset(get_entry_dataset(settings, options.path));
  std::uint64_t purged_count = 0;
  if (options.path != "/")
    CO_RETURN_IF_ERROR(co_await purge_in_dataset(client, entry_dataset, options.path, checked, purged_count));
  if (get_directory_dataset(settings, options.path) == options.path) {
    // The shards also list the removed datasets, which no directory does.
    CO_RETURN_IF_ERROR(co_await visit_site_datasets(client, {}, [&](const pb::Dataset& dataset) -> Task<Status> {
      if (!is_path_within(dataset.path(), options.path)) co_return Status{};
      co_return co_await purge_in_dataset(client, dataset.path(), dataset.path(), checked, purged_count);
    }));
  }
  co_await session.print_result(JsonObject().add_string("path", options.path).add_number("purged_count", purged_count),
                                fmt::format("Purged {} files", purged_count));
  co_return Status{};
}

// kConflict if the file is readable.
Task<Status> record_unreadable_file(Session& session, const AdminOptions& options, std::unique_ptr<FileReader> reader) {
  Client& client = session.get_client();
  if (reader->get_entry().is_lost()) co_return Status{};
  if (reader->get_entry().has_staged()) {
    co_return make_error(ErrorCode::kConflict, "{} is staged: delete or replace it instead", options.path);
  }
  const Result<VerifyReport> report = co_await reader->verify_file();
  if (report.is_ok()) co_return make_error(ErrorCode::kConflict, "{} is readable, so it is not lost", options.path);
  // A layout that contradicts the file's checksum can never be read or replicated.
  if (!report.has_error(ErrorCode::kDataLoss) && !report.has_error(ErrorCode::kChecksumMismatch)) {
    // Only the operator knows whether the servers that are down will return.
    CO_ASSIGN_OR_RETURN(const FileHealth health, co_await reader->get_health());
    if (health.margin >= 0) co_return report.get_error();
  }
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      fmt::format("Record {} as permanently lost, even if its servers return?", options.path), options.is_confirmed));
  pb::Mutation mutation;
  mutation.set_dataset_path(std::string(get_entry_dataset(client.get_view().get_settings(), options.path)));
  mutation.mutable_record_lost_file()->set_file_id(reader->get_entry().sequence());
  mutation.mutable_record_lost_file()->set_creation_unix_ns(reader->get_entry().creation_unix_ns());
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

// The deleted files of the path hold back replication and a rejoin as its current file does.
Task<Status> record_lost_file(Session& session, const AdminOptions& options) {
  Client& client = session.get_client();
  bool has_lost_deleted_file = false;
  const auto record_deleted_file = [&](pb::DeletedFile file) -> Task<Status> {
    if (file.entry().path() != options.path || file.entry().type() != pb::ENTRY_TYPE_FILE) co_return Status{};
    const std::string dataset_path(get_entry_dataset(client.get_settings(), options.path));
    CO_ASSIGN_OR_RETURN(auto reader, co_await client.open_file_by_id(dataset_path, file.entry().sequence()));
    if (reader->get_entry().is_lost() || (co_await reader->verify_file()).is_ok()) co_return Status{};
    has_lost_deleted_file = true;
    co_return co_await record_unreadable_file(session, options, std::move(reader));
  };
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, options.path, record_deleted_file));
  auto reader = co_await client.open_file(options.path, RedirectPolicy::kRefuse);
  if (has_lost_deleted_file && (!reader.is_ok() || (co_await (*reader)->verify_file()).is_ok())) co_return Status{};
  CO_RETURN_IF_ERROR(reader);
  co_return co_await record_unreadable_file(session, options, *std::move(reader));
}

Task<Status> list_lost_files(Session& session) {
  for (pb::ListLostFiles::Request request;;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await session.get_client().call_site<pb::ListLostFiles>(request));
    for (const pb::ListLostFiles::File& file : page.files()) {
      const std::string segment_name = fmt::format("{}", SegmentId{file.segment_id()});
      co_await session.print_result(JsonObject()
                                        .add_string("path", file.path())
                                        .add_number("file_id", file.file_id())
                                        .add_string("segment", segment_name),
                                    fmt::format("{}  {}", segment_name, escape_control_characters(file.path())));
    }
    if (!page.has_cursor()) co_return Status{};
    *request.mutable_cursor() = page.cursor();
  }
}

}  // namespace

void add_admin_commands(Command admin) {
  auto& options = admin.create_options<AdminOptions>();

  Command purge = admin.add_command("purge", "End the retention of the deleted files at or below PATH");
  purge.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  purge.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  purge.add_flag("--force", "Also purge files whose copy in another dataset is not remote-safe", options.is_forced);
  purge.set_client_action([&options](Session& session) { return purge_files(session, options); });

  Command record_lost =
      admin.add_command("record-lost", "Record that a file is unreadable, so that replication passes it");
  record_lost.add_argument("PATH", "Store path of the file", store_parsed(options.path, normalize_path));
  record_lost.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  record_lost.set_client_action([&options](Session& session) { return record_lost_file(session, options); });

  admin.add_command("lost-files", "List the files in segments that have too few chunks to be read")
      .set_client_action(list_lost_files);
  add_quarantine_commands(admin);
}

}  // namespace paldera
