#include "replication/move_target_finder.h"

#include "base/log.h"
#include "metadata/service/unreplicated_copies.h"
#include "replication/dataset_positions.h"

namespace paldera {
namespace {

constexpr std::uint32_t kMoveTargetFormatVersion = 4;
constexpr Duration kSearchTimeout = 30s;
constexpr Duration kProbeTimeout = 5s;
// A shard that is unavailable, or is still indexing its backlog, must not stop the replication of deletions.
constexpr Duration kSuspensionAfterTimeout = 2min;

pb::DeletedFile make_deleted_file(const pb::Event& deletion) {
  pb::DeletedFile file;
  file.mutable_entry()->set_path(deletion.path());
  file.mutable_entry()->set_size(deletion.size());
  file.mutable_entry()->set_checksum(deletion.checksum());
  file.set_deletion_sequence(deletion.sequence());
  file.set_deletion_unix_ns(deletion.time_unix_ns());
  return file;
}

}  // namespace

Task<Result<MoveTargetFinder::MoveTargets>> MoveTargetFinder::find_move_targets(const pb::ReadEvents::Response& page) {
  MoveTargets targets;
  if (local_client_.get_view().get_format_version() < kMoveTargetFormatVersion) co_return targets;
  if (!next_search_) next_search_ = std::make_shared<Search>();
  const std::shared_ptr<Search> search = next_search_;
  const std::size_t first_index = search->files.size();
  for (const pb::Event& event : page.events()) {
    if (event.type() == pb::EVENT_TYPE_DELETE) search->files.push_back(make_deleted_file(event));
  }
  const std::size_t end_index = search->files.size();
  if (first_index == end_index) co_return targets;
  const Semaphore::Permit lock = co_await search_mutex_.acquire_permit();
  if (next_search_ == search) next_search_.reset();
  if (!search->targets) search->targets = co_await run_search(search->files, page.dataset().path());
  CO_RETURN_IF_ERROR(*search->targets);
  const IndexedTargets& found = **search->targets;
  for (auto item = found.lower_bound(first_index); item != found.lower_bound(end_index); ++item) {
    targets.emplace(search->files[item->first].deletion_sequence(), item->second);
  }
  co_return targets;
}

Task<Result<MoveTargetFinder::IndexedTargets>> MoveTargetFinder::run_search(const std::vector<pb::DeletedFile>& files,
                                                                            std::string dataset_path) {
  Clock& clock = local_client_.get_runtime().clock;
  if (clock.get_time() >= resume_time_) {
    const Deadline deadline = clock.get_deadline(kSearchTimeout);
    Result<IndexedTargets> targets = co_await metadata::search_site_for_copies(
        primary_client_.get_view(), primary_client_.get_router(), files, "", deadline);
    if (targets.is_ok()) co_return targets;
    // During a WAN outage the deletions wait.
    const Deadline probe_deadline = clock.get_deadline(kProbeTimeout);
    CO_RETURN_IF_ERROR(
        co_await run_with_deadline(clock, probe_deadline, read_dataset(primary_client_, std::move(dataset_path))));
    log_warning("cannot search the primary site for the targets of moves: {}", targets.get_error().message);
    if (is_transient(targets.get_error().code)) resume_time_ = clock.get_deadline(kSuspensionAfterTimeout);
  }
  IndexedTargets unknown_targets;
  for (std::size_t index = 0; index < files.size(); ++index) unknown_targets.try_emplace(index);
  co_return unknown_targets;
}

}  // namespace paldera
