#include "metadata/service/authorization.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/path.h"
#include "metadata/state/mutations.h"
#include "security/key_ring.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

bool implies_permission(const pb::Grant& grant, pb::Permission permission) {
  return grant.permission() == permission || grant.permission() == pb::PERMISSION_ADMIN;
}

// Also for a hard link.
template <typename Rename>
Status authorize_rename(const Principal& principal, const Rename& rename) {
  RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_WRITE, rename.old_path()));
  RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_WRITE, rename.new_path()));
  // A rename must not move bytes that the key cannot read to where it can.
  const bool reads_destination = std::ranges::any_of(principal.get_key().grants(), [&](const pb::Grant& grant) {
    return implies_permission(grant, pb::PERMISSION_READ) && (is_path_within(rename.new_path(), grant.path_prefix()) ||
                                                              is_path_within(grant.path_prefix(), rename.new_path()));
  });
  return reads_destination ? principal.check_permission(pb::PERMISSION_READ, rename.old_path()) : Status{};
}

}  // namespace

std::uint64_t get_key_id(const Principal& principal) { return compute_key_id(principal.get_access_key()); }

Status check_dataset_grant(const Principal& principal, const pb::SiteSettings& settings, std::string_view dataset_path,
                           std::optional<pb::Permission> permission) {
  const bool has_grant = std::ranges::any_of(principal.get_key().grants(), [&](const pb::Grant& grant) {
    return (!permission || implies_permission(grant, *permission)) &&
           (is_path_within(dataset_path, grant.path_prefix()) ||
            get_entry_dataset(settings, grant.path_prefix()) == dataset_path);
  });
  return has_grant ? Status{} : principal.check_permission(permission.value_or(pb::PERMISSION_READ), dataset_path);
}

Status authorize_file_write(const Principal& principal, const pb::SiteSettings& settings,
                            std::string_view dataset_path) {
  if (!is_shallow_dataset(settings, dataset_path)) return {};
  return principal.check_permission(pb::PERMISSION_WRITE, dataset_path);
}

Status authorize_mutation(const Principal& principal, const pb::Mutation& mutation) {
  const std::string& path = get_target_path(mutation);
  const bool is_beamline = get_path_depth(path) == 1;
  switch (mutation.operation_case()) {
    case pb::Mutation::kWriteFile:
      // A relocation succeeds only with the file's checksum.
      if (mutation.write_file().relocated_staged_id() != 0) {
        RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_READ, path));
      }
      if (mutation.write_file().relocated_file_id() == 0) return principal.check_permission(pb::PERMISSION_WRITE, path);
      return principal.check_permission(pb::PERMISSION_ADMIN, mutation.dataset_path());
    case pb::Mutation::kDiscardDraft:  // Affects only the key's own drafts.
      return principal.has_grant_within(path) || has_any_permission(principal, path)
                 ? Status{}
                 : principal.check_permission(pb::PERMISSION_WRITE, path);
    case pb::Mutation::kMakeDirectory:
      return principal.check_permission(is_beamline ? pb::PERMISSION_ADMIN : pb::PERMISSION_WRITE, path);
    case pb::Mutation::kMakeSymlink:
    case pb::Mutation::kSetAttributes:
    case pb::Mutation::kFinishDataset:
    case pb::Mutation::kStageDataset:
    case pb::Mutation::kOpenStagedFile:
      return principal.check_permission(pb::PERMISSION_WRITE, path);
    case pb::Mutation::kRename:
      return authorize_rename(principal, mutation.rename());
    case pb::Mutation::kMakeHardLink:
      return authorize_rename(principal, mutation.make_hard_link());
    case pb::Mutation::kRemoveDirectory:
      return principal.check_permission(is_beamline ? pb::PERMISSION_ADMIN : pb::PERMISSION_DELETE, path);
    case pb::Mutation::kDeleteFile:
    case pb::Mutation::kRestoreFile:
      return principal.check_permission(pb::PERMISSION_DELETE, path);
    case pb::Mutation::kPurgeFiles:
    case pb::Mutation::kRecordLostFile:
    case pb::Mutation::kRecordMoveTarget:
      return principal.check_permission(pb::PERMISSION_ADMIN, path);
    default:
      if (principal.is_server()) return {};
      return Error{ErrorCode::kPermissionDenied, "only servers may request this mutation"};
  }
}

bool has_any_permission(const Principal& principal, std::string_view path) {
  return std::ranges::any_of(principal.get_key().grants(),
                             [&](const pb::Grant& grant) { return is_path_within(path, grant.path_prefix()); });
}

std::set<std::string> list_granted_names(const Principal& principal, std::string_view directory) {
  std::set<std::string> names;
  for (const pb::Grant& grant : principal.get_key().grants()) {
    if (grant.path_prefix() == directory || !is_path_within(grant.path_prefix(), directory)) continue;
    names.emplace(get_base_name(get_path_prefix(grant.path_prefix(), get_path_depth(directory) + 1)));
  }
  return names;
}

bool redact_event(const Principal& principal, const pb::SiteSettings& settings, std::string_view dataset_path,
                  pb::Event& event) {
  event.clear_digest();  // A CRC of the hidden events.
  if (event.type() == pb::EVENT_TYPE_FINISHED || event.type() == pb::EVENT_TYPE_ABORTED ||
      event.type() == pb::EVENT_TYPE_TRIMMED)
    return true;
  // The rename of a directory above a read grant moves entries into or out of it.
  const bool may_rename_directory = event.type() == pb::EVENT_TYPE_RENAME && event.size() == 0;
  // The follower of a proposal learns of its datasets from these events.
  const bool changes_child_dataset =
      (event.type() == pb::EVENT_TYPE_MAKE_DIRECTORY || event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY) &&
      is_shallow_dataset(settings, dataset_path) && event.path() != dataset_path;
  const auto is_visible = [&](const std::string& path) {
    const auto is_below_path = [&](const pb::Grant& grant) {
      return is_path_within(grant.path_prefix(), path) &&
             principal.has_permission(pb::PERMISSION_READ, grant.path_prefix());
    };
    return principal.has_permission(pb::PERMISSION_READ, path) ||
           ((may_rename_directory || changes_child_dataset) &&
            std::ranges::any_of(principal.get_key().grants(), is_below_path));
  };
  event.set_is_old_path_readable(event.type() == pb::EVENT_TYPE_RENAME &&
                                 principal.has_permission(pb::PERMISSION_READ, event.old_path()) &&
                                 principal.has_permission(pb::PERMISSION_READ, event.path()));
  if (!is_visible(event.path())) event.clear_path();
  if (!is_visible(event.old_path())) event.clear_old_path();
  return !event.path().empty() || (event.type() == pb::EVENT_TYPE_RENAME && !event.old_path().empty());
}

}  // namespace paldera::metadata
