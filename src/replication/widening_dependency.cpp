#include "replication/widening_dependency.h"

#include <sys/stat.h>

#include "base/path.h"
#include "replication/access_dependency.h"
#include "replication/dataset_positions.h"
#include "replication/handover_check.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventsPerPage = 4096;
constexpr mode_t kReadAndSearchBits = S_IRUSR | S_IXUSR | S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;

bool may_restrict_entry(const pb::Event& event) {
  const pb::Attributes& change = event.attributes();
  switch (event.type()) {
    case pb::EVENT_TYPE_SET_ATTRIBUTES:
      return change.has_mode() || change.has_user_id() || change.has_group_id();
    case pb::EVENT_TYPE_DELETE:
    case pb::EVENT_TYPE_REMOVE_DIRECTORY:
    case pb::EVENT_TYPE_RENAME:
    case pb::EVENT_TYPE_TRIMMED:
      return true;
    default:
      return false;
  }
}

// The sequence number of the last such event of the primary's `dataset` that this site lacks, or 0.
Task<Result<std::uint64_t>> find_last_restriction(Client& local_client, Client& primary_client, pb::Dataset dataset) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset.path()));
  std::uint64_t restriction_sequence = 0;
  for (std::uint64_t sequence = local.last_sequence(); sequence < dataset.last_sequence();) {
    const auto limit =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(kEventsPerPage, dataset.last_sequence() - sequence));
    CO_ASSIGN_OR_RETURN(const auto events,
                        co_await read_event_page(primary_client, dataset.path(), sequence + 1, limit));
    if (events.empty()) break;
    for (const pb::Event& event : events) {
      if (may_restrict_entry(event)) restriction_sequence = event.sequence();
    }
    sequence = events.back().sequence();
  }
  co_return restriction_sequence;
}

// `root` is the primary's record of the dataset of the widened directory.
Task<Result<std::vector<Dependency>>> list_restrictions(Client& local_client, Client& primary_client, std::string path,
                                                        pb::Dataset root) {
  std::vector<Dependency> dependencies;
  const auto add_dataset = [&](const pb::Dataset& dataset) -> Task<Status> {
    if (dataset.path().empty() || !is_path_within(dataset.path(), path)) co_return Status{};
    CO_ASSIGN_OR_RETURN(const std::uint64_t sequence,
                        co_await find_last_restriction(local_client, primary_client, dataset));
    if (sequence != 0) dependencies.push_back({&local_client, dataset.path(), sequence});
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await add_dataset(root));
  if (get_path_depth(path) < get_dataset_depth(local_client.get_settings(), path)) {
    const auto add_shard = [&](std::uint32_t shard_id) -> Task<Status> {
      pb::ListDatasets::Request request;
      request.set_shard_id(shard_id);
      request.set_is_backlogged_only(true);
      request.set_start_after(path);
      co_return co_await visit_datasets(primary_client, std::move(request), add_dataset);
    };
    CO_RETURN_IF_ERROR(co_await run_for_each_shard(primary_client, add_shard));
  }
  co_return dependencies;
}

// False if the event has arrived, was undone by a rollback of the primary, or needs a reconciliation, which may itself
// need the widening event's successors.
Task<Result<bool>> is_restriction_pending(Client& primary_client, std::string widened_path, Dependency dependency) {
  CO_ASSIGN_OR_RETURN(const bool is_satisfied, co_await check_dependency(dependency));
  if (is_satisfied) co_return false;
  for (std::string_view path = dependency.dataset_path; is_path_within(path, widened_path);
       path = get_parent_path(path)) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(*dependency.client, std::string(path)));
    if (local.is_diverged()) co_return false;
  }
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(primary_client, dependency.dataset_path));
  co_return primary.last_sequence() >= dependency.sequence;
}

}  // namespace

bool may_widen_dataset_root(const pb::SiteSettings& settings, std::string_view dataset_path, const pb::Event& event) {
  return event.type() == pb::EVENT_TYPE_SET_ATTRIBUTES && event.attributes().has_mode() &&
         event.path() != dataset_path && get_directory_dataset(settings, event.path()) == event.path();
}

Task<Result<std::optional<Dependency>>> find_widening_dependency(Client& local_client, Client& primary_client,
                                                                 pb::Event event, std::optional<WideningWait>& wait) {
  const std::string_view parent_path = get_parent_path(event.path());
  pb::GetDirectoryAccess::Request request;
  request.set_path(event.path());
  const auto local = co_await fetch_directory_access(local_client, parent_path, request);
  if (local.has_error(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(local);
  const pb::Attributes& access = local->access().attributes();
  if (!access.has_mode() || (event.attributes().mode() & ~access.mode() & kReadAndSearchBits) == 0) {
    co_return std::nullopt;
  }
  request.set_directory_id(local->access().directory_id());
  request.set_known_sequence(local->access().version_sequence());
  const auto primary = co_await fetch_directory_access(primary_client, parent_path, request);
  if (primary.has_error(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(primary);
  CO_ASSIGN_OR_RETURN(pb::Dataset root, co_await read_dataset(primary_client, event.path()));
  // The datasets below wait for a later restriction or creation of the directory, so waiting would be a deadlock.
  if (primary->change_sequence() != 0 || root.parent_sequence() > event.sequence()) co_return std::nullopt;
  if (!wait || wait->event_digest != event.digest()) {
    CO_ASSIGN_OR_RETURN(std::vector<Dependency> dependencies,
                        co_await list_restrictions(local_client, primary_client, event.path(), std::move(root)));
    wait = WideningWait{event.digest(), std::move(dependencies)};
  }
  for (; !wait->dependencies.empty(); wait->dependencies.pop_back()) {
    CO_ASSIGN_OR_RETURN(const bool is_pending,
                        co_await is_restriction_pending(primary_client, event.path(), wait->dependencies.back()));
    if (is_pending) co_return wait->dependencies.back();
  }
  co_return std::nullopt;
}

}  // namespace paldera
