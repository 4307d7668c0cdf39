#pragma once

#include <sys/stat.h>

#include "metadata/state/dataset_reader.h"

// In format 7 the mode and owner of a directory can be found by its id, also after its removal.
namespace paldera::metadata {

inline constexpr mode_t kReadAndSearchBits = S_IRUSR | S_IXUSR | S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;

// `root_id` is the parent_sequence of the dataset that has the entry.
pb::DirectoryAccess make_directory_access(const pb::EntryRecord& record, std::uint64_t root_id);
// Unset if the id is not that of a directory, or if that was removed before format 7 or trimmed.
std::optional<pb::DirectoryAccess> find_directory_access(const KeyValueReader& store, const pb::DatasetRecord& dataset,
                                                         std::uint64_t directory_id);

// For the directory `name` directly in the dataset's root, which has `access`. 0 if no version after
// `known_sequence` has removed a read or search permission, or changed the owner. Otherwise an event after which none
// has.
std::uint64_t find_access_change(const KeyValueReader& store, const pb::DatasetRecord& dataset, std::string_view name,
                                 const pb::DirectoryAccess& access, std::uint64_t known_sequence);

}  // namespace paldera::metadata
