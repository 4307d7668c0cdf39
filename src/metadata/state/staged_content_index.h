#pragma once

#include <set>

#include "metadata/state/move_key.h"
#include "metadata/state/shard_update.h"

// From format 5 on, staged files and links are indexed by their MoveKey, so that the search for the target of a move
// does not read all of them. Nodes from an earlier format have lower ids than the first indexed one.
namespace paldera::metadata {

// None for a directory, or for a node without links.
std::set<MoveKey> list_move_keys(const pb::StagedNode& node);

// UINT64_MAX if the shard has not indexed a node yet.
std::uint64_t read_first_indexed_staged_id(const KeyValueReader& store);
// The staged id follows the prefix.
std::string make_staged_content_prefix(const MoveKey& key);

// Call these before `node` is stored, and before it is erased.
void index_staged_node(ShardUpdate& update, const pb::StagedNode& node);
void unindex_staged_node(ShardUpdate& update, std::uint64_t staged_id);

}  // namespace paldera::metadata
