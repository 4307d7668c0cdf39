#include "metadata/service/history_checks.h"

#include "metadata/service/entry_audit.h"
#include "metadata/state/dataset_completeness.h"
#include "metadata/state/site_role_checks.h"

namespace paldera::metadata {
namespace {

// Any other outcome says nothing about the dataset, and the path may be invalid or outside the key's grants.
bool is_answer_about_dataset(const Status& outcome) {
  return outcome.is_ok() || outcome.has_error(ErrorCode::kNotFound) || outcome.has_error(ErrorCode::kNotDirectory);
}

std::string_view get_target_dataset(const pb::SiteSettings& settings, const ReadTarget& target) {
  return target.kind == ReadTarget::Kind::kEntry ? get_entry_dataset(settings, target.path)
                                                 : get_directory_dataset(settings, target.path);
}

}  // namespace

Status check_miss_is_final(const ShardSession& session, const ReadTarget& target, bool expects_primary) {
  const pb::SiteRole role = session.get_role();
  // The promoted site may have any name. A file id or an event is missing for good until a rejoin discards histories.
  const bool is_superseded =
      role == pb::SITE_ROLE_FENCED &&
      (target.kind != ReadTarget::Kind::kHistory || session.get_view().get_map().role_state().handover_id() != 0);
  if (!is_superseded && !(expects_primary && (role == pb::SITE_ROLE_REPLICA || role == pb::SITE_ROLE_PROMOTED)))
    return {};
  return make_error(ErrorCode::kNotReplicated, "'{}' is not at this site, which is no longer the primary", target.path);
}

Status check_fenced_site_read(const ShardSession& session, const Principal& principal, const ReadTarget& target) {
  if (session.get_role() != pb::SITE_ROLE_FENCED || target.kind == ReadTarget::Kind::kHistory ||
      principal.has_permission(pb::PERMISSION_ADMIN, target.path)) {
    return {};
  }
  return make_error(ErrorCode::kNotReplicated,
                    "'{}' may be outdated at this site, which was declared lost; read it at site {}", target.path,
                    session.get_view().get_map().peer().site_name());
}

Task<Status> audit_target_entries(ShardSession& session, ReadTarget target, Deadline deadline) {
  return audit_dataset_entries(session, std::string(get_target_dataset(session.get_settings(), target)), deadline);
}

Status check_history_marks(const ShardSession& session, const ReadTarget& target, const Status& outcome) {
  if (!is_answer_about_dataset(outcome)) return {};
  const std::optional<pb::DatasetRecord> record =
      session.read_dataset(get_target_dataset(session.get_settings(), target));
  if (!record) return {};
  const pb::Dataset& dataset = record->dataset();
  const pb::SiteRole role = session.get_role();
  if (is_diverged(role, &*record)) return make_diverged_dataset_error(ErrorCode::kPrimaryUnreachable, dataset.path());
  if (target.kind == ReadTarget::Kind::kHistory) {
    // Such a record exists only for its marks.
    if (is_live_dataset(*record) || dataset.last_sequence() != 0) return {};
    return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", dataset.path());
  }
  if (!may_have_outdated_names(session.get_state(), *record, role, session.get_format_version())) return {};
  if (role != pb::SITE_ROLE_REPLICA) {
    return make_error(ErrorCode::kPrimaryUnreachable,
                      "the names of dataset '{}' may be outdated: the primary was lost before this site had event {}; "
                      "`paldera finish` with an admin key accepts them",
                      dataset.path(), dataset.catch_up_sequence());
  }
  return make_error(ErrorCode::kNotReplicated,
                    "this site has lost events of dataset '{}', so its names may be outdated until it has event {} "
                    "again; it has {}",
                    dataset.path(), dataset.catch_up_sequence(), dataset.last_sequence());
}

}  // namespace paldera::metadata
