#pragma once

#include "client/file_reader.h"
#include "client/file_writer.h"

namespace paldera {

// Writes the file of `reader` to the empty `writer`. Holes stay holes.
Task<Status> copy_file_content(FileReader& reader, FileWriter& writer);

}  // namespace paldera
