#pragma once

#include "client/client.h"
#include "client/write_context.h"

namespace paldera {

// Implements Client::reserve_rows().
Task<Result<ReservedRows>> reserve_rows(WriteContext& context, std::string dataset_path,
                                        std::vector<BufferList> contents);

}  // namespace paldera
