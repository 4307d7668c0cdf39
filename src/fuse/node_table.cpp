#include "fuse/node_table.h"

#include <algorithm>

namespace paldera::mount {
namespace {

// Beyond the kernel's cache, for an open that is delayed between its permission check and its answer.
constexpr Duration kPrefetchedPermissionLifetime = kAttributeLifetime + 10s;

bool has_same_permissions(const NodeAttributes& left, const NodeAttributes& right) {
  const auto get_permissions = [](const NodeAttributes& source) {
    return std::tuple(source.mode, source.owner.user_id, source.owner.group_id, source.inherits_user,
                      source.inherits_group, source.inherits_mode);
  };
  return get_permissions(left) == get_permissions(right);
}

void advance_content_time(NodeAttributes& directory, std::int64_t change_unix_ns) {
  directory.content_change_unix_ns = std::max(directory.content_change_unix_ns, change_unix_ns);
}

}  // namespace

NodeTable::NodeTable(const NodeAttributes& root_attributes, std::size_t node_limit,
                     const InheritanceOptions& inheritance)
    : node_limit_(node_limit), inheritance_(inheritance) {
  nodes_[kRootNodeId] = {.attributes = root_attributes, .lookup_count = 1};
}

NodeAttributes NodeTable::resolve_attributes(const Node& node) const {
  NodeAttributes attributes = node.attributes;
  if (node.local_attributes) apply_attribute_change(attributes, *node.local_attributes);
  if (attributes.inherits_any())
    inherit_attributes(attributes, resolve_attributes(nodes_.at(node.parent_id)), inheritance_);
  return attributes;
}

NodeAttributes NodeTable::resolve_child_attributes(NodeId parent_id, const NodeAttributes& attributes) const {
  const std::lock_guard lock(mutex_);
  return resolve_attributes({.parent_id = parent_id, .attributes = attributes});
}

std::vector<NodeId> NodeTable::list_outdated_source_ids(NodeId id, TimePoint time) const {
  std::vector<NodeId> ids;
  while (id != kRootNodeId) {
    const Node& node = nodes_.at(id);
    if (node.fetch_time < time) ids.push_back(id);
    id = node.attributes.inherits_any() ? node.parent_id : kRootNodeId;
  }
  return ids;
}

std::vector<NodeState> NodeTable::list_outdated_attribute_sources(NodeId id, TimePoint time) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeState> directories;
  for (const NodeId source_id : list_outdated_source_ids(id, time)) directories.push_back(make_state(source_id));
  return directories;
}

NodeState NodeTable::make_state(NodeId id) const {
  const Node& node = nodes_.at(id);
  std::vector<const std::string*> names;
  for (const Node* ancestor = &node; ancestor->parent_id != 0; ancestor = &nodes_.at(ancestor->parent_id)) {
    names.push_back(&ancestor->name);
  }
  std::string path = names.empty() ? "/" : "";
  for (auto name = names.rbegin(); name != names.rend(); ++name) path.append("/").append(**name);
  return {id,
          node.parent_id,
          std::move(path),
          resolve_attributes(node),
          node.is_expired ? TimePoint{} : node.fetch_time,
          node.is_detached,
          node.file,
          node.open_child_count,
          node.removal_count,
          node.has_staged_children,
          node.is_advanced,
          node.truncation_count > 0,
          node.local_attributes};
}

NodeState NodeTable::get_node(NodeId id) const {
  const std::lock_guard lock(mutex_);
  return make_state(id);
}

std::pair<NodeState, std::vector<NodeState>> NodeTable::get_node_and_ancestors(NodeId id) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeState> ancestors;
  for (NodeId ancestor_id = nodes_.at(id).parent_id; ancestor_id != 0; ancestor_id = ancestors.back().parent_id) {
    ancestors.push_back(make_state(ancestor_id));
  }
  return {make_state(id), std::move(ancestors)};
}

std::shared_ptr<WritableFile> NodeTable::find_file(NodeId id) const {
  const std::lock_guard lock(mutex_);
  return nodes_.at(id).file;
}

NodeId NodeTable::find_staged_id(std::uint64_t entry_key) const {
  const auto found = staged_ids_.find(entry_key);
  return found == staged_ids_.end() ? 0 : found->second;
}

std::shared_ptr<WritableFile> NodeTable::find_staged_file(std::uint64_t entry_key) const {
  const std::lock_guard lock(mutex_);
  const NodeId id = find_staged_id(entry_key);
  return id == 0 ? nullptr : nodes_.at(id).file;
}

std::vector<NodeState> NodeTable::list_unpublished_children(NodeId parent_id) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeState> children;
  if (nodes_.at(parent_id).open_child_count == 0) return children;
  for (const NodeId id : unpublished_ids_) {
    if (nodes_.at(id).parent_id == parent_id) children.push_back(make_state(id));
  }
  return children;
}

NodeId NodeTable::find_child_id(NodeId parent_id, std::string_view name) const {
  const auto child = children_.find({parent_id, name});
  return child == children_.end() ? 0 : child->second;
}

std::optional<NodeState> NodeTable::find_child(NodeId parent_id, std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const NodeId id = find_child_id(parent_id, name);
  return id == 0 ? std::nullopt : std::optional(make_state(id));
}

bool NodeTable::has_name_of_its_file(NodeId id) const {
  const std::lock_guard lock(mutex_);
  const Node& node = nodes_.at(id);
  const NodeId named_id = find_child_id(node.parent_id, node.name);
  return named_id != 0 && nodes_.at(named_id).attributes.entry_key == node.attributes.entry_key;
}

std::size_t NodeTable::get_node_count() const {
  const std::lock_guard lock(mutex_);
  return nodes_.size();
}

NodeId NodeTable::add_node(NodeId parent_id, std::string_view name, const NodeAttributes& attributes, TimePoint time) {
  const NodeId id = next_id_++;
  nodes_[id] = {.parent_id = parent_id,
                .name = std::string(name),
                .attributes = attributes,
                .fetch_time = time,
                .is_detached = true};
  ++nodes_.at(parent_id).child_count;
  if (attributes.is_staged_leaf()) staged_ids_[attributes.entry_key] = id;
  return id;
}

void NodeTable::unregister_staged_node(NodeId id) {
  const std::uint64_t entry_key = nodes_.at(id).attributes.entry_key;
  if (find_staged_id(entry_key) == id) staged_ids_.erase(entry_key);
}

void NodeTable::attach_node(NodeId id) {
  Node& node = nodes_.at(id);
  if (const NodeId previous_id = find_child_id(node.parent_id, node.name)) detach_node(previous_id);
  children_[{node.parent_id, node.name}] = id;
  node.is_detached = false;
  nodes_.at(node.parent_id).has_staged_children = node.attributes.is_staged();
  if (!node.is_unpublished()) return;
  Node& parent = nodes_.at(node.parent_id);
  if (parent.open_child_count++ == 0) unpublished_parent_ids_.emplace(parent.attributes.inode_number, node.parent_id);
  unpublished_ids_.insert(id);
}

void NodeTable::detach_node(NodeId id) {
  Node& node = nodes_.at(id);
  if (std::exchange(node.is_detached, true)) return;
  children_.erase({node.parent_id, node.name});
  if (unpublished_ids_.erase(id) == 0) return;
  Node& parent = nodes_.at(node.parent_id);
  if (--parent.open_child_count == 0) unpublished_parent_ids_.erase({parent.attributes.inode_number, node.parent_id});
}

void NodeTable::rename_node(NodeId id, NodeId parent_id, std::string_view name) {
  detach_node(id);
  Node& node = nodes_.at(id);
  const NodeId old_parent_id = std::exchange(node.parent_id, parent_id);
  node.name = name;
  ++nodes_.at(parent_id).child_count;
  --nodes_.at(old_parent_id).child_count;
  attach_node(id);
  erase_if_unused(old_parent_id);
}

void NodeTable::erase_if_unused(NodeId id) {
  while (id != kRootNodeId) {
    const Node& node = nodes_.at(id);
    if (node.lookup_count > 0 || node.child_count > 0 || node.truncation_count > 0 || node.file) return;
    const NodeId parent_id = node.parent_id;
    detach_node(id);
    unregister_staged_node(id);
    nodes_.erase(std::exchange(id, parent_id));
    --nodes_.at(parent_id).child_count;
  }
}

void NodeTable::update_node(Node& node, const NodeAttributes& attributes, TimePoint time) {
  if (time < node.fetch_time) return;
  const std::int64_t content_unix_ns =
      std::max(node.attributes.content_change_unix_ns, attributes.content_change_unix_ns);
  // A site of format 1 does not store the number that a file had while it was open.
  const std::uint64_t inode_number = node.attributes.inode_number;
  const std::uint64_t max_reported_size = node.attributes.max_reported_size;
  node.attributes = attributes;
  node.attributes.inode_number = inode_number;
  node.attributes.max_reported_size = max_reported_size;
  node.attributes.content_change_unix_ns = content_unix_ns;
  node.fetch_time = time;
  node.is_expired = false;
}

NodeId NodeTable::bind_staged_leaf(NodeId parent_id, std::string_view name, const NodeAttributes& attributes,
                                   TimePoint time) {
  NodeId id = find_staged_id(attributes.entry_key);
  // The kernel's size of an advanced node can lag, and an open must see the last close.
  if (id != 0 && nodes_.at(id).is_advanced && !nodes_.at(id).file) id = 0;
  if (id != 0) {
    Node& node = nodes_.at(id);
    if (time < node.fetch_time && attributes.staged_version <= node.attributes.staged_version) return id;
    if (node.file) {
      node.attributes.link_count = attributes.link_count;
    } else if (node.attributes.is_same_entry(attributes)) {
      update_node(node, attributes, time);
    } else {
      id = 0;
    }
  }
  if (id == 0) id = add_node(parent_id, name, attributes, time);
  const NodeId named_id = find_child_id(parent_id, name);
  if (named_id != id && (named_id == 0 || !nodes_.at(named_id).is_unpublished())) rename_node(id, parent_id, name);
  return id;
}

std::vector<NodeId> NodeTable::list_unpublished_file_parents(const NodeAttributes& directory) const {
  std::vector<NodeId> ids;
  for (auto parent = unpublished_parent_ids_.lower_bound({directory.inode_number, 0});
       parent != unpublished_parent_ids_.end() && parent->first == directory.inode_number; ++parent) {
    if (nodes_.at(parent->second).attributes.is_same_entry(directory)) ids.push_back(parent->second);
  }
  return ids;
}

// Moving the files instead of the directory's node cannot form a cycle. Their commits name the directory by its
// identity, so one that has locked the old path still succeeds.
void NodeTable::adopt_unpublished_files(NodeId directory_id, TimePoint time) {
  const Node& directory = nodes_.at(directory_id);
  if (directory.is_detached) return;
  std::vector<NodeId> source_ids = list_unpublished_file_parents(directory.attributes);
  std::erase_if(source_ids, [&](NodeId id) { return id == directory_id || time < nodes_.at(id).fetch_time; });
  if (source_ids.empty()) return;
  for (const NodeId id : std::vector(unpublished_ids_.begin(), unpublished_ids_.end())) {
    const Node& file = nodes_.at(id);
    if (std::ranges::find(source_ids, file.parent_id) == source_ids.end()) continue;
    const NodeId named_id = find_child_id(directory_id, file.name);
    if (named_id == 0 || !nodes_.at(named_id).is_unpublished()) rename_node(id, directory_id, std::string(file.name));
  }
}

NodeState NodeTable::bind_child(NodeId parent_id, std::string_view name, const NodeAttributes& attributes,
                                TimePoint time) {
  const std::lock_guard lock(mutex_);
  NodeId id = find_child_id(parent_id, name);
  if (attributes.is_staged_leaf()) {
    id = bind_staged_leaf(parent_id, name, attributes, time);
  } else if (id != 0 && nodes_.at(id).attributes.is_same_entry(attributes)) {
    update_node(nodes_.at(id), attributes, time);
  } else {
    const bool takes_name = id == 0 || (!nodes_.at(id).is_unpublished() && time >= nodes_.at(id).fetch_time);
    id = add_node(parent_id, name, attributes, time);
    if (takes_name) attach_node(id);
  }
  ++nodes_.at(id).lookup_count;
  if (S_ISDIR(attributes.mode)) adopt_unpublished_files(id, time);
  return make_state(id);
}

std::optional<NodeState> NodeTable::bind_listed_child(NodeId parent_id, std::string_view name,
                                                      const NodeAttributes& attributes, std::uint64_t removal_count) {
  const std::lock_guard lock(mutex_);
  NodeId id = find_child_id(parent_id, name);
  // An existing node may be newer than the listing or older, so a lookup must decide.
  if (id != 0 || nodes_.size() >= node_limit_ || nodes_.at(parent_id).removal_count != removal_count) {
    return std::nullopt;
  }
  if (!list_unpublished_file_parents(attributes).empty()) return std::nullopt;
  id = add_node(parent_id, name, attributes, TimePoint{});
  attach_node(id);
  ++nodes_.at(id).lookup_count;
  return make_state(id);
}

std::optional<NodeState> NodeTable::bind_prefetched_child(NodeId parent_id, std::string_view name,
                                                          const NodeAttributes& attributes, TimePoint time,
                                                          std::uint64_t removal_count) {
  const std::lock_guard lock(mutex_);
  const Node& parent = nodes_.at(parent_id);
  if (parent.is_detached || parent.removal_count != removal_count) return std::nullopt;
  NodeId id = find_child_id(parent_id, name);
  if (id == 0) attach_node(id = add_node(parent_id, name, attributes, time));
  Node& node = nodes_.at(id);
  if (node.file || time < node.fetch_time || !node.attributes.is_same_entry(attributes)) return std::nullopt;
  update_node(node, attributes, time);
  // Before it denies an access, the kernel asks for the attributes again. The site then answers that.
  node.is_expired = true;
  node.prefetched = std::make_unique<PrefetchedPermissions>(attributes, time + kPrefetchedPermissionLifetime);
  ++node.lookup_count;
  return make_state(id);
}

bool NodeTable::confirm_open(NodeId id, const NodeAttributes& attributes, TimePoint time, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  // Otherwise the next request for its attributes must ask the site, which also renews those of its directories.
  const bool has_current_sources =
      !attributes.inherits_any() || list_outdated_source_ids(node.parent_id, time - kAttributeLifetime).empty();
  if (has_current_sources && !node.file) update_node(node, attributes, time);
  if (!node.prefetched) return true;
  if (time < node.prefetched->expiry_time && !has_same_permissions(node.prefetched->attributes, attributes)) {
    return !node.prefetched->updated_thread_ids.insert(thread_id).second;
  }
  node.prefetched.reset();
  return true;
}

void NodeTable::record_site_lookup(NodeId id, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  if (node.prefetched && node.fetch_time >= node.prefetched->expiry_time) node.prefetched.reset();
  if (node.prefetched) node.prefetched->updated_thread_ids.insert(thread_id);
}

std::optional<NodeState> NodeTable::add_open_file(
    NodeId parent_id, std::string_view name, const NodeAttributes& attributes,
    const std::function<std::shared_ptr<WritableFile>(NodeId)>& create_file) {
  const std::lock_guard lock(mutex_);
  NodeId id = find_child_id(parent_id, name);
  if (id != 0 && nodes_.at(id).is_unpublished() && !attributes.is_staged()) return std::nullopt;
  id = add_node(parent_id, name, attributes, TimePoint{});
  nodes_.at(id).file = create_file(id);
  attach_node(id);
  ++nodes_.at(id).lookup_count;
  return make_state(id);
}

NodeState NodeTable::add_private_node(NodeId parent_id, std::string_view name, const NodeAttributes& attributes) {
  const std::lock_guard lock(mutex_);
  const NodeId shared_id = find_staged_id(attributes.entry_key);
  const NodeId id = add_node(parent_id, name, attributes, TimePoint{});
  unregister_staged_node(id);
  if (shared_id != 0) staged_ids_[attributes.entry_key] = shared_id;
  ++nodes_.at(id).lookup_count;
  return make_state(id);
}

bool NodeTable::attach_file(NodeId id, std::shared_ptr<WritableFile> file) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  const NodeId newest_id = find_staged_id(node.attributes.entry_key);
  if (node.file || (newest_id != 0 && nodes_.at(newest_id).file)) return false;
  node.file = std::move(file);
  node.displaced_id = newest_id;
  staged_ids_[node.attributes.entry_key] = id;
  return true;
}

void NodeTable::detach_file(NodeId id) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  node.file = nullptr;
  if (find_staged_id(node.attributes.entry_key) == id && nodes_.contains(node.displaced_id)) {
    staged_ids_[node.attributes.entry_key] = node.displaced_id;
  }
  erase_if_unused(id);
}

std::optional<NodeState> NodeTable::retain_child(NodeId parent_id, std::string_view name) {
  const std::lock_guard lock(mutex_);
  const NodeId id = find_child_id(parent_id, name);
  if (id == 0) return std::nullopt;
  ++nodes_.at(id).lookup_count;
  return make_state(id);
}

void NodeTable::retain_node(NodeId id) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(id).lookup_count;
}

NodeState NodeTable::retain_parent(NodeId id) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(nodes_.at(id).parent_id).lookup_count;
  return make_state(id);
}

void NodeTable::forget_node(NodeId id, std::uint64_t lookup_count) {
  const std::lock_guard lock(mutex_);
  nodes_.at(id).lookup_count -= lookup_count;
  erase_if_unused(id);
}

NodeState NodeTable::refresh_node(NodeId id, const NodeAttributes& attributes, TimePoint time) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  NodeAttributes current = attributes;
  current.is_live |= node.attributes.is_live;
  if (node.file) return make_state(id);
  if (node.attributes.is_same_entry(current) && !node.attributes.has_open_append()) {
    update_node(node, current, time);
  } else if (current.is_staged() && current.entry_key == node.attributes.entry_key && time >= node.fetch_time) {
    copy_permissions(node.attributes, current);
    node.fetch_time = time;
  }
  return make_state(id);
}

void NodeTable::advance_version(NodeId id, const NodeAttributes& previous, const NodeAttributes& attributes,
                                TimePoint time) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  NodeAttributes& current = node.attributes;
  if (node.file || !current.is_same_entry(previous) || current.appended_size != previous.appended_size) return;
  node.is_advanced = true;
  current.max_reported_size = std::min(current.max_reported_size, current.get_visible_size());
  if (!attributes.is_live) return update_node(node, attributes, std::max(time, node.fetch_time));
  current.appended_size = attributes.size;
  current.appended_checksum = attributes.checksum;
  current.modification_unix_ns = attributes.modification_unix_ns;
  current.change_unix_ns = attributes.change_unix_ns;
}

NodeAttributes NodeTable::change_attributes(NodeId id, const std::function<void(NodeAttributes&)>& change) {
  const std::lock_guard lock(mutex_);
  NodeAttributes& attributes = nodes_.at(id).attributes;
  change(attributes);
  return attributes;
}

Status NodeTable::change_unlinked_file(NodeId id, const pb::Attributes& stored, pb::Attributes change) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const pb::Attributes>& local = nodes_.at(id).local_attributes;
  pb::Attributes initial;
  *initial.mutable_extended() = stored.extended();
  ASSIGN_OR_RETURN(pb::Attributes merged, merge_extended_attributes(local ? *local : initial, change));
  change.clear_extended();
  merged.MergeFrom(change);
  local = std::make_shared<const pb::Attributes>(std::move(merged));
  return {};
}

void NodeTable::record_content_change(NodeId id, std::int64_t change_unix_ns) {
  change_attributes(id, [&](NodeAttributes& attributes) { advance_content_time(attributes, change_unix_ns); });
}

void NodeTable::begin_truncation(NodeId id) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(id).truncation_count;
}

void NodeTable::end_truncation(NodeId id) {
  const std::lock_guard lock(mutex_);
  --nodes_.at(id).truncation_count;
  erase_if_unused(id);
}

void NodeTable::expire_attributes(NodeId id, TimePoint time) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  node.fetch_time = std::max(node.fetch_time, time);
  node.is_expired = true;
}

void NodeTable::record_failed_write_back(NodeId id) {
  const std::lock_guard lock(mutex_);
  nodes_.at(id).is_written = true;
}

bool NodeTable::take_written_flag(NodeId id) {
  const std::lock_guard lock(mutex_);
  return std::exchange(nodes_.at(id).is_written, false);
}

std::uint64_t NodeTable::add_direct_read_bytes(NodeId id, std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  return nodes_.at(id).direct_read_bytes += size;
}

void NodeTable::complete_file(NodeId id, const std::optional<NodeAttributes>& published, TimePoint time) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_.at(id);
  const bool keeps_name = published && !node.is_detached;
  if (published && node.is_unpublished())
    advance_content_time(nodes_.at(node.parent_id).attributes, published->change_unix_ns);
  detach_node(id);
  node.file = nullptr;
  node.is_written |= !node.attributes.is_staged();
  if (published) {
    update_node(node, *published, std::max(time, node.fetch_time));
  } else {
    unregister_staged_node(id);
    node.attributes.entry_key = 0;
  }
  if (keeps_name) attach_node(id);
  erase_if_unused(id);
}

void NodeTable::record_missing_child(NodeId parent_id, std::string_view name, TimePoint time) {
  const std::lock_guard lock(mutex_);
  const NodeId id = find_child_id(parent_id, name);
  if (id != 0 && !nodes_.at(id).is_unpublished() && time >= nodes_.at(id).fetch_time) detach_node(id);
}

void NodeTable::unlink_child(NodeId parent_id, std::string_view name) {
  const NodeId id = find_child_id(parent_id, name);
  if (id == 0) return;
  NodeAttributes& attributes = nodes_.at(id).attributes;
  if ((attributes.is_staged_leaf() || S_ISDIR(attributes.mode)) && attributes.link_count > 0) --attributes.link_count;
  detach_node(id);
}

void NodeTable::remove_child(NodeId parent_id, std::string_view name) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(parent_id).removal_count;
  unlink_child(parent_id, name);
}

void NodeTable::move_child(NodeId parent_id, std::string_view name, NodeId new_parent_id, std::string_view new_name) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(parent_id).removal_count;
  const NodeId id = find_child_id(parent_id, name);
  unlink_child(new_parent_id, new_name);
  if (id == 0) return;
  // After renames on other hosts, the table's tree can differ from the kernel's, which excludes cycles.
  bool forms_cycle = false;
  for (NodeId ancestor_id = new_parent_id; ancestor_id != 0; ancestor_id = nodes_.at(ancestor_id).parent_id) {
    forms_cycle |= ancestor_id == id;
  }
  forms_cycle ? detach_node(id) : rename_node(id, new_parent_id, new_name);
}

void NodeTable::remove_unpublished_file(NodeId id) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(nodes_.at(id).parent_id).removal_count;
  detach_node(id);
}

void NodeTable::move_unpublished_file(NodeId id, NodeId new_parent_id, std::string_view new_name) {
  const std::lock_guard lock(mutex_);
  ++nodes_.at(nodes_.at(id).parent_id).removal_count;
  unlink_child(new_parent_id, new_name);
  rename_node(id, new_parent_id, new_name);
}

void NodeTable::replace_removed_parent(NodeId id, NodeId parent_id, const NodeAttributes& directory) {
  const std::lock_guard lock(mutex_);
  const Node& file = nodes_.at(id);
  if (file.is_detached || file.parent_id != parent_id) return;
  const Node& parent = nodes_.at(parent_id);
  rename_node(id, add_node(parent.parent_id, parent.name, directory, TimePoint{}), std::string(file.name));
}

std::vector<NodeName> NodeTable::list_eviction_candidates() {
  const std::lock_guard lock(mutex_);
  std::vector<NodeName> candidates;
  // Evicting to below the limit leaves capacity for the entries of listings.
  const std::size_t max_count = node_limit_ / 4;
  if (nodes_.size() <= node_limit_ - max_count) return candidates;
  auto node = nodes_.upper_bound(eviction_cursor_);
  for (std::size_t count = 0; count < max_count && node != nodes_.end(); ++count, ++node) {
    const auto& [id, state] = *node;
    eviction_cursor_ = id;
    if (state.file || state.child_count > 0 || state.is_detached) continue;
    candidates.push_back({id, state.parent_id, state.name, S_ISDIR(state.attributes.mode)});
  }
  if (node == nodes_.end()) eviction_cursor_ = kRootNodeId;
  return candidates;
}

}  // namespace paldera::mount
