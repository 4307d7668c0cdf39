#include "cli/file_attributes.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <ranges>

#include "base/timespec.h"
#include "cli/local_file.h"

namespace paldera {
namespace {

constexpr int kGroupShift = 3;

// The attributes under user.paldera describe one copy of a file.
bool is_preserved_name(std::string_view name) {
  return name.starts_with("user.") && !name.starts_with("user.paldera.");
}

// `read_bytes` is fgetxattr() or flistxattr(). Unset if the attribute is absent, or the file system has none.
template <typename Reader>
Result<std::optional<std::string>> read_attribute_bytes(const std::string& path, const Reader& read_bytes) {
  while (true) {
    ssize_t size = read_bytes(nullptr, 0);
    std::string bytes(std::max<ssize_t>(size, 0), '\0');
    if (size > 0) size = read_bytes(bytes.data(), bytes.size());
    if (size >= 0) return std::optional(bytes.substr(0, size));
    if (errno == ENODATA || errno == EOPNOTSUPP) return std::nullopt;
    if (errno != ERANGE) return make_system_error(errno, path);
  }
}

Result<std::optional<std::string>> read_extended_attribute(const std::string& path, int descriptor,
                                                           const std::string& name) {
  return read_attribute_bytes(
      path, [&](char* buffer, std::size_t size) { return fgetxattr(descriptor, name.c_str(), buffer, size); });
}

Status add_extended_attributes(const std::string& path, int descriptor, pb::Attributes& attributes) {
  const auto list_names = [&](char* buffer, std::size_t size) { return flistxattr(descriptor, buffer, size); };
  ASSIGN_OR_RETURN(const std::optional<std::string> names, read_attribute_bytes(path, list_names));
  for (const auto part : std::views::split(names ? std::string_view(*names) : "", '\0')) {
    const std::string name(part.begin(), part.end());
    if (!is_preserved_name(name)) continue;
    ASSIGN_OR_RETURN(std::optional<std::string> value, read_extended_attribute(path, descriptor, name));
    if (!value) continue;
    pb::ExtendedAttribute& attribute = *attributes.add_extended();
    attribute.set_name(name);
    attribute.set_value(*std::move(value));
  }
  return {};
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

Status write_extended_attributes(int directory, const std::string& name, const pb::Attributes& attributes,
                                 std::string_view display_path) {
  const FileDescriptor file(openat(directory, name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status{};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return make_system_error(errno, display_path);
  // Even the owner needs the write permission for a user.* attribute.
  const bool is_read_only = (status.st_mode & S_IWUSR) == 0;
  if (is_read_only && fchmod(file.get(), (status.st_mode & ALLPERMS) | S_IWUSR) != 0) {
    return make_system_error(errno, display_path);
  }
  Status result;
  for (const pb::ExtendedAttribute& attribute : attributes.extended()) {
    const std::string& value = attribute.value();
    if (is_preserved_name(attribute.name()) &&
        fsetxattr(file.get(), attribute.name().c_str(), value.data(), value.size(), 0) != 0) {
      result = make_system_error(errno, fmt::format("{}: cannot set {}", display_path, attribute.name()));
    }
  }
  if (is_read_only && fchmod(file.get(), status.st_mode & ALLPERMS) != 0) return make_system_error(errno, display_path);
  return result;
}

}  // namespace

Result<pb::Attributes> read_source_attributes(const std::string& path, int descriptor, const struct stat& status,
                                              bool preserves_attributes) {
  const bool is_link = S_ISLNK(status.st_mode);
  mode_t mode = status.st_mode;
  if (!is_link) {
    ASSIGN_OR_RETURN(mode, limit_mode_to_acl(path, descriptor, mode));
  }
  pb::Attributes attributes;
  if (preserves_attributes || !may_inherit_owner(mode)) {
    attributes.set_user_id(status.st_uid);
    attributes.set_group_id(status.st_gid);
  } else if ((mode & S_IWOTH) == 0) {
    mode &= ~S_IWGRP;  // It is meant for another group.
  }
  attributes.set_mode(mode & ALLPERMS);
  attributes.set_modification_unix_ns(get_modification_unix_ns(status));
  if (!preserves_attributes) return attributes;
  attributes.set_access_unix_ns(from_timespec(status.st_atim));
  if (!is_link) RETURN_IF_ERROR(add_extended_attributes(path, descriptor, attributes));
  return attributes;
}

Status apply_preserved_attributes(int directory, const std::string& name, const pb::Attributes& attributes,
                                  std::string_view display_path) {
  struct stat status{};
  if (fstatat(directory, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0)
    return make_system_error(errno, display_path);
  if (!S_ISLNK(status.st_mode) &&
      std::ranges::any_of(attributes.extended(), is_preserved_name, &pb::ExtendedAttribute::name)) {
    RETURN_IF_ERROR(write_extended_attributes(directory, name, attributes, display_path));
  }
  if (attributes.has_access_unix_ns()) {
    const std::array<timespec, 2> times{to_timespec(attributes.access_unix_ns()), timespec{.tv_nsec = UTIME_OMIT}};
    if (utimensat(directory, name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0) {
      return make_system_error(errno, fmt::format("{}: cannot set the access time", display_path));
    }
  }
  const uid_t user_id = attributes.has_user_id() ? attributes.user_id() : status.st_uid;
  const gid_t group_id = attributes.has_group_id() ? attributes.group_id() : status.st_gid;
  if ((user_id == status.st_uid && group_id == status.st_gid) ||
      fchownat(directory, name.c_str(), user_id, group_id, AT_SYMLINK_NOFOLLOW) == 0) {
    return {};
  }
  return make_system_error(errno, fmt::format("{}: cannot set the owner {}:{}", display_path, user_id, group_id));
}

}  // namespace paldera
