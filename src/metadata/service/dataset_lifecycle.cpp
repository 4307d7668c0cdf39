#include "metadata/service/dataset_lifecycle.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "metadata/service/ancestor_access.h"
#include "metadata/state/dataset_reader.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/staging_prefixes.h"

namespace paldera::metadata {
namespace {

constexpr std::uint64_t kMaxParentCallCount = 32;

std::uint32_t get_shard_number(const ShardSession& session, std::string_view dataset_path) {
  return to_integer(get_dataset_shard(session.get_settings(), dataset_path));
}

// 0 unless the dataset is removed and the last deletion of `file_path` has ancestor ids.
std::uint64_t find_former_root_id(const ShardSession& session, std::string_view dataset_path,
                                  std::string_view file_path) {
  const std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  if (!record || is_live_dataset(*record)) return 0;
  const DatasetReader reader(session.get_state(), *record);
  const std::vector<std::uint64_t> file_ids = reader.list_deleted_files(file_path, false, 1);
  const std::optional<pb::EventRecord> creation = file_ids.empty() ? std::nullopt : reader.read_event(file_ids.front());
  if (!creation || creation->inode().deletion().ancestor_ids().empty()) return 0;
  return creation->inode().deletion().ancestor_ids(0);
}

}  // namespace

Task<Status> DatasetLifecycle::ensure_dataset(ShardSession& session, const Principal& principal, std::string path,
                                              bool creates_entry, Deadline deadline, bool checks_reservation,
                                              bool restores_file) {
  while (true) {
    const std::optional<pb::DatasetRecord> record = session.read_dataset(path);
    CO_RETURN_IF_ERROR(session.check_active());
    if (record && is_live_dataset(*record)) co_return Status{};
    if (session.get_clock().get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "dataset '{}' was not created before the deadline", path);
    }
    if (!session.datasets_in_creation.insert(path).second) {
      co_await session.wait_for_dataset_change(path, deadline);
      continue;
    }
    const ScopeExit end_creation([&] {
      session.datasets_in_creation.erase(path);
      session.notify_dataset_waiters(path);
    });
    CO_RETURN_IF_ERROR(
        co_await create_dataset(session, principal, path, creates_entry, deadline, checks_reservation, restores_file));
  }
}

Task<Status> DatasetLifecycle::restore_former_entries(ShardSession& session, const Principal& principal,
                                                      std::string path, std::string file_path, Deadline deadline) {
  const std::uint64_t root_id = find_former_root_id(session, path, file_path);
  if (root_id == 0) co_return Status{};
  CO_RETURN_IF_ERROR(co_await complete_removal(session, path, deadline));
  co_return co_await restore_entry(session, principal, std::move(path), root_id, deadline);
}

Task<Status> DatasetLifecycle::restore_entry(ShardSession& session, const Principal& principal, std::string path,
                                             std::uint64_t directory_id, Deadline deadline) {
  if (path == "/") co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto access, co_await fetch_access(session, router_, path, directory_id, deadline));
  if (!access) co_return Status{};  // It returns by path.
  CO_RETURN_IF_ERROR(
      co_await restore_entry(session, principal, std::string(get_parent_path(path)), access->root_id(), deadline));
  co_return to_status(
      co_await make_entry(session, principal, std::move(path), deadline, true, true, access->attributes()));
}

Task<Status> DatasetLifecycle::create_dataset(ShardSession& session, const Principal& principal, std::string path,
                                              bool creates_entry, Deadline deadline, bool checks_reservation,
                                              bool restores_file) {
  pb::Operation operation;
  pb::Operation::CreateDataset& creation = *operation.mutable_create_dataset();
  creation.set_path(path);
  creation.set_is_staging(!restores_file && is_staged_by_default(session.get_view(), path));
  if (path != "/") {
    CO_RETURN_IF_ERROR(co_await complete_removal(session, path, deadline));
    Task<Result<pb::Entry>> request =
        creates_entry ? make_entry(session, principal, path, deadline, checks_reservation, restores_file)
                      : look_up_entry(session, path, deadline);
    CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await request);
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) {
      co_return make_error(creates_entry ? ErrorCode::kNotDirectory : ErrorCode::kNotFound, "'{}' is not a directory",
                           path);
    }
    creation.set_parent_sequence(entry.sequence());
    creation.set_is_replicated_from_peer(entry.is_replicated_from_peer());
    creation.set_has_incomplete_parent(entry.has_incomplete_parent());
    creation.set_is_restored(restores_file && entry.is_implicit());
  }
  const Status status =
      to_status(co_await session.submit_operation(std::move(operation), CommandPriority::kMaintenance, deadline));
  // After kConflict the dataset is being removed, and the caller's next attempt completes that.
  co_return status.has_error(ErrorCode::kConflict) ? Status{} : status;
}

Task<Result<pb::Entry>> DatasetLifecycle::look_up_entry(ShardSession& session, std::string path, Deadline deadline) {
  pb::LookUp::Request request;
  request.set_shard_id(get_shard_number(session, get_parent_path(path)));
  request.set_path(std::move(path));
  CO_ASSIGN_OR_RETURN(const auto response, co_await router_.call_leader<pb::LookUp>(request, deadline));
  co_return response.entry();
}

Task<Result<pb::Entry>> DatasetLifecycle::make_entry(ShardSession& session, const Principal& principal,
                                                     std::string path, Deadline deadline, bool checks_reservation,
                                                     bool restores_file, std::optional<pb::Attributes> access) {
  // The ancestors are created with the server's key, so the caller's right to create the beamline is checked here.
  const std::string beamline_path(get_path_prefix(path, 1));
  if (!principal.has_permission(pb::PERMISSION_ADMIN, beamline_path)) {
    Result<pb::Entry> beamline = co_await look_up_entry(session, beamline_path, deadline);
    if (beamline.has_error(ErrorCode::kNotFound)) {
      co_return make_error(ErrorCode::kPermissionDenied, "beamline '{}' does not exist; only an admin key creates one",
                           beamline_path);
    }
    if (!beamline.is_ok() || path == beamline_path) co_return beamline;
  }
  pb::Mutation mutation;
  mutation.mutable_make_directory()->set_path(path);
  mutation.mutable_make_directory()->set_creates_parents(true);
  mutation.mutable_make_directory()->set_is_implicit(true);
  mutation.mutable_make_directory()->set_restores_access(restores_file);
  if (access) *mutation.mutable_make_directory()->mutable_attributes() = *std::move(access);
  mutation.mutable_make_directory()->set_checks_reservation(checks_reservation);
  const Result<pb::MutationResult> result = co_await mutate_parent(session, path, std::move(mutation), deadline);
  if (result.has_error(ErrorCode::kAlreadyExists)) {
    co_return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", path);
  }
  CO_RETURN_IF_ERROR(result);
  co_return result->entry();
}

Task<Result<pb::MutationResult>> DatasetLifecycle::mutate_parent(ShardSession& session, std::string path,
                                                                 pb::Mutation mutation, Deadline deadline) {
  mutation.set_client_id(session.get_random().generate_uint64() | 1);
  mutation.set_dataset_path(std::string(get_parent_path(path)));
  pb::Mutate::Request request;
  request.set_shard_id(get_shard_number(session, mutation.dataset_path()));
  *request.add_mutations() = std::move(mutation);
  Semaphore& limit =
      parent_call_limits_.try_emplace({request.shard_id(), get_path_depth(path)}, kMaxParentCallCount).first->second;
  const Semaphore::Permit permit = co_await limit.acquire_permit();
  CO_ASSIGN_OR_RETURN(const auto response, co_await router_.call_leader<pb::Mutate>(request, deadline));
  if (response.results_size() != 1) co_return Error{ErrorCode::kInternal, "a Mutate response has no result"};
  CO_RETURN_IF_ERROR(from_proto(response.results(0).status()));
  co_return response.results(0);
}

Task<Result<std::uint64_t>> DatasetLifecycle::find_replaced_entry(ShardSession& session, std::string path,
                                                                  Deadline deadline) {
  const auto read_parent_sequence = [&]() -> std::uint64_t {
    const std::optional<pb::DatasetRecord> record = session.read_dataset(path);
    return record && is_live_dataset(*record) ? record->dataset().parent_sequence() : 0;
  };
  const std::uint64_t parent_sequence = read_parent_sequence();
  if (parent_sequence == 0) co_return 0;
  const Result<pb::Entry> entry = co_await look_up_entry(session, path, deadline);
  CO_RETURN_IF_ERROR(session.check_active());
  if (entry.has_error(ErrorCode::kNotFound)) co_return 0;
  CO_RETURN_IF_ERROR(entry);
  // After a concurrent removal, the entry belongs to the next dataset of that name.
  const bool is_replaced = entry->type() == pb::ENTRY_TYPE_DIRECTORY && entry->sequence() != parent_sequence &&
                           read_parent_sequence() == parent_sequence;
  co_return is_replaced ? entry->sequence() : 0;
}

Task<Status> DatasetLifecycle::complete_removal(ShardSession& session, std::string path, Deadline deadline) {
  const std::optional<pb::DatasetRecord> record = session.read_dataset(path);
  if (!record || record->pending_removal_sequence() == 0) co_return session.check_active();
  pb::Mutation mutation;
  pb::Mutation::RemoveDatasetEntry& removal = *mutation.mutable_remove_dataset_entry();
  removal.set_path(path);
  removal.set_entry_sequence(record->dataset().parent_sequence());
  removal.set_child_sequence(record->pending_removal_sequence());
  removal.set_requires_implicit(record->removal_requires_implicit());
  CO_RETURN_IF_ERROR(co_await mutate_parent(session, path, std::move(mutation), deadline));

  pb::Operation operation;
  operation.mutable_confirm_dataset_removal()->set_path(path);
  operation.mutable_confirm_dataset_removal()->set_removal_sequence(record->pending_removal_sequence());
  co_return to_status(co_await session.submit_operation(std::move(operation), CommandPriority::kMaintenance, deadline));
}

Task<Result<std::int64_t>> DatasetLifecycle::read_child_time(ShardSession& session, std::string path,
                                                             Deadline deadline) {
  pb::ReadEvents::Request request;
  request.set_shard_id(get_shard_number(session, path));
  request.set_dataset_path(std::move(path));
  const auto response = co_await router_.call_leader<pb::ReadEvents>(request, deadline);
  if (response.has_error(ErrorCode::kNotFound)) co_return 0;
  CO_RETURN_IF_ERROR(response);
  co_return response->time_unix_ns();
}

Task<Status> DatasetLifecycle::wait_for_dependencies(ShardSession& session, std::string dataset_path,
                                                     const pb::Event& event, Deadline deadline) {
  if (event.parent_sequence() == 0 && event.child_sequence() == 0) co_return Status{};
  // A replacement has no readers, and the other dataset may be waiting for its own reconciliation.
  if (const auto record = session.read_dataset(dataset_path); record && record->has_replacement()) co_return Status{};
  // A trimmed event binds no name, and the parent may have to pass an earlier removal, which waits for it.
  if (event.parent_sequence() != 0 && event.type() != pb::EVENT_TYPE_TRIMMED) {
    CO_RETURN_IF_ERROR(co_await wait_for_sequence(session, std::string(get_parent_path(dataset_path)),
                                                  event.parent_sequence(), deadline));
  }
  if (event.child_sequence() == 0) co_return Status{};
  co_return co_await wait_for_sequence(session, event.path(), event.child_sequence(), deadline);
}

Task<Status> DatasetLifecycle::wait_for_sequence(ShardSession& session, std::string dataset_path,
                                                 std::uint64_t sequence, Deadline deadline) {
  pb::ReadEvents::Request request;
  request.set_shard_id(get_shard_number(session, dataset_path));
  request.set_dataset_path(dataset_path);
  request.set_from_sequence(sequence);
  request.set_wait_ns(session.get_failure_timeout().count());
  deadline = std::min(deadline, session.get_clock().get_deadline(2 * session.get_failure_timeout()));
  const auto response = co_await router_.call_leader<pb::ReadEvents>(request, deadline);
  if (response.is_ok() && response->dataset().last_sequence() >= sequence) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "dataset '{}' has not reached event {} at this site", dataset_path,
                       sequence);
}

}  // namespace paldera::metadata
