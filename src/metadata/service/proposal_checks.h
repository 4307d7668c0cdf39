#pragma once

#include "metadata/service/shard_session.h"

// What a full or closed proposal refuses. The checks use only memory, and never refuse a server (I12).
namespace paldera::metadata {

// For a file that is not open yet.
Status check_proposal_accepts_file(const ShardSession& session, const Principal& principal, std::string_view path);
// For a request for a segment.
Status check_proposal_accepts_rows(const ShardSession& session, const Principal& principal,
                                   std::string_view dataset_path);
// `starts_file` is true for the first mutation of a file.
Status check_proposal_accepts_mutation(const ShardSession& session, const Principal& principal,
                                       const pb::Mutation& mutation, bool starts_file);

}  // namespace paldera::metadata
