#pragma once

#include "metadata/service/shard_session.h"

// Checks that the events, files and sites that a request names are those that its caller means.
namespace paldera::metadata {

// 0 if the dataset lacks the event or has trimmed it. A trimmed event has another time at each site.
std::int64_t read_event_time(const KeyValueReader& state, const pb::DatasetRecord& record, std::uint64_t sequence);

// See ReadEvents.Request.expected_event. `record` is empty if the dataset has none.
Status check_expected_event(const ShardSession& session, const pb::DatasetRecord& record,
                            const pb::ReadEvents::Request& request);
// See ListDatasets.Request.site_name.
Status check_peer_name(const ShardSession& session, std::string_view site_name, std::uint64_t instance_id);
// Checks the creation_unix_ns or site_name of `mutation`, if it has one.
Status check_mutation_identities(const ShardSession& session, const pb::Mutation& mutation);

// Nothing if the draft does not exist.
std::optional<std::uint64_t> read_draft_change_count(const ShardSession& session, std::uint64_t draft_id);
// See WriteFile.min_change_count.
Task<Status> check_draft_is_current(ShardSession& session, const pb::WriteFile& write, Deadline deadline);

}  // namespace paldera::metadata
