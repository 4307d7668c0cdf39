#include "client/write_context.h"

#include "client/row_committer.h"
#include "client/row_size.h"

namespace paldera {
namespace {

constexpr Duration kLeaseRenewalInterval = 10s;
constexpr int kMaxRenewalCount = 4096;  // In one request.

}  // namespace

WriteContext::WriteContext(SiteConnection& connection)
    : site(connection),
      row_bytes(get_full_row_size(site.get_settings())),
      max_dirty_bytes(std::max(site.get_options().memory_budget_bytes / 2, 2 * row_bytes)),
      max_pending_bytes(std::max(site.get_options().memory_budget_bytes / 4, row_bytes)),
      pending_memory(max_pending_bytes),
      mutations(site),
      row_store(site) {
  tasks.spawn_task(run_lease_renewal());
  tasks.spawn_task(run_draft_registration());
}

Task<void> WriteContext::run_draft_registration() {
  while (true) {
    co_await site.get_refusal_condition().wait();
    for (RowCommitter* file : open_files) {
      if (!site.check_admission(file->get_path()).is_ok()) file->request_draft();
    }
  }
}

Task<void> WriteContext::run_lease_renewal() {
  Deadline round_end = site.get_clock().get_deadline(kLeaseRenewalInterval);
  while (true) {
    co_await site.get_clock().sleep_until(round_end);
    round_end = site.get_clock().get_deadline(kLeaseRenewalInterval);
    std::vector<Task<Result<pb::RenewDrafts::Response>>> calls;
    for (const auto& [shard_id, draft_ids] : leased_drafts) {
      for (auto draft_id = draft_ids.begin(); draft_id != draft_ids.end();) {
        pb::RenewDrafts::Request request;
        request.set_shard_id(shard_id);
        while (draft_id != draft_ids.end() && request.draft_ids_size() < kMaxRenewalCount)
          request.add_draft_ids(*draft_id++);
        calls.push_back(site.get_router().call_leader<pb::RenewDrafts>(request, round_end));
      }
    }
    // A draft whose lease has ended is reported by its next commit.
    co_await wait_for_all(std::move(calls));
  }
}

}  // namespace paldera
