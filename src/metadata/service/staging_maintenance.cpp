#include "metadata/service/staging_maintenance.h"

#include "metadata/service/authorization.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/staged_reader.h"
#include "metadata/state/staged_writer.h"
#include "topology/staging_prefixes.h"

namespace paldera::metadata {
namespace {

// A finish gets this fraction of the site's backlog limit, which is well below the level at which writes are delayed.
constexpr std::uint64_t kFinishBacklogDivisor = 4;

}  // namespace

void renew_read_lease(ShardSession& session, const Principal& principal, const pb::StagedVersion& version) {
  const pb::StagedNode node = read_staged_node(session.get_state(), version.staged_id());
  if (!node.has_entry() || version.version() > get_staged_version(node) ||
      !check_dataset_grant(principal, session.get_settings(), node.dataset_path(), pb::PERMISSION_READ).is_ok()) {
    return;
  }
  session.read_renewal_times[{version.staged_id(), version.version() != 0 ? version.version() : UINT64_MAX}] =
      session.get_clock().get_time();
}

void expire_read_leases(ShardSession& session) {
  const TimePoint now = session.get_clock().get_time();
  std::erase_if(session.read_renewal_times, [&](const auto& lease) { return now - lease.second >= kRetirementPeriod; });
}

bool has_reader(const ShardSession& session, std::string_view retirement_key) {
  const pb::StagedVersion retired = parse_retirement_key(retirement_key);
  const std::uint64_t staged_id = retired.staged_id();
  const pb::StagedNode node = read_staged_node(session.get_state(), staged_id);
  // A reader needs the old versions from its own on. One whose version has ended needs none.
  for (auto lease = session.read_renewal_times.lower_bound({staged_id, 0});
       lease != session.read_renewal_times.end() && lease->first.first == staged_id; ++lease) {
    const std::uint64_t version = lease->first.second;
    if (retired.version() == 0) return true;
    if (version > retired.version()) return false;
    if (find_staged_snapshot(session.get_state(), node, version, {}).is_ok()) return true;
  }
  return false;
}

Task<Status> force_finish(ShardSession& session, std::string dataset_path, std::string target_path, Deadline deadline) {
  const std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  if (!record || record->dataset().staging().final_state() == pb::DATASET_STATE_OPEN) co_return Status{};
  // The deletion of an absent name frees nothing, so it must not lift the bound on the backlog.
  if (target_path != dataset_path) {
    const pb::DatasetRecord tree = make_staged_tree(*record);
    const Result<PathLocation> location = DatasetReader(session.get_state(), tree).resolve_path(target_path);
    if (!location.is_ok() || !location->record) co_return Status{};
  }
  pb::Operation operation;
  operation.set_finish_staging_path(dataset_path);
  while (!is_read_only_site(session.get_role())) {
    const pb::Dataset dataset = session.read_dataset(dataset_path).value_or(pb::DatasetRecord{}).dataset();
    if (dataset.staging().final_state() == pb::DATASET_STATE_OPEN) break;
    CO_RETURN_IF_ERROR(co_await session.submit_operation(operation, CommandPriority::kMaintenance, deadline));
  }
  co_return Status{};
}

Status check_finish_backlog(const ShardSession& session, std::string_view dataset_path) {
  const pb::Dataset dataset = session.read_dataset(dataset_path).value_or(pb::DatasetRecord{}).dataset();
  const std::uint64_t limit_bytes = session.get_settings().backlog_limit_bytes() / kFinishBacklogDivisor;
  // The backlog of a diverged dataset cannot fall before its reconciliation, which waits for the finish.
  if (!dataset.has_staging() || dataset.is_diverged() || !has_replica_site(session.get_role()) || limit_bytes == 0 ||
      dataset.backlog_bytes() < limit_bytes) {
    return {};
  }
  return make_error(ErrorCode::kFull,
                    "dataset '{}' no longer changes, but {} of its files wait for the replication of {} bytes before "
                    "them; the site completes the finish by itself",
                    dataset_path, dataset.staging().file_count(), dataset.backlog_bytes());
}

bool is_new_file_staged(const ShardSession& session, std::string_view dataset_path) {
  const std::optional<pb::DatasetRecord> dataset = session.read_dataset(dataset_path);
  return dataset && is_live_dataset(*dataset) ? dataset->dataset().has_staging()
                                              : is_staged_by_default(session.get_view(), dataset_path);
}

}  // namespace paldera::metadata
