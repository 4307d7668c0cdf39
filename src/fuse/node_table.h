#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "fuse/node_attributes.h"

namespace paldera::mount {

class WritableFile;

using NodeId = std::uint64_t;
inline constexpr NodeId kRootNodeId = 1;

// A copy of the state of one node.
struct NodeState {
  NodeId id = 0;
  NodeId parent_id = 0;
  std::string path;
  NodeAttributes attributes;           // With what it inherits from its directory.
  TimePoint fetch_time;                // The attributes were current at this time.
  bool is_detached = false;            // `path` no longer names this node.
  std::shared_ptr<WritableFile> file;  // Set while this mount writes the file.
  std::uint32_t open_child_count = 0;
  std::uint64_t removal_count = 0;  // Of names in this directory.
  bool has_staged_children = false;
  bool is_advanced = false;    // It has followed an append, so the kernel may have an older size.
  bool is_truncating = false;  // The kernel may have the size before a truncation.
  // Set by change_unlinked_file(): the changed attributes, and all extended ones.
  std::shared_ptr<const pb::Attributes> local_attributes;

  // By this mount, so that the kernel refuses calls in it by itself.
  bool is_removed_directory() const { return is_detached && S_ISDIR(attributes.mode) && attributes.link_count == 0; }
  // An open file of an ordinary dataset, whose name exists only on this mount.
  bool is_unpublished() const { return file && !attributes.is_staged(); }
};

struct NodeName {
  NodeId id = 0;
  NodeId parent_id = 0;
  std::string name;
  bool is_directory = false;
};

// The inodes that the kernel refers to, with their names and cached attributes. Thread-safe. A node exists while the
// kernel has lookups of it, it has children or it is being written; the methods require ids of existing nodes.
//
// Answers of the site arrive out of order, so each is passed with the time at which it was requested.
//
// The hard links of a staged file share one node, which has the name that was looked up last. A directory that another
// host has renamed gets a new node, which takes the unpublished files of the old one without any lock of theirs.
class NodeTable {
 public:
  // Each node takes about this much memory.
  static constexpr std::size_t kNodeBytes = 520;

  NodeTable(const NodeAttributes& root_attributes, std::size_t node_limit, const InheritanceOptions& inheritance = {});

  NodeState get_node(NodeId id) const;
  // The ancestors begin with the node's directory, and end with the root.
  std::pair<NodeState, std::vector<NodeState>> get_node_and_ancestors(NodeId id) const;
  const InheritanceOptions& get_inheritance_options() const { return inheritance_; }
  std::shared_ptr<WritableFile> find_file(NodeId id) const;
  // The same by the key of a staged entry.
  std::shared_ptr<WritableFile> find_staged_file(std::uint64_t entry_key) const;
  // The children that the site does not list because they are not yet published.
  std::vector<NodeState> list_unpublished_children(NodeId parent_id) const;
  std::optional<NodeState> find_child(NodeId parent_id, std::string_view name) const;
  // Adds what an entry of this directory inherits.
  NodeAttributes resolve_child_attributes(NodeId parent_id, const NodeAttributes& attributes) const;
  // The directory `id` and the ancestors from which it inherits, if their attributes are from before `time`. The root
  // has no stored attributes, and is omitted.
  std::vector<NodeState> list_outdated_attribute_sources(NodeId id, TimePoint time) const;
  // Whether the name of the node belongs to it, or to another version of its staged file.
  bool has_name_of_its_file(NodeId id) const;
  std::size_t get_node_count() const;

  // Each of these four counts one lookup of the node that it returns.
  NodeState bind_child(NodeId parent_id, std::string_view name, const NodeAttributes& attributes, TimePoint time);
  // For an entry of a listing that began at `removal_count`. Declines if it may be outdated or the table is full.
  std::optional<NodeState> bind_listed_child(NodeId parent_id, std::string_view name, const NodeAttributes& attributes,
                                             std::uint64_t removal_count);
  // For a closed file of a listing that was requested at `time` and `removal_count`. Declines if it may be outdated.
  std::optional<NodeState> bind_prefetched_child(NodeId parent_id, std::string_view name,
                                                 const NodeAttributes& attributes, TimePoint time,
                                                 std::uint64_t removal_count);
  // Declines if the name has an unpublished file.
  std::optional<NodeState> add_open_file(NodeId parent_id, std::string_view name, const NodeAttributes& attributes,
                                         const std::function<std::shared_ptr<WritableFile>(NodeId)>& create_file);
  // Counts one lookup of a new node that has no name, and that no later lookup returns.
  NodeState add_private_node(NodeId parent_id, std::string_view name, const NodeAttributes& attributes);
  // Begins the writing of an existing staged file. Declines if it has begun, with this node or another.
  bool attach_file(NodeId id, std::shared_ptr<WritableFile> file);
  // Undoes attach_file().
  void detach_file(NodeId id);
  // Counts one lookup if the name has a node.
  std::optional<NodeState> retain_child(NodeId parent_id, std::string_view name);
  // Counts one lookup.
  void retain_node(NodeId id);
  // Returns the node, and counts one lookup of its directory.
  NodeState retain_parent(NodeId id);
  void forget_node(NodeId id, std::uint64_t lookup_count);

  // No effect if the attributes are those of another entry, or are outdated. Another version of a staged file gives
  // only its permissions.
  NodeState refresh_node(NodeId id, const NodeAttributes& attributes, TimePoint time);
  // For an open of a closed file, which had `attributes` at the site at `time`. Returns false, once for each thread, if
  // the kernel may have checked prefetched permissions that differ from these.
  bool confirm_open(NodeId id, const NodeAttributes& attributes, TimePoint time, pid_t thread_id);
  // The site has answered a lookup by this thread, so its open is not checked against prefetched permissions.
  void record_site_lookup(NodeId id, pid_t thread_id);
  // Gives the node a version of its staged file that appends to `previous`, unless it has changed since it had that.
  // With an open version, the node also keeps its closed one.
  void advance_version(NodeId id, const NodeAttributes& previous, const NodeAttributes& attributes, TimePoint time);
  NodeAttributes change_attributes(NodeId id, const std::function<void(NodeAttributes&)>& change);
  // For a staged file without a name, which the site cannot change. `stored` has its attributes there.
  Status change_unlinked_file(NodeId id, const pb::Attributes& stored, pb::Attributes change);
  // This mount has changed a name in the directory: at the site's time `change_unix_ns`, or at one that is unknown.
  void record_content_change(NodeId id, std::int64_t change_unix_ns);
  // The node exists, and `is_truncating`, between these two.
  void begin_truncation(NodeId id);
  void end_truncation(NodeId id);
  void expire_attributes(NodeId id, TimePoint time);
  void record_failed_write_back(NodeId id);
  // True once after that, or after an ordinary file was written here. The kernel may have cached pages of failed
  // writes.
  bool take_written_flag(NodeId id);
  // Returns the sum of `size` over all calls for the node.
  std::uint64_t add_direct_read_bytes(NodeId id, std::uint64_t size);
  // Ends the writing of a file. Without `published`, it also loses its name.
  void complete_file(NodeId id, const std::optional<NodeAttributes>& published, TimePoint time);

  // The site had no such name at `time`. Does not affect an unpublished file.
  void record_missing_child(NodeId parent_id, std::string_view name, TimePoint time);
  void remove_child(NodeId parent_id, std::string_view name);
  void move_child(NodeId parent_id, std::string_view name, NodeId new_parent_id, std::string_view new_name);
  // These two find the file by its node, because it may have passed to another node of its directory.
  void remove_unpublished_file(NodeId id);
  void move_unpublished_file(NodeId id, NodeId new_parent_id, std::string_view new_name);
  // The entry `directory` has the path of the removed node `parent_id`. Its next lookup adopts the unpublished file
  // `id`.
  void replace_removed_parent(NodeId id, NodeId parent_id, const NodeAttributes& directory);

  // Above three quarters of the limit, returns the oldest quarter, which the kernel should be asked to forget.
  std::vector<NodeName> list_eviction_candidates();

 private:
  // What the kernel has got from bind_prefetched_child(), until an open has found it equal at the site.
  struct PrefetchedPermissions {
    NodeAttributes attributes;
    Deadline expiry_time;
    std::set<pid_t> updated_thread_ids;  // These have looked the name up at the site since, or were told to.
  };
  struct Node {
    NodeId parent_id = 0;
    std::string name;
    NodeAttributes attributes;
    TimePoint fetch_time;
    bool is_detached = false;
    bool is_written = false;
    bool is_advanced = false;
    bool is_expired = false;  // The attributes changed at fetch_time.
    bool has_staged_children = false;
    std::shared_ptr<WritableFile> file;
    std::shared_ptr<const pb::Attributes> local_attributes;
    std::unique_ptr<PrefetchedPermissions> prefetched;
    NodeId displaced_id = 0;  // The newest node of its staged file before attach_file().
    std::uint64_t lookup_count = 0;
    std::uint64_t removal_count = 0;
    std::uint64_t direct_read_bytes = 0;
    std::uint32_t truncation_count = 0;
    std::uint32_t child_count = 0;
    std::uint32_t open_child_count = 0;  // Of unpublished files.

    bool is_unpublished() const { return file && !attributes.is_staged(); }
  };
  // The view refers to Node::name.
  using NameKey = std::pair<NodeId, std::string_view>;

  NodeAttributes resolve_attributes(const Node& node) const;
  NodeState make_state(NodeId id) const;
  std::vector<NodeId> list_outdated_source_ids(NodeId id, TimePoint time) const;
  NodeId find_child_id(NodeId parent_id, std::string_view name) const;
  NodeId add_node(NodeId parent_id, std::string_view name, const NodeAttributes& attributes, TimePoint time);
  NodeId find_staged_id(std::uint64_t entry_key) const;
  NodeId bind_staged_leaf(NodeId parent_id, std::string_view name, const NodeAttributes& attributes, TimePoint time);
  // The nodes of this directory entry that have unpublished files.
  std::vector<NodeId> list_unpublished_file_parents(const NodeAttributes& directory) const;
  // From the other nodes of its entry, unless they were current after `time`.
  void adopt_unpublished_files(NodeId directory_id, TimePoint time);
  void unregister_staged_node(NodeId id);
  void rename_node(NodeId id, NodeId parent_id, std::string_view name);
  void unlink_child(NodeId parent_id, std::string_view name);
  void attach_node(NodeId id);
  void detach_node(NodeId id);
  void erase_if_unused(NodeId id);
  static void update_node(Node& node, const NodeAttributes& attributes, TimePoint time);

  const std::size_t node_limit_;
  const InheritanceOptions inheritance_;
  mutable std::mutex mutex_;
  std::map<NodeId, Node> nodes_;
  std::map<NameKey, NodeId> children_;
  std::map<std::uint64_t, NodeId> staged_ids_;  // By entry key: the newest node of each staged leaf.
  std::set<NodeId> unpublished_ids_;
  std::set<std::pair<std::uint64_t, NodeId>> unpublished_parent_ids_;  // Their directories, by inode number.
  NodeId next_id_ = kRootNodeId + 1;
  NodeId eviction_cursor_ = kRootNodeId;
};

}  // namespace paldera::mount
