#pragma once

#include "metadata/service/shard_session.h"

// What a leader decides about staged files from its soft state and its settings. A wrong decision costs a reader an
// error or a finish some time, never a wrong answer.
namespace paldera::metadata {

// Ignores a version that does not exist, or lies in a dataset that the key may not read.
void renew_read_lease(ShardSession& session, const Principal& principal, const pb::StagedVersion& version);
void expire_read_leases(ShardSession& session);
// Whether a lease needs what this key of Table::kRetirement would free.
bool has_reader(const ShardSession& session, std::string_view retirement_key);

// kFull while the finish of a staging dataset must wait for the replica site, because its events would otherwise fill
// the backlog and delay the ingest of all beamlines.
Status check_finish_backlog(const ShardSession& session, std::string_view dataset_path);
// Completes a finish in progress, whatever the backlog. Its dataset accepts no deletion before, and a full replica
// site or an unreadable file lets the backlog fall only after one.
Task<Status> force_finish(ShardSession& session, std::string dataset_path, std::string target_path, Deadline deadline);

// Whether a new file in `dataset_path` would be staged. The dataset need not exist.
bool is_new_file_staged(const ShardSession& session, std::string_view dataset_path);

}  // namespace paldera::metadata
