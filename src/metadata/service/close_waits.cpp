#include "metadata/service/close_waits.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/state/limits.h"
#include "metadata/state/mutations.h"
#include "metadata/state/name_reservations.h"
#include "metadata/state/staged_reader.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

using DraftIds = SealedDrafts::DraftIds;

constexpr Duration kMaxPollDuration = 10s;
constexpr Duration kMaxDirectoryLockWait = 3s;
// After a stall of the shard's log, for a publication that has waited for another one of its mount.
constexpr Duration kResumptionDelay = 100ms;

Error make_silent_mount_error(ErrorCode code = ErrorCode::kUnavailable) {
  return make_error(code,
                    "a file was closed on a mount that does not answer; if that has failed, its lease ends within {} s",
                    to_seconds(kDraftLease));
}

// Null if there is none. A replica site neither publishes nor recovers a draft of an earlier role.
const SealedDrafts::DraftMap* find_sealed_drafts(const ShardSession& session, std::string_view dataset_path) {
  const auto& datasets = session.sealed_drafts.get_datasets();
  const auto found = datasets.find(dataset_path);
  return found == datasets.end() || session.get_role() == pb::SITE_ROLE_REPLICA ? nullptr : &found->second;
}

DraftIds list_dataset_drafts(const ShardSession& session, std::string_view dataset_path,
                             std::uint64_t excluded_mount_id = 0) {
  DraftIds ids;
  const SealedDrafts::DraftMap* const drafts = find_sealed_drafts(session, dataset_path);
  if (drafts == nullptr) return ids;
  for (const auto& [draft_id, draft] : *drafts) {
    if (draft.mount_id != excluded_mount_id) ids.insert(draft_id);
  }
  return ids;
}

// With `includes_subtree`, a directory stands for its whole dataset.
DraftIds list_name_drafts(const ShardSession& session, std::string_view path, bool includes_subtree = false) {
  const std::string_view dataset_path = get_entry_dataset(session.get_settings(), path);
  const SealedDrafts::DraftMap* const drafts = find_sealed_drafts(session, dataset_path);
  std::optional<pb::DatasetRecord> dataset = drafts != nullptr ? session.read_dataset(dataset_path) : std::nullopt;
  if (!dataset || path == dataset_path) return {};
  const bool is_staged = dataset->dataset().has_staging();
  if (is_staged) dataset = make_staged_tree(*dataset);
  const DatasetReader names(session.get_state(), *dataset);
  const Result<PathLocation> location = names.resolve_path(path);
  if (!location.is_ok()) return {};
  if (location->record) {
    const pb::Entry& entry = location->record->entry();
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
      const bool has_subtree = includes_subtree && !is_shallow_dataset(session.get_settings(), dataset_path);
      return has_subtree ? list_dataset_drafts(session, dataset_path) : DraftIds{};
    }
    const std::uint64_t draft_id = is_staged ? read_staged_node(session.get_state(), entry.sequence()).draft_id() : 0;
    return drafts->contains(draft_id) ? DraftIds{draft_id} : DraftIds{};
  }
  const std::string key = make_reservation_key(names, path, *location);
  const bool may_be_recovered = path.starts_with(join_path(dataset_path, ".recovered"));
  DraftIds ids;
  for (const auto& [draft_id, draft] : *drafts) {
    if (draft.reserved_name_key == key || may_be_recovered) ids.insert(draft_id);
  }
  return ids;
}

// The drafts that must be settled for the events of the dataset to be in close order, and for a refusal to be due.
DraftIds list_preceding_drafts(const ShardSession& session, const pb::Mutation& mutation) {
  if (mutation.has_discard_draft()) return {};
  if (mutation.has_open_staged_file()) return list_name_drafts(session, mutation.open_staged_file().path());
  if (!mutation.has_write_file()) return list_dataset_drafts(session, mutation.dataset_path());
  // The file of a mount waits at its seal, so that its publication, for which others wait, never does. The mount orders
  // its own publications.
  const pb::WriteFile& write = mutation.write_file();
  const bool is_close = write.publishes() != (write.sealing_mount_id() != 0);
  if (!is_close || write.draft_kind() == pb::DRAFT_KIND_STAGED) return {};
  return list_dataset_drafts(session, mutation.dataset_path(), write.sealing_mount_id());
}

// The drafts without whose publication the mutation would find a closed file missing or open.
DraftIds list_required_drafts(const ShardSession& session, const pb::Mutation& mutation) {
  if (mutation.has_finish_dataset()) return list_dataset_drafts(session, mutation.dataset_path());
  if (session.is_staging_dataset(mutation.dataset_path())) return {};
  if (mutation.has_rename()) return list_name_drafts(session, mutation.rename().old_path());
  const bool needs_entry = mutation.has_delete_file() || mutation.has_set_attributes();
  return needs_entry ? list_name_drafts(session, get_target_path(mutation)) : DraftIds{};
}

bool has_long_silent_mount(const ShardSession& session, const DraftIds& unsettled_ids) {
  const TimePoint time = session.get_clock().get_time() + SealedDrafts::kAnswerTimeout - kMaxDirectoryLockWait;
  return std::ranges::any_of(session.sealed_drafts.get_datasets(), [&](const auto& dataset) {
    return std::ranges::any_of(dataset.second, [&](const auto& draft) {
      return unsettled_ids.contains(draft.first) && draft.second.answer_deadline <= time;
    });
  });
}

Task<Status> settle_drafts(ShardSession& session, DraftIds ids, bool fails_early = false) {
  if (ids.empty()) co_return Status{};
  const DraftIds unsettled_ids = co_await session.sealed_drafts.settle_drafts(std::move(ids));
  if (unsettled_ids.empty()) co_return Status{};
  if (!fails_early || !has_long_silent_mount(session, unsettled_ids)) co_return make_silent_mount_error();
  // The publication may be waiting for the shard's log instead. Then so does a command that is submitted now.
  pb::Operation probe;
  probe.set_records_header(true);
  Clock& clock = session.get_clock();
  const auto outcome = co_await session.submit_operation(std::move(probe), CommandPriority::kIngest,
                                                         clock.get_deadline(SealedDrafts::kAnswerTimeout));
  if (!outcome.is_ok()) co_return make_silent_mount_error();
  co_await clock.sleep_for(kResumptionDelay);
  const bool is_silent = has_long_silent_mount(session, unsettled_ids);
  co_return make_silent_mount_error(is_silent ? ErrorCode::kConflict : ErrorCode::kUnavailable);
}

}  // namespace

Task<Status> wait_for_closes_of_name(ShardSession& session, std::string path, bool fails_early) {
  co_await session.sealed_drafts.wait_until_loaded();
  co_return co_await settle_drafts(session, list_name_drafts(session, path), fails_early);
}

Task<Status> wait_for_closes_in_dataset(ShardSession& session, std::string dataset_path, bool fails_early) {
  co_await session.sealed_drafts.wait_until_loaded();
  co_return co_await settle_drafts(session, list_dataset_drafts(session, dataset_path), fails_early);
}

Task<Status> wait_for_closes_in_trees(ShardSession& session, std::vector<std::string> paths) {
  co_await session.sealed_drafts.wait_until_loaded();
  const auto& datasets = session.sealed_drafts.get_datasets();
  DraftIds ids;
  for (const std::string& path : paths) {
    ids.merge(list_name_drafts(session, path, true));
    for (auto dataset = datasets.lower_bound(path); dataset != datasets.end() && dataset->first.starts_with(path);
         ++dataset) {
      if (is_path_within(dataset->first, path)) ids.merge(list_dataset_drafts(session, dataset->first));
    }
  }
  co_return co_await settle_drafts(session, std::move(ids));
}

Task<Status> wait_for_closes_of_sizes(ShardSession& session, std::set<std::uint64_t> sizes) {
  if (sizes.empty()) co_return Status{};
  co_await session.sealed_drafts.wait_until_loaded();
  DraftIds ids;
  for (const auto& [dataset_path, drafts] : session.sealed_drafts.get_datasets()) {
    for (const std::uint64_t draft_id : list_dataset_drafts(session, dataset_path)) {
      const auto draft = read_record<pb::DraftRecord>(session.get_state(), make_key(Table::kDraft, draft_id));
      if (!draft || sizes.contains(draft->size())) ids.insert(draft_id);
    }
  }
  co_return co_await settle_drafts(session, std::move(ids));
}

Task<std::vector<int>> wait_for_earlier_closes(ShardSession& session, const pb::Mutate::Request& request,
                                               std::vector<int> indexes, pb::Mutate::Response& response) {
  co_await session.sealed_drafts.wait_until_loaded();
  if (session.sealed_drafts.get_datasets().empty()) co_return indexes;
  DraftIds ids;
  for (const int index : indexes) ids.merge(list_preceding_drafts(session, request.mutations(index)));
  const DraftIds unsettled_ids = co_await session.sealed_drafts.settle_drafts(std::move(ids));
  if (unsettled_ids.empty()) co_return indexes;
  std::erase_if(indexes, [&](int index) {
    const bool is_blocked = std::ranges::any_of(list_required_drafts(session, request.mutations(index)),
                                                [&](std::uint64_t id) { return unsettled_ids.contains(id); });
    if (is_blocked) *response.mutable_results(index)->mutable_status() = to_proto(Status(make_silent_mount_error()));
    return is_blocked;
  });
  co_return indexes;
}

Task<Result<pb::ReportOpenDrafts::Response>> serve_report_open_drafts(ShardSession& session, const CallContext& call,
                                                                      pb::ReportOpenDrafts::Request request) {
  const TimePoint now = session.get_clock().get_time();
  const Deadline deadline = now + std::min(kMaxPollDuration, (call.deadline - now) / 2);
  co_return co_await session.sealed_drafts.serve_report(session.get_leadership_id(), get_key_id(*call.principal),
                                                        std::move(request), deadline);
}

}  // namespace paldera::metadata
