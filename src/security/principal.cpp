#include "security/principal.h"

#include <algorithm>
#include <array>

#include "base/path.h"

namespace paldera {

bool Principal::has_permission(pb::Permission permission, std::string_view path) const {
  return std::any_of(key_.grants().begin(), key_.grants().end(), [&](const pb::Grant& grant) {
    return (grant.permission() == permission || grant.permission() == pb::PERMISSION_ADMIN) &&
           is_path_within(path, grant.path_prefix());
  });
}

Status Principal::check_permission(pb::Permission permission, std::string_view path) const {
  if (has_permission(permission, path)) return {};
  constexpr std::array kPermissionNames{"read", "write", "delete", "admin"};
  return make_error(ErrorCode::kPermissionDenied, "access key {} has no {} grant for {}", get_access_key(),
                    kPermissionNames.at(permission), path);
}

bool Principal::has_grant_within(std::string_view directory) const {
  return std::any_of(key_.grants().begin(), key_.grants().end(),
                     [&](const pb::Grant& grant) { return is_path_within(grant.path_prefix(), directory); });
}

bool Principal::has_overlapping_grant(std::string_view directory) const {
  return std::ranges::any_of(key_.grants(), [&](const pb::Grant& grant) {
    return is_path_within(directory, grant.path_prefix()) || is_path_within(grant.path_prefix(), directory);
  });
}

}  // namespace paldera
