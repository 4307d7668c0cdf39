#include "replication/widening_dependency.h"

#include "base/path.h"
#include "metadata/state/directory_access.h"
#include "replication/access_dependency.h"
#include "replication/dataset_positions.h"
#include "replication/handover_check.h"
#include "topology/datasets.h"
#include "topology/private_mode.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventsPerPage = 4096;
// Beyond these, every change of an entry's mode or owner counts as a restriction.
constexpr std::size_t kMaxKnownAccessCount = 65536;
constexpr int kMaxLookupCount = 4096;
constexpr std::size_t kMaxLookaheadCount = 64;
// A longer backlog is read only for an event that is known to widen the mode.
constexpr std::uint64_t kMaxLookaheadBacklogCount = 512;

using metadata::kReadAndSearchBits;

// Whether a user other than root can read an entry with the access `previous`, and not after `change`.
bool removes_reader(const pb::Attributes& previous, const pb::Attributes& change) {
  const mode_t mode = previous.has_mode() ? previous.mode() : ACCESSPERMS;
  const bool changes_user =
      change.has_user_id() &&
      (!previous.has_user_id() || (previous.user_id() != 0 && previous.user_id() != change.user_id()));
  const bool changes_group =
      change.has_group_id() && (!previous.has_group_id() || previous.group_id() != change.group_id());
  return (change.has_mode() && (mode & ~change.mode() & kReadAndSearchBits) != 0) || changes_user ||
         (changes_group && (mode & kReadAndSearchBits & (S_IRWXG | S_IRWXO)) != 0);
}

// Classifies, in order, the events of one dataset that this site lacks.
class RestrictionClassifier {
 public:
  explicit RestrictionClassifier(Client& local_client) : local_client_(local_client) {}

  // Whether `event` may keep some user from an entry.
  Task<bool> classify_event(const pb::Event& event) {
    const pb::Attributes access = get_access_attributes(event.attributes());
    switch (event.type()) {
      case pb::EVENT_TYPE_MAKE_DIRECTORY:
      case pb::EVENT_TYPE_FILE:
        if (known_accesses_.size() < kMaxKnownAccessCount) known_accesses_[event.sequence()] = access;
        co_return false;
      case pb::EVENT_TYPE_SET_ATTRIBUTES:
        co_return access.ByteSizeLong() != 0 && co_await classify_change(event, access);
      case pb::EVENT_TYPE_RENAME:
        co_return get_parent_path(event.old_path()) != get_parent_path(event.path());
      case pb::EVENT_TYPE_DELETE:
      case pb::EVENT_TYPE_REMOVE_DIRECTORY:
      case pb::EVENT_TYPE_TRIMMED:
        co_return true;
      default:
        co_return false;
    }
  }

 private:
  Task<bool> classify_change(const pb::Event& event, const pb::Attributes& change) {
    if (!known_accesses_.contains(event.file_id())) {
      if (lookup_count_++ >= kMaxLookupCount) co_return true;
      // If the event has arrived meanwhile, it needs no wait.
      const Result<pb::Entry> entry = co_await local_client_.look_up_local_entry(event.path());
      if (!entry.is_ok() || entry->sequence() != event.file_id()) co_return true;
      known_accesses_[event.file_id()] = get_access_attributes(entry->attributes());
    }
    pb::Attributes& access = known_accesses_.at(event.file_id());
    const bool is_restriction = removes_reader(access, change);
    access.MergeFrom(change);
    co_return is_restriction;
  }

  Client& local_client_;
  std::map<std::uint64_t, pb::Attributes> known_accesses_;  // By file id.
  int lookup_count_ = 0;
};

// The sequence number of the last restriction in the primary's `dataset` that this site lacks, or 0. If it lacks more
// than `max_event_count` events, the last one counts as a restriction.
Task<Result<std::uint64_t>> find_last_restriction(Client& local_client, Client& primary_client, pb::Dataset dataset,
                                                  std::optional<std::uint64_t> max_event_count = std::nullopt) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset.path()));
  if (max_event_count && dataset.last_sequence() > local.last_sequence() + *max_event_count)
    co_return dataset.last_sequence();
  RestrictionClassifier classifier(local_client);
  std::uint64_t restriction_sequence = 0;
  for (std::uint64_t sequence = local.last_sequence(); sequence < dataset.last_sequence();) {
    const auto limit =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(kEventsPerPage, dataset.last_sequence() - sequence));
    CO_ASSIGN_OR_RETURN(const auto events,
                        co_await read_event_page(primary_client, dataset.path(), sequence + 1, limit));
    if (events.empty()) break;
    for (const pb::Event& event : events) {
      if (co_await classifier.classify_event(event)) restriction_sequence = event.sequence();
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

// Whether list_restrictions() is known to be empty for the directory `path`.
Task<bool> has_no_restriction(Client& local_client, Client& primary_client, std::string path) {
  if (get_path_depth(path) < get_dataset_depth(local_client.get_settings(), path)) co_return false;
  const Result<pb::Dataset> root = co_await read_dataset(primary_client, path);
  if (!root.is_ok()) co_return false;
  if (root->path().empty()) co_return true;
  const Result<std::uint64_t> sequence =
      co_await find_last_restriction(local_client, primary_client, *root, kMaxLookaheadBacklogCount);
  co_return sequence.is_ok() && *sequence == 0;
}

}  // namespace

bool may_widen_dataset_root(const pb::SiteSettings& settings, std::string_view dataset_path, const pb::Event& event) {
  return event.type() == pb::EVENT_TYPE_SET_ATTRIBUTES && event.attributes().has_mode() &&
         event.path() != dataset_path && get_directory_dataset(settings, event.path()) == event.path();
}

Task<Result<bool>> is_awaited_by_wider_mode(Client& local_client, Client& primary_client, pb::Dataset dataset,
                                            std::uint64_t sequence) {
  for (std::string_view path = dataset.path(); path != "/"; path = get_parent_path(path)) {
    const std::string parent_path(get_parent_path(path));
    CO_ASSIGN_OR_RETURN(const pb::Dataset parent, co_await read_dataset(local_client, parent_path));
    CO_ASSIGN_OR_RETURN(const auto events,
                        co_await read_event_page(primary_client, parent_path, parent.last_sequence() + 1, 1));
    if (events.empty() || events[0].path() != path ||
        !may_widen_dataset_root(local_client.get_settings(), parent_path, events[0]))
      continue;
    CO_ASSIGN_OR_RETURN(const std::uint64_t restriction_sequence,
                        co_await find_last_restriction(local_client, primary_client, dataset));
    co_return restriction_sequence > sequence;
  }
  co_return false;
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

Task<bool> WideningLookahead::is_independent(const pb::ReadEvents::Response& page, int index) {
  const std::uint64_t sequence = page.events(index).sequence();
  if (const auto found = results_.find(sequence); found != results_.end()) co_return found->second;
  const std::size_t batch_size = std::exchange(batch_size_, std::min(2 * batch_size_, kMaxLookaheadCount));
  // The first event may be the one at which the previous attempt has ended.
  if (batch_size == 1) co_return false;
  std::vector<std::uint64_t> sequences;
  std::vector<Task<bool>> checks;
  for (; index < page.events_size() && checks.size() < batch_size; ++index) {
    const pb::Event& event = page.events(index);
    if (!may_widen_dataset_root(local_client_.get_settings(), page.dataset().path(), event)) continue;
    sequences.push_back(event.sequence());
    checks.push_back(has_no_restriction(local_client_, primary_client_, event.path()));
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(checks));
  results_.clear();
  for (std::size_t position = 0; position < results.size(); ++position)
    results_[sequences[position]] = results[position];
  co_return results_[sequence];
}

}  // namespace paldera
