#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/checksum.h"
#include "base/result.h"
#include "base/units.h"
#include "proto/namespace.pb.h"

namespace paldera::mount {

// How long the kernel and the node table use an entry without asking the site. A miss is never cached.
inline constexpr Duration kAttributeLifetime = 1s;

struct Ownership {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

// For entries that were stored without owner or mode.
struct InheritanceOptions {
  // If set, these apply instead of the directory's.
  std::optional<uid_t> user_id;
  std::optional<gid_t> group_id;
  mode_t umask = 0006;
};

struct NodeAttributes {
  mode_t mode = 0;  // With the file type.
  Ownership owner;
  std::uint64_t inode_number = 0;
  std::uint64_t stored_inode_number = 0;  // Of the site's entry. See upgrade_inode_number().
  std::uint64_t entry_key = 0;            // Identifies the entry in this mount. 0 until a file is published.
  std::uint64_t sequence = 0;
  std::uint64_t staged_id = 0;  // 0 outside staging datasets.
  std::uint64_t staged_version = 0;
  std::int64_t creation_unix_ns = 0;
  std::uint64_t size = 0;
  Checksum checksum = 0;
  // Of an open version of the staged file that only appends to this closed one, or 0.
  std::uint64_t appended_size = 0;
  Checksum appended_checksum = 0;
  // Set once the node has followed an append. The kernel may have cached the page of this offset with zeros after it.
  std::uint64_t max_reported_size = UINT64_MAX;
  std::int64_t access_unix_ns = 0;
  std::int64_t modification_unix_ns = 0;
  std::int64_t change_unix_ns = 0;
  // A directory's times are those of the last change of its names, unless they were set afterwards.
  std::int64_t modification_set_unix_ns = 0;
  std::int64_t content_change_unix_ns = 0;
  std::uint32_t link_count = 1;  // For a directory, 1 tells find(1) that subdirectories are not counted.
  bool is_live = false;          // Another host was writing this staged file, so its node follows every version.
  // Set for what the entry was stored without. See inherit_attributes().
  bool inherits_user = false;
  bool inherits_group = false;
  bool inherits_mode = false;

  bool inherits_any() const { return inherits_user || inherits_group || inherits_mode; }
  bool has_open_append() const { return appended_size > size; }
  std::uint64_t get_visible_size() const { return has_open_append() ? appended_size : size; }
  bool has_unreported_append() const { return get_visible_size() > max_reported_size; }
  bool is_staged() const { return staged_id != 0; }
  bool is_staged_file() const { return is_staged() && S_ISREG(mode); }
  // A file or symbolic link, which can be replaced at any time and have several names.
  bool is_staged_leaf() const { return is_staged() && !S_ISDIR(mode); }
  // Whether one node can have both. The kernel caches pages by node, so a closed version of a staged file has its own.
  bool is_same_entry(const NodeAttributes& other) const;
};

// A hash that identifies an entry on every host, and is consecutive within a dataset.
std::uint64_t compute_entry_key(std::string_view dataset_path, std::uint64_t sequence);
NodeAttributes make_node_attributes(const pb::Entry& entry, std::string_view dataset_path);
// The fields by which the library reads the file.
pb::Entry make_file_entry(const NodeAttributes& attributes, std::string path);
// Takes from `directory` what the entry was stored without.
void inherit_attributes(NodeAttributes& attributes, const NodeAttributes& directory, const InheritanceOptions& options);
void apply_attribute_change(NodeAttributes& attributes, const pb::Attributes& change);
// Applies the extended attributes of `change` to `merged`. kLimitExceeded if the site would not store the result.
Result<pb::Attributes> merge_extended_attributes(pb::Attributes merged, const pb::Attributes& change);
// Copies mode and owner, and whether they are inherited.
void copy_permissions(NodeAttributes& attributes, const NodeAttributes& source);
// The change that makes an entry stop following its directory. Empty if it does not follow it.
pb::Attributes to_inherited_attributes(const NodeAttributes& attributes);
pb::Attributes to_stored_attributes(const NodeAttributes& attributes);
struct stat to_file_status(const NodeAttributes& attributes);

std::int64_t get_current_unix_ns();

}  // namespace paldera::mount
