#include "fuse/early_claims.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

constexpr Duration kRecentCreateLifetime = 1s;
// From the commit of a claim to its create. Until its discard, another mount cannot create the name.
constexpr Duration kCreateTimeout = 100ms;
constexpr Duration kDiscardPollInterval = 1ms;

}  // namespace

Task<Result<ClaimedDraft>> claim_draft(Client& client, std::string path, std::uint64_t inode_number) {
  // DraftFile recovers the bytes after every failed close.
  const CreateOptions options{.accepts_identical = false, .recovers_after_finish = false, .inode_number = inode_number};
  CO_ASSIGN_OR_RETURN(auto writer, co_await client.create_file(std::move(path), options));
  CO_RETURN_IF_ERROR(co_await writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD));
  co_return ClaimedDraft{inode_number, std::move(writer)};
}

void EarlyClaims::record_create(NodeId directory_id, uid_t user_id) {
  const std::lock_guard lock(mutex_);
  recent_creates_[directory_id % recent_creates_.size()] = {directory_id, user_id, get_monotonic_time()};
}

bool EarlyClaims::has_recent_create(NodeId directory_id, uid_t user_id) {
  const std::lock_guard lock(mutex_);
  const RecentCreate& create = recent_creates_[directory_id % recent_creates_.size()];
  return create.directory_id == directory_id && create.user_id == user_id &&
         get_monotonic_time() - create.time < kRecentCreateLifetime;
}

void EarlyClaims::start_claim(Worker& worker, NodeId directory_id, std::string path, std::uint64_t inode_number) {
  const auto claim = std::make_shared<Claim>(worker, directory_id, path);
  if (const std::lock_guard lock(mutex_); !claims_.try_emplace(std::move(path), claim).second) return;
  worker.post_task([=, this] { return run_claim(claim, inode_number); });
}

// It takes no path lock, because the holders of those wait for it.
Task<void> EarlyClaims::run_claim(std::shared_ptr<Claim> claim, std::uint64_t inode_number) {
  const ScopeExit remove_claim([&] {
    const std::lock_guard lock(mutex_);
    claims_.erase(claim->path);
  });
  Result<ClaimedDraft> draft = co_await claim_draft(claim->worker.get_client(), claim->path, inode_number);
  Clock& clock = claim->worker.get_clock();
  if (draft.is_ok() && !claim->taker) {
    co_await clock.wait_for_notification(claim->taker_added, clock.get_deadline(kCreateTimeout));
  }
  if (claim->taker) {
    // A refusal can be older than the taker's system call, so it asks again. It does not wait for two timeouts.
    const bool is_final = draft.is_ok() || is_transient(draft.get_error().code);
    const auto taker = *std::exchange(claim->taker, std::nullopt);  // Another thread may destroy `claim`.
    co_return taker.set_value(is_final ? std::optional(std::move(draft)) : std::nullopt);
  }
  claim->is_discarded = true;
  // After a failure the lease ends.
  if (draft.is_ok()) static_cast<void>(co_await draft->writer->discard_file());
}

std::shared_ptr<EarlyClaims::Claim> EarlyClaims::find_claim(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const auto found = claims_.find(path);
  return found == claims_.end() ? nullptr : found->second;
}

Worker* EarlyClaims::find_worker(const std::string& path) {
  const std::shared_ptr<Claim> claim = find_claim(path);
  return claim ? &claim->worker : nullptr;
}

Task<Result<ClaimedDraft>> EarlyClaims::take_or_make_claim(Worker& worker, NodeId directory_id, std::string path,
                                                           std::uint64_t inode_number) {
  const std::shared_ptr<Claim> claim = find_claim(path);
  if (claim && &claim->worker == &worker && claim->directory_id == directory_id && !claim->taker &&
      !claim->is_discarded) {
    const auto result = claim->taker.emplace();
    claim->taker_added.notify_all();
    if (std::optional<Result<ClaimedDraft>> draft = co_await result.take_value()) co_return *std::move(draft);
  }
  co_await wait_for_claims(worker, path);
  co_return co_await claim_draft(worker.get_client(), std::move(path), inode_number);
}

// The site keeps a claim by its directory, which may have been renamed within its dataset.
Task<void> EarlyClaims::wait_for_claims(Worker& worker, std::string path) {
  std::vector<std::shared_ptr<Claim>> claims;
  if (const std::lock_guard lock(mutex_); !claims_.empty()) {
    for (const auto& [other_path, claim] : claims_) {
      const bool may_conflict = get_base_name(other_path) == get_base_name(path) &&
                                worker.get_dataset_path(other_path) == worker.get_dataset_path(path);
      if (may_conflict) claims.push_back(claim);
    }
  }
  for (const std::shared_ptr<Claim>& claim : claims) {
    while (find_claim(claim->path) == claim) co_await worker.get_clock().sleep_for(kDiscardPollInterval);
  }
}

}  // namespace paldera::mount
