#pragma once

#include "client/read_context.h"
#include "client/write_context.h"

namespace paldera {

// `path` is normalized. kSealed if the file consists of several parts.
Task<Result<std::unique_ptr<StagedFileWriter>>> open_staged_writer(WriteContext& context, ReadContext& read_context,
                                                                   std::string path, StagedOpenOptions options);

}  // namespace paldera
