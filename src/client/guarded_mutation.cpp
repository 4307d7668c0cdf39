#include "client/guarded_mutation.h"

#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/entry_identity.h"

namespace paldera {
namespace {

std::vector<std::string> list_destroyed_paths(const pb::Mutation& mutation) {
  switch (mutation.operation_case()) {
    case pb::Mutation::kDeleteFile:
      return {mutation.delete_file().path()};
    case pb::Mutation::kRemoveDirectory:
      if (mutation.remove_directory().requires_implicit()) return {};
      return {mutation.remove_directory().path()};
    case pb::Mutation::kRename:
      if (mutation.rename().keeps_target()) return {mutation.rename().old_path()};
      return {mutation.rename().old_path(), mutation.rename().new_path()};
    case pb::Mutation::kOpenStagedFile:
      if (!mutation.open_staged_file().truncates() || mutation.open_staged_file().is_exclusive()) return {};
      return {mutation.open_staged_file().path()};
    case pb::Mutation::kWriteFile: {
      const pb::WriteFile& write = mutation.write_file();
      const bool binds_name = write.publishes() && write.draft_kind() != pb::DRAFT_KIND_STAGED &&
                              write.relocated_file_id() == 0 && write.relocated_staged_id() == 0;
      if (!binds_name || !write.accepts_identical()) return {};
      return {write.path()};
    }
    default:
      return {};
  }
}

std::vector<std::string> list_unguarded_paths(const pb::Mutation& mutation) {
  std::vector<std::string> paths = list_destroyed_paths(mutation);
  for (const pb::ExpectedEntry& expected : mutation.expected_entries()) {
    const pb::EntryIdentity& identity = expected.identity();
    if (identity.staged_id() == 0 || identity.staged_version() != 0) std::erase(paths, expected.path());
  }
  return paths;
}

// After an error, the mutation expects the name to be free.
Task<Status> add_expected_entry(SiteConnection& site, std::string path, pb::Mutation& mutation,
                                std::vector<pb::Entry>& destroyed_entries) {
  pb::ExpectedEntry& expected = *mutation.add_expected_entries();
  expected.set_path(path);
  pb::LookUp::Request request;
  request.set_path(path);
  const auto response = co_await site.call_dataset<pb::LookUp>(get_entry_dataset(site.get_settings(), path), request);
  if (response.has_error(ErrorCode::kNotFound)) co_return Status{};
  CO_RETURN_IF_ERROR(response);
  const pb::Entry& entry = response->entry();
  // A close replaces only a staged entry.
  if (!mutation.has_write_file() || entry.has_staged()) destroyed_entries.push_back(entry);
  expected = make_expected_entry(std::move(path), entry);
  // Also of an open file, although its version may change so fast that every attempt fails.
  expected.mutable_identity()->set_staged_version(entry.staged().version());
  co_return Status{};
}

}  // namespace

bool needs_guard(const pb::Mutation& mutation) { return !list_unguarded_paths(mutation).empty(); }

Task<Result<pb::MutationResult>> send_guarded_mutation(SiteConnection& site, pb::Mutation mutation,
                                                       CallerCheck check_caller, MutationSender send_mutation) {
  const Deadline deadline = site.get_operation_deadline();
  // Most closes bind a free name, which needs no lookup.
  if (mutation.has_write_file()) {
    pb::Mutation exclusive_write = mutation;
    exclusive_write.mutable_write_file()->set_accepts_identical(false);
    if (check_caller) CO_RETURN_IF_ERROR(check_caller({}));
    CO_ASSIGN_OR_RETURN(pb::MutationResult result, co_await send_mutation(std::move(exclusive_write)));
    if (!from_proto(result.status()).has_error(ErrorCode::kAlreadyExists)) co_return result;
  }
  while (true) {
    pb::Mutation guarded = mutation;
    Status lookup_status;
    std::vector<pb::Entry> destroyed_entries;
    for (std::string& path : list_unguarded_paths(mutation)) {
      const Status status = co_await add_expected_entry(site, std::move(path), guarded, destroyed_entries);
      if (status.is_ok()) continue;
      if (is_transient(status.get_error().code)) co_return status.get_error();
      lookup_status = status;  // The shard probably refuses the mutation too, and records that in its audit log.
    }
    if (check_caller) CO_RETURN_IF_ERROR(check_caller(destroyed_entries));
    CO_ASSIGN_OR_RETURN(pb::MutationResult result, co_await send_mutation(std::move(guarded)));
    if (!result.has_unexpected_entry_index() ||
        std::cmp_less(result.unexpected_entry_index(), mutation.expected_entries_size())) {
      co_return result;
    }
    CO_RETURN_IF_ERROR(lookup_status);
    if (site.get_clock().get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "{}, at each attempt", result.status().message());
    }
  }
}

}  // namespace paldera
