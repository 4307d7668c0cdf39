#include "cli/file_attributes.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "cli/local_file.h"

namespace paldera {
namespace {

constexpr int kGroupShift = 3;

// Unset if the attribute is absent, or the file system has none.
Result<std::optional<std::string>> read_extended_attribute(const std::string& path, int descriptor, const char* name) {
  while (true) {
    ssize_t size = fgetxattr(descriptor, name, nullptr, 0);
    std::string bytes(std::max<ssize_t>(size, 0), '\0');
    if (size > 0) size = fgetxattr(descriptor, name, bytes.data(), bytes.size());
    if (size >= 0) return std::optional(bytes.substr(0, size));
    if (errno == ENODATA || errno == EOPNOTSUPP) return std::nullopt;
    if (errno != ERANGE) return make_system_error(errno, path);
  }
}

// The store has no access control lists. With one, the group bits of `mode` are only an upper bound, and a named user
// or group can have fewer permissions than the owning group or others.
Result<mode_t> limit_mode_to_acl(const std::string& path, int descriptor, mode_t mode) {
  ASSIGN_OR_RETURN(const std::optional<std::string> acl,
                   read_extended_attribute(path, descriptor, "system.posix_acl_access"));
  if (!acl) return mode;
  const mode_t mask = (mode & S_IRWXG) >> kGroupShift;
  posix_acl_xattr_entry entry{};
  for (std::size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof entry <= acl->size();
       offset += sizeof entry) {
    std::memcpy(&entry, acl->data() + offset, sizeof entry);
    const mode_t denied_bits = ~(entry.e_perm & mask) & S_IRWXO;
    if (entry.e_tag == ACL_GROUP_OBJ || entry.e_tag == ACL_USER) mode &= ~(denied_bits << kGroupShift);
    if (entry.e_tag == ACL_GROUP || entry.e_tag == ACL_USER) mode &= ~denied_bits;
  }
  return mode;
}

// An entry without a stored owner has that of its directory. That widens no access only if everybody may read it.
bool may_inherit_owner(mode_t mode) {
  const mode_t read_bits = S_ISDIR(mode) ? S_IRGRP | S_IROTH | S_IXGRP | S_IXOTH : S_IRGRP | S_IROTH;
  return (mode & read_bits) == read_bits && (S_ISDIR(mode) || (mode & (S_ISUID | S_ISGID)) == 0);
}

}  // namespace

Result<pb::Attributes> read_source_attributes(const std::string& path, int descriptor, const struct stat& status) {
  const bool is_link = S_ISLNK(status.st_mode);
  mode_t mode = status.st_mode;
  if (!is_link) {
    ASSIGN_OR_RETURN(mode, limit_mode_to_acl(path, descriptor, mode));
  }
  pb::Attributes attributes;
  if (!may_inherit_owner(mode)) {
    attributes.set_user_id(status.st_uid);
    attributes.set_group_id(status.st_gid);
  } else if ((mode & S_IWOTH) == 0) {
    mode &= ~S_IWGRP;  // It is meant for another group.
  }
  attributes.set_mode(mode & ALLPERMS);
  attributes.set_modification_unix_ns(get_modification_unix_ns(status));
  return attributes;
}

}  // namespace paldera
