#pragma once

#include <vector>

#include "metadata/state/dataset_reader.h"
#include "metadata/state/file_content.h"

// Reads the entries of staging datasets. See journal/staging-datasets.md.
namespace paldera::metadata {

// A replica site has only what the primary has finished, whatever it staged in an earlier role.
inline bool serves_staged_entries(const pb::DatasetRecord& record, pb::SiteRole role) {
  return record.dataset().has_staging() && role != pb::SITE_ROLE_REPLICA;
}
// The record with which a DatasetReader resolves and lists the staged names. Their entries hold only a type, and the
// staged id as their sequence number.
pb::DatasetRecord make_staged_tree(const pb::DatasetRecord& record);
bool has_staged_entries(const KeyValueReader& store, const pb::DatasetRecord& record);
// The event of an earlier dataset of this path that the replica site must acknowledge before a name is staged (I10).
std::uint64_t find_staging_blocker(const pb::DatasetRecord& record, pb::SiteRole role);

inline std::uint64_t get_staged_id(const pb::StagedNode& node) { return node.entry().staged().staged_id(); }
inline std::uint64_t get_staged_version(const pb::StagedNode& node) { return node.entry().staged().version(); }
// For an id that a name or a draft refers to. The node is empty only if the local store has failed.
pb::StagedNode read_staged_node(const KeyValueReader& store, std::uint64_t staged_id);
// For an id from a request. kExpired unless it is a file of this dataset.
Result<pb::StagedNode> find_staged_file(const KeyValueReader& store, std::string_view dataset_path,
                                        std::uint64_t staged_id);
// One for each link, or the last path of a node without links.
std::vector<std::string> list_staged_paths(const KeyValueReader& store, const pb::StagedNode& node);
pb::Entry make_staged_entry(const pb::StagedNode& node, std::string_view path);
// The entry as it was at the file's last close. Nothing for a file that was never closed.
std::optional<pb::Entry> find_closed_entry(const KeyValueReader& store, const pb::StagedNode& node,
                                           std::string_view path);

// The extents of one version of a staged file: those of its content that are old enough, and those that later writers
// have moved to the lists of replaced extents.
struct StagedSnapshot {
  pb::Entry entry;
  pb::FileContent content;
  std::vector<std::uint64_t> replaced_list_ids;
};
// kExpired unless `version` is the newest one, or a closed one that is still kept.
Result<StagedSnapshot> find_staged_snapshot(const KeyValueReader& store, const pb::StagedNode& node,
                                            std::uint64_t version, std::string_view path);

// These visit, in order, the extents that end after `offset`.
void scan_staged_snapshot(const KeyValueReader& store, const StagedSnapshot& snapshot, std::uint64_t offset,
                          const ExtentVisitor& visitor);
// The writer's view: the draft's extents, and those of the file that none of them overlaps. Without `may_read`, it
// lacks the extents of earlier writers.
void scan_staged_draft(const KeyValueReader& store, const pb::DraftRecord& draft, bool may_read, std::uint64_t offset,
                       const ExtentVisitor& visitor);

}  // namespace paldera::metadata
