#include "metadata/service/lease_checks.h"

#include "topology/map_entries.h"

namespace paldera::metadata {

LeaseState get_lease_state(const ShardSession& session, const Principal& principal) {
  if (principal.is_server() || !has_replica_site(session.get_role())) return LeaseState::kHeld;
  return session.get_history_gate().get_lease_state(session.get_shard_id());
}

Status check_lease_not_expected(const ShardSession& session, LeaseState state) {
  if (state != LeaseState::kExpected) return {};
  return make_error(ErrorCode::kUnavailable, "the leader of shard {} is requesting a lease from the replica site",
                    session.get_shard_id());
}

bool apply_lease_state(LeaseState state, pb::Entry& entry) {
  if (state == LeaseState::kHeld || !entry.is_remote_safe()) return false;
  entry.clear_is_remote_safe();
  entry.set_is_acknowledged_without_lease(true);
  return true;
}

Status apply_lease(const ShardSession& session, const Principal& principal, pb::ListDirectory::Response& response) {
  const LeaseState state = get_lease_state(session, principal);
  if (state == LeaseState::kHeld) return {};
  for (pb::Entry& entry : *response.mutable_entries()) {
    if (apply_lease_state(state, entry)) RETURN_IF_ERROR(check_lease_not_expected(session, state));
  }
  return {};
}

Status apply_lease(const ShardSession& session, const Principal& principal, pb::ReadEvents::Response& response) {
  const LeaseState state = get_lease_state(session, principal);
  if (state == LeaseState::kHeld) return {};
  if (response.has_dataset()) response.mutable_dataset()->clear_remote_safe_sequence();
  for (bool& is_remote_safe : *response.mutable_is_remote_safe()) {
    if (std::exchange(is_remote_safe, false)) RETURN_IF_ERROR(check_lease_not_expected(session, state));
  }
  return {};
}

}  // namespace paldera::metadata
