#pragma once

#include "metadata/state/dataset_writer.h"

// A restore makes the missing parents of its file again. In format 3 they get the mode and owner that they had, which
// may be all that kept other users from the file. In format 5 the close of a mount's file does the same.
// These records are by path. In format 7 they serve the roots of datasets, earlier deletions, and the commits of
// earlier mounts; see former_ancestors.h for the rest.
namespace paldera::metadata {

// Whether to use a record if a directory without attributes was removed at its path later. A deleted file may be from
// the earlier directory, whereas an open file must not get the owner of that one.
enum class SupersededAccess { kRestore, kIgnore };

// Call it when the directory `entry` loses `path`, by a removal or a rename. Other entries are ignored.
void record_removed_directory(ShardUpdate& update, std::uint64_t dataset_id, std::string_view path,
                              const pb::Entry& entry);
// Call it when the file `path` is deleted. In format 6 it records the file's ancestors in the dataset for a restore,
// because they can lose their paths by the rename of a higher directory.
void record_deleted_file_ancestors(ShardUpdate& update, const DatasetReader& reader, std::string_view path);
// Empty if nothing is recorded for `path`.
pb::Attributes read_removed_directory_access(const KeyValueReader& store, std::uint64_t dataset_id,
                                             std::string_view path);
// Sets the attributes of the event that makes a directory again, if any were recorded.
void restore_directory_access(const ShardUpdate& update, std::uint64_t dataset_id, pb::Event& event);
// Makes the missing ancestors of `path`, and updates its `location`.
void restore_missing_directories(ShardUpdate& update, DatasetWriter& writer, std::string_view path,
                                 PathLocation& location,
                                 SupersededAccess superseded_access = SupersededAccess::kRestore);

}  // namespace paldera::metadata
