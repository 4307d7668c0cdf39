#include "client/deleted_files.h"

#include <map>
#include <set>

#include "base/path.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;

}  // namespace

Task<Status> visit_deleted_files(Client& client, std::string path, DeletedFileVisitor visitor) {
  const pb::SiteSettings settings = client.get_settings();
  const bool contains_datasets = get_path_depth(path) < get_dataset_depth(settings, path);
  for (std::uint32_t shard_id = 0; shard_id < settings.shard_count(); ++shard_id) {
    if (!contains_datasets && ShardId{shard_id} != get_dataset_shard(settings, get_entry_dataset(settings, path)) &&
        ShardId{shard_id} != get_dataset_shard(settings, get_directory_dataset(settings, path))) {
      continue;
    }
    pb::ListDeletedFiles::Request request;
    request.set_shard_id(shard_id);
    request.set_path(path);
    for (bool has_more = true; has_more;) {
      CO_ASSIGN_OR_RETURN(auto page, co_await client.get_router().call_leader<pb::ListDeletedFiles>(
                                         request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
      for (pb::DeletedFile& file : *page.mutable_files()) CO_RETURN_IF_ERROR(co_await visitor(std::move(file)));
      has_more = page.has_cursor();
      *request.mutable_cursor() = page.cursor();
    }
  }
  co_return Status{};
}

namespace {

using DeletionTimes = std::map<std::string, std::int64_t>;

// For each directory, the last deletion of a restorable file below it.
Task<Result<DeletionTimes>> find_directory_deletion_times(Client& client, std::string root) {
  DeletionTimes times;
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, std::move(root), [&](pb::DeletedFile file) -> Task<Status> {
    for (std::string_view parent = get_parent_path(file.entry().path()); parent != "/";
         parent = get_parent_path(parent)) {
      std::int64_t& time_unix_ns = times[std::string(parent)];
      time_unix_ns = std::max(time_unix_ns, file.deletion_unix_ns());
    }
    co_return Status{};
  }));
  co_return times;
}

}  // namespace

Task<Status> visit_in_restore_order(Client& client, std::string root, std::optional<Duration> max_age,
                                    RestoreVisitor visit_file) {
  const std::int64_t now_ns = to_unix_nanoseconds(client.get_runtime().clock.get_wall_time());
  CO_ASSIGN_OR_RETURN(const DeletionTimes directory_times, co_await find_directory_deletion_times(client, root));
  std::set<std::string, std::less<>> replaced_directories;
  std::string previous_path;
  const auto select_action = [&](const pb::DeletedFile& file) -> std::optional<RestoreAction> {
    const std::string& path = file.entry().path();
    if (max_age && Duration(now_ns - file.deletion_unix_ns()) > *max_age) return std::nullopt;
    if (std::exchange(previous_path, path) == path) return std::nullopt;
    // Of a file and a directory that had the same name, the one that was deleted last returns.
    const auto directory = directory_times.find(path);
    bool is_superseded = directory != directory_times.end() && directory->second > file.deletion_unix_ns();
    if (directory != directory_times.end() && !is_superseded) replaced_directories.insert(path);
    for (std::string_view parent = get_parent_path(path); parent != "/"; parent = get_parent_path(parent)) {
      is_superseded |= replaced_directories.contains(parent);
    }
    return is_superseded ? RestoreAction::kSkip : RestoreAction::kRestore;
  };

  std::map<std::string, pb::DeletedFile> last_file_by_dataset;
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, root, [&](pb::DeletedFile file) -> Task<Status> {
    if (select_action(file) != RestoreAction::kRestore) co_return Status{};
    const std::string_view dataset_path = get_entry_dataset(client.get_settings(), file.entry().path());
    pb::DeletedFile& last_file = last_file_by_dataset[std::string(dataset_path)];
    if (file.deletion_sequence() >= last_file.deletion_sequence()) last_file = std::move(file);
    co_return Status{};
  }));
  std::multimap<std::int64_t, pb::Entry, std::greater<>> entries_by_time;
  for (const auto& [path, file] : last_file_by_dataset) entries_by_time.emplace(file.deletion_unix_ns(), file.entry());
  std::set<std::string> visited_paths;
  for (const auto& [time_unix_ns, entry] : entries_by_time) {
    visited_paths.insert(entry.path());
    CO_RETURN_IF_ERROR(co_await visit_file(entry, RestoreAction::kRestoreAndWait));
  }

  previous_path.clear();
  co_return co_await visit_deleted_files(client, root, [&](pb::DeletedFile file) -> Task<Status> {
    const std::optional<RestoreAction> action = select_action(file);
    if (!action || visited_paths.contains(file.entry().path())) co_return Status{};
    co_return co_await visit_file(file.entry(), *action);
  });
}

}  // namespace paldera
