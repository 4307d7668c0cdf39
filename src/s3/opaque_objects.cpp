#include "s3/opaque_objects.h"

#include <algorithm>
#include <ranges>

#include "base/path.h"
#include "s3/errors.h"

namespace paldera::s3 {
namespace {

constexpr std::uint64_t kOpaqueSizeCount = 4096;

bool may_change_target(const Principal& principal, const pb::Entry& target) {
  if (principal.has_permission(pb::PERMISSION_DELETE, target.path())) return true;
  if (target.type() == pb::ENTRY_TYPE_FILE) {
    return target.has_staged() && principal.has_permission(pb::PERMISSION_WRITE, target.path());
  }
  return std::ranges::any_of(principal.get_key().grants(), [&](const pb::Grant& grant) {
    return is_path_within(grant.path_prefix(), target.path()) &&
           principal.has_permission(pb::PERMISSION_DELETE, grant.path_prefix());
  });
}

}  // namespace

Status check_linked_target(const Principal& principal, const LinkTrail& trail, const pb::Entry& target) {
  const bool is_directory = target.type() == pb::ENTRY_TYPE_DIRECTORY;
  if (!trail.has_links() || (is_directory && !trail.ends_with_link)) return {};
  RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_READ, target.path()));
  if (is_directory && trail.is_cyclic(target.path())) {
    return make_error(kUnresolvedLink, "the symbolic link {} leads to a directory that contains it",
                      trail.link_paths.front());
  }
  const auto may_change_link = [&](const std::string& path) {
    return principal.has_permission(pb::PERMISSION_WRITE, path) ||
           principal.has_permission(pb::PERMISSION_DELETE, path);
  };
  if (!may_change_target(principal, target) &&
      std::ranges::none_of(trail.link_paths | std::views::drop(1), may_change_link)) {
    return {};
  }
  return make_error(kUnresolvedLink,
                    "the symbolic link {} is not followed for access key {}, which may delete or replace what it leads "
                    "to; use a read-only key or `paldera get -r`",
                    trail.link_paths.front(), principal.get_access_key());
}

bool is_opaque_error(const Status& status) {
  return status.has_error(kUnresolvedLink) || status.has_error(ErrorCode::kPermissionDenied);
}

EntityTag compute_opaque_tag(const Principal& principal, std::string_view path, const Result<pb::Entry>& target) {
  const Checksum checksum = compute_checksum(as_byte_span(path));
  const bool shows_target_size = target.is_ok() && target->type() == pb::ENTRY_TYPE_FILE &&
                                 principal.has_permission(pb::PERMISSION_READ, target->path());
  // Clients send no request for an offset at or past the size, and report the end of the file.
  return {checksum, (shows_target_size ? target->size() : 0) + 1 + (checksum % kOpaqueSizeCount)};
}

}  // namespace paldera::s3
