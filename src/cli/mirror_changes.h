#pragma once

#include "cli/output_directory.h"

// The blocking changes that events make to a DatasetMirror's directory. None destroys a local entry.
namespace paldera {

// Sets aside the downloads below `path` that precede the removal of their dataset, and removes the directories that
// this empties. Returns whether a file or link remains that is not known to be a later download.
Result<bool> set_aside_removed_files(const OutputDirectory& directory, const std::string& path,
                                     const std::string& dataset_path, std::uint64_t removal_sequence);
Status apply_rename(const OutputDirectory& directory, const std::string& old_path, const std::string& new_path);
// For a directory, a link or a change of attributes. `creation` is the event, or the one that it restores.
Status apply_entry_event(const OutputDirectory& directory, const pb::Event& creation, const std::string& path);

}  // namespace paldera
