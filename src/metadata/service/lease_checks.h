#pragma once

#include "metadata/service/shard_session.h"

// The stored acknowledgements stay when the replica site is rolled back or lost. Users therefore get them as
// remote-safe only under that site's lease. Servers, and the state machine, use the stored values.
namespace paldera::metadata {

// kHeld for a server, and at a site that reports no acknowledgements.
LeaseState get_lease_state(const ShardSession& session, const Principal& principal);
// For an answer that would be remote-safe with the lease. Fails if the caller should repeat the request instead.
Status check_lease_not_expected(const ShardSession& session, LeaseState state);
// Replaces is_remote_safe with is_acknowledged_without_lease unless `state` is kHeld. Returns whether it did.
bool apply_lease_state(LeaseState state, pb::Entry& entry);

// These apply the lease to the entries or events of a response, with check_lease_not_expected().
template <typename Response>
Status apply_lease(const ShardSession& session, const Principal& principal, Response& response) {
  const LeaseState state = get_lease_state(session, principal);
  if (!response.has_entry() || !apply_lease_state(state, *response.mutable_entry())) return {};
  return check_lease_not_expected(session, state);
}
Status apply_lease(const ShardSession& session, const Principal& principal, pb::ListDirectory::Response& response);
Status apply_lease(const ShardSession& session, const Principal& principal, pb::ReadEvents::Response& response);

}  // namespace paldera::metadata
