#pragma once

#include <string>

#include "base/file_descriptor.h"

namespace paldera {

// True if `name` exists in `directory` only under another spelling, because the file system ignores case or Unicode
// normalization. Blocks. It lists the directory only if a second spelling of `name` may exist there.
bool has_other_spelling(const FileDescriptor& directory, const std::string& name);

}  // namespace paldera
