#pragma once

#include <sys/stat.h>

#include <string>

#include "base/result.h"
#include "proto/namespace.pb.h"

// Converts between the attributes of local files and stored ones. The functions block.
namespace paldera {

// The attributes with which `put` stores the local entry `path`, which has `status` and is open as `descriptor` unless
// it is a symbolic link. They admit no user whom the source refuses. With `preserves_attributes` they also have its
// owner, access time and user.* extended attributes.
Result<pb::Attributes> read_source_attributes(const std::string& path, int descriptor, const struct stat& status,
                                              bool preserves_attributes);

// Gives the entry `name` of `directory` the owner, the access time and the user.* extended attributes that are set in
// `attributes`. It follows no symbolic link.
Status apply_preserved_attributes(int directory, const std::string& name, const pb::Attributes& attributes,
                                  std::string_view display_path);

}  // namespace paldera
