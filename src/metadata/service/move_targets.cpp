#include "metadata/service/move_targets.h"

#include <algorithm>

#include "metadata/state/move_key.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::uint32_t kEventsPerPage = 1000;

// The move targets in one dataset that have not been found in its history yet.
struct ExpectedTargets {
  std::uint64_t min_sequence = UINT64_MAX;
  std::multimap<MoveKey, std::size_t> file_indexes;
};

// False if the file was published without bytes. A file that was purged since has had them.
Task<Result<bool>> has_received_content(ShardRouter& router, const pb::ReadEvents::Request& history,
                                        std::uint64_t file_id, Deadline deadline) {
  pb::GetLayout::Request request;
  request.set_shard_id(history.shard_id());
  request.set_dataset_path(history.dataset_path());
  request.set_file_id(file_id);
  const auto response = co_await router.call_leader<pb::GetLayout>(request, deadline);
  if (response.is_ok() || response.has_error(ErrorCode::kNotFound)) co_return true;
  if (!is_transient(response.get_error().code)) co_return false;
  co_return response.get_error();
}

// A target is recognized by its close, because it may have been staged, renamed or deleted since.
Task<Status> remove_received_targets(ShardRouter& router, pb::ReadEvents::Request request,
                                     const std::vector<pb::DeletedFile>& files, ExpectedTargets& targets,
                                     Deadline deadline) {
  request.set_limit(kEventsPerPage);
  request.set_from_sequence(targets.min_sequence);
  while (!targets.file_indexes.empty()) {
    const auto page = co_await router.call_leader<pb::ReadEvents>(request, deadline);
    if (page.has_error(ErrorCode::kNotFound) || page.has_error(ErrorCode::kPrimaryUnreachable)) break;
    CO_RETURN_IF_ERROR(page);
    if (page->events().empty()) break;
    for (const pb::Event& event : page->events()) {
      const auto may_be_target = [&](const auto& item) {
        return event.sequence() >= files[item.second].move_target().min_sequence();
      };
      if (event.type() == pb::EVENT_TYPE_TRIMMED) std::erase_if(targets.file_indexes, may_be_target);
      const bool matches_by_name =
          event.type() == pb::EVENT_TYPE_SYMLINK || (event.type() == pb::EVENT_TYPE_RENAME && event.size() == 0);
      if (event.type() != pb::EVENT_TYPE_FILE && event.type() != pb::EVENT_TYPE_RECOVERED && !matches_by_name) continue;
      auto [position, end] = targets.file_indexes.equal_range(make_move_key(event));
      if (std::none_of(position, end, may_be_target)) continue;
      bool has_content = event.size() == 0;
      if (!has_content) {
        CO_ASSIGN_OR_RETURN(has_content, co_await has_received_content(router, request, event.sequence(), deadline));
      }
      while (has_content && position != end) {
        position = may_be_target(*position) ? targets.file_indexes.erase(position) : std::next(position);
      }
    }
    request.set_from_sequence(page->next_sequence());
  }
  co_return Status{};
}

}  // namespace

Task<Result<std::map<std::size_t, std::string>>> find_missing_move_targets(const ClusterView& view, ShardRouter& router,
                                                                           const std::vector<pb::DeletedFile>& files,
                                                                           Deadline deadline) {
  std::map<std::size_t, std::string> target_paths;
  std::map<std::string, ExpectedTargets> datasets;
  for (std::size_t index = 0; index < files.size(); ++index) {
    const pb::DeletedFile& file = files[index];
    if (!file.has_move_target() || file.entry().is_lost()) continue;
    if (file.move_target().path().empty() || file.move_target().min_sequence() == kAmbiguousTargetSequence) {
      target_paths.emplace(index, file.move_target().path());
      continue;
    }
    ExpectedTargets& targets = datasets[std::string(get_entry_dataset(view.get_settings(), file.move_target().path()))];
    targets.min_sequence = std::min(targets.min_sequence, file.move_target().min_sequence());
    targets.file_indexes.emplace(make_move_key(file.entry()), index);
  }
  for (auto& [dataset_path, targets] : datasets) {
    pb::ReadEvents::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(view.get_settings(), dataset_path)));
    request.set_dataset_path(dataset_path);
    CO_RETURN_IF_ERROR(co_await remove_received_targets(router, std::move(request), files, targets, deadline));
    for (const auto& [content, index] : targets.file_indexes) {
      target_paths.emplace(index, files[index].move_target().path());
    }
  }
  co_return target_paths;
}

}  // namespace paldera::metadata
