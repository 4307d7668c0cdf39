#pragma once

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Ends the drafts whose writers are gone. Leases live in the leader's memory: one starts when the leader first sees the
// draft, and again with every change or renewal.
class DraftLeases {
 public:
  // Without `keeps_names`, a sealed draft is recovered like any other.
  explicit DraftLeases(ShardSession& session, bool keeps_names = true) : session_(session), keeps_names_(keeps_names) {}

  // Call it every few seconds.
  Task<Status> expire_drafts(Deadline deadline);
  // Expires those of the drafts whose leases have ended.
  Task<Status> expire_due_drafts(std::vector<std::uint64_t> due_ids, CommandPriority priority, Deadline deadline);

 private:
  Task<void> start_stored_leases();
  Task<std::optional<pb::Operation>> prepare_expiry(std::uint64_t draft_id);

  ShardSession& session_;
  const bool keeps_names_;
  std::optional<TimePoint> last_check_time_;
};

// After a purge of the whole dataset: if it is removed, discards its multipart uploads.
Task<Status> discard_purged_uploads(ShardSession& session, std::string dataset_path, Deadline deadline);

Task<Result<pb::RenewDrafts::Response>> serve_renew_drafts(ShardSession& session, const CallContext& call,
                                                           pb::RenewDrafts::Request request);

}  // namespace paldera::metadata
