#pragma once

#include <sys/stat.h>

#include <string>

#include "base/result.h"
#include "proto/namespace.pb.h"

namespace paldera {

// The attributes with which `put` stores the local entry `path`, which has `status` and is open as `descriptor` unless
// it is a symbolic link. They admit no user whom the source refuses. It blocks.
Result<pb::Attributes> read_source_attributes(const std::string& path, int descriptor, const struct stat& status);

}  // namespace paldera
