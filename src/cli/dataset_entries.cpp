#include "cli/dataset_entries.h"

#include "base/log.h"
#include "base/path.h"
#include "cli/exit_status.h"

namespace paldera {
namespace {

// A rename keeps the file's access rights, and cannot be interrupted.
Task<Status> rename_conflicting_entry(Client& client, pb::Entry entry) {
  const std::string suffix = fmt::format(".reconciled-{}", entry.sequence());
  const std::string name = std::string(get_base_name(entry.path()).substr(0, kMaxNameBytes - suffix.size())) + suffix;
  const std::string new_path = join_path(get_parent_path(entry.path()), name);
  pb::Mutation mutation;
  mutation.mutable_rename()->set_old_path(entry.path());
  mutation.mutable_rename()->set_new_path(new_path);
  mutation.mutable_rename()->set_frees_dataset_name(true);
  CO_RETURN_IF_ERROR(co_await client.apply_mutation(std::move(mutation)));
  print_notice(fmt::format("{} had the name of a dataset, and is now {}", escape_control_characters(entry.path()),
                           escape_control_characters(new_path)));
  co_return Status{};
}

// Returns whether an ancestor of `path` was a file or link. If a failed lookup misses one, making `path` fails.
Task<Result<bool>> rename_conflicting_ancestor(Client& client, std::string path) {
  for (std::string_view ancestor = get_parent_path(path); ancestor != "/"; ancestor = get_parent_path(ancestor)) {
    const Result<pb::Entry> entry = co_await client.look_up_local_entry(std::string(ancestor));
    if (!entry.is_ok()) continue;
    if (entry->type() == pb::ENTRY_TYPE_DIRECTORY) break;
    CO_RETURN_IF_ERROR(co_await rename_conflicting_entry(client, *entry));
    co_return true;
  }
  co_return false;
}

Task<Status> restore_dataset_entry(Client& client, std::string path) {
  Result<pb::Entry> entry = co_await client.look_up_local_entry(path);
  if (!entry.is_ok() && client.get_view().get_format_version() >= 5) {
    CO_ASSIGN_OR_RETURN(const bool is_renamed, co_await rename_conflicting_ancestor(client, path));
    if (is_renamed) entry = co_await client.look_up_local_entry(path);
  }
  if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
  if (entry.is_ok() && client.get_view().get_format_version() >= 5) {
    CO_RETURN_IF_ERROR(co_await rename_conflicting_entry(client, *entry));
  }
  // After kPrimaryUnreachable the parent's names are outdated, and the mutation leaves an existing entry unchanged.
  const bool is_unknown = entry.has_error(ErrorCode::kPrimaryUnreachable);
  if (!entry.is_ok() && !is_unknown && !entry.has_error(ErrorCode::kNotFound)) co_return entry.get_error();
  pb::Mutation mutation;
  pb::Mutation::MakeDirectory& creation = *mutation.mutable_make_directory();
  creation.set_path(path);
  creation.set_creates_parents(true);
  creation.set_is_implicit(true);
  creation.set_restores_access(true);
  CO_RETURN_IF_ERROR(co_await client.apply_mutation(std::move(mutation)));
  if (!is_unknown) {
    print_notice(fmt::format("dataset {} had no entry in its parent directory, and is listed again",
                             escape_control_characters(path)));
  }
  co_return Status{};
}

}  // namespace

Task<Status> restore_dataset_entries(Session& session, const std::map<std::string, pb::Dataset>& datasets) {
  Status first_failure;
  for (const auto& [path, dataset] : datasets) {
    if (path == "/" || dataset.state() == pb::DATASET_STATE_REMOVED) continue;
    const Status status = co_await restore_dataset_entry(session.get_client(), path);
    if (status.is_ok()) continue;
    const Error error =
        add_context(status.get_error(), fmt::format("listings may omit dataset {}; remove the cause, and repeat the "
                                                    "command, which has promoted this site",
                                                    path));
    if (is_transient(error.code)) co_return error;
    if (first_failure.is_ok()) first_failure = error;
  }
  co_return first_failure;
}

}  // namespace paldera
