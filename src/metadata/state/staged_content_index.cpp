#include "metadata/state/staged_content_index.h"

#include <google/protobuf/wrappers.pb.h>

#include "metadata/state/staged_reader.h"

namespace paldera::metadata {
namespace {

constexpr std::uint32_t kIndexFormatVersion = 5;

void replace_index_keys(ShardUpdate& update, std::uint64_t staged_id, const std::set<MoveKey>& old_keys,
                        const std::set<MoveKey>& new_keys) {
  const auto make_index_key = [&](const MoveKey& key) {
    return make_key(Table::kStagedContent, key.first, key.second, staged_id);
  };
  for (const MoveKey& key : old_keys) {
    if (!new_keys.contains(key)) update.erase_key(make_index_key(key));
  }
  for (const MoveKey& key : new_keys) {
    if (!old_keys.contains(key)) update.put_marker(make_index_key(key));
  }
}

}  // namespace

std::set<MoveKey> list_move_keys(const pb::StagedNode& node) {
  std::set<MoveKey> keys;
  if (node.entry().type() == pb::ENTRY_TYPE_DIRECTORY) return keys;
  for (const pb::StagedNode::Link& link : node.links()) {
    keys.insert(make_move_key(node.entry().size(), node.entry().checksum(), link.name()));
  }
  return keys;
}

std::uint64_t read_first_indexed_staged_id(const KeyValueReader& store) {
  const auto staged_id = read_record<google::protobuf::UInt64Value>(store, make_key(Table::kFirstIndexedNode));
  return staged_id ? staged_id->value() : UINT64_MAX;
}

std::string make_staged_content_prefix(const MoveKey& key) {
  return make_key(Table::kStagedContent, key.first, key.second);
}

void index_staged_node(ShardUpdate& update, const pb::StagedNode& node) {
  if (update.get_format_version() < kIndexFormatVersion || node.entry().type() == pb::ENTRY_TYPE_DIRECTORY) return;
  const std::uint64_t staged_id = get_staged_id(node);
  const auto stored = read_record<pb::StagedNode>(update.get_store(), make_key(Table::kStagedNode, staged_id));
  if (const std::uint64_t first_id = read_first_indexed_staged_id(update.get_store()); staged_id < first_id) {
    if (stored || first_id != UINT64_MAX) return;
    google::protobuf::UInt64Value value;
    value.set_value(staged_id);
    update.put_record(make_key(Table::kFirstIndexedNode), value);
  }
  replace_index_keys(update, staged_id, stored ? list_move_keys(*stored) : std::set<MoveKey>{}, list_move_keys(node));
}

void unindex_staged_node(ShardUpdate& update, std::uint64_t staged_id) {
  if (staged_id < read_first_indexed_staged_id(update.get_store())) return;
  replace_index_keys(update, staged_id, list_move_keys(read_staged_node(update.get_store(), staged_id)), {});
}

}  // namespace paldera::metadata
