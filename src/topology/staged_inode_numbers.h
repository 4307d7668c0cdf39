#pragma once

#include <cstdint>
#include <string_view>

namespace paldera {

// The inode number that a shard of `format_version` gives a new staged entry. From format 4 it also depends on
// `creation_unix_ns`, because a shard that was rolled back gives staged ids to other entries.
std::uint64_t compute_staged_inode_number(std::string_view dataset_path, std::uint64_t staged_id,
                                          std::uint32_t format_version, std::int64_t creation_unix_ns = 0);
// The numbers of format 2 can be equal in two datasets. Returns the number of format 3 for such a `stored_number`, also
// after the dataset's finish, and any other unchanged.
std::uint64_t upgrade_inode_number(std::string_view dataset_path, std::uint64_t stored_number);

}  // namespace paldera
