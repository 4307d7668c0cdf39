#pragma once

#include "metadata/state/shard_update.h"
#include "metadata/state/staged_reader.h"

namespace paldera::metadata {

// Changes the names of a staging dataset, without events. The methods check nothing and cannot fail.
class StagedWriter {
 public:
  StagedWriter(ShardUpdate& update, pb::DatasetRecord& record)
      : update_(update), record_(record), tree_(make_staged_tree(record)), names_(update.get_store(), tree_) {}
  StagedWriter(const StagedWriter&) = delete;

  const pb::DatasetRecord& get_record() const { return record_; }
  const DatasetReader& get_names() const { return names_; }
  // Requires a bound name.
  pb::StagedNode read_node(const PathLocation& location) const;

  // A new node exists once it is linked. A file is closed.
  pb::StagedNode make_node(pb::EntryType type, const pb::Attributes& attributes);
  pb::StagedNode make_file(pb::FileContent content, std::uint64_t checksum, const pb::Attributes& attributes);
  // Binds `path`, after making its missing ancestors or unlinking its present node, and stores `node`.
  void link_node(pb::StagedNode& node, std::string_view path, const PathLocation& location);
  // Stores `node`, or retires it if this was its last link.
  void unlink_node(pb::StagedNode& node, std::string_view path, std::uint64_t directory_id);

 private:
  void update_usage(const pb::StagedNode& node, std::int64_t sign);
  void record_name_change(std::uint64_t directory_id);
  void extend_subtree_bounds(const pb::StagedNode& directory);

  ShardUpdate& update_;
  pb::DatasetRecord& record_;
  const pb::DatasetRecord tree_;
  const DatasetReader names_;
};

// Each link of a file counts, as it will after the finish.
void add_staged_usage(ShardUpdate& update, pb::DatasetRecord& record, std::int64_t size_bytes, std::int64_t file_count);
// Advances the time of the last change, also if the clock of a new leader is behind.
void record_staged_change(ShardUpdate& update, pb::StagedNode& node);
void change_staged_attributes(ShardUpdate& update, pb::StagedNode& node, const pb::Attributes& change);
void store_staged_node(ShardUpdate& update, const pb::StagedNode& node);
inline std::string make_open_file_key(const pb::StagedNode& node) {
  return make_key(Table::kOpenStagedFile, node.tree_id(), get_staged_id(node));
}

// Make the node an owner of its lists, and end that.
void attach_staged_content(ShardUpdate& update, const pb::StagedNode& node);
void release_staged_content(ShardUpdate& update, const pb::StagedNode& node);

// Frees an old version, or with version 0 the node, after kRetirementPeriod. Until then its readers continue.
void schedule_retirement(ShardUpdate& update, std::uint64_t staged_id, std::uint64_t version = 0);
pb::StagedVersion parse_retirement_key(std::string_view key);
void end_retirement(ShardUpdate& update, const pb::Operation::EndRetirement& operation);

}  // namespace paldera::metadata
