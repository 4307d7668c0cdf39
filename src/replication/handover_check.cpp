#include "replication/handover_check.h"

#include <fmt/ranges.h>

#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "client/dataset_copy.h"
#include "metadata/state/limits.h"
#include "metadata/state/missing_files.h"
#include "replication/dataset_positions.h"
#include "replication/reconciliation_client.h"
#include "replication/surviving_datasets.h"
#include "topology/map_entries.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

using Blocker = pb::HandoverBlocker;

constexpr std::size_t kMaxBlockerCount = 1000;
constexpr std::size_t kMaxNamedCount = 20;

// What the listings show without a comparison of the digests.
std::optional<Blocker::Cause> find_listed_cause(const DatasetPair& pair, bool is_rejoin) {
  const auto& [local, peer] = pair;
  if (local.open_file_count() > 0) return Blocker::CAUSE_OPEN_FILES;
  // Staged entries have no events. A rejoin copies them, and a switch that met one after its start must be cancelled.
  if (local.has_staging()) return Blocker::CAUSE_OTHER_HISTORY;
  if (!is_rejoin) {
    if (local.is_diverged() || peer.is_diverged()) return Blocker::CAUSE_OTHER_HISTORY;
    if (peer.last_sequence() < local.last_sequence() || !peer.missing_file_ids().empty()) return Blocker::CAUSE_BACKLOG;
    return std::nullopt;
  }
  // This site was rolled back, or the peer has trimmed the history as a promoted site of format 1.
  const bool may_differ_in_trimmed_events =
      local.last_sequence() < peer.trimmed_sequence() && local.remote_safe_sequence() < local.last_sequence();
  // A dataset that was created without an event may refer to an event of the parent that only this site has.
  const bool has_other_parent =
      local.state() != pb::DATASET_STATE_REMOVED && local.parent_sequence() != peer.parent_sequence();
  // The peer published these files without their bytes, which only this site may have.
  const bool has_missing_file = std::ranges::any_of(
      peer.missing_file_ids(), [&](std::uint64_t file_id) { return file_id <= local.last_sequence(); });
  if (peer.last_sequence() < local.last_sequence() || may_differ_in_trimmed_events || has_other_parent ||
      has_missing_file) {
    return Blocker::CAUSE_OTHER_HISTORY;
  }
  return std::nullopt;
}

class BlockerSearch {
 public:
  BlockerSearch(Client& local_client, Client& peer_client, bool is_rejoin)
      : local_client_(local_client), peer_client_(peer_client), is_rejoin_(is_rejoin) {}

  Task<Status> check_shard(std::uint32_t shard_id) {
    pb::ListDatasets::Request request;
    request.set_shard_id(shard_id);
    do {
      CO_ASSIGN_OR_RETURN(const auto local_page, co_await list_dataset_page(local_client_, request));
      CO_ASSIGN_OR_RETURN(const auto peer_page, co_await list_dataset_page(peer_client_, request));
      const DatasetPairPage page = pair_dataset_pages(local_page, peer_page);
      std::vector<Task<Status>> checks;
      for (const auto& [path, pair] : page.pairs) {
        if (!pair.local.path().empty()) checks.push_back(check_dataset(pair));
      }
      for (const Status& status : co_await wait_for_all(std::move(checks))) CO_RETURN_IF_ERROR(status);
      request.set_start_after(page.next_start_after);
    } while (!request.start_after().empty());
    co_return Status{};
  }

  pb::AdvanceHandover::Response make_response() const {
    pb::AdvanceHandover::Response response;
    response.set_blocker_count(blocker_count_);
    for (const auto& [path, cause] : causes_) {
      Blocker& blocker = *response.add_blockers();
      blocker.set_dataset_path(path);
      blocker.set_cause(cause);
    }
    return response;
  }

 private:
  Task<Status> check_dataset(const DatasetPair& pair) {
    const auto& [local, peer] = pair;
    std::optional<Blocker::Cause> cause = find_listed_cause(pair, is_rejoin_);
    const bool is_acknowledged = peer.acknowledged_sequence() == local.last_sequence() &&
                                 peer.last_digest() == local.last_digest() && (peer.is_sealed() || !local.is_sealed());
    const bool has_missing_files = !local.missing_file_ids().empty();
    if (!cause && local.last_sequence() != 0 && (!is_acknowledged || has_missing_files)) {
      // The peer compares the digest. The list comes first, so that its files are at no time remote-safe there.
      Status status;
      if (has_missing_files) status = co_await acknowledge_dataset(local_client_, peer_client_, local);
      if (status.is_ok() && local.first_unlisted_file_id() != 0) {
        // An acknowledgement of the last event would make the unlisted files remote-safe.
        pb::Event last_event;
        last_event.set_sequence(local.last_sequence());
        last_event.set_digest(local.last_digest());
        status = co_await check_peer_has_event(peer_client_, local.path(), std::move(last_event));
      } else if (status.is_ok()) {
        status = co_await acknowledge_position(local_client_, peer_client_, local.path(), local.last_sequence(),
                                               local.last_digest(), false, local.is_sealed());
      }
      if (!status.has_error(ErrorCode::kConflict)) co_return status;
      cause = Blocker::CAUSE_OTHER_HISTORY;
    }
    if (!cause) co_return Status{};
    ++blocker_count_;
    causes_[local.path()] = *cause;
    if (causes_.size() > kMaxBlockerCount) causes_.erase(std::prev(causes_.end()));
    co_return Status{};
  }

  Client& local_client_;
  Client& peer_client_;
  bool is_rejoin_;
  std::map<std::string, Blocker::Cause> causes_;
  std::uint64_t blocker_count_ = 0;
};

// A switch makes every dataset complete and writable, so a name that the lost primary has acknowledged would be absent,
// and could get other bytes.
Task<Status> check_interrupted_datasets(Client& client) {
  CO_ASSIGN_OR_RETURN(auto datasets, co_await list_surviving_datasets(client, 0));
  std::erase_if(datasets, [&](const auto& entry) {
    return entry.second.state() == pb::DATASET_STATE_REMOVED || check_no_events_lost(entry.second).is_ok();
  });
  if (datasets.empty()) co_return Status{};
  co_return make_error(ErrorCode::kConflict,
                       "{} datasets may lack files of the lost primary; end each with `paldera finish DATASET "
                       "[--aborted]`, also if it was finished before the loss: {}",
                       datasets.size(), fmt::join(datasets | std::views::keys | std::views::take(kMaxNamedCount), " "));
}

Task<Status> check_staging_datasets(Client& client) {
  std::size_t dataset_count = 0;
  std::string names;
  CO_RETURN_IF_ERROR(co_await visit_site_datasets(client, {}, [&](const pb::Dataset& dataset) -> Task<Status> {
    if (dataset.has_staging() && ++dataset_count <= kMaxNamedCount) {
      names += fmt::format(" {} ({} files)", dataset.path(), dataset.staging().file_count());
    }
    co_return Status{};
  }));
  if (dataset_count == 0) co_return Status{};
  co_return make_error(ErrorCode::kConflict,
                       "{} staging datasets exist only at this site; `paldera finish` or remove them first:{}",
                       dataset_count, names);
}

}  // namespace

Task<Status> run_for_each_shard(const Client& client, std::function<Task<Status>(std::uint32_t shard_id)> function) {
  std::vector<Task<Status>> tasks;
  for (std::uint32_t shard_id = 0; shard_id < client.get_settings().shard_count(); ++shard_id) {
    tasks.push_back(function(shard_id));
  }
  for (const Status& status : co_await wait_for_all(std::move(tasks))) CO_RETURN_IF_ERROR(status);
  co_return Status{};
}

Task<Status> commit_role_at_shards(Client& client, std::uint64_t map_version) {
  return run_for_each_shard(client, [&client, map_version](std::uint32_t shard_id) -> Task<Status> {
    pb::ListDatasets::Request request;
    request.set_shard_id(shard_id);
    request.set_is_backlogged_only(true);
    request.set_min_map_version(map_version);
    co_return to_status(co_await list_dataset_page(client, request));
  });
}

Task<Result<pb::AdvanceHandover::Response>> find_handover_blockers(Client& local_client, Client& peer_client,
                                                                   std::uint64_t map_version, bool is_rejoin) {
  CO_RETURN_IF_ERROR(co_await commit_role_at_shards(local_client, map_version));
  BlockerSearch search(local_client, peer_client, is_rejoin);
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(local_client, std::bind_front(&BlockerSearch::check_shard, &search)));
  co_return search.make_response();
}

Task<Status> visit_missing_common_events(Client& local_client, Client& peer_client, std::uint32_t shard_id,
                                         std::function<void(const std::string&, std::uint64_t)> visitor) {
  pb::ListDatasets::Request request;
  request.set_shard_id(shard_id);
  co_return co_await visit_datasets(local_client, request, [&](const pb::Dataset& local) -> Task<Status> {
    if (local.last_sequence() >= local.reusable_sequence()) co_return Status{};
    // A site that was promoted during an earlier catch-up has a reusable_sequence that its peer never reaches.
    CO_ASSIGN_OR_RETURN(const pb::Dataset peer, co_await read_dataset(peer_client, local.path()));
    const std::uint64_t sequence = std::min(local.reusable_sequence(), peer.last_sequence());
    if (local.last_sequence() < sequence) visitor(local.path(), sequence);
    co_return Status{};
  });
}

Task<Status> check_common_events(Client& local_client, Client& peer_client) {
  std::set<std::string> paths;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(local_client, [&](std::uint32_t shard_id) {
    return visit_missing_common_events(local_client, peer_client, shard_id,
                                       [&](const std::string& path, std::uint64_t) { paths.insert(path); });
  }));
  if (paths.empty()) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "{} datasets are replicating the events that both sites had, first {}",
                       paths.size(), *paths.begin());
}

Task<Status> check_rejoin_preconditions(Client& peer_client, pb::ClusterMap map) {
  const Status status = co_await check_interrupted_datasets(peer_client);
  if (!status.has_error(ErrorCode::kConflict)) co_return status;
  co_return add_context(
      status.get_error(),
      fmt::format("the files of site {0} are now at site {1}. If site {0} was not restored from an older copy, repeat "
                  "the rejoin with --not-restored. Otherwise it can end only after a finish at site {1}",
                  map.settings().site_name(), map.peer().site_name()));
}

Status check_peer_retention(const pb::SiteSettings& settings, const pb::SiteSettings& peer_settings) {
  const auto check_setting = [&](std::string_view name, Duration retention, Duration peer_retention) -> Status {
    if (peer_retention >= retention) return {};
    return make_error(ErrorCode::kConflict,
                      "site {0} has {1}={2}s, so it would purge what {1}={3}s still keeps here; give both sites one "
                      "value, and run `paldera admin reload`",
                      peer_settings.site_name(), name, to_seconds(peer_retention), to_seconds(retention));
  };
  RETURN_IF_ERROR(
      check_setting("retention", Duration(settings.retention_ns()), Duration(peer_settings.retention_ns())));
  return check_setting("history_retention", metadata::decode_history_retention(settings.history_retention_ns()),
                       metadata::decode_history_retention(peer_settings.history_retention_ns()));
}

Task<Status> check_peer_accepts_missing_files(Client& local_client, pb::ClusterMap peer_map) {
  if (get_site_format_version(peer_map) >= metadata::kMissingFileFormatVersion) co_return Status{};
  co_return co_await visit_site_datasets(local_client, {}, [&](const pb::Dataset& dataset) -> Task<Status> {
    if (dataset.missing_file_ids().empty()) co_return Status{};
    co_return make_error(ErrorCode::kConflict,
                         "dataset {} has a lost file, which site {} can record only in format {}; upgrade it first",
                         dataset.path(), peer_map.settings().site_name(), metadata::kMissingFileFormatVersion);
  });
}

Task<Status> check_switch_preconditions(Client& local_client, pb::ClusterMap map) {
  CO_ASSIGN_OR_RETURN(const auto diverged_paths, co_await list_diverged_datasets(local_client));
  if (!diverged_paths.empty()) {
    co_return make_error(ErrorCode::kConflict,
                         "{} datasets have diverged, first {}; run `paldera admin reconcile /` at site {}",
                         diverged_paths.size(), *diverged_paths.begin(), map.peer().site_name());
  }
  CO_RETURN_IF_ERROR(co_await check_staging_datasets(local_client));
  if (are_purges_suspended(map)) {
    co_return Error{ErrorCode::kConflict,
                    "purges are suspended since the loss of the primary; run `paldera admin resume-purges`"};
  }
  if (!map.has_lost_primary()) co_return Status{};
  co_return co_await check_interrupted_datasets(local_client);
}

}  // namespace paldera
