#include "metadata/state/staged_writer.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/dataset_time.h"
#include "metadata/state/dataset_writer.h"
#include "metadata/state/directory_times.h"
#include "metadata/state/limits.h"
#include "metadata/state/staged_content_index.h"
#include "topology/staged_inode_numbers.h"

namespace paldera::metadata {
namespace {

std::string make_name_key(const pb::StagedNode& node, std::uint64_t directory_id, std::string_view path) {
  return make_key(Table::kEntry, node.tree_id(), directory_id, make_sort_key(get_base_name(path), node.entry().type()));
}

}  // namespace

pb::StagedNode StagedWriter::read_node(const PathLocation& location) const {
  return read_staged_node(update_.get_store(), location.record->entry().sequence());
}

pb::StagedNode StagedWriter::make_node(pb::EntryType type, const pb::Attributes& attributes) {
  pb::StagedNode node;
  node.set_dataset_path(names_.get_path());
  node.set_tree_id(names_.get_id());
  node.set_closed_version(1);
  pb::Entry& entry = *node.mutable_entry();
  entry.set_type(type);
  entry.set_creation_unix_ns(advance_dataset_time(update_, record_));
  merge_attributes(*entry.mutable_attributes(), attributes);
  entry.mutable_staged()->set_staged_id(update_.allocate_serial());
  entry.mutable_staged()->set_version(1);
  entry.set_has_versioned_tag(type == pb::ENTRY_TYPE_FILE);
  entry.set_inode_number(compute_staged_inode_number(names_.get_path(), get_staged_id(node),
                                                     update_.get_format_version(), entry.creation_unix_ns()));
  return node;
}

pb::StagedNode StagedWriter::make_file(pb::FileContent content, std::uint64_t checksum,
                                       const pb::Attributes& attributes) {
  pb::StagedNode node = make_node(pb::ENTRY_TYPE_FILE, attributes);
  pb::Entry& entry = *node.mutable_entry();
  entry.set_checksum(checksum);
  for (const pb::FileContent::Part& part : content.parts()) entry.set_size(entry.size() + part.size());
  *node.mutable_content() = std::move(content);
  attach_staged_content(update_, node);
  return node;
}

void StagedWriter::link_node(pb::StagedNode& node, std::string_view path, const PathLocation& location) {
  std::uint64_t directory_id = location.directory_id;
  for (std::size_t count = location.missing_directory_count; count > 0; --count) {
    pb::StagedNode directory = make_node(pb::ENTRY_TYPE_DIRECTORY, {});
    directory.mutable_entry()->set_is_implicit(true);
    link_node(directory, get_path_prefix(path, get_path_depth(path) - count), {.directory_id = directory_id});
    directory_id = get_staged_id(directory);
  }
  update_usage(node, 1);  // First, so that the replacement of the only file does not restart the dataset's age.
  if (location.record) {
    pb::StagedNode replaced = read_node(location);
    unlink_node(replaced, path, directory_id);
  }
  pb::EntryRecord name;
  name.mutable_entry()->set_type(node.entry().type());
  name.mutable_entry()->set_sequence(get_staged_id(node));
  name.mutable_entry()->mutable_staged();
  update_.put_record(make_name_key(node, directory_id, path), name);
  pb::StagedNode::Link& link = *node.add_links();
  link.set_directory_id(directory_id);
  link.set_name(std::string(get_base_name(path)));
  store_staged_node(update_, node);
  record_name_change(directory_id);
  if (node.entry().type() == pb::ENTRY_TYPE_DIRECTORY) extend_subtree_bounds(node);
}

void StagedWriter::unlink_node(pb::StagedNode& node, std::string_view path, std::uint64_t directory_id) {
  update_.erase_key(make_name_key(node, directory_id, path));
  auto& links = *node.mutable_links();
  const auto link = std::ranges::find_if(links, [&](const pb::StagedNode::Link& candidate) {
    return candidate.directory_id() == directory_id && candidate.name() == get_base_name(path);
  });
  if (link != links.end()) links.erase(link);
  update_usage(node, -1);
  record_name_change(directory_id);
  record_staged_change(update_, node);
  if (!links.empty()) return store_staged_node(update_, node);
  if (node.entry().type() != pb::ENTRY_TYPE_FILE) {
    unindex_staged_node(update_, get_staged_id(node));
    return update_.erase_key(make_key(Table::kStagedNode, get_staged_id(node)));
  }
  node.set_last_path(std::string(path));
  store_staged_node(update_, node);
  // A writer continues without a name, and the end of its lease retires the file.
  if (node.draft_id() != 0) return update_.erase_key(make_open_file_key(node));
  schedule_retirement(update_, get_staged_id(node));
}

void StagedWriter::update_usage(const pb::StagedNode& node, std::int64_t sign) {
  if (node.entry().type() != pb::ENTRY_TYPE_FILE) return;
  add_staged_usage(update_, record_, sign * static_cast<std::int64_t>(node.entry().size()), sign);
}

void StagedWriter::record_name_change(std::uint64_t directory_id) {
  if (directory_id == kRootDirectoryId) {
    return record_content_change(update_, record_, kRootDirectoryId, update_.get_time_unix_ns());
  }
  pb::StagedNode directory = read_staged_node(update_.get_store(), directory_id);
  pb::Entry& entry = *directory.mutable_entry();
  entry.set_content_change_unix_ns(
      std::max({update_.get_time_unix_ns(), entry.content_change_unix_ns() + 1, entry.change_unix_ns() + 1}));
  store_staged_node(update_, directory);
}

// The directory's last link is its new one.
void StagedWriter::extend_subtree_bounds(const pb::StagedNode& directory) {
  const pb::StagedNode::Link& link = *directory.links().rbegin();
  if (link.directory_id() == kRootDirectoryId) return;
  pb::StagedNode parent = read_staged_node(update_.get_store(), link.directory_id());
  const auto path_bytes = static_cast<std::uint32_t>(directory.subtree_path_bytes() + 1 + link.name().size());
  const std::uint32_t depth = directory.subtree_depth() + 1;
  if (parent.links().empty() || (path_bytes <= parent.subtree_path_bytes() && depth <= parent.subtree_depth())) return;
  parent.set_subtree_path_bytes(std::max(parent.subtree_path_bytes(), path_bytes));
  parent.set_subtree_depth(std::max(parent.subtree_depth(), depth));
  store_staged_node(update_, parent);
  extend_subtree_bounds(parent);
}

void add_staged_usage(ShardUpdate& update, pb::DatasetRecord& record, std::int64_t size_bytes,
                      std::int64_t file_count) {
  pb::Dataset& dataset = *record.mutable_dataset();
  pb::Dataset::Staging& staging = *dataset.mutable_staging();
  if (staging.file_count() == 0) staging.set_oldest_unix_ns(update.get_time_unix_ns());
  dataset.set_size_bytes(dataset.size_bytes() + size_bytes);
  dataset.set_file_count(dataset.file_count() + file_count);
  staging.set_size_bytes(staging.size_bytes() + size_bytes);
  staging.set_file_count(staging.file_count() + file_count);
  if (staging.file_count() == 0) staging.clear_oldest_unix_ns();
}

void record_staged_change(ShardUpdate& update, pb::StagedNode& node) {
  pb::Entry& entry = *node.mutable_entry();
  entry.set_change_unix_ns(std::max({update.get_time_unix_ns(), entry.creation_unix_ns(), entry.change_unix_ns() + 1,
                                     entry.content_change_unix_ns()}));
}

void change_staged_attributes(ShardUpdate& update, pb::StagedNode& node, const pb::Attributes& change) {
  pb::Entry& entry = *node.mutable_entry();
  merge_attributes(*entry.mutable_attributes(), change);
  entry.clear_is_implicit();
  record_staged_change(update, node);
  if (change.has_modification_unix_ns()) entry.set_modification_set_unix_ns(entry.change_unix_ns());
}

void store_staged_node(ShardUpdate& update, const pb::StagedNode& node) {
  index_staged_node(update, node);
  update.put_record(make_key(Table::kStagedNode, get_staged_id(node)), node);
}

void attach_staged_content(ShardUpdate& update, const pb::StagedNode& node) {
  pb::FileReference owners;
  owners.set_staged_id(get_staged_id(node));
  for (const pb::FileContent::Part& part : node.content().parts()) store_list_owners(update, part.list_id(), owners);
}

void release_staged_content(ShardUpdate& update, const pb::StagedNode& node) {
  for (const pb::FileContent::Part& part : node.content().parts()) {
    pb::FileReference owners = read_list_owners(update.get_store(), part.list_id());
    owners.clear_staged_id();
    store_list_owners(update, part.list_id(), owners);
  }
}

void schedule_retirement(ShardUpdate& update, std::uint64_t staged_id, std::uint64_t version) {
  const std::uint64_t end_clock_ns = update.get_clock_ns() + kRetirementPeriod.count();
  update.put_marker(make_key(Table::kRetirement, end_clock_ns, staged_id, version));
}

pb::StagedVersion parse_retirement_key(std::string_view key) {
  key.remove_prefix(1);
  take_key_integer(key);
  pb::StagedVersion retired;
  retired.set_staged_id(take_key_integer(key));
  retired.set_version(take_key_integer(key));
  return retired;
}

void end_retirement(ShardUpdate& update, const pb::Operation::EndRetirement& operation) {
  if (!update.get_store().get_value(operation.key())) return;
  update.erase_key(operation.key());
  const pb::StagedVersion retired = parse_retirement_key(operation.key());
  if (operation.is_postponed()) return schedule_retirement(update, retired.staged_id(), retired.version());
  if (retired.version() == 0) {
    release_staged_content(update, read_staged_node(update.get_store(), retired.staged_id()));
    unindex_staged_node(update, retired.staged_id());
    return update.erase_key(make_key(Table::kStagedNode, retired.staged_id()));
  }
  const std::string key = make_key(Table::kOldStagedVersion, retired.staged_id(), retired.version());
  const auto old_version = read_record<pb::OldStagedVersion>(update.get_store(), key);
  if (old_version && old_version->replaced_list_id() != 0) discard_extent_list(update, old_version->replaced_list_id());
  update.erase_key(key);
}

}  // namespace paldera::metadata
