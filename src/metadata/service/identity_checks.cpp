#include "metadata/service/identity_checks.h"

#include "metadata/state/site_role_checks.h"
#include "topology/event_identity.h"

namespace paldera::metadata {
namespace {

// A file id that has this time now cannot get another one before the mutation is applied: the site would first have
// to discard the history, and then to fetch the events that follow the discard.
Status check_file_identity(const ShardSession& session, std::string_view dataset_path, std::uint64_t file_id,
                           std::int64_t creation_unix_ns) {
  if (file_id == 0 || creation_unix_ns == 0) return {};
  const std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  if (record && read_event_time(session.get_state(), *record, file_id) == creation_unix_ns) return {};
  return make_replaced_history_error(dataset_path);
}

}  // namespace

std::int64_t read_event_time(const KeyValueReader& state, const pb::DatasetRecord& record, std::uint64_t sequence) {
  if (sequence <= record.dataset().trimmed_sequence()) return 0;
  const std::optional<pb::EventRecord> stored = DatasetReader(state, record).read_event(sequence);
  return stored ? stored->event().time_unix_ns() : 0;
}

Status check_expected_event(const ShardSession& session, const pb::DatasetRecord& record,
                            const pb::ReadEvents::Request& request) {
  const pb::EventIdentity& expected = request.expected_event();
  const pb::Dataset& dataset = record.dataset();
  // A diverged dataset has its own error, which ends if the newer copy of the primary is put back.
  if (expected.time_unix_ns() == 0 || expected.sequence() <= dataset.trimmed_sequence() ||
      is_diverged(session.get_role(), &record)) {
    return {};
  }
  const bool may_arrive = expected.sequence() > dataset.last_sequence() && session.get_role() == pb::SITE_ROLE_REPLICA;
  if (may_arrive || read_event_time(session.get_state(), record, expected.sequence()) == expected.time_unix_ns()) {
    return {};
  }
  return make_replaced_history_error(request.dataset_path());
}

Status check_peer_name(const ShardSession& session, std::string_view site_name, std::uint64_t instance_id) {
  const std::string& peer_name = session.get_view().get_map().peer().site_name();
  if (!site_name.empty() && site_name != peer_name) {
    return make_error(ErrorCode::kPermissionDenied, "site {} has the peer '{}' in its configuration, not site {}",
                      session.get_settings().site_name(), peer_name, site_name);
  }
  const std::uint64_t peer_instance_id = session.get_view().get_map().role_state().peer_instance_id();
  if (instance_id == 0 || peer_instance_id == 0 || instance_id == peer_instance_id) return {};
  // It is transient for a new site, until the manager has reached that.
  return make_error(
      ErrorCode::kUnavailable,
      "the site {} that last answered at the peer addresses of site {} has instance_id={:016x}, not {:016x}", peer_name,
      session.get_settings().site_name(), peer_instance_id, instance_id);
}

std::optional<std::uint64_t> read_draft_change_count(const ShardSession& session, std::uint64_t draft_id) {
  const auto draft = read_record<pb::DraftRecord>(session.get_state(), make_key(Table::kDraft, draft_id));
  return draft ? std::optional(draft->change_count()) : std::nullopt;
}

// Only its writer changes a draft, one commit at a time. The state machine refuses a draft that does not exist.
Task<Status> check_draft_is_current(ShardSession& session, const pb::WriteFile& write, Deadline deadline) {
  const auto is_current = [&] {
    return read_draft_change_count(session, write.draft_id()).value_or(UINT64_MAX) >= write.min_change_count();
  };
  if (is_current()) co_return Status{};
  // A deposed leader lacks the commits of its successor.
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(deadline));
  if (is_current()) co_return Status{};
  co_return make_error(
      ErrorCode::kExpired,
      "the draft of '{}' has fewer than its {} changes, because the site was rolled back; write the file again",
      write.path(), write.min_change_count());
}

Status check_mutation_identities(const ShardSession& session, const pb::Mutation& mutation) {
  switch (mutation.operation_case()) {
    case pb::Mutation::kRecordLostFile:
      return check_file_identity(session, mutation.dataset_path(), mutation.record_lost_file().file_id(),
                                 mutation.record_lost_file().creation_unix_ns());
    case pb::Mutation::kRecordMd5:
      return check_file_identity(session, mutation.dataset_path(), mutation.record_md5().file_id(),
                                 mutation.record_md5().creation_unix_ns());
    case pb::Mutation::kAcknowledgeEvents:
      return check_peer_name(session, mutation.acknowledge_events().site_name(),
                             mutation.acknowledge_events().instance_id());
    case pb::Mutation::kMarkHistory:
      return check_peer_name(session, mutation.mark_history().site_name(), mutation.mark_history().instance_id());
    default:
      return {};
  }
}

}  // namespace paldera::metadata
