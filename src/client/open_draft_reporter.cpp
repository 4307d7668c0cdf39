#include "client/open_draft_reporter.h"

#include "proto/sealed_drafts.pb.h"

namespace paldera {
namespace {

constexpr Duration kPollTimeout = 30s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

void OpenDraftReporter::add_draft(std::uint32_t shard_id, std::uint64_t draft_id, DraftSeal seal) {
  const auto [shard, is_new] = seals_.try_emplace(shard_id);
  shard->second[draft_id] = std::move(seal);
  if (is_new) tasks_.spawn_task(run_polls(shard_id));
}

void OpenDraftReporter::remove_draft(std::uint32_t shard_id, std::uint64_t draft_id) {
  if (const auto shard = seals_.find(shard_id); shard != seals_.end()) shard->second.erase(draft_id);
}

Task<void> OpenDraftReporter::run_polls(std::uint32_t shard_id) {
  Clock& clock = site_.get_clock();
  const std::map<std::uint64_t, DraftSeal>& seals = seals_.at(shard_id);
  pb::ReportOpenDrafts::Request request;
  request.set_shard_id(shard_id);
  request.set_client_id(site_.get_client_id());
  const auto report_if_open = [&request](std::uint64_t draft_id, DraftSeal seal) -> Task<void> {
    if (co_await seal.is_file_open()) request.add_open_draft_ids(draft_id);
  };
  while (!seals.empty()) {
    const auto response =
        co_await site_.get_router().call_leader<pb::ReportOpenDrafts>(request, clock.get_deadline(kPollTimeout));
    if (!response.is_ok()) {
      co_await clock.sleep_for(kRetryDelay);
      continue;
    }
    *request.mutable_answered_query() = response->query();
    request.clear_open_draft_ids();
    TaskGroup checks;
    for (const std::uint64_t draft_id : response->draft_ids()) {
      if (const auto seal = seals.find(draft_id); seal != seals.end()) {
        checks.spawn_task(report_if_open(draft_id, seal->second));
      }
    }
    co_await checks.join_tasks();
  }
  seals_.erase(shard_id);
}

}  // namespace paldera
