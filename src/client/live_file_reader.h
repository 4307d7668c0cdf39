#pragma once

#include "client/read_context.h"

namespace paldera {

std::unique_ptr<LiveFileReader> make_live_reader(ReadContext& context, pb::Entry entry);

}  // namespace paldera
