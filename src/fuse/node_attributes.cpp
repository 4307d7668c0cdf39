#include "fuse/node_attributes.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/timespec.h"
#include "base/units.h"
#include "io/random.h"
#include "security/hmac.h"
#include "topology/staged_inode_numbers.h"

namespace paldera::mount {
namespace {

// Programs size their buffers by st_blksize. This is the largest request of the kernel.
constexpr blksize_t kPreferredIoBytes = kMiB;
// readdir(3) reads this much at a time. The attributes of a larger batch would expire before `ls -l` has used them.
constexpr blksize_t kDirectoryIoBytes = 32 * kKiB;

mode_t get_default_mode(pb::EntryType type) {
  if (type == pb::ENTRY_TYPE_DIRECTORY) return S_IFDIR | 0755;
  return type == pb::ENTRY_TYPE_SYMLINK ? S_IFLNK | 0777 : S_IFREG | 0644;
}

// Nodes of staged files are found by this key alone, so no choice of dataset names may make two keys equal. The top bit
// separates it from those of compute_entry_key(). After a rollback only the inode number tells two files apart.
std::uint64_t compute_staged_key(std::string_view dataset_path, const pb::Entry& entry) {
  thread_local const Hmac hmac("staged entry key");
  const std::string message = fmt::format("{} {} {}", entry.staged().staged_id(), entry.inode_number(), dataset_path);
  std::uint64_t hash = 0;
  std::memcpy(&hash, hmac.sign_message(message).data(), sizeof hash);
  return hash | 1ULL << 63;
}

}  // namespace

bool NodeAttributes::is_same_entry(const NodeAttributes& other) const {
  // A site that was rolled back gives sequence numbers to other entries.
  if (!is_staged() && !other.is_staged())
    return entry_key == other.entry_key && creation_unix_ns == other.creation_unix_ns;
  // A directory keeps its inode number when its dataset is finished.
  if (S_ISDIR(mode) && S_ISDIR(other.mode)) return inode_number == other.inode_number;
  return entry_key == other.entry_key && is_live == other.is_live &&
         (is_live || (staged_version == other.staged_version && checksum == other.checksum));
}

std::uint64_t compute_entry_key(std::string_view dataset_path, std::uint64_t sequence) {
  // Positive as a signed number too.
  return (SeededRandom(compute_checksum(as_byte_span(dataset_path))).generate_uint64() >> 2) + sequence;
}

NodeAttributes make_node_attributes(const pb::Entry& entry, std::string_view dataset_path) {
  const std::uint64_t key =
      entry.has_staged() ? compute_staged_key(dataset_path, entry) : compute_entry_key(dataset_path, entry.sequence());
  NodeAttributes attributes{
      .mode = get_default_mode(entry.type()),
      .inode_number = entry.inode_number() != 0 ? upgrade_inode_number(dataset_path, entry.inode_number()) : key,
      .stored_inode_number = entry.inode_number(),
      .entry_key = key,
      .sequence = entry.sequence(),
      .staged_id = entry.staged().staged_id(),
      .staged_version = entry.staged().version(),
      .creation_unix_ns = entry.creation_unix_ns(),
      .size = entry.type() == pb::ENTRY_TYPE_SYMLINK ? entry.symlink_target().size() : entry.size(),
      .checksum = entry.checksum(),
      .access_unix_ns = entry.creation_unix_ns(),
      .modification_unix_ns = entry.creation_unix_ns(),
      .change_unix_ns = std::max(entry.creation_unix_ns(), entry.change_unix_ns()),
      .modification_set_unix_ns =
          entry.modification_set_unix_ns() != 0 ? entry.modification_set_unix_ns() : entry.creation_unix_ns(),
      .content_change_unix_ns = entry.content_change_unix_ns(),
      .link_count = entry.has_staged() ? entry.staged().link_count() : 1,
      .is_live = entry.staged().is_open(),
      .inherits_user = true,
      .inherits_group = true,
      .inherits_mode = true};
  apply_attribute_change(attributes, entry.attributes());
  return attributes;
}

pb::Entry make_file_entry(const NodeAttributes& attributes, std::string path) {
  pb::Entry entry;
  entry.set_path(std::move(path));
  entry.set_sequence(attributes.sequence);
  entry.set_creation_unix_ns(attributes.creation_unix_ns);
  entry.set_size(attributes.size);
  entry.set_checksum(attributes.checksum);
  if (attributes.is_staged()) {
    entry.set_inode_number(attributes.stored_inode_number);
    entry.mutable_staged()->set_staged_id(attributes.staged_id);
    entry.mutable_staged()->set_version(attributes.staged_version);
  }
  return entry;
}

void inherit_attributes(NodeAttributes& attributes, const NodeAttributes& directory,
                        const InheritanceOptions& options) {
  if (attributes.inherits_user) attributes.owner.user_id = options.user_id.value_or(directory.owner.user_id);
  if (attributes.inherits_group) attributes.owner.group_id = options.group_id.value_or(directory.owner.group_id);
  if (S_ISLNK(attributes.mode)) return;
  const bool is_directory = S_ISDIR(attributes.mode);
  if (attributes.inherits_mode) {
    attributes.mode = (attributes.mode & S_IFMT) | (directory.mode & (is_directory ? ALLPERMS : DEFFILEMODE));
  }
  if (is_directory && attributes.inherits_group) attributes.mode |= directory.mode & S_ISGID;
  if (attributes.inherits_user || attributes.inherits_mode) attributes.mode &= ~options.umask;
}

void apply_attribute_change(NodeAttributes& attributes, const pb::Attributes& change) {
  if (change.has_mode()) attributes.mode = (attributes.mode & S_IFMT) | (change.mode() & ALLPERMS);
  if (change.has_user_id()) attributes.owner.user_id = change.user_id();
  if (change.has_group_id()) attributes.owner.group_id = change.group_id();
  attributes.inherits_mode &= !change.has_mode();
  attributes.inherits_user &= !change.has_user_id();
  attributes.inherits_group &= !change.has_group_id();
  if (change.has_access_unix_ns()) attributes.access_unix_ns = change.access_unix_ns();
  if (change.has_modification_unix_ns()) attributes.modification_unix_ns = change.modification_unix_ns();
}

Result<pb::Attributes> merge_extended_attributes(pb::Attributes merged, const pb::Attributes& change) {
  // The site's limit of 32 KiB, less the bytes of owner, mode and times.
  constexpr std::size_t kMaxExtendedAttributeBytes = 32 * kKiB - 64;
  auto& extended = *merged.mutable_extended();
  for (const pb::ExtendedAttribute& attribute : change.extended()) {
    const auto previous = std::ranges::find(extended, attribute.name(), &pb::ExtendedAttribute::name);
    if (previous != extended.end()) extended.erase(previous);
    if (attribute.has_value()) *extended.Add() = attribute;
  }
  if (merged.ByteSizeLong() > kMaxExtendedAttributeBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the extended attributes would have {} bytes; the limit is {}",
                      merged.ByteSizeLong(), kMaxExtendedAttributeBytes);
  }
  return merged;
}

void copy_permissions(NodeAttributes& attributes, const NodeAttributes& source) {
  attributes.mode = source.mode;
  attributes.owner = source.owner;
  attributes.inherits_user = source.inherits_user;
  attributes.inherits_group = source.inherits_group;
  attributes.inherits_mode = source.inherits_mode;
}

pb::Attributes to_inherited_attributes(const NodeAttributes& attributes) {
  if (!attributes.inherits_any()) return {};
  pb::Attributes change = to_stored_attributes(attributes);
  change.clear_access_unix_ns();
  change.clear_modification_unix_ns();
  return change;
}

pb::Attributes to_stored_attributes(const NodeAttributes& attributes) {
  pb::Attributes stored;
  stored.set_mode(attributes.mode & ALLPERMS);
  stored.set_user_id(attributes.owner.user_id);
  stored.set_group_id(attributes.owner.group_id);
  stored.set_access_unix_ns(attributes.access_unix_ns);
  stored.set_modification_unix_ns(attributes.modification_unix_ns);
  return stored;
}

struct stat to_file_status(const NodeAttributes& attributes) {
  struct stat status{};
  status.st_ino = attributes.inode_number;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.owner.user_id;
  status.st_gid = attributes.owner.group_id;
  const std::uint64_t size = std::min(attributes.get_visible_size(), attributes.max_reported_size);
  status.st_size = static_cast<off_t>(size);
  status.st_blksize = S_ISDIR(attributes.mode) ? kDirectoryIoBytes : kPreferredIoBytes;
  status.st_blocks = static_cast<blkcnt_t>(divide_rounding_up(size, S_BLKSIZE));
  status.st_atim = to_timespec(attributes.access_unix_ns);
  const std::int64_t content_unix_ns = attributes.content_change_unix_ns;
  status.st_mtim = to_timespec(content_unix_ns > attributes.modification_set_unix_ns ? content_unix_ns
                                                                                     : attributes.modification_unix_ns);
  status.st_ctim = to_timespec(std::max(attributes.change_unix_ns, content_unix_ns));
  return status;
}

std::int64_t get_current_unix_ns() { return paldera::to_unix_nanoseconds(std::chrono::system_clock::now()); }

}  // namespace paldera::mount
