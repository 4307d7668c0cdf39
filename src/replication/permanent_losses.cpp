#include "replication/permanent_losses.h"

#include "base/semaphore.h"
#include "metadata/state/missing_files.h"
#include "replication/dataset_positions.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMaxConcurrentCheckCount = 64;

// A file that was recorded as lost keeps its extents, and a rollback of the primary may make it readable again.
Task<Result<bool>> is_published_without_bytes(Client& client, std::string dataset_path, std::uint64_t file_id) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  request.set_from_sequence(file_id);
  request.set_limit(1);
  request.set_includes_layouts(true);
  request.set_shares_segments(true);
  CO_ASSIGN_OR_RETURN(const auto response, co_await read_history(client, std::move(request)));
  if (response.layouts().empty() || response.layouts(0).end_offset() > 0 || response.layouts(0).is_purged()) {
    co_return false;
  }
  const auto reader = co_await client.open_file_by_id(std::move(dataset_path), file_id);
  if (reader.has_error(ErrorCode::kNotFound)) co_return false;  // Its purge event follows.
  if (reader.has_error(ErrorCode::kDataLoss)) co_return true;
  CO_RETURN_IF_ERROR(reader);
  co_return (*reader)->get_entry().is_lost();
}

}  // namespace

Task<Status> record_permanent_losses(Client& local_client, Client& primary_client, pb::Dataset local) {
  if (local_client.get_view().get_format_version() < metadata::kSkippedFileFormatVersion) co_return Status{};
  Semaphore check_slots{kMaxConcurrentCheckCount};
  const auto check_file = [&](std::uint64_t file_id) -> Task<Status> {
    const Semaphore::Permit permit = co_await check_slots.acquire_permit();
    CO_ASSIGN_OR_RETURN(const bool is_lost, co_await is_published_without_bytes(primary_client, local.path(), file_id));
    if (!is_lost) co_return Status{};
    pb::Mutation mutation;
    mutation.set_dataset_path(local.path());
    mutation.mutable_record_lost_file()->set_file_id(file_id);
    const Status status = to_status(co_await local_client.apply_mutation(std::move(mutation)));
    // Replication may have published the file's purge since `local` was read.
    co_return status.has_error(ErrorCode::kNotFound) ? Status{} : status;
  };
  // Each removed file can add an unlisted one to the list. Only the events of `local` were compared with the primary's.
  pb::Dataset current = local;
  for (std::uint64_t last_checked_id = 0;;) {
    std::vector<Task<Status>> checks;
    for (const std::uint64_t file_id : current.missing_file_ids()) {
      if (file_id <= last_checked_id || file_id > local.last_sequence()) continue;
      checks.push_back(check_file(file_id));
      last_checked_id = file_id;
    }
    if (checks.empty()) co_return Status{};
    for (const Status& status : co_await wait_for_all(std::move(checks))) CO_RETURN_IF_ERROR(status);
    if (current.first_unlisted_file_id() == 0) co_return Status{};
    CO_ASSIGN_OR_RETURN(current, co_await read_dataset(local_client, local.path()));
  }
}

}  // namespace paldera
