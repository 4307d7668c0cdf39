#pragma once

#include "metadata/service/shard_session.h"
#include "proto/discarded_state.pb.h"

// A history that a rejoin has discarded is the site's only copy of its files until the common events are published
// again. These reads keep the files available if the peer site is lost meanwhile.
namespace paldera::metadata {

// The history whose files `principal` reads: the discarded one for an admin key at a fenced site, and otherwise the
// current one. A discarded history has only the snapshot kLatestSequence, and no remote-safe entry. One that has only
// deleted files is returned only with `includes_deleted_files`.
std::optional<pb::DatasetRecord> read_visible_history(const ShardSession& session, const Principal& principal,
                                                      std::string_view dataset_path, bool includes_deleted_files);

// The discarded history if a fenced site still has it, and otherwise the current one.
std::optional<pb::DatasetRecord> read_last_history(const ShardSession& session, std::string_view dataset_path);

Task<Result<pb::GetDiscardedState::Response>> serve_get_discarded_state(ShardSession& session, const CallContext& call,
                                                                        pb::GetDiscardedState::Request request);

Task<Result<pb::ListDiscardedEvents::Response>> serve_list_discarded_events(ShardSession& session,
                                                                            const CallContext& call,
                                                                            pb::ListDiscardedEvents::Request request);

}  // namespace paldera::metadata
